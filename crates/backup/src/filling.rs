//! The last step of a restore: copying and checking all that the new catalog names, while nodes run on it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Bound::Unbounded;

use futures::TryStreamExt;
use object_store::ObjectMeta;
use spoor_catalog::{Ledger, Snapshot};
use spoor_model::{Environment, ObjectId, ObjectKind};
use spoor_store::{Path, Store};

use crate::Error;
use crate::checker::{Checker, Checks, Item};
use crate::copier::{Copier, Counter};
use crate::deletion::delete;
use crate::holds::Holder;
use crate::listing::audit_folder_and_key;
use crate::listing::{AUDIT, is_as_long, list_replaced};
use crate::restoring::MARKER;

const BATCHES_PER_STEP: usize = 2_048;

/// An index that has its catalog, and still reads from the backup.
pub struct Filling {
    pub(crate) index: Store,
    pub(crate) counter: Counter,
    pub(crate) copier: Copier,
    /// What the backup has under the keys that the index needs, but for alerts and audit records.
    pub(crate) objects: Vec<ObjectMeta>,
    pub(crate) holder: Holder,
    /// The backup's.
    pub(crate) ledger: Ledger,
    /// What the backup was known to lack.
    pub(crate) missing: BTreeSet<String>,
    pub(crate) checks: Option<Checks>,
}

impl Filling {
    pub fn counter(&self) -> Counter {
        self.counter.clone()
    }

    /// As the backup has it.
    pub fn snapshot(&self) -> &Snapshot {
        self.ledger.snapshot()
    }

    /// Keeps later backups from deleting what is to be copied, even while the restore is interrupted. It is the only write to
    /// the backup's place, and the restore can do without it. Gives why it was not made.
    pub async fn hold(&self, environment: &Environment) -> Option<Error> {
        self.holder.hold(environment).await.err()
    }

    /// Has blobs and alerts checked too.
    pub fn checking(self, checks: Checks) -> Self {
        Self { checks: Some(checks), ..self }
    }

    /// Once it returns, the index needs nothing of the backup. Gives the keys of what is missing or corrupt in both. What
    /// nodes have meanwhile deleted and this brings back, they delete again.
    pub async fn finish(self) -> Result<BTreeSet<String>, Error> {
        self.holder.during(self.copy_everything()).await
    }

    async fn copy_everything(&self) -> Result<BTreeSet<String>, Error> {
        let mut lacking = self.copy_named().await?;
        lacking.extend(self.copy_alerts().await?);
        lacking.extend(self.copy_audit().await?);
        self.ledger.check().await?;
        delete(&self.index, &[MARKER.into()]).await?;
        Ok(lacking.iter().map(Path::to_string).chain(self.missing.clone()).collect())
    }

    async fn copy_named(&self) -> Result<Vec<Path>, Error> {
        let held = list_replaced(&self.index).await?;
        // The last keys come first, and so segments before the ledger.
        if let Some(key) = self.copier.copy_lacking(&self.objects, &held, is_as_long).await?.first() {
            return Err(Error::Refused(format!("{key} has left the backup, which later ones have replaced")));
        }
        let (snapshot, copied) =
            (self.snapshot(), HashSet::<_>::from_iter(self.objects.iter().map(|it| &it.location)));
        let segments =
            snapshot.segments().filter(|it| !it.is_lost()).map(|it| Item::Segment(it.meta.clone()));
        let mut items = Vec::from_iter(segments.chain(Item::blobs(snapshot, snapshot.vital_blobs())));
        items.retain(|item| item.keys().iter().all(|key| copied.contains(key)));
        self.mend(items).await
    }

    /// The ledger has the last word on which there are, since a listing may leave some out.
    async fn copy_alerts(&self) -> Result<Vec<Path>, Error> {
        let (mut listed, mut lacking) = (HashSet::<ObjectId>::new(), Vec::new());
        self.mirror(ObjectKind::Alerts.folder(), |key| listed.extend(ObjectId::from_key(key.as_ref())))
            .await?;
        let mut steps = self.ledger.alert_batches(0).try_chunks(BATCHES_PER_STEP);
        while let Some(batches) = steps.try_next().await.map_err(|failed| failed.1)? {
            let live = batches.iter().filter(|it| !it.is_expired());
            let mut items = Vec::from_iter(live.map(|it| Item::Alerts(it.meta.object)));
            let unlisted =
                items.iter().filter(|it| !listed.contains(&it.id())).flat_map(Item::keys).collect();
            let missing = self.copier.copy_all(unlisted).await?;
            items.retain(|item| !missing.contains(&item.keys()[0]));
            lacking.extend(missing);
            lacking.extend(self.mend(items).await?);
        }
        Ok(lacking)
    }

    /// Likewise.
    async fn copy_audit(&self) -> Result<Vec<Path>, Error> {
        let (mut listed, mut unlisted) = (HashSet::new(), Vec::new());
        self.mirror(AUDIT, |key| _ = listed.insert(key.clone())).await?;
        let Some(audit) = self.snapshot().sources().find(|it| it.source.is_internal()) else {
            return Ok(unlisted);
        };
        let mut entries = self.ledger.files(audit.source.id, (Unbounded, Unbounded));
        while let Some(entry) = entries.try_next().await? {
            let (_, key) = audit_folder_and_key(&entry);
            unlisted.extend((!entry.facts.gone && !listed.contains(&key)).then_some(key));
        }
        self.copier.copy_all(unlisted).await
    }

    async fn mirror(&self, folder: &str, note: impl FnMut(&Path)) -> Result<(), Error> {
        self.copier.mirror_tree(folder, &folder.into(), &BTreeMap::new(), is_as_long, note).await
    }

    async fn mend(&self, items: Vec<Item>) -> Result<Vec<Path>, Error> {
        let unsound = Checker { copier: &self.copier, checks: self.checks }.mend(items).await?;
        Ok(unsound.iter().flat_map(Item::keys).collect())
    }
}
