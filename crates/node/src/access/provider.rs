//! Asks an OpenID Connect provider who someone is: by the code flow with PKCE for the page, and by the device flow
//! for a terminal.
//!
//! The node keeps nothing between the steps of a flow, so any node can take the next. It reads the provider's
//! description and keys afresh for each step. People sign on seldom, and so keys can rotate at any time.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::http::StatusCode;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use futures::future::BoxFuture;
use openidconnect::core::{
    CoreAuthDisplay, CoreAuthenticationFlow, CoreClaimName, CoreClaimType, CoreClient, CoreClientAuthMethod,
    CoreDeviceAuthorizationResponse, CoreGenderClaim, CoreGrantType, CoreJsonWebKey,
    CoreJweContentEncryptionAlgorithm, CoreJweKeyManagementAlgorithm, CoreResponseMode, CoreResponseType,
    CoreSubjectIdentifierType, CoreTokenResponse,
};
use openidconnect::{
    AdditionalClaims, AdditionalProviderMetadata, AsyncHttpClient, AuthorizationCode, ClientId, ClientSecret,
    CsrfToken, DeviceAuthorizationUrl, EndpointMaybeSet, EndpointNotSet, EndpointSet, ErrorResponse,
    HttpRequest, HttpResponse, IssuerUrl, Nonce, OAuth2TokenResponse, PkceCodeChallenge, PkceCodeVerifier,
    ProviderMetadata, RedirectUrl, RequestTokenError, Scope, TokenResponse, UserInfoClaims,
};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};

use super::grant::Person;
use super::secret::sha256;
use crate::config::SignOn;
use crate::error::ApiError;

const PATIENCE: Duration = Duration::from_secs(10);
/// Anyone may ask for a step, and each holds a connection to the provider.
const STEPS_AT_ONCE: usize = 64;
/// Each is asked for if the provider lists it. Some refuse a scope that they do not know.
const USUAL_SCOPES: [&str; 3] = ["email", "profile", "groups"];
const NAME_BYTES_MAX: usize = 255;

pub(crate) struct Provider {
    pub settings: SignOn,
    issuer: IssuerUrl,
    http: Http,
    steps: Semaphore,
}

/// What the page keeps while its user is at the provider.
#[derive(Serialize)]
pub(crate) struct Redirect {
    url: String,
    state: String,
    verifier: String,
}

/// What a client brings back from the provider.
#[derive(Deserialize)]
#[serde(tag = "flow", rename_all = "lowercase", deny_unknown_fields)]
pub(crate) enum Proof {
    Code { code: String, verifier: String, redirect_uri: String },
    Device { device_code: String, interval: u16 },
}

pub(crate) enum Answer {
    Known {
        person: Person,
        groups: BTreeSet<String>,
    },
    /// The person has not approved the device yet.
    AskAgainIn(Duration),
}

type Client = CoreClient<
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;

/// The provider as it describes itself now.
struct Step<'a> {
    client: Client,
    device_url: Option<DeviceAuthorizationUrl>,
    scopes: Vec<Scope>,
    _turn: SemaphorePermit<'a>,
}

