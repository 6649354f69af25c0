//! The searches that a team keeps by name, each in a register. One runs with the rights of whoever runs it.
//!
//! A name is taken only for those who see its search, so several searches may have one.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use spoor_catalog::{Catalog, Command, RegisterUpdate, Snapshot};
use spoor_model::{Seq, SourceId};
use xxhash_rust::xxh3::xxh3_64;

use crate::access::{Caller, Role, require_sixth_format};
use crate::error::ApiError;

const PREFIX: &str = "searches/";
/// Every node keeps them all in its snapshot.
const SEARCHES_MAX: usize = 2_000;
/// So that nobody can leave the others no room.
const OF_A_USER_MAX: usize = SEARCHES_MAX / 4 * 3;
const BYTES_MAX: usize = 4 << 10;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SavedSearch {
    pub name: String,
    pub query: String,
    /// None for all time.
    pub since_seconds: Option<u32>,
    /// Names and patterns. None for all.
    #[serde(default)]
    pub sources: Vec<String>,
    /// The node sets it.
    #[serde(default)]
    pub owner: String,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    search: SavedSearch,
    /// The owner's [`Caller::identity`].
    identity: String,
    /// Of those that it names. A later source with one of their names is another.
    newest_source: Option<SourceId>,
    /// The commit before its first saving, so that no later search takes its name from those who run it.
    #[serde(default)]
    saved_after: Seq,
}

/// A search as one caller sees it.
struct Shown {
    kept: Kept,
    register: String,
    version: Seq,
}

impl Kept {
    /// No other search has it, and none can be saved under it.
    fn full_name(&self) -> String {
        format!("{}~{:016x}", self.search.name, xxh3_64(self.identity.as_bytes()))
    }

    /// What is sought in other sources tells of them.
    fn is_shown_to(&self, caller: &Caller, snapshot: &Snapshot) -> bool {
        let is_same =
            |name| snapshot.source_named(name).is_some_and(|it| Some(it.source.id) <= self.newest_source);
        let (sources, is_limited) = (&self.search.sources, caller.sources.is_some());
        let reads_all = caller.check_sources(sources).is_ok()
            && !(is_limited
                && (sources.is_empty() || !sources.iter().all(|it| it.contains('*') || is_same(it))));
        reads_all || caller.is(&self.identity)
    }
}

/// The saved searches as handlers get them.
pub(crate) struct SavedSearches(Catalog);

impl SavedSearches {
    pub fn of(catalog: Catalog) -> Self {
        Self(catalog)
    }

    pub async fn list(&self, caller: &Caller) -> Result<Vec<SavedSearch>, ApiError> {
        let all = shown_to(caller, &*self.0.confirmed().await?).into_iter();
        Ok(all.map(|(name, it)| SavedSearch { name, ..it.kept.search }).collect())
    }

    /// It takes the place of any of its name that the caller may change.
    pub async fn save(&self, caller: &Caller, search: SavedSearch) -> Result<(), ApiError> {
        let snapshot = self.0.confirmed().await?;
        require_sixth_format(&self.0, "a saved search")?;
        let mut newest_source = None;
        for name in search.sources.iter().filter(|name| !name.contains('*')) {
            newest_source = newest_source.max(Some(caller.source_named(&snapshot, name)?.source.id));
        }
        let earlier = to_change(&snapshot, caller, &search.name)?;
        if earlier.is_none() && snapshot.registers(PREFIX).count() >= SEARCHES_MAX {
            return Err(ApiError::invalid(format!("up to {SEARCHES_MAX} searches can be saved")));
        }
        let own = || shown_to(caller, &snapshot).values().filter(|it| caller.is(&it.kept.identity)).count();
        if earlier.is_none() && own() >= OF_A_USER_MAX {
            return Err(ApiError::invalid(format!("one user can save up to {OF_A_USER_MAX} searches")));
        }
        let saved_after = earlier.as_ref().map_or(snapshot.seq(), |it| it.kept.saved_after);
        let kept = Kept { search, identity: caller.identity(), newest_source, saved_after };
        let register = format!("{PREFIX}{}", kept.full_name());
        let (version, others) = match earlier {
            Some(own) if own.register == register => (Some(own.version), None),
            other => (None, other.map(|it| RegisterUpdate::delete(it.register, it.version))),
        };
        let value = serde_json::to_vec(&kept).expect("a search has only string keys");
        self.commit(others.into_iter().chain([RegisterUpdate::set(register, version, value)]).collect()).await
    }

    pub async fn remove(&self, caller: &Caller, name: &str) -> Result<(), ApiError> {
        let search = to_change(&*self.0.confirmed().await?, caller, name)?;
        let Shown { register, version, .. } =
            search.ok_or_else(|| ApiError::no_such("saved search", name))?;
        self.commit(vec![RegisterUpdate::delete(register, version)]).await
    }

