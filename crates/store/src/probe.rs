//! Proves that a store honours conditional writes, on which every commit rests.

use futures::{TryFutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt, PutMode, UpdateVersion};

use crate::{RefusalKind, Retry, Store};

#[derive(Debug, thiserror::Error)]
pub enum ProbeError {
    #[error(
        "the store ignores `{0}` on writes, so two nodes could overwrite each other's commits; use another store for the index"
    )]
    Ignored(&'static str),
    #[error("cannot write to the index area: {0}")]
    Store(#[from] Error),
}

/// Uses one shared object that is never deleted, so any number of nodes may check at once.
pub async fn check_conditional_writes(store: &Store) -> Result<(), ProbeError> {
    let may_pass =
        |error: &ProbeError| matches!(error, ProbeError::Store(it) if RefusalKind::of(it).may_pass());
    Retry::BRIEFLY.run(|| probe(store), |error| may_pass(error).into()).await
}

async fn probe(store: &Store) -> Result<(), ProbeError> {
    let path = Path::from("cluster/probe");
    let content = "conditional writes are tested on this object\n";
    let version = match store.head(&path).await {
        Err(Error::NotFound { .. }) => store.put(&path, content.into()).await?.version,
        other => other?.version,
    };
    if version.is_some_and(|version| version != "null") {
        tracing::warn!(
            "the index's bucket keeps versions, so it keeps and charges for every merged segment and 86,400 catalog \
             heads a day; give it a lifecycle rule that expires noncurrent versions and delete markers"
        );
    }
    let must_refuse =
        async |mode: PutMode, header| match store.put_opts(&path, content.into(), mode.into()).await {
            Ok(_) => Err(ProbeError::Ignored(header)),
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        };
    let stale = UpdateVersion { e_tag: Some(format!("\"{:032x}\"", 0)), version: None };
    // Only a listing shows an account of Azure that is refused.
    let mut listing = store.list(Some(&"cluster".into()));
    tokio::try_join!(
        listing.try_next().err_into(),
        must_refuse(PutMode::Create, "If-None-Match"),
        must_refuse(PutMode::Update(stale), "If-Match")
    )?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;
    use crate::testing::{Faults, FaultyStore};

    #[tokio::test]
    async fn a_directory_passes_and_a_store_that_ignores_conditions_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let directory = crate::open(folder.path().to_str().unwrap()).unwrap();
        for _ in 0..2 {
            check_conditional_writes(&directory).await.unwrap();
        }
        let faults = Faults { ignores_conditions: true, ..Faults::default() };
        let careless: Store = Arc::new(FaultyStore::new(Arc::new(InMemory::new()), 1, faults));
        assert!(matches!(check_conditional_writes(&careless).await, Err(ProbeError::Ignored(_))));
    }
}
