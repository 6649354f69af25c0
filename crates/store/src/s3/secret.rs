//! What Azure and Google are shown in place of AWS's signature, and how the library is asked for their tokens.

use std::sync::Arc;
use std::time::Duration;

use object_store::client::{HttpClient, HttpConnector};
use object_store::{ClientOptions, CredentialProvider};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Refusal, http_client};

const TOKEN_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(crate) enum Secret {
    /// Of OAuth.
    Token(String),
    AzureKey {
        account: String,
        key: String,
    },
    /// The query of a shared access signature.
    AzureSignature(String),
}

/// One serves all sources of a cloud. It keeps a token until that has four or five minutes left.
pub(crate) type Tokens<T> = Mutex<Option<Arc<dyn CredentialProvider<Credential = T>>>>;

/// After a refusal the provider is made anew, or it would give the same token again.
pub(crate) async fn token_from<T>(
    tokens: &Tokens<T>,
    was_refused: bool,
    provider: impl FnOnce() -> object_store::Result<Arc<dyn CredentialProvider<Credential = T>>>,
) -> Result<Arc<T>, Refusal> {
    let provider = match &mut *tokens.lock() {
        Some(known) if !was_refused => known.clone(),
        known => known.insert(provider().map_err(Refusal::lasting)?).clone(),
    };
    provider.get_credential().await.map_err(|error| Refusal::passing(format!("cannot get a token: {error}")))
}

/// The library's own client would follow a redirect with the secret, and trust other authorities than ours.
#[derive(Debug)]
pub(crate) struct TokenConnector;

impl HttpConnector for TokenConnector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(http_client("https:", TOKEN_TIMEOUT))
    }
}
