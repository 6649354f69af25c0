//! A time, kept in the catalog, before which no line of a source waits to be indexed.
//!
//! A file's own date is that of its last write, and says nothing of the lines that it had before, under this name or
//! another. While any node runs, the last listing that lacked them does. After all have restarted, only this is left.

use std::time::Duration;

use spoor_catalog::{Command, RegisterUpdate, Snapshot};
use spoor_model::{Source, SourceId, Timestamp};

/// The lag may be this much too high after a restart, until what landed meanwhile is indexed.
const STEP: Duration = Duration::from_mins(5);
/// Every node hears of each commit, so all sources together make one a second at most.
const STEP_PER_SOURCE: Duration = Duration::from_secs(1);

pub(crate) fn register_name(source: SourceId) -> String {
    format!("watermark/{}", source.0)
}

/// By the store's clock. `None` if it is not known.
pub(super) fn of(snapshot: &Snapshot, source: &Source) -> Option<Timestamp> {
    let register = snapshot.register(&register_name(source.id));
    register.and_then(|it| serde_json::from_slice(&it.value).ok()).unwrap_or(Some(source.added_at))
}

/// What moves it to `time`, if that is worth a commit.
pub(super) fn advance(snapshot: &Snapshot, source: &Source, time: Timestamp) -> Option<Command> {
    let step = STEP.max(STEP_PER_SOURCE * snapshot.source_count() as u32);
    let is_due = of(snapshot, source).is_none_or(|watermark| time.since(watermark) >= step);
    set(snapshot, source, Some(time)).filter(|_| is_due)
}

/// For a source from before format 4, which kept none. The source's start is no stand-in: it may be years ago, and
/// before 0.3.0 a node's clock gave it.
pub(crate) fn mark_unknown(snapshot: &Snapshot, source: &Source) -> Option<Command> {
    let lacks_one = !source.is_internal() && snapshot.register(&register_name(source.id)).is_none();
    set(snapshot, source, None).filter(|_| lacks_one)
}

fn set(snapshot: &Snapshot, source: &Source, time: Option<Timestamp>) -> Option<Command> {
    let name = register_name(source.id);
    let expected = snapshot.register(&name).map(|it| it.version);
    let update = RegisterUpdate::set(name, expected, serde_json::to_vec(&time).ok()?);
    Some(Command::Transact { registers: vec![update], alerts: Vec::new() })
}
