//! How sure it is that a segment cannot be read. One failed read proves nothing: a gateway may have lied, or the objects may
//! be put back. journal/passing-failures.md has the other designs.

use spoor_catalog::{Command, CommitError, Segment, Snapshot};
use spoor_model::SegmentId;
use spoor_segment::SegmentError;

use crate::Error;
use crate::node::Node;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Certainty {
    /// No commit may rest on this.
    Suspected,
    /// A rebuild has found the damage too, and has tried each of its files. A user may accept the loss.
    Examined,
    /// It was still damaged a while later. Spoor may go on without a file's rows, in a commit that hides them.
    Lasting,
}

/// An empty register for each segment whose damage has lasted.
pub(crate) const LASTING_REGISTERS: &str = "damaged/";

pub(crate) fn lasting_register(segment: SegmentId) -> String {
    format!("{LASTING_REGISTERS}{segment}")
}

impl Certainty {
    /// For a segment of which a read has just failed.
    pub fn of(snapshot: &Snapshot, segment: &Segment) -> Self {
        if segment.damaged.is_none() {
            Self::Suspected
        } else if segment.is_lost() || snapshot.register(&lasting_register(segment.meta.id)).is_some() {
            Self::Lasting
        } else if snapshot.unrebuilt(segment).all_were_tried() {
            Self::Examined
        } else {
            Self::Suspected
        }
    }
}

/// Has it examined, unless it has been merged away.
pub(crate) async fn report(node: &Node, segment: SegmentId, error: &SegmentError) -> Result<(), Error> {
    match node.catalog.commit(Command::MarkDamaged { segment, cause: error.to_string() }).await {
        Ok(_) | Err(CommitError::Refused(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
