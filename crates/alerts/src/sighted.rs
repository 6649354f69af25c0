//! How far each rule with `first_seen` has judged its matches. The rule book starts and ends that, and `first_seen` moves it on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_catalog::{Ledger, RegisterUpdate, Snapshot};
use spoor_model::Timestamp;
use spoor_rules::RuleSet;

use crate::batch::{Place, RuleKey, SectionRef, batch_at};
use crate::error::Result;
use crate::schedules::rules_within_rights;
use crate::stored::{decode, encode};

/// Each enabled rule has a register. Its name is also that of the rule's duty.
pub(crate) const PREFIX: &str = "first-seen/";
/// Well above how often a place is stored.
const NOTABLE_SECONDS: u64 = 60;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SightingProgress {
    /// The sections before it have been judged.
    pub next: Place,
    /// Why the later ones wait. Empty if they do not.
    pub hindrance: String,
    /// Since then, each round's searches have failed.
    pub failing_since: Option<Timestamp>,
}

/// What a commit of these rules must include.
pub(crate) fn registers_for(rules: &RuleSet, snapshot: &Snapshot) -> Vec<RegisterUpdate> {
    let running = rules.rules().iter().filter(|rule| rule.is_enabled() && rule.first_seen().is_some());
    let next = Place { batch: snapshot.alert_position() + 1, section: 0 };
    let progress = encode(&SightingProgress { next, ..SightingProgress::default() });
    let wanted = running.map(|rule| (format!("{PREFIX}{}", rule.info().id), progress.clone()));
    crate::schedules::exactly(PREFIX, wanted.collect(), snapshot)
}

/// A backfill's matches are never judged, so its lines are the history of later ones.
pub(crate) fn is_to_judge(rule: RuleKey, next: Place, section: &SectionRef) -> bool {
    let label = section.label;
    label.rule == rule && !label.alerts && !label.historical && section.place >= next
}

pub(crate) struct Cursors(BTreeMap<RuleKey, Place>);

impl Cursors {
    pub fn of(snapshot: &Snapshot) -> Result<Self> {
        let each = snapshot.registers(PREFIX).map(|(name, register)| {
            Ok((RuleKey::of(&name[PREFIX.len()..]), decode::<SightingProgress>(&register.value)?.next))
        });
        each.collect::<Result<_>>().map(Self)
    }

    pub fn may_need(&self, section: &SectionRef) -> bool {
        let rule = section.label.rule;
        self.0.get(&rule).is_some_and(|next| is_to_judge(rule, *next, section))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstSeenStatus {
    pub rule: String,
    /// The age of the oldest batch that it has not passed.
    pub behind_seconds: u64,
    pub warning: String,
}

/// Of the rules that wait or are far behind, and all of whose sources may be read.
pub(crate) async fn statuses(
    rules: &RuleSet,
    ledger: &Ledger,
    now: Timestamp,
    may_read: impl Fn(&str) -> bool,
) -> Result<Vec<FirstSeenStatus>> {
    let (snapshot, mut statuses) = (ledger.snapshot(), Vec::new());
    for (rule, register) in rules_within_rights(PREFIX, rules, snapshot, may_read) {
        let (rule, progress) = (rule.info().id.clone(), decode::<SightingProgress>(&register.value)?);
        let oldest = batch_at(ledger, progress.next.batch).await?;
        let behind_seconds = oldest.map_or(0, |batch| now.since(batch.recorded_at).as_secs());
        let cause = match &*progress.hindrance {
            "" if behind_seconds < NOTABLE_SECONDS => continue,
            "" => "its searches have not kept up",
            hindrance => hindrance,
        };
        let warning = format!("The first sightings of rule {rule} are {behind_seconds} s behind: {cause}.");
        statuses.push(FirstSeenStatus { rule, behind_seconds, warning });
    }
    Ok(statuses)
}
