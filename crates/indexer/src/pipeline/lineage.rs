//! What a version is to the entries before it, and what follows from that, as policy with no I/O.

use std::collections::BTreeSet;
use std::time::Duration;

use spoor_alerts::Lineage;
use spoor_catalog::{
    Clue, Ends, FileEntry, FileOutcome, Former, LinePrint, LocalFile, Mark, Original, Sketch, Stream,
    Succession,
};
use spoor_model::{FileRef, ObjectId, Reading, TimeRange};

use super::likeness::{DISORDER, Likeness, Seen, even_sketch};
use super::past::{Past, Repeats, Review};
use super::sketching::Sought;

/// What was found out about a version before it is read.
#[derive(Default)]
pub(super) struct Kin {
    /// It was there when its source was added, or is indexed already.
    pub is_old: bool,
    /// The name under which it was written, if it is in a directory.
    pub log: String,
    /// Likewise, for its links and for what it continues.
    pub logs: Vec<String>,
    pub local: Option<LocalFile>,
    /// The start of its text, if it is in a directory.
    pub head: Vec<u8>,
    pub clues: Vec<Clue>,
    /// The entry, under any key, whose text it extends.
    pub continues: Option<FileEntry>,
    /// If it is an object that continues none, another generation of its log whose text it extends.
    pub rotated_from: Option<FileEntry>,
    pub duplicate_of: Option<Original>,
    /// It may be about to take the place of another file that has its text, as when that is compressed or moved.
    pub is_being_copied: bool,
    /// The text of its key's entry is under another name now.
    pub has_moved: bool,
    /// The latest files that had its key before that entry's. It may be a rewrite of one.
    pub displaced: Vec<FileEntry>,
    /// The other files that stay under its key's name. A rewrite can be seen half done, or come long after, so each
    /// version is searched for their lines.
    pub predecessors: Vec<FileEntry>,
    /// Those of them that reading has shown it to rewrite.
    pub caught_up: Vec<FileEntry>,
    /// Those whose times it meets, so that it may be on its way to rewriting them. Only their matches count so far.
    pub overlapped: Vec<FileEntry>,
    /// A log that was truncated, of which it may be a copy that lacks the end.
    pub longer: Option<FileEntry>,
    /// It may have lines that its log has just lost. Which those are shows only once the log has been indexed.
    pub awaits_log: bool,
    /// Files without times that had its key, and whose text it says again. Its lines alert anew, and theirs would be
    /// read from it a second time. Also a lost end that it has regained.
    pub repeated: Vec<FileEntry>,
    /// A truncated log of which it may have a part: the saved end, or the entry of an earlier release.
    pub regains: Option<FileEntry>,
    /// It is the end of a log that was truncated, and must have so many records.
    pub lost_records: Option<u64>,
    pub unmarked: Unmarked,
    /// This much of it was there when its source was added.
    pub historical_bytes: u64,
    /// The clue of that text, if no other stream has had it.
    pub old_log: Option<u64>,
    /// Reading it has shown that the text which it continues was cut into other records.
    pub is_recut: bool,
    /// Reading it has shown that it only follows the files that it might have rewritten.
    pub is_successor: bool,
    /// Those of these files that reading has shown to have wholly other times, so that an equal line is another event.
    pub apart: Vec<FileEntry>,
    /// The periods in which reading has shown it to have just the lines of such a file.
    pub old_periods: Vec<TimeRange>,
    /// Nothing until it has been read.
    pub seen: Seen,
}

/// What releases without marks left of its log.
#[derive(Default)]
pub(super) struct Unmarked {
    /// The entry, under any key, whose text it starts with, and how much of it that is.
    pub earlier: Option<(FileEntry, u64)>,
    /// Of an object, all such entries.
    pub held: Vec<(FileEntry, u64)>,
    /// The text of its key's or its log's entry cannot be compared with it.
    pub is_unknown: bool,
    /// The batches that may hold its matches, and the names that those were raised under.
    pub batches: BTreeSet<ObjectId>,
    pub names: BTreeSet<String>,
    pub is_reframed: bool,
    /// The index may have a copy of its key's entry.
    pub is_copied: bool,
    /// Of that copy.
    pub sketch: Option<Sketch>,
    /// A file that will not take its key's entry over has that text.
    pub is_shown_elsewhere: bool,
}

