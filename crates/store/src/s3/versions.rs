//! The versions that a bucket keeps of one key, for which the library has no call.

use std::sync::Arc;

use object_store::client::HttpRequestBody;
use serde::Deserialize;
use serde::de::IgnoredAny;
use spoor_model::{Access, FileVersion, Timestamp, VersionId};

use super::marks::{RESERVED, decode_name, respell};
use super::refusal::causes;
use super::service::has_root;
use super::{Cloud, Refusal};

/// Versions and delete markers stand in one row.
#[derive(Deserialize)]
struct Page {
    #[serde(rename = "$value", default)]
    parts: Vec<Part>,
}

#[derive(Deserialize)]
enum Part {
    Version(Version),
    DeleteMarker(IgnoredAny),
    IsTruncated(bool),
    NextKeyMarker(String),
    NextVersionIdMarker(String),
    EncodingType(String),
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    version_id: String,
    #[serde(rename = "ETag")]
    etag: String,
    size: u64,
    last_modified: jiff::Timestamp,
}

impl Cloud {
    /// Those that were written after this one, newest first.
    pub async fn versions_after(
        self: &Arc<Self>,
        (bucket, access): (&str, &Access),
        key: &str,
        known: &FileVersion,
    ) -> Result<Vec<FileVersion>, Refusal> {
        let (client, spelt) = (self.client(bucket, access)?, respell(key, RESERVED));
        let (mut versions, mut markers) = (Vec::new(), String::new());
        loop {
            let target = format!("/?versions=&encoding-type=url&max-keys=100&prefix={spelt}{markers}");
            let request =
                http::Request::get(target).body(HttpRequestBody::empty()).map_err(Refusal::lasting)?;
            let body = async { client.execute(request).await?.into_body().bytes().await };
            let body = body.await.map_err(|error| {
                causes(&error)
                    .find_map(|it| it.downcast_ref())
                    .cloned()
                    .unwrap_or_else(|| Refusal::passing(&error))
            })?;
            let Some(marker) = read_page(&body, key, known, &mut versions)? else { return Ok(versions) };
            markers = format!("&key-marker={spelt}&version-id-marker={}", respell(&marker, RESERVED));
        }
    }
}

/// Gives the ID to go on from, if the next page may have more.
fn read_page(
    body: &[u8],
    key: &str,
    known: &FileVersion,
    versions: &mut Vec<FileVersion>,
) -> Result<Option<String>, Refusal> {
    if !has_root(body, &["ListVersionsResult"]) {
        return Err(Refusal::lasting("the bucket does not list its versions"));
    }
    let Page { parts } = quick_xml::de::from_reader(body).map_err(Refusal::lasting)?;
    let is_encoded = parts.iter().any(|it| matches!(it, Part::EncodingType(name) if name == "url"));
    let is_key = |name: &str| if is_encoded { decode_name(name) == key } else { name == key };
    let (mut is_truncated, mut ends_in_key, mut marker) = (false, false, None);
    for part in parts {
        match part {
            Part::Version(it) if is_key(&it.key) => {
                let (id, modified) = (
                    Some(VersionId(it.version_id.into())),
                    Timestamp(it.last_modified.as_nanosecond() as i64),
                );
                // The known one may have expired.
                if id == known.id || modified.seconds() < known.modified.seconds() {
                    return Ok(None);
                }
                versions.push(FileVersion { id, ..FileVersion::new(it.etag, it.size, modified) });
            }
            Part::IsTruncated(it) => is_truncated = it,
            Part::NextKeyMarker(it) => ends_in_key = is_key(&it),
            Part::NextVersionIdMarker(it) => marker = Some(it),
            _ => {}
        }
    }
    Ok(marker.filter(|_| is_truncated && ends_in_key))
}
