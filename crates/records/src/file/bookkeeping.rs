//! What Iceberg, Delta, Hudi, Spark and Hadoop keep beside a table's rows. Much of it is JSON or Parquet that repeats
//! values of those rows. A file is such only if it has both a name and a content that their specifications fix.

use std::collections::BTreeMap;

use serde::de::IgnoredAny;

use crate::framing::members;

#[derive(Clone, Copy)]
pub(crate) enum Bookkeeping {
    Iceberg,
    Delta,
    Hudi,
    SparkStream,
    CommitMarker,
    Checksum,
}

const AVRO: &[u8] = b"Obj\x01";

impl Bookkeeping {
    pub const LONGEST_MAGIC: u64 = 8;

    /// What a file of this name may be.
    pub fn named(key: &str) -> Option<Self> {
        let mut names = key.rsplit('/');
        let name = names.next().unwrap_or_default();
        let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        let is_manifest = |stem: &str| {
            stem.starts_with("snap-") || stem.rsplit_once("-m").is_some_and(|it| is_number(it.1))
        };
        let is_icebergs = names.clone().next() == Some("metadata")
            && (name == "version-hint.text"
                || [".metadata.json", ".metadata.json.gz", ".puffin", ".stats"]
                    .iter()
                    .any(|end| name.ends_with(end))
                || name.strip_suffix(".avro").is_some_and(is_manifest));
        if name.starts_with('.') && name.ends_with(".crc") {
            Some(Self::Checksum)
        } else if is_icebergs {
            Some(Self::Iceberg)
        } else if name == "_SUCCESS"
            || ["_started_", "_committed_"].iter().filter_map(|start| name.strip_prefix(start)).any(is_number)
        {
            Some(Self::CommitMarker)
        } else {
            names.find_map(|folder| match folder {
                "_delta_log" => Some(Self::Delta),
                "_spark_metadata" => Some(Self::SparkStream),
                ".hoodie" => Some(Self::Hudi),
                _ => None,
            })
        }
    }

    /// Whether a file that starts so is empty, or one of its binary ones.
    pub fn has_magic(self, start: &[u8]) -> bool {
        let magics: &[&[u8]] = match self {
            Self::Iceberg => &[AVRO, b"PFA1"],
            Self::Hudi => &[AVRO, b"#HUDI#", b"DATABLK*"],
            Self::Checksum => &[b"crc\0"],
            Self::Delta | Self::SparkStream | Self::CommitMarker => &[],
        };
        start.is_empty() || magics.iter().any(|it| start.starts_with(it))
    }

    /// Whether the head of a text holds nothing else.
    pub fn fills(self, head: &[u8]) -> bool {
        let head = head.trim_ascii();
        let is_property = |line: &[u8]| line.starts_with(b"#") || line.starts_with(b"hoodie.");
        match self {
            Self::Iceberg if head.iter().all(u8::is_ascii_digit) => true,
            Self::Hudi if head.split(|&byte| byte == b'\n').all(is_property) => true,
            Self::SparkStream => head.strip_prefix(b"v1").is_some_and(|it| self.owns_each_object(it)),
            _ => self.owns_each_object(head),
        }
    }

    fn owns_each_object(self, text: &[u8]) -> bool {
        let mut objects =
            serde_json::Deserializer::from_slice(text).into_iter::<BTreeMap<String, IgnoredAny>>();
        loop {
            let rest = text[objects.byte_offset()..].trim_ascii_start();
            match objects.next() {
                None => return true,
                Some(Ok(object)) if self.owns(&Vec::from_iter(object.keys().map(String::as_bytes))) => {}
                // The head ends inside it. After whole ones, too little of it may be there to tell.
                Some(Err(error)) if error.is_eof() && rest.starts_with(b"{") => {
                    let keys = members(rest[1..].trim_ascii_start()).map(|(key, _)| &key[1..key.len() - 1]);
                    let first_key = rest.split(|&byte| byte == b'"').nth(1);
                    return rest.len() < text.trim_ascii_start().len()
                        || self.owns(&Vec::from_iter(keys.chain(first_key)));
                }
                Some(_) => return false,
            }
        }
    }

    /// Whether it writes an object with these keys at its top.
    fn owns(self, keys: &[&[u8]]) -> bool {
        const DELTA_ACTIONS: [&str; 10] = [
            "add",
            "remove",
            "metaData",
            "protocol",
            "commitInfo",
            "txn",
            "cdc",
            "domainMetadata",
            "sidecar",
            "checkpointMetadata",
        ];
        let has = |key: &str| keys.contains(&key.as_bytes());
        let has_only = |all: &[&str]| {
            !keys.is_empty() && keys.iter().all(|key| all.iter().any(|it| it.as_bytes() == *key))
        };
        match self {
            Self::Iceberg => has("last-updated-ms") && (has("format-version") || has("table-uuid")),
            Self::Delta => {
                has_only(&DELTA_ACTIONS)
                    || has("tableSizeBytes") && has("numFiles")
                    || has_only(&[
                        "version",
                        "size",
                        "parts",
                        "sizeInBytes",
                        "numOfAddFiles",
                        "checkpointSchema",
                        "tags",
                        "checksum",
                        "v2Checkpoint",
                    ])
            }
            Self::Hudi => has("partitionToWriteStats") || has("instantTime") && has("completionTime"),
            Self::SparkStream => has("isDir") && has("blockReplication"),
            Self::CommitMarker => has_only(&["added", "removed"]) || has("committer") && has("metrics"),
            Self::Checksum => false,
        }
    }
}
