//! Judges a history against each promise. It does no I/O, and knows nothing of how Spoor works.

mod alerts;
mod answers;
mod figures;
mod file;
mod jobs;
mod lag;
mod retention;
mod routing;
#[cfg(test)]
mod tests;
mod world;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;

use rayon::prelude::*;

use super::history::{Entry, Event, FileRow, Seconds};
use answers::{Answer, describe};
use world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Promise {
    /// A query sees every matching line of every file saved before it began, or names what it lacks.
    SavedIsVisible,
    NeverTwice,
    OnlyRealLines,
    /// A line says so once it is no longer in its file, and not before.
    GoneIsMarked,
    /// Order, limits and the summary agree with the lines.
    WellFormed,
    NothingDeletedEarly,
    RoutersChangeNothing,
    OneAlertPerMatch,
    AlertsDelivered,
    LagReported,
    /// After the faults, every node is up, every file is accounted for and answers are complete.
    Converges,
    /// Of the run, not the product: it did enough to mean something.
    Exercised,
}

struct Violation {
    promise: Promise,
    at: Seconds,
    evidence: String,
}

#[derive(Default)]
pub struct Verdict {
    violations: Vec<Violation>,
    figures: Vec<(String, String)>,
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.count() == 0
    }

    fn count(&self) -> usize {
        self.violations.len()
    }

    fn accuse(&mut self, promise: Promise, at: Seconds, evidence: String) {
        self.violations.push(Violation { promise, at, evidence });
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const SHOWN: usize = 8;
        let mut by_promise = BTreeMap::<_, Vec<_>>::new();
        self.violations
            .iter()
            .for_each(|violation| by_promise.entry(violation.promise).or_default().push(violation));
        for (promise, violations) in by_promise {
            writeln!(f, "BROKEN {promise:?}, {} times", violations.len())?;
            for Violation { at, evidence, .. } in violations.iter().step_by(violations.len().div_ceil(SHOWN))
            {
                writeln!(f, "  at {at:.3}: {evidence}")?;
            }
        }
        for (name, figure) in &self.figures {
            writeln!(f, "{name:<52} {figure}")?;
        }
        write!(f, "\n{} violations", self.count())
    }
}

pub fn judge(history: &[Entry]) -> Verdict {
    let (world, mut verdict) = (World::new(history), Verdict::default());
    let answers: Vec<_> = (history.par_iter())
        .filter_map(|entry| match &entry.event {
            Event::Asked { question, pages } => Some(Answer::judge(&world, question, pages)),
            _ => None,
        })
        .collect();
    let mut unsaved = Vec::new();
    for answer in answers {
        verdict.violations.extend(answer.violations);
        unsaved.extend(answer.unsaved);
    }
    let compared = lag::judge(&unsaved, history, &world, &mut verdict);
    verdict.figures.push(("lag reports compared with a waiting file".into(), compared.to_string()));
    let compared = routing::judge(&world, history, &mut verdict);
    verdict
        .figures
        .push(("pairs with and without routers that had to be equal".into(), compared.to_string()));
    jobs::judge(history, &mut verdict);
    alerts::judge(&world, history, &mut verdict);
    history.iter().for_each(|entry| check_bookkeeping(&world, entry, &mut verdict));
    figures::count(&world, history, &mut verdict);
    figures::time(&world, history, &mut verdict);
    verdict.violations.sort_by(|a, b| a.at.total_cmp(&b.at));
    verdict
}

