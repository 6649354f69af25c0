//! The text of a matched line, which any number of alerts hold without a copy each.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use serde::de::Visitor;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_128;

/// A line is stored once for its batch if its copies would take more than this. One that is longer always is.
pub(super) const LONG_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
pub struct LineText {
    text: Arc<str>,
    shared: Option<Arc<Shared>>,
}

struct Shared {
    place: PagePlace,
    digest: Digest,
}

/// Where a batch keeps a line that its alerts share.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct PagePlace {
    /// The start of the page in the batch.
    pub page: u64,
    pub line: u32,
}

pub(super) type Digest = [u8; 16];

pub(super) fn digest_of(text: &str) -> Digest {
    xxh3_128(text.as_bytes()).to_le_bytes()
}

impl LineText {
    pub(super) fn shared_at(self, place: PagePlace) -> Self {
        Self { shared: Some(Shared { place, digest: digest_of(&self) }.into()), ..self }
    }

    /// Without its text, which a section that is being written has no use for.
    pub(super) fn named_by(place: Option<PagePlace>) -> Self {
        place.map_or_else(Self::default, |place| Self::default().shared_at(place))
    }

    pub(super) fn place(&self) -> Option<PagePlace> {
        self.shared.as_ref().map(|it| it.place)
    }

    /// What stands for a long line in the hashes of a list's alerts, since format 7. Such a line may hold an entry every
    /// few bytes, so hashing it for each would take quadratic time.
    pub(super) fn digest_if_long(&self) -> Option<&Digest> {
        self.shared.as_ref().filter(|_| self.len() > LONG_BYTES).map(|it| &it.digest)
    }

    /// What it takes beside the lines that are shared.
    pub(super) fn own_bytes(&self) -> usize {
        if self.shared.is_some() { 0 } else { self.len() }
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// No more than so many bytes of it.
    pub(crate) fn cut_to(&self, bytes: usize) -> Self {
        if self.len() <= bytes { self.clone() } else { self[..self.floor_char_boundary(bytes)].into() }
    }
}

impl Deref for LineText {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl From<&str> for LineText {
    fn from(text: &str) -> Self {
        Self { text: text.into(), shared: None }
    }
}

impl From<String> for LineText {
    fn from(text: String) -> Self {
        text.as_str().into()
    }
}

impl AsRef<str> for LineText {
    fn as_ref(&self) -> &str {
        self
    }
}

impl<T: AsRef<str> + ?Sized> PartialEq<T> for LineText {
    fn eq(&self, other: &T) -> bool {
        self.as_str() == other.as_ref()
    }
}

impl fmt::Debug for LineText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text.fmt(f)
    }
}

impl fmt::Display for LineText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text.fmt(f)
    }
}

impl Serialize for LineText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

/// That of `Arc<str>` would copy each line twice.
impl<'de> Deserialize<'de> for LineText {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct OfText;
        impl Visitor<'_> for OfText {
            type Value = LineText;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a string")
            }

            fn visit_str<E>(self, text: &str) -> Result<LineText, E> {
                Ok(text.into())
            }
        }
        deserializer.deserialize_str(OfText)
    }
}
