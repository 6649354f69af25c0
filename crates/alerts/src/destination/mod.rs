//! Adding, removing and inspecting destinations.
//!
//! Each has two registers: its settings, which users change, and its cursor, which delivery changes.

pub(crate) mod announced;
pub(crate) mod aside;
pub(crate) mod cursor;
pub(crate) mod former;
pub(crate) mod guard;
pub(crate) mod lane_key;
pub(crate) mod pauses;
pub(crate) mod registers;
mod replay;
mod route;
mod sealing;
mod settings;
pub(crate) mod unreadable;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_catalog::{Ledger, RegisterUpdate, SIXTH, Snapshot};
use spoor_model::{Level, Seq, Timestamp};

use self::cursor::Cursor;
use self::registers::cursor_register;
use crate::error::{AlertsError, Result};
use crate::stored::Backend;
use crate::{Failure, RuleBook, retention};

pub(crate) use self::replay::replay;
pub use self::route::Route;
pub use self::sealing::seal_destinations;
pub(crate) use self::settings::Destination;
pub(crate) use self::settings::Secrets;
pub use self::settings::{AddedDestination, DestinationKind, NewDestination, RetryAfterScope};

pub(crate) const PREFIX: &str = "destinations/";

/// Slack and PagerDuty get a second between any two messages.
const NOTABLE_PAUSE: Duration = Duration::from_secs(1);

pub fn destination_names(snapshot: &Snapshot) -> Vec<&str> {
    snapshot.registers(PREFIX).map(|(name, _)| &name[PREFIX.len()..]).collect()
}

/// Holds no secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DestinationStatus {
    pub name: String,
    pub kind: DestinationKind,
    /// Without its path or query.
    pub url: String,
    pub min_level: Level,
    #[serde(flatten)]
    pub route: Route,
    #[serde(default)]
    pub retry_after: RetryAfterScope,
    pub delivered: u64,
    /// Alerts waiting to be sent.
    pub backlog: u64,
    /// How long ago the oldest of them was recorded.
    pub backlog_seconds: f64,
    /// Historical alerts that only a replay will send.
    pub withheld: u64,
    /// Alerts for which it has had only stand-ins. They are sent as soon as they can be read.
    #[serde(default)]
    pub unreadable: u64,
    pub last_delivered_at: Option<Timestamp>,
    /// Cleared once everything that failed has been delivered.
    pub last_error: Option<Failure>,
    /// Nothing is sent before then, since the receiver has asked for that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paused_until: Option<Timestamp>,
    /// On tags and sources of its route that no rule or source has. Only the list of destinations has them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

/// A destination as one snapshot has it.
pub(crate) struct Stored {
    pub destination: Destination,
    pub version: Seq,
    pub cursor: Cursor,
    pub cursor_version: Seq,
}

pub(crate) fn settings_register(name: &str) -> String {
    format!("{PREFIX}{name}")
}

impl Stored {
    pub fn find(snapshot: &Snapshot, name: &str) -> Result<Option<Self>> {
        let registers =
            snapshot.register(&settings_register(name)).zip(snapshot.register(&cursor_register(name)));
        let Some((settings, cursor)) = registers else { return Ok(None) };
        Ok(Some(Self {
            destination: Destination::from_bytes(&settings.value)?,
            version: settings.version,
            cursor: registers::read(snapshot, name, &cursor.value)?,
            cursor_version: cursor.version,
        }))
    }

    pub fn all(snapshot: &Snapshot) -> Result<Vec<Self>> {
        snapshot
            .registers(PREFIX)
            .filter_map(|(name, _)| Self::find(snapshot, &name[PREFIX.len()..]).transpose())
            .collect()
    }

    /// With its cursor brought up to the ledger's last batch.
    async fn current(ledger: &Ledger, name: &str) -> Result<Self> {
        let stored = Self::find(ledger.snapshot(), name)?;
        let mut stored =
            stored.ok_or_else(|| AlertsError::NotFound(format!("there is no destination `{name}`")))?;
        stored.cursor.catch_up(ledger, &stored.destination).await?;
        Ok(stored)
    }

    /// For a change that was refused. If a save of the cursor has overtaken it, then on a slow store the next would too.
    /// Delivery pauses when it sees its settings written again as they were.
    async fn ask_for_cursor(backend: &Backend, name: &str, expected: Seq) -> Result<()> {
        let snapshot = backend.catalog.latest();
        let was_saved = snapshot.register(&cursor_register(name)).is_some_and(|it| it.version != expected);
        let name = settings_register(name);
        let Some(settings) = snapshot.register(&name).filter(|_| was_saved) else { return Ok(()) };
        let again = RegisterUpdate::set(name, Some(settings.version), settings.value.clone());
        backend.transact(vec![again], Vec::new()).await.map(drop)
    }

