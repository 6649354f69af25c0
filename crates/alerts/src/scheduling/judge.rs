//! One search of one period, and which of its rows alert.

use spoor_model::{GapKind, Timestamp};
use spoor_rules::Rule;

use super::alerted::{self, Period};
use super::search::{PeriodFailure, PeriodSearch, PeriodSearcher, SearchedSources};
use crate::batch::JudgedPeriod;
use crate::stored::Backend;

const LAGGING: &str = "its sources have files that wait to be indexed, or cannot be listed";

pub(super) struct Task {
    pub end: Timestamp,
    /// Its sources' lag has not passed it.
    pub is_early: bool,
    /// Rows that missing lines could undo have waited long enough.
    pub is_overdue: bool,
    pub has_old_ids: bool,
    /// Those of the periods whose alerts count as its own. None before format 7, when a period is judged only once.
    pub ends_alike: Option<spoor_model::TimeRange>,
}

#[derive(Default)]
pub(super) struct Outcome {
    pub alerts: Option<JudgedPeriod>,
    /// Why the period is still owed.
    pub doubt: Option<String>,
    /// Another search would fare no better.
    pub is_lasting: bool,
    /// It has rows that must not wait for the missing lines for ever.
    pub withholds: bool,
    /// Its earlier alerts have expired, so it cannot be judged again.
    pub is_too_late: bool,
}

pub(super) async fn judge(
    backend: &Backend,
    searcher: &dyn PeriodSearcher,
    rule: &Rule,
    task: &Task,
) -> Result<Outcome, PeriodFailure> {
    // Not those of when the rule was queued. Any later source's live lines will reopen the period.
    let sources = SearchedSources::of(rule, &backend.catalog.latest());
    sources.missing.clone().map_or(Ok(()), Err)?;
    let (id, schedule) = (&rule.info().id, rule.schedule().expect("only scheduled rules are tracked"));
    let (query, time) = schedule.search(task.end);
    let mut answer = searcher.answer(PeriodSearch { query, time, sources: sources.names.clone() }).await?;
    if sources.has_been_split(rule, &backend.catalog.latest()) {
        return Err("a source was split during its search".to_owned().into());
    }
    if task.is_early {
        answer.note_gap(GapKind::Passing, LAGGING.to_owned());
    }
    let (kind, mut doubt) = answer.gap.take().unzip();
    if let Err(expiry) = sources.check_retention(&backend.catalog.latest(), time) {
        // Nobody could find out any more whether such a row is true.
        if schedule.can_be_undone() {
            return Err(expiry.into());
        }
        doubt.get_or_insert(expiry);
    }
    let must_wait = match kind {
        _ if task.ends_alike.is_none() => doubt.is_some(),
        Some(GapKind::Moving) => true,
        Some(GapKind::Filling) => schedule.can_be_undone() || task.has_old_ids,
        Some(GapKind::Passing | GapKind::Lasting) | None => false,
    };
    let unconfirmed = doubt.clone().filter(|_| schedule.can_be_undone());
    let outcome =
        Outcome { doubt, is_lasting: kind.is_none_or(|it| it == GapKind::Lasting), ..Outcome::default() };
    if must_wait || answer.is_empty() {
        return Ok(outcome);
    }
    let earlier = match task.ends_alike {
        Some(ends) => alerted::read(backend, id, ends).await.map_err(|error| error.to_string())?,
        None => Some(Vec::new()),
    };
    let Some(earlier) = earlier else {
        return Ok(Outcome { is_too_late: true, ..Outcome::default() });
    };
    let (period, answer_bytes) =
        (Period { rule: id, schedule, end: task.end, has_old_ids: task.has_old_ids }, answer.bytes);
    let alerts = period.new_alerts(answer, earlier);
    let has_alerts = !alerts.rows.is_empty() || alerts.excess.is_some();
    if !has_alerts || unconfirmed.is_some() && !task.is_overdue {
        return Ok(Outcome { withholds: has_alerts, ..outcome });
    }
    let named = sources.ids.iter().copied().zip(sources.names.iter().cloned());
    let sources = (!rule.sources().is_empty()).then(|| named.collect());
    let alerts =
        JudgedPeriod { rule: rule.clone(), time, sources, alerts: alerts.into(), unconfirmed, answer_bytes };
    Ok(Outcome { alerts: Some(alerts), ..outcome })
}
