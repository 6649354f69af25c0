//! Turns a query's outcomes into its events: lines, rows, or a sweep's reports.

use std::sync::Arc;

use spoor_model::Timestamp;
use spoor_query::{Indicator, Partial, Pipeline};
use tokio::time::Instant;

use super::merge::Merge;
use super::session::{Halt, Session};
use super::{Gather, Outlet, Question};
use crate::job::{Fields, Goal, LineGoal};
use crate::outcome::Outcome;
use crate::position::{Cursor, Position};
use crate::schedule::pace::Demand;
use crate::site::Site;
use crate::{Event, IndicatorReport, Summary};

const MOST_TRIES: u32 = 3;

pub async fn answer(
    site: Arc<Site>,
    question: Arc<Question>,
    mut gather: Gather,
    started: Instant,
    mut outlet: Outlet,
) {
    if question.must_scan {
        outlet.send(Event::Scan(question.cost(&gather.selection, site.neighbours().cores))).await;
    }
    let mut tries = 1;
    let last = loop {
        let may_start_again = question.cursor.is_none() && tries < MOST_TRIES;
        let session = Session::new(&site, gather, &mut outlet, started, may_start_again);
        let ended = match &question.goal {
            Goal::Lines(goal) => lines(session, &question, goal).await,
            Goal::Aggregate { pipeline, .. } => rows(session, pipeline, question.most_rows).await,
            Goal::Sweep(indicators) => reports(session, indicators).await,
        };
        match ended {
            Ok(summary) => break Event::Summary(summary),
            Err(Halt::Failed(error)) => break Event::Error { error },
            Err(Halt::StartAgain) => match Gather::confirmed(&site, &question).await {
                Ok(fresh) => (gather, tries) = (fresh, tries + 1),
                Err(error) => break Event::Error { error: error.to_string() },
            },
        }
    };
    outlet.end(last).await;
}

async fn lines(mut session: Session<'_>, question: &Question, goal: &LineGoal) -> Result<Summary, Halt> {
    let (limit, most_memory) = (goal.limit.unwrap_or(u64::MAX), session.site.config.merge_memory_bytes);
    let mut merge = Merge::default();
    let mut last: Option<Position> = None;
    // Enough lines are known that are no less than this.
    let mut floor: Option<Position> = None;
    loop {
        // One line beyond the limit tells an answer that was cut from one that just fits.
        let wanted = (limit - session.sent).saturating_add(1);
        if merge.lines() >= if floor.is_some() { wanted.saturating_mul(2) } else { wanted } {
            floor = merge.keep_newest(wanted)?.or(floor);
        }
        if let Some(floor) = &floor {
            session.gather.ignore_below(floor);
        }
        let frontier = session.gather.frontier().cloned();
        while session.sent < limit
            && let Some(hit) = merge.pop(frontier.as_ref())?
        {
            let event = match goal.fields {
                Fields::Only(_) => Event::Row { values: hit.field_values().unwrap_or_default() },
                _ => Event::Line(hit.to_line(session.gather.selection.name(hit.position.source))),
            };
            session.outlet.send(event).await;
            session.sent += 1;
            last = Some(hit.position);
        }
        if session.sent == limit && merge.lines() > 0 {
            session
                .coverage
                .cut_at(&session.gather.selection, last.as_ref().map_or(Timestamp::MAX, |last| last.time));
            let snapshot = session.gather.selection.snapshot.seq();
            return Ok(session.summary(last.map(|last| Cursor { snapshot, last }.encode(&question.text))));
        }
        if merge.memory_bytes() > most_memory {
            let spill = tokio::task::spawn_blocking(move || merge.spill().map(|()| merge));
            merge = spill.await.map_err(std::io::Error::from)??;
        }

        let missing = (limit - session.sent).saturating_add(1).saturating_sub(merge.lines());
        let demand = goal.limit.map_or(Demand::All, |_| Demand::Lines(missing));
        match session.next(demand, merge.memory_bytes() > most_memory / 2).await? {
            Some(outcome) => outcome.lines.into_iter().for_each(|block| merge.push(block.into_hits())),
            None if merge.lines() == 0 => {
                if floor.is_none() {
                    session.gather.remember();
                }
                return Ok(session.summary(None));
            }
            None => {}
        }
    }
}

async fn merge_all(session: &mut Session<'_>, mut total: Outcome) -> Result<Outcome, Halt> {
    while let Some(outcome) = session.next(Demand::All, false).await? {
        total.absorb(outcome);
        if let Some(refusal) = total.refusal {
            return Err(Halt::Failed(refusal));
        }
    }
    Ok(total)
}

async fn rows(mut session: Session<'_>, pipeline: &Pipeline, most: Option<u64>) -> Result<Summary, Halt> {
    let total =
        merge_all(&mut session, Outcome { partial: Partial::new(pipeline), ..Outcome::default() }).await?;
    let rows =
        total.partial.map(Partial::finish).transpose().map_err(|error| Halt::Failed(error.to_string()))?;
    for values in rows.into_iter().flatten() {
        if Some(session.sent) == most {
            session.coverage.note_limit(&session.gather.selection, Timestamp::MAX);
            break;
        }
        session.outlet.send(Event::Row { values }).await;
        session.sent += 1;
    }
    Ok(session.summary(None))
}

async fn reports(mut session: Session<'_>, indicators: &[Indicator]) -> Result<Summary, Halt> {
    let total = merge_all(&mut session, Outcome::default()).await?;
    for (number, indicator) in (0..).zip(indicators) {
        let seen = total.seen.get(&number);
        let sources = seen.iter().flat_map(|seen| &seen.sources);
        let mut sources: Vec<_> =
            sources.map(|source| session.gather.selection.name(*source).to_string()).collect();
        sources.sort_unstable();
        let time = seen.map(|seen| seen.time).filter(|time| !time.is_empty());
        let report = IndicatorReport {
            indicator: indicator.text.clone(),
            query: indicator.to_expr().to_string(),
            count: seen.map_or(0, |seen| seen.lines),
            first_seen: time.map(|time| time.from),
            last_seen: time.map(|time| Position::above(time).time),
            sources,
        };
        session.outlet.send(Event::Indicator(report)).await;
    }
    session.sent = total.seen.len() as u64;
    Ok(session.summary(None))
}
