//! Sends a destination the alerts that it is not sent unasked: historical ones, and those from before it was added.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use spoor_catalog::{Ledger, RegisterUpdate, SIXTH};

use super::cursor::Cursor;
use super::{Destination, Stored, registers, settings_register};
use crate::batch::{RuleKey, sections_of};
use crate::error::Result;
use crate::retention;
use crate::stored::Backend;

/// How many there are.
pub(crate) async fn replay(backend: &Backend, name: &str, rule: Option<&str>) -> Result<u64> {
    let (rule, mut found) = (rule.map(RuleKey::of), None);
    loop {
        let ledger = backend.catalog.confirmed_ledger().await?;
        let snapshot = ledger.snapshot();
        let Stored { mut destination, version, mut cursor, cursor_version } =
            Stored::current(&ledger, name).await?;
        let (backlog, settings) = (cursor.backlog(), destination.to_bytes());
        destination.replays.insert(rule, snapshot.alert_position());
        cursor.release(&destination);
        // Finding them takes long, and delivery may save its cursor every second.
        let basis = (settings, snapshot.register(retention::REGISTER).map(|it| it.version));
        let (_, earlier) = match found.take().filter(|(of, _)| *of == basis) {
            Some(known) => found.insert(known),
            None if backend.catalog.format() < SIXTH => found.insert((basis, Cursor::default())),
            None => found.insert((basis, earlier_alerts(&ledger, destination.clone(), rule).await?)),
        };
        destination.replays.extend(earlier.lanes.keys().map(|key| (Some(key.rule), destination.added_after)));
        cursor.lanes.extend(earlier.lanes.clone());
        let released = cursor.backlog() - backlog;
        let mut updates =
            vec![RegisterUpdate::set(settings_register(name), Some(version), destination.to_bytes())];
        if !earlier.lanes.is_empty() {
            updates.extend(registers::write(snapshot, name, Some(cursor_version), cursor));
            updates.push(retention::guard(snapshot)?);
        }
        if released == 0 || backend.transact(updates, Vec::new()).await?.is_some() {
            return Ok(released);
        }
        if !earlier.lanes.is_empty() {
            Stored::ask_for_cursor(backend, name, cursor_version).await?;
        }
    }
}

/// The lanes of the live alerts from before it was added, as far as no replay has asked for them.
async fn earlier_alerts(
    ledger: &Ledger,
    mut destination: Destination,
    rule: Option<RuleKey>,
) -> Result<Cursor> {
    let (mut cursor, asked) = (Cursor::default(), BTreeSet::from_iter(destination.replays.keys().copied()));
    let mut batches = ledger.alert_batches(0).take(destination.added_after as usize);
    while let Some(batch) = batches.try_next().await? {
        for section in sections_of(&batch)? {
            let (label, key) = (section.label, Some(section.label.rule.earlier()));
            if !label.historical && rule.is_none_or(|it| it == label.rule) && !asked.contains(&key) {
                destination.replays.insert(key, destination.added_after);
                cursor.admit(&section, &destination);
            }
        }
    }
    Ok(cursor)
}
