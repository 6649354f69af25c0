//! Tokens, kept in the catalog as hashes, and the check that a token or a session still stands.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use spoor_catalog::{Catalog, ClusterClock, ClusterTime, Command, Proviso, RegisterUpdate, Snapshot};
use spoor_model::{Environment, Seq, Timestamp};

use super::secret::{name_in, new_secret, sha256};
use super::sessions::{self, Session, Standing};
use super::{Grant, Role, groups, require_sixth_format};
use crate::error::ApiError;

const PREFIX: &str = "tokens/";
/// The users that have no stored token, as the audit log names them.
const BOOTSTRAP: &str = "bootstrap";
const LOCAL: &str = "local";
const PATIENCE_WITH_STORE: Duration = Duration::from_secs(5);

/// A revoked token stays, so that revoking the last one does not open the node to everyone.
#[derive(Serialize, Deserialize)]
struct Stored {
    grant: Grant,
    sha256: String,
    created_at: Timestamp,
    revoked_at: Option<Timestamp>,
    /// Since format 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    expires_at: Option<Timestamp>,
}

#[derive(Serialize)]
pub(crate) struct Listed {
    #[serde(flatten)]
    grant: Grant,
    created_at: Timestamp,
    revoked_at: Option<Timestamp>,
    expires_at: Option<Timestamp>,
}

/// What let a caller in.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Pass {
    /// No token was needed.
    Open,
    Bootstrap,
    /// The provider's word, which is good for beginning a session and nothing else.
    SigningOn,
    /// A token's register changes only when it loses a source, is revoked, or is made anew after that.
    Stored {
        proviso: Proviso,
        created_at: Timestamp,
        expires_at: Option<Timestamp>,
    },
    Session(Arc<Standing>),
}

