//! Backs up the [loose objects](crate::listing::loose_objects) of an index.
//!
//! Traces and rule texts are many and never change, so each is copied under its own key. Nodes can then read it from the
//! backup while a restore runs. Any other version of an object gets a key of its own, so that it overwrites no copy.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use spoor_model::Environment;
use spoor_store::{Path, object_key};

use crate::Error;
use crate::copier::{Copier, OBJECTS_AT_ONCE};
use crate::listing::{LOOSE, is_lasting};
use crate::manifest::LooseObject;

pub(crate) struct LooseCopier<'a> {
    pub copier: &'a Copier,
    pub environment: &'a Environment,
    /// The last backup's, by their keys in the index.
    pub known: &'a BTreeMap<String, LooseObject>,
    /// What the backup's place has.
    pub held: &'a BTreeSet<Path>,
    /// Those of them that are not known to be as the last backup left them.
    pub doubted: &'a BTreeSet<Path>,
}

impl LooseCopier<'_> {
    pub async fn copy_all(&self, objects: Vec<ObjectMeta>) -> Result<BTreeMap<String, LooseObject>, Error> {
        let copies = stream::iter(objects).map(|object| self.copy(object)).buffer_unordered(OBJECTS_AT_ONCE);
        copies.try_filter_map(|copy| std::future::ready(Ok(copy))).try_collect().await
    }

    /// `None` if it has gone.
    async fn copy(&self, object: ObjectMeta) -> Result<Option<(String, LooseObject)>, Error> {
        let (name, origin, etag) = (object_key(&object.location), object.location, object.e_tag);
        let is_current = |copy: &&LooseObject| {
            let key = copy.key.as_str().into();
            etag.is_some() && copy.etag == etag && self.held.contains(&key) && !self.doubted.contains(&key)
        };
        let key = if is_lasting(&name) && !self.held.contains(&origin) {
            name.clone()
        } else if let Some(copy) = self.known.get(&name).filter(is_current) {
            return Ok(Some((name, copy.clone())));
        } else if is_lasting(&name) && self.copier.has_equal_copy(&origin).await? {
            return Ok(Some((name.clone(), LooseObject { etag, key: name })));
        } else {
            format!("{LOOSE}/{:016x}", self.environment.random())
        };
        let is_copied = self.copier.copy_listed(&origin, &key.as_str().into()).await?;
        Ok(is_copied.then_some((name, LooseObject { etag, key })))
    }
}
