//! aws-config's usual chain, over a client that sends only to the mock.

use aws_credential_types::provider::ProvideCredentials;
use aws_smithy_http_client::Connector;
use aws_smithy_runtime_api::client::http::{HttpConnector, HttpConnectorFuture, SharedHttpConnector, http_client_fn};
use aws_smithy_runtime_api::client::orchestrator::HttpRequest;
use aws_smithy_runtime_api::client::result::ConnectorError;

#[derive(Debug)]
struct OnlyToTheMock(Connector);

impl HttpConnector for OnlyToTheMock {
    fn call(&self, request: HttpRequest) -> HttpConnectorFuture {
        if std::env::var("AWS_ENDPOINT_URL").is_ok_and(|mock| request.uri().starts_with(&format!("{mock}/"))) {
            return self.0.call(request);
        }
        HttpConnectorFuture::ready(Err(ConnectorError::user(format!("not sent: {}", request.uri()).into())))
    }
}

pub async fn key_id() -> crate::Outcome {
    let client = http_client_fn(|_, _| SharedHttpConnector::new(OnlyToTheMock(Connector::builder().build_http())));
    let config = aws_config::from_env().http_client(client).load().await;
    Ok(config.credentials_provider().ok_or("no provider")?.provide_credentials().await?.access_key_id().into())
}
