//! From a source's settings and the node's own to where requests go, and in whose name.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AwsCredentialProvider};
use object_store::azure::AzureCredential;
use object_store::client::HttpRequest;
use object_store::gcp::GcpCredential;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use spoor_model::Access;

use super::Refusal;
use super::broker::Line;
use super::endpoint::{Variant, is_aws, is_loopback, origin_of};
use super::head::RequestHead;
use super::overtake::Silences;
use super::profile::Profile;
use super::refusal::SESSION_ENDED;
use super::renewed::{Fetched, Renewed};
use super::secret::{Secret, Tokens};
use super::sign::{Signer, SigningClock};
use super::sts::{Keys, Proof, Sts};
use crate::Provider;
use crate::clock::BucketClock;
use crate::traffic::Traffic;

// Off by default, so that a node never asks a metadata address unbidden. It spares long-lived keys, which was not
// measured. Turn it on where the machine, task or pod has a role. See journal/accounts.md.
pub(crate) const INSTANCE_CREDENTIALS: &str = "SPOOR_INSTANCE_CREDENTIALS";
// Empty by default, because whoever adds a source could have signed requests sent to any host. It gains only reach,
// so nothing was measured. Name in it each further server that sources use. See journal/accounts.md.
const SOURCE_ENDPOINTS: &str = "SPOOR_SOURCE_ENDPOINTS";
const THE_NODE: &str = "the node";
pub(super) const DEFAULT_REGION: &str = "us-east-1";
/// For keys that name no end. Files are read again in half this time, and a machine's role has five minutes left.
pub(super) const KEYS_GOOD_FOR: Duration = Duration::from_secs(120);
const PROFILE_DEPTH_MAX: usize = 8;

static OF_THIS_PROCESS: OnceLock<Arc<Cloud>> = OnceLock::new();

/// One process's settings for the clouds, its credentials, and what it has learnt of each bucket.
#[derive(Default)]
pub struct Cloud {
    variables: HashMap<String, String>,
    trusts_loopback: AtomicBool,
    /// In a worker, where all grants come from.
    node: Option<tokio::sync::Mutex<Line>>,
    grants: Mutex<HashMap<(Provider, Access), Renewed<Grant>>>,
    pub(super) machine_roles: Mutex<HashMap<&'static str, AwsCredentialProvider>>,
    pub(crate) azure_tokens: Tokens<AzureCredential>,
    pub(crate) google_tokens: Tokens<GcpCredential>,
    buckets: Mutex<HashMap<ServerAndName, Arc<Learnt>>>,
    pub(super) silences: Silences,
}

type ServerAndName = (Option<String>, String);

pub(crate) struct Learnt {
    pub traffic: Arc<Traffic>,
    pub clock: BucketClock,
    /// If the bucket has said that it is in another than was tried.
    pub region: Mutex<Option<String>>,
}

/// All that is needed to send a request for a source.
#[derive(Serialize, Deserialize)]
pub struct Grant {
    /// Whose keys these are, for messages.
    pub who: String,
    /// None for unsigned requests.
    keys: Option<Keys>,
    /// What Azure and Google take instead.
    pub(super) secret: Option<Secret>,
    /// None for AWS itself.
    pub(super) endpoint: Option<String>,
    pub(super) variant: Variant,
    /// For a source that names none.
    pub region: String,
    #[serde(skip)]
    signer: Signer,
    #[serde(skip)]
    pub(super) clock: SigningClock,
}

/// Those for one source's settings.
#[derive(Clone)]
pub(super) struct Grants {
    pub cloud: Arc<Cloud>,
    pub provider: Provider,
    pub access: Access,
    renewed: Renewed<Grant>,
}

struct Identity {
    who: String,
    keys: Option<Keys>,
    good_for: Duration,
}

