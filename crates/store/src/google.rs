//! Google Cloud Storage, whose XML API is that of S3 with a token for a signature.
//!
//! It holds only logs. An index needs conditional writes, which Google spells otherwise and no emulator honours.

use std::sync::Arc;

use http::HeaderValue;
use http::header::{ACCEPT_ENCODING, AUTHORIZATION};
use object_store::client::HttpRequest;
use object_store::gcp::{GcpCredentialProvider, GoogleCloudStorage, GoogleCloudStorageBuilder};
use spoor_model::Access;

use crate::s3::{
    Fetched, INSTANCE_CREDENTIALS, Secret, TokenConnector, no_retries, origin_of, token_from, untrusted,
};
use crate::{Cloud, Grant, OpenError, Provider, Refusal};

const PUBLIC_ENDPOINT: &str = "https://storage.googleapis.com";
/// The first that is set is used. The library knows each by its name in lower case.
const KEYS: [&str; 3] =
    ["GOOGLE_SERVICE_ACCOUNT_KEY", "GOOGLE_SERVICE_ACCOUNT", "GOOGLE_APPLICATION_CREDENTIALS"];

enum Identity<'a> {
    /// `None` for unsigned requests.
    Fixed(Option<&'a str>),
    /// A variable of [`KEYS`], and its value.
    Key(&'static str, &'a str),
    Machine,
}

impl Cloud {
    /// It makes no request.
    pub(crate) fn google_bucket(
        self: &Arc<Self>,
        name: &str,
        access: &Access,
    ) -> Result<GoogleCloudStorage, OpenError> {
        self.google_identity()?;
        let builder = GoogleCloudStorageBuilder::new()
            .with_bucket_name(name)
            // Where the library thinks that it sends to, and says so in its errors.
            .with_base_url("gs://google")
            .with_bearer_token("unused")
            .with_skip_signature(true)
            .with_retry(no_retries());
        Ok(builder.with_http_connector(self.service(Provider::Google, name, access, true)?).build()?)
    }

    pub(crate) fn google_endpoint(&self, access: &Access) -> Result<String, Refusal> {
        origin_of(access.endpoint.as_deref().or(self.variable("GOOGLE_BASE_URL")).unwrap_or(PUBLIC_ENDPOINT))
    }

    pub(crate) async fn google_grant(&self, access: &Access, was_refused: bool) -> Fetched<Grant> {
        let (origin, own) = (self.google_endpoint(access)?, self.google_endpoint(&Access::default())?);
        if origin != PUBLIC_ENDPOINT && origin != own && !self.is_allowed_server(&origin) {
            return Err(untrusted(&origin));
        }
        let token = match self.google_identity()? {
            Identity::Fixed(token) => token.map(str::to_owned),
            identity => {
                Some(token_from(&self.google_tokens, was_refused, || tokens(identity)).await?.bearer.clone())
            }
        };
        Ok(Grant::outside_aws(origin, token.map(Secret::Token)))
    }

    /// The library's last resort is the metadata address, so that takes an explicit opt-in.
    fn google_identity(&self) -> Result<Identity<'_>, Refusal> {
        // Off by default, because most buckets refuse unsigned requests. It needs no credentials, and gains nothing
        // else. Turn it on for public buckets. See journal/other-clouds.md.
        if self.is_on("GOOGLE_SKIP_SIGNATURE") {
            Ok(Identity::Fixed(None))
        } else if let token @ Some(_) = self.variable("GOOGLE_BEARER_TOKEN") {
            Ok(Identity::Fixed(token))
        } else if let Some(key) = KEYS.iter().find_map(|name| Some(Identity::Key(name, self.variable(name)?)))
        {
            Ok(key)
        } else if self.is_on(INSTANCE_CREDENTIALS) {
            Ok(Identity::Machine)
        } else {
            Err(Refusal::lasting(format!(
                "no Google credentials: set GOOGLE_APPLICATION_CREDENTIALS, or {INSTANCE_CREDENTIALS}=true to use \
                 this machine's or pod's service account"
            )))
        }
    }
}

/// Only a whole client of the library gives its provider away.
fn tokens(identity: Identity) -> object_store::Result<GcpCredentialProvider> {
    let mut builder = GoogleCloudStorageBuilder::new().with_bucket_name("unused");
    if let Identity::Key(variable, value) = identity {
        // The library's error would quote the value, which may be the key itself by mistake.
        if let Some(error) = (variable != KEYS[0]).then(|| std::fs::metadata(value).err()).flatten() {
            let source = format!("{variable} must be the path of a file: {error}").into();
            return Err(object_store::Error::Generic { store: "GCS", source });
        }
        builder = builder.with_config(variable.to_ascii_lowercase().parse()?, value);
    }
    Ok(builder.with_retry(no_retries()).with_http_connector(TokenConnector).build()?.credentials().clone())
}

pub(crate) fn sign(request: &mut HttpRequest, secret: Option<&Secret>) -> Result<(), Refusal> {
    // Or an object that is marked as gzip would be inflated on the way, and sent whole whatever the range.
    if request.uri().query().is_none_or(|query| query.starts_with("generation=")) {
        request.headers_mut().insert(ACCEPT_ENCODING, HeaderValue::from_static("gzip"));
    }
    if let Some(Secret::Token(token)) = secret {
        request
            .headers_mut()
            .insert(AUTHORIZATION, format!("Bearer {token}").try_into().map_err(Refusal::lasting)?);
    }
    Ok(())
}

/// What would mend a refusal with this code.
pub(crate) fn advice(code: &str) -> Option<&'static str> {
    match code {
        "AccessDenied" => Some("The node needs the role Storage Object Viewer on the bucket"),
        "NoSuchBucket" => Some("Check the bucket's name"),
        _ => None,
    }
}

#[test]
fn a_key_in_place_of_its_path_is_not_quoted() {
    for variable in &KEYS[1..] {
        let error = tokens(Identity::Key(variable, r#"{"private_key":"hunter2"}"#)).unwrap_err().to_string();
        assert!(error.contains(variable) && !error.contains("hunter2"), "{error}");
    }
}
