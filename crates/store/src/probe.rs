//! Proves that a store honours conditional writes, on which every commit rests.

use object_store::path::Path;
use object_store::{Error, ObjectStoreExt, PutMode, UpdateVersion};

use crate::Store;
use crate::reader::RETRY_PAUSES;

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
    let mut pauses = RETRY_PAUSES.into_iter();
    loop {
        match (probe(store).await, pauses.next()) {
            (Err(ProbeError::Store(Error::Generic { .. })), Some(pause)) => tokio::time::sleep(pause).await,
            (result, _) => return result,
        }
    }
}

async fn probe(store: &Store) -> Result<(), ProbeError> {
    let path = Path::from("cluster/probe");
    let content = "conditional writes are tested on this object\n";
    match store.head(&path).await {
        Err(Error::NotFound { .. }) => drop(store.put(&path, content.into()).await?),
        other => drop(other?),
    }
    let must_refuse =
        async |mode: PutMode, header| match store.put_opts(&path, content.into(), mode.into()).await {
            Ok(_) => Err(ProbeError::Ignored(header)),
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        };
    let stale = UpdateVersion { e_tag: Some(format!("\"{:032x}\"", 0)), version: None };
    tokio::try_join!(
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