/// What reading a version has shown.
pub(super) struct Text {
    pub mark: Mark,
    pub cut: u64,
    pub asides: u64,
    pub ends: Option<Ends>,
    pub matched: BTreeSet<u32>,
    pub has_alerts: bool,
}

/// An old version that may stay, and has lines that the new one has too.
pub(super) struct Parting<'a> {
    pub entry: &'a FileEntry,
    pub likeness: Likeness<'a>,
    /// If it has a copy, the identities of the new lines to take out of that.
    pub of_copy: Option<[&'a [u64]; 2]>,
    /// It has been corrected after all, if its copy shows that the one of these was edited into the other.
    pub first_lines: Option<[LinePrint; 2]>,
    /// Likewise, if its copy has at most so many lines that the new version lacks.
    pub edits_max: u64,
}

/// Of the lines that state their own times.
fn stated(entry: &FileEntry) -> TimeRange {
    let facts = &entry.facts;
    match (&facts.stream, &entry.outcome) {
        (Some(stream), _) => stream.rest.unwrap_or(stream.stated),
        (None, FileOutcome::Indexed { time, .. })
            if facts.guessed_times == 0 && facts.reading.version > 0 =>
        {
            *time
        }
        _ => TimeRange::EMPTY,
    }
}

fn records_of(entry: &FileEntry) -> u64 {
    if let FileOutcome::Indexed { records, .. } = entry.outcome { records } else { 0 }
}

pub(super) fn is_rest(entry: &FileEntry) -> bool {
    entry.facts.stream.as_ref().is_some_and(|it| it.rest.is_some())
}

/// The rest of an entry without a mark has no stream to say so, nor a sketch of its whole text to be judged by.
fn may_be_unmarked_rest(entry: &FileEntry) -> bool {
    is_unmarked(entry) && entry.is_displaced() && entry.facts.copied
}

pub(super) fn is_dated(entry: &FileEntry) -> bool {
    !stated(entry).is_empty()
}

/// Whether it is of a release without marks, and may have had matches.
pub(super) fn is_unmarked(entry: &FileEntry) -> bool {
    let has_lines = matches!(entry.outcome, FileOutcome::Indexed { records: 1.., .. });
    entry.facts.stream.is_none() && (has_lines || !entry.alerts.is_empty())
}

/// Whether any line of an entry without a mark had a time that was not its file's.
pub(super) fn had_own_times(entry: &FileEntry) -> bool {
    matches!(entry.outcome, FileOutcome::Indexed { records, time, .. }
        if entry.facts.guessed_times < records && time.from.seconds() < entry.file.version.modified.seconds())
}

/// A version with all that is known of where it comes from.
pub(super) struct Descent<'a> {
    pub kin: &'a Kin,
    pub file: &'a FileRef,
    /// The ledger's entry for its key.
    pub own: Option<&'a FileEntry>,
    pub reading: Reading,
}

impl<'a> Descent<'a> {
    fn is_local(&self) -> bool {
        !self.kin.log.is_empty()
    }

    /// Whether the new lines may be the old ones, corrected. A log that is cut in two often has one second in both
    /// parts, and a local one may be read before it has any other.
    fn times_meet(&self, entry: &FileEntry) -> bool {
        let (old, new) = (stated(entry), self.kin.seen.stated);
        if old.is_empty() || new.is_empty() || !old.overlaps(new) {
            return false;
        }
        let follows = old.from < new.from
            && old.to <= new.from.plus(Duration::from_nanos(1))
            && (self.is_local() || old.to < new.to)
            && (is_rest(entry) || !self.likeness(entry).repeats_the_end());
        // A log that was trimmed to its last minutes has the old last line, and the next log does not.
        let only_grazes = old.to.since(new.from) < DISORDER.min(new.from.since(old.from))
            && self.is_local()
            && entry.facts.stream.is_some()
            && !self.likeness(entry).shares_lines();
        !follows && !only_grazes
    }

    fn sketch_of(&self, entry: &FileEntry) -> Option<Sketch> {
        let of_copy = self.kin.unmarked.sketch.as_ref().filter(|_| self.is_own(entry));
        entry.facts.stream.as_ref().map(|it| &it.sketch).or(of_copy).cloned()
    }

