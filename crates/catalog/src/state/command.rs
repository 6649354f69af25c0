//! What can be asked of the catalog, and how it answers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::{
    AlertBatchMeta, FileId, FileRef, ObjectId, SegmentId, SegmentMeta, Seq, SourceId, SourceSettings, Tag,
    TimeRange, Timestamp,
};

use super::alerted::Alerted;
use super::census::CensusPart;
use super::outcome::FileOutcome;
use super::{AlertPosition, FileEntry, FileFacts, Kept, Succession, Survey, as_json};

/// Each takes effect whole or not at all. Upload the objects that it names first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// It has its retention's bound from the start. Find its ID afterwards with [`Snapshot::source_named`](super::Snapshot::source_named).
    AddSource {
        name: String,
        url: String,
        added_at: Timestamp,
        #[serde(with = "as_json")]
        settings: SourceSettings,
    },
    /// Refused unless the source still has the settings that it `replaces`.
    UpdateSource {
        id: SourceId,
        #[serde(with = "as_json")]
        replaces: Box<SourceSettings>,
        #[serde(with = "as_json")]
        settings: SourceSettings,
    },
    /// For a source whose files were copied to `url` under the same keys. It keeps its ledger and its alerts.
    MoveSource {
        id: SourceId,
        url: String,
        #[serde(with = "as_json")]
        settings: SourceSettings,
    },
    /// Its blocks stay in segments until merges drop them; readers skip sources that a snapshot lacks.
    RemoveSource {
        id: SourceId,
    },
    /// Succeeds without effect if the ledger already holds exactly these file IDs. Refused if it would drop a saved line.
    Publish {
        files: Vec<PublishedFile>,
        segments: Vec<SegmentMeta>,
        alerts: Vec<AlertBatchMeta>,
    },
    /// Changes entries without indexing. It passes over those that have been replaced meanwhile.
    Amend {
        source: SourceId,
        files: Vec<Amendment>,
    },
    /// Makes the files due for indexing again that are indexed now, and have lines in this range.
    Reindex {
        source: SourceId,
        time: TimeRange,
    },
    /// This many files were due in the ledger of `as_of`. It does nothing if there is a later order.
    CountReindexing {
        source: SourceId,
        as_of: Seq,
        files: u64,
    },
    /// No unread file in the ledger of `as_of` reached outside `time`. It does nothing if there is a later one.
    BoundUnread {
        source: SourceId,
        as_of: Seq,
        time: TimeRange,
    },
    /// `dropped` are the hidden files that the output leaves out. It inherits the rest, so a file that
    /// was hidden during the merge stays hidden. With no output, the inputs are simply retired.
    Merge {
        inputs: Vec<SegmentId>,
        output: Option<SegmentMeta>,
        dropped: Vec<FileId>,
    },
    MarkDamaged {
        segment: SegmentId,
        cause: String,
    },
    /// Takes the mark back, from a segment that has since been read whole.
    MarkSound {
        segment: SegmentId,
    },
    /// Gives up a damaged segment's objects for good. It stays, as [lost](super::Segment::is_lost), until it is rebuilt.
    MarkLost {
        segment: SegmentId,
    },
    /// Gives up the source's lines before `from`. It does nothing if the bound is later, or is about to move back.
    Retain {
        source: SourceId,
        from: Timestamp,
    },
    /// Begins a [`Restoration`](super::Restoration) of the source's lines from this time on, if its bound is later.
    Restore {
        source: SourceId,
        from: Timestamp,
    },
    /// Hides these files and moves the bound. Refused unless the source is at that step, with this `bound_moved_back`.
    MoveBoundBack {
        source: SourceId,
        bound_moved_back: Seq,
        expired: Vec<(SegmentId, Vec<FileId>)>,
    },
    /// The files have been read. Refused likewise.
    EndRestoration {
        source: SourceId,
        bound_moved_back: Seq,
    },
    /// Each of the source's entries has had [`Amend::Adopt`].
    SetMigrated {
        source: SourceId,
        is_migrated: bool,
    },
    /// The source has let go of the files that it gave up `since`.
    EndDividing {
        source: SourceId,
        since: Seq,
    },
    /// From now on, refuses commits that bring objects born before this. The fence never moves back.
    FenceUploads {
        born_before: Seq,
    },
    /// Forgets what was retired at or before `through`, after which its objects may be deleted.
    Forget {
        through: Seq,
    },
    /// Changes registers and records alerts, if every register is at its expected version.
    Transact {
        registers: Vec<RegisterUpdate>,
        alerts: Vec<AlertBatchMeta>,
    },
    /// Empties alert batches, and changes the register if it is at its expected version. Each keeps its position.
    ExpireAlerts {
        register: RegisterUpdate,
        batches: Vec<ExpiredBatch>,
    },
    /// All or none. Each is judged by the state before the commit, so they must not change the same file, segment or register.
    Together(Vec<Command>),
    /// Does nothing, and is refused unless the source has these settings.
    RequireSettings {
        id: SourceId,
        #[serde(with = "as_json")]
        settings: SourceSettings,
    },
    /// From format 5 on. Keeps for each alert batch where its traces are, which only `spoor-alerts` reads.
    NoteAlertTraces(Vec<(ObjectId, Vec<u8>)>),
    /// From format 5 on. Refused if one of the logs may have alerted at those times after commit `as_of`.
    NoteAlerted {
        as_of: Seq,
        notes: Vec<Alerted>,
    },
    /// From format 5 on. The source's files whose lines may have expired by a misread time have had their turn.
    EndRedating {
        source: SourceId,
    },
    /// From format 5 on. Refused if another `taker` has added to it after commit `as_of`.
    AddToCensus {
        source: SourceId,
        taker: u64,
        as_of: Seq,
        parts: Vec<CensusPart>,
    },
    /// From format 6 on. Lines of these times name no zone.
    NoteUnzoned {
        source: SourceId,
        time: TimeRange,
    },
    /// From format 6 on. Gives a batch another summary, and perhaps another object, which leaves the old one an orphan.
    /// Refused if it has expired, or has not the object that this `replaces`.
    ReviseAlertBatch {
        position: AlertPosition,
        replaces: ObjectId,
        meta: AlertBatchMeta,
    },
    /// From format 6 on. Does nothing, and is refused unless these keys have these entries. The refusal names no file.
    RequireEntries {
        source: SourceId,
        files: Vec<(String, Option<FileId>)>,
    },
    /// From format 6 on. The files that this order of an upgrade is for have had [`Amend::MarkMisread`].
    EndSurvey {
        source: SourceId,
        order: Seq,
        found: Survey,
    },
    /// From format 6 on. Adds each batch to the alerts of its files, in which the list with this [hash](crate::Stream::matched)
    /// has matched. Refused if one has been replaced or hunted since it was read.
    RecordHunt {
        files: Vec<super::HuntedFile>,
        alerts: Vec<AlertBatchMeta>,
        rule: u32,
    },
    /// From format 6 on. No file that awaits this last pass of an upgrade can have a line from `until` on.
    BoundPassedOver {
        source: SourceId,
        last_pass: Seq,
        until: Timestamp,
    },
    /// From format 7 on, in place of [`Self::EndSurvey`].
    EndSurveyWithTimes {
        source: SourceId,
        order: Seq,
        found: Survey,
        /// Those that the lines of the marked files can have.
        marked: Vec<TimeRange>,
        /// The latest that a line can have whose file is of format 6's reading, but has no forms noted.
        formless_until: Option<Timestamp>,
    },
    /// From format 7 on. The marked files that this order of an upgrade has still to read can have lines only at these times.
    BoundMarked {
        source: SourceId,
        order: Seq,
        marked: Vec<TimeRange>,
    },
    /// From format 7 on. Goes with the commit that publishes these lines, and at most once.
    NoteArrivals(Vec<crate::Arrival>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Amendment {
    pub key: String,
    pub id: FileId,
    pub change: Amend,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Amend {
    /// The same bytes now have this ETag, and in a directory this [identity](crate::Stream::identity).
    Retag {
        etag: Tag,
        identity: Option<u64>,
    },
    Gone(bool),
    /// It could not be indexed again, and is no longer due.
    Keep {
        kept: Kept,
        gone: bool,
    },
    Dismiss,
    /// Makes it [`FileOutcome::Expired`], if all its lines are past retention.
    Expire,
    /// Takes it out of the ledger. One that has alerted stays as [`FileOutcome::Forgotten`]. Refused if it has lines.
    Forget,
    /// Likewise with its lines, which its owner has dismissed, unless its file has come back.
    ForgetIfGone,
    /// Writes the rows by which a later file finds it, which releases before format 4 did not.
    Adopt,
    /// Sets [`FileFacts::excused`].
    Excuse(bool),
    /// It gives under this reading what it gave, so it is not due for the upgrade that commit `as_of` knew of.
    ReadsAlike {
        reading: spoor_model::Reading,
        as_of: Seq,
    },
    /// From format 5 on. As `ReadsAlike`, and it gains the clue and the checksums by which a moved or joined object finds it.
    ReadsAlikeWith {
        reading: spoor_model::Reading,
        as_of: Seq,
        opening: Option<u64>,
        checksums: Vec<u8>,
    },
    /// From format 6 on. Sets [`FileFacts::may_be_misread`].
    MarkMisread,
    /// From format 7 on. Its store gives the same write this date now. Sets [`FileFacts::dated_again`].
    Redate(spoor_model::Timestamp),
    /// From format 7 on. As `Forget`, for a version that could not be fetched and is excluded for now. It leaves no verdict, so a
    /// bucket that keeps the version still owes it.
    PutOff,
}

impl FileEntry {
    pub fn amend(&self, change: Amend) -> Amendment {
        Amendment { key: self.file.key.clone(), id: self.file.id, change }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExpiredBatch {
    pub position: AlertPosition,
    /// Otherwise its object becomes an orphan.
    pub keep_object: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublishedFile {
    pub file: FileRef,
    /// The ID that the ledger must hold for this key; `None` if it must hold none.
    pub replaces: Option<FileId>,
    pub outcome: FileOutcome,
    pub facts: FileFacts,
    /// Those of the commit's alert batches that hold matches of this file.
    pub alerts: Vec<ObjectId>,
    /// `None` replaces the entry under its key, and takes over its alert batches. That must have no lines, or the same bytes.
    pub log: Option<Succession>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegisterUpdate {
    pub name: String,
    /// The version that the register must have; `None` if it must not exist.
    pub expected: Option<Seq>,
    pub change: RegisterChange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RegisterChange {
    /// Only checks the version.
    Keep,
    /// Blobs that the register no longer names are retired. Only registers whose names agree up to the first
    /// slash may share one, and it then stays until the last lets it go.
    Set {
        value: Bytes,
        blobs: Vec<ObjectId>,
    },
    Delete,
}

impl RegisterUpdate {
    /// Every node holds every register, so anything larger belongs in a blob.
    pub const MAX_VALUE_BYTES: usize = 1 << 20;

    /// Setting this register makes the leader erase the earlier values of all registers from the store, by
    /// writing a checkpoint and deleting what that replaces.
    pub const PURGE: &str = "catalog/purge";

    /// Sets a value that names no blobs.
    pub fn set(name: impl Into<String>, expected: Option<Seq>, value: impl Into<Bytes>) -> Self {
        let change = RegisterChange::Set { value: value.into(), blobs: Vec::new() };
        Self { name: name.into(), expected, change }
    }

    /// Lets the arrivals up to this commit be forgotten.
    pub fn mark_arrivals_read(through: Seq, expected: Option<Seq>) -> Self {
        Self::set(super::arrivals::READ_THROUGH, expected, crate::codec::encode(&through))
    }

    pub fn delete(name: impl Into<String>, expected: Seq) -> Self {
        Self { name: name.into(), expected: Some(expected), change: RegisterChange::Delete }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// Snapshots from here on hold the command's effect. It is the new version of each register set.
    pub seq: Seq,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("there is already a source named `{0}`")]
    SourceExists(String),
    #[error("source {} does not exist", .0.0)]
    UnknownSource(SourceId),
    /// The IDs of the offered files whose ledger entry is not what they expected to replace, or whose source was
    /// revised while they were read.
    #[error("{} of the files were recorded by someone else meanwhile", .0.len())]
    FilesChanged(Vec<FileId>),
    #[error("segment {0} is not live")]
    SegmentGone(SegmentId),
    /// The collector may have deleted it, or the store lacks it. Upload it again under a new ID.
    #[error("object {0} was begun too long ago, or is not in the store")]
    Fenced(ObjectId),
    #[error("`{0}` was changed by someone else meanwhile")]
    RegisterChanged(String),
    #[error("{0}")]
    Invalid(String),
    #[error("the settings of source {} were changed by someone else meanwhile", .0.0)]
    SourceChanged(SourceId),
    /// The register of a [`Proviso`](crate::Proviso) has changed.
    #[error("`{0}` no longer allows this")]
    Lapsed(String),
    #[error("other alerts of the same log and times were recorded meanwhile")]
    AlertedMeanwhile,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum CommitError {
    /// The command had no effect.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The command may have had its effect, or may yet. Leave its uploads to the collector.
    #[error("the catalog did not confirm the change: {0}")]
    Unknown(String),
}
