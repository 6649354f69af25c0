//! How a destination is stored: its URL and keys sealed, and the rest readable without the cluster's key.

use std::collections::BTreeMap;

use serde::Deserialize;
use spoor_catalog::{AlertPosition, Catalog, Command, CommitError, Refusal, RegisterUpdate};
use spoor_model::{Environment, Level};
use spoor_seal::ClusterKey;

use super::guard::check_url;
use super::settings::Secrets;
use super::{Destination, DestinationKind, PREFIX};
use crate::batch::RuleKey;
use crate::error::{AlertsError, Result};

/// The first byte of the register.
const PLAIN: u8 = 1;
const WITHOUT_RETRY_AFTER: u8 = 2;
const SEALED: u8 = 3;

/// As 0.1.0 and 0.2.0 stored it.
#[derive(Deserialize)]
struct Plain {
    name: String,
    identity: u64,
    kind: DestinationKind,
    secrets: Secrets,
    min_level: Level,
    added_after: AlertPosition,
    replays: BTreeMap<Option<RuleKey>, AlertPosition>,
}

impl Destination {
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![SEALED]).expect("plain data always encodes")
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        match bytes {
            [SEALED, body @ ..] => parse(body),
            // As 0.3.0 stored it. The field is the last, and its default is a zero.
            [WITHOUT_RETRY_AFTER, body @ ..] => parse(&[body, &[0]].concat()),
            _ => Err(AlertsError::Unavailable("another version of Spoor has stored this destination".into())),
        }
    }

    fn purpose(&self) -> Vec<u8> {
        format!("destination {} {}", self.name, self.identity).into()
    }

    pub fn seal(&mut self, secrets: &Secrets, key: &ClusterKey, environment: &Environment) {
        self.origin =
            check_url(&secrets.url).map(|url| url.origin().ascii_serialization()).unwrap_or_default();
        let plain = postcard::to_stdvec(secrets).expect("plain data always encodes");
        self.sealed = key.seal(&self.purpose(), plain, environment);
    }

    pub fn secrets(&self, key: &ClusterKey) -> Result<Secrets> {
        let other_key = || {
            AlertsError::Unavailable(
                "its URL and secret were sealed with another key: start a node with that one as \
                 SPOOR_OLD_CLUSTER_KEY, or give both again with `spoor destination add --replace`"
                    .into(),
            )
        };
        parse(&key.open(&self.purpose(), &self.sealed).ok_or_else(other_key)?.plain)
    }
}

fn parse<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| AlertsError::Damaged(error.to_string()))
}

/// The destination and its secrets, if they are not sealed with the current key and can be read.
fn outdated(bytes: &[u8], key: &ClusterKey) -> Option<(Destination, Secrets)> {
    if let [PLAIN, body @ ..] = bytes {
        let Plain { name, identity, kind, secrets, min_level, added_after, replays } = parse(body).ok()?;
        let (origin, sealed, retry_after, route) = Default::default();
        return Some((
            Destination {
                name,
                identity,
                kind,
                origin,
                sealed,
                min_level,
                added_after,
                replays,
                retry_after,
                route,
            },
            secrets,
        ));
    }
    let destination = Destination::from_bytes(bytes).ok()?;
    let opened = key.open(&destination.purpose(), &destination.sealed).filter(|opened| opened.is_outdated)?;
    Some((destination, parse(&opened.plain).ok()?))
}

/// Seals every destination with the current key, and has the catalog erase their earlier forms. Call it before
/// alerting starts. `key_is_new` asks for the erasure in any case, as the log also holds removed destinations.
pub async fn seal_destinations(
    catalog: &Catalog,
    key: &ClusterKey,
    key_is_new: bool,
    environment: &Environment,
) -> Result<()> {
    loop {
        let snapshot = catalog.latest();
        let mut registers = Vec::new();
        for (name, register) in snapshot.registers(PREFIX) {
            if let Some((mut destination, secrets)) = outdated(&register.value, key) {
                destination.seal(&secrets, key, environment);
                registers.push(RegisterUpdate::set(name, Some(register.version), destination.to_bytes()));
            }
        }
        if registers.is_empty() && (!key_is_new || snapshot.seq() == 0) {
            return Ok(());
        }
        let purged = snapshot.register(RegisterUpdate::PURGE).map(|register| register.version);
        registers.push(RegisterUpdate::set(RegisterUpdate::PURGE, purged, Vec::new()));
        match catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await {
            Err(CommitError::Refused(Refusal::RegisterChanged(_))) => {}
            outcome => return Ok(outcome.map(drop)?),
        }
    }
}

#[test]
fn a_destination_of_0_3_0_opens() {
    let replays = BTreeMap::from([(Some(RuleKey::of("evil")), 7u64)]);
    let old = ("hook", 5u64, DestinationKind::Slack, "https://a", vec![1u8, 2], Level::High, 3u64, &replays);
    let opened = Destination::from_bytes(&postcard::to_extend(&old, vec![2]).unwrap()).unwrap();
    assert_eq!((opened.added_after, &opened.replays), (3, &replays));
    assert_eq!(opened.retry_after, super::RetryAfterScope::Destination);
}
