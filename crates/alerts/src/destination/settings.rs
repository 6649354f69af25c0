//! What the user says about a destination, and what is kept of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use spoor_catalog::AlertPosition;
use spoor_model::{Environment, Level, Timestamp};
use spoor_seal::ClusterKey;

use super::guard::check_url;
use super::route::Route;
use crate::batch::RuleKey;
use crate::stored::Trailing;

const PAGERDUTY_URL: &str = "https://events.pagerduty.com/v2/enqueue";
const SECRET_PREFIX: &str = "whsec_";
/// How long a replaced signing secret still signs, beside the new one.
const ROTATION: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DestinationKind {
    #[default]
    Webhook,
    Slack,
    Pagerduty,
}

/// What a receiver's 429 or `Retry-After` is about. The answer itself does not say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RetryAfterScope {
    #[default]
    Destination,
    // Not the default, because a receiver that meant all of its traffic would be sent more while it is overloaded.
    // With it, a wait of 600 s for one message delays no other. Choose it for a receiver whose limits are by rule or by
    // content. See journal/throttled-delivery.md.
    Message,
}

/// Has no `Debug`, so that its secrets cannot reach a log.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NewDestination {
    pub name: String,
    /// If not given, a webhook, or what is being replaced.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kind: Option<DestinationKind>,
    /// PagerDuty needs none, except in another region.
    pub url: Option<String>,
    /// A webhook's signing secret, which is made up if not given, or PagerDuty's routing key.
    pub secret: Option<String>,
    /// Alerts below it are not sent here.
    pub min_level: Option<Level>,
    /// These three make its [`Route`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_level: Option<Level>,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub tags: BTreeSet<String>,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub sources: BTreeSet<String>,
    /// If not given, the whole destination, or as in what is being replaced.
    pub retry_after: Option<RetryAfterScope>,
    // Off by default, so that a reused name does not redirect alerts. It keeps the backlog, which was not measured.
    // Give it when a URL or secret changes. journal/alert-delivery.md covers backlogs, but not this switch.
    /// Changes the URL or secret of the destination of this name. Its backlog is kept.
    pub replace: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct AddedDestination {
    pub name: String,
    /// A signing secret that was made up. It is never shown again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secret: Option<String>,
    /// As in its status.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Destination {
    pub name: String,
    /// Tells it from an earlier destination of the same name.
    pub identity: u64,
    pub kind: DestinationKind,
    /// The scheme, host and port. Any other part of a URL may be a secret.
    pub origin: String,
    /// Its [`Secrets`].
    pub sealed: Vec<u8>,
    pub min_level: Level,
    /// Live alerts up to this batch were recorded before it was added.
    pub added_after: AlertPosition,
    /// Historical alerts up to these batches have been asked for. The entry with no rule is for every rule.
    /// Live ones from before it was added are asked for only by [`RuleKey::earlier`].
    pub replays: BTreeMap<Option<RuleKey>, AlertPosition>,
    pub retry_after: RetryAfterScope,
    #[serde(skip_serializing_if = "Trailing::is_default")]
    pub route: Trailing<Route>,
}

impl NewDestination {
    pub fn route(&self) -> Route {
        Route { tags: self.tags.clone(), sources: self.sources.clone(), max_level: self.max_level }
    }

