//! A *holding* is some objects that share a storage class.

use std::sync::Arc;

use spoor_catalog::Snapshot;
use spoor_model::{ObjectId, ObjectKind, SegmentMeta};
use spoor_segment::{Router, prints_apart};
use spoor_store::{Path, object_path};

use crate::class_records::{ClassRecord, record_name};
use crate::router_policy::routers_in;

#[derive(Clone, Debug)]
pub enum Holding {
    /// All of it but the next.
    Segment(Arc<SegmentMeta>),
    /// Those of a segment that lie in objects of their own, which may be none.
    Prints(Arc<SegmentMeta>),
    Router(Router),
}

impl Holding {
    pub fn all_in(snapshot: &Snapshot) -> impl Iterator<Item = Self> {
        let segments =
            snapshot.segments().flat_map(|it| [Self::Segment, Self::Prints].map(|of| of(it.meta.clone())));
        segments.chain(routers_in(snapshot).into_iter().map(Self::Router))
    }

    pub(crate) fn record_name(&self) -> String {
        match self {
            Self::Segment(meta) => record_name(meta.id),
            Self::Prints(meta) => record_name(meta.id) + "/prints",
            Self::Router(router) => record_name(router.id()),
        }
    }

    /// `None` in the usual class.
    pub fn record(&self, snapshot: &Snapshot) -> Option<ClassRecord> {
        serde_json::from_slice(&snapshot.register(&self.record_name())?.value).ok()
    }

    pub(crate) fn is_in(&self, snapshot: &Snapshot) -> bool {
        match self {
            Self::Segment(meta) | Self::Prints(meta) => snapshot.segment(meta.id).is_some(),
            Self::Router(router) => snapshot.register(&Router::register_name(router.id())).is_some(),
        }
    }

    pub fn paths(&self) -> Vec<Path> {
        let (objects, kind) = match self {
            Self::Segment(meta) => {
                let (prints, _) = prints_apart(meta);
                (
                    meta.objects.iter().copied().filter(|id| !prints.contains(id)).collect(),
                    ObjectKind::Segment,
                )
            }
            Self::Prints(meta) => (prints_apart(meta).0, ObjectKind::Segment),
            Self::Router(router) => (router.objects().to_vec(), ObjectKind::Blob),
        };
        objects.into_iter().map(|id: ObjectId| object_path(&id.key(kind))).collect()
    }

    /// It changes when one of its objects is replaced, which those of a segment never are.
    pub(crate) fn fingerprint(&self) -> u64 {
        let Self::Router(router) = self else { return 0 };
        router.objects().iter().fold(0, |sum, id| sum.wrapping_add(id.random))
    }

    pub fn bytes(&self) -> u64 {
        match self {
            Self::Segment(meta) => meta.index_bytes - prints_apart(meta).1,
            Self::Prints(meta) => prints_apart(meta).1,
            Self::Router(router) => router.bytes(),
        }
    }
}
