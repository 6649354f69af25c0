//! The searches that a team keeps by name, each in a register. One runs with the rights of whoever runs it.

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use spoor_catalog::{Catalog, Command, RegisterUpdate, Snapshot};
use spoor_model::{Seq, SourceId};

use crate::access::{Caller, Role, require_sixth_format};
use crate::error::ApiError;

const PREFIX: &str = "searches/";
/// Every node keeps them all in its snapshot.
const SEARCHES_MAX: usize = 2_000;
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
}

impl Kept {
    /// What is sought in other sources tells of them.
    fn is_shown_to(&self, caller: &Caller, snapshot: &Snapshot) -> bool {
        let is_same =
            |name| snapshot.source_named(name).is_some_and(|it| Some(it.source.id) <= self.newest_source);
        let (sources, is_limited) = (&self.search.sources, caller.sources.is_some());
        let reads_all = caller.check_sources(sources).is_ok()
            && !(is_limited
                && (sources.is_empty() || !sources.iter().all(|it| it.contains('*') || is_same(it))));
        reads_all || self.identity == caller.identity()
    }
}

/// The saved searches as handlers get them.
pub(crate) struct SavedSearches(Catalog);

impl SavedSearches {
    pub fn of(catalog: Catalog) -> Self {
        Self(catalog)
    }

    pub async fn list(&self, caller: &Caller) -> Result<Vec<SavedSearch>, ApiError> {
        let snapshot = self.0.confirmed().await?;
        let all =
            snapshot.registers(PREFIX).filter_map(|(_, it)| serde_json::from_slice::<Kept>(&it.value).ok());
        Ok(all.filter(|it| it.is_shown_to(caller, &snapshot)).map(|it| it.search).collect())
    }

    /// It takes the place of any of its name that the caller may change.
    pub async fn save(&self, caller: &Caller, search: SavedSearch) -> Result<(), ApiError> {
        let snapshot = self.0.confirmed().await?;
        require_sixth_format(&self.0, "a saved search")?;
        let mut newest_source = None;
        for name in search.sources.iter().filter(|name| !name.contains('*')) {
            newest_source = newest_source.max(Some(caller.source_named(&snapshot, name)?.source.id));
        }
        let version = version_to_change(&snapshot, caller, &search.name)?;
        if version.is_none() && snapshot.registers(PREFIX).count() >= SEARCHES_MAX {
            return Err(ApiError::invalid(format!("up to {SEARCHES_MAX} searches can be saved")));
        }
        let register = format!("{PREFIX}{}", search.name);
        let kept = Kept { search, identity: caller.identity(), newest_source };
        let value = serde_json::to_vec(&kept).expect("a search has only string keys");
        self.commit(RegisterUpdate::set(register, version, value)).await
    }

    pub async fn remove(&self, caller: &Caller, name: &str) -> Result<(), ApiError> {
        let version = version_to_change(&*self.0.confirmed().await?, caller, name)?;
        let version = version.ok_or_else(|| ApiError::no_such("saved search", name))?;
        self.commit(RegisterUpdate::delete(format!("{PREFIX}{name}"), version)).await
    }

    async fn commit(&self, update: RegisterUpdate) -> Result<(), ApiError> {
        self.0.commit(Command::Transact { registers: vec![update], alerts: Vec::new() }).await?;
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

/// Its register's version, unless the search is someone else's.
fn version_to_change(snapshot: &Snapshot, caller: &Caller, name: &str) -> Result<Option<Seq>, ApiError> {
    let Some(register) = snapshot.register(&format!("{PREFIX}{name}")) else { return Ok(None) };
    let is_own =
        serde_json::from_slice(&register.value).is_ok_and(|it: Kept| it.identity == caller.identity());
    if !is_own && caller.role != Role::Admin {
        return Err(ApiError::new(StatusCode::CONFLICT, format!("the search `{name}` is someone else's")));
    }
    Ok(Some(register.version))
}
