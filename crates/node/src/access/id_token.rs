//! Whether an ID token is the provider's, and was made for this client and this sign-on.

use anyhow::{Context, Result, bail, ensure};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{AlgorithmFamily, DecodingKey, Validation};
use serde_json::Value;

use super::person::Claims;
use crate::config::SignOn;

/// `keys` are the provider's, as JSON Web Keys.
pub(super) fn verify(token: &str, keys: &[Value], settings: &SignOn, nonce: &str) -> Result<Claims> {
    let header = jsonwebtoken::decode_header(token).ok().context("it has no signature of a known kind")?;
    let mut rules = Validation::new(header.alg);
    // The provider's clock may be ahead, so a token may begin a little later. It gets no more time at its end.
    rules.validate_nbf = true;
    rules.reject_tokens_expiring_in_less_than = rules.leeway;
    rules.set_required_spec_claims(&["iss", "sub", "aud", "exp"]);
    rules.set_audience(&[&settings.client_id]);
    match settings.issuer.as_str() {
        // Google may leave out the scheme.
        google @ "https://accounts.google.com" => rules.set_issuer(&[google, "accounts.google.com"]),
        issuer => rules.set_issuer(&[issuer]),
    }
    let named = keys.iter().filter(|key| header.kid.as_deref().is_none_or(|id| key["kid"] == id));
    let keys = named.filter_map(|key| DecodingKey::from_jwk(&serde_json::from_value(key.clone()).ok()?).ok());
    // Anyone could sign with a symmetric key that is published.
    for key in keys.filter(|key| key.family() != AlgorithmFamily::Hmac) {
        let claims: Claims = match jsonwebtoken::decode(token, &key, &rules).map_err(|it| it.into_kind()) {
            Ok(token) => token.claims,
            Err(ErrorKind::InvalidIssuer) => bail!("it is of another issuer"),
            Err(ErrorKind::InvalidAudience) => bail!("it is for another audience"),
            Err(ErrorKind::ExpiredSignature) => bail!("it has expired"),
            Err(ErrorKind::ImmatureSignature) => bail!("it is not valid yet; check this node's clock"),
            Err(ErrorKind::MissingRequiredClaim(claim)) => bail!("it has no `{claim}`"),
            Err(_) => continue,
        };
        ensure!(claims["iss"].is_string(), "it names a list of issuers");
        ensure!(claims["sub"] != "", "it has no `sub`");
        ensure!(claims.get("iat").is_some_and(Value::is_number), "it has no `iat`");
        let is_shared = claims["aud"].as_array().is_some_and(|all| all.len() > 1);
        let is_ours = claims.get("azp").map_or(!is_shared, |party| *party == *settings.client_id);
        ensure!(is_ours, "it was given to another of its audiences");
        ensure!(claims.get("nonce").is_some_and(|it| it == nonce), "it is of another sign-on");
        return Ok(claims);
    }
    bail!("its signature is not the provider's")
}