    fn status(&self, backend: &Backend) -> DestinationStatus {
        let (Self { destination, cursor, .. }, now) = (self, backend.environment.now());
        let pauses = Some(&cursor.pauses.0).filter(|it| it.receiver == destination.receiver());
        let pause_ends = pauses.filter(|_| cursor.last_error.is_some()).map(|it| it.noted_at.plus(it.of_all));
        DestinationStatus {
            name: destination.name.clone(),
            kind: destination.kind,
            url: destination.origin.clone(),
            min_level: destination.min_level,
            route: destination.route.0.clone(),
            retry_after: destination.retry_after,
            delivered: cursor.delivered,
            backlog: cursor.backlog(),
            backlog_seconds: cursor.waiting_since().map_or(0.0, |since| now.since(since).as_secs_f64()),
            withheld: cursor.withheld(),
            unreadable: cursor.unreadable.stretches().map(|(_, stretch)| stretch.alerts).sum(),
            last_delivered_at: cursor.last_delivered_at,
            last_error: cursor.last_error.clone(),
            paused_until: pause_ends.filter(|end| backend.shared_time().plus(NOTABLE_PAUSE) < *end),
            warnings: Vec::new(),
        }
    }
}

pub(crate) async fn statuses(backend: &Backend, ledger: &Ledger) -> Result<Vec<DestinationStatus>> {
    let mut statuses = Vec::new();
    for (name, _) in ledger.snapshot().registers(PREFIX) {
        statuses.push(Stored::current(ledger, &name[PREFIX.len()..]).await?.status(backend));
    }
    Ok(statuses)
}

/// With their warnings, unless the rules cannot be read.
pub(crate) async fn list(backend: &Backend, book: &RuleBook) -> Result<Vec<DestinationStatus>> {
    let ledger = backend.catalog.confirmed_ledger().await?;
    let mut all = statuses(backend, &ledger).await?;
    if all.iter().any(|it| !it.route.takes_all())
        && let Ok(rules) = book.as_written(ledger.snapshot()).await
    {
        all.iter_mut().for_each(|it| it.warnings = it.route.warnings(&rules, ledger.snapshot()));
    }
    Ok(all)
}

pub(crate) async fn add(backend: &Backend, book: &RuleBook, new: NewDestination) -> Result<AddedDestination> {
    let (name, route, mut warnings) = (new.name.clone(), new.route(), Vec::new());
    loop {
        let ledger = backend.catalog.confirmed_ledger().await?;
        if !route.takes_all() {
            if backend.catalog.format() < SIXTH {
                return Err(AlertsError::needs_sixth_format("routing by tag, source or highest level"));
            }
            let rules = book.as_written(ledger.snapshot()).await?;
            route.check_unused(&rules, ledger.snapshot()).map_err(AlertsError::Invalid)?;
            warnings = route.warnings(&rules, ledger.snapshot());
        }
        let earlier = Stored::find(ledger.snapshot(), &name)?;
        if earlier.is_some() && !new.replace {
            return Err(AlertsError::Exists(format!(
                "there is already a destination `{name}`; replace or remove it"
            )));
        }
        let expected = earlier.as_ref().map(|stored| stored.version);
        let (destination, secret) = new
            .clone()
            .settle(
                earlier.map(|stored| stored.destination),
                ledger.snapshot().alert_position(),
                &backend.cluster_key,
                &backend.environment,
                backend.shared_time(),
            )
            .map_err(AlertsError::Invalid)?;
        let mut updates =
            vec![RegisterUpdate::set(settings_register(&name), expected, destination.to_bytes())];
        if expected.is_none() {
            // Finds the historical alerts that were recorded before it, for a replay to send.
            let mut cursor = Cursor::default();
            cursor.catch_up(&ledger, &destination).await?;
            updates.extend(registers::write(ledger.snapshot(), &name, None, cursor));
            updates.push(retention::guard(ledger.snapshot())?);
        }
        if backend.transact(updates, Vec::new()).await?.is_some() {
            return Ok(AddedDestination { name, secret, warnings });
        }
    }
}

pub(crate) async fn remove(backend: &Backend, name: &str) -> Result<DestinationStatus> {
    loop {
        let ledger = backend.catalog.confirmed_ledger().await?;
        let stored = Stored::current(&ledger, name).await?;
        let mut updates = registers::delete(ledger.snapshot(), name, stored.cursor_version);
        updates.push(RegisterUpdate::delete(settings_register(name), stored.version));
        if backend.catalog.format() >= SIXTH {
            updates.extend(former::keep(ledger.snapshot(), &stored));
        }
        if backend.transact(updates, Vec::new()).await?.is_some() {
            return Ok(stored.status(backend));
        }
        Stored::ask_for_cursor(backend, name, stored.cursor_version).await?;
    }
}
