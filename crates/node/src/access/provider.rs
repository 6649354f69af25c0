//! Asks an OpenID Connect provider who someone is, by the code flow with PKCE.
//!
//! The node keeps nothing between the two steps, so any node can take the second. It reads the provider's
//! description and keys afresh each time. People sign on seldom, and so keys can rotate at any time.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::http::{StatusCode, header};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use reqwest::{Method, RequestBuilder, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sha2::{Digest, Sha256};
use spoor_model::Environment;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::id_token;
use super::person::{Claims, Person, values_of};
use super::secret::{random, sha256};
use crate::config::SignOn;
use crate::error::ApiError;

const PATIENCE: Duration = Duration::from_secs(10);
/// Anyone may ask for a step, and each holds a connection to the provider.
const STEPS_AT_ONCE: usize = 64;
/// Each is asked for if the provider lists it. Some refuse a scope that they do not know.
const USUAL_SCOPES: [&str; 3] = ["email", "profile", "groups"];
/// It takes `select_account`, does not take the standard's `login`, and lists neither.
const GOOGLE: &str = "https://accounts.google.com";

pub(crate) struct Provider {
    pub settings: SignOn,
    http: reqwest::Client,
    steps: Semaphore,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Wish {
    /// The provider refuses one that is not registered with it.
    redirect_uri: String,
    /// The provider is to ask who it is, even if someone is logged in there.
    #[serde(default)]
    as_someone_else: bool,
    /// The page is to show the code, and not trade it.
    #[serde(default)]
    for_terminal: bool,
}

/// What a client keeps while its user is at the provider.
#[derive(Serialize)]
pub(crate) struct Redirect {
    url: String,
    state: String,
    verifier: String,
}

/// What a client brings back from the provider.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Proof {
    code: String,
    verifier: String,
    redirect_uri: String,
}

/// The provider as it describes itself now.
#[derive(Deserialize)]
struct Description {
    issuer: String,
    authorization_endpoint: String,
    token_endpoint: String,
    jwks_uri: String,
    userinfo_endpoint: Option<String>,
    #[serde(default)]
    scopes_supported: Vec<String>,
    #[serde(default)]
    token_endpoint_auth_methods_supported: Vec<String>,
}

