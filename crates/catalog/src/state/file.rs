//! What the ledger knows of a file.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::{FileRef, FileVersion, ObjectId, Reading, SegmentId, Seq, TimeRange, Timestamp};

use super::outcome::{FileFailure, FileOutcome};
use super::succession::{
    ALERT_BATCHES_OF_A_REST, DISPLACED, Mark, Original, Share, Stream, Take, displaced_key, name_in,
};

/// A line in a local time that names no zone can seem this much later than its file.
pub(super) const ZONES_AHEAD: Duration = Duration::from_hours(26);
/// The first that noted text which it could not decode.
const READING_OF_0_3_0: u16 = 2;

/// All the times that the lines of a file can have.
pub fn until_landed(version: &FileVersion) -> TimeRange {
    TimeRange { from: Timestamp::MIN, to: version.written_by().plus(ZONES_AHEAD) }
}

/// How they are stored is in [`super::stored`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FileFacts {
    pub reading: Reading,
    /// Of the bytes as they are stored, which stays the same when an ETag does not.
    pub digest: Option<u64>,
    /// Records that hold no time which could be read.
    pub guessed_times: u64,
    pub records_without_fields: u64,
    /// Why only the start of an indexed file could be read.
    pub cut_short: Option<String>,
    /// It was indexed, and has since been deleted from its source.
    pub gone: bool,
    /// The index holds a copy of every block, so its lines do not need the file.
    pub copied: bool,
    /// Its owner has accepted that it failed, or was cut short.
    pub dismissed: bool,
    /// Why it could not be indexed again, and so stays as it was.
    pub kept: Option<Kept>,
    /// The commit whose settings and rules it was read with.
    pub read_as_of: Option<Seq>,
    /// `None` if it has no text of its own.
    pub stream: Option<Stream>,
    /// Rises when other text takes the key, so that equal lines in equal places get other alert IDs.
    pub generation: u32,
    pub duplicate_of: Option<Original>,
    /// Its last record was left out, since its writer may not have finished it.
    pub unfinished: bool,
    /// Records that are garbled, break off, or met a limit of decoding.
    pub records_read_in_part: u64,
    /// For a gap, the [logs](Stream::log) of the texts that may have some of its lines, each with its file's date. It is
    /// empty if they are not known.
    pub successors: Vec<(u64, Timestamp)>,
    /// For an indexed object, the date that its bytes have had since. For a local file that was not read whole, when it landed,
    /// since its own date may be any.
    pub dated_again: Option<Timestamp>,
    /// It was cut short, which is no gap while its source excludes it.
    pub excused: bool,
    /// Its inode has had another text since.
    pub overwritten: bool,
    /// The times of an indexed file, if a longer retention could not bring back its lines. It then counts as cut short.
    pub expired_lines: Option<TimeRange>,
    /// If it stands for lines that were saved and have no copy, their times.
    pub lost: Option<TimeRange>,
    /// What such lines' text can be known by, if it has no mark, or that of a file which went unread. For a
    /// local file that could not be read, the folders that it is in. Only `spoor-indexer` reads it.
    pub checksums: Vec<u8>,
    /// For a gap, the numbers of the alerted lines that other files have taken, sorted.
    pub given: Vec<u64>,
    pub known_by: Option<KnownBy>,
    pub undecoded: Undecoded,
    /// Its owner has accepted that.
    pub undecoded_is_dismissed: bool,
    /// Its blocks are in segments that hold [only copies](spoor_model::SegmentMeta::holds_only_copies).
    pub copy_is_apart: bool,
    /// It could not be fetched, and has since been deleted.
    pub deleted_while_denied: bool,
    /// An upgrade's survey has found a trace in it of something that is now read otherwise.
    pub may_be_misread: bool,
    /// The bits of `spoor_records::Forms`, by which a later release can name the files that it changes. None before format 6.
    pub forms: u64,
    pub listed: Listed,
}