    async fn commit(&self, registers: Vec<RegisterUpdate>) -> Result<(), ApiError> {
        self.0.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
        Ok(())
    }
}

impl SavedSearch {
    pub fn check_size(&self) -> Result<(), ApiError> {
        match serde_json::to_vec(self).map_err(ApiError::invalid)?.len() {
            ..=BYTES_MAX => Ok(()),
            _ => Err(ApiError::invalid(format!("a saved search holds up to {BYTES_MAX} bytes"))),
        }
    }
}

/// By the names that the caller knows them by. Of several with one name, the caller's own has it, or else the oldest.
fn shown_to(caller: &Caller, snapshot: &Snapshot) -> BTreeMap<String, Shown> {
    let all = snapshot.registers(PREFIX).filter_map(|(register, it)| {
        let kept: Kept = serde_json::from_slice(&it.value).ok()?;
        kept.is_shown_to(caller, snapshot).then(|| Shown {
            kept,
            register: register.into(),
            version: it.version,
        })
    });
    let (mut all, identity, mut by_name) = (Vec::from_iter(all), caller.identity(), BTreeMap::new());
    all.sort_by_key(|it| (it.kept.identity != identity, !caller.is(&it.kept.identity), it.kept.saved_after));
    for shown in all {
        let name = &shown.kept.search.name;
        by_name.insert(if by_name.contains_key(name) { shown.kept.full_name() } else { name.clone() }, shown);
    }
    by_name
}

/// The one that the caller knows by this name, unless it is someone else's.
fn to_change(snapshot: &Snapshot, caller: &Caller, name: &str) -> Result<Option<Shown>, ApiError> {
    let search = shown_to(caller, snapshot).remove(name);
    if caller.role != Role::Admin && search.as_ref().is_some_and(|it| !caller.is(&it.kept.identity)) {
        return Err(ApiError::new(StatusCode::CONFLICT, format!("the search `{name}` is someone else's")));
    }
    Ok(search)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use spoor_catalog::{ClusterClock, Member};
    use spoor_model::Environment;
    use spoor_net::Services;
    use spoor_net::memory::Network;

    use super::*;
    use crate::access::Person;
    use crate::jobs::Jobs;

    async fn catalog() -> Catalog {
        let (services, store) = (Services::default(), Arc::new(object_store::memory::InMemory::new()));
        let (transport, me) = (Network::default().join("a", services.clone()), Member::new("a", 1));
        Catalog::start(store, transport, &services, me, Environment::system(), Default::default())
            .await
            .unwrap()
    }

    fn person(subject: &str, address: &str) -> Caller {
        let (name, issuer, subject) = (address.into(), "https://id.example".into(), subject.into());
        Caller::signing_on(
            Person { name, issuer, subject, other_names: [].into() },
            ([127, 0, 0, 1], 1).into(),
        )
    }

    fn search(name: &str) -> SavedSearch {
        SavedSearch {
            name: name.into(),
            query: "a".into(),
            since_seconds: None,
            sources: vec![],
            owner: "".into(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn searches_follow_their_person_and_not_their_address() {
        let (catalog, system) = (catalog().await, Environment::system());
        let jobs = Jobs::new(catalog.clone(), ClusterClock::new(system.clone(), || None), system);
        let (saved, before) = (SavedSearches::of(catalog.clone()), person("7", "vale@example.com"));
        saved.save(&before, search("mine")).await.unwrap();
        jobs.add(&before, Default::default()).await.unwrap();
        let (after, heir) = (person("7", "moor@example.com"), person("8", "vale@example.com"));
        for (caller, own) in [(&heir, 0), (&after, 1)] {
            assert_eq!(
                (saved.list(caller).await.unwrap().len(), jobs.list(caller).await.unwrap().len()),
                (own, own)
            );
        }
        saved.save(&after, search("mine")).await.unwrap();
        assert_eq!(catalog.latest().registers(PREFIX).count(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn one_user_leaves_room_for_the_others() {
        let (saved, greedy) = (SavedSearches::of(catalog().await), person("7", "a@example.com"));
        let register = |number: usize| {
            let (search, identity) = (search(&number.to_string()), greedy.identity());
            let kept = Kept { search, identity, newest_source: None, saved_after: 0 };
            RegisterUpdate::set(
                format!("{PREFIX}{}", kept.full_name()),
                None,
                serde_json::to_vec(&kept).unwrap(),
            )
        };
        saved.commit((0..OF_A_USER_MAX).map(register).collect()).await.unwrap();
        assert!(saved.save(&greedy, search("more")).await.is_err());
        saved.save(&greedy, search("0")).await.unwrap();
        saved.save(&person("8", "b@example.com"), search("more")).await.unwrap();
    }
}
