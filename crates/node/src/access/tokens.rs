//! Tokens, kept in the catalog as hashes.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use spoor_catalog::{Catalog, Command, Proviso, RegisterUpdate, Snapshot};
use spoor_model::{Environment, Seq, Timestamp};

use crate::error::ApiError;

const PREFIX: &str = "tokens/";
const RANDOM_DIGITS: usize = 64;
/// The users that have no stored token, as the audit log names them.
const BOOTSTRAP: &str = "bootstrap";
const LOCAL: &str = "local";
const PATIENCE_WITH_STORE: Duration = Duration::from_secs(5);

/// Each may do all that those before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Role {
    Reader,
    Author,
    Admin,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Grant {
    pub name: String,
    pub role: Role,
    /// Every source if unset.
    #[serde(default)]
    pub sources: Option<BTreeSet<String>>,
}

/// A revoked token stays, so that revoking the last one does not open the node to everyone.
#[derive(Serialize, Deserialize)]
struct Stored {
    grant: Grant,
    sha256: String,
    created_at: Timestamp,
    revoked_at: Option<Timestamp>,
}

#[derive(Serialize)]
pub(crate) struct Listed {
    #[serde(flatten)]
    grant: Grant,
    created_at: Timestamp,
    revoked_at: Option<Timestamp>,
}

/// What let a caller in.
#[derive(Clone)]
pub(crate) enum Pass {
    /// No token was needed.
    Open,
    Bootstrap,
    /// A token's register changes only when it loses a source, is revoked, or is made anew after that.
    Stored(Proviso),
}

pub(crate) struct Tokens {
    catalog: Catalog,
    bootstrap_sha256: Option<String>,
    loopback: bool,
}

impl Grant {
    fn admin(name: &str) -> Self {
        Self { name: name.to_owned(), role: Role::Admin, sources: None }
    }
}

impl Stored {
    fn revoked(self, now: Timestamp) -> Self {
        Self { revoked_at: self.revoked_at.or(Some(now)), ..self }
    }

    fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a token has only string keys")
    }
}

impl Tokens {
    /// Clients and nodes share the variable that `bootstrap` comes from, so it may hold a token that was issued.
    /// That one keeps its own rights, and can be revoked.
    pub fn new(catalog: Catalog, bootstrap: Option<&str>, loopback: bool) -> anyhow::Result<Self> {
        let given = bootstrap.map(str::trim).filter(|secret| !secret.is_empty());
        let bootstrap_sha256 = given.filter(|secret| name_in(secret).is_none()).map(sha256);
        let tokens = Self { catalog, bootstrap_sha256, loopback };
        if !tokens.exist() {
            anyhow::ensure!(
                given.is_none(),
                "SPOOR_TOKEN holds a token that another index issued: unset it, or set it to a long secret of your own"
            );
            anyhow::ensure!(
                loopback,
                "the node is not on a loopback address, so clients need a token: set SPOOR_TOKEN to a long secret"
            );
        }
        Ok(tokens)
    }

    fn exist(&self) -> bool {
        self.bootstrap_sha256.is_some() || self.catalog.latest().registers(PREFIX).next().is_some()
    }

    fn required(&self) -> bool {
        !self.loopback || self.exist()
    }

    pub(super) fn without_token(&self) -> Option<(Grant, Pass)> {
        (!self.required()).then(|| (Grant::admin(LOCAL), Pass::Open))
    }

    pub(super) async fn grant_of(&self, secret: &str) -> Result<(Grant, Pass), ApiError> {
        let hash = sha256(secret);
        if self.bootstrap_sha256.as_ref() == Some(&hash) {
            return Ok((Grant::admin(BOOTSTRAP), Pass::Bootstrap));
        }
        let name = name_in(secret).ok_or_else(unknown_or_revoked)?;
        let valid = |snapshot: &Snapshot| {
            let (version, token) = stored(snapshot, name)?;
            let pass = Pass::Stored(Proviso { register: format!("{PREFIX}{name}"), version });
            (token.sha256 == hash && token.revoked_at.is_none()).then_some((token.grant, pass))
        };
        match valid(&self.catalog.latest()) {
            Some(found) => Ok(found),
            // It may have been created a moment ago on another node.
            None => valid(&*self.catalog.confirmed().await?).ok_or_else(unknown_or_revoked),
        }
    }

    /// For a call that would otherwise not learn of a revocation that this node has missed.
    pub async fn confirm(&self, pass: &Pass) -> Result<(), ApiError> {
        self.catalog.confirmed().await?;
        self.check(pass)
    }

    /// The same for a call that needs the store for nothing else, and is wanted most when that hangs.
    pub async fn confirm_soon(&self, pass: &Pass) -> Result<(), ApiError> {
        // Nothing that is stored revokes it.
        if matches!(pass, Pass::Bootstrap) {
            return Ok(());
        }
        let unconfirmed =
            |_| ApiError::unavailable("the store does not answer, so this node cannot confirm your access");
        tokio::time::timeout(PATIENCE_WITH_STORE, self.confirm(pass)).await.map_err(unconfirmed)?
    }

    /// Against the latest snapshot, with no I/O.
    pub fn check(&self, pass: &Pass) -> Result<(), ApiError> {
        match pass {
            Pass::Open if self.required() => Err(token_needed()),
            Pass::Stored(proviso) if !proviso.holds_in(&self.catalog.latest()) => Err(unknown_or_revoked()),
            _ => Ok(()),
        }
    }