impl Provider {
    /// Asks the provider nothing, so a node starts while that is down.
    pub fn new(settings: SignOn) -> anyhow::Result<Self> {
        let issuer = IssuerUrl::new(settings.issuer.clone()).ok().filter(|it| is_private(it.url()));
        let issuer = issuer.ok_or_else(|| anyhow::anyhow!("--oidc-issuer takes an https:// URL"))?;
        let mut http =
            reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).timeout(PATIENCE);
        if issuer.url().scheme() == "http" {
            http = http.no_proxy();
        }
        Ok(Self { settings, issuer, http: Http(http.build()?), steps: Semaphore::new(STEPS_AT_ONCE) })
    }

    async fn step(&self) -> Result<Step<'_>, ApiError> {
        let too_many =
            |_| ApiError::new(StatusCode::TOO_MANY_REQUESTS, "too many people are signing on at once");
        let _turn = self.steps.try_acquire().map_err(too_many)?;
        let metadata = Metadata::discover_async(self.issuer.clone(), &self.http).await.map_err(unusable)?;
        let scopes = match &self.settings.scopes {
            Some(scopes) => scopes.iter().cloned().map(Scope::new).collect(),
            None => {
                let listed = metadata.scopes_supported().into_iter().flatten();
                listed.filter(|scope| USUAL_SCOPES.contains(&scope.as_str())).cloned().collect()
            }
        };
        let device_url = metadata.additional_metadata().device_authorization_endpoint.clone();
        let (id, secret) = (self.settings.client_id.clone(), self.settings.client_secret.clone());
        let client =
            CoreClient::from_provider_metadata(metadata, ClientId::new(id), secret.map(ClientSecret::new));
        Ok(Step { client, device_url, scopes, _turn })
    }

    /// The provider refuses any `redirect_uri` that is not registered with it.
    pub async fn begin_in_browser(&self, redirect_uri: String) -> Result<Redirect, ApiError> {
        let redirect_uri = RedirectUrl::new(redirect_uri).map_err(ApiError::invalid)?;
        let step = self.step().await?;
        let (challenge, verifier) = PkceCodeChallenge::new_random_sha256();
        let nonce = nonce_of(verifier.secret());
        let (url, state, _) = (step.client.set_redirect_uri(redirect_uri))
            .authorize_url(CoreAuthenticationFlow::AuthorizationCode, CsrfToken::new_random, || nonce)
            .add_scopes(step.scopes)
            .set_pkce_challenge(challenge)
            .url();
        Ok(Redirect { url: url.into(), state: state.into_secret(), verifier: verifier.into_secret() })
    }

    pub async fn begin_on_device(&self) -> Result<CoreDeviceAuthorizationResponse, ApiError> {
        let step = self.step().await?;
        let url = step.device_url.ok_or_else(|| {
            ApiError::invalid("the identity provider does not offer the device flow, which a terminal needs")
        })?;
        let client = step.client.set_device_authorization_url(url);
        client.exchange_device_code().add_scopes(step.scopes).request_async(&self.http).await.map_err(failed)
    }

    pub async fn finish(&self, proof: Proof) -> Result<Answer, ApiError> {
        let Step { client, _turn, .. } = self.step().await?;
        match proof {
            Proof::Code { code, verifier, redirect_uri } => {
                let nonce = nonce_of(&verifier);
                let client =
                    client.set_redirect_uri(RedirectUrl::new(redirect_uri).map_err(ApiError::invalid)?);
                let request = client.exchange_code(AuthorizationCode::new(code)).map_err(unusable)?;
                let request = request.set_pkce_verifier(PkceCodeVerifier::new(verifier));
                let tokens = request.request_async(&self.http).await.map_err(failed)?;
                self.identify(&client, &tokens, Some(nonce)).await
            }
            Proof::Device { device_code, interval } => {
                let begun = json!({
                    "device_code": device_code, "interval": interval, "expires_in": PATIENCE.as_secs(),
                    "user_code": "", "verification_uri": self.issuer,
                });
                let begun: CoreDeviceAuthorizationResponse =
                    serde_json::from_value(begun).map_err(unusable)?;
                // The crate would ask until the person is done. The client does that, so that no node holds the wait.
                let (pauses, mut first_pause) = mpsc::unbounded_channel();
                let pause = |length| {
                    let _ = pauses.send(length);
                    std::future::pending()
                };
                let request = client.exchange_device_access_token(&begun).map_err(unusable)?;
                let tokens = tokio::select! {
                    tokens = request.request_async(&self.http, pause, None) => tokens.map_err(failed)?,
                    Some(length) = first_pause.recv() => return Ok(Answer::AskAgainIn(length)),
                };
                self.identify(&client, &tokens, None).await
            }
        }
    }

    async fn identify(
        &self,
        client: &Client,
        tokens: &CoreTokenResponse,
        nonce: Option<Nonce>,
    ) -> Result<Answer, ApiError> {
        let token = tokens.id_token().ok_or_else(|| refused("the provider gave no ID token"))?;
        let has_nonce = |given: Option<&Nonce>| {
            if nonce.as_ref().is_none_or(|nonce| given.map(Nonce::secret) == Some(nonce.secret())) {
                Ok(())
            } else {
                Err("it is of another sign-on".to_owned())
            }
        };
        let claims =
            token.claims(&client.id_token_verifier(), has_nonce).map_err(|error| refused(causes(error)))?;
        let mut all = payload_of(&token.to_string()).unwrap_or_default();
        let groups_claim = &self.settings.groups_claim;
        if all.get("_claim_names").is_some_and(|elsewhere| elsewhere.get(groups_claim).is_some()) {
            return Err(refused(
                "you are in too many groups for the provider to name; have it send only those assigned to Spoor",
            ));
        }
        // A provider may put no more than the subject into the token, and tell the rest when asked.
        if !all.contains_key(groups_claim)
            && let Ok(request) =
                client.user_info(tokens.access_token().clone(), Some(claims.subject().clone()))
        {
            let told: UserInfoClaims<OtherClaims, CoreGenderClaim> =
                request.request_async(&self.http).await.map_err(unusable)?;
            all.extend(json!(told).as_object().cloned().unwrap_or_default());
        }
        let groups = match all.get(groups_claim) {
            Some(Value::Array(names)) => names.iter().filter_map(Value::as_str).map(str::to_owned).collect(),
            Some(Value::String(name)) => [name.clone()].into(),
            _ => BTreeSet::new(),
        };
        let subject = claims.subject().to_string();
        let name = ["email", "preferred_username"]
            .iter()
            .find_map(|claim| all.get(*claim)?.as_str())
            .unwrap_or(&subject);
        let name = name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned();
        Ok(Answer::Known { person: Person { name, issuer: claims.issuer().to_string(), subject }, groups })
    }
}

