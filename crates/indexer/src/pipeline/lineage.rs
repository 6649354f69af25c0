//! What a version is to the entries before it, and what follows from that, as policy with no I/O.

use std::collections::BTreeSet;
use std::time::Duration;

use spoor_alerts::Lineage;
use spoor_catalog::{
    Clue, Ends, FileEntry, FileOutcome, Former, LocalFile, Mark, Original, Stream, Succession,
};
use spoor_model::{FileRef, ObjectId, Reading, TimeRange};

use super::past::{Past, Repeats, Review};

/// A line may be written this long after the time that it states, such as the start of a request.
const DISORDER: Duration = Duration::from_mins(5);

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
    /// Files without times that had its key, and whose text it says again. Its lines alert anew, and theirs would be
    /// read from it a second time. Also a lost end that it has regained.
    pub repeated: Vec<FileEntry>,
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
    /// Its own times, once there are such files.
    pub stated: Option<TimeRange>,
    /// The hashes of those files' ends that reading has found in it.
    pub old_ends: BTreeSet<u64>,
    /// How many records reading has found in it.
    pub records: u64,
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
    /// Hashes of the first and the last record of that copy.
    pub ends: Vec<u64>,
    /// A file that will not take its key's entry over has that text.
    pub is_shown_elsewhere: bool,
}

/// What reading a version has shown.
pub(super) struct Text {
    pub mark: Mark,
    pub cut: u64,
    pub asides: u64,
    pub stated: TimeRange,
    pub usual: TimeRange,
    pub ends: Option<Ends>,
    pub near_end: Vec<u64>,
    pub matched: BTreeSet<u32>,
    pub has_alerts: bool,
}

/// Of the lines that state their own times.
fn stated(entry: &FileEntry) -> TimeRange {
    let facts = &entry.facts;
    match (&facts.stream, &entry.outcome) {
        (Some(stream), _) => stream.stated,
        (None, FileOutcome::Indexed { time, .. })
            if facts.guessed_times == 0 && facts.reading.version > 0 =>
        {
            *time
        }
        _ => TimeRange::EMPTY,
    }
}

/// Hashes of its first and last lines, and of pairs of lines near its end.
fn ends_of(entry: &FileEntry) -> impl Iterator<Item = u64> {
    let own = |it: &Stream| it.ends.into_iter().flat_map(|ends| [ends.first, ends.last]);
    entry.facts.stream.iter().flat_map(move |it| it.near_end.iter().copied().chain(own(it)))
}

fn holds_middle_of(outer: TimeRange, inner: TimeRange) -> bool {
    outer.overlaps(TimeRange::at(inner.from.plus(inner.to.since(inner.from) / 2)))
}

fn usual_of(entry: &FileEntry) -> TimeRange {
    entry.facts.stream.as_ref().and_then(|it| it.usual).unwrap_or(stated(entry))
}

fn records_of(entry: &FileEntry) -> u64 {
    if let FileOutcome::Indexed { records, .. } = entry.outcome { records } else { 0 }
}

