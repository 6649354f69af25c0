//! Keeps the objects of a router that takes hours to write.
//!
//! The catalog takes no upload that has waited that long, and looks for each new one before it commits. So the router's
//! register names them as they come. Until the last its value is no router's, and hunts pass over it.

use anyhow::Result;
use spoor_catalog::{Command, RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::{ObjectId, SegmentId, Seq};
use spoor_segment::Router;

use crate::Context;

/// In place of a router's version. One of its members follows.
const DRAFT: u8 = 0;

pub(crate) struct Draft {
    member: SegmentId,
    version: Option<Seq>,
}

impl Draft {
    pub fn of(member: SegmentId) -> Self {
        Self { member, version: None }
    }

    /// None until it is saved.
    pub fn version(&self) -> Option<Seq> {
        self.version
    }

    /// Fails if another planner has dropped it.
    pub async fn save(&mut self, context: &Context, blobs: Vec<ObjectId>) -> Result<()> {
        let (name, value) =
            (Router::register_name(blobs[0]), postcard::to_extend(&self.member, vec![DRAFT])?);
        let change = RegisterChange::Set { value: value.into(), blobs };
        let registers = vec![RegisterUpdate { name, expected: self.version, change }];
        let saved = context.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
        self.version = Some(saved.seq);
        Ok(())
    }
}

/// Drops those whose members are not `busy`: their build has failed, or was another planner's.
pub(crate) fn drop_abandoned(context: &Context, snapshot: &Snapshot, busy: impl Fn(SegmentId) -> bool) {
    let member = |value: &[u8]| postcard::from_bytes(value.strip_prefix(&[DRAFT])?).ok();
    let drafts = snapshot.registers(Router::REGISTERS);
    let abandoned = drafts.filter(|(_, register)| member(&register.value).is_some_and(|it| !busy(it)));
    let registers = Vec::from_iter(abandoned.map(|(name, it)| RegisterUpdate::delete(name, it.version)));
    if !registers.is_empty() {
        // The builds under way must not wait for it. If it fails, the next round finds them again.
        let catalog = context.catalog.clone();
        tokio::spawn(
            async move { catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await },
        );
    }
}
