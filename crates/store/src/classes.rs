//! Storage classes: moving an object to a cheaper one under its own name, so that no reader notices.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStoreExt, Result};
use spoor_model::Access;

use crate::queue::Rank;
use crate::traffic::{Held, Traffic, persist};
use crate::{Cloud, Location, OpenError, Provider, Refusal, RefusalKind, Retry, Store, put_immutable};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StorageClass {
    pub name: &'static str,
    /// An object that leaves sooner is charged for this long all the same.
    pub least_time: Duration,
}

impl StorageClass {
    pub const fn new(name: &'static str, least_days: u64) -> Self {
        Self { name, least_time: Duration::from_hours(24 * least_days) }
    }
}

/// Those of one index area. Paths are relative to it.
#[async_trait]
pub trait StorageClasses: Debug + Send + Sync {
    /// The classes that can be read at once, from the usual one to the coldest.
    fn all(&self) -> &'static [StorageClass];

    async fn class_of(&self, path: &Path) -> Result<String>;

    /// One request, which may have its effect although it fails. Use [`move_to_class`].
    async fn request_move(&self, path: &Path, class: &'static str) -> Result<()>;
}

impl Cloud {
    /// `None` for a store that has none. It makes no request.
    pub fn storage_classes(
        self: &Arc<Self>,
        url: &str,
    ) -> Result<Option<Arc<dyn StorageClasses>>, OpenError> {
        let Location::Bucket { provider, bucket, prefix } = Location::of_index(url)? else { return Ok(None) };
        let folder = if prefix.is_empty() { prefix } else { prefix + "/" };
        Ok(match provider {
            Provider::Aws => Some(Arc::new(self.s3_classes(&bucket, folder)?)),
            Provider::Azure => Some(Arc::new(self.container(&bucket, &Access::default())?.tiers(folder))),
            Provider::Google => None,
        })
    }
}

/// Asks before each try, since a second move would be charged as a read and an early deletion. It is done only
/// once the store shows the class.
pub async fn move_to_class(
    store: &Store,
    classes: &dyn StorageClasses,
    path: &Path,
    class: &'static str,
) -> Result<()> {
    let attempt = || async {
        if classes.class_of(path).await? == class {
            return Ok(());
        }
        classes.request_move(path, class).await?;
        match classes.class_of(path).await? {
            shown if shown == class => Ok(()),
            shown => {
                Err(Refusal::lasting(format!("the store keeps {path} in {shown}, though asked for {class}"))
                    .into())
            }
        }
    };
    persist(Traffic::of(store).writes(), Rank::OUTSIDE_HUNTS, &Held::default(), attempt).await
}

/// Tries a move on a new object at `scratch`. A server that knows no copying would take S3's request for an upload
/// of nothing, so no object of the index may be the first.
pub async fn check_moves(
    store: &Store,
    classes: &dyn StorageClasses,
    scratch: &Path,
    class: &'static str,
) -> Result<()> {
    const CONTENT: Bytes = Bytes::from_static(b"a trial of a storage class");
    put_immutable(store, scratch, CONTENT).await?;
    let read = || async { store.get(scratch).await?.bytes().await };
    let trial = async {
        let (first, usual) = (classes.class_of(scratch).await?, classes.all()[0].name);
        if first != usual {
            return Err(Refusal::lasting(format!(
                "the store puts new objects in {first}, which charges for a month or more of each, though most are \
                 merged away in minutes. Make {usual} its default"
            ))
            .into());
        }
        move_to_class(store, classes, scratch, class).await?;
        Retry::BRIEFLY.run(read, |error| RefusalKind::of(error).may_pass().into()).await
    };
    let left = trial.await;
    // The caller chooses a name that is collected if this fails.
    let _ = store.delete(scratch).await;
    if left? != CONTENT {
        return Err(Refusal::lasting(format!(
            "the store changed an object's bytes as it moved it to {class}"
        ))
        .into());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use object_store::memory::InMemory;

    use super::*;

    #[derive(Debug, PartialEq)]
    enum Flaw {
        LosesReplies,
        IgnoresTheClass,
        EmptiesTheObject,
        StartsCold,
    }

    #[derive(Debug)]
    struct Flawed {
        store: Store,
        flaw: Flaw,
        moves: AtomicUsize,
    }

    #[async_trait]
    impl StorageClasses for Flawed {
        fn all(&self) -> &'static [StorageClass] {
            const { &[StorageClass::new("hot", 0), StorageClass::new("cold", 30)] }
        }

        async fn class_of(&self, _: &Path) -> Result<String> {
            let has_moved = self.moves.load(SeqCst) > 0 && self.flaw != Flaw::IgnoresTheClass;
            Ok(self.all()[usize::from(has_moved || self.flaw == Flaw::StartsCold)].name.into())
        }

        async fn request_move(&self, path: &Path, _: &'static str) -> Result<()> {
            self.moves.fetch_add(1, SeqCst);
            match self.flaw {
                Flaw::LosesReplies => Err(Refusal::passing("lost").into()),
                Flaw::IgnoresTheClass | Flaw::StartsCold => Ok(()),
                Flaw::EmptiesTheObject => self.store.put(path, "".into()).await.map(drop),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_trial_finds_a_store_that_cannot_move_and_a_lost_reply_causes_no_second_move() {
        for (flaw, refusal) in [
            (Flaw::LosesReplies, None),
            (Flaw::IgnoresTheClass, Some("keeps a in hot")),
            (Flaw::EmptiesTheObject, Some("changed an object's bytes")),
            (Flaw::StartsCold, Some("Make hot its default")),
        ] {
            let classes = Flawed { store: Arc::new(InMemory::new()), flaw, moves: 0.into() };
            let said = check_moves(&classes.store, &classes, &"a".into(), "cold")
                .await
                .err()
                .map(|it| it.to_string());
            assert_eq!(said.is_some(), refusal.is_some(), "{said:?}");
            assert!(said.unwrap_or_default().contains(refusal.unwrap_or_default()));
            assert_eq!(classes.moves.load(SeqCst), usize::from(classes.flaw != Flaw::StartsCold));
            assert!(classes.store.head(&"a".into()).await.is_err());
        }
    }
}
