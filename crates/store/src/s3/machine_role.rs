//! The role of the pod, task or instance that a node runs on, looked for in the order of AWS's own tools.
//!
//! The first that the environment names is the only one tried: an instance's role may be able to read far more.

use object_store::aws::AwsCredentialProvider;

use super::cloud::{DEFAULT_REGION, KEYS_GOOD_FOR};
use super::renewed::Fetched;
use super::sts::{Keys, Proof, Sts};
use super::{Cloud, Refusal};

const WEB_IDENTITY: &str = "AWS_WEB_IDENTITY_TOKEN_FILE";
const TASK: &str = "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI";
const AGENT: &str = "AWS_CONTAINER_CREDENTIALS_FULL_URI";

impl Cloud {
    pub(super) async fn machine_keys(&self) -> Fetched<Keys> {
        if let Some(token) = self.file_named_by(WEB_IDENTITY)? {
            let role = self.variable("AWS_ROLE_ARN");
            let role = role.ok_or_else(|| Refusal::lasting(format!("{WEB_IDENTITY} needs AWS_ROLE_ARN")))?;
            let session_name = self.variable("AWS_ROLE_SESSION_NAME").map(str::to_owned);
            return self.own_sts()?.assume(role, Proof::WebIdentity { token, session_name }).await;
        }
        if self.variable(TASK).or(self.variable(AGENT)).is_some() {
            return self.container_keys().await;
        }
        self.instance_keys().await
    }

    pub(super) async fn container_keys(&self) -> Fetched<Keys> {
        if self.variable(TASK).is_some() {
            return self.keys_from_library(&[TASK]).await;
        }
        let url = self.variable(AGENT);
        let url =
            url.ok_or_else(|| Refusal::lasting(format!("a container's role needs {TASK} or {AGENT}")))?;
        let in_file = self.file_named_by("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE")?;
        let token = in_file.as_deref().or(self.variable("AWS_CONTAINER_AUTHORIZATION_TOKEN"));
        Keys::from_container_agent(url, token).await
    }

    pub(super) async fn instance_keys(&self) -> Fetched<Keys> {
        self.keys_from_library(&["AWS_METADATA_ENDPOINT", "AWS_IMDSV1_FALLBACK"]).await
    }

    async fn keys_from_library(&self, variables: &[&'static str]) -> Fetched<Keys> {
        match self.provider(variables)?.get_credential().await {
            Ok(keys) => Ok((Keys::from(&*keys), KEYS_GOOD_FOR)),
            Err(error) => Err(Refusal::passing(format!("cannot get this machine's role: {error}"))),
        }
    }

    /// No source's endpoint has a say in where the pod's token goes.
    fn own_sts(&self) -> Result<Sts, Refusal> {
        let region = self.variable("AWS_REGION").or(self.variable("AWS_DEFAULT_REGION"));
        let named = self.variable("AWS_ENDPOINT_URL_STS").or(self.variable("AWS_ENDPOINT_URL"));
        self.sts(named, region.unwrap_or(DEFAULT_REGION), self.variant(None))
    }

    /// Read each time, since such tokens are replaced while the node runs.
    fn file_named_by(&self, variable: &str) -> Result<Option<String>, Refusal> {
        let Some(file) = self.variable(variable) else { return Ok(None) };
        let unreadable = |error| Refusal::passing(format!("{variable} must be the path of a file: {error}"));
        std::fs::read_to_string(file).map(Some).map_err(unreadable)
    }

    /// Only a whole client of the library gives its provider away. It would choose among all that it is told of, so it
    /// is told only these variables.
    fn provider(&self, variables: &[&'static str]) -> Result<AwsCredentialProvider, Refusal> {
        let mut known = self.machine_roles.lock();
        if let Some(provider) = known.get(variables[0]) {
            return Ok(provider.clone());
        }
        let builder = self.builder_with(|name| variables.contains(&name)).with_bucket_name("unused");
        let provider = builder.build().map_err(Refusal::lasting)?.credentials().clone();
        Ok(known.entry(variables[0]).or_insert(provider).clone())
    }
}

#[cfg(test)]
#[test]
fn a_web_identity_goes_to_the_sts_of_the_nodes_region_and_variant() {
    for (switch, url) in [
        ("AWS_USE_FIPS_ENDPOINT", "https://sts-fips.us-west-2.amazonaws.com/"),
        ("AWS_USE_DUALSTACK_ENDPOINT", "https://sts.us-west-2.api.aws/"),
    ] {
        let cloud = Cloud::new([("AWS_REGION", "us-west-2"), (switch, "true")]);
        assert_eq!(cloud.own_sts().unwrap().url, url);
    }
}

#[cfg(test)]
#[test]
fn a_web_identity_goes_to_the_nodes_own_endpoint() {
    let url = "http://127.0.0.1:9000";
    assert_eq!(Cloud::new([("AWS_ENDPOINT_URL", url)]).own_sts().unwrap().url, url);
}
