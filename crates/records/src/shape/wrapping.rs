//! Tells a shipper's wrapping of a record from an event whose message happens to hold JSON, which may be an intruder's.
//!
//! A wrapped record's fields meet rules either way, but excuse a line from one only if a shipper wrapped it. The
//! source's `wrapper` setting says so outright. Without it, only a record with nothing of an event's beside the wrapper
//! passes for a shipper's, so that a doubt costs a false alert and never a missed one.

use crate::ReadError;

/// The source's `wrapper` setting: paths parted by commas, or `none`.
#[derive(Default)]
pub(crate) struct Declared(String);

impl Declared {
    const NONE: &str = "none";

    pub fn check(setting: Option<&str>) -> Result<(), ReadError> {
        let is_bad = |path: &str| path.trim().is_empty() || path.trim() == Self::NONE;
        match setting {
            Some(paths) if paths != Self::NONE && paths.split(',').any(is_bad) => Err(ReadError::Refused(
                "`wrapper` is a field such as `message`, several parted by commas, or `none`".into(),
            )),
            _ => Ok(()),
        }
    }

    #[inline]
    pub fn set(&mut self, setting: Option<&str>) {
        self.0.clear();
        self.0.extend(setting);
    }

    #[inline]
    pub fn is_unset(&self) -> bool {
        self.0.is_empty()
    }

    /// No field of the source's records is a wrapper, whatever it is called.
    #[inline]
    pub fn is_none(&self) -> bool {
        self.0 == Self::NONE
    }

    /// Whether no field but this one is named.
    #[inline]
    pub fn allows_only(&self, path: &[u8]) -> bool {
        self.0.is_empty() || self.0.as_bytes() == path
    }

    pub fn paths(&self) -> impl Iterator<Item = &[u8]> {
        let has_any = !self.0.is_empty() && !self.is_none();
        has_any.then(|| self.0.split(',')).into_iter().flatten().map(|path| path.trim().as_bytes())
    }
}

/// What Beats, Logstash, Vector and their like put beside a `message`.
const SHIPPERS_KEYS: &str = "time timestamp date ts level host hostname agent elastic_agent ecs input log event data_stream \
    stream container container_id container_name docker kubernetes orchestrator cloud tag tags fields file source source_type";

/// Labels that say where a line came from, which no client chooses.
const ORIGINS: [&str; 16] = [
    "app",
    "cluster",
    "container",
    "datacenter",
    "dc",
    "env",
    "environment",
    "index",
    "namespace",
    "node",
    "pod",
    "region",
    "site",
    "sourcetype",
    "stream",
    "zone",
];

pub(crate) fn is_origin(key: &[u8]) -> bool {
    ORIGINS.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(key))
}

/// Words that a logger puts before any message.
const HEADER_WORDS: &str = "trace debug info information notice warn warning error err crit critical fatal audit \
    stdout stderr utc gmt am pm jan feb mar apr may jun jul aug sep oct nov dec mon tue wed thu fri sat sun";

/// Whether the wrapper holds nothing but a record, perhaps after a logger's header.
pub(crate) fn is_only_a_record(text: &[u8], json_bytes: usize) -> bool {
    let text = text.trim_ascii();
    let before = header(text);
    before.len() + json_bytes == text.len() && is_a_header(before)
}

/// As [`is_only_a_record`], before the JSON is parsed.
pub(crate) fn ends_in_a_record(text: &[u8]) -> bool {
    text.ends_with(b"}") && is_a_header(header(text))
}

/// Whether nothing beside the wrapper is an event's.
pub(crate) fn is_shipped<'a>(key: &[u8], mut keys_beside: impl Iterator<Item = &'a [u8]>) -> bool {
    // The second is a wrapper only in EventBridge's envelope.
    key.eq_ignore_ascii_case(b"log") || key == b"detail" || keys_beside.all(is_a_shippers)
}

fn header(text: &[u8]) -> &[u8] {
    text.split(|&byte| byte == b'{').next().unwrap_or_default()
}

fn is_a_header_word(word: &str) -> bool {
    HEADER_WORDS.split_whitespace().any(|known| known.eq_ignore_ascii_case(word))
}

/// The header of a wrapper's text, with and without its names. None if it has only times and levels.
///
/// Nothing tells a logger's name from a command that an intruder has put JSON behind, except in syslog's header.
pub(crate) fn with_and_without_names(
    text: &[u8],
    syslog_message_at: impl Fn(&str) -> Option<usize>,
) -> Option<[String; 2]> {
    let header = String::from_utf8_lossy(header(text));
    let words = header.trim();
    let (syslogs, message) = words.split_at_checked(syslog_message_at(words).unwrap_or(0))?;
    let is_name =
        |word: &str| word.split(|c: char| !c.is_alphabetic()).any(|it| it.len() > 1 && !is_a_header_word(it));
    let (names, others): (Vec<_>, Vec<_>) = message.split_whitespace().partition(|word| is_name(word));
    (!names.is_empty()).then(|| [header.to_string(), format!("{syslogs}{}", others.join(" "))])
}

pub(crate) fn has_names(text: &[u8]) -> bool {
    with_and_without_names(text, |_| None).is_some()
}

/// Times, levels and names such as `app:` or `[main]`, and no sentence. A host may stand between a time and a tag.
fn is_a_header(text: &[u8]) -> bool {
    let text = String::from_utf8_lossy(text);
    let is_prose = |word: &&str| {
        word.chars().count() > 1 && word.chars().all(char::is_alphabetic) && !is_a_header_word(word)
    };
    let words = || text.split_whitespace();
    let is_time = |word: &str| word.contains(':') && word.starts_with(|c: char| c.is_ascii_digit());
    let has_tag = words().next_back().is_some_and(|word| word.ends_with([':', ']', '|']) || word == "-");
    let names = usize::from(has_tag && words().any(is_time));
    let is_pythons = text.ends_with(':') && text.split(':').next().is_some_and(is_a_header_word);
    (is_pythons || text.chars().next_back().is_none_or(char::is_whitespace))
        && text.chars().all(|c| c.is_alphanumeric() || c.is_whitespace() || "[]()<>:.,/|+-_@#".contains(c))
        // A path is a request's, and the JSON after it is the body that a client sent.
        && !words().any(|word| word.starts_with('/'))
        && words().filter(is_prose).count() <= names
}

fn is_a_shippers(key: &[u8]) -> bool {
    let is_journalds = !key.iter().any(u8::is_ascii_lowercase);
    let first = key.split(|&byte| byte == b'.').next().unwrap_or_default();
    is_journalds
        || key.starts_with(b"@")
        || is_origin(first)
        || SHIPPERS_KEYS.split_whitespace().any(|known| known.as_bytes() == first)
}

/// The record with other text in its wrapper. None if it is not strict JSON.
pub(crate) fn rewrapped(raw: &[u8], key: &[u8], text: String) -> Option<Vec<u8>> {
    let mut record: serde_json::Map<_, _> = serde_json::from_str(&String::from_utf8_lossy(raw)).ok()?;
    record.insert(String::from_utf8_lossy(key).into_owned(), text.into());
    serde_json::to_vec(&record).ok()
}
