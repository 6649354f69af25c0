//! Why a request failed, whether that may pass, and what would mend it.

use http::StatusCode;
use http_body_util::{BodyExt, Limited};
use object_store::Error;
use object_store::client::{HttpError, HttpErrorKind, HttpResponseBody};
use serde::{Deserialize, Serialize};

pub(super) const SESSION_ENDED: [&str; 2] = ["ExpiredToken", "TokenRefreshRequired"];
const BODY_BYTES_MAX: usize = 64 << 10;
const MESSAGE_BYTES_MAX: usize = 600;

#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
#[error("{text}")]
pub struct Refusal {
    pub kind: RefusalKind,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefusalKind {
    /// By S3, or by KMS on its behalf.
    Throttled,
    Passing,
    Archived,
    Lasting,
    /// A 503 that does not say that the rate is to blame, though it may be.
    Busy,
    /// Of the caller's credentials, or of the bucket's address. It lasts, but says nothing of any object.
    Misconfigured,
}

pub(crate) fn causes<'a>(
    error: &'a (dyn std::error::Error + 'static),
) -> impl Iterator<Item = &'a (dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error), |error| error.source())
}

impl Refusal {
    pub fn new(kind: RefusalKind, text: impl ToString) -> Self {
        Self { kind, text: text.to_string() }
    }

    pub fn passing(text: impl ToString) -> Self {
        Self::new(RefusalKind::Passing, text)
    }

    pub fn lasting(text: impl ToString) -> Self {
        Self::new(RefusalKind::Lasting, text)
    }

    /// For a failure before the store was asked for any object.
    pub(super) fn of_the_setup(self) -> Self {
        Self { kind: if self.kind.may_pass() { self.kind } else { RefusalKind::Misconfigured }, ..self }
    }

    /// The innermost cause is the one that says "unknown issuer" or "connection refused".
    pub fn unreachable(place: &str, error: &HttpError) -> Self {
        Self::passing(format!("no answer from {place}: {}", causes(error).last().unwrap_or(error)))
    }

    /// What went wrong, without the library's layers around it.
    pub fn explain(error: &Error) -> String {
        Self::within(error).map_or_else(|| error.to_string(), Self::to_string)
    }

    fn within(error: &Error) -> Option<&Self> {
        causes(error).find_map(|cause| cause.downcast_ref())
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        Self::Generic { store: "S3", source: Box::new(refusal) }
    }
}

impl From<Refusal> for HttpError {
    fn from(refusal: Refusal) -> Self {
        Self::new(HttpErrorKind::Unknown, refusal)
    }
}

impl RefusalKind {
    /// For an error of any store.
    pub fn of(error: &Error) -> Self {
        let is_forbidden = |io: &std::io::Error| io.kind() == std::io::ErrorKind::PermissionDenied;
        match (Refusal::within(error), error) {
            (Some(refusal), _) => refusal.kind,
            _ if causes(error).filter_map(|cause| cause.downcast_ref()).any(is_forbidden) => Self::Lasting,
            (_, Error::Generic { .. } | Error::JoinError { .. } | Error::AlreadyExists { .. }) => {
                Self::Passing
            }
            _ => Self::Lasting,
        }
    }

    pub fn may_pass(self) -> bool {
        matches!(self, Self::Throttled | Self::Busy | Self::Passing)
    }
}

/// What a cloud says in an error's body. The rest is left out: it can repeat the request's session token.
#[derive(Debug, Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(super) struct Complaint {
    #[serde(skip)]
    pub status: StatusCode,
    pub code: String,
    pub message: String,
    pub region: Option<String>,
    /// STS puts it one level down.
    error: Option<Box<Complaint>>,
}

/// What a request tried to do, in the words of a policy.
pub(super) struct Deed<'a> {
    pub who: &'a str,
    pub action: &'static str,
    pub resource: String,
}

impl Complaint {
    pub async fn read(status: StatusCode, body: HttpResponseBody) -> Self {
        let body = Limited::new(body, BODY_BYTES_MAX).collect().await.map(|body| body.to_bytes());
        let outer: Self = quick_xml::de::from_reader(&*body.unwrap_or_default()).unwrap_or_default();
        Self { status, ..if let Some(inner) = outer.error { *inner } else { outer } }
    }

    pub fn blames_the_token(&self) -> bool {
        SESSION_ENDED.contains(&&*self.code)
            || matches!(
                (self.status.as_u16(), &*self.code),
                (401, "InvalidAuthenticationInfo" | "AuthenticationRequired")
            )
    }

    /// A session that has been revoked is denied as if its role lacked the permission.
    pub fn may_blame_the_session(&self) -> bool {
        matches!(self.kind(), RefusalKind::Lasting | RefusalKind::Misconfigured)
    }

