//! From the node's variables and a source's endpoint to a storage account, and to the credentials that it is shown.

use std::sync::Arc;

use http::Uri;
use object_store::azure::{AzureCredential, AzureCredentialProvider, MicrosoftAzureBuilder};
use spoor_model::Access;

use crate::s3::{
    Fetched, INSTANCE_CREDENTIALS, Secret, TokenConnector, no_retries, origin_of, token_from, untrusted,
};
use crate::{Cloud, Grant, Refusal};

/// The public cloud's first. Only Microsoft's servers have names under them.
const DOMAINS: [&str; 3] = ["core.windows.net", "core.usgovcloudapi.net", "core.chinacloudapi.cn"];
const CONNECTION_STRING: &str = "AZURE_STORAGE_CONNECTION_STRING";

/// A setting's variables, as `object_store` and as Azure's command line spell them, and its name in a connection string.
type Setting = (&'static [&'static str], &'static str);

const NAME: Setting = (&["AZURE_STORAGE_ACCOUNT_NAME", "AZURE_STORAGE_ACCOUNT"], "AccountName");
const ENDPOINT: Setting = (&["AZURE_STORAGE_ENDPOINT"], "BlobEndpoint");
const DOMAIN: Setting = (&[], "EndpointSuffix");
const KEY: Setting =
    (&["AZURE_STORAGE_ACCOUNT_KEY", "AZURE_STORAGE_ACCESS_KEY", "AZURE_STORAGE_KEY"], "AccountKey");
const SAS: Setting = (&["AZURE_STORAGE_SAS_TOKEN", "AZURE_STORAGE_SAS_KEY"], "SharedAccessSignature");

#[derive(PartialEq)]
pub(crate) struct Account {
    pub name: String,
    /// With no slash at its end. Equal places compare equal.
    pub url: String,
}

impl Account {
    /// Azure has the name in the host, and its emulator in the path.
    fn at(endpoint: &str) -> Result<Self, Refusal> {
        let (origin, uri) = (origin_of(endpoint)?, endpoint.parse::<Uri>().map_err(Refusal::lasting)?);
        let (host, path) = (origin.split_once("://").unwrap_or_default().1, uri.path().trim_end_matches('/'));
        if is_azure(&origin) && !path.is_empty() {
            return Err(Refusal::lasting(format!("an account's endpoint has no path: give {origin}")));
        }
        let name = path.rsplit_once('/').map_or(host.split('.').next().unwrap_or_default(), |(_, name)| name);
        Ok(Self { name: name.to_owned(), url: origin + path })
    }
}

fn is_azure(origin: &str) -> bool {
    let Some((_, rest)) = origin.strip_prefix("https://").and_then(|host| host.split_once('.')) else {
        return false;
    };
    // An account may also lie in a DNS zone, as in `logs.z12.blob.storage.azure.net`.
    rest.strip_prefix("blob.").is_some_and(|domain| DOMAINS.contains(&domain))
        || rest.split_once('.').is_some_and(|(_, domain)| domain == "blob.storage.azure.net")
}

impl Cloud {
    fn azure_setting(&self, (variables, name): Setting) -> Option<&str> {
        let parts = self.variable(CONNECTION_STRING).unwrap_or_default().split(';');
        let part =
            parts.filter_map(|part| part.trim().split_once('=')).find(|it| it.0.eq_ignore_ascii_case(name));
        variables.iter().find_map(|variable| self.variable(variable)).or(part.map(|(_, value)| value))
    }

    fn own_account(&self) -> Result<Account, Refusal> {
        match (self.azure_setting(NAME), self.azure_setting(ENDPOINT)) {
            (Some(name), Some(endpoint)) => Ok(Account { name: name.to_owned(), ..Account::at(endpoint)? }),
            (None, Some(endpoint)) => Account::at(endpoint),
            (Some(name), None) => Account::at(&format!(
                "https://{name}.blob.{}",
                self.azure_setting(DOMAIN).unwrap_or(DOMAINS[0])
            )),
            (None, None) => Err(Refusal::lasting(format!(
                "no Azure storage account: set AZURE_STORAGE_ACCOUNT_NAME or {CONNECTION_STRING}, \
                 or give the source --endpoint https://ACCOUNT.blob.core.windows.net"
            ))),
        }
    }

