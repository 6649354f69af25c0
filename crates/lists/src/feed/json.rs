//! JSON, as one document or as one after another. Each object is a row.

use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use spoor_query::shapes::{self, End, Role, has_usual_ending, is_field_name, is_named};
use spoor_query::text::{Network, parse_address};

use super::cells::{Cell, Use, add_cells};
use super::documents::{MOST_DEPTH, elements, members, row_of, scalar};
use super::piece::{Context, Piece, cut};
use super::table::add_networks;
use super::value::{parse, shaped};
use super::versions::TELLING_KEYS;
use super::{misp, stix};

const MOST_TITLES: usize = 1000;
/// Each value below it repeats it.
const MOST_BYTES_OF_A_TITLE: usize = 200;
/// Keys under which an answer of an API has its list.
const PAYLOAD_KEYS: [&str; 3] = ["data", "items", "results"];
/// Keys of an object that has a list for each kind of indicator.
const COLLECTION_KEYS: [&str; 3] = ["iocs", "indicators", "observables"];
/// Keys whose words describe an indicator.
const LABEL_KEYS: [&str; 6] =
    ["labels", "categories", "types", "indicator_types", "malware_families", "sources"];
/// Keys whose value makes a network of the address beside it.
const LENGTH_KEYS: [&str; 8] =
    ["prefix", "prefixlen", "prefixlength", "cidr", "mask", "netmask", "subnetmask", "masklen"];

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Dialect {
    Plain,
    Stix,
    Misp,
}

impl Dialect {
    /// By the file's first document. Whoever chooses another column than that of the values reads it as plain JSON.
    pub fn of(mut document: &str, columns: &[String]) -> Self {
        let keeps = |path: &str| columns.iter().all(|it| is_named(path, it.trim()));
        for _ in 0..MOST_DEPTH {
            let object = members(document);
            let text = |key: &str| object.get(key).and_then(|it| scalar(it.get()));
            let has = |key: &str| object.contains_key(key);
            let has_stix_id =
                text("id").zip(text("type")).is_some_and(|(id, kind)| id.starts_with(&format!("{kind}--")));
            if has_stix_id
                || text("type").as_deref() == Some("bundle")
                || has("pattern_type")
                || text("pattern").is_some_and(|it| shapes::stix(&it).is_some())
            {
                return if keeps("objects.pattern") { Self::Stix } else { Self::Plain };
            }
            if object.get("Event").is_some_and(|it| {
                ["Attribute", "Object"].iter().any(|key| members(it.get()).contains_key(*key))
            }) || object.get("Attribute").is_some_and(|it| it.get().starts_with(['[', '{']))
                || has("to_ids") && has("value")
            {
                return if keeps("response.Event.Attribute.value") { Self::Misp } else { Self::Plain };
            }
            let inner = object
                .get("objects")
                .or(object.get("response"))
                .copied()
                .or_else(|| elements(document).next());
            let Some(inner) = inner else { break };
            document = inner.get();
        }
        Self::Plain
    }

    pub fn read(self, piece: &mut Piece, document: &str, context: &Context<'_>) {
        if super::lines::is_comment(document) {
            return;
        }
        if serde_json::from_str::<IgnoredAny>(document).is_err() {
            return piece.reject(document, "its JSON is broken");
        }
        match self {
            Self::Stix => stix::read(piece, document, context),
            Self::Misp => misp::read(piece, document, context),
            Self::Plain => {
                Place { path: String::new(), role: Role::Listed, is_list: true, is_element: false, depth: 0 }
                    .read(piece, document, context)
            }
        }
    }
}

/// Where a value of plain JSON stands.
struct Place {
    /// The keys above it.
    path: String,
    role: Role,
    /// It is the list itself, or one of its elements.
    is_list: bool,
    is_element: bool,
    depth: usize,
}

impl Place {
    fn title(&self) -> &str {
        self.path.rsplit('.').next().unwrap_or_default()
    }