impl Provider {
    /// Asks the provider nothing, so a node starts while that is down.
    pub fn new(settings: SignOn) -> anyhow::Result<Self> {
        let issuer = private_url(&settings.issuer).context("--oidc-issuer takes an https:// URL")?;
        let mut http =
            reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).timeout(PATIENCE);
        if issuer.scheme() == "http" {
            http = http.no_proxy();
        }
        Ok(Self { settings, http: http.build()?, steps: Semaphore::new(STEPS_AT_ONCE) })
    }

    async fn step(&self) -> Result<(Description, SemaphorePermit<'_>), ApiError> {
        let too_many =
            |_| ApiError::new(StatusCode::TOO_MANY_REQUESTS, "too many people are signing on at once");
        let (turn, issuer) = (self.steps.try_acquire().map_err(too_many)?, &self.settings.issuer);
        let url = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
        let description: Description = fetch(self.request(Method::GET, &url)?).await?;
        if description.issuer != *issuer {
            return Err(unusable(format!("it calls itself {}, and not {issuer}", description.issuer)));
        }
        Ok((description, turn))
    }

    fn request(&self, method: Method, url: &str) -> Result<RequestBuilder, ApiError> {
        Ok(self.http.request(method, private_url(url).map_err(unusable)?))
    }

    pub async fn begin(&self, wish: Wish, environment: &Environment) -> Result<Redirect, ApiError> {
        let (description, _turn) = self.step().await?;
        let usual = description.scopes_supported.into_iter().filter(|it| USUAL_SCOPES.contains(&&**it));
        let scopes = self.settings.scopes.clone().unwrap_or_else(|| usual.collect());
        let state = format!("{}{}", if wish.for_terminal { "terminal-" } else { "" }, random(environment));
        let verifier = random(environment);
        let prompt = if self.settings.issuer == GOOGLE { "select_account" } else { "login" };
        let mut url = private_url(&description.authorization_endpoint).map_err(unusable)?;
        url.query_pairs_mut().extend_pairs(wish.as_someone_else.then_some(("prompt", prompt))).extend_pairs(
            [
                ("response_type", "code"),
                ("client_id", &self.settings.client_id),
                ("redirect_uri", &wish.redirect_uri),
                ("scope", format!("openid {}", scopes.join(" ")).trim_end()),
                ("state", &state),
                ("nonce", &nonce_of(&verifier)),
                ("code_challenge", &BASE64_URL_SAFE_NO_PAD.encode(Sha256::digest(&verifier))),
                ("code_challenge_method", "S256"),
            ],
        );
        Ok(Redirect { url: url.into(), state, verifier })
    }

    /// Gives the person, and their groups.
    pub async fn finish(&self, proof: Proof) -> Result<(Person, BTreeSet<String>), ApiError> {
        let (description, _turn) = self.step().await?;
        let tokens = self.trade(&proof, &description).await?;
        let token = tokens["id_token"].as_str().ok_or_else(|| refused("the provider gave no ID token"))?;
        let published: Value = fetch(self.request(Method::GET, &description.jwks_uri)?).await?;
        let keys = published["keys"].as_array().map_or(&[][..], Vec::as_slice);
        let claims = id_token::verify(token, keys, &self.settings, &nonce_of(&proof.verifier))
            .map_err(|fault| refused(format!("the ID token is not valid: {fault}")))?;
        let wanted = &self.settings.groups_claims;
        if claims
            .get("_claim_names")
            .is_some_and(|elsewhere| wanted.iter().any(|it| elsewhere.get(it).is_some()))
        {
            return Err(refused(
                "you are in too many groups for the provider to name; have it send only those assigned to Spoor",
            ));
        }
        let (subject, mut documents) = (claims["sub"].as_str().unwrap_or_default().to_owned(), vec![claims]);
        // A provider may put no more than the subject into the token, and tell the rest when asked.
        let lacks_groups = wanted.iter().any(|claim| values_of(claim, &documents).is_none());
        if (lacks_groups || values_of("email", &documents).is_none())
            && let (Some(url), Some(access)) =
                (&description.userinfo_endpoint, tokens["access_token"].as_str())
        {
            match self.user_information(url, access, &subject).await {
                Ok(told) => documents.push(told),
                Err(error) if lacks_groups => return Err(error),
                // Entra's is on another host, which a node may be unable to reach, and vouches for no address anyway.
                Err(error) => {
                    tracing::warn!(error = error.message(), "a person signs on without their address")
                }
            }
        }
        let groups = wanted.iter().filter_map(|claim| values_of(claim, &documents)).flatten().collect();
        Ok((Person::described_in(&documents, &self.settings.issuer, &subject), groups))
    }

    async fn user_information(
        &self,
        url: &str,
        access_token: &str,
        subject: &str,
    ) -> Result<Claims, ApiError> {
        let told: Claims = fetch(self.request(Method::GET, url)?.bearer_auth(access_token)).await?;
        let is_theirs = told.get("sub").is_some_and(|it| it == subject);
        is_theirs.then_some(told).ok_or_else(|| refused("the provider's user information is of someone else"))
    }

    /// A client's secret goes into the body, as Entra and Google describe it, or into a header. No provider tells which
    /// of the two a client is registered for, and Okta refuses both at once. A refusal of the client spends no code.
    async fn trade(&self, proof: &Proof, description: &Description) -> Result<Value, ApiError> {
        let SignOn { client_id, client_secret, .. } = &self.settings;
        let post = |client: &[(&str, &String)]| {
            let mut form = form_urlencoded::Serializer::new(String::new());
            form.extend_pairs(client).extend_pairs([
                ("grant_type", "authorization_code"),
                ("code", &proof.code),
                ("code_verifier", &proof.verifier),
                ("redirect_uri", &proof.redirect_uri),
            ]);
            let request = self.request(Method::POST, &description.token_endpoint)?.body(form.finish());
            Ok::<_, ApiError>(request.header(header::CONTENT_TYPE, "application/x-www-form-urlencoded"))
        };
        let mut ways = Vec::new();
        if let Some(secret) = client_secret {
            if description.token_endpoint_auth_methods_supported.iter().any(|it| it == "client_secret_post") {
                ways.push(post(&[("client_id", client_id), ("client_secret", secret)])?);
            }
            let encoded = |text: &str| String::from_iter(form_urlencoded::byte_serialize(text.as_bytes()));
            ways.push(post(&[])?.basic_auth(encoded(client_id), Some(encoded(secret))));
        } else {
            ways.push(post(&[("client_id", client_id)])?);
        }
        let mut answer = Value::Null;
        for request in ways {
            answer = request.send().await.map_err(unusable)?.json().await.map_err(unusable)?;
            if answer["error"] != "invalid_client" {
                break;
            }
        }
        match answer["error"].as_str() {
            Some(error) => {
                Err(refused(format!("{error}: {}", answer["error_description"].as_str().unwrap_or(""))))
            }
            None => Ok(answer),
        }
    }
}

