//! Compares one version with the texts before it: first its own last one, then its namesakes', then those that are gone.
//!
//! Growth, a rename and compression are settled by marks alone. Records are hashed only when a gone text is in reach.

mod appended;
mod as_read;
mod joined;
mod rewritten;
mod spent;
mod split;
mod waiting;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io::Read;

use spoor_alerts::Lineage;
use spoor_catalog::{Clue, FileEntry, FileOutcome, Mark, Original, Share};
use spoor_model::rotation::{earlier_keys, follows, generation, split, uncompressed};
use spoor_model::{BlockInfo, FIRST_ASIDE, FileRef, Overwrites, Reading, SourceId, TimeRange, Timestamp};
use spoor_store::{Abilities, ReadError};

use super::earlier::{Earlier, Found, Search, clue_of_places, has_text, next_generation};
use super::evidence::{
    Copying, Pair, Relation, SharedStart, first_after_cut, is_edit, starts_with_all, starts_with_last_instant,
};
use super::lines::{Equality, Line, Survey, Surveyor, ZONES_APART, has_two_times, times_of};
use super::plan::{Gift, Giver, Plan, Verdict, add_matches_of};
use super::presence::{
    Proof, has_inode_of, holder_of, look, starts_with, unless_unreadable, was_deleted_after,
};
use super::record_sum::RecordSum;
use super::samples::{Hunted, Samples};
use super::subject::{Context, Seen, Subject, blocking, unavailable};
use super::{recoded, saved, unmarked};
use crate::failure::reading_of;
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::local::file::explain;
use crate::pipeline::text::marks::{HEAD_BYTES, Marker};
use crate::readable::old_version_of;
use crate::versions::kept::KeptVersions;

/// Under `replace`, so many earlier versions of a key are remembered for their alerts.
const MEMORIES_KEPT: usize = 4;

pub async fn compare(context: &Context<'_>, subject: &Subject<'_>) -> Result<Verdict, ReadError> {
    let search = Search::new(context, subject);
    let found = search.by_name().await.map_err(unavailable)?;
    let file = Seen::object(subject.file.key.clone(), subject.file.version.clone());
    let mut comparison = Comparison {
        context,
        subject,
        search,
        found,
        file,
        reading: reading_of(context.ledger.snapshot(), &subject.source),
        text: None,
        log: None,
        samples: Vec::new(),
        ends_in_a_record: false,
        is_parquet: false,
        is_packed: false,
        expired_parts: Vec::new(),
        plan: Plan::default(),
    };
    Ok(match comparison.run().await? {
        Outcome::Wait => Verdict::Wait,
        // A copy has no lines to be found by, and need not take turns with others that have them. It only tells where a spent text is.
        Outcome::Copy(original) => {
            let plan = comparison.into_plan().await?;
            let arrived =
                plan.spent.filter(|text| subject.own.is_none_or(|own| own.facts.spent_text() != Some(*text)));
            let clues = Vec::from_iter(arrived.map(clue_of_places).map(Clue::unguarded));
            Verdict::Copy(original, Plan { clues, ..plan })
        }
        Outcome::Index => Verdict::Index(comparison.into_plan().await?),
    })
}

#[derive(PartialEq)]
enum Outcome {
    Index,
    Copy(Original),
    Wait,
}

struct Comparison<'a> {
    context: &'a Context<'a>,
    subject: &'a Subject<'a>,
    search: Search<'a>,
    /// An entry leaves it when it becomes a giver.
    found: Found,
    file: Seen,
    reading: Reading,
    /// Of all the subject's text, once that has been read.
    text: Option<Mark>,
    /// That of the first text that it has taken lines from.
    log: Option<u64>,
    /// Some of its new lines.
    samples: Vec<Hunted>,
    ends_in_a_record: bool,
    is_parquet: bool,
    /// It is local and compressed.
    is_packed: bool,
    /// The texts that it may have been joined from, of which only the alerts are left.
    expired_parts: Vec<FileEntry>,
    plan: Plan,
}

/// A survey, and what a writer may have broken off at its end.
struct Lines {
    survey: Survey,
    /// Of the text before that piece.
    whole: (u64, Mark),
    tail: Vec<u8>,
}

