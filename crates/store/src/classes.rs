//! Storage classes: moving an object to a cheaper one under its own name, so that no reader notices.

use std::fmt::Debug;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt, Result};
use spoor_model::Access;

use crate::{Cloud, Location, OpenError, Provider, Refusal, RefusalKind, Retry, Store, put_immutable};

/// Those of one index area. Paths are relative to it.
#[async_trait]
pub trait StorageClasses: Debug + Send + Sync {
    /// The classes that can be read at once, the usual one first.
    fn names(&self) -> &'static [&'static str];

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
pub async fn move_to_class(classes: &dyn StorageClasses, path: &Path, class: &'static str) -> Result<()> {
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
    Retry::BRIEFLY.run(attempt, |error: &Error| RefusalKind::of(error).may_pass().into()).await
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
    let left = match move_to_class(classes, scratch, class).await {
        Ok(()) => Retry::BRIEFLY.run(read, |error| RefusalKind::of(error).may_pass().into()).await,
        Err(error) => Err(error),
    };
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
    }

    #[derive(Debug)]
    struct Flawed {
        store: Store,
        flaw: Flaw,
        moves: AtomicUsize,
    }

    #[async_trait]
    impl StorageClasses for Flawed {
        fn names(&self) -> &'static [&'static str] {
            &["hot", "cold"]
        }

        async fn class_of(&self, _: &Path) -> Result<String> {
            let has_moved = self.moves.load(SeqCst) > 0 && self.flaw != Flaw::IgnoresTheClass;
            Ok(self.names()[usize::from(has_moved)].into())
        }

        async fn request_move(&self, path: &Path, _: &'static str) -> Result<()> {
            self.moves.fetch_add(1, SeqCst);
            match self.flaw {
                Flaw::LosesReplies => Err(Refusal::passing("lost").into()),
                Flaw::IgnoresTheClass => Ok(()),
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
        ] {
            let classes = Flawed { store: Arc::new(InMemory::new()), flaw, moves: 0.into() };
            let said = check_moves(&classes.store, &classes, &"a".into(), "cold")
                .await
                .err()
                .map(|it| it.to_string());
            assert_eq!(said.is_some(), refusal.is_some(), "{said:?}");
            assert!(said.unwrap_or_default().contains(refusal.unwrap_or_default()));
            assert_eq!(classes.moves.load(SeqCst), 1);
            assert!(classes.store.head(&"a".into()).await.is_err());
        }
    }
}