/// How far a file's lines have been settled for the watched lists. Zeros until there is a list, and so before format 6.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// Its commit settled them for the entries of this version of the lists.
    pub version: Seq,
    /// The last commit of a hunt that recorded some.
    pub hunted: Seq,
}

/// What a later file can recognise an entry by, beside its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KnownBy {
    /// How the text began of a local file that was deleted before it was read.
    Start(Mark),
    /// The clue that an indexed object's opening left.
    Opening(u64),
    /// The text of a duplicate whose lines were all found in other entries.
    Text(Mark),
}

impl FileFacts {
    pub fn unread_start(&self) -> Option<Mark> {
        if let Some(KnownBy::Start(mark)) = self.known_by { Some(mark) } else { None }
    }

    pub fn spent_text(&self) -> Option<Mark> {
        if let Some(KnownBy::Text(mark)) = self.known_by { Some(mark) } else { None }
    }
}

/// What a search may miss in a file of which every record is indexed, from the least to the most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Undecoded {
    #[default]
    Nothing,
    /// Its code page is unknown, or it has stray bytes.
    BeyondAscii,
    /// Records met a limit of decoding.
    Values,
    /// A part of it is compressed or in UTF-16, so not even the times of its lines are known.
    Lines,
    /// Any of those. 0.3.0 did not tell a code page from hidden lines.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub cause: String,
    /// The file could not be fetched, which may change while its version does not.
    pub may_pass: bool,
}

impl FileEntry {
    /// The key of its file, which for a displaced entry is not its own.
    pub fn name(&self) -> &str {
        name_in(&self.file.key)
    }

    /// Whether another file has taken its name.
    pub fn is_displaced(&self) -> bool {
        self.file.key.contains(DISPLACED)
    }

    /// The key that it has once it is displaced.
    pub fn displaced_key(&self) -> String {
        displaced_key(self.name(), self.stream_id())
    }

    /// An entry from before there were streams is one by itself.
    pub fn stream_id(&self) -> u64 {
        let in_key = || u64::from_str_radix(self.file.key.split_once(DISPLACED)?.1, 16).ok();
        self.facts.stream.as_ref().map(|stream| stream.id).or_else(in_key).unwrap_or(self.file.id.0)
    }

    /// Whether its lines may have alerted in batches that it no longer lists.
    pub fn may_have_unlisted_alerts(&self) -> bool {
        self.facts.stream.as_ref().is_some_and(|it| it.is_rest)
            && self.alerts.len() >= ALERT_BATCHES_OF_A_REST
    }

    pub fn opening_clue(&self) -> Option<u64> {
        if let Some(KnownBy::Opening(hash)) = self.facts.known_by { Some(hash) } else { None }
    }

    pub fn take(&self, share: Share) -> Take {
        let FileRef { source, id, .. } = self.file;
        Take { source, name: self.name().to_owned(), stream: self.stream_id(), id, share }
    }

    pub fn records(&self) -> u64 {
        self.outcome.records()
    }

    /// Whether it stands for lines that were saved, and have left their file without a copy.
    pub fn is_gap(&self) -> bool {
        self.outcome == FileOutcome::Failed(FileFailure::LinesLost)
    }

    /// Whether it stands for a file that was deleted or overwritten while it waited, and has not been dismissed.
    pub fn went_unread(&self) -> bool {
        self.is_unread_because(&FileFailure::DeletedUnread) || self.was_overwritten_unread()
    }

    pub fn was_overwritten_unread(&self) -> bool {
        self.is_unread_because(&FileFailure::OverwrittenUnread)
    }

    fn is_unread_because(&self, failure: &FileFailure) -> bool {
        self.is_unread() && self.outcome.failure() == Some(failure)
    }

    /// Whether it could tell that a line of a new file has been judged before.
    pub fn knows_a_text(&self) -> bool {
        self.facts.stream.as_ref().is_some_and(|it| it.mark.bytes > 0) || !self.alerts.is_empty()
    }

