//! Tells a shipper's wrapping of a record from an event whose message happens to hold JSON, which may be an intruder's.

/// What Beats, Logstash, Vector and their like put beside a `message`.
const SHIPPERS_KEYS: &str = "time timestamp date ts level host hostname agent elastic_agent ecs input log event data_stream \
    stream container container_id container_name docker kubernetes orchestrator cloud tag tags fields file source source_type";

/// Words that a logger puts before any message.
const HEADER_WORDS: &str = "trace debug info information notice warn warning error err crit critical fatal audit \
    stdout stderr utc gmt am pm jan feb mar apr may jun jul aug sep oct nov dec mon tue wed thu fri sat sun";

/// Whether the wrapper holds nothing but a record, perhaps after a logger's header, and nothing beside it is an event's.
pub(crate) fn wraps_a_record<'a>(
    (key, text): (&[u8], &[u8]),
    json_bytes: usize,
    mut keys_beside: impl Iterator<Item = &'a [u8]>,
) -> bool {
    let text = text.trim_ascii();
    let before = text.split(|&byte| byte == b'{').next().unwrap_or_default();
    before.len() + json_bytes == text.len()
        && is_a_header(before)
        && (key.eq_ignore_ascii_case(b"log") || keys_beside.all(is_a_shippers))
}

/// Times, levels and names such as `app:` or `[main]`, and no sentence. A host may stand between a time and a tag.
fn is_a_header(text: &[u8]) -> bool {
    let text = String::from_utf8_lossy(text);
    let is_prose = |word: &&str| {
        word.chars().count() > 1
            && word.chars().all(char::is_alphabetic)
            && !HEADER_WORDS.split_whitespace().any(|known| known.eq_ignore_ascii_case(word))
    };
    let words = || text.split_whitespace();
    let is_time = |word: &str| word.contains(':') && word.starts_with(|c: char| c.is_ascii_digit());
    let has_tag = words().next_back().is_some_and(|word| word.ends_with([':', ']', '|']) || word == "-");
    let names = usize::from(has_tag && words().any(is_time));
    text.chars().next_back().is_none_or(char::is_whitespace)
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
        || SHIPPERS_KEYS.split_whitespace().any(|known| known.as_bytes() == first)
}
