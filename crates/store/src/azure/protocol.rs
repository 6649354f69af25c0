//! What Azure's requests and replies have of their own: the signature, the kind of blob, and the reasons for refusing.

use base64::prelude::{BASE64_STANDARD, Engine};
use http::Uri;
use object_store::azure::{AzureAccessKey, AzureAuthorizer, AzureCredential, split_sas};
use object_store::client::{HttpRequest, HttpResponse};
use spoor_model::Tag;

use crate::s3::Secret;
use crate::{Refusal, RefusalKind};

/// The first whose listings can start at a name. Since 2020-10-02 they also show a hierarchical namespace.
const API_VERSION: &str = "2023-05-03";

/// Marks a reply from a blob that can only be appended to, and has the second in which it was created.
#[derive(Clone, Copy)]
pub(super) struct AppendBlob(i64);

impl AppendBlob {
    /// From a blob's properties, which listings and headers spell alike.
    pub fn of(kind: &str, created: &str) -> Option<Self> {
        let created = || jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(created).ok();
        (kind == "AppendBlob").then(created)?.map(|created| Self(created.as_second()))
    }
}

/// A blob's `Content-MD5`, in base64. The library has no place for it, so in listings and HEADs it stands for the version's ID,
/// which nobody takes from those.
#[derive(Clone)]
pub(crate) struct Md5(pub(super) String);

impl Md5 {
    /// No ID has a space.
    const MARK: &str = "md5 ";

    pub(super) fn as_id(&self) -> Option<String> {
        (!self.0.is_empty()).then(|| [Self::MARK, &self.0].concat())
    }

    pub fn in_place_of_id(id: &str) -> Option<[u8; 16]> {
        BASE64_STANDARD.decode(id.strip_prefix(Self::MARK)?).ok()?.try_into().ok()
    }
}

/// A listing gives an ETag without the quotes that a header has.
pub(super) fn tag_of(etag: &str, size: u64, blob: Option<AppendBlob>) -> Tag {
    let etag = etag.trim_matches('"');
    match blob {
        Some(AppendBlob(created)) => Tag::AppendBlob { etag: etag.into(), created, size },
        None => Tag::Object(format!("\"{etag}\"")),
    }
}

/// The library keeps a reply's extensions, and drops these headers.
pub(crate) fn note_properties(reply: &mut HttpResponse) {
    let header = |name| reply.headers().get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
    match AppendBlob::of(header("x-ms-blob-type"), header("x-ms-creation-time")) {
        Some(blob) => drop(reply.extensions_mut().insert(blob)),
        None => {
            let md5 = Md5(header("content-md5").into());
            reply.extensions_mut().insert(md5);
        }
    }
}

/// For a listing. Under an older version, one in another order would pass for sound, and its files would be missed.
pub(super) fn check_api_version(reply: &HttpResponse) -> Result<(), Refusal> {
    match reply.headers().get("x-ms-version").and_then(|it| it.to_str().ok()) {
        Some(version) if version >= API_VERSION => Ok(()),
        version => Err(Refusal::new(
            RefusalKind::Misconfigured,
            format!(
                "the account lists its blobs under {} of Azure's API, and Spoor needs {API_VERSION} or later. \
                 Make any shared access signature anew, and check any gateway before it",
                version.map_or("an unknown version".into(), |it| format!("version {it}"))
            ),
        )),
    }
}

/// The request names only a path and a query.
pub(crate) fn sign(request: &mut HttpRequest, secret: Option<&Secret>) -> Result<(), Refusal> {
    let (credential, account) = match secret {
        Some(Secret::AzureKey { account, key }) => {
            let key = AzureAccessKey::try_new(key)
                .map_err(|_| Refusal::lasting("an account's key is in base64"))?;
            (AzureCredential::AccessKey(key), account.as_str())
        }
        Some(Secret::AzureSignature(query)) => {
            let unreadable = |_| Refusal::lasting("a shared access signature is a query, like sv=…&sig=…");
            let mut pairs = split_sas(query).map_err(unreadable)?;
            // With a signature, Azure ignores the header for this, and goes by the version that it was made under.
            pairs.retain(|(name, _)| name != "api-version");
            pairs.push(("api-version".into(), API_VERSION.into()));
            (AzureCredential::SASToken(pairs), "")
        }
        Some(Secret::Token(token)) => (AzureCredential::BearerToken(token.clone()), ""),
        // It still needs the date and the API's version.
        None => (AzureCredential::SASToken(Vec::new()), ""),
    };
    // The library wants a whole URL, though it signs no host.
    *request.uri_mut() = format!("az://unused{}", request.uri()).try_into().map_err(Refusal::lasting)?;
    AzureAuthorizer::new(&credential, account).try_authorize(request).map_err(Refusal::lasting)?;
    *request.uri_mut() = request.uri().path_and_query().cloned().map(Uri::from).unwrap_or_default();
    Ok(())
}

/// What would mend a refusal with this code.
pub(crate) fn advice(code: &str, writes: bool) -> Option<&'static str> {
    Some(match code {
        "AuthorizationPermissionMismatch" if writes => {
            "The node needs the role Storage Blob Data Contributor, or a signature that may write and delete"
        }
        "AuthorizationPermissionMismatch" => {
            "The node needs the role Storage Blob Data Reader, or a signature that may read and list"
        }
        "AuthorizationFailure" => "Check the node's credentials, and the account's network rules",
        "AuthenticationFailed" => "Check the node's key or signature, and this machine's clock",
        "ContainerNotFound" => "A URL is az://CONTAINER/prefix, and --endpoint names any other account",
        _ => return None,
    })
}