    /// The times that its lines state themselves. For an entry without a mark, all their times.
    pub fn stated(&self) -> TimeRange {
        let of_text = self.facts.stream.as_ref().map(|it| it.stated);
        match self.outcome {
            FileOutcome::Indexed { time, .. } => time.intersect(of_text.unwrap_or(TimeRange::ALL)),
            _ => of_text.or(self.facts.lost).unwrap_or(TimeRange::EMPTY),
        }
    }

    /// Whether it may have a line from so long before it landed that the line could only be mentioning that time.
    pub fn has_long_past_times(&self) -> bool {
        self.facts.stream.is_none()
            || self.stated().from < self.file.version.modified.minus(Timestamp::GUESS_MARGIN)
    }

    /// Whether its blocks are those of an earlier [`Reading::version`] than this.
    pub fn is_read_before(&self, version: u16) -> bool {
        let is_indexed = matches!(self.outcome, FileOutcome::Indexed { .. });
        is_indexed && self.facts.duplicate_of.is_none() && self.facts.reading.version < version
    }

    /// Likewise, and the ledger cannot tell whether that version reads it otherwise. A file that was only found to read alike
    /// under format 6 has that format's reading, but no forms.
    pub fn is_untraceable_for(&self, version: u16) -> bool {
        self.is_read_before(version)
            && (self.facts.reading.version < Reading::OF_FORMAT_6
                || self.facts.forms == 0 && self.records() > 0)
    }

    /// Whether a line of it may last longer under this [`Reading::version`] than under its own.
    pub fn may_expire_too_soon_for(&self, version: u16) -> bool {
        let own = self.facts.reading.version;
        own < version.min(Reading::OF_FORMAT_6) && (own < Reading::OF_FORMAT_5 || self.has_long_past_times())
    }

    /// Of its lines. For a file without any, all that it could hold.
    pub fn time(&self) -> TimeRange {
        match self.outcome {
            FileOutcome::Indexed { time, .. }
                if self.facts.cut_short.is_some() && !self.lacks_expired_lines() =>
            {
                time.hull(self.time_of_unread_lines())
            }
            FileOutcome::Indexed { time, .. } if !time.is_empty() => time,
            FileOutcome::Indexed { .. } => {
                TimeRange { from: Timestamp::MIN, to: self.file.version.written_by() }
            }
            FileOutcome::Failed { .. } if let Some(lost) = self.facts.lost => lost,
            _ => self.time_of_unread_lines(),
        }
    }

    fn time_of_unread_lines(&self) -> TimeRange {
        let landed = self.facts.dated_again.filter(|_| self.file.version.etag.inode().is_some());
        self.until_landed().hull(landed.map_or(TimeRange::EMPTY, |it| TimeRange::at(it.plus(ZONES_AHEAD))))
    }

    /// Of all the text in its blocks. Those of a rest also hold lines that other files have taken, and may have erased since.
    pub(super) fn time_of_text(&self) -> TimeRange {
        match self.facts.stream.as_ref().filter(|it| it.is_rest) {
            // Each later version dates such lines anew.
            Some(text) if text.stated.is_empty() => TimeRange { to: Timestamp::MAX, ..self.time() },
            Some(text) => self.time().hull(text.stated),
            None if self.may_be_excerpt() => TimeRange { from: Timestamp::MIN, ..self.time() },
            None => self.time(),
        }
    }

    /// Whether it has less than its file's text, as when it was read from a copy whose older lines had expired.
    pub fn may_be_excerpt(&self) -> bool {
        let whole = self.facts.stream.as_ref().filter(|it| !it.is_rest).map_or(0, |it| it.mark.bytes);
        self.facts.copied
            && matches!(self.outcome, FileOutcome::Indexed { records: 1.., log_bytes, .. } if log_bytes < whole)
    }