/// Refuses settings that cannot be right on any node.
fn check_access(access: &Access) -> Result<(), Refusal> {
    let is_made_of =
        |text: &str, others: &str| text.chars().all(|it| it.is_ascii_alphanumeric() || others.contains(it));
    let is_role =
        |arn: &str| arn.starts_with("arn:") && arn.contains(":role/") && is_made_of(arn, "+=,.@:/_-");
    let is_external_id = |id: &str| (2..=1_224).contains(&id.len()) && is_made_of(id, "+=,.@:/_-");
    access.endpoint.as_deref().map(origin_of).transpose()?;
    Err(Refusal::lasting(match access {
        Access { region: Some(region), .. } if !is_region(region) => "a region is a name like eu-west-1",
        Access { role_arn: Some(arn), .. } if !is_role(arn) => {
            "a role is like arn:aws:iam::123456789012:role/logs"
        }
        Access { external_id: Some(_), role_arn: None, .. } => "an external ID needs a role",
        Access { external_id: Some(id), .. } if !is_external_id(id) => {
            "an external ID is 2 to 1,224 letters, digits and any of +=,.@:/_-"
        }
        _ => return Ok(()),
    }))
}

/// Other servers than AWS's have names such as `auto`.
pub(super) fn is_region(name: &str) -> bool {
    (1..=64).contains(&name.len()) && name.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it))
}

impl Grant {
    /// With how long it is good for.
    pub(crate) fn outside_aws(endpoint: String, secret: Option<Secret>) -> (Self, Duration) {
        let (keys, region, signer, clock) = Default::default();
        let variant = Variant { fips: false, dual_stack: false };
        let (who, endpoint) = (THE_NODE.into(), Some(endpoint));
        (Self { who, keys, secret, endpoint, variant, region, signer, clock }, KEYS_GOOD_FOR)
    }

    pub async fn sign(&self, request: &mut HttpRequest, service: &str, region: &str) -> Result<(), Refusal> {
        let Some(keys) = &self.keys else { return Ok(()) };
        self.signer.sign(request, keys, (service, region), self.clock.now()).await
    }

    /// The head of a GET from S3 with these headers and no query.
    pub(super) fn signed_get<'a>(
        &self,
        path: &str,
        headers: impl Iterator<Item = (&'a str, &'a str)> + Clone,
        region: &str,
        now: jiff::Timestamp,
    ) -> Result<RequestHead, Refusal> {
        let mut head = RequestHead::new(&http::Method::GET, path);
        headers.clone().for_each(|(name, value)| head.add(name, value.as_bytes()));
        if let Some(keys) = &self.keys {
            self.signer.sign_get((&mut head, path), headers, keys, region, now)?;
        }
        Ok(head)
    }
}

impl Grants {
    pub async fn current(&self) -> Fetched<Arc<Grant>> {
        let fetch = |was_refused| {
            let Self { cloud, provider, access, .. } = self.clone();
            async move {
                match (&cloud.node, provider) {
                    (Some(node), _) => node.lock().await.ask(provider, &access, was_refused).await,
                    (None, Provider::Aws) => cloud.fetch(&access).await,
                    (None, Provider::Azure) => cloud.azure_grant(&access, was_refused).await,
                    (None, Provider::Google) => cloud.google_grant(&access, was_refused).await,
                }
            }
        };
        self.renewed.get(fetch).await
    }

    pub fn doubt(&self) {
        self.renewed.doubt();
    }

    pub fn discard(&self) {
        self.renewed.discard();
    }
}

impl Cloud {
    /// With these in place of the environment's variables.
    pub fn new<T: Into<String>>(variables: impl IntoIterator<Item = (T, T)>) -> Arc<Self> {
        let variables = variables.into_iter().map(|(name, value)| (name.into(), value.into())).collect();
        Arc::new(Self { variables, ..Self::default() })
    }

    pub fn of_this_process() -> Arc<Self> {
        OF_THIS_PROCESS.get_or_init(|| Self::new(environment())).clone()
    }

    /// One that fetches nothing itself, but asks [`Self::lend`] at the other end.
    pub fn of_a_worker(node: tokio::net::UnixStream) -> Arc<Self> {
        let node = Some(Line::new(node).into());
        Arc::new(Self { variables: environment().collect(), node, ..Self::default() })
    }

    /// For a node that only this machine can reach, whose sources may then name this machine's servers.
    pub fn trust_loopback(&self) {
        self.trusts_loopback.store(true, Relaxed);
    }

    /// For AWS.
    pub async fn grant(self: &Arc<Self>, access: &Access) -> Result<Arc<Grant>, Refusal> {
        check_access(access)?;
        Ok(self.grants(Provider::Aws, access).current().await?.0)
    }