pub(crate) struct Tokens {
    catalog: Catalog,
    clock: ClusterClock,
    environment: Environment,
    bootstrap_sha256: Option<String>,
    loopback: bool,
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
    pub fn new(
        catalog: Catalog,
        clock: ClusterClock,
        environment: Environment,
        bootstrap: Option<&str>,
        loopback: bool,
    ) -> anyhow::Result<Self> {
        let given = bootstrap.map(str::trim).filter(|secret| !secret.is_empty());
        let bootstrap_sha256 = given.filter(|secret| name_in(secret).is_none()).map(sha256);
        let tokens = Self { catalog, clock, environment, bootstrap_sha256, loopback };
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

    pub fn required(&self) -> bool {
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
            if name == sessions::NAME_IN_SECRET {
                let (grant, standing) = sessions::grant_of(snapshot, &hash)?;
                return Some((grant, Pass::Session(Arc::new(standing))));
            }
            let (version, token) = stored(snapshot, name)?;
            let proviso = Proviso { register: format!("{PREFIX}{name}"), version };
            let pass = Pass::Stored { proviso, created_at: token.created_at, expires_at: token.expires_at };
            (token.sha256 == hash && token.revoked_at.is_none()).then_some((token.grant, pass))
        };
        let (grant, pass) = match valid(&self.catalog.latest()) {
            Some(found) => found,
            // It may have been created a moment ago on another node.
            None => valid(&*self.catalog.confirmed().await?).ok_or_else(|| match name {
                sessions::NAME_IN_SECRET => session_over(),
                _ => unknown_or_revoked(),
            })?,
        };
        self.check(&pass).map(|()| (grant, pass))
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
            Pass::Stored { expires_at: Some(end), .. } if self.clock.now().has_reached(*end) => {
                Err(ApiError::new(StatusCode::UNAUTHORIZED, format!("the token expired at {end}")))
            }
            Pass::Stored { proviso, .. } if !proviso.holds_in(&self.catalog.latest()) => {
                Err(unknown_or_revoked())
            }
            Pass::Session(it)
                if self.clock.now().has_reached(it.expires_at)
                    || !it.own.holds_in(&self.catalog.latest()) =>
            {
                Err(session_over())
            }
            // The session stands, so its holder need not sign on again.
            Pass::Session(it) if !it.rights.holds_in(&self.catalog.latest()) => {
                Err(ApiError::unavailable("the rights of one of your groups have just changed; ask again"))
            }
            _ => Ok(()),
        }
    }

    /// Returns once [`Self::check`] fails.
    pub async fn lapse_of(&self, pass: &Pass) {
        let mut changes = self.catalog.changes();
        while self.check(pass).is_ok() {
            let left = match pass {
                Pass::Session(session) => self.clock.now().until(session.expires_at),
                Pass::Stored { expires_at: Some(end), .. } => self.clock.now().until(*end),
                _ => Duration::MAX,
            };
            if let Ok(changed) = tokio::time::timeout(left, changes.changed()).await {
                changed.expect("the catalog lives as long as this handle on it");
            }
        }
    }

    /// Gives the secret, which is not kept.
    pub async fn create(&self, grant: Grant, expires_at: Option<ClusterTime>) -> Result<String, ApiError> {
        if [BOOTSTRAP, LOCAL].contains(&&*grant.name) {
            let name = &grant.name;
            return Err(ApiError::invalid(format!(
                "`{name}` is the audit log's name for users without a stored token"
            )));
        }
        if grant.role != Role::Admin && !self.exist() {
            return Err(ApiError::invalid(
                "create an admin token first: from then on every request needs a token",
            ));
        }
        let previous = stored(&*self.catalog.confirmed().await?, &grant.name);
        if grant.sources.iter().flatten().any(|name| name.contains('*')) {
            require_sixth_format(&self.catalog, "a right with a `*`")?;
        }
        if grant.role == Role::Analyst {
            require_sixth_format(&self.catalog, "the analyst role")?;
        }
        if expires_at.is_some() {
            require_sixth_format(&self.catalog, "a token that expires")?;
        }
        let (now, expires_at) = (self.clock.now().timestamp(), expires_at.map(ClusterTime::timestamp));
        let stands =
            |token: &Stored| token.revoked_at.is_none() && token.expires_at.is_none_or(|end| now < end);
        if previous.as_ref().is_some_and(|(_, token)| stands(token)) {
            return Err(ApiError::new(
                StatusCode::CONFLICT,
                format!("there is already a token named `{}`", grant.name),
            ));
        }
        let secret = new_secret(&grant.name, &self.environment);
        let token = Stored { grant, sha256: sha256(&secret), created_at: now, revoked_at: None, expires_at };
        self.save(&token, previous.map(|(version, _)| version)).await?;
        Ok(secret)
    }

    /// Gives the secret, which is not kept.
    pub async fn begin_session(&self, session: Session) -> Result<String, ApiError> {
        sessions::begin(&self.catalog, &self.environment, session).await
    }

    pub async fn end_session(&self, session: &Standing) -> Result<usize, ApiError> {
        sessions::end(&self.catalog, session).await
    }

    /// Even if it is revoked.
    pub async fn has(&self, name: &str) -> Result<bool, ApiError> {
        let is_in = |snapshot: &Snapshot| stored(snapshot, name).is_some();
        Ok(is_in(&self.catalog.latest()) || is_in(&*self.catalog.confirmed().await?))
    }

    pub async fn revoke(&self, name: &str) -> Result<(), ApiError> {
        let (version, token) = stored(&*self.catalog.confirmed().await?, name)
            .ok_or_else(|| ApiError::no_such("token", name))?;
        self.save(&token.revoked(self.clock.now().timestamp()), Some(version)).await
    }

    /// Before a removed source's name is given to another, takes it from the tokens and groups that were made for the old one.
    pub async fn withdraw_name(&self, source: &str) -> Result<(), ApiError> {
        let (snapshot, now) = (self.catalog.confirmed().await?, self.clock.now().timestamp());
        if snapshot.source_named(source).is_some() {
            return Ok(());
        }
        let tokens = Vec::from_iter(valid_in(&snapshot).filter_map(|it| stored(&snapshot, &it.grant.name)));
        for (version, mut token) in tokens {
            if token.grant.withdraw(source) {
                token.revoked_at = token.grant.sees_nothing().then_some(now);
                self.save(&token, Some(version)).await?;
            }
        }
        groups::withdraw_name(&self.catalog, &snapshot, source, now).await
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
    all_in(snapshot).map(|Stored { grant, created_at, expires_at, revoked_at, .. }| Listed {
        grant,
        created_at,
        expires_at,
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

pub(super) fn token_needed() -> ApiError {
    let message =
        "a token is needed: run `spoor login`, set SPOOR_TOKEN, or send `Authorization: Bearer TOKEN`";
    ApiError::new(StatusCode::UNAUTHORIZED, message)
}

fn unknown_or_revoked() -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, "the token is unknown or revoked")
}

fn session_over() -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, "the session has ended, or has no rights left: run `spoor login`")
}
