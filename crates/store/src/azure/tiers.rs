//! Azure's access tiers, which are its storage classes. A blob changes its tier in place.

use async_trait::async_trait;
use http::Request;
use object_store::Result;
use object_store::client::{HttpClient, HttpRequestBody, HttpResponse};
use object_store::path::Path;

use super::container::failed;
use crate::s3::{RESERVED_IN_PATHS, respell};
use crate::{Refusal, StorageClass, StorageClasses, object_key};

const ALL: [StorageClass; 3] =
    [StorageClass::new("Hot", 0), StorageClass::new("Cool", 30), StorageClass::new("Cold", 90)];
const HEADER: &str = "x-ms-access-tier";

#[derive(Debug)]
pub(crate) struct Tiers {
    pub(super) client: HttpClient,
    /// From the container's name on, with a slash at each end.
    pub(super) folder: String,
}

impl Tiers {
    async fn send(&self, request: http::request::Builder, path: &Path, query: &str) -> Result<HttpResponse> {
        let target = respell(&format!("{}{}", self.folder, object_key(path)), RESERVED_IN_PATHS) + query;
        let request = request.uri(target).body(HttpRequestBody::empty()).map_err(Refusal::lasting)?;
        let reply = self.client.execute(request).await.map_err(failed)?;
        if reply.status() == 404 {
            return Err(object_store::Error::NotFound {
                path: path.to_string(),
                source: "no such blob".into(),
            });
        }
        Ok(reply)
    }
}

#[async_trait]
impl StorageClasses for Tiers {
    fn all(&self) -> &'static [StorageClass] {
        &ALL
    }

    async fn class_of(&self, path: &Path) -> Result<String> {
        let reply = self.send(Request::builder().method("HEAD"), path, "").await?;
        Ok(reply.headers().get(HEADER).and_then(|tier| tier.to_str().ok()).unwrap_or(ALL[0].name).into())
    }

    async fn request_move(&self, path: &Path, class: &'static str) -> Result<()> {
        self.send(Request::builder().method("PUT").header(HEADER, class), path, "?comp=tier").await.map(drop)
    }
}