    /// Refuses a source's settings if they are of no use in its cloud, or bring no credentials.
    pub async fn try_access(self: &Arc<Self>, provider: Provider, access: &Access) -> Result<(), Refusal> {
        provider.check_access(access)?;
        check_access(access)?;
        self.grants(provider, access).current().await.map(drop)
    }

    /// For a refusal by a service other than S3, so that the next request has new credentials or the server's time.
    pub fn learn_from_refusal(
        self: &Arc<Self>,
        access: &Access,
        grant: &Grant,
        reply: &http::response::Parts,
        text: &str,
    ) {
        grant.clock.learn_from_refusal(reply, grant.clock.now());
        if SESSION_ENDED.iter().any(|code| text.contains(code)) {
            self.grants(Provider::Aws, access).discard();
        } else if reply.status.is_client_error() {
            self.grants(Provider::Aws, access).doubt();
        }
    }

    /// The region that a bucket has named, if requests went to another at first.
    pub fn region_found(&self, bucket: &str, access: &Access) -> Option<String> {
        self.learnt(Provider::Aws, bucket, access).region.lock().clone()
    }

    /// The server that a source's buckets are on, or None for AWS. Equal names on two servers are two buckets.
    pub fn server_of(&self, url: &str, access: &Access) -> Option<String> {
        self.server(Provider::of(url)?, access)
    }

    /// Whether both lead to one place under this URL.
    pub fn share_a_server(&self, url: &str, [one, other]: [&Access; 2]) -> bool {
        self.server_of(url, one) == self.server_of(url, other)
    }

    fn server(&self, provider: Provider, access: &Access) -> Option<String> {
        match provider {
            Provider::Aws => {
                let profile = self.profile_of(access).ok().flatten();
                origin_of(self.endpoint(access, profile.as_ref())?).ok().filter(|origin| !is_aws(origin))
            }
            Provider::Azure => self.azure_account(access).ok().map(|account| account.url),
            Provider::Google => self.google_endpoint(access).ok(),
        }
    }

    /// Of the servers that speak S3, only AWS's are known to.
    pub fn lists_rightly_from_any_key(&self, url: &str, access: &Access) -> bool {
        Provider::of(url) != Some(Provider::Aws) || self.server_of(url, access).is_none()
    }

    /// Whoever may add a source must not thereby choose who gets the node's signed requests and session token.
    /// So a server must be AWS's, or one that the node's operator has named.
    pub fn check_server(&self, url: &str, access: &Access) -> Result<(), Refusal> {
        let (origin, profile) = (origin_of(url)?, self.profile_of(access)?);
        let own = ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL_SQS", "AWS_ENDPOINT"];
        let mut named = (own.iter().filter_map(|name| self.variable(name)))
            .chain(profile.as_ref().and_then(Profile::s3_endpoint));
        let is_trusted = is_aws(&origin)
            || self.is_allowed_server(&origin)
            || named.any(|url| origin_of(url).is_ok_and(|named| named == origin));
        is_trusted.then_some(()).ok_or_else(|| untrusted(&origin))
    }

    /// Whether a source of any cloud may name it.
    pub(crate) fn is_allowed_server(&self, origin: &str) -> bool {
        let mut listed = self.variable(SOURCE_ENDPOINTS).unwrap_or_default().split([',', ' ']);
        is_loopback(origin) && self.trusts_loopback.load(Relaxed)
            || listed.any(|url| origin_of(url).is_ok_and(|listed| listed == origin))
    }

    /// Without credentials a client would ask the cloud's metadata address, even with another endpoint set, so
    /// that takes an explicit opt-in.
    pub(crate) fn check_has_credentials(&self, access: &Access) -> Result<(), Refusal> {
        let has_some = self.node.is_some()
            || access.profile.is_some()
            || ["AWS_ACCESS_KEY_ID", "AWS_PROFILE"].iter().any(|name| self.variable(name).is_some())
            || [INSTANCE_CREDENTIALS, "AWS_SKIP_SIGNATURE"].iter().any(|name| self.is_on(name));
        has_some.then_some(()).ok_or_else(no_credentials)
    }

