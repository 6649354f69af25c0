//! The effects of commits. The log holds effects rather than commands, so that a replica applies them
//! without reading the ledger.

use std::sync::Arc;

use bytes::Bytes;
use rpds::RedBlackTreeMapSync as Map;
use serde::{Deserialize, Serialize};
use spoor_model::{FileId, ObjectId, ObjectKind, SegmentId, SegmentMeta, Seq, SourceId, Timestamp};

use super::rows::{Key, Row};
use super::source::FirstTotals;
use super::{Register, Retired, Segment, Snapshot, SourceState};
use crate::{CatalogError, codec};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub seq: Seq,
    pub at: Timestamp,
    pub changes: Vec<Change>,
}

/// Stored by position, so add variants only at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    PutSource(Box<SourceState>),
    /// Only format 1 has these.
    PutFirstTotals(SourceId, FirstTotals),
    RemoveSource(SourceId),
    AddSegment {
        meta: Arc<SegmentMeta>,
        hidden: Vec<FileId>,
    },
    Hide(SegmentId, Vec<FileId>),
    MarkDamaged(SegmentId, String),
    /// With those of its objects that its successor does not take over.
    RetireSegment(SegmentId, Vec<ObjectId>),
    PutRegister {
        name: String,
        value: Bytes,
        blobs: Vec<ObjectId>,
    },
    RemoveRegister(String),
    RetireBlobs(Vec<ObjectId>),
    CountAlertBatch {
        alerts: u64,
    },
    FenceUploads(Seq),
    Forget(Seq),
    PutRow(Row),
    /// Encoded apart, so that they can gain fields.
    PutTotals(SourceId, Bytes),
    MarkSound(SegmentId),
}

impl Change {
    /// The live segment that it adds, changes or retires.
    fn segment(&self) -> Option<SegmentId> {
        match self {
            Self::AddSegment { meta, .. } => Some(meta.id),
            Self::Hide(id, _)
            | Self::MarkDamaged(id, _)
            | Self::MarkSound(id)
            | Self::RetireSegment(id, _) => Some(*id),
            Self::PutSource(_)
            | Self::PutFirstTotals(..)
            | Self::PutTotals(..)
            | Self::RemoveSource(_)
            | Self::PutRegister { .. }
            | Self::RemoveRegister(_)
            | Self::RetireBlobs(_)
            | Self::CountAlertBatch { .. }
            | Self::FenceUploads(_)
            | Self::Forget(_)
            | Self::PutRow(_) => None,
        }
    }
}

/// Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct State {
    pub snapshot: Arc<Snapshot>,
    /// The ledger's runs hold the rows of all commits up to this one.
    pub flushed: Seq,
    /// The rows of later commits.
    pub recent_rows: Map<Key, (Seq, Option<Bytes>)>,
}

impl State {
    pub fn from_checkpoint(snapshot: Snapshot) -> Self {
        Self { flushed: snapshot.seq, snapshot: Arc::new(snapshot), recent_rows: Map::new_sync() }
    }

    pub fn seq(&self) -> Seq {
        self.snapshot.seq
    }

    /// Lets go of the rows that runs now hold.
    pub fn flush(&mut self, through: Seq) {
        if through > self.flushed {
            self.flushed = through;
            let later = self.recent_rows.iter().filter(|(_, (seq, _))| *seq > through);
            self.recent_rows = later.map(|(key, row)| (key.clone(), row.clone())).collect();
        }
    }

    /// After an error the state is of no use.
    pub fn apply(&mut self, commit: &Commit) -> Result<(), CatalogError> {
        if commit.seq != self.seq() + 1 {
            return Err(codec::corrupt(format!("commit {} follows commit {}", commit.seq, self.seq())));
        }
        let snapshot = Arc::make_mut(&mut self.snapshot);
        snapshot.seq = commit.seq;
        snapshot.segment_changes.note_commit(commit.seq, commit.changes.iter().filter_map(Change::segment));
        for change in &commit.changes {
            match change.clone() {
                Change::PutRow((key, value)) => self.recent_rows.insert_mut(key, (commit.seq, value)),
                change => snapshot.apply(change, commit.at).ok_or_else(|| {
                    codec::corrupt(format!("commit {} changes something that does not exist", commit.seq))
                })?,
            }
        }
        Ok(())
    }
}

impl Snapshot {
    fn apply(&mut self, change: Change, at: Timestamp) -> Option<()> {
        let seq = self.seq;
        match change {
            Change::PutSource(state) => {
                self.sources_added = self.sources_added.max(state.source.id.0);
                self.put_source(*state);
            }
            Change::PutFirstTotals(id, totals) => self.put_totals(id, totals.into())?,
            Change::PutTotals(id, totals) => self.put_totals(id, codec::decode_grown(&totals).ok()?)?,
            Change::RemoveSource(id) => self.remove_source(id),
            Change::AddSegment { meta, hidden } => {
                let hidden_since = vec![seq; hidden.len()];
                let segment = Segment { meta, hidden, damaged: None, added: seq, added_at: at, hidden_since };
                self.segments.insert_mut(segment.meta.id, segment);
            }
            Change::Hide(id, _) if self.segments.get(&id)?.is_lost() => {}
            Change::Hide(id, files) => {
                let segment = self.segments.get_mut(&id)?;
                segment.hidden.extend(files);
                segment.hidden_since.resize(segment.hidden.len(), seq);
            }
            Change::MarkDamaged(id, cause) => self.segments.get_mut(&id)?.damaged = Some(cause),
            Change::MarkSound(id) => self.segments.get_mut(&id)?.damaged = None,
            Change::RetireSegment(id, objects) => {
                let segment = Some(self.segments.get(&id)?.clone());
                self.segments.remove_mut(&id);
                self.retire(Retired { seq, at, kind: ObjectKind::Segment, objects, segment });
            }
            Change::PutRegister { name, value, blobs } => {
                self.put_register(name, Register { version: seq, value, blobs });
            }
            Change::RemoveRegister(name) => self.drop_register(&name),
            Change::RetireBlobs(objects) => {
                self.retire(Retired { seq, at, kind: ObjectKind::Blob, objects, segment: None });
            }
            Change::CountAlertBatch { alerts } => {
                self.alert_batches += 1;
                self.alerts += alerts;
            }
            Change::FenceUploads(born_before) => self.upload_fence = born_before,
            Change::Forget(through) => {
                self.forgotten_through = through;
                while let Some((&oldest, _)) = self.retired.first().filter(|(seq, _)| **seq <= through) {
                    self.retired.remove_mut(&oldest);
                }
            }
            Change::PutRow(_) => {}
        }
        Some(())
    }

    fn retire(&mut self, retired: Retired) {
        match self.retired.get_mut(&retired.seq) {
            Some(of_this_commit) => of_this_commit.push(retired),
            None => self.retired.insert_mut(retired.seq, vec![retired]),
        }
    }
}