/// Whether so few records among the entry's times are likelier to have come late than to correct it.
fn are_stragglers(entry: &FileEntry, records: u64, times: TimeRange) -> bool {
    records <= records_of(entry) / 2 && times.from != stated(entry).from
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

impl Descent<'_> {
    fn is_local(&self) -> bool {
        !self.kin.log.is_empty()
    }

    /// Whether the new lines may be the old ones, corrected. A log that is cut in two often has one second in both
    /// parts, and a local one may be read before it has any other.
    fn times_meet(&self, entry: &FileEntry, new: TimeRange) -> bool {
        let old = stated(entry);
        if old.is_empty() || new.is_empty() || !old.overlaps(new) {
            return false;
        }
        let follows = old.from < new.from
            && old.to <= new.from.plus(Duration::from_nanos(1))
            && (self.is_local() || old.to < new.to);
        // A log that was trimmed to its last minutes has the old last line, and the next log does not.
        let only_grazes = old.to.since(new.from) < DISORDER.min(new.from.since(old.from))
            && self.is_local()
            && entry.facts.stream.is_some()
            && !self.shares_an_end(entry);
        !follows && !only_grazes
    }

    fn shares_an_end(&self, entry: &FileEntry) -> bool {
        let of_copy = self.kin.unmarked.ends.iter().copied().filter(|_| self.is_own(entry));
        ends_of(entry).chain(of_copy).any(|hash| self.kin.old_ends.contains(&hash))
    }

    /// Whether the new lines take the place of the entry's. A few late or misdated lines must not hide a log, so it takes
    /// a line in common, or that most of the times are the same.
    fn rewrites(&self, entry: &FileEntry, new: TimeRange, usual: TimeRange) -> bool {
        let old_usual = usual_of(entry);
        let has_its_times =
            holds_middle_of(old_usual, usual) || (self.is_own(entry) && holds_middle_of(usual, old_usual));
        self.times_meet(entry, new)
            && (self.shares_an_end(entry)
                || (is_unmarked(entry) && stated(entry).from == new.from)
                || (has_its_times && !are_stragglers(entry, self.kin.records, new)))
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

    /// The entry of an earlier reading of its text, and how much of the text that had.
    pub fn earlier_reading(&self) -> Option<(&FileEntry, u64)> {
        if let Some(entry) = self.kin.continues.as_ref().or(self.kin.longer.as_ref()) {
            return Some((entry, entry.facts.stream.as_ref()?.mark.bytes));
        }
        if let Some((entry, bytes)) = &self.kin.unmarked.earlier {
            return Some((entry, *bytes));
        }
        let own = self.own.filter(|own| is_unmarked(own) || own.outcome == FileOutcome::Expired)?;
        own.file.version.same_content(&self.file.version).then_some((own, u64::MAX))
    }

    /// The entries whose matches it may have again, in other places.
    fn rewritten(&self) -> impl Iterator<Item = &FileEntry> {
        let own = self.own.filter(|_| !self.kin.has_moved);
        let displaced = self.kin.displaced.iter();
        let displaced = displaced.filter(|entry| entry.facts.stream.as_ref().is_none_or(|it| !it.has_moved));
        let may_repeat = |entry: &&FileEntry| !self.is_local() || is_dated(entry) || is_unmarked(entry);
        let all = own.into_iter().chain(displaced).chain(&self.kin.longer);
        let all = all.filter(|_| self.extended().is_none() && !self.kin.is_successor);
        all.chain(&self.kin.caught_up).filter(may_repeat)
    }

    /// The predecessors that only reading has shown it to rewrite. Times alone show that only when they first appear,
    /// or stop being too few.
    pub fn catches_up_with(&self, times: TimeRange, usual: TimeRange) -> Vec<FileEntry> {
        let was_undecided = |entry: &FileEntry| {
            self.kin.continues.as_ref().is_none_or(|it| {
                !is_dated(it)
                    || (are_stragglers(entry, records_of(it), stated(it))
                        && holds_middle_of(usual_of(entry), usual_of(it)))
            })
        };
        let is_caught = |entry: &&FileEntry| {
            (was_undecided(entry) || self.shares_an_end(entry))
                && self.rewrites(entry, times, usual)
                && !self.kin.caught_up.contains(entry)
        };
        self.kin.predecessors.iter().filter(is_caught).cloned().collect()
    }

    /// The predecessors whose matches it may have again, and is not yet compared with.
    pub fn overlaps(&self, times: TimeRange) -> Vec<FileEntry> {
        let is_overlapped = |entry: &&FileEntry| {
            !entry.alerts.is_empty()
                && self.times_meet(entry, times)
                && !self.kin.caught_up.contains(entry)
                && !self.kin.overlapped.contains(entry)
        };
        self.kin.predecessors.iter().filter(is_overlapped).cloned().collect()
    }

    /// Whether it is a damaged upload of a text that the index has a longer copy of.
    pub fn falls_short_of_copy(&self, mark: Mark, ends: Option<Ends>, times: TimeRange) -> bool {
        let is_longer = |old: &Stream| {
            old.ends.zip(ends).is_some_and(|(old, new)| old.first == new.first)
                && mark.bytes < old.mark.bytes
                && times.to <= old.stated.to
        };
        let mut copies = self.rewritten().filter(|entry| entry.facts.copied && entry.is_listed());
        copies
            .any(|entry| entry.name() == self.file.key && entry.facts.stream.as_ref().is_some_and(is_longer))
    }

    /// Whether it starts in the instant in which an earlier file ended, so that equal lines there are different events.
    pub fn only_follows(&self, times: TimeRange) -> bool {
        let is_apart = |entry: &FileEntry| is_dated(entry) && !self.times_meet(entry, times);
        self.rewritten().any(|entry| stated(entry).overlaps(times)) && self.rewritten().all(is_apart)
    }

    /// The files whose matches it is still compared with, though it has none of their times. Another reading may date
    /// the same lines otherwise.
    pub fn lies_apart_from(&self, times: TimeRange) -> Vec<FileEntry> {
        let may_be_redated = |entry: &FileEntry| {
            let may_have_grown = self.kin.unmarked.is_unknown && self.has_outgrown_unmarked(entry);
            entry.facts.reading != self.reading
                && (times.is_empty() || self.shares_an_end(entry) || may_have_grown)
        };
        let is_apart = |entry: &&FileEntry| {
            is_dated(entry)
                && !self.times_meet(entry, times)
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
        let Unmarked { earlier, is_unknown, batches, names, is_reframed, ends, .. } = &self.kin.unmarked;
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
            old_ends: self
                .rewritten()
                .chain(&self.kin.predecessors)
                .flat_map(ends_of)
                .chain(ends.clone())
                .collect(),
            expired: Vec::new(),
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
            lineage.within = far.filter_map(|batch| Some((*batch, self.kin.stated?))).collect();
            lineage.names = entries.into_iter().flat_map(Self::names_of).collect();
            lineage.names.extend(names.clone());
        }
        (past, lineage)
    }

    fn has_outgrown_unmarked(&self, own: &FileEntry) -> bool {
        is_unmarked(own) && spoor_store::has_grown(&own.file.version.etag, &self.file.version.etag)
    }

    /// Whether the entry had times that the new text lacks. Another reading may date the same lines otherwise, so then
    /// the first or the last of them shows a rewrite.
    fn has_other_times(&self, own: &FileEntry, text: &Text) -> bool {
        if !is_dated(own) {
            // Its range may reach to its file's date, far into the next log, so only its ends tell.
            let (old, new) = (own.time(), text.stated);
            let has_an_end = old.from == new.from || old.to == new.to;
            let is_rewritten =
                (old.overlaps(new) && has_an_end) || text.usual.overlaps(TimeRange::at(old.from));
            return is_unmarked(own) && had_own_times(own) && !is_rewritten && !self.shares_an_end(own);
        }
        !self.rewrites(own, text.stated, text.usual)
            && (own.facts.reading == self.reading || !self.shares_an_end(own))
    }

    /// Whether the text under its key was another file's, whose lines must not vanish in silence.
    fn is_another_file(&self, own: &FileEntry, text: &Text) -> bool {
        let has_come_from_elsewhere = self.kin.duplicate_of.is_some()
            || self.extended().is_some_and(|entry| self.is_local() && entry.name() != self.file.key);
        let was_deleted = self.is_local() && own.facts.gone && !self.rewrites(own, text.stated, text.usual);
        self.kin.has_moved
            || has_come_from_elsewhere
            || text.mark.bytes == 0
            || self.has_other_times(own, text)
            || was_deleted
    }

    /// Whether hiding its key's entry would destroy a copy.
    fn has_copy(&self, own: &FileEntry) -> bool {
        if is_unmarked(own) { self.kin.unmarked.is_copied } else { own.facts.copied }
    }

    /// Whether its key's entry has a copy of lines that it does not correct. If another reading dated them, a line in common
    /// shows that it does.
    fn spares_copy(&self, own: &FileEntry, text: &Text) -> bool {
        let is_new = own.facts.gone && own.file.version.size != self.file.version.size;
        let has_times = !text.stated.is_empty() || (is_unmarked(own) && had_own_times(own));
        let is_redated = own.facts.reading != self.reading && self.shares_an_end(own);
        self.has_copy(own) && !own.time().overlaps(text.stated) && !is_redated && (is_new || has_times)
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
            Some(own) if self.spares_copy(own, &text) => Former::Stays { has_moved: kin.has_moved },
            Some(own) if self.is_another_file(own, &text) => Former::Stays { has_moved: kin.has_moved },
            _ if self.is_local() => Former::Remembered,
            _ => Former::Replaced,
        };
        let is_cut_off =
            |entry: &FileEntry| !text.stated.is_empty() && stated(entry).from == text.stated.from;
        let is_superseded = |entry: &&FileEntry| match entry {
            _ if self.is_own(entry) => !matches!(former, Former::Stays { .. }),
            _ if kin.longer.as_ref() == Some(entry) => is_cut_off(entry),
            _ => self.rewrites(entry, text.stated, text.usual) || (!entry.is_listed() && !is_dated(entry)),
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
            stated: text.stated,
            usual: Some(text.usual).filter(|usual| *usual != text.stated),
            ends: text.ends,
            near_end: if self.is_local() { text.near_end } else { Vec::new() },
            matched: matched.into_iter().collect(),
            alerted_as: alerted_as.into_iter().collect(),
            is_rewrite: continued.is_some_and(|it| it.is_rewrite)
                || superseded.iter().any(|entry| !is_unmarked(entry) && !entry.alerts.is_empty()),
            has_moved: false,
            local: kin.local,
            logs: kin.logs.clone(),
        };
        (Succession { former, taken, alerts, clues: kin.clues.clone() }, Some(stream))
    }
}
