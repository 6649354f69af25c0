//! A *holding* is some objects that share a storage class.

use std::sync::Arc;

use spoor_catalog::Snapshot;
use spoor_model::{ObjectId, ObjectKind, SegmentMeta};
use spoor_segment::Router;
use spoor_store::{Path, object_path};

use crate::class_records::{ClassRecord, record_name};
use crate::router_policy::routers_in;

#[derive(Clone, Debug)]
pub enum Holding {
    Segment(Arc<SegmentMeta>),
    Router(Router),
}

impl Holding {
    pub fn all_in(snapshot: &Snapshot) -> impl Iterator<Item = Self> {
        let segments = snapshot.segments().map(|it| Self::Segment(it.meta.clone()));
        segments.chain(routers_in(snapshot).into_iter().map(Self::Router))
    }

    pub(crate) fn record_name(&self) -> String {
        match self {
            Self::Segment(meta) => record_name(meta.id),
            Self::Router(router) => record_name(router.id()),
        }
    }

    /// `None` in the usual class.
    pub fn record(&self, snapshot: &Snapshot) -> Option<ClassRecord> {
        serde_json::from_slice(&snapshot.register(&self.record_name())?.value).ok()
    }

    pub(crate) fn is_in(&self, snapshot: &Snapshot) -> bool {
        match self {
            Self::Segment(meta) => snapshot.segment(meta.id).is_some(),
            Self::Router(router) => snapshot.register(&Router::register_name(router.id())).is_some(),
        }
    }

    pub fn paths(&self) -> Vec<Path> {
        let (objects, kind) = match self {
            Self::Segment(meta) => (meta.objects.clone(), ObjectKind::Segment),
            Self::Router(router) => (router.objects().to_vec(), ObjectKind::Blob),
        };
        objects.into_iter().map(|id: ObjectId| object_path(&id.key(kind))).collect()
    }

    pub fn bytes(&self) -> u64 {
        match self {
            Self::Segment(meta) => meta.index_bytes,
            Self::Router(router) => router.bytes(),
        }
    }
}
