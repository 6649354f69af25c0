//! Finds how much of a local file's text was there when its source was added, so that those lines do not page.

use spoor_catalog::{CatalogError, Clue, FileEntry, Guard, Ledger};

use super::admit::Admitted;
use super::old_logs::OldLogs;

/// Only one stream may have each such text, since a log without times can say the same again.
pub(super) async fn note(
    ledger: &Ledger,
    old_logs: &OldLogs,
    file: &mut Admitted,
) -> Result<(), CatalogError> {
    let Admitted { item, plan, replaces, folder: Some(folder), historical_bytes, .. } = file else {
        return Ok(());
    };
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
    let found = match logs.first() {
        None => None,
        Some(log) if item.historical => Some((log.clue(), 0)),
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
        if continued.is_none() {
            plan.clues.push(Clue { hash, guard: Guard::Any(0) });
        }
    }
    Ok(())
}
