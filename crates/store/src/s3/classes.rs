//! S3's storage classes. An object changes its class by being copied onto itself, which is atomic.
//!
//! The library makes the copy, since only it knows the headers for encryption. It has no way to name a class, so
//! each class has a client whose connector adds that.

use std::sync::Arc;

use async_trait::async_trait;
use http::{HeaderValue, Method};
use object_store::aws::AmazonS3;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};
use object_store::path::Path;
use object_store::{ClientOptions, GetOptions, ObjectStore, ObjectStoreExt, Result};
use spoor_model::Access;

use super::service::Service;
use super::{Cloud, Refusal};
use crate::{OpenError, Provider, StorageClass, StorageClasses, object_key, object_path, sent_once};

/// One Zone-IA would not outlast a zone. In Intelligent-Tiering each read brings a whole object back to the dearest
/// tier, and hunts read every object many times a month.
const ALL: [StorageClass; 3] = [
    StorageClass::new("STANDARD", 0),
    StorageClass::new("STANDARD_IA", 30),
    StorageClass::new("GLACIER_IR", 90),
];
const HEADER: &str = "x-amz-storage-class";

#[derive(Debug)]
pub(crate) struct Classes {
    folder: String,
    /// One for each of [`ALL`].
    clients: Vec<AmazonS3>,
}

#[derive(Clone, Debug)]
struct Connector {
    service: Service,
    class: &'static str,
}

/// The library keeps a reply's extensions, and drops this header.
#[derive(Clone)]
struct Shown(String);

impl Cloud {
    pub(crate) fn s3_classes(self: &Arc<Self>, bucket: &str, folder: String) -> Result<Classes, OpenError> {
        let service = self.service(Provider::Aws, bucket, &Access::default(), true)?;
        let client = |class| {
            self.client_builder(bucket)
                .with_http_connector(Connector { service: service.clone(), class })
                .build()
        };
        Ok(Classes { folder, clients: ALL.into_iter().map(|it| client(it.name)).collect::<Result<_>>()? })
    }
}

impl Classes {
    fn in_bucket(&self, path: &Path) -> Path {
        object_path(&format!("{}{}", self.folder, object_key(path)))
    }
}

#[async_trait]
impl StorageClasses for Classes {
    fn all(&self) -> &'static [StorageClass] {
        &ALL
    }

    async fn class_of(&self, path: &Path) -> Result<String> {
        let head = GetOptions { head: true, ..GetOptions::default() };
        let mut reply = self.clients[0].get_opts(&self.in_bucket(path), head).await?;
        Ok(reply.extensions.remove().map_or(ALL[0].name.into(), |Shown(class)| class))
    }

    async fn request_move(&self, path: &Path, class: &'static str) -> Result<()> {
        let known = ALL.iter().position(|it| it.name == class);
        let (at, path) = (known.ok_or_else(|| Refusal::lasting("no such class"))?, self.in_bucket(path));
        self.clients[at].copy(&path, &path).await
    }
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Connector {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() == Method::PUT {
            request.headers_mut().insert(HEADER, HeaderValue::from_static(self.class));
            request.extensions_mut().extend(sent_once());
        }
        let mut reply = self.service.call(request).await?;
        if let Some(class) = reply.headers().get(HEADER).and_then(|class| class.to_str().ok()) {
            let shown = Shown(class.into());
            reply.extensions_mut().insert(shown);
        }
        Ok(reply)
    }
}