/// Ties the ID token to the one browser that holds the verifier.
fn nonce_of(verifier: &str) -> Nonce {
    Nonce::new(sha256(&format!("nonce {verifier}")))
}

/// Of a token that has been verified. The name of the groups' claim is a setting, so no type can hold it.
fn payload_of(token: &str) -> Option<Map<String, Value>> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?).ok()
}

/// Whether nobody on the network can read or change what is sent there.
fn is_private(url: &reqwest::Url) -> bool {
    url.scheme() == "https"
        || (url.scheme() == "http" && matches!(url.host_str(), Some("127.0.0.1" | "localhost" | "[::1]")))
}

fn causes(error: impl std::error::Error) -> String {
    let chain = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
    Vec::from_iter(chain.map(ToString::to_string)).join(": ")
}

fn unusable(error: impl std::error::Error) -> ApiError {
    ApiError::unavailable(format!("the identity provider cannot be used: {}", causes(error)))
}

fn refused(reason: impl std::fmt::Display) -> ApiError {
    ApiError::new(StatusCode::FORBIDDEN, format!("the sign-on is refused: {reason}"))
}

fn failed<T: ErrorResponse + 'static>(error: RequestTokenError<std::io::Error, T>) -> ApiError {
    match error {
        RequestTokenError::ServerResponse(reason) => refused(reason),
        other => unusable(other),
    }
}

/// The crate's own adapter is for an older `reqwest`, which would be a second HTTP and TLS stack.
struct Http(reqwest::Client);

impl<'a> AsyncHttpClient<'a> for Http {
    type Error = std::io::Error;
    type Future = BoxFuture<'a, std::io::Result<HttpResponse>>;

    fn call(&'a self, request: HttpRequest) -> Self::Future {
        let exchange = async move {
            let request = reqwest::Request::try_from(request)?;
            anyhow::ensure!(is_private(request.url()), "{} is not an https:// URL", request.url());
            let response = self.0.execute(request).await?;
            let mut answer = HttpResponse::default();
            (*answer.status_mut(), *answer.headers_mut()) = (response.status(), response.headers().clone());
            *answer.body_mut() = response.bytes().await?.into();
            Ok(answer)
        };
        Box::pin(async move { exchange.await.map_err(|error| std::io::Error::other(format!("{error:#}"))) })
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct OtherClaims {
    #[serde(flatten)]
    all: Map<String, Value>,
}

impl AdditionalClaims for OtherClaims {}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct DeviceEndpoint {
    device_authorization_endpoint: Option<DeviceAuthorizationUrl>,
}

impl AdditionalProviderMetadata for DeviceEndpoint {}

type Metadata = ProviderMetadata<
    DeviceEndpoint,
    CoreAuthDisplay,
    CoreClientAuthMethod,
    CoreClaimName,
    CoreClaimType,
    CoreGrantType,
    CoreJweContentEncryptionAlgorithm,
    CoreJweKeyManagementAlgorithm,
    CoreJsonWebKey,
    CoreResponseMode,
    CoreResponseType,
    CoreSubjectIdentifierType,
>;
