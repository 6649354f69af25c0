//! MISP. Only attributes are meant to be matched, and not an event's organisation, tags or related events.

use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::documents::{each_object, row_of};
use super::piece::{Context, Piece};
use super::stix::add_pattern;
use super::value::parse;
use super::versions::{Version, truth};

/// An attribute, or an object that holds some.
#[derive(Deserialize)]
struct Item<'a> {
    #[serde(rename = "type", default)]
    kind: String,
    #[serde(default)]
    value: Value,
    #[serde(default)]
    deleted: Value,
    #[serde(rename = "Attribute", borrow)]
    attributes: Option<&'a RawValue>,
}

/// Takes an event, an answer of the API, an array or one attribute.
pub(super) fn read(piece: &mut Piece, document: &str, context: &Context<'_>) {
    each_object(piece, document, &["response", "Event"], context, &mut |piece, event| {
        #[derive(Deserialize)]
        struct Event<'a> {
            #[serde(rename = "Attribute", borrow)]
            attributes: Option<&'a RawValue>,
            #[serde(rename = "Object", borrow)]
            objects: Option<&'a RawValue>,
        }
        match serde_json::from_str(event) {
            Ok(Event { attributes, objects }) if attributes.or(objects).is_some() => {
                for items in attributes.into_iter().chain(objects) {
                    each_object(piece, items.get(), &[], context, &mut |piece, it| {
                        read_item(piece, it, false, context)
                    });
                }
            }
            _ => read_item(piece, event, false, context),
        }
    });
}

fn read_item(piece: &mut Piece, text: &str, is_in_deleted: bool, context: &Context<'_>) {
    let item: Item<'_> = match serde_json::from_str(text) {
        Ok(item) => item,
        Err(error) => return piece.reject(text, &format!("it is no attribute of MISP: {error}")),
    };
    let (first, is_deleted) = (piece.entries.len(), is_in_deleted || truth(&item.deleted) == Some(true));
    if let Some(attributes) = item.attributes.filter(|_| item.value.is_null()) {
        let mut names = Vec::new();
        each_object(piece, attributes.get(), &[], context, &mut |piece, it| match serde_json::from_str::<
            Item<'_>,
        >(it)
        {
            Ok(Item { kind, .. }) if kind == "filename" => names.push(it.to_owned()),
            Ok(Item { attributes: Some(_), value: Value::Null, .. }) => {
                piece.reject(it, "an object holds no objects")
            }
            _ => read_item(piece, it, is_deleted, context),
        });
        // `svchost.exe` beside a hash says what that file was called.
        if piece.has_hash(first) {
            piece.narrowing += names.len() as u64;
        } else {
            names.iter().for_each(|it| read_item(piece, it, is_deleted, context));
        }
        return;
    }
    let version = Version::of(text).map(|it| if is_deleted { it.withdrawn() } else { it });
    let Some(versions) = context.versions else { return piece.versions.extend(version) };
    let Some(value) = item.value.as_str().map(str::trim).filter(|it| !it.is_empty()) else { return };
    if is_deleted || version.is_some_and(|it| !versions.stands(&it)) {
        piece.withdrawn += 1;
        if version.is_some_and(|it| versions.is_latest(&it)) {
            piece.keep_withdrawal();
        }
    } else {
        add_value(piece, &item.kind, value);
        if item.kind == "filename" {
            piece.take_for_file_names(first);
        }
    }
    piece.end_object(first, || row_of(text));
}

/// By MISP's types of attribute.
fn add_value(piece: &mut Piece, kind: &str, value: &str) {
    let parts = match (kind, kind.split_once('|')) {
        (
            "yara" | "sigma" | "snort" | "suricata" | "bro" | "zeek" | "kusto-query" | "filename-pattern",
            _,
        ) => {
            return piece.reject(value.lines().next().unwrap_or_default(), "it is a rule, and no value");
        }
        (
            "comment" | "text" | "other" | "link" | "datetime" | "port" | "size-in-bytes" | "counter"
            | "integer" | "float" | "boolean" | "mime-type" | "attachment",
            _,
        ) => {
            return piece.pass_over(kind, value);
        }
        _ if add_pattern(piece, value) => return,
        ("malware-sample", _) | (_, Some(("filename", _)))
            if let Some((_, hash)) = value.rsplit_once('|') =>
        {
            piece.narrowing += 1;
            vec![hash]
        }
        (_, Some((_, "port" | "value"))) => value.split('|').take(1).collect(),
        (_, Some(_)) => value.split('|').collect(),
        _ => vec![value],
    };
    piece.name_key("value");
    parts.into_iter().for_each(|part| piece.add(parse(part), true));
}
