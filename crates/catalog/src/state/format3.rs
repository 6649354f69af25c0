//! Reads the streams that 0.3.0 stored as today's. An entry is written in today's form when it next changes.

use serde::{Deserialize, Deserializer, Serializer};
use spoor_model::TimeRange;

use super::succession::{Mark, Stream};

/// The first two variants are encoded as the `Option` of format 3.
#[derive(Deserialize)]
enum Stored {
    None,
    Third(ThirdStream),
    Current(Stream),
    /// From format 5 on.
    WithOrigin((Stream, (String, u32))),
}

#[derive(Deserialize)]
struct ThirdStream {
    id: u64,
    mark: Mark,
    cut: u64,
    asides: u64,
    stated: TimeRange,
    _ends: Option<(u64, u64)>,
    _sketch: Sketch,
    rest: Option<TimeRange>,
    matched: Vec<u32>,
    alerted_as: Vec<String>,
    _is_rewrite: bool,
    has_moved: bool,
    /// The identity, and a hash of the first line.
    local: Option<(u64, u64)>,
    logs: Vec<String>,
}

type SketchedLine = (u64, [u8; 4]);
type Sketch = (u64, u64, [u8; 8], i64, u64, [SketchedLine; 3], Vec<SketchedLine>, Vec<SketchedLine>);

impl From<ThirdStream> for Stream {
    fn from(old: ThirdStream) -> Self {
        // The end that a truncated log had lost was marked only in this way.
        let is_lost_end = old.has_moved && old.local.is_none();
        Self {
            links: Vec::new(),
            id: old.id,
            log: old.id,
            first_name: old.logs.into_iter().next().filter(|name| !name.is_empty()),
            mark: old.mark,
            head: None,
            cut: Some(old.cut),
            asides: old.asides,
            stated: old.stated,
            is_rest: old.rest.is_some() || is_lost_end,
            given_start: None,
            matched: old.matched,
            alerted_as: old.alerted_as,
            identity: old.local.map(|(identity, _)| identity),
            needs_copy: false,
            origin: None,
        }
    }
}

pub fn serialize<S: Serializer>(stream: &Option<Stream>, output: S) -> Result<S::Ok, S::Error> {
    match stream {
        None => output.serialize_unit_variant("Stored", 0, "None"),
        Some(stream @ Stream { origin: Some(origin), .. }) => {
            output.serialize_newtype_variant("Stored", 3, "WithOrigin", &(stream, origin))
        }
        Some(stream) => output.serialize_newtype_variant("Stored", 2, "Current", stream),
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Stream>, D::Error> {
    Ok(match Stored::deserialize(input)? {
        Stored::None => None,
        Stored::Third(stream) => Some(stream.into()),
        Stored::Current(stream) => Some(stream),
        Stored::WithOrigin((stream, origin)) => Some(Stream { origin: Some(origin), ..stream }),
    })
}