fn check_bookkeeping(world: &World, entry: &Entry, verdict: &mut Verdict) {
    let is_final = entry.start > world.settled;
    let mut accuse =
        |promise, node: &usize, what| verdict.accuse(promise, entry.start, format!("node {node}: {what}"));
    match &entry.event {
        Event::Crashed { node, log } => {
            accuse(Promise::Converges, node, format!("it ended by itself: {log}"))
        }
        Event::Gone { nodes } if nodes.len() > world.destroyed => {
            let what = format!("{nodes:?} are gone, and only {} were to be destroyed", world.destroyed);
            accuse(Promise::Converges, &nodes[0], what)
        }
        Event::FinalCallFailed { node, error } => accuse(Promise::Converges, node, error.clone()),
        Event::Status { node, status }
            if is_final && (!status.current || status.files_pending + status.files_to_reindex > 0) =>
        {
            accuse(Promise::Converges, node, format!("{status:?}"));
        }
        Event::Files { node, rows } => {
            for row in rows.iter().filter(|row| !describes_a_version(world, row, entry.end)) {
                let file = world.file(&row.file).map(describe);
                accuse(Promise::WellFormed, node, format!("{row:?} fits no version of {file:?}"));
            }
            if is_final {
                let rows = &with_one_row_per_loss(world, rows, entry.end);
                let rows = &without_overwritten_unread(world, rows, entry.end);
                // The earlier files of a name are listed too, and each has another number of records.
                let is_earlier = |row: &&FileRow| {
                    let is_it = |it: &file::File| it.overwritten.is_some() && describes(row, it.last());
                    world.files_named(&row.file).any(is_it)
                        || is_lost_later_upload(world, row, rows, entry.end)
                };
                let earlier: HashSet<_> = rows.iter().filter(is_earlier).collect();
                let present = rows.iter().filter(|row| !earlier.contains(row));
                let listed: HashMap<_, _> = present.map(|row| (&row.file, row)).collect();
                if listed.len() + earlier.len() < rows.len() {
                    accuse(Promise::NeverTwice, node, "a file is listed twice".into());
                }
                for file in world.files.iter().filter(|file| file.lasts()) {
                    let row = listed.get(&file.name);
                    let has_expired = || world.retention.may_have_expired(file, &(entry.start..entry.end));
                    if !row.map_or_else(has_expired, |row| describes(row, file.last())) {
                        accuse(Promise::Converges, node, format!("{row:?} is listed for {}", describe(file)));
                    }
                }
            }
        }
        _ => {}
    }
}

/// Leaves out one failed row for each file that may have been overwritten unread, but not that of a damaged file of its name.
fn without_overwritten_unread(world: &World, rows: &[FileRow], listed: Seconds) -> Vec<FileRow> {
    let mut rows = rows.to_vec();
    for lost in world.files.iter().filter(|it| it.overwritten.is_some() && it.may_be_lost_unread(listed)) {
        let is_damaged = world.file(&lost.name).is_some_and(|it| it.last().content.damaged);
        let mut failed =
            (0..rows.len()).filter(|&at| rows[at].file == lost.name && rows[at].state == "failed");
        if let Some(at) = failed.nth(usize::from(is_damaged)) {
            rows.remove(at);
        }
    }
    rows
}

/// Each ETag that went unread has a failed row of its own. If the last may be among them, the first row stands for them all.
/// Otherwise they are all left out, but for the row of a damaged file of that name.
fn with_one_row_per_loss(world: &World, rows: &[FileRow], listed: Seconds) -> Vec<FileRow> {
    let mut rows = rows.to_vec();
    for lost in world.files.iter().filter(|it| it.may_have_unread_upload(listed)) {
        let unread = FileRow { file: lost.name.clone(), state: "failed".into(), records: 0 };
        let damaged = usize::from(world.file(&lost.name).is_some_and(|it| describes(&unread, it.last())));
        let spare = match lost.may_be_lost_unread(listed) {
            true => 1..lost.unread_etags(listed),
            false => damaged..damaged + lost.unread_etags(listed),
        };
        let mut seen = 0..;
        rows.retain(|row| *row != unread || !seen.next().is_some_and(|it| spare.contains(&it)));
    }
    rows
}

/// Whether the row is of a name's last upload, deleted unread, and stands beside the row of an upload before it.
fn is_lost_later_upload(world: &World, row: &FileRow, rows: &[FileRow], listed: Seconds) -> bool {
    let Some(file) = world.file(&row.file) else { return false };
    if (row.state.as_str(), row.records) != ("failed", 0) || !file.may_be_lost_unread(listed) {
        return false;
    }
    let mut others = rows.iter().filter(|other| other.file == row.file && *other != row);
    others.any(|other| file.versions_before_last_upload().iter().any(|version| describes(other, version)))
}

fn describes_a_version(world: &World, row: &FileRow, listed: Seconds) -> bool {
    world.files_named(&row.file).any(|file| {
        row.state == "pending"
            || ((row.state.as_str(), row.records) == ("failed", 0) && file.may_have_unread_upload(listed))
            || file.versions.iter().any(|version| describes(row, version))
    })
}

fn describes(row: &FileRow, version: &file::Version) -> bool {
    (row.state.as_str(), row.records) == version.content.listed_as()
}