    pub(crate) fn azure_account(&self, access: &Access) -> Result<Account, Refusal> {
        let Some(endpoint) = &access.endpoint else { return self.own_account() };
        let named = Account::at(endpoint)?;
        Ok(self.own_account().ok().filter(|own| own.url == named.url).unwrap_or(named))
    }

    pub(crate) async fn azure_grant(&self, access: &Access, was_refused: bool) -> Fetched<Grant> {
        let account = self.azure_account(access)?;
        let (own, origin) =
            (self.own_account().and_then(|own| origin_of(&own.url)), origin_of(&account.url)?);
        if !(is_azure(&origin) || own.is_ok_and(|own| own == origin) || self.is_allowed_server(&origin)) {
            return Err(untrusted(&origin));
        }
        let secret = match self.azure_identity(&account)? {
            Identity::Fixed(secret) => secret,
            Identity::Entra(kind) => {
                match &*token_from(&self.azure_tokens, was_refused, || self.entra_tokens(kind)).await? {
                    AzureCredential::BearerToken(token) => Some(Secret::Token(token.clone())),
                    _ => return Err(Refusal::lasting("Entra ID gave no token")),
                }
            }
        };
        Ok(Grant::outside_aws(account.url, secret))
    }

    /// The library is never left to choose, since its last resort is the metadata address. A key or a signature
    /// is for one account, so no other is shown it.
    pub(super) fn azure_identity(&self, account: &Account) -> Result<Identity, Refusal> {
        let is_own = self.own_account().is_ok_and(|own| own == *account);
        let own = |setting| self.azure_setting(setting).filter(|_| is_own).map(str::to_owned);
        let application =
            |kind, variable| match ["AZURE_CLIENT_ID", "AZURE_TENANT_ID"].map(|it| self.variable(it)) {
                [Some(_), Some(_)] => Ok(Identity::Entra(kind)),
                _ => Err(Refusal::lasting(format!("{variable} needs AZURE_CLIENT_ID and AZURE_TENANT_ID"))),
            };
        // Off by default, because most containers refuse unsigned requests. It needs no credentials, and gains nothing
        // else. Turn it on for public containers. See journal/other-clouds.md.
        if self.is_on("AZURE_SKIP_SIGNATURE") {
            Ok(Identity::Fixed(None))
        } else if let Some(key) = own(KEY) {
            Ok(Identity::Fixed(Some(Secret::AzureKey { account: account.name.clone(), key })))
        } else if let Some(query) = own(SAS) {
            Ok(Identity::Fixed(Some(Secret::AzureSignature(query))))
        } else if let Some(token) = self.variable("AZURE_STORAGE_TOKEN") {
            Ok(Identity::Fixed(Some(Secret::Token(token.to_owned()))))
        } else if self.variable("AZURE_FEDERATED_TOKEN_FILE").is_some() {
            application("workload_identity", "AZURE_FEDERATED_TOKEN_FILE")
        } else if self.variable("AZURE_CLIENT_SECRET").is_some() {
            application("client_secret", "AZURE_CLIENT_SECRET")
        } else if self.is_on(INSTANCE_CREDENTIALS) {
            Ok(Identity::Entra("managed_identity"))
        } else {
            let keys = if is_own { "AZURE_STORAGE_ACCOUNT_KEY or AZURE_STORAGE_SAS_TOKEN, or " } else { "" };
            Err(Refusal::lasting(format!(
                "no Azure credentials for the account `{}`: set {keys}AZURE_CLIENT_ID and AZURE_TENANT_ID with \
                 AZURE_FEDERATED_TOKEN_FILE or AZURE_CLIENT_SECRET, or {INSTANCE_CREDENTIALS}=true to use this \
                 machine's managed identity",
                account.name
            )))
        }
    }

