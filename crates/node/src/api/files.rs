//! The log files that the caller may see.

use std::collections::{BTreeMap, HashSet};
use std::future::ready;
use std::ops::Bound::Unbounded;
use std::sync::Arc;

use axum::extract::State;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use spoor_catalog::{FileEntry, FileOutcome};
use spoor_indexer::{OldVersions, PendingFile, VersionState};
use spoor_model::{SourceId, VersionId};

use super::body::{self, Params};
use super::{Reply, Shared};
use crate::access::Caller;

const LOOKUPS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum FileState {
    Indexed,
    Pending,
    Failed,
    /// These four are indexed too.
    Cut,
    Gone,
    Kept,
    Undecoded,
}

impl FileState {
    fn holds(self, entry: &FileEntry) -> bool {
        let failed = matches!(entry.outcome, FileOutcome::Failed { .. }) && entry.is_unread();
        match self {
            Self::Indexed => !failed,
            Self::Pending => false,
            Self::Failed => failed,
            Self::Cut => entry.is_unread() && !failed,
            Self::Gone => entry.facts.gone,
            Self::Kept => entry.facts.kept.is_some(),
            Self::Undecoded => entry.is_undecoded(),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FileParams {
    state: Option<FileState>,
    source: Option<String>,
    limit: Option<usize>,
}

pub(super) async fn list(State(node): Shared, caller: Caller, Params(params): Params<FileParams>) -> Reply {
    let with_pending = params.state.is_none_or(|state| state == FileState::Pending);
    let is_wanted = |name: &str| {
        params.source.as_ref().map_or(caller.sees_by_default(name), |it| it == name && caller.may_read(name))
    };
    let pending = if with_pending { node.indexer.pending_files_of(is_wanted).await? } else { Vec::new() };
    let (snapshot, ledger) = node.catalog.confirmed_ledger(&caller).await?;
    let sources = match &params.source {
        Some(name) => vec![caller.source_named(&snapshot, name)?],
        None => caller.default_sources(&snapshot).collect(),
    };
    let names: BTreeMap<SourceId, String> =
        sources.iter().map(|state| (state.source.id, state.source.name.clone())).collect();

    // A file has one row: the ledger's if that holds the version which waits, as just after its commit.
    let is_news = |file: PendingFile| async {
        Reply::Ok((params.state.is_some() || !file.is_saved_in(&ledger).await?).then_some(file))
    };
    let pending = stream::iter(pending).filter(|file| ready(names.contains_key(&file.source)));
    let pending = pending.map(is_news).buffered(LOOKUPS_AT_ONCE).try_filter_map(|file| ready(Ok(file)));
    let pending: Vec<_> = pending.take(params.limit.unwrap_or(usize::MAX)).try_collect().await?;
    let waiting =
        Arc::new(HashSet::<_>::from_iter(pending.iter().map(|file| (file.source, file.key.clone()))));
    let pending: Vec<_> = pending
        .iter()
        .filter_map(|file| {
            Some(json!({
                "source": names.get(&file.source)?,
                "file": file.key,
                "state": "pending",
                "records": 0,
                "size": file.size,
            }))
        })
        .collect();
    let versions = BTreeMap::from_iter(
        sources.iter().map(|state| (state.source.id, Arc::new(node.indexer.old_versions(&state.source)))),
    );
    let has_damage = snapshot.segments().any(|it| it.damaged.is_some());
    let recorded = stream::iter(names).flat_map(move |(id, name)| {
        let entries = match params.state {
            None | Some(FileState::Indexed) => ledger.files(id, (Unbounded, Unbounded)),
            Some(FileState::Pending) => stream::empty().boxed(),
            Some(FileState::Failed | FileState::Cut) => ledger.troubled_files(id),
            Some(FileState::Kept) => {
                let present = ledger.troubled_files(id).try_filter(|entry| ready(!entry.facts.gone));
                present.chain(ledger.gone_files(id)).boxed()
            }
            Some(FileState::Undecoded) => ledger.undecoded_files(id),
            Some(FileState::Gone) => ledger.gone_files(id),
        };
        let waiting = waiting.clone();
        let wanted = entries.try_filter(move |entry| {
            ready(
                params.state.is_none_or(|state| state.holds(entry))
                    && !waiting.contains(&(id, entry.file.key.clone())),
            )
        });
        let shared = Arc::new((name, versions[&id].clone(), node.clone(), ledger.clone()));
        let row = move |entry: FileEntry| {
            let shared = shared.clone();
            async move {
                let (name, versions, node, ledger) = &*shared;
                let may_be_lost = has_damage && entry.records() > 0;
                let has_lost_rows =
                    may_be_lost && node.indexer.has_lost_rows(ledger, &entry).await.unwrap_or(false);
                Ok(describe(name, entry, versions, has_lost_rows).await)
            }
        };
        wanted.map_ok(row).try_buffered(LOOKUPS_AT_ONCE)
    });
    let files = stream::iter(pending).map(Ok).chain(recorded.err_into());
    Ok(body::lines(files.take(params.limit.unwrap_or(usize::MAX))))
}

async fn describe(source: &str, entry: FileEntry, versions: &OldVersions, has_lost_rows: bool) -> Value {
    let needs_version = entry.facts.gone && !entry.facts.copied;
    // A bucket without versions is spared a request for each file that it has deleted.
    let version_state = match needs_version && entry.file.version.id.is_some() && entry.records() > 0 {
        true => versions.state_of(&entry).await.ok(),
        false => Some(VersionState::NotKept),
    };
    let state = if FileState::Failed.holds(&entry) { "failed" } else { "indexed" };
    let (name, lost) = (entry.name().to_owned(), if entry.is_displaced() { "replaced" } else { "deleted" });
    let FileEntry { file, outcome, facts, .. } = entry;
    let version_id = file.version.id.filter(|_| outcome.records() > 0);
    let is_lost = has_lost_rows || (needs_version && version_state != Some(VersionState::Readable));
    let unreadable = match outcome {
        FileOutcome::Indexed { time, .. } if is_lost && !time.is_empty() => Some(time),
        _ => None,
    };
    let (records, error, warning) = match outcome {
        FileOutcome::Indexed { records, warning, .. } => (records, facts.cut_short, warning),
        FileOutcome::Failed(failure) => (0, Some(failure.cause().to_owned()), None),
        FileOutcome::Forgotten | FileOutcome::Expired => (0, None, None),
    };
    let mut file = json!({ "source": source, "file": name, "state": state, "records": records, "size": file.version.size });
    let dismissed = error.as_ref().filter(|_| facts.dismissed).map(|cause| format!("dismissed: {cause}"));
    let gone = match version_id {
        _ if has_lost_rows && facts.copied => format!("{lost}, and the index's copy is damaged"),
        _ if facts.copied => format!("{lost}, but the index has a copy"),
        Some(VersionId(id)) => match version_state {
            Some(VersionState::Readable) => {
                format!("{lost}, and read from version {id} while the bucket gives that")
            }
            Some(VersionState::Withheld) => format!("{lost}, and version {id} is denied or archived"),
            Some(VersionState::NotKept) => format!("{lost}, and the bucket no longer has version {id}"),
            None => format!("{lost}, and the bucket does not answer for version {id}"),
        },
        None => lost.to_owned(),
    };
    let duplicate = facts.duplicate_of.map(|it| format!("its lines are shown under {}", it.key));
    let kept = facts.kept.filter(|_| !facts.gone).map(|kept| format!("not indexed again: {}", kept.cause));
    let unrebuilt = "its part of the index is damaged, and it cannot be read again";
    let kept = kept.or((has_lost_rows && !facts.gone).then(|| unrebuilt.into()));
    let warning =
        warning.map(|it| if facts.undecoded_is_dismissed { format!("{it} (dismissed)") } else { it });
    let warnings: Vec<_> =
        [dismissed, facts.gone.then_some(gone), duplicate, kept, warning].into_iter().flatten().collect();
    if let Some(error) = error.filter(|_| !facts.dismissed) {
        file["error"] = error.into();
    }
    if facts.forms != 0 {
        file["forms"] = Vec::from_iter(spoor_records::Forms(facts.forms).names()).into();
    }
    if let Some(time) = unreadable {
        file["unreadable"] = json!({ "from": time.from, "to": time.to });
    }
    if !warnings.is_empty() {
        file["warning"] = warnings.join("; ").into();
    }
    file
}
