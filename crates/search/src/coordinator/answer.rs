//! Turns a query's outcomes into its events: lines, rows, or a sweep's reports.

use std::collections::VecDeque;
use std::sync::Arc;

use spoor_model::Timestamp;
use spoor_query::{
    Finish, Indicator, Partial, Pipeline, Rejected, TooLarge, Unfinished, UnreadChunk, Unsettled,
};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::merge::Merge;
use super::session::{Halt, Session};
use super::{Gather, Outlet, Question};
use crate::job::{Fields, Goal, LineGoal};
use crate::local_node::LocalNode;
use crate::outcome::Outcome;
use crate::position::{Carried, Cursor, Position, SourcesSeen};
use crate::schedule::memory::OverBudget;
use crate::schedule::pace::Demand;
use crate::{Event, IndicatorReport, SearchError};

/// From their text to a map.
const PARSED_FIELDS_GROWTH: usize = 6;
/// A larger one, or one with any later stage, is finished away from the threads that serve.
const MOST_BYTES_OF_A_QUICK_TABLE: usize = 1 << 20;
const NOT_READ: &str = "nobody read the answer, and others needed its memory";
/// Further doubts that were seen get an event each.
const MOST_WARNINGS: usize = 20;
const SKIPPED: &str = "the index cannot narrow it, so it needs a scan of all the logs in range";

/// Gives the summary or the error.
pub async fn answer(
    local: Arc<LocalNode>,
    question: Arc<Question>,
    gather: Gather,
    started: Instant,
    outlet: &mut Outlet,
) -> Result<Event, SearchError> {
    if question.must_scan && !question.uses_summaries {
        outlet.push(Event::Scan(question.cost(&gather.selection, local.neighbours().cores)), 0);
    }
    let mut session = Ok(Session::new(&local, &question, gather, outlet, started));
    loop {
        let mut this = match session {
            Ok(session) => session,
            Err(Halt::Failed(error)) => return Ok(Event::Error { error }),
            Err(Halt::Refused(refusal)) => return Err(refusal),
            Err(_) => return Ok(Event::Error { error: NOT_READ.into() }),
        };
        let ended = match &question.goal {
            Goal::Lines(goal) => lines(&mut this, goal).await,
            Goal::Aggregate { pipeline, .. } => rows(&mut this, pipeline).await.map(|()| None),
            Goal::Sweep(indicators) => reports(&mut this, indicators).await.map(|()| None),
            Goal::Misreadings(_) => unreachable!("no client can ask for these"),
        };
        session = match ended {
            Ok(cursor) => {
                this.note_doubts_of_reading().await;
                return Ok(Event::Summary(this.summary(cursor)));
            }
            Err(Halt::StartAgain) => this.start_again().await,
            Err(Halt::NotRead) if question.goal.is_ordered() => this.step_aside().await,
            Err(halt) => Err(halt),
        };
    }
}

/// Gives a cursor if the request's limit cut the answer.
async fn lines(session: &mut Session<'_>, goal: &LineGoal) -> Result<Option<String>, Halt> {
    let limit = goal.limit.unwrap_or(u64::MAX);
    let mut merge = Merge::default();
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
                Fields::Exactly(_) => {
                    let mut values = hit.field_values().unwrap_or_default();
                    values.insert("@file-id".to_owned(), hit.position.version.1.0.into());
                    Event::Row { values }
                }
                _ => {
                    let Position { source, version: (_, file), .. } = hit.position;
                    Event::Line(
                        hit.to_line(session.gather.selection.name(source), session.gone.is_gone(file)),
                    )
                }
            };
            (session.sent, session.waiting_bytes) = (session.sent + 1, merge.memory_bytes());
            let bytes = hit.raw.len() + PARSED_FIELDS_GROWTH * hit.fields.len();
            session.last_line = Some(hit.position);
            session.send(event, bytes).await?;
        }
        if session.sent == limit && merge.lines() > 0 {
            let (last, selection) = (session.last_line.clone(), &session.gather.selection);
            let gaps =
                session.coverage.cut_at(selection, last.as_ref().map_or(Timestamp::MAX, |last| last.time));
            let carried = Carried { from: Some(session.question.time().from), gaps };
            let given = session.question.cursor.as_ref().map_or(0, |it| it.given) + session.sent;
            let last = last.filter(|_| session.question.lines_left != Some(session.sent));
            let of_now = || SourcesSeen::of(selection.sources.keys());
            let sources = session.question.cursor.as_ref().map_or_else(of_now, |it| it.sources);
            let snapshot = selection.snapshot.seq();
            let cursor = last.map(|last| Cursor { snapshot, last, carried, given, sources });
            return Ok(cursor.map(|it| it.encode(&session.question.text, &session.local.config.cursor_key)));
        }
        let most_memory = session.local.config.merge_memory_bytes.min(session.memory() / 2);
        if merge.memory_bytes() > most_memory {
            let spill = tokio::task::spawn_blocking(move || merge.spill().map(|()| merge));
            merge = spill.await.map_err(std::io::Error::from)??;
        }

        session.waiting_bytes = merge.memory_bytes();
        let missing = (limit - session.sent).saturating_add(1).saturating_sub(merge.lines());
        let demand = goal.limit.map_or(Demand::All, |_| Demand::Lines(missing));
        match session.next(demand, merge.memory_bytes() > most_memory / 2).await? {
            Some(outcome) => {
                if matches!(goal.fields, Fields::None | Fields::All) {
                    session.gone.look_up(&session.gather.selection.snapshot, &outcome.lines).await;
                }
                outcome.lines.into_iter().for_each(|block| merge.push(block.into_hits()));
            }
            None if merge.lines() == 0 => {
                if floor.is_none() {
                    session.gather.remember();
                }
                return Ok(None);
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
        session
            .outlet
            .ticket
            .claim
            .hold(total.found_bytes())
            .map_err(|OverBudget| Halt::Failed(TooLarge::Budget.to_string()))?;
    }
    session.outlet.ticket.end_turn();
    Ok(total)
}

