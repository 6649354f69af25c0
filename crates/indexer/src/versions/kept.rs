//! Whether a source's bucket keeps versions, from when on they are owed, and how they are listed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_catalog::{Command, RegisterUpdate, SEVENTH, Snapshot};
use spoor_model::{FileVersion, Overwrites, Source, SourceId, SourceSettings, Timestamp};
use spoor_store::{KeyHistory, Location, Provider, ReadError, Refusal, RefusalKind};
use xxhash_rust::xxh3::xxh3_64;

use super::owed::Judged;
use crate::node::{Node, Place};

/// Holds a time. Earlier releases kept no entry of a file that was dismissed, so what they may have known must not come back.
const REGISTER: &str = "versions-from";
/// A log that is uploaded every second has too many versions to list them all each minute.
const VERSIONS_BEHIND_LAST: usize = 1_000;

/// A source's register, in JSON. From format 7 on.
#[derive(Serialize, Deserialize)]
struct Versioning {
    /// A listing has shown a version with an ID of its own.
    is_on: bool,
    /// As in [`Judged`]. It holds for as long as these [`terms`] do.
    clues_from: Timestamp,
    terms: u64,
}

/// A hash of how a source divides its files with those in or around it, since that can let a version pass with no clue in this
/// one. No other change may forgive what is owed. `None` if the source has changed already.
fn terms(snapshot: &Snapshot, source: &Source) -> Option<u64> {
    snapshot.source(source.id).filter(|state| *state.source == *source)?;
    let pairs = snapshot.nestings().into_iter().map(|pair| [pair.outer, pair.inner]);
    let nested = pairs.filter(|pair| pair.iter().any(|it| it.source.id == source.id)).flatten();
    let shares = nested.map(|it| (it.source.id, &it.source.settings.include, &it.source.settings.exclude));
    Some(xxh3_64(&postcard::to_stdvec(&Vec::from_iter(shares)).ok()?))
}

/// To be committed with new settings. Under `replace` versions are passed over on purpose, and must not be owed afterwards.
pub(crate) fn end_if_replacing(
    snapshot: &Snapshot,
    source: SourceId,
    new: &SourceSettings,
) -> Option<Command> {
    let name = register_name(source);
    let stored = snapshot.register(&name).filter(|_| new.overwrites == Overwrites::Replace)?;
    Some(Command::Transact {
        registers: vec![RegisterUpdate::delete(name, stored.version)],
        alerts: Vec::new(),
    })
}

pub(crate) fn register_name(source: SourceId) -> String {
    format!("versioning/{}", source.0)
}

pub(crate) struct KeptVersions<'a> {
    node: &'a Node,
    pub source: &'a Source,
    bucket: String,
    /// With its slash, unless it is empty.
    folder: String,
    /// Each version that has landed since is owed. `None` until that is settled.
    pub owed_from: Option<Timestamp>,
    stored: Option<Versioning>,
}

/// It is denied if the bucket will not list its versions.
fn read_error(cause: Refusal) -> ReadError {
    match cause.kind {
        RefusalKind::Lasting => ReadError::Denied(cause.to_string()),
        _ => ReadError::Unavailable(cause.to_string()),
    }
}

/// S3 dates an object to the second.
fn to_the_second(time: Timestamp) -> Timestamp {
    Timestamp::from_seconds(time.seconds())
}

impl<'a> KeptVersions<'a> {
    /// `None` if none are wanted, or its store cannot list any.
    pub fn of(node: &'a Node, source: &'a Source) -> Option<Self> {
        let Ok(Location::Bucket { provider: Provider::Aws, bucket, prefix }) = Location::parse(&source.url)
        else {
            return None;
        };
        let snapshot = node.catalog.latest();
        let from = snapshot.register(REGISTER).and_then(|it| postcard::from_bytes(&it.value).ok());
        let wanted_from = to_the_second(source.added_at).max(snapshot.source(source.id)?.retained_from);
        let stored = snapshot.register(&register_name(source.id));
        let is_wanted = source.settings.overwrites != Overwrites::Replace && !source.is_internal();
        (node.config.lists_uploads && is_wanted).then(|| Self {
            node,
            source,
            bucket,
            folder: if prefix.is_empty() { prefix } else { prefix + "/" },
            owed_from: from.map(|it| wanted_from.max(Timestamp(it))),
            stored: stored.and_then(|it| serde_json::from_slice(&it.value).ok()),
        })
    }