    fn below(&self, key: &str) -> Self {
        let key = &key[..key.floor_char_boundary(MOST_BYTES_OF_A_TITLE)];
        let path = if self.path.is_empty() { key.to_owned() } else { format!("{}.{key}", self.path) };
        let least = if self.role >= Role::Commentary { self.role } else { Role::Listed };
        let is_of_a_kind =
            COLLECTION_KEYS.contains(&self.title()) && !self.is_element && !LABEL_KEYS.contains(&key);
        let is_list =
            self.is_list && PAYLOAD_KEYS.contains(&key) || COLLECTION_KEYS.contains(&key) || is_of_a_kind;
        Self { role: Role::of(key).max(least), path, is_list, is_element: false, depth: self.depth + 1 }
    }

    /// All that lies under a chosen key is its value, and what is under no key is a plain list.
    fn usage(&self, is_beside: bool, context: &Context<'_>) -> Use {
        let columns = &context.options.columns;
        if columns.is_empty() || self.path.is_empty() {
            return Use::of(self.title(), self.role, is_beside);
        }
        let mut above = self.path.match_indices('.').map(|(at, _)| &self.path[..at]).chain([&*self.path]);
        if above.any(|path| columns.iter().any(|name| is_named(path, name.trim()))) {
            Use::Chosen
        } else {
            Use::LeftOut
        }
    }

    fn read(&self, piece: &mut Piece, text: &str, context: &Context<'_>) {
        if self.depth > MOST_DEPTH {
            return piece.reject(text, "it is nested too deeply");
        }
        if text.starts_with('{') {
            return self.read_object(piece, text, context);
        }
        let is_array = text.starts_with('[');
        let items = elements(text).map(RawValue::get).chain((!is_array).then_some(text));
        let inner = Self { path: self.path.clone(), depth: self.depth + 1, is_element: true, ..*self };
        let usage = match self.usage(false, context) {
            Use::ByShape if self.is_list => Use::Indicators,
            usage => usage,
        };
        for item in items {
            match scalar(item) {
                Some(value) if item.starts_with('"') || usage == Use::Chosen || self.path.is_empty() => {
                    let is_key = matches!(usage, Use::Chosen | Use::Indicators)
                        || usage == Use::ByShape && shaped(&value).is_some();
                    let title = if self.path.is_empty() { "1" } else { self.title() };
                    add_cells(piece, [Cell { title, text: &value, usage, is_key }].into_iter(), false);
                }
                None if is_array => inner.read(piece, item, context),
                _ => {}
            }
            if !context.charge(piece) {
                return;
            }
        }
    }

