//! Keeps the rules readable. Nothing can be indexed without them, and no log file can bring them back.
//!
//! The register names two copies. Its value is empty, or else says why neither can be read.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use spoor_catalog::{Register, RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::{ObjectId, ObjectKind, Seq};
use tokio::time::{Instant, sleep};

use super::{REGISTER, RuleBook};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute};

const COPIES: usize = 2;
const CHECK_INTERVAL: Duration = Duration::from_secs(60);
const ROUND: Duration = Duration::from_secs(2);

/// The register's new version and the first copy. `None` if someone else changed it first, or one of the `others`.
pub(super) async fn write(
    backend: &Backend,
    bytes: Bytes,
    expected: Option<Seq>,
    others: Vec<RegisterUpdate>,
) -> Result<Option<(Seq, ObjectId)>> {
    let blobs = [(); COPIES].map(|()| backend.new_object());
    try_join_all(blobs.map(|blob| backend.upload(ObjectKind::Blob, blob, bytes.clone()))).await?;
    Ok(set(backend, expected, Bytes::new(), blobs.into(), others).await?.map(|version| (version, blobs[0])))
}

async fn set(
    backend: &Backend,
    expected: Option<Seq>,
    value: Bytes,
    blobs: Vec<ObjectId>,
    mut registers: Vec<RegisterUpdate>,
) -> Result<Option<Seq>> {
    let change = RegisterChange::Set { value, blobs };
    registers.push(RegisterUpdate { name: REGISTER.to_owned(), expected, change });
    backend.transact(registers, Vec::new()).await
}

/// The first sound copy.
pub(super) async fn read(backend: &Backend, register: &Register) -> Result<Bytes> {
    let mut failures = Vec::new();
    for blob in &register.blobs {
        match read_one(backend, *blob).await {
            Ok(bytes) => return Ok(bytes),
            Err(error) => failures.push(error),
        }
    }
    let cause = |error| if let AlertsError::Damaged(cause) = error { Ok(cause) } else { Err(error) };
    let causes: Vec<String> = failures.into_iter().map(cause).collect::<Result<_>>()?;
    Err(AlertsError::RulesLost(causes.join("; ")))
}

async fn read_one(backend: &Backend, blob: ObjectId) -> Result<Bytes> {
    let bytes = backend.read_once(ObjectKind::Blob, blob, None).await?;
    match zstd::decode_all(&bytes[..]) {
        Ok(text) if !text.is_empty() => Ok(bytes),
        _ => Err(AlertsError::Damaged(format!("{} is corrupt", blob.key(ObjectKind::Blob)))),
    }
}

/// What a node found when it last could not read the rules.
pub(crate) fn loss(snapshot: &Snapshot) -> Option<AlertsError> {
    let cause = &snapshot.register(REGISTER)?.value;
    (!cause.is_empty()).then(|| AlertsError::RulesLost(String::from_utf8_lossy(cause).into_owned()))
}

impl RuleBook {
    /// One node checks the copies. If it can neither read nor remember the rules, all that remember them try.
    pub(crate) async fn keep_sound(&self) {
        let (catalog, mut check_at) = (&self.0.backend.catalog, Instant::now());
        loop {
            sleep(ROUND).await;
            let snapshot = catalog.latest();
            let Some(register) = snapshot.register(REGISTER) else { continue };
            let is_due = match loss(&snapshot) {
                Some(_) => self.0.newest.lock().await.is_of(register) || catalog.owns(REGISTER),
                None => Instant::now() >= check_at && catalog.owns(REGISTER),
            };
            if is_due {
                check_at = Instant::now() + CHECK_INTERVAL;
                if let Err(error) = self.mend(&snapshot, register).await {
                    tracing::warn!(%error, "cannot check the stored rules");
                }
            }
        }
    }

    async fn mend(&self, snapshot: &Snapshot, register: &Register) -> Result<()> {
        let (backend, version) = (&self.0.backend, Some(register.version));
        let copies = join_all(register.blobs.iter().map(|blob| read_one(backend, *blob))).await;
        let not_damaged = copies.iter().filter(|copy| !matches!(copy, Err(AlertsError::Damaged(_)))).count();
        // Also when all is well, so that this node can write the rules again should both copies go.
        match self.edition(snapshot).await {
            Ok(_) if not_damaged == COPIES && register.value.is_empty() => Ok(()),
            Ok((_, edition)) => {
                tracing::info!(sound_copies = not_damaged, "storing the rules again");
                write(backend, compute(move || edition.to_bytes().into()).await?, version, Vec::new())
                    .await
                    .map(drop)
            }
            Err(AlertsError::RulesLost(cause)) if register.value.is_empty() => {
                tracing::error!(cause, "the saved rules cannot be read, so indexing waits");
                set(backend, version, cause.into(), register.blobs.clone(), Vec::new()).await.map(drop)
            }
            Err(AlertsError::RulesLost(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
