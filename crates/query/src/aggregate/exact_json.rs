//! Reads a logged value for an answer, and changes nothing in it.

use std::fmt;

use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;
use serde_json::{Map, Number, Value};

/// Readers of JSON commonly stop at 128, and an answer puts a few levels around each value.
const MAX_DEPTH: usize = 100;

/// A number that would be rounded or respelt becomes a string. None if it is no JSON, repeats a key or is too deep.
pub(super) fn read(text: &str) -> Option<Value> {
    within(serde_json::from_str(text).ok()?, MAX_DEPTH)
}

fn within(value: &RawValue, depth: usize) -> Option<Value> {
    let text = value.get();
    let inner = |value| within(value, depth.checked_sub(1)?);
    match text.as_bytes().first()? {
        b'[' => serde_json::from_str::<Vec<&RawValue>>(text).ok()?.into_iter().map(inner).collect(),
        b'{' => {
            let mut object = Map::new();
            for (key, value) in serde_json::Deserializer::from_str(text).deserialize_map(Members).ok()? {
                if object.insert(key, inner(value)?).is_some() {
                    return None;
                }
            }
            Some(object.into())
        }
        b'-' | b'0'..=b'9' => {
            let number = text.parse::<Number>().ok().filter(|number| number.to_string() == text);
            Some(number.map_or_else(|| text.into(), Value::Number))
        }
        _ => serde_json::from_str(text).ok(),
    }
}

/// Unlike a map, it keeps each member of a repeated key.
struct Members;

impl<'de> Visitor<'de> for Members {
    type Value = Vec<(String, &'de RawValue)>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| members.next_entry().transpose()).collect()
    }
}
