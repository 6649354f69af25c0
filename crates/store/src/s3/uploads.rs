//! The uploads in parts that have begun and not ended, for which the library has no call.

use std::sync::Arc;

use object_store::client::HttpRequestBody;
use serde::Deserialize;
use spoor_model::Access;

use super::marks::{RESERVED, decode_name, respell};
use super::service::{has_root, holds_a_listing};
use super::{Cloud, Refusal, causes};

/// Each has up to 1,000 uploads. Abandoned ones pile up in a bucket that has no rule to abort them.
const PAGES_MAX: usize = 200;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    #[serde(default)]
    upload: Vec<Upload>,
    #[serde(default)]
    is_truncated: bool,
    #[serde(default)]
    next_key_marker: String,
    #[serde(default)]
    next_upload_id_marker: String,
    encoding_type: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Upload {
    key: String,
}

impl Cloud {
    /// Their keys, relative to `prefix`, which has no slash at its end.
    pub async fn unfinished_uploads(
        self: &Arc<Self>,
        bucket: &str,
        prefix: &str,
        access: &Access,
    ) -> Result<Vec<String>, Refusal> {
        let client = self.client(bucket, access)?;
        let folder = if prefix.is_empty() { String::new() } else { format!("{prefix}/") };
        let (mut keys, mut markers) = (Vec::new(), String::new());
        for _ in 0..PAGES_MAX {
            let target =
                format!("/?uploads=&encoding-type=url&prefix={}{markers}", respell(&folder, RESERVED));
            let request =
                http::Request::get(target).body(HttpRequestBody::empty()).map_err(Refusal::lasting)?;
            let body = async { client.execute(request).await?.into_body().bytes().await };
            let body = body.await.map_err(|error| {
                let refusal = causes(&error).find_map(|cause| cause.downcast_ref()).cloned();
                refusal.unwrap_or_else(|| Refusal::passing(error))
            })?;
            // A server that ignores the question lists its objects.
            if holds_a_listing(&body) {
                return Err(Refusal::lasting(format!("s3://{bucket} does not list its uploads")));
            } else if !has_root(&body, &["ListMultipartUploadsResult"]) {
                return Err(Refusal::passing(format!("s3://{bucket} does not list its uploads as S3 does")));
            }
            let page: Page = quick_xml::de::from_reader(&*body).map_err(Refusal::lasting)?;
            let is_encoded = page.encoding_type.as_deref() == Some("url");
            let decode = |key: &str| if is_encoded { decode_name(key) } else { key.to_owned() };
            keys.extend(
                page.upload.iter().filter_map(|it| Some(decode(&it.key).strip_prefix(&folder)?.to_owned())),
            );
            if !page.is_truncated {
                return Ok(keys);
            }
            markers = format!(
                "&key-marker={}&upload-id-marker={}",
                respell(&decode(&page.next_key_marker), RESERVED),
                respell(&page.next_upload_id_marker, RESERVED)
            );
        }
        Err(Refusal::lasting(format!("s3://{bucket} has over {PAGES_MAX} pages of unfinished uploads")))
    }
}
