//! The duty of summing up each span once its last batch is recorded.

use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use spoor_catalog::{AlertPosition, Ledger, RegisterChange, RegisterUpdate, SIXTH};
use spoor_model::{ObjectId, ObjectKind};

use super::span::{LONG, PARTS, SHORT, Span, register_of};
use crate::batch::sections_of;
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, pack};

pub(crate) const DUTY: &str = "alert-spans";
const INTERVAL: Duration = Duration::from_secs(10);

pub(crate) async fn run(backend: &Backend) {
    loop {
        tokio::time::sleep(INTERVAL).await;
        let is_due = || backend.catalog.owns(DUTY) && backend.catalog.format() >= SIXTH;
        while is_due() && backend.catalog.do_round(DUTY, build_next(backend)).await == Some(true) {}
    }
}

/// False if no span is due. The newest go first, since listings start there.
pub(super) async fn build_next(backend: &Backend) -> Result<bool> {
    let ledger = backend.catalog.ledger();
    let end = ledger.snapshot().alert_position() + 1;
    for start in (0..end.div_ceil(LONG)).rev().map(|number| number * LONG) {
        let register = ledger.snapshot().register(&register_of(start));
        let mut blobs = register.map(|it| it.blobs.clone()).unwrap_or_default();
        let built = blobs.len() as u64;
        let span = if built == PARTS {
            let shorts = try_join_all((0..PARTS).map(|number| read(backend, &ledger, start, number))).await?;
            let mut long = Span::default();
            for (part, short) in shorts.iter().enumerate() {
                let Some(short) = short else { return Ok(false) };
                long.add_span(part, short);
            }
            long
        } else if built < PARTS && start + (built + 1) * SHORT <= end {
            short_span(&ledger, start + built * SHORT).await?
        } else {
            continue;
        };
        let blob = backend.new_object();
        backend.upload(ObjectKind::Blob, blob, pack(&(blob, span)).into()).await?;
        blobs.push(blob);
        let (expected, change) =
            (register.map(|it| it.version), RegisterChange::Set { value: Default::default(), blobs });
        backend
            .transact(vec![RegisterUpdate { name: register_of(start), expected, change }], Vec::new())
            .await?;
        return Ok(true);
    }
    Ok(false)
}

async fn short_span(ledger: &Ledger, start: AlertPosition) -> Result<Span> {
    // Positions count from 1.
    let first = start.max(1);
    let mut batches = ledger.alert_batches(first - 1).take((start + SHORT - first) as usize);
    let mut span = Span::default();
    while let Some(batch) = batches.try_next().await? {
        for section in sections_of(&batch)?.iter().filter(|section| section.label.alerts) {
            span.add(((batch.position - start) / PARTS) as usize, section.label.rule, batch.recorded_at);
        }
    }
    Ok(span)
}

/// The blob of this number in the position's register. None if it is not built yet, or is damaged and will be again.
pub(super) async fn read(
    backend: &Backend,
    ledger: &Ledger,
    position: AlertPosition,
    number: u64,
) -> Result<Option<Span>> {
    let name = register_of(position);
    let Some(register) = ledger.snapshot().register(&name) else { return Ok(None) };
    let Some(&blob) = register.blobs.get(number as usize) else { return Ok(None) };
    match backend.read_packed_once::<(ObjectId, Span)>(ObjectKind::Blob, blob, None).await {
        // It names itself, so that another object's bytes cannot pass for "no alert here".
        Ok((named, span)) if named == blob => Ok(Some(span)),
        Ok(_) | Err(AlertsError::Damaged(_)) => {
            tracing::warn!(%blob, "a summary of the recorded alerts is damaged, and will be made again");
            backend
                .transact(vec![RegisterUpdate::delete(name, register.version)], Vec::new())
                .await
                .map(|_| None)
        }
        Err(error) => Err(error),
    }
}
