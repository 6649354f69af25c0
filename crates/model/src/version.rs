//! Which version of a file was seen.
//!
//! A store says two things of a version. Its [`Tag`] changes with the bytes, and comes with every listing. Its
//! [`VersionId`] fetches it once another has its key, and comes only with a read, from a bucket that keeps versions.

use std::borrow::Cow;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Timestamp;

/// Releases up to 0.3.0 stored only the tag's text, so the ID follows in the same string. No HTTP header can hold this.
const BEFORE_ID: char = '\n';
/// Likewise, from format 7 on.
const BEFORE_MD5: char = '\r';
/// No ETag has a space.
const APPEND_BLOB: &str = "append ";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FileVersion {
    /// Every read for indexing is conditional on this.
    pub etag: Tag,
    pub id: Option<VersionId>,
    /// Azure's tags say when a blob was written, and nothing of its bytes. This is what it says of those, which may be only its
    /// uploader's word. So it proves nothing until bytes are found that have it.
    pub md5: Option<[u8; 16]>,
    pub size: u64,
    pub modified: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VersionId(pub Box<str>);

/// What changes when a file's bytes do. It is stored as its [text](Self::text).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "String")]
pub enum Tag {
    /// Of a name that could not be looked at, such as a denied folder's.
    #[default]
    Unknown,
    /// An object's ETag.
    Object(String),
    /// Of a file in a directory.
    File { inode: u64, modified_micros: u64, size: u64 },
    /// Of a blob in Azure that can only be appended to. Its ETag changes with each append, and the second in which it
    /// was created does not.
    AppendBlob { etag: Box<str>, created: i64, size: u64 },
}

impl Tag {
    /// As an `If-Match` header has it. Hashes of it are stored, so it must not change.
    pub fn text(&self) -> Cow<'_, str> {
        match self {
            Self::Unknown => "".into(),
            Self::Object(etag) => etag.into(),
            Self::File { inode, modified_micros, size } => {
                format!("\"{inode:x}-{modified_micros:x}-{size:x}\"").into()
            }
            Self::AppendBlob { etag, created, size } => {
                format!("{APPEND_BLOB}{created} {size} {etag}").into()
            }
        }
    }

    pub fn inode(&self) -> Option<u64> {
        if let Self::File { inode, .. } = self { Some(*inode) } else { None }
    }

    /// Whether both are of one inode or append blob, and `later` is longer. Its old bytes may have been overwritten all the same.
    pub fn has_grown_to(&self, later: &Self) -> bool {
        match (self, later) {
            (Self::File { inode, size, .. }, Self::File { inode: later_inode, size: later_size, .. }) => {
                inode == later_inode && size < later_size
            }
            (
                Self::AppendBlob { created, size, .. },
                Self::AppendBlob { created: later_created, size: later_size, .. },
            ) => created == later_created && size < later_size,
            _ => false,
        }
    }

    pub fn is_of_append_blob(&self) -> bool {
        matches!(self, Self::AppendBlob { .. })
    }

    /// Azure's ETags, such as `0x8DF1C2B3A4D5E60`, say only when a blob was written. Two blobs with other bytes can share one.
    pub fn is_of_blob(&self) -> bool {
        self.is_of_append_blob()
            || matches!(self, Self::Object(etag) if etag.trim_matches('"').starts_with("0x"))
    }

    /// S3 tags an object that was uploaded in parts as `hash-3`, and dates it by when its upload began.
    pub fn is_of_multipart_upload(&self) -> bool {
        matches!(self, Self::Object(etag) if etag.contains('-'))
    }

    /// Only of exactly the text that [`Self::text`] gives, so that an object's ETag always goes back as it came.
    fn of_file(text: &str) -> Option<Self> {
        let (inode, rest) = text.trim_matches('"').split_once('-')?;
        let (modified, size) = rest.split_once('-')?;
        let number = |digits| u64::from_str_radix(digits, 16).ok();
        let tag =
            Self::File { inode: number(inode)?, modified_micros: number(modified)?, size: number(size)? };
        (tag.text() == text).then_some(tag)
    }

    fn of_append_blob(text: &str) -> Option<Self> {
        let (created, rest) = text.strip_prefix(APPEND_BLOB)?.split_once(' ')?;
        let (size, etag) = rest.split_once(' ')?;
        Some(Self::AppendBlob { etag: etag.into(), created: created.parse().ok()?, size: size.parse().ok()? })
    }
}