    /// The destination, and the signing secret if one had to be made up. No error repeats a secret.
    pub(super) fn settle(
        self,
        earlier: Option<Destination>,
        position: AlertPosition,
        key: &ClusterKey,
        environment: &Environment,
        shared_time: Timestamp,
    ) -> Result<(Destination, Option<String>), String> {
        let route = self.route();
        let Self { name, kind, url, secret, min_level, retry_after, .. } = self;
        if !(1..=64).contains(&name.len())
            || !name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it))
        {
            return Err(
                "a destination's name is 1 to 64 letters, digits, dots, dashes and underscores".to_owned()
            );
        }
        let kind = kind.or(earlier.as_ref().map(|it| it.kind)).unwrap_or_default();
        let mut destination = earlier.unwrap_or_else(|| Destination {
            name,
            identity: environment.random(),
            kind,
            origin: String::new(),
            sealed: Vec::new(),
            min_level: min_level.unwrap_or(Level::Informational),
            added_after: position,
            replays: BTreeMap::new(),
            retry_after: RetryAfterScope::default(),
            route: Trailing(route.clone()),
        });
        destination.retry_after = retry_after.unwrap_or(destination.retry_after);
        route.check(destination.min_level)?;
        let is_rerouted = !route.takes_all() && route != destination.route.0;
        if kind != destination.kind
            || is_rerouted
            || min_level.is_some_and(|level| level != destination.min_level)
        {
            return Err(
                "the kind, levels, tags and sources cannot be replaced; add another destination instead"
                    .to_owned(),
            );
        }
        // Those that were sealed with a key that is lost must be given again.
        let mut secrets = destination.secrets(key).unwrap_or_else(|_| Secrets {
            url: if kind == DestinationKind::Pagerduty { PAGERDUTY_URL.to_owned() } else { String::new() },
            ..Secrets::default()
        });
        secrets.url = url.unwrap_or(secrets.url);
        if secrets.url.is_empty() || secrets.url.len() > 4096 {
            return Err("this kind of destination needs a URL, of up to 4096 bytes".to_owned());
        }
        check_url(&secrets.url)?;
        let made_up = secrets.set_key(kind, secret.as_deref().map(str::trim), environment, shared_time)?;
        destination.seal(&secrets, key, environment);
        Ok((destination, made_up))
    }
}

impl Secrets {
    fn set_key(
        &mut self,
        kind: DestinationKind,
        secret: Option<&str>,
        environment: &Environment,
        shared_time: Timestamp,
    ) -> Result<Option<String>, String> {
        match (kind, secret) {
            (DestinationKind::Slack, Some(_)) => {
                return Err("a Slack destination's only secret is its URL".to_owned());
            }
            (DestinationKind::Pagerduty, Some(key)) if (1..=255).contains(&key.len()) => {
                self.key = key.into()
            }
            (DestinationKind::Pagerduty, _) if secret.is_some() || self.key.is_empty() => {
                return Err("give PagerDuty's routing key as the secret".to_owned());
            }
            (DestinationKind::Webhook, Some(secret)) => {
                let key = BASE64_STANDARD.decode(secret.strip_prefix(SECRET_PREFIX).unwrap_or(secret)).ok();
                let key = key.filter(|key| (24..=64).contains(&key.len())).ok_or(
                    "a signing secret is `whsec_` and 24 to 64 bytes in base64; leave it out to have one made",
                )?;
                if !self.key.is_empty() && self.key != key {
                    self.old_key = Some((self.key.clone(), shared_time.plus(ROTATION)));
                }
                self.key = key;
            }
            (DestinationKind::Webhook, None) if self.key.is_empty() => {
                self.key = (0..4).flat_map(|_| environment.random().to_le_bytes()).collect();
                return Ok(Some(format!("{SECRET_PREFIX}{}", BASE64_STANDARD.encode(&self.key))));
            }
            _ => {}
        }
        Ok(None)
    }
}

impl Destination {
    /// Changes with each `--replace`, which seals the secrets anew, and not with a replay.
    pub fn receiver(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&Self { replays: BTreeMap::new(), ..self.clone() }.to_bytes())
    }

    /// The batch up to which this rule's historical alerts are to be sent.
    pub fn replayed_through(&self, rule: RuleKey) -> AlertPosition {
        [None, Some(rule)].iter().filter_map(|key| self.replays.get(key).copied()).max().unwrap_or(0)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Secrets {
    pub url: String,
    /// The signing key's bytes, or the routing key.
    pub key: Vec<u8>,
    /// The signing key before this one, and until when it signs, by the store's clock.
    pub old_key: Option<(Vec<u8>, Timestamp)>,
}
