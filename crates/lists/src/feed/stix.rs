//! STIX. Only its indicators are meant to be matched; other objects describe or merely mention values.

use serde::Deserialize;
use serde_json::{Map, Value};
use spoor_model::Timestamp;
use spoor_query::shapes::{is_conjunction, stix};

use super::documents::{each_object, row_of};
use super::piece::{Context, Piece};
use super::value::parse;
use super::versions::Version;

#[derive(Deserialize)]
struct Object {
    #[serde(rename = "type", default)]
    kind: String,
    pattern: Option<String>,
    pattern_type: Option<String>,
    valid_until: Option<String>,
    /// These are of observables.
    value: Option<Value>,
    name: Option<Value>,
    key: Option<Value>,
    hashes: Option<Map<String, Value>>,
    /// Observed data of STIX 2.0 holds its observables.
    #[serde(default)]
    objects: Value,
}

/// Takes a bundle, an envelope of TAXII, an array or one object.
pub(super) fn read(piece: &mut Piece, document: &str, context: &Context<'_>) {
    each_object(piece, document, &["objects"], context, &mut |piece, object| {
        read_object(piece, object, context)
    });
}

fn read_object(piece: &mut Piece, text: &str, context: &Context<'_>) {
    let version = Version::of(text);
    let Some(versions) = context.versions else { return piece.versions.extend(version) };
    let object: Object = match serde_json::from_str(text) {
        Ok(object) => object,
        Err(error) => return piece.reject(text, &format!("it is no object of STIX: {error}")),
    };
    let first = piece.entries.len();
    let stands = version.is_none_or(|it| versions.stands(&it));
    match &object.pattern {
        Some(pattern)
            if object.pattern_type.as_deref().is_none_or(|it| it == "stix")
                && add_pattern(piece, pattern.trim()) =>
        {
            piece.name_key("pattern");
        }
        _ if !stands => piece.withdrawn += 1,
        Some(pattern) => piece.reject(
            pattern.trim().lines().next().unwrap_or_default(),
            "it is a rule, and no pattern of STIX",
        ),
        None if object.kind == "indicator" => piece.reject(text, "the indicator has no pattern"),
        // A bundle of nothing but observables is a list of them.
        None if !versions.has_any => add_observable(piece, &object),
        None => {
            object.value.iter().filter_map(Value::as_str).for_each(|it| piece.pass_over(&object.kind, it))
        }
    }
    heed_standing(piece, first, version, object.valid_until.as_deref(), context);
    piece.end_object(first, || row_of(text));
}

/// A row of a table or of plain JSON may be an indicator of STIX or an attribute of MISP too, as where an API wraps them.
pub(super) fn heed_standing_of_row(
    piece: &mut Piece,
    first: usize,
    row: &Map<String, Value>,
    context: &Context<'_>,
) {
    let text = |key| row.get(key).and_then(Value::as_str);
    let is_stix = text("pattern").is_some_and(|it| stix(it.trim()).is_some());
    if is_stix || row.contains_key("to_ids") {
        let version = Version::of(&Value::from(row.clone()).to_string());
        heed_standing(
            piece,
            first,
            version,
            text("valid_until").filter(|it| is_stix && !it.is_empty()),
            context,
        );
    }
}

/// Gives the object's entries their end, or takes them back.
fn heed_standing(
    piece: &mut Piece,
    first: usize,
    version: Option<Version>,
    valid_until: Option<&str>,
    context: &Context<'_>,
) {
    let Some(versions) = context.versions else { return piece.versions.extend(version) };
    let valid_until = match valid_until.map(str::parse) {
        _ if version.is_some_and(|it| !versions.stands(&it)) => Some(Timestamp::MIN),
        Some(Err(_)) => {
            let warning = || {
                format!(
                    "An indicator on line {} or below has a `valid_until` that is no time, so it never expires.",
                    piece.line
                )
            };
            piece.warning = piece.warning.take().or_else(|| Some(warning()));
            None
        }
        read => read.and_then(Result::ok),
    };
    piece.limit(first, valid_until, context.options.now);
    if piece.entries.len() == first && version.is_some_and(|it| versions.is_latest(&it)) {
        piece.keep_withdrawal();
    }
}

fn add_observable(piece: &mut Piece, object: &Object) {
    let hashes = Vec::from_iter(object.hashes.iter().flat_map(Map::values));
    let name = match &*object.kind {
        "file" if !hashes.is_empty() => {
            piece.narrowing += u64::from(object.name.is_some());
            &None
        }
        "file" | "mutex" => &object.name,
        "windows-registry-key" => &object.key,
        _ => &object.value,
    };
    let first = piece.entries.len();
    hashes.into_iter().chain(name).filter_map(Value::as_str).for_each(|it| piece.add(parse(it), true));
    if object.kind == "file" {
        piece.take_for_file_names(first);
    }
    let observed = object.objects.as_object().into_iter().flat_map(Map::values);
    observed.flat_map(Object::deserialize).for_each(|it| add_observable(piece, &it));
}

/// Each value of the pattern is an indicator and a key. False if the text is none.
pub(super) fn add_pattern(piece: &mut Piece, pattern: &str) -> bool {
    let Some(mut values) = stix(pattern) else { return false };
    // Each line with any one of its texts would alert.
    if values.len() > 1 && is_conjunction(pattern) {
        let texts = values.extract_if(.., |it| it.as_ref().is_ok_and(|it| it.target.kind() == "text"));
        piece.narrowing += texts.count() as u64;
        if values.is_empty() {
            piece.reject(
                pattern,
                "it joins texts with AND, and each alone would match too much; write a rule",
            );
        }
    }
    for value in values {
        piece.add(value.map_err(|(text, reason)| (text.to_owned(), reason)), true);
    }
    true
}