    fn read_object(&self, piece: &mut Piece, text: &str, context: &Context<'_>) {
        let (first, has_chosen, mut values) =
            (piece.entries.len(), !context.options.columns.is_empty(), Vec::new());
        let mut has_empty_list = false;
        for (key, value) in members(text) {
            if !context.charge(piece) {
                return;
            }
            let (place, own) = (self.below(&key), piece.entries.len());
            if has_chosen && piece.titles.len() < MOST_TITLES {
                piece.titles.insert(place.path.clone());
            }
            // Some feeds file each row under its indicator.
            let is_indicator = |it: &spoor_query::Indicator| {
                it.target.kind() != "domain" || has_usual_ending(&key) && !is_field_name(&key)
            };
            let named = shaped(&key)
                .and_then(|it| it.ok())
                .filter(|it| !has_chosen && self.role < Role::Commentary && is_indicator(it));
            let is_named = named.is_some();
            named.into_iter().for_each(|it| piece.add(Ok(it), true));
            if is_named {
                piece.end_object(own, || row_of(value.get()));
            }
            match scalar(value.get()) {
                Some(text) => values.push((key, place, text, value.get().starts_with('"'))),
                None => {
                    has_empty_list |= value.get().starts_with('[')
                        && (place.is_list || key == "objects")
                        && elements(value.get()).next().is_none();
                    place.read(piece, value.get(), context)
                }
            }
        }
        let has_nested_keys = piece.entries[first..].iter().any(|it| it.is_key);
        let has_own_listed =
            values.iter().any(|(_, place, _, is_text)| place.role == Role::Listed && *is_text);
        let has_listed = has_nested_keys || has_own_listed;
        // An answer with nothing new, such as `{"more":false}` or `{"status":"ok","data":[]}`, is no row.
        let is_envelope = has_empty_list && context.is_one_document && self.depth == 0
            || values.first().is_some_and(|(_, _, text, is_text)| {
                !is_text && self.depth == 0 && text.parse::<bool>().is_ok()
            });
        let lacks_key = self.is_list
            && !is_envelope
            && !has_chosen
            && !has_listed
            && piece.entries[first..].iter().all(|it| it.row.is_empty());
        // A lone object with no indicator is as likely a status, such as `{"error":"none"}`, as a row.
        let is_among_others = self.is_element || self.depth == 0 && !context.is_one_document;
        let is_keyed_by_first =
            lacks_key && (is_among_others || values.iter().any(|(_, _, text, _)| shaped(text).is_some()));
        let mut is_untitled =
            is_keyed_by_first && !values.iter().any(|(_, place, ..)| place.role == Role::File);
        // Among others it may be a row, or one of several empty pages. As a key alone it pages nobody.
        if has_empty_list
            && std::mem::take(&mut is_untitled)
            && let Some((key, ..)) = values.first()
        {
            piece.warn(format_args!(
                "has an object that may be an empty page, so its first value is no indicator. If it is one, give --column {}",
                cut(key, 40)
            ));
        }
        let has_network = add_network(piece, &values, context);
        let cells = values.iter().enumerate().map(|(at, (key, place, text, is_text))| {
            let usage = match place.usage(has_listed, context) {
                Use::Chosen => Use::Chosen,
                // What stands around a list says where it comes from.
                Use::Unsure if *is_text && !has_own_listed => Use::AddressesAndHashes,
                usage if *is_text => usage,
                _ => Use::LeftOut,
            };
            let is_key = matches!(usage, Use::Chosen | Use::Indicators)
                || is_keyed_by_first && at == 0 && !has_network;
            let title = if Role::of(&place.path) == Role::File && place.role != Role::File {
                &place.path
            } else {
                key
            };
            Cell { title, text, usage, is_key }
        });
        add_cells(piece, cells, is_untitled);
        if let Some((key, ..)) =
            values.first().filter(|_| lacks_key && !is_keyed_by_first && piece.entries.len() == first)
        {
            piece.warn(format_args!(
                "has an object that gave no entry. If it is a row, give --column {}",
                cut(key, 40)
            ));
        }
        if values.iter().any(|(key, ..)| TELLING_KEYS.contains(&&**key)) {
            stix::heed_standing_of_row(piece, first, &row_of(text), context);
        }
        piece.end_object(first, || row_of(text));
    }
}

/// What an object gives by a first and a last address, or by an address and a length or a mask. False if there is none.
fn add_network(piece: &mut Piece, values: &[(String, Place, String, bool)], context: &Context<'_>) -> bool {
    let first = piece.entries.len();
    let wanted = values.iter().filter(|(_, place, ..)| place.usage(false, context) != Use::LeftOut);
    let addresses = Vec::from_iter(
        wanted.filter_map(|(key, _, text, _)| Some((key, text, parse_address(text.as_bytes())?))),
    );
    let end = |wanted| addresses.iter().find(|(key, ..)| End::of(key) == Some((wanted, true))).map(|it| it.2);
    if let Some((from, to)) = end(End::First).zip(end(End::Last)).filter(|(from, to)| from <= to) {
        add_networks(piece, from, to, true);
    } else if let Some((_, address, start)) = addresses.first()
        && let Some((_, _, length, _)) = values
            .iter()
            .find(|(key, ..)| LENGTH_KEYS.contains(&&*key.to_ascii_lowercase().replace(['_', '-'], "")))
        && let Ok(network) = parse(&format!("{address}/{length}"))
        && matches!(network.target, spoor_query::Target::Network(it) if it.first() == *start && it != Network::single(*start))
    {
        piece.add(Ok(network), true);
    }
    piece.entries.len() > first
}