    pub(super) fn grants(self: &Arc<Self>, provider: Provider, access: &Access) -> Grants {
        // One session of a role serves its buckets in all of AWS's regions.
        let region = access.region.clone().filter(|_| access.endpoint.is_some());
        let access = Access { region, requester_pays: false, ..access.clone() };
        let renewed = self.grants.lock().entry((provider, access.clone())).or_default().clone();
        Grants { cloud: self.clone(), provider, access, renewed }
    }

    pub(crate) fn learnt(&self, provider: Provider, bucket: &str, access: &Access) -> Arc<Learnt> {
        let key = (self.server(provider, access), bucket.to_owned());
        let new = || {
            Arc::new(Learnt {
                traffic: Arc::new(Traffic::of_a_bucket()),
                clock: BucketClock::default(),
                region: Mutex::default(),
            })
        };
        self.buckets.lock().entry(key).or_insert_with(new).clone()
    }

    /// With the settings that the library knows, such as those for encrypting what is written.
    pub(super) fn builder(&self) -> AmazonS3Builder {
        self.builder_with(|name| name.starts_with("AWS_"))
    }

    pub(super) fn builder_with(&self, is_told: impl Fn(&str) -> bool) -> AmazonS3Builder {
        let ours = self.variables.iter().filter(|(name, value)| is_told(name) && !value.is_empty());
        let known = ours.filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value)));
        known.fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value))
    }

    pub(crate) fn variable(&self, name: &str) -> Option<&str> {
        self.variables.get(name).map(String::as_str).filter(|value| !value.is_empty())
    }

    pub(crate) fn is_on(&self, name: &str) -> bool {
        self.variable(name).is_some_and(|value| value.eq_ignore_ascii_case("true"))
    }

    pub(super) fn variant(&self, profile: Option<&Profile>) -> Variant {
        // Both are off by default, as in AWS's tools, and not every region has such hosts. They gain validated
        // cryptography and IPv6; neither was measured. Turn them on where rules or the network demand it. See
        // journal/accounts.md.
        let is_on = |variable, setting| {
            let in_profile = profile.and_then(|profile| profile.get(setting));
            self.is_on(variable) || in_profile.is_some_and(|it| it.eq_ignore_ascii_case("true"))
        };
        Variant {
            fips: is_on("AWS_USE_FIPS_ENDPOINT", "use_fips_endpoint"),
            dual_stack: is_on("AWS_USE_DUALSTACK_ENDPOINT", "use_dualstack_endpoint"),
        }
    }

    /// AWS's own, unless another is `named`.
    pub(super) fn sts(&self, named: Option<&str>, region: &str, variant: Variant) -> Result<Sts, Refusal> {
        let url = match named {
            Some(url) => url.to_owned(),
            None => format!("https://{}/", variant.host("sts", region)?),
        };
        Ok(Sts { url, region: region.to_owned() })
    }

    fn profile(&self, name: &str) -> Result<Profile, Refusal> {
        let at_home = |file| PathBuf::from_iter([self.variable("HOME").unwrap_or("/"), ".aws", file]);
        let files = [("AWS_CONFIG_FILE", "config"), ("AWS_SHARED_CREDENTIALS_FILE", "credentials")];
        Profile::read(
            name,
            files.map(|(name, file)| self.variable(name).map_or_else(|| at_home(file), PathBuf::from)),
        )
    }

    /// As in AWS's tools, keys in the environment come before `AWS_PROFILE`.
    fn profile_name<'a>(&'a self, access: &'a Access) -> Option<&'a str> {
        let own = self.variable("AWS_PROFILE").filter(|_| self.variable("AWS_ACCESS_KEY_ID").is_none());
        access.profile.as_deref().or(own)
    }

    fn profile_of(&self, access: &Access) -> Result<Option<Profile>, Refusal> {
        self.profile_name(access).map(|name| self.profile(name)).transpose()
    }

    /// A source's own setting, then its own profile's, then the node's variables, then the node's profile's.
    fn setting<'a>(
        &'a self,
        given: Option<&'a str>,
        (access, in_profile): (&Access, Option<&'a str>),
        variables: &[&str],
    ) -> Option<&'a str> {
        let own = variables.iter().find_map(|name| self.variable(name));
        given.or(in_profile.filter(|_| access.profile.is_some())).or(own).or(in_profile)
    }

    fn endpoint<'a>(&'a self, access: &'a Access, profile: Option<&'a Profile>) -> Option<&'a str> {
        let in_profile = (access, profile.and_then(Profile::s3_endpoint));
        let variables = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
        self.setting(access.endpoint.as_deref(), in_profile, &variables)
    }

    async fn fetch(&self, access: &Access) -> Fetched<Grant> {
        check_access(access)?;
        access.endpoint.iter().try_for_each(|endpoint| self.check_server(endpoint, access))?;
        let profile = self.profile_of(access)?;
        let endpoint =
            self.endpoint(access, profile.as_ref()).map(|url| url.trim_end_matches('/').to_owned());
        let in_profile = (access, profile.as_ref().and_then(|profile| profile.get("region")));
        let region =
            self.setting(access.region.as_deref(), in_profile, &["AWS_REGION", "AWS_DEFAULT_REGION"]);
        let region = region.unwrap_or(DEFAULT_REGION).to_owned();

        let variant = self.variant(profile.as_ref());
        // A store such as MinIO is its own STS.
        let own_store = access.endpoint.as_deref().or(profile.as_ref().and_then(|it| it.get("endpoint_url")));
        let own_store = own_store.filter(|url| !origin_of(url).is_ok_and(|origin| is_aws(&origin)));
        let sts = || {
            let named = self
                .variable("AWS_ENDPOINT_URL_STS")
                .or(profile.as_ref().and_then(|it| it.get("sts.endpoint_url")))
                .or(own_store)
                .or(self.variable("AWS_ENDPOINT_URL"));
            // The node's own region is the nearest, and what its STS gives is good in all others.
            let region = self.variable("AWS_REGION").filter(|_| own_store.is_none()).unwrap_or(&region);
            self.sts(named, region, variant)
        };
        let mut identity = match self.profile_name(access) {
            Some(name) => self.identity_of(name, &sts, PROFILE_DEPTH_MAX).await?,
            None => self.own_identity().await?,
        };
        if let Some(role) = &access.role_arn {
            identity = assume(sts()?, role, identity.proof(access.external_id.as_deref())?).await?;
        }
        let (Identity { who, keys, good_for }, (signer, clock)) = (identity, Default::default());
        Ok((Grant { who, keys, secret: None, endpoint, variant, region, signer, clock }, good_for))
    }

    async fn own_identity(&self) -> Result<Identity, Refusal> {
        // Off by default, because most buckets refuse unsigned requests. It needs no credentials; any saving was not
        // measured. Turn it on for servers that take none. journal/accounts.md covers credentials, but not this
        // switch.
        let keys = if self.is_on("AWS_SKIP_SIGNATURE") {
            None
        } else if let Some(keys) = keys_in(|name| self.variable(&name.to_uppercase())) {
            Some(keys)
        } else if self.is_on(INSTANCE_CREDENTIALS) {
            let (keys, good_for) = self.machine_keys().await?;
            return Ok(Identity { who: THE_NODE.into(), keys: Some(keys), good_for });
        } else {
            return Err(no_credentials());
        };
        Ok(Identity { who: THE_NODE.into(), keys, good_for: KEYS_GOOD_FOR })
    }

    /// Exactly the one that a profile names, since another of the machine's identities may have other rights.
    async fn credential_source(&self, source: &str) -> Result<Identity, Refusal> {
        let (keys, good_for) = match source {
            "Environment" => {
                let missing = || Refusal::lasting("credential_source = Environment needs AWS_ACCESS_KEY_ID");
                (keys_in(|name| self.variable(&name.to_uppercase())).ok_or_else(missing)?, KEYS_GOOD_FOR)
            }
            _ if !self.is_on(INSTANCE_CREDENTIALS) => return Err(no_credentials()),
            "EcsContainer" => self.container_keys().await?,
            "Ec2InstanceMetadata" => self.instance_keys().await?,
            _ => {
                return Err(Refusal::lasting(
                    "a credential_source is Environment, EcsContainer or Ec2InstanceMetadata",
                ));
            }
        };
        Ok(Identity { who: THE_NODE.into(), keys: Some(keys), good_for })
    }

    async fn identity_of(
        &self,
        name: &str,
        sts: &(impl Fn() -> Result<Sts, Refusal> + Sync),
        depth_left: usize,
    ) -> Result<Identity, Refusal> {
        let (profile, who) = (self.profile(name)?, format!("profile `{name}`"));
        let unusable = |why: &str| Refusal::lasting(format!("{who} {why}"));
        let keys = keys_in(|name| profile.get(name));
        let own = keys.map(|keys| Identity { who: who.clone(), keys: Some(keys), good_for: KEYS_GOOD_FOR });
        let Some(role) = profile.get("role_arn") else {
            if let (None, Some(command)) = (&own, profile.get("credential_process")) {
                let (keys, good_for) = Keys::from_program(name, command).await?;
                return Ok(Identity { who, keys: Some(keys), good_for });
            }
            return own.ok_or_else(|| {
                unusable("has no keys, role_arn or credential_process; Spoor cannot use SSO")
            });
        };
        if let Some(file) = profile.get("web_identity_token_file") {
            let token =
                std::fs::read_to_string(file).map_err(|error| unusable(&format!("names {file}: {error}")))?;
            return assume(sts()?, role, Proof::WebIdentity { token, session_name: None }).await;
        }
        let source = match (profile.get("source_profile"), profile.get("credential_source")) {
            (Some(source), _) if source == name => {
                own.ok_or_else(|| unusable("is its own source, and has no keys"))?
            }
            (Some(_), _) if depth_left == 0 => return Err(unusable("is in a circle of source_profile")),
            (Some(source), _) => Box::pin(self.identity_of(source, sts, depth_left - 1)).await?,
            (None, Some(source)) => self.credential_source(source).await?,
            (None, None) => {
                return Err(unusable("has a role_arn, but no source_profile or credential_source"));
            }
        };
        assume(sts()?, role, source.proof(profile.get("external_id"))?).await
    }
}