async fn rows(session: &mut Session<'_>, pipeline: &Pipeline) -> Result<(), Halt> {
    let total = merge_all(session, Outcome { partial: Partial::new(pipeline), ..Outcome::default() }).await?;
    let unsettled = (0..).zip(Unsettled::all_of(&session.question.filters, pipeline));
    session
        .warnings
        .extend(unsettled.filter_map(|(number, it)| Some(it.warning(total.seen.get(&number)?.lines))));
    let is_quick = total.table_bytes() < MOST_BYTES_OF_A_QUICK_TABLE && pipeline.steps().is_empty();
    // However the query ends, this future is dropped, and so stops the work on another thread.
    let cancelled = CancellationToken::new();
    let _cancels_when_dropped = cancelled.drop_guard_ref();
    let (held, mut growth) = (total.found_bytes(), session.outlet.ticket.claim.another());
    let (mut chunks, mut chunk_bytes) = (session.outlet.ticket.claim.another(), 0);
    let Some(mut table) = total.partial.map(Unfinished::from) else { return Ok(()) };
    let rows = loop {
        let cancelled = cancelled.clone();
        let advance = move || {
            let hold = |bytes: usize| growth.hold(bytes.saturating_sub(held)).is_ok();
            (table.advance(hold, || cancelled.is_cancelled()), growth)
        };
        let finish;
        (finish, growth) = match is_quick {
            true => advance(),
            false => tokio::task::spawn_blocking(advance).await.map_err(failed)?,
        };
        match finish.map_err(failed)? {
            Finish::Done(rows) => break rows,
            Finish::Cancelled => return Err(failed(SearchError::Cancelled)),
            Finish::Lacks(lacking, rest) => {
                chunk_bytes += lacking.iter().map(UnreadChunk::memory_bytes).sum::<usize>();
                chunks.hold(chunk_bytes).map_err(|OverBudget| failed(TooLarge::Budget))?;
                let lists = session.local.config.lists.as_ref().expect("they have bound the lookup");
                lists.read_chunks(lacking).await.map_err(failed)?;
                table = rest;
            }
        }
    };
    for values in rows {
        if Some(session.sent) == session.question.most_rows {
            session.coverage.note_limit(&session.gather.selection, Timestamp::MAX);
            break;
        }
        let bytes = values.values().filter_map(|value| value.as_str()).map(str::len).sum();
        session.send(Event::Row { values }, bytes).await?;
        session.sent += 1;
    }
    Ok(())
}

fn failed(error: impl ToString) -> Halt {
    Halt::Failed(error.to_string())
}

async fn reports(session: &mut Session<'_>, indicators: &[Indicator]) -> Result<(), Halt> {
    let total = merge_all(session, Outcome::default()).await?;
    let (question, selection) = (session.question, &session.gather.selection);
    let mut skipped = VecDeque::new();
    if !question.skipped.is_empty() {
        let cost = question.cost(selection, session.local.neighbours().cores);
        session.coverage.note_skipped(selection);
        skipped.extend(question.skipped.iter().map(|(before, indicator)| (*before, indicator, cost)));
    }
    let hits = total.seen.keys().filter(|&&number| indicators[number as usize].doubt.is_none()).count();
    for number in 0.. {
        while let Some((_, indicator, cost)) = skipped.pop_front_if(|(before, ..)| *before == number) {
            let (query, reason) = (indicator.to_expr().to_string(), SKIPPED.to_owned());
            let event = Event::Skipped { indicator: indicator.text.clone(), query, reason, cost };
            session.send(event, 2 * indicator.text.len()).await?;
        }
        let Some(indicator) = indicators.get(number as usize) else { break };
        let seen = total.seen.get(&number);
        if let Some(doubt) = indicator.doubt {
            // A part of an entry is in every line that holds the entry.
            let is_explained = |lines| {
                total
                    .seen
                    .iter()
                    .filter(|(_, it)| it.lines == lines)
                    .any(|(other, _)| indicators[*other as usize].extends(indicator))
            };
            if let Some(seen) = seen.filter(|it| !is_explained(it.lines)) {
                let report = doubt.report(&indicator.text, seen.lines);
                if doubt.is_slight() && hits > 0 && session.warnings.len() < MOST_WARNINGS {
                    let Rejected { line, text, reason, .. } = report;
                    session.warnings.push(format!("Line {line}, `{text}`: {reason}."));
                    continue;
                }
                session.send(Event::Rejected(report), 2 * indicator.text.len()).await?;
            }
            continue;
        }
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
        session.send(Event::Indicator(report), 2 * indicator.text.len()).await?;
    }
    session.sent = hits as u64;
    // A complete answer with no hit says that nothing in the list was seen.
    if session.sent == 0 && (session.question.leaves_out_text || !total.seen.is_empty()) {
        session.coverage.note_skipped(&session.gather.selection);
    }
    Ok(())
}
