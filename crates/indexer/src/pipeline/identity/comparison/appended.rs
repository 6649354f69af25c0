//! An archive grows by whole logs, each of which is then emptied.
//!
//! So what it has gained is cut into runs, each of which is all of one text, in order. Between them lie the lines that the logs
//! had gained unread.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use spoor_catalog::{FileEntry, Share};
use spoor_model::FileId;
use spoor_model::rotation::split;
use spoor_store::ReadError;

use super::super::earlier::Earlier;
use super::super::lines::{Survey, has_two_times, times_of};
use super::super::plan::Gift;
use super::super::subject::unavailable;
use super::{Comparison, Outcome, bytes_of};
use crate::pipeline::text::marks::HEAD_BYTES;

struct Run {
    /// Positions in the survey.
    lines: Range<usize>,
    of: FileId,
    is_gone: bool,
}

fn is_log(entry: &FileEntry) -> bool {
    entry.records() > 0
        && !entry.stated().is_empty()
        && entry.facts.stream.as_ref().is_some_and(|it| !it.is_rest)
}

/// Leaves those that were appended. One that lies inside another, or among a log's unread lines, is a second log that repeats
/// some of the first. So a run must go back in time, as no log's next line does, or have no unread lines on either side.
fn appended(mut runs: Vec<Run>, survey: &Survey) -> Vec<Run> {
    runs.sort_by_key(|it| (it.lines.start, Reverse(it.lines.end), !it.is_gone));
    let starts = BTreeSet::from_iter(runs.iter().map(|it| it.lines.start).chain([survey.surveyed()]));
    let (mut end, mut texts) = (0, BTreeSet::new());
    runs.retain(|Run { lines, of, .. }| {
        let goes_back = || survey.lines[lines.start].time() < survey.lines[lines.start - 1].time();
        let is_appended = lines.start >= end
            && (lines.start == 0 || goes_back() || (lines.start == end && starts.contains(&lines.end)))
            && texts.insert(*of);
        end = if is_appended { lines.end } else { end };
        is_appended
    });
    runs
}

impl Comparison<'_> {
    pub(super) async fn take_appended(&mut self) -> Result<Outcome, ReadError> {
        let known = self.plan.old_bytes;
        if self.file.stat.is_none() || known == 0 || self.text.is_none_or(|text| text.bytes <= known) {
            return Ok(Outcome::Index);
        }
        // A new archive goes on with its first log.
        let first = self.plan.continued().filter(|it| self.is_first_part(it));
        let mut folders = BTreeSet::from_iter(first.map(|it| split(it.name()).0.to_owned()));
        let mut runs = Vec::from_iter(first.map(|it| Run {
            lines: 0..it.records() as usize,
            of: it.file.id,
            is_gone: true,
        }));
        folders.extend(self.folders_of_logs_at(known).await?);
        if folders.is_empty() {
            return Ok(Outcome::Index);
        }
        let mut lines = self.lines(if runs.is_empty() { known } else { 0 }).await?;
        lines.survey.take_start(known, &[]);
        lines.survey.take_numbers(&self.plan.taken);
        let mut searched = BTreeSet::new();
        while let Some(folder) = folders.difference(&searched).next().cloned() {
            for run in self.runs_of(&folder, &lines.survey).await? {
                folders.extend(self.folders_of_logs_at(lines.survey.end_of(run.lines.end - 1)).await?);
                runs.push(run);
            }
            searched.insert(folder);
        }
        let runs = appended(runs, &lines.survey);
        let new = runs.iter().flat_map(|it| &lines.survey.lines[it.lines.clone()]);
        if !has_two_times(times_of(new)) {
            return self.wait_for_rest_of_log(&lines.survey).await;
        }
        if runs.iter().any(|it| !it.is_gone) && self.may_await_log() {
            return Ok(Outcome::Wait);
        }
        for run in runs.into_iter().filter(|it| it.is_gone) {
            if let Some(at) = self.position(|it| it.entry.file.id == run.of) {
                let taken = run.lines.len() as u64;
                self.plan.take(&self.found.entries[at].entry, lines.survey.take_positions(run.lines));
                self.give(at, Gift::Matches(Share::Lines { taken, rest: None }));
                self.plan.marks.push(lines.whole.1);
            }
        }
        self.plan.taken.sort_unstable();
        self.wait_for_rest_of_log(&lines.survey).await
    }

    fn may_await_log(&self) -> bool {
        self.may_wait() && self.is_recent(("appended", self.plan.old_bytes), 1)
    }

    /// It may end in the middle of a log that is still being appended.
    async fn wait_for_rest_of_log(&self, survey: &Survey) -> Result<Outcome, ReadError> {
        let times = times_of(&survey.lines);
        for (at, Earlier { entry, name, .. }) in self.found.entries.iter().enumerate() {
            if self.may_wait()
                && is_log(entry)
                && *name != self.file.key
                && times.contains(entry.stated().from)
                && has_two_times(times_of(survey.end_that_starts(&self.saved_at(at, survey).await?.lines)))
                && self.holder_of(at).await?.is_some()
                && self.may_await_log()
            {
                return Ok(Outcome::Wait);
            }
        }
        Ok(Outcome::Index)
    }

    /// Of the texts that open as its own does after this byte and any line end.
    async fn folders_of_logs_at(&self, from: u64) -> Result<Vec<String>, ReadError> {
        let part = self.read_text(move |text| bytes_of(text, from, 2 * HEAD_BYTES)).await?;
        let part = part.into_iter().skip_while(|it| b"\r\n".contains(it)).take(HEAD_BYTES as usize);
        let part = Vec::from_iter(part);
        let found = self.search.by_part(&self.found.given, &part).await.map_err(unavailable)?;
        Ok(found.iter().filter(|it| is_log(&it.entry)).map(|it| split(&it.name).0.to_owned()).collect())
    }

    async fn runs_of(&mut self, folder: &str, survey: &Survey) -> Result<Vec<Run>, ReadError> {
        let times = times_of(&survey.lines);
        self.find_in_folder(folder, |it| is_log(it) && times.contains(it.stated().from)).await?;
        let mut runs = Vec::new();
        for (at, Earlier { entry, name, .. }) in self.found.entries.iter().enumerate() {
            if is_log(entry) && split(name).0 == folder && times.covers(entry.stated()) {
                let mut saved = self.saved_at(at, survey).await?.lines;
                saved.retain(|it| !it.is_aside());
                let places = survey.runs_of(&saved);
                if saved.len() as u64 == entry.records() && !places.is_empty() {
                    let is_gone = self.holder_of(at).await?.is_none();
                    runs.extend(places.into_iter().map(|lines| Run { lines, of: entry.file.id, is_gone }));
                }
            }
        }
        Ok(runs)
    }
}
