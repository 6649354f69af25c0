//! The secret that makes a process a node of this cluster. It lives in the index area, sealed with the cluster's key.

use anyhow::{Context, Result, bail};
use object_store::{Error, ObjectStoreExt, PutMode, UpdateVersion};
use serde::{Deserialize, Serialize};
use spoor_model::Environment;
use spoor_net::Authority;
use spoor_seal::ClusterKey;
use spoor_store::{Store, object_path};

const OBJECT: &str = "cluster/authority.json";
/// Where 0.1.0 and 0.2.0 kept it, in plain.
const PLAIN_OBJECT: &str = "cluster/authority.pem";
const ATTEMPTS: usize = 8;

/// What the operator gave a node.
#[derive(Clone, Default)]
pub struct Keys {
    pub current: Option<String>,
    /// The one before it, from which the index is to be moved on.
    pub old: Option<String>,
    /// The one that `spoor up` keeps on this machine. A node that has no other takes it if the index is sealed with it.
    pub local: Option<String>,
}

pub(crate) struct Identity {
    pub authority: Authority,
    pub key: ClusterKey,
    /// This node was the first to seal the index with that key.
    pub key_is_new: bool,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    certificate: String,
    /// In hexadecimal.
    sealed_key: String,
    /// Earlier certificates do not, and strict clients refuse them.
    #[serde(default)]
    states_key_usage: bool,
}

/// Of nodes that start together, one makes the authority and all read that one. One that was kept in plain or under
/// an old key may have been seen, so it is replaced and never used again.
pub(crate) async fn join(store: &Store, keys: &Keys, environment: &Environment) -> Result<Identity> {
    let key = match &keys.current {
        Some(current) => {
            ClusterKey::new(current, keys.old.as_deref()).context("cannot use SPOOR_CLUSTER_KEY")?
        }
        None => ClusterKey::default(),
    };
    let (mut failure, mut key_is_new) = (None, false);
    for _ in 0..ATTEMPTS {
        let mode = match read(store).await {
            Ok(Some((stored, version))) => {
                if let Some((pem, key)) = unseal(&stored, &key, keys)? {
                    // The key stays, so clients that trust the old certificate still can.
                    if !stored.states_key_usage
                        && let Err(error) =
                            write(store, &pem, &key, PutMode::Update(version), environment).await
                    {
                        failure = Some(error);
                        continue;
                    }
                    let authority = Authority::from_key(&pem)?;
                    return Ok(Identity { authority, key, key_is_new });
                }
                PutMode::Update(version)
            }
            Ok(None) => PutMode::Create,
            Err(error) => {
                failure = Some(error);
                continue;
            }
        };
        key_is_new = true;
        failure = replace(store, &key, mode, environment).await.err();
    }
    let failure = failure.unwrap_or_else(|| anyhow::anyhow!("other nodes keep sealing it with other keys"));
    Err(failure.context(format!("cannot keep {OBJECT} in the index area")))
}

/// The authority's key in PEM, and the key that opened it. `None` if it is outdated.
fn unseal(stored: &Stored, key: &ClusterKey, keys: &Keys) -> Result<Option<(String, ClusterKey)>> {
    let sealed = hex::decode(&stored.sealed_key).with_context(|| format!("{OBJECT} is damaged"))?;
    let open = |key: ClusterKey| Some((key.open(stored.certificate.as_bytes(), &sealed)?, key));
    let local = || ClusterKey::new(keys.local.as_deref().filter(|_| keys.current.is_none())?, None).ok();
    match open(key.clone()).or_else(|| open(local()?)) {
        Some((opened, _)) if opened.is_outdated => Ok(None),
        Some((opened, key)) => Ok(Some((std::str::from_utf8(&opened.plain)?.to_owned(), key))),
        None => bail!(
            "this index is sealed with {} key: set SPOOR_CLUSTER_KEY to the one that its nodes have had. \
             To change keys, stop every node and give that one as SPOOR_OLD_CLUSTER_KEY. If it is lost, see docs/access.md",
            if keys.current.is_some() { "another" } else { "a" },
        ),
    }
}

async fn replace(store: &Store, key: &ClusterKey, mode: PutMode, environment: &Environment) -> Result<()> {
    match store.delete(&object_path(PLAIN_OBJECT)).await {
        Ok(()) | Err(Error::NotFound { .. }) => {}
        Err(error) => return Err(error.into()),
    }
    write(store, &Authority::generate_key()?, key, mode, environment).await
}

async fn write(
    store: &Store,
    pem: &str,
    key: &ClusterKey,
    mode: PutMode,
    environment: &Environment,
) -> Result<()> {
    let certificate = Authority::from_key(pem)?.certificate_pem();
    let sealed_key = hex::encode(key.seal(certificate.as_bytes(), pem.as_bytes().to_vec(), environment));
    let stored = serde_json::to_vec(&Stored { certificate, sealed_key, states_key_usage: true })?;
    store.put_opts(&object_path(OBJECT), stored.into(), mode.into()).await?;
    Ok(())
}

async fn read(store: &Store) -> Result<Option<(Stored, UpdateVersion)>> {
    let object = match store.get(&object_path(OBJECT)).await {
        Err(Error::NotFound { .. }) => return Ok(None),
        other => other.context("cannot read the index area")?,
    };
    let version = UpdateVersion { e_tag: object.meta.e_tag.clone(), version: object.meta.version.clone() };
    let stored =
        serde_json::from_slice(&object.bytes().await?).with_context(|| format!("{OBJECT} is damaged"))?;
    Ok(Some((stored, version)))
}

/// The certificate, in PEM, that clients must trust to use HTTPS with the nodes' own certificates.
pub async fn authority_certificate(store: &Store) -> Result<String> {
    Ok(read(store).await?.context("no node of this version has used this index yet")?.0.certificate)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_earlier_certificate_is_issued_again_for_the_same_key() {
        let store: Store = std::sync::Arc::new(object_store::memory::InMemory::new());
        let (pem, environment) = (Authority::generate_key().unwrap(), Environment::system());
        let sealed = ClusterKey::default().seal(b"earlier", pem.clone().into(), &environment);
        let stored = serde_json::json!({ "certificate": "earlier", "sealed_key": hex::encode(sealed) });
        store.put(&object_path(OBJECT), stored.to_string().into()).await.unwrap();

        let joined = join(&store, &Keys::default(), &environment).await.unwrap();
        assert!(!joined.key_is_new);
        assert_eq!(joined.authority.shared_key("x"), Authority::from_key(&pem).unwrap().shared_key("x"));
        let certificate = authority_certificate(&store).await.unwrap();
        assert!(certificate.starts_with("-----BEGIN CERTIFICATE-----"));
        join(&store, &Keys::default(), &environment).await.unwrap();
        assert_eq!(authority_certificate(&store).await.unwrap(), certificate);
    }
}
