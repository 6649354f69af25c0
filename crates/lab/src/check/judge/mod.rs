//! Judges a history against each promise. It does no I/O, and knows nothing of how Spoor works.

mod alerts;
mod answers;
mod figures;
mod file;
mod lag;
mod retention;
mod routing;
#[cfg(test)]
mod tests;
mod world;

use std::collections::{HashMap, HashSet};

use rayon::prelude::*;

use super::history::{Entry, Event, FileRow, Seconds};
use crate::judging::{Promise, Verdict, Violation};
use answers::{Answer, describe};
use world::World;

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

/// Whether the row is of a name's last upload, deleted unread, and stands beside the row of an earlier one with another ETag.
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
            || ((row.state.as_str(), row.records) == ("failed", 0) && file.may_be_lost_unread(listed))
            || file.versions.iter().any(|version| describes(row, version))
    })
}

fn describes(row: &FileRow, version: &file::Version) -> bool {
    (row.state.as_str(), row.records) == version.content.listed_as()
}
