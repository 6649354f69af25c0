//! When a version is not judged yet, because it may be an unfinished form of another text. What it is called does not matter.
//!
//! Each wait ends once the file is still. A log that is never still must alert in time too, so each also ends when the file has
//! not gone on as a transfer would.

use std::io::Read;
use std::time::Duration;

use spoor_catalog::FileOutcome;
use spoor_model::TimeRange;
use spoor_model::rotation::{earlier_keys, split};
use spoor_store::ReadError;

use super::super::earlier::{Earlier, has_text};
use super::super::lines::{Surveyor, has_two_times, times_of};
use super::super::presence::{Proof, holder_of};
use super::super::samples::Hunted;
use super::super::saved;
use super::{Comparison, bytes_of};
use crate::node::Place;
use crate::pipeline::text::marks::{HEAD_BYTES, first_hole};

/// A file that is never still stops being waited for at this multiple of the patience.
const PATIENCES_OF_A_BUSY_FILE: u32 = 3;
/// Compressed data has short runs of zeros of its own.
const PACKED_HOLE_BYTES_MIN: usize = 512;
const PAGE_BYTES: u64 = 4 << 10;
/// More than the line ends and brackets after a text's last record.
const CLOSING_BYTES: u64 = 64;

impl Comparison<'_> {
    pub(super) fn may_wait(&self) -> bool {
        !self.subject.is_still && !self.subject.is_old
    }

    fn patience(&self) -> Duration {
        self.context.node.config.writer_patience_for(&self.subject.source)
    }

    pub(super) fn is_young(&self) -> bool {
        let age_max = (self.patience() * PATIENCES_OF_A_BUSY_FILE).saturating_sub(self.subject.still_for);
        self.file.stat.as_ref().is_none_or(|it| it.born.is_some_and(|born| it.changed.since(born) < age_max))
    }

    /// Whether it is a dot file that may have been on its way as its source was added. It pages if it is renamed in time.
    pub(super) fn may_be_hidden_transfer(&self) -> bool {
        let (node, source) = (self.context.node, &self.subject.source);
        let Some(file) = self.file.stat.as_ref().filter(|_| self.subject.own.is_none()) else { return false };
        let born = file.born.unwrap_or(file.changed);
        split(&self.file.key).1.starts_with('.')
            && born < source.added_at
            && node.time_at(Place::of(source)).to.since(born.min(file.version.modified))
                < node.config.draft_patience
    }

    /// Whether the file has been in this state for fewer patiences.
    pub(super) fn is_recent(&self, state: (&str, u64), patiences: u32) -> bool {
        self.context.node.sightings.note((self.plan.identity, state)) < self.patience() * patiences
    }

    /// Whether a place in the file is the same place in its text.
    pub(super) async fn is_plain(&self) -> Result<bool, ReadError> {
        Ok(self.read_stored(|stored| bytes_of(stored, 0, HEAD_BYTES)).await? == self.plan.head)
    }

    /// Whether it is compressed, and breaks off. That is no finished log.
    pub(super) async fn is_broken_off(&self) -> Result<bool, ReadError> {
        Ok(!self.is_plain().await?
            && self.survey(Surveyor { from: u64::MAX, ..self.surveyor() }).await?.is_cut_short)
    }

    async fn read_stored<T: Default + Send + 'static>(
        &self,
        read: impl FnOnce(&mut dyn Read) -> T + Send + 'static,
    ) -> Result<T, ReadError> {
        Ok(self.subject.read(self.context.tools, &self.file, read).await?.unwrap_or_default())
    }

    /// A download in parts has zeros where a part is still to come. Inflating those gives text that nobody wrote, so a
    /// compressed file that is waited for no longer ends at its first hole.
    pub(super) async fn is_being_filled(&mut self) -> Result<bool, ReadError> {
        if self.file.stat.is_none() {
            return Ok(false);
        }
        let from = self.plan.old_bytes;
        let hole = match self.file.readable_bytes {
            _ if !self.may_wait() => None,
            Some(hole) => Some(hole),
            None if self.is_emptied().await? => None,
            None if self.plan.head.is_empty() => self.first_packed_hole(|_| true).await?,
            None if !self.is_plain().await? => match self.first_packed_hole(|_| true).await? {
                Some(hole) if self.is_broken_off().await? => Some(hole),
                _ => None,
            },
            None => {
                self.read_text(move |text| first_hole(text, from, spoor_records::FILL_BYTES_MIN, |_| true))
                    .await?
            }
        };
        Ok(hole.is_some_and(|hole| self.is_recent(("hole", hole), 1) || self.is_young()))
    }

    /// A log that is emptied while its writer goes on at the old place has zeros for good. Filling a hole changes a file's
    /// text too, but never takes away what was written, so its last byte is still there.
    async fn is_emptied(&self) -> Result<bool, ReadError> {
        let inode = self.file.version.etag.inode();
        let Some(own) = self.subject.own.filter(|own| own.file.version.etag.inode() == inode) else {
            return Ok(false);
        };
        let has_had_text = if has_text(own) { !self.plan.continues_own } else { own.facts.generation > 0 };
        match own.facts.stream.as_ref().and_then(|it| it.mark.bytes.checked_sub(1)) {
            Some(last) if has_had_text => {
                self.read_text(move |text| matches!(bytes_of(text, last, 1)[..], [] | [0])).await
            }
            _ => Ok(has_had_text),
        }
    }

    /// One at the end counts, since some downloads are made at full size.
    async fn first_packed_hole(&self, fits: fn(u64) -> bool) -> Result<Option<u64>, ReadError> {
        let padding = self.file.version.size.next_multiple_of(PAGE_BYTES) - self.file.version.size;
        let size = self.file.version.size;
        let find = move |stored: &mut dyn Read| {
            let mut padded = stored.chain(std::io::repeat(0).take(padding)).chain(&[1][..]);
            first_hole(&mut padded, 0, PACKED_HOLE_BYTES_MIN, fits)
                .filter(|at| at + PACKED_HOLE_BYTES_MIN as u64 <= size)
        };
        self.read_stored(find).await
    }

    /// Deflate writes a long run of one byte as zeros too. A hole ends where a page does, or the file, but for the odd zero
    /// that the next part starts with.
    pub(super) async fn end_at_packed_hole(&mut self) -> Result<(), ReadError> {
        if self.is_packed
            && let Some(hole) = self.first_packed_hole(|end| end % PAGE_BYTES < 3).await?
            && self.is_broken_off().await?
        {
            (self.file.readable_bytes, self.plan.readable_bytes) = (Some(hole), Some(hole));
            self.plan.head = self.read_text(|text| bytes_of(text, 0, HEAD_BYTES)).await?;
        }
        Ok(())
    }

    /// A file that is written over in place is the start of one text and the end of another, until the writer has passed that end.
    pub(super) async fn is_being_overwritten(&self) -> Result<bool, ReadError> {
        let (Some(own), Some(_), now) = (self.subject.own, &self.file.stat, &self.file.version) else {
            return Ok(false);
        };
        let old = &own.file.version;
        // One page is written at once.
        let has_room_for_both = old.size > HEAD_BYTES && now.size >= old.size;
        let is_rewritten =
            old.etag.inode() == now.etag.inode() && !old.same_content(now) && !self.plan.continues_own;
        if !self.may_wait() || !is_rewritten || !has_room_for_both {
            return Ok(false);
        }
        let is_recent = || self.is_recent(("overwritten", own.file.id.0), PATIENCES_OF_A_BUSY_FILE);
        if !self.is_plain().await? {
            return Ok((now.size == old.size || is_recent()) && self.is_broken_off().await?);
        }
        let earlier = self.found.entries.iter().find(|it| it.entry.file.id == own.file.id);
        let Some((earlier, stream)) = earlier.zip(own.facts.stream.as_ref()) else {
            // Another file has its last text by now.
            return Ok(now.size == old.size && is_recent());
        };
        let Some(last) = saved::last_record(self.context, own).await? else { return Ok(false) };
        let (length, end) = (last.len() as u64 + CLOSING_BYTES, stream.mark.bytes);
        let there = self.read_text(move |text| bytes_of(text, end.saturating_sub(length), length)).await?;
        if !there.windows(last.len()).any(|it| it == last) {
            return Ok(false);
        }
        // A ring ends as it did too, but keeps its start, and has later lines that the next lap will wipe out.
        let is_ring = earlier.may_start_like(&self.plan.head)
            && times_of(&self.survey(self.surveyor()).await?.lines).to > stream.stated.to;
        Ok(!is_ring && is_recent())
    }

    /// Whether the plain file that it starts like may be about to go. A namesake's compressed form is known as a copy.
    pub(super) async fn is_being_packed(&self) -> Result<bool, ReadError> {
        if !self.may_wait() || !self.is_young() {
            return Ok(false);
        }
        for other in self.found.entries.iter().chain(&self.found.present) {
            if self.may_pack(other)
                && self.may_share_start(other)
                && other.entry.records() > 1
                && !self.relation(other).is_namesake
                && holder_of(self.context, self.subject, other, Proof::Head).await?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether it has lines of another text that it could not take. It may yet replace that, or turn out to be all of it.
    pub(super) fn repeats_another_text(&self) -> bool {
        let others = || self.found.entries.iter().chain(&self.found.present);
        // Nothing would ever show that a text of one instant is the same.
        let others = || others().filter(|it| has_two_times(it.entry.stated()) && it.name != self.file.key);
        let Some(stat) = self.file.stat.as_ref().filter(|_| self.may_wait()) else {
            // An object is moved by a copy, and then a deletion.
            let may_be_moved = |it: &Earlier| {
                it.whole.is_some() && !it.seems_gone() && it.entry.outcome != FileOutcome::Forgotten
            };
            let sightings = &self.context.node.sightings;
            others()
                .filter(|it| may_be_moved(it))
                .for_each(|it| _ = sightings.note((&self.file.key, it.entry.file.id)));
            return self.may_wait() && self.log.is_none() && others().any(may_be_moved);
        };
        // Two live logs can say the same for ever, but a text that has stood still runs out.
        let is_older = |it: &Earlier| stat.born.is_none_or(|born| it.entry.file.version.modified <= born);
        let is_free = |it: &&Hunted| {
            it.sample.end > self.plan.old_bytes && self.plan.taken.binary_search(&it.sample.number).is_err()
        };
        let (mut repeats, mut only_repeats) = (false, false);
        for other in others() {
            let (relation, stated) = (self.relation(other), other.entry.stated());
            let is_held = |it: &&Hunted| it.holders.contains(&other.entry.file.id);
            let shared =
                self.samples.iter().filter(is_free).filter(is_held).map(|it| TimeRange::at(it.sample.time));
            let shared = shared.fold(TimeRange::EMPTY, TimeRange::hull);
            // Generations may say the same at the instant where they meet.
            let is_generation = relation.is_namesake && !earlier_keys(&self.file.key).is_empty();
            let is_within = !shared.is_empty()
                && shared.to < stated.to
                && (shared.from > stated.from
                    || (!is_generation && (self.ends_in_a_record || is_older(other))));
            let is_its_next_log = relation.is_followed && relation.is_same_folder;
            let is_its_last_log = is_generation && self.log.is_some_and(|log| log != other.log());
            // Files of one kind may open and close with the same lines.
            let shares_only_ends = matches!(&self.samples[..], [first, inner @ .., last]
                if is_held(&first) && is_held(&last) && !inner.is_empty() && !inner.iter().any(|it| is_held(&it)));
            if (has_two_times(shared) || is_within)
                && !is_its_next_log
                && !is_its_last_log
                && !shares_only_ends
            {
                let last = self.samples.last().filter(is_held);
                repeats |= !self.plan.continues_own || is_older(other);
                only_repeats |= stat.born.is_some()
                    && is_older(other)
                    && last.is_some_and(|it| it.sample.number <= other.entry.records());
            }
        }
        repeats
            && (only_repeats
                || self.is_recent(("new lines", 0), PATIENCES_OF_A_BUSY_FILE - 1)
                || self.is_young())
    }
}