    fn likeness(&self, entry: &FileEntry) -> Likeness<'a> {
        // A rest is judged as its whole text would be, so that it does not matter what was seen in between.
        let stated = entry.facts.stream.as_ref().map_or_else(|| stated(entry), |it| it.stated);
        let records = records_of(entry);
        let sketch = self.sketch_of(entry);
        let knows_lines = sketch.is_some();
        let old = sketch.unwrap_or_else(|| even_sketch(stated, records));
        // An earlier release noted no range of the lines that state their times, if some do not.
        let sketched = || old.lines().map(|it| TimeRange::at(it.time)).fold(stated, TimeRange::hull);
        let stated = if stated.is_empty() && old.dated > 0 { sketched() } else { stated };
        let is_last = self.is_own(entry);
        let restored = self.kin.continues.as_ref().filter(|it| is_last && it.is_displaced());
        let restored = restored.and_then(|it| Some(it.facts.stream.as_ref()?.stated));
        let is_checked = is_last && self.has_copy(entry) && self.extended().is_none();
        Likeness { knows_lines, old, stated, is_last, is_checked, restored, new: &self.kin.seen }
    }

    fn is_redated(&self, entry: &FileEntry) -> bool {
        entry.facts.reading != self.reading && self.likeness(entry).is_redated()
    }

    /// Whether the new lines take the place of all the entry's.
    fn rewrites(&self, entry: &FileEntry) -> bool {
        self.seems_to_rewrite(entry) && (!may_be_unmarked_rest(entry) || self.is_redated(entry))
    }

    fn seems_to_rewrite(&self, entry: &FileEntry) -> bool {
        if is_rest(entry) && self.likeness(entry).old.dated == 0 {
            return self.likeness(entry).starts_alike() && !self.likeness(entry).is_cut_short();
        }
        let (Seen { stated: new, found, .. }, old) = (&self.kin.seen, stated(entry));
        // A text that passes over the times of a rest has nothing to put in its place.
        let count = found.within.get(&old).map_or(0, |it| it.count);
        let tells_anew = new.covers(old) && 2 * count >= records_of(entry).max(1) && self.has_news_for(entry);
        // A correction that was seen half done leaves more than lines of its first instant.
        let is_trimmed_start = || {
            let whole = self.likeness(entry);
            old == TimeRange::at(whole.old.first.time) && old != whole.stated
        };
        let is_in_reach = self.times_meet(entry) && (!is_rest(entry) || (tells_anew && !is_trimmed_start()));
        self.is_redated(entry) || (is_in_reach && self.likeness(entry).is_correction())
    }

    /// Whether it may have more in place of a rest's lines than the last version, which did not correct them.
    fn has_news_for(&self, rest: &FileEntry) -> bool {
        let Some(own) = self.own.filter(|own| own.file.id != rest.file.id) else { return true };
        // The last version may have ended within the rest's last instant.
        let fills_the_end = || {
            let last = self.likeness(own);
            stated(rest).to == stated(own).to && last.within().count > last.old.dated
        };
        let has_news = match self.extended().is_some_and(|it| self.is_own(it)) {
            true => self.kin.seen.found.fresh_times.is_some_and(|it| it.overlaps(stated(rest))),
            false => !stated(own).covers(stated(rest)) || fills_the_end(),
        };
        has_news || self.likeness(rest).has_the_same_lines()
    }

    fn is_own(&self, entry: &FileEntry) -> bool {
        entry.file.key == self.file.key
    }

    fn continued(&self) -> Option<&Stream> {
        self.kin.continues.as_ref()?.facts.stream.as_ref()
    }

    /// The entry, with or without a mark, whose text it starts with.
    fn extended(&self) -> Option<&FileEntry> {
        self.kin.continues.as_ref().or(self.kin.unmarked.earlier.as_ref().map(|(entry, _)| entry))
    }

    /// Whether nothing has shown that its key's entry is of another text.
    pub fn is_same_log(&self) -> bool {
        match self.extended() {
            Some(entry) => self.is_own(entry),
            None => !self.kin.has_moved && self.own.is_some_and(|own| own.facts.stream.is_none()),
        }
    }

    pub fn generation(&self) -> u32 {
        let Some(own) = self.own else { return 0 };
        let goes_on = self.extended().is_some_and(|entry| self.is_own(entry))
            || (is_unmarked(own) && own.file.version.same_content(&self.file.version));
        own.facts.generation + u32::from(!goes_on && (own.facts.stream.is_some() || is_unmarked(own)))
    }

    /// The entries whose matches it may have again, in other places.
    fn rewritten(&self) -> impl Iterator<Item = &'a FileEntry> {
        let own = self.own.filter(|_| !self.kin.has_moved);
        let displaced = self.kin.displaced.iter();
        let displaced = displaced.filter(|entry| entry.facts.stream.as_ref().is_none_or(|it| !it.has_moved));
        let may_repeat =
            |entry: &&FileEntry| !self.is_local() || is_dated(entry) || is_unmarked(entry) || is_rest(entry);
        let all = own.into_iter().chain(displaced).chain(&self.kin.longer);
        let all = all.filter(|_| self.extended().is_none() && !self.kin.is_successor);
        all.chain(&self.kin.caught_up).filter(may_repeat)
    }

    /// The files that stay under its name unless it rewrites them, and whose matches it is not compared with at first.
    fn predecessors(&self) -> impl Iterator<Item = &'a FileEntry> {
        let has_other_start =
            self.extended().is_some_and(|it| !self.is_own(it) && it.name() == self.file.key);
        self.kin.predecessors.iter().chain(self.own.filter(|_| has_other_start && !self.kin.has_moved))
    }

    /// The predecessors that only reading has shown it to rewrite.
    pub fn catches_up_with(&self) -> Vec<FileEntry> {
        let is_caught = |entry: &&FileEntry| !self.kin.caught_up.contains(entry) && self.rewrites(entry);
        self.predecessors().filter(is_caught).cloned().collect()
    }

    /// The predecessors whose matches it may have again, and is not yet compared with.
    pub fn overlaps(&self) -> Vec<FileEntry> {
        let is_overlapped = |entry: &&FileEntry| {
            !entry.alerts.is_empty()
                && self.times_meet(entry)
                && !self.kin.caught_up.contains(entry)
                && !self.kin.overlapped.contains(entry)
        };
        self.predecessors().filter(is_overlapped).cloned().collect()
    }

    /// The further periods of which it has just the old lines, if one of the rules that have `matched` may be news to those.
    pub fn repeats_periods(&self, matched: &BTreeSet<u32>) -> Vec<TimeRange> {
        let period = |entry: &FileEntry| {
            let old = entry
                .facts
                .stream
                .as_ref()
                .filter(|old| matched.iter().any(|it| !old.matched.contains(it)))?;
            let is_repeated = self.times_meet(entry) && self.likeness(entry).has_the_same_lines();
            (is_repeated && !self.kin.old_periods.contains(&old.stated)).then_some(old.stated)
        };
        self.rewritten().filter_map(period).collect()
    }

    /// All whose lines it may have.
    fn earlier(&self) -> Vec<&'a FileEntry> {
        let own = self.own.filter(|own| !self.kin.has_moved && self.extended() != Some(own));
        // A restored text of an earlier release rewrites none of the later ones, but may have their saved lines.
        let is_restored = self.kin.unmarked.earlier.as_ref().is_some_and(|(entry, _)| entry.is_displaced());
        let rests = self.kin.displaced.iter().filter(|it| is_restored && is_rest(it) && it.facts.copied);
        let all = own.into_iter().chain(self.rewritten()).chain(self.predecessors()).chain(rests);
        let mut known = BTreeSet::new();
        all.chain(&self.kin.regains).filter(|entry| known.insert(entry.file.id)).collect()
    }

    fn sought(&self) -> Sought {
        let mut sought = Sought::default();
        for entry in self.earlier() {
            let sketch = self.sketch_of(entry);
            let lines = || sketch.iter().flat_map(Sketch::lines);
            sought.lines.extend(lines());
            sought.times.extend(lines().map(|it| it.time));
            sought.texts.extend(lines().map(|it| it.text).filter(|_| entry.facts.reading != self.reading));
            sought.periods.extend([self.likeness(entry).stated, stated(entry)]);
            if self.has_copy(entry) {
                sought.copied = Some(entry.time().hull(sought.copied.unwrap_or(TimeRange::EMPTY)));
            }
        }
        sought
    }

    /// Those that must lose some lines to it, unless they are hidden whole.
    pub fn partings(&self) -> Vec<Parting<'a>> {
        let Kin { seen, regains, longer, .. } = self.kin;
        let is_in_reach = |entry: &&FileEntry| {
            let has_moved =
                entry.is_displaced() && entry.facts.stream.as_ref().is_some_and(|it| it.has_moved);
            entry.is_listed() && longer.as_ref() != Some(entry) && !has_moved
        };
        let part = |entry: &'a FileEntry| {
            let (likeness, is_regained) = (self.likeness(entry), regains.as_ref() == Some(entry));
            let may_share = match (self.has_copy(entry), self.sketch_of(entry)) {
                _ if is_regained => !is_unmarked(entry) || stated(entry).from == seen.stated.from,
                (true, _) if is_dated(entry) => self.times_meet(entry),
                (true, _) if is_unmarked(entry) && likeness.shares_lines() => true,
                // A local log without times may well say the same again.
                (true, _) if self.is_local() && entry.is_displaced() && !is_rest(entry) => false,
                (true, _) => likeness.starts_alike(),
                (false, Some(_)) => self.times_meet(entry) && likeness.shares_lines(),
                // Nothing shows which lines it had. Once it is displaced, nothing shows that it has no copy either.
                (false, None) => self.is_own(entry) && self.times_meet(entry) && likeness.within().count > 0,
            };
            // The lines that it had before have been taken out already.
            let has_grown = self.kin.continues.as_ref().is_some_and(|it| !is_rest(it));
            let is_parted = has_grown
                && (is_rest(entry)
                    || may_be_unmarked_rest(entry)
                    || is_regained
                    || seen.found.fresh.is_empty());
            let lines = [&seen.found.fresh[..], if is_parted { &[] } else { &seen.found.old }];
            let of_copy = self.has_copy(entry).then_some(lines);
            let first_lines = likeness.first_lines().filter(|_| likeness.is_checked);
            let is_in_doubt = may_be_unmarked_rest(entry) && self.seems_to_rewrite(entry);
            let edits_max = if is_in_doubt { records_of(entry) / 2 } else { 0 };
            (may_share && of_copy.is_none_or(|lines| lines.iter().any(|it| !it.is_empty())))
                .then_some(Parting { entry, likeness, of_copy, first_lines, edits_max })
        };
        let earlier = self.earlier().into_iter();
        earlier
            .filter(|entry| is_in_reach(entry) || regains.as_ref() == Some(entry))
            .filter_map(part)
            .collect()
    }

    /// Whether it is a damaged upload of a text that the index has a longer copy of.
    pub fn falls_short_of_copy(&self, mark: Mark) -> bool {
        let is_longer = |entry: &FileEntry, old: &Stream| {
            self.likeness(entry).starts_alike()
                && mark.bytes < old.mark.bytes
                && self.kin.seen.stated.to <= old.stated.to
        };
        let mut copies = self.rewritten().filter(|entry| entry.facts.copied && entry.is_listed());
        copies.any(|entry| {
            entry.name() == self.file.key
                && entry.facts.stream.as_ref().is_some_and(|it| is_longer(entry, it))
        })
    }

    /// Whether it starts in the instant in which an earlier file ended, so that equal lines there are different events.
    pub fn only_follows(&self) -> bool {
        let is_apart = |entry: &FileEntry| is_dated(entry) && !self.times_meet(entry);
        self.rewritten().any(|entry| stated(entry).overlaps(self.kin.seen.stated))
            && self.rewritten().all(is_apart)
    }

    /// The files whose matches it is still compared with, though it has none of their times. Another reading may date
    /// the same lines otherwise.
    pub fn lies_apart_from(&self) -> Vec<FileEntry> {
        let may_be_redated = |entry: &FileEntry| {
            let may_have_grown = self.kin.unmarked.is_unknown && self.has_outgrown_unmarked(entry);
            let has_a_line =
                self.likeness(entry).old.lines().any(|it| self.kin.seen.found.texts.contains(&it.text));
            entry.facts.reading != self.reading
                && (self.kin.seen.stated.is_empty() || has_a_line || may_have_grown)
        };
        let is_apart = |entry: &&FileEntry| {
            is_dated(entry)
                && !self.times_meet(entry)
                && !may_be_redated(entry)
                && !self.kin.apart.contains(entry)
        };
        self.rewritten().filter(is_apart).cloned().collect()
    }

    pub fn names_of(entry: &FileEntry) -> Vec<String> {
        entry.facts.stream.as_ref().map_or_else(|| vec![entry.name().to_owned()], |it| it.alerted_as.clone())
    }

    /// How to judge it, and which recorded matches that needs. `is_due` says whether an entry is to be indexed again.
    pub fn past(
        &self,
        source: &str,
        is_redone: bool,
        is_due: impl Fn(&FileEntry) -> bool,
    ) -> (Past, Lineage) {
        let Unmarked { earlier, is_unknown, batches, names, is_reframed, .. } = &self.kin.unmarked;
        let rotated_from = self.kin.rotated_from.as_ref().filter(|_| earlier.is_none());
        let stream = self.continued().or(rotated_from.and_then(|entry| entry.facts.stream.as_ref()));
        let repeats = if self.is_local() { Repeats::Dated } else { Repeats::Any };
        let entries = Vec::from_iter(self.extended().into_iter().chain(rotated_from).chain(self.rewritten()));
        let is_reframed = *is_reframed || entries.iter().any(|entry| entry.facts.reading != self.reading);
        let old_bytes = earlier.as_ref().map(|(_, bytes)| *bytes);
        let old_bytes = stream.map(|it| it.mark.bytes).or(old_bytes).or(is_redone.then_some(u64::MAX));
        let may_be_rotated =
            *is_unknown && self.is_local() && self.kin.log != self.file.key && !batches.is_empty();
        let review = match old_bytes {
            Some(_) if is_redone || is_reframed || entries.iter().any(|it| is_due(it)) => Review::Historical,
            Some(_) if earlier.is_some() => Review::Historical,
            Some(_) if self.kin.is_recut => Review::Live,
            _ => Review::None,
        };
        let past = Past {
            mark: stream.map(|it| it.mark),
            old_bytes: old_bytes.unwrap_or_default(),
            old_asides: match stream {
                Some(stream) if !is_reframed => stream.asides,
                _ => old_bytes.map_or(0, |_| u64::MAX),
            },
            cut: stream.map(|it| it.cut).filter(|_| review == Review::None),
            review,
            historical_bytes: self.kin.historical_bytes,
            old_periods: self.kin.old_periods.clone(),
            repeats: match stream {
                Some(stream) if stream.is_rewrite || !self.kin.caught_up.is_empty() => repeats,
                Some(_) if !self.kin.overlapped.is_empty() => Repeats::Dated,
                _ if old_bytes.is_some() => Repeats::None,
                // Without a mark or an imprint, nothing but its matches shows that a text has grown or been rotated.
                _ if may_be_rotated => Repeats::Any,
                _ if *is_unknown && self.own.is_some_and(|own| self.has_outgrown_unmarked(own)) => {
                    Repeats::Any
                }
                _ => repeats,
            },
            reframed_through: match self
                .own
                .filter(|_| is_reframed && old_bytes.is_none() && !self.kin.has_moved)
            {
                _ if is_reframed && may_be_rotated => u64::MAX,
                Some(own) if own.file.version.size == self.file.version.size => u64::MAX,
                // A line that was added since is a new one, even if its text is not.
                Some(FileEntry { outcome: FileOutcome::Indexed { records, .. }, .. }) => *records,
                _ => 0,
            },
            matched: stream.map(|it| it.matched.clone()),
            generation: self.generation(),
            recorded: Default::default(),
            sought: self.sought(),
        };
        let (is_reframed, recounts) = (is_reframed || review == Review::Live, review == Review::Historical);
        let mut lineage = Lineage { source: source.to_owned(), is_reframed, recounts, ..Lineage::default() };
        if review != Review::None || past.repeats != Repeats::None {
            let entries = Vec::from_iter(entries.into_iter().chain(&self.kin.overlapped));
            let is_next_file = self.own.is_some_and(|own| self.kin.apart.contains(own))
                && (!self.is_local() || self.kin.log == self.file.key);
            lineage.batches =
                entries.iter().flat_map(|entry| &entry.alerts).chain(batches).copied().collect();
            // A file has the matches of those that it rewrote, which may have had this one's times.
            let near =
                entries.iter().filter(|entry| !self.kin.apart.contains(entry)).flat_map(|it| &it.alerts);
            let near = BTreeSet::from_iter(near.chain(batches.iter().filter(|_| !is_next_file)));
            let far = lineage.batches.iter().filter(|batch| !near.contains(batch));
            lineage.within = far.map(|batch| (*batch, self.kin.seen.stated)).collect();
            lineage.names = entries.into_iter().flat_map(Self::names_of).collect();
            lineage.names.extend(names.clone());
        }
        (past, lineage)
    }

    fn has_outgrown_unmarked(&self, own: &FileEntry) -> bool {
        is_unmarked(own) && spoor_store::has_grown(&own.file.version.etag, &self.file.version.etag)
    }

    /// Whether the entry had times of which the new text is no correction.
    fn has_other_times(&self, own: &FileEntry, text: &Text) -> bool {
        if is_dated(own) {
            return !self.rewrites(own);
        }
        if !is_unmarked(own) || !had_own_times(own) {
            return false;
        }
        let (old, Seen { stated: new, usual, .. }) = (own.time(), &self.kin.seen);
        if self.kin.unmarked.sketch.as_ref().is_some_and(|it| it.dated > 0) {
            return !self.likeness(own).is_correction() && !self.is_redated(own);
        }
        // Its range may reach to its file's date, far into the next log, so only its ends tell.
        let has_shrunk = matches!(own.outcome, FileOutcome::Indexed { records, log_bytes, .. }
            if self.kin.seen.records < records && text.mark.bytes < log_bytes);
        has_shrunk || !(usual.contains(old.from) || old.to == new.to)
    }

    /// Whether the text under its key was another file's, whose lines must not vanish in silence.
    fn is_another_file(&self, own: &FileEntry, text: &Text) -> bool {
        let has_come_from_elsewhere = self.kin.duplicate_of.is_some()
            || self.extended().is_some_and(|entry| self.is_local() && entry.name() != self.file.key);
        let was_deleted = self.is_local() && own.facts.gone && !self.rewrites(own);
        self.kin.has_moved
            || has_come_from_elsewhere
            || text.mark.bytes == 0
            || self.has_other_times(own, text)
            || was_deleted
    }

    /// Whether hiding the entry would destroy a copy.
    fn has_copy(&self, entry: &FileEntry) -> bool {
        if is_unmarked(entry) && self.is_own(entry) {
            self.kin.unmarked.is_copied
        } else {
            entry.facts.copied
        }
    }

    /// Whether its key's entry has a copy of lines that it does not correct.
    fn spares_copy(&self, own: &FileEntry) -> bool {
        let new = self.kin.seen.stated;
        let is_new = own.facts.gone && own.file.version.size != self.file.version.size;
        let has_times = !new.is_empty() || (is_unmarked(own) && had_own_times(own));
        let is_apart = !own.time().overlaps(new) && !self.is_redated(own) && (is_new || has_times);
        self.has_copy(own) && (is_apart || self.likeness(own).is_cut_short())
    }

    /// For a version that has no lines of its own. `hides` is for one whose failure stands for the old lines too.
    pub fn without_text(&self, hides: bool) -> Succession {
        let is_shown_elsewhere = self.kin.duplicate_of.is_some() && self.kin.continues.is_some();
        // It has the old text, but has failed.
        let is_unread = self.extended().is_some_and(|entry| self.is_own(entry));
        let former = match self.own {
            _ if is_shown_elsewhere => Former::Replaced,
            _ if self.kin.unmarked.is_shown_elsewhere && !is_unread => Former::Remembered,
            Some(own) if self.has_copy(own) => Former::Stays { has_moved: self.kin.has_moved },
            _ if hides && !self.kin.has_moved => Former::Remembered,
            _ => Former::Stays { has_moved: self.kin.has_moved },
        };
        Succession { former, ..Succession::default() }
    }

    pub fn conclude(&self, text: Text) -> (Succession, Option<Stream>) {
        let (kin, continued) = (self.kin, self.continued());
        if text.mark.bytes == 0 && continued.is_none() {
            return (self.without_text(false), None);
        }
        let former = match self.own {
            _ if self.extended().is_some_and(|entry| self.is_own(entry)) => Former::Replaced,
            Some(own) if own.facts.generation == self.generation() => Former::Replaced,
            _ if kin.unmarked.is_shown_elsewhere => Former::Remembered,
            Some(own) if self.spares_copy(own) => Former::Stays { has_moved: kin.has_moved },
            Some(own) if self.is_another_file(own, &text) => Former::Stays { has_moved: kin.has_moved },
            _ if self.is_local() => Former::Remembered,
            _ => Former::Replaced,
        };
        let new = kin.seen.stated;
        let is_cut_off = |entry: &FileEntry| !new.is_empty() && stated(entry).from == new.from;
        let is_superseded = |entry: &&FileEntry| match entry {
            _ if self.is_own(entry) => !matches!(former, Former::Stays { .. }),
            _ if kin.longer.as_ref() == Some(entry) => is_cut_off(entry) || self.is_redated(entry),
            _ => self.rewrites(entry) || (!entry.is_listed() && !is_dated(entry)),
        };
        let superseded = Vec::from_iter(self.rewritten().filter(is_superseded));
        let sources = Vec::from_iter(self.extended().into_iter().chain(superseded.iter().copied()));
        // Another object leaves the index only once it is deleted or overwritten.
        let is_in_reach = |entry: &FileEntry| self.is_local() || entry.name() == self.file.key;
        let others = sources.iter().filter(|entry| !self.is_own(entry) && is_in_reach(entry));
        let mut taken =
            Vec::from_iter(others.map(|it| it.taken(kin.longer.as_ref() == Some(it) && it.is_listed())));
        taken.extend(kin.repeated.iter().map(|entry| entry.taken(false)));
        // Only the last of a key's rewritten versions is remembered.
        let is_spent = |entry: &&FileEntry| !entry.is_listed() && !sources.contains(entry);
        let spent = kin.displaced.iter().filter(|_| former == Former::Remembered).filter(is_spent);
        taken.extend(spent.map(|entry| entry.taken(false)));
        // A commit that takes an entry twice is refused.
        let mut known = BTreeSet::new();
        taken.retain(|it| known.insert(it.id));

        // The lines that it takes from a file that stays bring their matches along.
        let parted =
            Vec::from_iter(self.partings().into_iter().filter(|it| {
                it.of_copy.is_none() || it.likeness.shares_lines() || it.likeness.starts_alike()
            }));
        let sources = Vec::from_iter(sources.into_iter().chain(parted.iter().map(|it| it.entry)));
        let alerts = sources.iter().flat_map(|entry| &entry.alerts).chain(&kin.unmarked.batches);
        let alerts = Vec::from_iter(BTreeSet::from_iter(alerts.copied()));
        let alerting = sources.iter().filter(|entry| !entry.alerts.is_empty());
        let mut alerted_as = BTreeSet::from_iter(alerting.flat_map(|entry| Self::names_of(entry)));
        alerted_as.extend(text.has_alerts.then(|| self.file.key.clone()));
        alerted_as.extend(kin.unmarked.names.clone());
        let mut matched = text.matched;
        matched.extend(sources.iter().flat_map(|entry| &entry.facts.stream).flat_map(|it| &it.matched));
        // A line that was judged when half written is left out again while it grows.
        let further = continued.filter(|it| it.mark.bytes > text.mark.bytes);
        let stream = Stream {
            id: continued.map_or(self.file.id.0, |it| it.id),
            mark: further.map_or(text.mark, |it| it.mark),
            cut: further.map_or(text.cut, |it| it.cut),
            asides: text.asides,
            stated: new,
            ends: text.ends,
            sketch: kin.seen.sketch.clone(),
            rest: None,
            matched: matched.into_iter().collect(),
            alerted_as: alerted_as.into_iter().collect(),
            is_rewrite: continued.is_some_and(|it| it.is_rewrite)
                || parted.iter().any(|it| !it.entry.alerts.is_empty())
                || superseded.iter().any(|entry| !is_unmarked(entry) && !entry.alerts.is_empty()),
            has_moved: false,
            local: kin.local,
            logs: kin.logs.clone(),
        };
        (Succession { former, taken, alerts, clues: kin.clues.clone() }, Some(stream))
    }
}
