//! How far a scheduled rule has come, as last stored.

use serde::{Deserialize, Serialize};
use spoor_catalog::{Register, Snapshot};
use spoor_model::Timestamp;
use spoor_rules::{Rule, RuleSet};

use super::progress::{PREFIX, RuleProgress, register_of};
use super::rejudging::REACH;
use crate::stored::decode;

/// A quiet source with notifications is listed only every 90 seconds.
const NOTABLE_SECONDS: u64 = 120;
const TOO_LATE_SHOWN_SECONDS: u64 = 86_400;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleStatus {
    pub rule: String,
    /// Each period that ends by then has been judged, or counts in `not_judged`.
    pub tried_through: Timestamp,
    /// Since the next period ended and its `delay` passed.
    pub behind_seconds: u64,
    pub not_judged: u64,
    /// If it is far behind or has periods that are not judged, that in words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

/// Of the enabled rules all of whose sources may be read, since a reason names sources and files.
pub(crate) fn statuses(
    rules: &RuleSet,
    snapshot: &Snapshot,
    now: Timestamp,
    may_read: impl Fn(&str) -> bool,
) -> Vec<ScheduleStatus> {
    let open = rules_within_rights(PREFIX, rules, snapshot, may_read);
    open.into_iter().filter_map(|(rule, _)| ScheduleStatus::of(rule, snapshot, now)).collect()
}

/// Those that have a register under the prefix, each with that.
pub(crate) fn rules_within_rights<'a>(
    prefix: &'a str,
    rules: &'a RuleSet,
    snapshot: &'a Snapshot,
    may_read: impl Fn(&str) -> bool,
) -> Vec<(&'a Rule, &'a Register)> {
    let unreadable = Vec::from_iter(snapshot.sources().map(|it| &it.source).filter(|it| !may_read(&it.name)));
    let is_open = |rule: &&Rule| {
        !rules.names_other_source(rule, &may_read) && !unreadable.iter().any(|it| rule.reads_source(it))
    };
    let open =
        |(name, register): (&str, _)| Some((rules.get(&name[prefix.len()..]).filter(is_open)?, register));
    snapshot.registers(prefix).filter_map(open).collect()
}

impl ScheduleStatus {
    fn of(rule: &Rule, snapshot: &Snapshot, now: Timestamp) -> Option<Self> {
        let (id, schedule) = (&rule.info().id, rule.schedule()?);
        let progress: RuleProgress = decode(&snapshot.register(&register_of(id))?.value).ok()?;
        let next = schedule.end_after(progress.tried_through);
        let behind_seconds = now.since(next.plus(schedule.delay)).as_secs();
        let not_judged = progress.not_judged(schedule);
        let behind = (behind_seconds >= NOTABLE_SECONDS).then(|| {
            format!(
                "Scheduled rule {id} is {behind_seconds} s behind: the period that ended at {next} waits for its \
                 sources' lag, or for its search."
            )
        });
        let unjudged = (not_judged > 0).then(|| {
            let since = progress.first_owed(schedule).map(|end| format!(" since {end}")).unwrap_or_default();
            let reason = &progress.reason;
            format!("Scheduled rule {id} has not judged {not_judged} of its periods{since}: {reason}.")
        });
        let too_late_at = progress.rejudging.0.as_ref().and_then(|it| it.too_late_at);
        let too_late = too_late_at.filter(|at| now.since(*at).as_secs() < TOO_LATE_SHOWN_SECONDS).map(|at| {
            let days = REACH.as_secs() / 86_400;
            format!(
                "Scheduled rule {id} could not judge lines that came after {days} days, or after their period's alerts \
                 had expired, last at {at}. A backtest finds them."
            )
        });
        let ahead = (progress.tried_through.since(now).as_secs() >= NOTABLE_SECONDS).then(|| {
            format!("Scheduled rule {id} waits until {next}, since a clock was ahead. Disable and enable it.")
        });
        let warning = [behind, unjudged, too_late, ahead]
            .into_iter()
            .flatten()
            .reduce(|first, second| format!("{first} {second}"));
        Some(Self {
            rule: id.clone(),
            tried_through: progress.tried_through,
            behind_seconds,
            not_judged,
            warning,
        })
    }
}
