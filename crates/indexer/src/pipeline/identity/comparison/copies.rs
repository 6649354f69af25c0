//! Tells whether the subject and a namesake that is still there are copies of one log.
//!
//! Equal text alone does not show that, so their names, their ages and the lines' times decide.

use spoor_catalog::{FileOutcome, Mark, Original};
use spoor_model::rotation::{earlier_keys, follows, split};
use spoor_model::{TimeRange, Timestamp};
use spoor_store::ReadError;
use xxhash_rust::xxh3::xxh3_64;

use super::{Comparison, Outcome};
use crate::pipeline::identity::earlier::Earlier;
use crate::pipeline::identity::evidence::{Copying, Pair, Relation};
use crate::pipeline::identity::lines::{Surveyor, times_of};
use crate::pipeline::identity::plan::Gift;
use crate::pipeline::identity::presence::{look, starts_with};
use crate::pipeline::identity::subject::Seen;

impl Comparison<'_> {
    /// Two downloads of a log are its namesakes, but not each other's. The log usually passes its lines from one to the next.
    /// It cannot if it is unread or was last read as a copy, so the store is asked for it.
    pub(super) async fn find_siblings(&mut self) -> Result<(), ReadError> {
        let (key, name) = (&self.file.key, split(&self.file.key).1);
        let Some((stem, _)) = name.trim_start_matches('.').rsplit_once('.') else { return Ok(()) };
        let log = format!("{}{stem}", &key[..key.len() - name.len()]);
        if self.file.stat.is_none() || self.plan.head.is_empty() || !follows(key, &log) {
            return Ok(());
        }
        let siblings = Vec::from_iter((0..self.found.entries.len()).filter(|&at| {
            let it = &self.found.entries[at];
            it.may_start_like(&self.plan.head) && follows(&it.name, &log) && !self.relation(it).is_namesake
        }));
        if siblings.is_empty() {
            return Ok(());
        }
        let Some(log) = look(self.subject, &log).await? else { return Ok(()) };
        let shared = &self.plan.head[..self.plan.head.len().min(log.version.size as usize)];
        let start = Mark { bytes: shared.len() as u64, hash: xxh3_64(shared) };
        if start.bytes > 0 && starts_with(self.context, self.subject, &log, start).await? == Some(true) {
            siblings.into_iter().for_each(|at| self.found.entries[at].is_sibling = true);
        }
        Ok(())
    }

    /// Of two namesakes of which the one starts with the other, only the longer shows its lines.
    pub(super) async fn settle_copies(&mut self) -> Result<Outcome, ReadError> {
        let Some(text) = self.text.filter(|it| it.bytes > 0) else { return Ok(Outcome::Index) };
        let (has_own_lines, mut times, mut shorter) = (self.log.is_some(), None, Vec::new());
        for at in 0..self.found.entries.len() {
            let earlier = &self.found.entries[at];
            let may_be_longer = earlier.may_start_like(&self.plan.head)
                && earlier.stream().is_none_or(|it| it.mark.bytes > text.bytes);
            let is_alike = earlier.whole.is_some() || (may_be_longer && !has_own_lines);
            let has_lines = earlier.entry.records() > 0 || earlier.entry.outcome == FileOutcome::Expired;
            if !is_alike || !has_lines || !self.relation(earlier).is_namesake {
                continue;
            }
            let Some(other) = self.holder_of(at).await? else { continue };
            let relation =
                Relation { is_namesake: true, ..Relation::of(&self.file.key, &other.key, earlier) };
            let pair = Pair { relation, ..self.pair(earlier) };
            let is_younger = birth(&self.file) >= birth(&other);
            let is_its_start = earlier.whole == Some(text.bytes)
                || starts_with(self.context, self.subject, &other, text).await? == Some(true);
            if !is_its_start {
                let Some(bytes) = earlier.whole else { continue };
                match pair.copying(earlier.entry.stated(), is_younger) {
                    Copying::Sure => shorter.push((at, bytes)),
                    _ if has_own_lines || self.subject.is_old || !shorter.is_empty() => {}
                    // The other is looked at again, and shows its lines if it stays.
                    Copying::Likely if !is_younger && earlier.first_name() == earlier.name => {
                        shorter.push((at, bytes))
                    }
                    Copying::Likely
                        if is_younger && relation.follows && !was_written_after(&other, &self.file) =>
                    {
                        // Lines from before the source would be history again, were they given back.
                        let is_history =
                            other.stat.is_some() && other.version.modified < self.subject.source.added_at;
                        if self.may_wait_with(TimeRange::EMPTY)
                            && (is_history || self.may_be_undated_download(&other).await?)
                        {
                            return Ok(Outcome::Wait);
                        }
                        shorter.extend((!is_history).then_some((at, bytes)));
                    }
                    Copying::Likely | Copying::No => {}
                }
                continue;
            }
            if has_own_lines {
                continue;
            }
            if times.is_none() {
                let survey = self.survey(Surveyor { only_times: true, ..self.surveyor() }).await?;
                times = Some((survey.records > 0).then(|| times_of(&survey.lines)));
            }
            let Some(times) = times.flatten() else { break };
            // A mirror writes over old files, whose births then say nothing.
            let is_rewritten =
                !times.is_empty() && relation.follows && self.file.version.modified >= birth(&other);
            match pair.copying(times, is_younger || is_rewritten) {
                Copying::Sure => {
                    return Ok(Outcome::Copy(Original { key: other.key, etag: other.version.etag }));
                }
                Copying::Likely if relation.is_followed && was_written_after(&self.file, &other) => {}
                Copying::Likely if self.found.entries.iter().any(|it| self.has_all_of_gone(it)) => {}
                Copying::Likely if self.may_wait_with(times) => return Ok(Outcome::Wait),
                Copying::Likely | Copying::No => {}
            }
        }
        shorter.into_iter().rev().for_each(|(at, bytes)| self.give(at, Gift::Whole(bytes)));
        Ok(Outcome::Index)
    }

    /// Were it given up half way, nothing would show that the next attempt has its lines.
    async fn may_be_undated_download(&self, log: &Seen) -> Result<bool, ReadError> {
        if self.file.stat.is_none() || earlier_keys(&self.file.key).contains(&log.key) {
            return Ok(false);
        }
        let survey = self.survey(Surveyor { only_times: true, ..self.surveyor() }).await?;
        Ok(times_of(&survey.lines).is_empty())
    }

    /// Whether the subject is exactly a gone text whose name it follows, and so no copy that is still being written.
    fn has_all_of_gone(&self, earlier: &Earlier) -> bool {
        let is_gone = earlier.entry.facts.gone || earlier.entry.is_displaced();
        let is_all = earlier.whole.is_some() && earlier.whole == self.text.map(|text| text.bytes);
        is_gone && is_all && self.pair(earlier).is_next_part()
    }
}

/// A copy has nothing that its log was given later. An object's date is only that of its upload.
fn was_written_after(log: &Seen, copy: &Seen) -> bool {
    log.stat.is_some() && log.version.modified > copy.version.modified
}

fn birth(file: &Seen) -> Timestamp {
    file.stat.as_ref().and_then(|it| it.born).unwrap_or(file.version.modified)
}