impl Comparison<'_> {
    async fn run(&mut self) -> Result<Outcome, ReadError> {
        let subject = self.subject;
        if let Some(at) = self.position(|it| subject.is_redone && Some(&it.entry) == subject.own) {
            self.give(at, Gift::Whole(u64::MAX));
        }
        self.plan.can_change = subject.is_likely_to_grow() || self.found.has_kin;
        if !subject.origin.is_current() || !self.plan.can_change {
            return Ok(Outcome::Index);
        }
        self.open().await?;
        self.search
            .by_clues(&mut self.found, &self.plan.head, &self.plan.links)
            .await
            .map_err(unavailable)?;
        self.compare_starts().await?;
        if let Some(original) = self.take_own_text().await? {
            return Ok(Outcome::Copy(original));
        }
        self.take_second_reading().await?;
        if subject.is_redone {
            return Ok(Outcome::Index);
        }
        if self.may_be_hidden_transfer()
            || self.is_being_filled().await?
            || self.is_being_overwritten().await?
        {
            return Ok(Outcome::Wait);
        }
        self.find_by_lines().await?;
        // It goes on all the same, to note any rebuilds that it waits for too.
        let is_early = self.awaits_kept_versions().await?;
        self.note_strangers().await?;
        let mut outcome = self.settle_copies().await?;
        if outcome == Outcome::Index {
            outcome = match self.settle_spent().await? {
                Some(outcome) => outcome,
                None => self.take_lines().await?,
            };
        }
        if outcome != Outcome::Wait && subject.source.settings.overwrites == Overwrites::Replace {
            self.dismiss_earlier_versions().await?;
        }
        Ok(if is_early { Outcome::Wait } else { outcome })
    }

    async fn take_lines(&mut self) -> Result<Outcome, ReadError> {
        self.set_aside_present().await?;
        // A replaced version is only remembered. Lines that were taken from it would stay in the backup too.
        let is_replacing = self.subject.source.settings.overwrites == Overwrites::Replace;
        if is_replacing {
            self.take_from_backup().await?;
        }
        let mut outcome = self.take_gone_lines().await?;
        if outcome == Outcome::Index && !is_replacing {
            outcome = self.take_from_backup().await?;
        }
        if outcome == Outcome::Index {
            outcome = self.take_parts().await?;
        }
        if outcome == Outcome::Index {
            outcome = self.take_appended().await?;
        }
        if outcome == Outcome::Index && (self.repeats_another_text() || self.is_being_packed().await?) {
            outcome = Outcome::Wait;
        }
        Ok(outcome)
    }

    fn position(&self, is_it: impl Fn(&Earlier) -> bool) -> Option<usize> {
        self.found.entries.iter().position(is_it)
    }

    fn give(&mut self, at: usize, gift: Gift) {
        let earlier = self.found.entries.remove(at);
        self.found.given.push(earlier.entry.file.id);
        let is_own = Some(earlier.entry.file.id) == self.subject.own.map(|own| own.file.id);
        if let Gift::Whole(bytes) = gift {
            self.plan.old_bytes = self.plan.old_bytes.max(bytes);
            self.plan.marks.extend(
                earlier.stream().map(|it| it.mark).filter(|_| bytes < u64::MAX && !earlier.is_recoded),
            );
            self.plan.continues_own |= is_own;
        }
        if !matches!(gift, Gift::None(_)) {
            // A file that is indexed again keeps its copy only if it needs one.
            self.plan.needs_copy |= match earlier.stream() {
                stream if is_own && self.subject.is_redone => stream.is_some_and(|it| it.needs_copy),
                // An expired text has lost its copy, but not its need of one.
                stream => earlier.is_copied || stream.is_some_and(|it| it.needs_copy),
            };
            if !matches!(earlier.entry.outcome, FileOutcome::Indexed { records: 0, .. }) {
                self.log.get_or_insert(earlier.log());
            }
        }
        self.plan.givers.push(Giver { entry: earlier.entry, gift });
    }

    async fn open(&mut self) -> Result<(), ReadError> {
        if let Some(folder) = self.subject.folder.clone() {
            let (key, is_old) = (self.file.key.clone(), self.subject.is_old);
            let look = move || {
                let stat = folder.stat(&key)?;
                Ok((if is_old { Vec::new() } else { folder.links_of(&key, &stat) }, stat))
            };
            let (links, stat) = blocking(look).await?.map_err(explain)?;
            self.plan.links = links;
            if stat.version.etag != self.file.version.etag
                && !self.file.version.etag.has_grown_to(&stat.version.etag)
            {
                return Err(ReadError::Changed);
            }
            (self.plan.identity, self.file.stat) = (Some(stat.identity), Some(stat));
        }
        self.plan.head = self.read_text(|text| bytes_of(text, 0, HEAD_BYTES)).await?;
        self.is_packed = self.file.stat.is_some() && !self.is_plain().await?;
        self.end_at_packed_hole().await
    }

    async fn read_text<T: Default + Send + 'static>(
        &self,
        read: impl FnOnce(&mut dyn Read) -> T + Send + 'static,
    ) -> Result<T, ReadError> {
        Ok(self.subject.read_text(self.context.tools, &self.file, read).await?.unwrap_or_default())
    }

    /// Finds which of the entries' texts the subject starts with.
    async fn compare_starts(&mut self) -> Result<(), ReadError> {
        unmarked::compare(self.context, self.subject, &self.file, &mut self.found.entries).await?;
        let head = &self.plan.head;
        let is_open = |it: &Earlier| !it.is_compared && it.may_start_like(head);
        if self.found.entries.iter().any(is_open) {
            let streams = self.found.entries.iter().filter(|it| is_open(it)).filter_map(Earlier::stream);
            let marks = streams.flat_map(|it| it.given_start.into_iter().chain([it.mark]));
            let marker = Marker::stopping_at(marks.map(|it| it.bytes).chain([u64::MAX]));
            let text = self.read_text(|text| marker.read_text(text)).await?;
            self.text = Some(text.mark_before_fill());
            for earlier in self.found.entries.iter_mut().filter(|it| is_open(it)) {
                if let Some((mark, given)) = earlier.stream().map(|it| (it.mark, it.given_start)) {
                    earlier.whole = text.has_passed(mark).then_some(mark.bytes);
                    earlier.has_given_start = given.is_some_and(|it| text.has_passed(it));
                }
            }
        }
        for at in 0..self.found.entries.len() {
            let earlier = &self.found.entries[at];
            if !earlier.is_compared
                && earlier.whole.is_none()
                && earlier.entry.facts.reading != self.reading
                && !self.subject.is_redone
                && self.relation(earlier).is_near()
            {
                let whole =
                    recoded::length_of(self.context, self.subject, &self.file, &earlier.entry).await?;
                (self.found.entries[at].whole, self.found.entries[at].is_recoded) = (whole, whole.is_some());
            }
        }
        self.found.entries.iter_mut().for_each(|it| it.is_compared = true);
        Ok(())
    }

    fn relation(&self, earlier: &Earlier) -> Relation {
        let is_same_inode = self.file.stat.as_ref().is_some_and(|stat| has_inode_of(earlier, stat));
        Relation { is_same_inode, ..Relation::of(&self.file.key, &earlier.name, earlier) }
    }

    async fn holder_of(&self, at: usize) -> Result<Option<Seen>, ReadError> {
        let earlier = &self.found.entries[at];
        let proof = if earlier.may_start_like(&self.plan.head) { Proof::WholeText } else { Proof::Head };
        holder_of(self.context, self.subject, earlier, proof).await
    }

    /// Takes the last text of its inode, or else of its key, if it starts with that. Gives the original of a link.
    async fn take_own_text(&mut self) -> Result<Option<Original>, ReadError> {
        let source = self.subject.file.source;
        // Earlier releases indexed each name of an inode.
        let has_own_inode = self.subject.own.is_some_and(|own| {
            own.records() > 0 && own.file.version.etag.inode() == self.file.version.etag.inode()
        });
        self.found.entries.sort_by_key(|it| (it.entry.is_displaced(), Reverse(it.entry.seq)));
        let mut at = 0;
        while let Some(earlier) = self.found.entries.get(at) {
            let (entry, relation) = (&earlier.entry, self.relation(earlier));
            if !relation.is_same_inode || entry.facts.overwritten || earlier.is_rest() {
                at += 1;
                continue;
            }
            let is_shown =
                entry.outcome != FileOutcome::Forgotten && !entry.facts.gone && !entry.is_displaced();
            let other_name = match is_shown && !relation.is_same_key && entry.file.source == source {
                true => look(self.subject, &earlier.name).await?,
                false => None,
            };
            let link = other_name.and_then(|it| it.stat).filter(|it| Some(it.identity) == self.plan.identity);
            match (link, earlier.whole) {
                // The logs of cloned hosts have one identity on their several file systems.
                (Some(link), _) if Some(link.device) != self.file.stat.as_ref().map(|it| it.device) => {
                    self.found.entries.remove(at);
                }
                (Some(link), _) if !has_own_inode => {
                    return Ok(Some(Original { key: earlier.name.clone(), etag: link.version.etag }));
                }
                // A forgotten one may be the memory of a removed source, which had read further.
                (_, Some(bytes))
                    if !self.has_giver_in(entry.file.source)
                        || is_shown
                        || entry.file.source != source
                        || entry.outcome == FileOutcome::Forgotten =>
                {
                    self.give(at, Gift::Whole(bytes))
                }
                (_, whole) => {
                    self.found.entries[at].is_overwritten = whole.is_none();
                    at += 1;
                }
            }
        }
        let was_unread =
            self.subject.own.is_some_and(|own| matches!(own.outcome, FileOutcome::Failed { .. }));
        let mut is_first_of_key = true;
        at = 0;
        while let Some(earlier) = self.found.entries.get(at) {
            let (entry, has_key) = (&earlier.entry, earlier.name == self.file.key);
            let is_last = match entry.is_displaced() {
                true => {
                    let was_deleted =
                        self.subject.predecessor_of(entry).is_some_and(|it| !it.was_overwritten);
                    was_unread && is_first_of_key && !entry.facts.overwritten && !was_deleted
                }
                false => !self.subject.came_after_deletion_of(entry),
            };
            is_first_of_key &= !(has_key && entry.is_displaced());
            // Two sources of an earlier release may both have indexed it.
            let is_wanted = self.plan.givers.is_empty() || entry.file.source != source;
            let holder = || holder_of(self.context, self.subject, earlier, Proof::HeadOrDraft);
            match earlier.whole.filter(|_| has_key && is_last && is_wanted && !earlier.is_rest()) {
                Some(bytes) if holder().await?.is_none() => self.give(at, Gift::Whole(bytes)),
                _ => at += 1,
            }
        }
        Ok(None)
    }

    fn has_giver_in(&self, source: SourceId) -> bool {
        self.plan.sources().any(|entry| entry.file.source == source)
    }

    /// Nested sources of an earlier release both indexed a log. Once it is rotated they know its text by different names, and
    /// a version that goes on with one's entry must take the other's too.
    async fn take_second_reading(&mut self) -> Result<(), ReadError> {
        let mut at = 0;
        while let Some(earlier) = self.found.entries.get(at).filter(|_| self.plan.continued().is_some()) {
            let (entry, pair) = (&earlier.entry, Pair { is_same_log: Some(false), ..self.pair(earlier) });
            let start = SharedStart { times: entry.stated(), is_whole: true };
            let is_twin = !self.has_giver_in(entry.file.source)
                && entry.records() > 0
                && !earlier.is_rest()
                && pair.is_shown_by_start(start);
            match earlier.whole.filter(|_| is_twin) {
                Some(bytes) if self.holder_of(at).await?.is_none() => self.give(at, Gift::Whole(bytes)),
                _ => at += 1,
            }
        }
        Ok(())
    }

    /// Lines of one instant soon end, or go on to another. Those without times may repeat all day.
    fn may_wait_with(&self, shared: TimeRange) -> bool {
        self.may_wait() && (!shared.is_empty() || self.is_young())
    }

    /// Finds the texts that share lines with a file that is new, or has a new text.
    async fn find_by_lines(&mut self) -> Result<(), ReadError> {
        let (is_local, is_new) = (self.file.stat.is_some(), self.log.is_none());
        let has_more = self.text.is_none_or(|text| text.bytes > self.plan.old_bytes);
        let is_wanted = match is_local {
            true if self.subject.is_old => is_new && (self.was_copy() || self.subject.has_kin),
            true => is_new || (has_more && self.may_wait() && self.is_young()),
            false => is_new,
        };
        if !is_wanted || self.plan.head.is_empty() {
            return Ok(());
        }
        let surveyor = Surveyor { from: self.plan.old_bytes, ..self.surveyor() };
        let read = move |stored: &mut dyn Read| Samples::read(surveyor, !is_local, stored);
        let samples =
            self.subject.read(self.context.tools, &self.file, read).await?.transpose()?.unwrap_or_default();
        if let Some(opening) = samples.opening.filter(|_| !is_local) {
            self.search.by_opening(&mut self.found, opening).await.map_err(unavailable)?;
        }
        (self.ends_in_a_record, self.is_parquet) = (samples.is_unfinished, samples.is_parquet);
        // An object matters only to the texts that it starts like.
        let hunted = if is_local { usize::MAX } else { usize::from(!self.subject.is_old || self.is_parquet) };
        for sample in samples.lines.into_iter().take(hunted) {
            let holders = sample.holders(self.context, self.subject).await?;
            self.samples.push(Hunted { sample, holders: holders.iter().map(|it| it.file.id).collect() });
            self.search.add_own(&mut self.found, holders);
        }
        self.compare_starts().await
    }

    /// A name is made from the nearest that fits. So `web1/app.log.1` is no namesake of `web2/app.log` if there has been a
    /// `web1/app.log`.
    async fn note_strangers(&mut self) -> Result<(), ReadError> {
        for at in 0..self.found.entries.len() {
            let (earlier, key) = (&self.found.entries[at], &*self.file.key);
            let relation = self.relation(earlier);
            if self.file.stat.is_none() && !relation.is_near() && !relation.has_draft {
                // A move makes the new object before the old one goes.
                let went_before = !relation.is_namesake
                    && earlier.entry.facts.gone
                    && !earlier.entry.is_displaced()
                    && !self.context.node.sightings.contain((&self.file.key, earlier.entry.file.id))
                    && !was_deleted_after(self.context, self.subject, earlier).await?;
                let has_its_name = uncompressed(split(key).1) == uncompressed(split(&earlier.name).1);
                if went_before
                    || (has_its_name && self.may_share_start(earlier) && self.holder_of(at).await?.is_some())
                {
                    self.found.entries[at].is_stranger = true;
                    continue;
                }
            }
            if relation.is_same_folder
                || relation.is_same_inode
                || relation.has_draft
                || !self.may_share_start(earlier)
            {
                continue;
            }
            let is_in_its_folder = |name: &str| split(name).0 == split(key).0;
            if is_in_its_folder(earlier.first_name()) || earlier.links().iter().any(|it| is_in_its_folder(it))
            {
                continue;
            }
            let mut is_stranger = split(key).1 == split(&earlier.name).1
                && self.subject.own.is_some_and(|own| has_text(own) || own.facts.generation > 0);
            let names = [(key, &*earlier.name), (key, earlier.first_name()), (&*earlier.name, key)];
            for (later, former) in names.into_iter().filter(|(later, former)| follows(later, former)) {
                let nearer = [split(later).0, split(former).1].concat();
                is_stranger = is_stranger
                    || self
                        .context
                        .ledger
                        .file(self.subject.file.source, &nearer)
                        .await
                        .map_err(unavailable)?
                        .is_some()
                    || unless_unreadable(look(self.subject, &nearer).await)?.is_some();
            }
            self.found.entries[at].is_stranger = is_stranger;
        }
        Ok(())
    }

    fn surveyor(&self) -> Surveyor {
        let settings = &self.subject.source.settings;
        Surveyor {
            file: self.subject.file.clone(),
            settings: settings.read.clone(),
            reading: self.reading.version,
            equality: Equality::under(settings.overwrites),
            is_open: self.subject.is_open,
            from: 0,
            only_times: false,
        }
    }

    async fn survey(&self, surveyor: Surveyor) -> Result<Survey, ReadError> {
        let read = self.subject.read(self.context.tools, &self.file, |stored| surveyor.read(stored));
        Ok(read.await?.transpose()?.unwrap_or_default())
    }

    /// Of two namesakes of which the one starts with the other, only the longer shows its lines.
    async fn settle_copies(&mut self) -> Result<Outcome, ReadError> {
        let Some(text) = self.text.filter(|it| it.bytes > 0) else { return Ok(Outcome::Index) };
        let (has_own_lines, mut times, mut shorter) = (self.log.is_some(), None, Vec::new());
        for at in 0..self.found.entries.len() {
            let earlier = &self.found.entries[at];
            let may_be_longer = earlier.may_start_like(&self.plan.head)
                && earlier.stream().is_none_or(|it| it.mark.bytes > text.bytes);
            let is_alike = earlier.whole.is_some() || (may_be_longer && !has_own_lines);
            let has_lines = earlier.entry.records() > 0 || earlier.entry.outcome == FileOutcome::Expired;
            if !is_alike || !has_lines {
                continue;
            }
            let may_be_its_archive =
                self.has_sample_of(earlier) && self.file.stat.is_some() && !earlier.is_stranger;
            // The ledger may still have it under a download's passing name.
            let is_one_now = |other: Seen| Relation::of(&self.file.key, &other.key, earlier).is_near();
            let is_namesake = self.relation(earlier).is_namesake
                || (may_be_its_archive && self.holder_of(at).await?.is_some_and(is_one_now));
            if !(is_namesake
                || (may_be_its_archive && earlier.whole.is_none() && self.is_broken_off().await?))
            {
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
                    // Its start stands for one text only, unless the other is a copy beside it that was read too early.
                    _ if (has_own_lines || !shorter.is_empty())
                        && !relation.is_near()
                        && !relation.has_draft => {}
                    _ if has_own_lines && self.may_only_repeat_own_text() => {}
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
            // All of a dated text under the next name, however short it is.
            let is_rotated = earlier.whole == Some(text.bytes)
                && !times.is_empty()
                && relation.follows
                // `web.1.log` and `web.2.log` may be two servers.
                && (generation(&self.file.key).is_some() || earlier_keys(earlier.first_name()).is_empty())
                && !self.subject.is_old
                && !was_written_after(&other, &self.file);
            let copying = match pair.copying(times, is_younger || is_rewritten) {
                _ if !is_namesake && !has_two_times(times) => Copying::No,
                Copying::Likely if self.found.entries.iter().any(|it| self.has_all_of_gone(it)) => {
                    Copying::No
                }
                Copying::Likely if is_rotated => Copying::Sure,
                copying => copying,
            };
            match copying {
                Copying::Sure => {
                    return Ok(Outcome::Copy(Original { key: other.key, etag: other.version.etag }));
                }
                Copying::Likely if relation.is_followed && was_written_after(&self.file, &other) => {}
                Copying::Likely if self.may_wait_with(times) => return Ok(Outcome::Wait),
                Copying::Likely | Copying::No => {}
            }
        }
        shorter.into_iter().rev().for_each(|(at, bytes)| self.give(at, Gift::Whole(bytes)));
        Ok(Outcome::Index)
    }

    /// Whether the text that it has gone on with was another file's, and may have been other events of the same instant.
    fn may_only_repeat_own_text(&self) -> bool {
        let inode = self.file.version.etag.inode();
        self.plan.continued().is_some_and(|it| {
            self.subject.overwrites_of(it, it.name()) == Overwrites::Keep
                && !has_two_times(it.stated())
                && (inode.is_none() || inode != it.file.version.etag.inode())
        })
    }

    fn has_sample_of(&self, earlier: &Earlier) -> bool {
        self.samples.iter().any(|it| it.holders.contains(&earlier.entry.file.id))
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
        earlier.seems_gone() && self.is_exactly(earlier) && self.pair(earlier).is_next_part()
    }

    fn is_exactly(&self, earlier: &Earlier) -> bool {
        earlier.whole.is_some() && earlier.whole == self.text.map(|text| text.bytes)
    }

    fn pair(&self, earlier: &Earlier) -> Pair {
        Pair {
            relation: self.relation(earlier),
            is_same_log: self.log.map(|log| log == earlier.log()),
            is_local: self.file.stat.is_some(),
            is_old: self.subject.is_old,
            may_be_archive: earlier.is_overwritten
                || earlier.entry.facts.overwritten
                || self.text.is_some_and(|text| text.bytes != self.file.version.size),
            is_packed_form: self.is_exactly(earlier) && self.may_pack(earlier),
            is_put_back: earlier.is_put_back_as(
                &self.subject.file,
                self.text.map(|it| it.bytes),
                Abilities::of(&self.subject.source.url),
            ),
            overwrites: self.subject.overwrites_of(&earlier.entry, &earlier.name),
        }
    }

    /// Whether it is a new compressed file beside a plain one, which it may be made from under whatever name.
    fn may_pack(&self, earlier: &Earlier) -> bool {
        let version = &earlier.entry.file.version;
        self.is_packed
            && self.log.is_none()
            && !self.subject.is_old
            && self.relation(earlier).is_same_folder
            && earlier.stream().is_some_and(|it| !it.is_rest && it.mark.bytes == version.size)
    }

    /// Whether the subject may start with its text, or be the start of that.
    fn may_share_start(&self, earlier: &Earlier) -> bool {
        let is_longer = earlier.stream().zip(self.text).is_none_or(|(it, text)| it.mark.bytes > text.bytes);
        match earlier.is_rest() {
            _ if earlier.whole.is_some() => true,
            true => earlier.has_given_start,
            false => is_longer && earlier.may_start_like(&self.plan.head),
        }
    }

    /// The times that its lines may have as the subject is read.
    fn reach(&self, earlier: &Earlier, times: TimeRange) -> TimeRange {
        let is_own_last = self.subject.own == Some(&earlier.entry) && earlier.has_lines_at_hand();
        match earlier.entry.facts.reading == self.reading || times.is_empty() {
            true => times,
            // Another field may date it now.
            false if is_own_last => TimeRange::ALL,
            false => TimeRange { from: times.from.minus(ZONES_APART), to: times.to.plus(ZONES_APART) },
        }
    }

    /// Leaves the texts that may be gone, and may have lines for it.
    async fn set_aside_present(&mut self) -> Result<(), ReadError> {
        let mut at = 0;
        while let Some(earlier) = self.found.entries.get(at) {
            let pair = self.pair(earlier);
            let may_start = self.may_share_start(earlier)
                && (earlier.whole.is_some()
                    || pair.relation.is_namesake
                    || pair.is_next_part()
                    || self.has_sample_of(earlier))
                && (!earlier.is_stranger || self.is_exactly(earlier));
            // Looking for an inode reads folders, so an entry that seems gone is asked after only if it would give.
            if (may_start || pair.relation.is_near())
                && (earlier.seems_gone() || self.holder_of(at).await?.is_none())
            {
                at += 1;
            } else {
                self.found.present.push(self.found.entries.remove(at));
            }
        }
        Ok(())
    }

    async fn take_gone_lines(&mut self) -> Result<Outcome, ReadError> {
        self.take_from_replaced().await?;
        self.found.entries.sort_by_key(|it| it.is_stranger);
        let is_plain_move = |it: &Earlier| {
            let start = SharedStart { times: it.entry.stated(), is_whole: true };
            self.is_exactly(it)
                && self.log.is_none()
                && !it.is_rest()
                && !it.entry.is_gap()
                && self.pair(it).is_shown_by_start(start)
        };
        if let Some(at) = self.position(is_plain_move)
            && self.holder_of(at).await?.is_none()
        {
            self.give(at, Gift::Whole(self.text.unwrap_or_default().bytes));
        }
        let has_more = self.text.is_none_or(|text| text.bytes > self.plan.old_bytes);
        let may_find_more = self.found.has_kin && !self.subject.is_old && self.search.may_have_gone_texts();
        if self.plan.head.is_empty() || !has_more || (self.found.entries.is_empty() && !may_find_more) {
            return Ok(Outcome::Index);
        }
        // Replaced versions are compared with all of it.
        let is_replacing = self.subject.source.settings.overwrites == Overwrites::Replace;
        let from = if is_replacing { 0 } else { self.plan.old_bytes };
        let mut lines = self.lines(from).await?;
        lines.survey.take_start(self.plan.old_bytes, &[]);
        lines.survey.take_numbers(&self.plan.taken);
        let times = times_of(&lines.survey.lines);
        if !times.is_empty() && self.search.may_have_gone_texts() {
            self.find_by_time(times).await?;
        }
        if self.awaits_rebuild().await? {
            return Ok(Outcome::Wait);
        }
        self.find_old_versions().await?;
        // The longest shared start first, and then the latest. Those with no copy give last, and a gap even if it is
        // all there, since the versions after it may have saved its lines.
        let survey = &lines.survey;
        let shared = |it: &Earlier| match it.whole {
            Some(bytes) => survey.records_in(bytes),
            None if self.may_share_start(it) => survey.records,
            None => 0,
        };
        let shared = |it: &Earlier| {
            (it.has_lines_at_hand() || (it.whole.is_some() && !it.entry.is_gap() && !it.is_rest()))
                .then(|| shared(it))
        };
        // What the replaced version can give must not be taken from one that stays.
        let is_replaced = |it: &Earlier| is_replacing && self.subject.own == Some(&it.entry);
        let mut order = Vec::from_iter(
            self.found.entries.iter().map(|it| (is_replaced(it), shared(it), it.entry.seq, it.entry.file.id)),
        );
        order.sort_unstable();
        let mut outcome = Outcome::Index;
        for (.., id) in order.into_iter().rev() {
            let Some(at) = self.position(|it| it.entry.file.id == id) else { continue };
            if self.take_as_read(at, (&mut lines, from), times).await? == Outcome::Wait {
                outcome = Outcome::Wait;
            }
        }
        let (survey, (records, mark)) = (&lines.survey, lines.whole);
        self.plan.taken.sort_unstable();
        self.plan.renewed.sort_unstable();
        self.plan.has_saved_tail &= self.plan.taken.binary_search(&(records + 1)).is_err();
        self.plan.marks.extend(
            Some(if self.plan.has_saved_tail { mark } else { survey.mark }).filter(|it| it.bytes > 0),
        );
        Ok(if self.log.is_some() { Outcome::Index } else { outcome })
    }

    /// A file that was read under a passing name, and has then been renamed over another, is compared with that in full.
    async fn take_from_replaced(&mut self) -> Result<(), ReadError> {
        let is_renamed = |it: &FileEntry| it.name() != self.file.key && !follows(&self.file.key, it.name());
        let Some(own) =
            self.subject.own.filter(|_| self.log.is_some() && self.plan.continued().is_some_and(is_renamed))
        else {
            return Ok(());
        };
        let Some(at) = self.position(|it| it.entry.file.id == own.file.id && has_two_times(own.stated()))
        else {
            return Ok(());
        };
        let mut lines = self.lines(0).await?;
        let times = times_of(&lines.survey.lines);
        self.take_as_read(at, (&mut lines, 0), times).await?;
        self.plan.taken.sort_unstable();
        self.plan.has_saved_tail &= lines.whole.1.bytes >= self.plan.old_bytes;
        self.plan.marks.extend(Some(lines.whole.1).filter(|it| it.bytes > 0));
        Ok(())
    }

    async fn lines(&self, from: u64) -> Result<Lines, ReadError> {
        self.lines_by(Surveyor { from, ..self.surveyor() }).await
    }

    async fn lines_by(&self, surveyor: Surveyor) -> Result<Lines, ReadError> {
        let open = self.survey(Surveyor { is_open: true, ..surveyor.clone() }).await?;
        let whole = (open.records, open.mark);
        if surveyor.is_open || !open.is_unfinished {
            return Ok(Lines { survey: open, whole, tail: Vec::new() });
        }
        drop(open);
        let survey = self.survey(surveyor).await?;
        let limit = if survey.is_cut_short { 0 } else { spoor_records::limits::RECORD_BYTES as u64 };
        let tail = self.read_text(move |text| bytes_of(text, whole.1.bytes, limit)).await?;
        Ok(Lines { survey, whole, tail: tail.trim_ascii().to_vec() })
    }

    async fn find_by_time(&mut self, times: TimeRange) -> Result<(), ReadError> {
        let others =
            self.found.entries.iter().map(|it| &it.entry).chain(self.plan.givers.iter().map(|it| &it.entry));
        let is_redated = others.into_iter().any(|entry| entry.facts.reading != self.reading);
        let from = if is_redated { times.from.minus(ZONES_APART) } else { times.from };
        let mut found = std::mem::take(&mut self.found);
        let is_wanted =
            |it: &Earlier| self.relation(it).is_near() && self.reach(it, it.entry.stated()).overlaps(times);
        self.search.by_time(&mut found, from, is_wanted).await.map_err(unavailable)?;
        self.found = found;
        self.compare_starts().await
    }

    /// Of the other keys that it may have been rotated or moved from.
    async fn awaits_kept_versions(&self) -> Result<bool, ReadError> {
        let Context { node, ledger, prerequisites, .. } = self.context;
        let (Origin::Bucket(logs), Some(prerequisites), None) =
            (&self.subject.origin, prerequisites, self.log)
        else {
            return Ok(false);
        };
        let Some(kept) = KeptVersions::of(node, &self.subject.source).filter(|_| !self.subject.is_old) else {
            return Ok(false);
        };
        let may_be_its_log = |it: &&Earlier| {
            let FileRef { source, version, .. } = &it.entry.file;
            (follows(&self.file.key, &it.name) || it.whole.is_some())
                && version.id.is_some()
                && *source == self.subject.file.source
                && it.name != self.file.key
                && !self.subject.exclusions.contain(&it.name)
        };
        let mut awaits = false;
        for key in BTreeSet::from_iter(self.found.entries.iter().filter(may_be_its_log).map(|it| &it.name)) {
            awaits |= prerequisites.note_kept_version((ledger, &kept, logs), key, &self.file.version).await?;
        }
        Ok(awaits)
    }

    async fn awaits_rebuild(&self) -> Result<bool, ReadError> {
        let (Origin::Bucket(logs), Some(prerequisites)) = (&self.subject.origin, &self.context.prerequisites)
        else {
            return Ok(false);
        };
        let mut awaits = false;
        for earlier in self.found.entries.iter().filter(|it| !it.is_rest() && !it.name.starts_with("../")) {
            awaits |= prerequisites
                .note_lost_rows(self.context.ledger, logs, &earlier.name, &earlier.entry)
                .await?;
        }
        Ok(awaits)
    }

    async fn find_old_versions(&mut self) -> Result<(), ReadError> {
        let (Origin::Bucket(logs) | Origin::Skipped(logs)) = &self.subject.origin else { return Ok(()) };
        for earlier in self.found.entries.iter_mut().filter(|it| !it.is_copied && !it.name.starts_with("../"))
        {
            earlier.old_version = old_version_of(logs, &earlier.name, &earlier.entry).await?.map(Into::into);
        }
        Ok(())
    }

    /// `times` are those of the subject's lines that were surveyed.
    async fn take_from(
        &mut self,
        at: usize,
        lines: &mut Lines,
        times: TimeRange,
    ) -> Result<Outcome, ReadError> {
        let earlier = &self.found.entries[at];
        let (entry, pair, may_start) = (&earlier.entry, self.pair(earlier), self.may_share_start(earlier));
        let whole = earlier.whole.map(|_| SharedStart { times: stated_in_all(earlier), is_whole: true });
        let has_lines = earlier.has_lines_at_hand();
        // Lines of a copy that the subject has already are further events, so they are taken one by one.
        let is_all_free = !earlier.is_rest()
            && (self.log.is_none() || (!has_lines && (pair.relation.is_near() || pair.is_next_part())));
        if let Some(bytes) =
            earlier.whole.filter(|_| is_all_free && whole.is_some_and(|it| pair.is_shown_by_start(it)))
        {
            if self.holder_of(at).await?.is_none() {
                self.plan.renewed.extend(lines.survey.take_start(bytes, &entry.facts.given));
                self.give(at, Gift::Whole(bytes));
            }
            return Ok(Outcome::Index);
        }
        let meets = self.reach(earlier, entry.stated()).overlaps(times);
        // A list that grows loses its closing bracket, so only its records can show that it starts as it did.
        let may_have_grown = self.subject.own == Some(entry)
            && !self.subject.came_after_deletion_of(entry)
            && self.log.is_none()
            && lines.survey.records > entry.records()
            && matches!(self.plan.head.trim_ascii_start(), [b'[' | b'{', ..]);
        let is_in_reach = pair.needs_no_evidence()
            || may_have_grown
            || (meets && (pair.relation.is_near() || may_start))
            || (may_start && (pair.is_next_part() || !lines.tail.is_empty() || lines.survey.is_cut_short));
        if !is_in_reach
            || (has_lines && !lines.survey.has_free_records())
            || self.holder_of(at).await?.is_some()
        {
            return Ok(Outcome::Index);
        }
        if !has_lines
            && (pair.needs_no_evidence() || (pair.relation.is_near() && has_two_times(entry.stated())))
            && let Some(run) =
                RecordSum::of_entry(entry).and_then(|sum| lines.survey.take_run(entry.records(), sum))
        {
            self.plan.take(entry, run);
            self.give(at, Gift::Matches(Share::Lines { taken: entry.records(), rest: None }));
            return Ok(Outcome::Index);
        }
        let records = lines.survey.records;
        let is_wanted = |row: &BlockInfo| {
            let may_be_start =
                may_have_grown || (may_start && (earlier.whole.is_some() || row.first_record <= records + 1));
            let is_aside = row.first_record >= FIRST_ASIDE;
            is_aside
                || may_be_start
                || pair.needs_no_evidence()
                || self.reach(earlier, row.time).overlaps(times)
        };
        let saved = match has_lines {
            true => {
                let old = earlier.old_version.as_deref();
                saved::in_rows(
                    self.context,
                    entry,
                    old,
                    self.surveyor().equality,
                    lines.tail.clone(),
                    is_wanted,
                )
                .await?
            }
            false if entry.records() == 0 || earlier.stream().is_none() => None,
            false => {
                saved::in_rows(self.context, entry, None, self.surveyor().equality, Vec::new(), |_| true)
                    .await?
            }
        };
        let knows_all = saved.is_some();
        let saved = match saved {
            None if !has_lines => Some(saved::in_alerts(self.context, entry).await?),
            saved => saved,
        };
        let Some(mut saved) = saved else {
            // Neither a copy nor an old version is of use without its rows.
            let earlier = &mut self.found.entries[at];
            self.plan.needs_copy |= earlier.is_copied;
            (earlier.is_copied, earlier.old_version) = (false, None);
            return Box::pin(self.take_from(at, lines, times)).await;
        };
        let start =
            whole.or_else(|| self.shared_start(lines, &saved.lines).filter(|_| may_start && knows_all));
        let mut cut_off = Vec::new();
        // A writer whose log is cut back keeps its file.
        if knows_all
            && (pair.relation.is_same_inode || !pair.is_local)
            && pair.overwrites == Overwrites::Keep
            && let Some(first) =
                first_after_cut(&lines.survey, &saved.lines, stated_in_all(earlier), earlier.has_given_start)
        {
            cut_off.extend(saved.lines.extract_if(.., |line| line.number >= first && !line.is_aside()));
        }
        // A replaced version is remembered with all its alerts, also of the lines that the later ones have carried on.
        let is_memory = pair.overwrites == Overwrites::Replace && !entry.is_listed();
        let shared = lines.survey.share(&saved.lines, is_memory);
        // The version that left this rest ended in the middle of one of its lines.
        let was_cut = |it: &FileEntry| {
            it.facts.unfinished
                || it.facts.stream.as_ref().is_some_and(|text| text.mark.bytes < it.file.version.size)
        };
        let is_resumed = earlier.is_rest()
            && pair.is_same_log == Some(true)
            && self.plan.continued().is_some_and(was_cut)
            && (shared.has_first() || (saved.completes_tail && shared.records() == 0));
        let has_slid = earlier.stream().is_some_and(|it| it.log != it.id);
        let is_next_window = knows_all
            && pair.relation.is_same_key
            && starts_with_last_instant(&lines.survey, &saved.lines, stated_in_all(earlier), has_slid);
        // A compressed text that breaks off is no finished log, but a transfer that has failed.
        let is_broken_off = lines.survey.is_cut_short
            && start
                .is_some_and(|it| pair.relation.is_same_key || (pair.is_local && has_two_times(it.times)));
        let has_evidence = is_resumed
            || (may_have_grown && knows_all && starts_with_all(&lines.survey, &saved.lines, entry.records()))
            || is_next_window
            || (!knows_all && pair.is_shown_by_overlap(&lines.survey.lines, entry.stated()))
            || is_broken_off
            || start.is_some_and(|start| pair.is_shown_by_start(start))
            || pair.is_shown_by_line(&shared, stated_in_all(earlier));
        self.plan.has_saved_tail |= has_evidence && saved.completes_tail;
        let is_taken = has_evidence && shared.records() > 0;
        let numbers = if is_taken { shared.numbers() } else { Vec::new() };
        if is_taken && knows_all && !has_lines {
            saved.lines.extend(cut_off);
            let share = self.share_without_copy(earlier, &lines.survey, &saved.lines, &numbers).await?;
            self.plan.take(entry, lines.survey.take(&shared));
            self.give(at, Gift::Matches(share));
            return Ok(Outcome::Index);
        }
        if is_taken {
            self.plan.take(entry, lines.survey.take(&shared));
        }
        if has_lines {
            if is_taken {
                let start = start.filter(|it| !it.is_whole).map(|_| lines.whole.1);
                let old = earlier.old_version.clone();
                // Its backup may be out of sight, or not yet read. If the other lines are replaced, only that can show them.
                if pair.is_local
                    && pair.overwrites != Overwrites::Replace
                    && pair.relation.is_same_key
                    && is_edit(&shared, entry.stated())
                {
                    self.spend(at, false);
                }
                self.give(at, Gift::Lines { rows: saved.rows, old, numbers, start });
                return Ok(Outcome::Index);
            }
            // It may be a copy that has only got as far as its first instant.
            let is_related = pair.relation.is_namesake || pair.relation.is_same_inode;
            let is_begun = start.is_some_and(|it| !it.is_whole && !it.times.is_empty());
            return Ok(if is_begun && is_related && self.may_wait() {
                Outcome::Wait
            } else {
                Outcome::Index
            });
        }
        // Without a copy or prints nothing tells which of its other lines the subject has, so it must not be counted too.
        let Relation { is_same_key, is_same_inode, is_namesake, .. } = pair.relation;
        let is_of_its_log = whole.is_some() || is_namesake || pair.is_next_part();
        let is_in_doubt = is_taken || is_same_key || is_same_inode || (may_start && is_of_its_log);
        let becomes_gap = entry.records() > 0 && is_in_doubt && (meets || pair.needs_no_evidence());
        let share = match becomes_gap || (entry.is_gap() && is_taken) {
            true => Some(Share::Unknown { checksums: unmarked::checksums_of(earlier), given: numbers }),
            false => None,
        };
        match (is_taken, share) {
            (true, share) => self.give(at, Gift::Matches(share.unwrap_or(Share::Nothing))),
            (false, Some(share)) => self.give(at, Gift::None(share)),
            (false, None) => {}
        }
        Ok(Outcome::Index)
    }

    /// For a text of which the index has only the prints, if the subject takes the lines with these numbers. The others are lost.
    async fn share_without_copy(
        &self,
        earlier: &Earlier,
        survey: &Survey,
        saved: &[Line],
        taken: &[u64],
    ) -> Result<Share, ReadError> {
        let entry = &earlier.entry;
        let lost = saved.iter().filter(|it| !it.is_aside() && taken.binary_search(&it.number).is_err());
        let lost = lost.map(|it| it.time().map_or(entry.time(), TimeRange::at));
        // What could not be read of it may have had any time.
        let time = lost.reduce(TimeRange::hull).map(|it| if entry.is_unread() { entry.time() } else { it });
        let Some(time) = time else {
            return Ok(Share::Lines {
                taken: taken.partition_point(|it| *it < FIRST_ASIDE) as u64,
                rest: None,
            });
        };
        let given = survey.share(&saved::in_alerts(self.context, entry).await?.lines, false).numbers();
        Ok(Share::AllBut { time, given })
    }

    /// If the subject's records stand in the same places in a copy, as far as both go.
    fn shared_start(&self, lines: &Lines, saved: &[Line]) -> Option<SharedStart> {
        let (survey, (records, _)) = (&lines.survey, lines.whole);
        let pairs = saved
            .iter()
            .filter(|it| it.number <= records)
            .filter_map(|it| Some((it, survey.record(it.number)?)));
        let mut last = None;
        for (old, new) in pairs {
            if old.hash != new.hash {
                return None;
            }
            last = last.max(Some(new.number));
        }
        let last = last.or((!lines.tail.is_empty()).then_some(records))?;
        let before = self.plan.continued().map_or(TimeRange::EMPTY, |entry| entry.stated());
        let times = times_of(survey.lines.iter().filter(|it| it.number <= last));
        Some(SharedStart { times: before.hull(times), is_whole: false })
    }

    async fn dismiss_earlier_versions(&mut self) -> Result<(), ReadError> {
        // Earlier ones were replaced under another setting, unless a version that could not be read came between.
        let (key, own) = (&self.file.key, self.subject.own);
        let known =
            self.found.entries.iter().map(|it| &it.entry).chain(self.plan.givers.iter().map(|it| &it.entry));
        let newest = known.filter(|it| it.name() == key && it.is_displaced()).max_by_key(|it| it.seq);
        let was_unread = own.is_some_and(|own| matches!(own.outcome, FileOutcome::Failed { .. }));
        let before_unread = newest.filter(|_| was_unread).map(|it| it.file.id);
        let is_replaced =
            |it: &FileEntry| it.is_listed() && (!it.is_displaced() || Some(it.file.id) == before_unread);
        let is_in_backup = |it: &FileEntry| {
            let clue = it.facts.stream.as_ref().map(|text| Clue::unguarded(clue_of_places(text.mark)));
            clue.is_some_and(|clue| self.found.clues.contains(&clue))
        };
        let is_dismissed = |it: &FileEntry| it.name() == key && is_replaced(it) && !is_in_backup(it);
        for giver in self.plan.givers.iter_mut().filter(|it| is_dismissed(&it.entry)) {
            giver.gift = match std::mem::replace(&mut giver.gift, Gift::None(Share::Dismissed)) {
                whole @ Gift::Whole(_) => whole,
                Gift::Lines { .. } | Gift::Matches(_) => Gift::Matches(Share::Dismissed),
                Gift::None(_) => Gift::None(Share::Dismissed),
            };
        }
        self.found.entries.sort_by_key(|it| Reverse(it.entry.seq));
        let (mut at, mut memories) = (0, 0);
        while let Some(Earlier { entry, name, .. }) = self.found.entries.get(at) {
            let is_version = *name == self.file.key && entry.file.source == self.subject.file.source;
            memories += usize::from(is_version && !entry.is_listed());
            if is_version
                && (is_replaced(entry) || (!entry.is_listed() && memories > MEMORIES_KEPT))
                && self.holder_of(at).await?.is_none()
                && !self.awaits_its_copy(at).await?
            {
                self.give(at, Gift::None(Share::Dismissed));
            } else {
                at += 1;
            }
        }
        Ok(())
    }

    /// Whether a rotation has copied all of a replaced text. The copy then takes its lines over, with the times that they were given.
    async fn awaits_its_copy(&self, at: usize) -> Result<bool, ReadError> {
        let (Earlier { entry, name, .. }, source) = (&self.found.entries[at], self.subject.file.source);
        let text = entry.facts.stream.as_ref().filter(|it| !it.is_rest && entry.facts.guessed_times > 0);
        let Some((folder, text)) = self.subject.folder.clone().zip(text) else { return Ok(false) };
        let name = name.clone();
        for key in blocking(move || folder.neighbours(&name).rotated_from(&name).to_vec()).await? {
            let Some(copy) = look(self.subject, &key).await? else { continue };
            let known = self.context.ledger.file(source, &key).await.map_err(unavailable)?;
            let is_settled = |it: FileEntry| {
                it.facts.duplicate_of.is_none() && it.file.version.same_content(&copy.version)
            };
            if !known.is_some_and(is_settled)
                && starts_with(self.context, self.subject, &copy, text.mark).await? == Some(true)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn into_plan(mut self) -> Result<Plan, ReadError> {
        let Subject { file, source, own, is_redone, .. } = self.subject;
        // No listing will tell these that their files have another text now. The catalog sees to the subject's own.
        let is_stale = |it: &Earlier| {
            let is_given_up =
                it.entry.file.source != file.source && it.name == file.key && !it.entry.is_displaced();
            let is_own = Some(it.entry.file.id) == own.map(|own| own.file.id);
            !is_own && it.entry.is_listed() && (it.is_overwritten || is_given_up)
        };
        self.found.entries.append(&mut self.found.present);
        while let Some(at) = self.position(is_stale) {
            self.give(at, Gift::None(Share::Nothing));
        }
        let mut lineage = Lineage { source: source.name.clone(), ..Lineage::default() };
        // The index has dropped such lines, so only their alerts tell that they have been judged.
        let state = self.context.ledger.snapshot().source(file.source);
        let bound =
            state.and_then(|it| it.once_retained_from.max(Some(it.retained_from))).unwrap_or(Timestamp::MIN);
        let expired_of = |entry: &FileEntry| {
            let is_unknown = entry.outcome == FileOutcome::Expired && entry.facts.stream.is_none();
            TimeRange { from: Timestamp::MIN, to: bound }.intersect(if is_unknown {
                TimeRange::ALL
            } else {
                entry.stated()
            })
        };
        let is_its_own = |entry: &&FileEntry| {
            let inode = entry.file.version.etag.inode();
            entry.name() == file.key || (inode.is_some() && inode == file.version.etag.inode())
        };
        let in_part =
            self.plan.givers.iter().filter(|it| !matches!(it.gift, Gift::Whole(_))).map(|it| &it.entry);
        let others = self.found.entries.iter().map(|it| &it.entry).filter(is_its_own);
        let mut expired = Vec::from_iter(in_part.chain(others.filter(|_| self.plan.continued().is_none())));
        expired.extend(&self.expired_parts);
        expired.retain(|entry| !expired_of(entry).is_empty());
        let expired = saved::with_dropped_rows(self.context, expired).await?;
        let rules_saved = spoor_alerts::RuleBook::version_in(self.context.ledger.snapshot());
        let outdated = expired.iter().filter(|entry| entry.facts.read_as_of < rules_saved);
        let mut newer_rules = Vec::new();
        // A rule that was saved before a file landed has met it.
        if let Some(landed) = outdated.map(|entry| entry.file.version.modified).min() {
            let rules = self.context.node.rules.saved_since(self.context.ledger.snapshot(), landed);
            newer_rules = rules.await.map_err(unavailable)?;
        }
        let expired_times = expired.iter().map(|it| expired_of(it)).fold(TimeRange::EMPTY, TimeRange::hull);
        for entry in Vec::from_iter(self.plan.sources().chain(expired)) {
            add_matches_of(self.context.ledger, entry, &mut lineage).await.map_err(unavailable)?;
        }
        let has_changed = own.is_some_and(|own| {
            !own.file.version.same_content(&file.version) && (has_text(own) || own.facts.generation > 0)
        });
        let is_plain_and_live = self.subject.is_likely_to_grow() && uncompressed(&file.key) == file.key;
        let earlier_times = self.plan.read_earlier_times(self.context).await?.into();
        let Found { clues, absent, absent_clues, is_inode_new, .. } = self.found;
        let continues_own = self.plan.continues_own || *is_redone;
        Ok(Plan {
            clues,
            absent,
            absent_clues,
            is_inode_new,
            needs_copy: self.plan.needs_copy || has_changed || is_plain_and_live,
            generation: own
                .filter(|_| continues_own)
                .map_or(next_generation(*own), |own| own.facts.generation),
            lineage,
            newer_rules,
            earlier_times,
            expired: Some(expired_times).filter(|it| !it.is_empty()),
            ..self.plan
        })
    }
}

/// The times of the text that the entry holds some or all of.
fn stated_in_all(earlier: &Earlier) -> TimeRange {
    earlier.stream().map_or_else(|| earlier.entry.stated(), |it| it.stated)
}

/// A copy has nothing that its log was given later. An object's date is only that of its upload.
fn was_written_after(log: &Seen, copy: &Seen) -> bool {
    log.stat.is_some() && log.version.modified > copy.version.modified
}

fn birth(file: &Seen) -> Timestamp {
    file.stat.as_ref().and_then(|it| it.born).unwrap_or(file.version.modified)
}

/// As far as the text can be decoded.
fn bytes_of(text: &mut dyn Read, from: u64, most: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    let _ = std::io::copy(&mut text.take(from), &mut std::io::sink());
    let _ = text.take(most).read_to_end(&mut bytes);
    bytes
}