async fn fetch<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, ApiError> {
    async { request.send().await?.error_for_status()?.json().await }.await.map_err(unusable)
}

/// Ties the ID token to the one client that holds the verifier.
fn nonce_of(verifier: &str) -> String {
    sha256(&format!("nonce {verifier}"))
}

/// Nobody on the network can read or change what is sent there.
fn private_url(text: &str) -> anyhow::Result<Url> {
    let url = Url::parse(text)?;
    let is_loopback = matches!(url.host_str(), Some("127.0.0.1" | "localhost" | "[::1]"));
    ensure!(
        url.scheme() == "https" || (url.scheme() == "http" && is_loopback),
        "{url} is not an https:// URL"
    );
    Ok(url)
}

fn unusable(error: impl Into<Box<dyn std::error::Error>>) -> ApiError {
    let error = error.into();
    let causes = std::iter::successors(Some(&*error), |it| it.source()).map(ToString::to_string);
    ApiError::unavailable(format!(
        "the identity provider cannot be used: {}",
        Vec::from_iter(causes).join(": ")
    ))
}

fn refused(reason: impl std::fmt::Display) -> ApiError {
    ApiError::new(StatusCode::FORBIDDEN, format!("the sign-on is refused: {reason}"))
}

#[cfg(test)]
mod tests {
    use jsonwebtoken::jwk::Jwk;
    use jsonwebtoken::{Algorithm, EncodingKey, Header};
    use serde_json::json;

    use super::*;

    /// The name of someone whose ID token has groups and no address.
    async fn name_given(user_information: Value) -> String {
        // PKCS #8 for an Ed25519 key, whose last 32 bytes may be any.
        let key = EncodingKey::from_ed_der(
            &[hex::decode("302e020100300506032b657004220420").unwrap(), vec![7; 32]].concat(),
        );
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let issuer = format!("http://{}", listener.local_addr().unwrap());
        let claims = json!({
            "iss": issuer, "sub": "7", "aud": "spoor", "iat": 0, "exp": 1_u64 << 40, "nonce": nonce_of("v"),
            "groups": ["soc"],
        });
        // One document answers all but the last request.
        let document = json!({
            "issuer": issuer, "authorization_endpoint": issuer, "token_endpoint": issuer, "jwks_uri": issuer,
            "userinfo_endpoint": format!("{issuer}/user"),
            "keys": [Jwk::from_encoding_key(&key, Algorithm::EdDSA).unwrap()],
            "id_token": jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &key).unwrap(),
            "access_token": "a",
        });
        let routes = axum::Router::new()
            .route("/user", axum::routing::get(async || axum::Json(user_information)))
            .fallback(async || axum::Json(document));
        tokio::spawn(axum::serve(listener, routes).into_future());
        let (client_id, groups_claims) = ("spoor".into(), vec!["groups".into()]);
        let settings = SignOn {
            issuer,
            client_id,
            client_secret: None,
            scopes: None,
            groups_claims,
            session_length: PATIENCE,
        };
        let proof = Proof { code: "c".into(), verifier: "v".into(), redirect_uri: "r".into() };
        let (person, groups) = Provider::new(settings).unwrap().finish(proof).await.unwrap();
        assert_eq!(groups, ["soc".into()].into());
        person.name
    }

    #[tokio::test]
    async fn an_address_is_asked_for_though_the_token_has_the_groups() {
        let told = |sub| json!({ "sub": sub, "email": "a@example.com", "email_verified": true, "groups": ["other"] });
        assert_eq!(name_given(told("7")).await, "a@example.com");
        for useless in [told("8"), json!("no object")] {
            assert!(name_given(useless).await.starts_with("7#"));
        }
    }
}
