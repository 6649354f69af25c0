//! Finds how much of a local file's text was there when its source was added, so that those lines do not page.

use std::sync::Arc;

use spoor_catalog::{CatalogError, Clue, FileEntry, FileOutcome, Guard, Ledger};
use spoor_model::rotation::uncompressed;
use spoor_model::{Overwrites, Reading};

use crate::pipeline::admit::{Admitted, Item};
use crate::pipeline::local::old_logs::OldLogs;

/// Of a file that they failed, 0.1.0 and 0.2.0 kept only the size. If it is longer now, it may have grown, or have been
/// emptied and filled anew. So its start pages, unless the source asks for no evidence under one key.
fn unread_start(own: &FileEntry, item: &Item) -> Option<u64> {
    let (old, new) = (&own.file.version, &item.file.version);
    let is_unknown = matches!(own.outcome, FileOutcome::Failed { .. })
        && own.facts.reading == Reading::default()
        && own.facts.digest.is_none();
    let may_have_grown = old.etag.has_grown_to(&new.etag) && uncompressed(&item.file.key) == item.file.key;
    (is_unknown && may_have_grown && item.source.settings.overwrites != Overwrites::Keep).then_some(old.size)
}

/// Only one stream may have each such text, since a log without times can say the same again.
pub(crate) async fn note(
    ledger: &Ledger,
    old_logs: &OldLogs,
    file: &mut Admitted,
) -> Result<(), CatalogError> {
    let Admitted { item, plan, replaces, folder: Some(folder), historical_bytes, .. } = file else {
        return Ok(());
    };
    if let Some(bytes) = replaces.as_ref().and_then(|own| unread_start(own, item)) {
        *historical_bytes = bytes;
    }
    if item.is_redone || old_logs.is_empty() {
        return Ok(());
    }
    let (key, opener) = (item.file.key.clone(), folder.clone());
    let Ok(Ok((opened, stat))) = tokio::task::spawn_blocking(move || opener.open(&key)).await else {
        return Ok(());
    };
    let (continued, mut logs) = (plan.continued(), Vec::new());
    for log in old_logs.related_to(&item.file.key, &stat) {
        let may_have_it = match continued {
            Some(entry) => !item.historical && log.goes_beyond(entry),
            None if log.is_file(&stat) => {
                plan.is_inode_new && !replaces.as_ref().is_some_and(|own| log.was_emptied(own))
            }
            None => !item.historical,
        };
        if may_have_it {
            let holder = ledger.leads(item.file.source, log.clue()).await?.first().map(|lead| lead.stream);
            logs.extend((holder == continued.map(FileEntry::stream_id)).then(|| log.clone()));
        }
    }
    let may_have_gone_on = logs.first().is_some_and(|log| log.has_room_in(&stat));
    let found = match logs.first() {
        None => None,
        Some(log) if item.historical && !may_have_gone_on => Some((log.clue(), 0)),
        Some(_) => {
            let folder = folder.clone();
            let find = move || {
                let mut own = logs.iter().filter(|log| log.is_file(&stat) || !log.is_in(&folder));
                own.find_map(|log| Some((log.clue(), log.text_bytes_in(&opened)?)))
            };
            tokio::task::spawn_blocking(find).await.unwrap_or_default()
        }
    };
    if let Some((hash, bytes)) = found {
        *historical_bytes = bytes;
        if may_have_gone_on {
            Arc::make_mut(item).historical = false;
        }
        if continued.is_none() {
            plan.clues.push(Clue { hash, guard: Guard::Any(0) });
        }
    }
    Ok(())
}
