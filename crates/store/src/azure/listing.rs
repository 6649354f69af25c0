//! Reads a page of Azure's List Blobs.
//!
//! The library's own reading drops the kind of each blob, and refuses a whole page for one name that is no path.

use std::time::UNIX_EPOCH;

use object_store::{ListResult, ObjectMeta};
use percent_encoding::percent_decode_str;
use serde::Deserialize;

use super::protocol::{AppendBlob, Md5, tag_of};
use crate::{Refusal, object_path};

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    blobs: Entries,
    #[serde(default)]
    next_marker: String,
}

#[derive(Deserialize)]
struct Entries {
    #[serde(rename = "$value", default)]
    all: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Entry {
    Blob { name: Name, properties: Properties },
    BlobPrefix { name: Name },
}

#[derive(Deserialize)]
struct Name {
    /// If it has a character that XML cannot hold.
    #[serde(rename = "@Encoded", default)]
    is_encoded: bool,
    #[serde(rename = "$text", default)]
    text: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Properties {
    #[serde(rename = "Creation-Time", default)]
    created: String,
    #[serde(rename = "Last-Modified")]
    modified: String,
    #[serde(rename = "Content-Length")]
    size: u64,
    etag: String,
    #[serde(rename = "Content-MD5", default)]
    md5: String,
    blob_type: String,
    /// Only an account with a hierarchical namespace gives it.
    #[serde(default)]
    resource_type: String,
}

impl Name {
    fn decoded(self) -> String {
        if self.is_encoded { percent_decode_str(&self.text).decode_utf8_lossy().into() } else { self.text }
    }
}

/// What it has above the key `after`, and the marker of any next page. Azure starts at that key, and not after it.
pub(super) fn read_page(xml: &[u8], after: &str) -> Result<(ListResult, Option<String>), Refusal> {
    let unreadable =
        |cause: &dyn ToString| Refusal::passing(format!("a listing is unreadable: {}", cause.to_string()));
    let page: Page = quick_xml::de::from_reader(xml).map_err(|error| unreadable(&error))?;
    let (mut objects, mut common_prefixes) = (Vec::new(), Vec::new());
    for entry in page.blobs.all {
        let (key, blob) = match entry {
            Entry::Blob { name, properties } => (name.decoded(), properties),
            Entry::BlobPrefix { name } => {
                common_prefixes.extend(name.decoded().strip_suffix('/').map(object_path));
                continue;
            }
        };
        // It puts `a/b` before `a-b`. Discovery goes on from the last key that it saw, and would pass over files.
        if !blob.resource_type.is_empty() {
            return Err(Refusal::lasting(
                "the account has a hierarchical namespace (Data Lake Storage), which lists its blobs in another \
                 order. Use an account without one",
            ));
        }
        if *key > *after {
            let modified = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(&blob.modified);
            let modified =
                UNIX_EPOCH + modified.map_err(|error| unreadable(&error))?.as_duration().unsigned_abs();
            let append_blob = AppendBlob::of(&blob.blob_type, &blob.created);
            let tag = tag_of(&blob.etag, blob.size, append_blob);
            objects.push(ObjectMeta {
                location: object_path(&key),
                last_modified: modified.into(),
                size: blob.size,
                e_tag: Some(tag.text().into()),
                version: Md5(blob.md5).as_id().filter(|_| append_blob.is_none()),
            });
        }
    }
    let marker = Some(page.next_marker).filter(|marker| !marker.is_empty());
    Ok((ListResult { common_prefixes, objects, extensions: Default::default() }, marker))
}

/// The sizes in a reply to Get Block List.
pub(super) fn read_block_sizes(xml: &[u8]) -> Result<Vec<u64>, Refusal> {
    #[derive(Deserialize)]
    struct List {
        #[serde(rename = "CommittedBlocks", default)]
        committed: Blocks,
    }
    #[derive(Default, Deserialize)]
    struct Blocks {
        #[serde(rename = "Block", default)]
        all: Vec<Block>,
    }
    #[derive(Deserialize)]
    struct Block {
        #[serde(rename = "Size")]
        size: u64,
    }
    let list: List = quick_xml::de::from_reader(xml).map_err(Refusal::passing)?;
    Ok(list.committed.all.iter().map(|it| it.size).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::object_key;

    fn page_of(names: &[&str], more: &str) -> String {
        let blob = |name| {
            format!(
                "<Blob>{name}<Properties><Last-Modified>Sun, 01 Mar 2026 10:00:00 GMT</Last-Modified><Etag>0x1</Etag>\
                 <Content-Length>1</Content-Length><BlobType>BlockBlob</BlobType>{more}</Properties><OrMetadata /></Blob>"
            )
        };
        let blobs = String::from_iter(names.iter().map(blob));
        format!(
            "\u{feff}<?xml version=\"1.0\"?><EnumerationResults><Blobs>{blobs}</Blobs><NextMarker /></EnumerationResults>"
        )
    }

    #[test]
    fn names_come_as_they_are_and_only_above_the_start() {
        let names = [
            "<Name> a</Name>",
            "<Name> b &amp; c </Name>",
            "<Name>d//e</Name>",
            "<Name Encoded=\"true\">f%EF%BF%BF+</Name>",
        ];
        let (page, marker) = read_page(page_of(&names, "").as_bytes(), " a").unwrap();
        let keys = Vec::from_iter(page.objects.iter().map(|it| object_key(&it.location)));
        assert_eq!((keys, marker), ([" b & c ", "d//e", "f\u{ffff}+"].map(String::from).into(), None));
        assert_eq!(page.objects[0].e_tag.as_deref(), Some("\"0x1\""));
    }

    #[test]
    fn a_hierarchical_namespace_is_refused() {
        let page = page_of(&["<Name>a</Name>"], "<ResourceType>file</ResourceType>");
        assert!(read_page(page.as_bytes(), "").unwrap_err().text.contains("hierarchical namespace"));
    }
}