    pub fn is_on(&self) -> bool {
        self.stored.as_ref().is_some_and(|it| it.is_on)
    }

    pub fn clues_from(&self) -> Timestamp {
        let snapshot = self.node.catalog.latest();
        let stored = self.stored.as_ref().filter(|it| Some(it.terms) == terms(&snapshot, self.source));
        // Those that a shorter retention had no use for were passed over.
        let wanted_from = snapshot.source(self.source.id).and_then(|it| it.once_retained_from);
        stored.map_or(Timestamp::MAX, |it| it.clues_from.max(wanted_from.unwrap_or(Timestamp::MIN)))
    }

    /// What stores a listing's news, if it has any.
    pub fn note_listing(&self, shows_ids: bool) -> Option<Command> {
        let (snapshot, is_on, clues_from) =
            (self.node.catalog.latest(), shows_ids || self.is_on(), self.clues_from());
        let now = self.node.time_at(Place::of(self.source)).from;
        if self.owed_from.is_none() {
            return owe_from(self.node, &snapshot, now);
        } else if self.node.catalog.format() < SEVENTH
            || (is_on == self.is_on() && clues_from < Timestamp::MAX)
        {
            return None;
        }
        // An earlier verdict on a version of this very second may have left no clue, unless there has been none.
        let has_verdicts = snapshot.source(self.source.id)?.totals.last_published.is_some();
        let now = if has_verdicts { now } else { to_the_second(now) };
        let terms = terms(&snapshot, self.source)?;
        let value = serde_json::to_vec(&Versioning { is_on, clues_from: clues_from.min(now), terms });
        let name = register_name(self.source.id);
        let expected = snapshot.register(&name).map(|it| it.version);
        let registers = vec![RegisterUpdate::set(name, expected, value.ok()?)];
        Some(Command::Transact { registers, alerts: Vec::new() })
    }

    /// A key's newest versions, down to the first that `is_enough`.
    pub async fn history(
        &self,
        key: &str,
        is_enough: impl FnMut(&FileVersion) -> bool,
    ) -> Result<KeyHistory, ReadError> {
        let (bucket, path) = ((&*self.bucket, &self.source.settings.access), format!("{}{key}", self.folder));
        self.node.config.cloud.key_history(bucket, &path, is_enough).await.map_err(read_error)
    }

    /// As far as any version may be owed.
    pub async fn open_history(&self, judged: &Judged<'_>) -> Result<KeyHistory, ReadError> {
        let mut passed = 0;
        let is_enough = |it: &FileVersion| {
            passed += usize::from(passed > 0 || judged.has_passed(it) || it.modified < judged.owed_from);
            passed > VERSIONS_BEHIND_LAST || (passed > 0 && judged.is_settled_behind(it))
        };
        self.history(judged.key, is_enough).await
    }

    /// One page of the keys above `after`. If there are more, it also gives its last key, whose history may go on.
    pub async fn page(
        &self,
        after: &str,
    ) -> Result<(BTreeMap<String, KeyHistory>, Option<String>), ReadError> {
        let (folder, bucket) = (&self.folder, (&*self.bucket, &self.source.settings.access));
        let after = (!after.is_empty()).then(|| format!("{folder}{after}"));
        let page = self.node.config.cloud.key_histories(bucket, folder, after.as_deref());
        let (histories, last) = page.await.map_err(read_error)?;
        let key_of = |path: String| Some(path.strip_prefix(folder)?.to_owned());
        let histories = histories.into_iter().filter_map(|(path, history)| Some((key_of(path)?, history)));
        Ok((histories.collect(), last.and_then(key_of)))
    }
}

/// What settles from when on versions are owed, unless that is done.
pub(crate) fn owe_from(node: &Node, snapshot: &Snapshot, time: Timestamp) -> Option<Command> {
    let update = RegisterUpdate::set(REGISTER, None, postcard::to_stdvec(&time.0).ok()?);
    (node.config.lists_uploads && snapshot.register(REGISTER).is_none())
        .then(|| Command::Transact { registers: vec![update], alerts: Vec::new() })
}