    /// Only a whole client of the library gives its provider away.
    fn entra_tokens(&self, kind: &str) -> object_store::Result<AzureCredentialProvider> {
        let mut builder = MicrosoftAzureBuilder::new().with_config("credential_type".parse()?, kind);
        for variable in [
            "AZURE_CLIENT_ID",
            "AZURE_TENANT_ID",
            "AZURE_CLIENT_SECRET",
            "AZURE_FEDERATED_TOKEN_FILE",
            "AZURE_AUTHORITY_HOST",
            "IDENTITY_ENDPOINT",
        ] {
            let Some(value) = self.variable(variable) else { continue };
            // Kubernetes ends it with a slash, and the library adds another.
            let value = if variable == "AZURE_AUTHORITY_HOST" { value.trim_end_matches('/') } else { value };
            builder = builder.with_config(variable.to_ascii_lowercase().parse()?, value);
        }
        let builder = builder.with_account("unused").with_container_name("unused");
        Ok(Arc::clone(
            builder.with_retry(no_retries()).with_http_connector(TokenConnector).build()?.credentials(),
        ))
    }
}

pub(super) enum Identity {
    /// `None` for unsigned requests.
    Fixed(Option<Secret>),
    /// Tokens are fetched in the way that the library calls so.
    Entra(&'static str),
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(endpoint: &str) -> Access {
        Access { endpoint: (!endpoint.is_empty()).then(|| endpoint.into()), ..Access::default() }
    }

    #[test]
    fn an_account_is_found_by_its_name_its_connection_string_or_its_endpoint() {
        let emulator = "AccountName=dev;AccountKey=a2V5==;BlobEndpoint=http://127.0.0.1:9/dev/;";
        for (variable, endpoint, expected) in [
            (("AZURE_STORAGE_ACCOUNT", "own"), "", "own https://own.blob.core.windows.net"),
            (
                (CONNECTION_STRING, "accountname=own; EndpointSuffix=core.usgovcloudapi.net"),
                "",
                "own https://own.blob.core.usgovcloudapi.net",
            ),
            ((CONNECTION_STRING, emulator), "", "dev http://127.0.0.1:9/dev"),
            ((CONNECTION_STRING, emulator), "http://127.0.0.1:9/other", "other http://127.0.0.1:9/other"),
            (
                ("", ""),
                "https://Other.blob.core.windows.net:443/",
                "other https://other.blob.core.windows.net",
            ),
        ] {
            let Account { name, url } = Cloud::new([variable]).azure_account(&at(endpoint)).unwrap();
            assert_eq!(format!("{name} {url}"), expected);
        }
    }

    /// Each is refused, or granted from a variable, so no request is made.
    #[tokio::test]
    async fn secrets_go_only_where_the_operator_meant_them_to() {
        let (key, token) = (("AZURE_STORAGE_KEY", "a2V5"), ("AZURE_STORAGE_TOKEN", "dummy"));
        for (secret, endpoint, refusal) in [
            (key, "", None),
            (
                key,
                "https://other.blob.core.windows.net",
                Some("no Azure credentials for the account `other`"),
            ),
            (("AZURE_STORAGE_SAS_TOKEN", "sig=a"), "http://127.0.0.1:9/other", Some("no Azure credentials")),
            (token, "https://other.blob.core.windows.net", None),
            (token, "https://other.z12.blob.storage.azure.net", None),
            (token, "https://other.z12.blob.storage.azure.net.example.com", Some("sends no credentials")),
            (token, "https://other.blob.core.windows.net/logs", Some("has no path")),
            (token, "http://other.blob.core.windows.net", Some("sends no credentials")),
            (token, "https://other.blob.core.windows.net.example.com", Some("sends no credentials")),
            (token, "http://127.0.0.1:10/own", Some("sends no credentials")),
            (("AZURE_CLIENT_SECRET", "dummy"), "", Some("needs AZURE_CLIENT_ID")),
        ] {
            let cloud = Cloud::new([("AZURE_STORAGE_ENDPOINT", "http://127.0.0.1:9/own"), secret]);
            let found = cloud.azure_grant(&at(endpoint), false).await.err().map(|it| it.text);
            assert_eq!(found.is_some(), refusal.is_some(), "{endpoint}: {found:?}");
            assert!(found.unwrap_or_default().contains(refusal.unwrap_or_default()), "{endpoint}");
        }
    }
}