impl Identity {
    fn proof(self, external_id: Option<&str>) -> Result<Proof, Refusal> {
        let keys = self.keys.ok_or_else(no_credentials)?;
        Ok(Proof::Keys { who: self.who, keys, external_id: external_id.map(str::to_owned) })
    }
}

async fn assume(sts: Sts, role: &str, proof: Proof) -> Result<Identity, Refusal> {
    let (keys, good_for) = sts.assume(role, proof).await?;
    Ok(Identity { who: role.to_owned(), keys: Some(keys), good_for })
}

fn keys_in<'a>(setting: impl Fn(&str) -> Option<&'a str>) -> Option<Keys> {
    Some(Keys {
        access_key_id: setting("aws_access_key_id")?.to_owned(),
        secret_access_key: setting("aws_secret_access_key")?.to_owned(),
        session_token: setting("aws_session_token").map(str::to_owned),
        expiration: None,
    })
}

pub(crate) fn untrusted(origin: &str) -> Refusal {
    Refusal::lasting(format!(
        "the node sends no credentials to {origin}: add that to {SOURCE_ENDPOINTS} on every node"
    ))
}

fn no_credentials() -> Refusal {
    Refusal::lasting(format!(
        "no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, \
         or {INSTANCE_CREDENTIALS}=true to use this machine's cloud role"
    ))
}

fn environment() -> impl Iterator<Item = (String, String)> {
    std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()))
}

#[cfg(test)]
#[tokio::test]
async fn a_profiles_keys_go_to_the_endpoint_that_it_gives_for_s3() {
    let (keys, url) =
        ("[profile a]\naws_access_key_id = id\naws_secret_access_key = secret", "http://127.0.0.1:9000");
    for between in ["", "services = own\n[services own]"] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("{keys}\n{between}\ns3 =\n  endpoint_url = {url}\n")).unwrap();
        let path = file.path().to_str().unwrap();
        let cloud = Cloud::new([
            ("AWS_CONFIG_FILE", path),
            ("AWS_SHARED_CREDENTIALS_FILE", path),
            ("AWS_PROFILE", "a"),
        ]);
        assert_eq!(cloud.fetch(&Access::default()).await.unwrap().0.endpoint.as_deref(), Some(url));
    }
}