impl From<String> for Tag {
    fn from(text: String) -> Self {
        if text.is_empty() {
            return Self::Unknown;
        }
        Self::of_file(&text).or_else(|| Self::of_append_blob(&text)).unwrap_or(Self::Object(text))
    }
}

impl From<&str> for Tag {
    fn from(text: &str) -> Self {
        text.to_owned().into()
    }
}

impl Serialize for Tag {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.text())
    }
}

impl FileVersion {
    /// As a listing gives it.
    pub fn new(etag: impl Into<Tag>, size: u64, modified: Timestamp) -> Self {
        Self { etag: etag.into(), id: None, md5: None, size, modified }
    }

    /// Uploading the same bytes again changes only `modified` and `id`.
    pub fn same_content(&self, other: &Self) -> bool {
        self.etag == other.etag && self.size == other.size
    }

    /// Whether its store gives both one MD5, as it does when only a blob's metadata has changed.
    pub fn is_said_to_equal(&self, other: &Self) -> bool {
        self.md5.is_some() && (self.md5, self.size) == (other.md5, other.size)
    }

    /// Creation times are in seconds. So until then, an append blob that takes this one's place looks as if it had grown.
    pub fn can_be_mistaken_until(&self) -> Timestamp {
        match self.etag {
            Tag::AppendBlob { created, .. } if self.modified.seconds() <= created => {
                Timestamp::from_seconds(created + 1)
            }
            _ => Timestamp::MIN,
        }
    }

    /// Whether a local file has been written to, and is no shorter for it.
    pub fn is_overwritten_in_place(&self, later: &Self) -> bool {
        let is_same_file = self.etag.inode().is_some() && self.etag.inode() == later.etag.inode();
        is_same_file && self.size <= later.size && self.etag != later.etag
    }

    /// When all of it had been written. S3 dates an object to the second.
    pub fn written_by(&self) -> Timestamp {
        match &self.etag {
            Tag::Unknown => Timestamp::MAX,
            tag if tag.is_of_multipart_upload() => self.modified.plus(Duration::from_hours(24)),
            _ => self.modified.plus(Duration::from_secs(1)),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Stored<'a> {
    etag: Cow<'a, str>,
    size: u64,
    modified: Timestamp,
}

impl Serialize for FileVersion {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut etag = self.etag.text();
        if let Some(VersionId(id)) = &self.id {
            etag = format!("{etag}{BEFORE_ID}{id}").into();
        }
        if let Some(md5) = self.md5 {
            etag = format!("{etag}{BEFORE_MD5}{:x}", u128::from_be_bytes(md5)).into();
        }
        Stored { etag, size: self.size, modified: self.modified }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for FileVersion {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Stored { etag, size, modified } = Stored::deserialize(deserializer)?;
        let mut etag = etag.into_owned();
        let mut take_from = |mark| etag.find(mark).map(|at| etag.drain(at..).skip(1).collect::<String>());
        let md5 = take_from(BEFORE_MD5).and_then(|it| u128::from_str_radix(&it, 16).ok());
        let id = take_from(BEFORE_ID).map(|id| VersionId(id.into()));
        Ok(Self { id, md5: md5.map(u128::to_be_bytes), ..Self::new(etag, size, modified) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_are_stored_as_earlier_releases_stored_them() {
        for (text, inode, is_in_parts) in [
            ("", None, false),
            ("\"9b2cf535f27731c974343645a3985328\"", None, false),
            ("\"9b2cf535f27731c974343645a3985328-3\"", None, true),
            ("\"2a-63f1c0ffee-0\"", Some(42), false),
            ("\"02a-63F1-0\"", None, true),
            ("append 1772359200 7 0x8DE1", None, false),
        ] {
            let stored = postcard::to_stdvec(&(text, 7u64, Timestamp(9))).unwrap();
            let version: FileVersion = postcard::from_bytes(&stored).unwrap();
            assert_eq!((&*version.etag.text(), &version.id, version.size), (text, &None, 7));
            assert_eq!((version.etag.inode(), version.etag.is_of_multipart_upload()), (inode, is_in_parts));
            assert_eq!(postcard::to_stdvec(&version).unwrap(), stored);
            assert_eq!(postcard::to_stdvec(&version.etag), postcard::to_stdvec(text));

            let (id, md5) = (Some(VersionId("3/L4kq-tJl.40+Nr".into())), Some([7; 16]));
            for (id, md5) in [(id.clone(), None), (None, md5), (id, md5)] {
                let more = FileVersion { id, md5, ..version.clone() };
                assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&more).unwrap()), Ok(more));
            }
        }
    }
}
