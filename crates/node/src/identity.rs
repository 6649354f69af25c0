//! The secret that makes a process a node of this cluster. It lives in the index area.

use anyhow::{Context, Result};
use object_store::{Error, PutMode};
use spoor_net::Authority;
use spoor_store::{ReadError, Reader, Store, object_path};

const KEY: &str = "cluster/authority.pem";
const CREATE_ATTEMPTS: usize = 5;

/// Of nodes that start together, one creates the key and all read that one.
pub(crate) async fn join(store: &Store) -> Result<Authority> {
    let mut failure = None;
    for _ in 0..CREATE_ATTEMPTS {
        if let Some(authority) = read(store).await? {
            return Ok(authority);
        }
        let created = store
            .put_opts(&object_path(KEY), Authority::generate_key()?.into(), PutMode::Create.into())
            .await;
        failure = created.err().filter(|error| !matches!(error, Error::AlreadyExists { .. }));
    }
    read(store).await?.with_context(|| format!("cannot create {KEY}: {failure:?}"))
}

async fn read(store: &Store) -> Result<Option<Authority>> {
    match Reader::from(store.clone()).whole(&object_path(KEY)).await {
        Ok(pem) => Ok(Some(Authority::from_key(std::str::from_utf8(&pem)?)?)),
        Err(ReadError::Missing) => Ok(None),
        Err(error) => Err(error).context("cannot read the index area"),
    }
}

/// The certificate, in PEM, that clients must trust to use HTTPS with the nodes' own certificates.
pub async fn authority_certificate(store: &Store) -> Result<String> {
    Ok(read(store).await?.context("no node has used this index yet")?.certificate_pem())
}