    /// Whether a longer retention could not bring back its lines. It then counts as cut short, which every release takes
    /// for a gap.
    pub fn lacks_expired_lines(&self) -> bool {
        self.records() > 0 && self.facts.expired_lines.is_some()
    }

    pub(super) fn set_lacks_expired_lines(&mut self, lacks: bool) {
        if lacks && self.facts.cut_short.is_none() {
            self.facts.expired_lines = Some(self.time());
            self.facts.cut_short = Some("its lines that had expired could not be read again".into());
        } else if !lacks && self.lacks_expired_lines() {
            (self.facts.expired_lines, self.facts.cut_short) = (None, None);
        }
    }

    /// Whether that version of its bytes is another upload than the index has: a later one, or an earlier one
    /// that is current again.
    pub fn was_uploaded_again(&self, now: &FileVersion) -> bool {
        let known = self.facts.dated_again.unwrap_or(self.file.version.modified);
        // Only a listing gives parts of a second.
        self.records() > 0 && self.file.version.id.is_some() && now.modified.seconds() != known.seconds()
    }

    pub fn until_landed(&self) -> TimeRange {
        until_landed(&self.file.version)
    }

    /// Whether answers lack some of its lines, and must say so.
    pub fn is_unread(&self) -> bool {
        let failed = matches!(self.outcome, FileOutcome::Failed { .. });
        (failed || (self.facts.cut_short.is_some() && !self.facts.excused)) && !self.facts.dismissed
    }

    /// What an answer must say that it may have missed.
    pub fn undecoded(&self) -> Undecoded {
        if self.records() == 0 || self.facts.undecoded_is_dismissed {
            Undecoded::Nothing
        } else {
            self.facts.undecoded
        }
    }

    /// 0.3.0 counted the records that it read in part, and said why only in the file's warning.
    pub(super) fn adopt_undecoded(&mut self) {
        let FileOutcome::Indexed { warning, .. } = &self.outcome else { return };
        if self.facts.reading.version > READING_OF_0_3_0 || self.facts.records_read_in_part == 0 {
            return;
        }
        let says = |words| warning.as_ref().is_some_and(|it| it.contains(words));
        self.facts.undecoded = if says("of its records hold binary data") {
            Undecoded::Unknown
        } else if says("past the limits of decoding") {
            Undecoded::Values
        } else if says("it ends inside a list of records") {
            Undecoded::Nothing
        } else {
            Undecoded::Unknown
        };
    }

    /// For a file that has just turned out to stay as it is. Before 0.3.0, nothing told what could not be decoded.
    pub fn doubt_first_reading(&mut self) {
        if self.facts.reading.version < READING_OF_0_3_0 {
            self.facts.undecoded = Undecoded::Unknown;
        }
    }

    pub fn is_undecoded(&self) -> bool {
        self.undecoded() != Undecoded::Nothing
    }

    /// The times that this may have.
    pub fn undecoded_time(&self) -> TimeRange {
        if self.facts.undecoded >= Undecoded::Lines {
            self.time().hull(self.until_landed())
        } else {
            self.time()
        }
    }

    /// Whether it is an indexed or a failed file, and not only the memory of one.
    pub fn is_listed(&self) -> bool {
        matches!(self.outcome, FileOutcome::Indexed { .. } | FileOutcome::Failed { .. })
    }

    pub(crate) fn is_troubled(&self) -> bool {
        let failed = matches!(self.outcome, FileOutcome::Failed { .. });
        failed || self.is_unread() || (self.facts.kept.is_some() && !self.facts.gone)
    }
}

/// The current version of a log file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileEntry {
    pub file: FileRef,
    pub outcome: FileOutcome,
    pub facts: FileFacts,
    /// The commit that published it, or found that it cannot be indexed again.
    pub seq: Seq,
    /// The segments that it was published with. Merges may have moved it since.
    pub segments: Vec<SegmentId>,
    /// The alert batches that hold matches of this or any earlier version.
    pub alerts: Vec<ObjectId>,
}