    /// KMS's quota shows as a 400. So do a disabled key and a wrong region, which last.
    fn kind(&self) -> RefusalKind {
        match (self.status.as_u16(), &*self.code) {
            (429, _) | (_, "RequestLimitExceeded") => RefusalKind::Throttled,
            // An Azure account at its limit gives either.
            (_, "ServerBusy" | "OperationTimedOut") => RefusalKind::Throttled,
            (_, code) if code.starts_with("SlowDown") || code.contains("Throttl") => RefusalKind::Throttled,
            (503, _) => RefusalKind::Busy,
            (_, "InvalidObjectState" | "BlobArchived" | "BlobBeingRehydrated") => RefusalKind::Archived,
            (501, _) | (_, "BlobUsesCustomerSpecifiedEncryption") => RefusalKind::Lasting,
            (_, "PublicAccessNotPermitted" | "UserProjectMissing") => RefusalKind::Misconfigured,
            (408 | 409 | 500.., _) => RefusalKind::Passing,
            (_, "RequestTimeout" | "IncompleteBody" | "RequestTimeTooSkewed") => RefusalKind::Passing,
            (_, "KMS.KMSInternalException" | "KMS.DependencyTimeoutException") => RefusalKind::Passing,
            (_, "KMS.KeyUnavailableException" | "IDPCommunicationError") => RefusalKind::Passing,
            _ if self.blames_the_token() => RefusalKind::Passing,
            // A gateway's page. The store names what it refuses.
            (_, "") => RefusalKind::Passing,
            // A role in Azure can have conditions on a blob's path, as a policy can on an object's.
            (_, "AccessDenied" | "AuthorizationPermissionMismatch") => RefusalKind::Lasting,
            (_, code) if code.starts_with("KMS.") => RefusalKind::Lasting,
            (300..=399 | 401 | 403 | 404, _) => RefusalKind::Misconfigured,
            (
                _,
                "InvalidToken"
                | "InvalidTokenId"
                | "AuthorizationHeaderMalformed"
                | "IllegalLocationConstraintException",
            ) => RefusalKind::Misconfigured,
            _ => RefusalKind::Lasting,
        }
    }

    fn advice(&self, Deed { who, action, resource }: &Deed) -> Option<String> {
        let is_about_kms = self.code.starts_with("KMS.") || self.message.to_lowercase().contains("kms");
        let key_actions =
            if *action == "s3:PutObject" { "kms:GenerateDataKey and kms:Decrypt" } else { "kms:Decrypt" };
        Some(match (self.status.as_u16(), &*self.code) {
            _ if is_about_kms && self.kind() == RefusalKind::Throttled => {
                "The account's KMS quota is used up; S3 Bucket Keys spare it".into()
            }
            (_, "KMS.DisabledException" | "KMS.KMSInvalidStateException" | "KMS.NotFoundException") => {
                format!("The KMS key of {resource} must exist and be enabled")
            }
            (400 | 403, _) if is_about_kms => {
                format!(
                    "Allow {key_actions} for {who}, in the key's policy too, on the KMS key of {resource}"
                )
            }
            (400, "InvalidRequest") if self.message.contains("Server Side Encryption") => {
                "It is under a key of the customer's own (SSE-C), which Spoor does not have".into()
            }
            (_, "InvalidAccessKeyId" | "InvalidClientTokenId" | "InvalidToken" | "SignatureDoesNotMatch") => {
                format!("The keys of {who} are not valid here")
            }
            _ if self.blames_the_token() => format!("The session of {who} has ended"),
            (_, "RequestTimeTooSkewed") => "Set this machine's clock".into(),
            (_, "NoSuchBucket") => format!("Check the name and the endpoint of {resource}"),
            (300..400, _) | (_, "IllegalLocationConstraintException") => {
                "Spoor follows no redirect: give the bucket's region or endpoint".into()
            }
            (403, "AccessDenied") => {
                let more = match *action {
                    "sts:AssumeRole" => ", in its trust policy too, which may ask for an --external-id",
                    "s3:ListBucket" => ". A requester-pays bucket needs --requester-pays",
                    _ => &format!(", and {key_actions} on its key if it is under KMS"),
                };
                format!("Allow {action} for {who} on {resource}{more}")
            }
            (400..500, "") => {
                "That is not how S3 answers. Check the endpoint, and any gateway before it".into()
            }
            _ => return None,
        })
    }

    pub fn refusal(&self, deed: &Deed) -> Refusal {
        self.refusal_with(self.advice(deed).as_deref())
    }

    pub fn refusal_with(&self, advice: Option<&str>) -> Refusal {
        // Azure goes on with the request's ID and time, which would make each refusal a new one.
        let message = self.message.split("\nRequestId:").next().unwrap_or_default();
        let message = &message[..message.floor_char_boundary(MESSAGE_BYTES_MAX)];
        let head = format!("{} {}", self.status.as_u16(), self.code);
        let parts = [head.trim_end(), message.trim_end_matches('.'), advice.unwrap_or_default()];
        Refusal::new(self.kind(), Vec::from_iter(parts.into_iter().filter(|it| !it.is_empty())).join(". "))
    }
}