    /// Returns once [`Self::check`] fails.
    pub async fn lapse_of(&self, pass: &Pass) {
        let mut changes = self.catalog.changes();
        while self.check(pass).is_ok() {
            changes.changed().await.expect("the catalog lives as long as this handle on it");
        }
    }

    /// Gives the secret, which is not kept.
    pub async fn create(&self, grant: Grant, environment: &Environment) -> Result<String, ApiError> {
        if [BOOTSTRAP, LOCAL].contains(&&*grant.name) {
            let name = &grant.name;
            return Err(ApiError::invalid(format!(
                "`{name}` is the audit log's name for users without a stored token"
            )));
        }
        if grant.role == Role::Admin && grant.sources.is_some() {
            return Err(ApiError::invalid(
                "an admin can create any token, so it cannot be limited to some sources",
            ));
        }
        if grant.role != Role::Admin && !self.exist() {
            return Err(ApiError::invalid(
                "create an admin token first: from then on every request needs a token",
            ));
        }
        let previous = stored(&*self.catalog.confirmed().await?, &grant.name);
        if previous.as_ref().is_some_and(|(_, token)| token.revoked_at.is_none()) {
            return Err(ApiError::new(
                StatusCode::CONFLICT,
                format!("there is already a token named `{}`", grant.name),
            ));
        }
        let random = [(); 4].map(|()| format!("{:016x}", environment.random())).concat();
        let secret = format!("spoor_{}_{random}", grant.name);
        let token =
            Stored { grant, sha256: sha256(&secret), created_at: environment.now(), revoked_at: None };
        self.save(&token, previous.map(|(version, _)| version)).await?;
        Ok(secret)
    }

    pub async fn revoke(&self, name: &str, now: Timestamp) -> Result<(), ApiError> {
        let (version, token) = stored(&*self.catalog.confirmed().await?, name)
            .ok_or_else(|| ApiError::no_such("token", name))?;
        self.save(&token.revoked(now), Some(version)).await
    }

    /// Before a removed source's name is given to another, takes it from the tokens that were made for the old one.
    pub async fn withdraw_name(&self, source: &str, now: Timestamp) -> Result<(), ApiError> {
        let snapshot = self.catalog.confirmed().await?;
        if snapshot.source_named(source).is_some() {
            return Ok(());
        }
        let tokens = Vec::from_iter(valid_in(&snapshot).filter_map(|it| stored(&snapshot, &it.grant.name)));
        for (version, mut token) in tokens {
            if token.grant.sources.as_mut().is_some_and(|sources| sources.remove(source)) {
                // With no source, each of its searches would be an all-clear.
                token.revoked_at =
                    token.grant.sources.as_ref().is_some_and(BTreeSet::is_empty).then_some(now);
                self.save(&token, Some(version)).await?;
            }
        }
        Ok(())
    }

    pub async fn list(&self) -> Result<Vec<Listed>, ApiError> {
        Ok(listed(&*self.catalog.confirmed().await?).collect())
    }

    async fn save(&self, token: &Stored, version: Option<Seq>) -> Result<(), ApiError> {
        let registers =
            vec![RegisterUpdate::set(format!("{PREFIX}{}", token.grant.name), version, token.encode())];
        self.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
        Ok(())
    }
}

fn all_in(snapshot: &Snapshot) -> impl Iterator<Item = Stored> {
    snapshot.registers(PREFIX).filter_map(|(_, it)| serde_json::from_slice(&it.value).ok())
}

fn listed(snapshot: &Snapshot) -> impl Iterator<Item = Listed> {
    all_in(snapshot).map(|Stored { grant, created_at, revoked_at, .. }| Listed {
        grant,
        created_at,
        revoked_at,
    })
}

/// The name and hash of each token that works.
pub(crate) fn valid_hashes(snapshot: &Snapshot) -> BTreeSet<(String, String)> {
    all_in(snapshot).filter(|it| it.revoked_at.is_none()).map(|it| (it.grant.name, it.sha256)).collect()
}

pub(crate) fn valid_in(snapshot: &Snapshot) -> impl Iterator<Item = Listed> {
    listed(snapshot).filter(|token| token.revoked_at.is_none())
}

/// The token's register, and its value once it is revoked.
pub(crate) fn revoked_in(snapshot: &Snapshot, name: &str, now: Timestamp) -> Option<(String, Vec<u8>)> {
    Some((format!("{PREFIX}{name}"), stored(snapshot, name)?.1.revoked(now).encode()))
}

fn stored(snapshot: &Snapshot, name: &str) -> Option<(Seq, Stored)> {
    let register = snapshot.register(&format!("{PREFIX}{name}"))?;
    Some((register.version, serde_json::from_slice(&register.value).ok()?))
}

/// A secret that `create` made begins with its token's name, which spares a search through all of them.
fn name_in(secret: &str) -> Option<&str> {
    let (name, random) = secret.strip_prefix("spoor_")?.rsplit_once('_')?;
    (random.len() == RANDOM_DIGITS && random.bytes().all(|digit| digit.is_ascii_hexdigit())).then_some(name)
}

pub(super) fn token_needed() -> ApiError {
    let message = "a token is needed: set SPOOR_TOKEN, or send `Authorization: Bearer TOKEN`";
    ApiError::new(StatusCode::UNAUTHORIZED, message)
}

fn unknown_or_revoked() -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, "the token is unknown or revoked")
}

fn sha256(secret: &str) -> String {
    hex::encode(Sha256::digest(secret))
}
