//! How a node that waits for the rebuild gets the one that has the duty to try all files once more.

use spoor_catalog::{Command, CommitError, Refusal, RegisterUpdate, Snapshot};
use spoor_model::Seq;

use crate::Error;
use crate::node::Node;

/// Only its version counts.
const ASKED: &str = "rebuild/asked";
/// The version of that with which the last whole round began.
const ANSWERED: &str = "rebuild/answered";

pub(super) fn asked(snapshot: &Snapshot) -> Seq {
    snapshot.register(ASKED).map_or(0, |it| it.version)
}

pub(super) fn answered(snapshot: &Snapshot) -> Seq {
    snapshot.register(ANSWERED).and_then(|it| it.value.first_chunk().copied()).map_or(0, Seq::from_le_bytes)
}

/// Gives what [`answered`] must reach.
pub(super) async fn ask(node: &Node) -> Result<Seq, Error> {
    set(node, &*node.catalog.confirmed().await?, ASKED, Vec::new()).await?;
    Ok(asked(&node.catalog.latest()))
}

pub(super) async fn answer(node: &Node, asked: Seq) -> Result<(), Error> {
    let snapshot = node.catalog.latest();
    if asked > answered(&snapshot) {
        set(node, &snapshot, ANSWERED, asked.to_le_bytes().into()).await?;
    }
    Ok(())
}

async fn set(node: &Node, snapshot: &Snapshot, name: &str, value: Vec<u8>) -> Result<(), Error> {
    let registers = vec![RegisterUpdate::set(name, snapshot.register(name).map(|it| it.version), value)];
    match node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await {
        // Another node has just done the same.
        Ok(_) | Err(CommitError::Refused(Refusal::RegisterChanged(_))) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
