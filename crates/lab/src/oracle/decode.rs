//! What a text says once decoded, by one regular expression for each encoding in the manual.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::sync::LazyLock;

use base64::Engine;
use icu_normalizer::ComposingNormalizerBorrowed;
use regex::bytes::{Captures, Regex};
use serde_json::value::RawValue;

const LAYERS: usize = 8;

type Decoder = fn(&[u8]) -> Vec<u8>;

macro_rules! regex {
    ($($pattern:literal)+) => {{
        static REGEX: LazyLock<Regex> = LazyLock::new(|| Regex::new(concat!("(?s-u)", $($pattern),+)).unwrap());
        &*REGEX
    }};
}

/// Each layer, with backslashes and pluses taken for escapes and without.
pub(super) fn readings(written: &str) -> Vec<String> {
    let has_audit = is_audit(written);
    if !has_audit
        && written.is_ascii()
        && !written.contains(['\\', '%', '+', '&', '#', '(', '\x1b', '_', '?', '^', '>'])
    {
        return Vec::new();
    }
    let mut found = vec![if has_audit { audit_values(written.as_bytes()) } else { written.into() }];
    let orders: [&[Decoder]; 2] =
        [&[backslashes, marks, links, percents_and_pluses, accents], &[marks, links, percents, accents]];
    for steps in orders {
        let mut text = found[0].clone();
        for _ in 0..LAYERS {
            let before = text.clone();
            for step in steps {
                text = step(&text);
                found.extend((!found.contains(&text)).then(|| text.clone()));
            }
            if text == before {
                break;
            }
        }
    }
    if found.iter().any(|text| has_break_in_path(text)) {
        let ends = [&found[0], &found[found.len() - 1]];
        found.extend(ends.map(|text| replace(text, regex!(r"\\[nrt]"), |it| Some(backslashes(&it[0])))));
    }
    found.extend(Vec::from_iter(found.iter().flat_map(|text| inner_names(text))));
    let texts = found.iter().map(|text| String::from_utf8_lossy(text).into_owned());
    texts.filter(|text| text != written).collect()
}

/// Whether decoding a word leaves a `\n`, `\r` or `\t` for being part of a path.
fn has_break_in_path(text: &[u8]) -> bool {
    let mut words = regex!(r#"[^\x00- "',;|=<>]+["'=|]?"#).find_iter(text);
    words.any(|word| regex!(r"\\[nrt]").is_match(&backslashes(word.as_bytes())))
}

/// A guest's mail address, and tcpdump's hosts without their named ports.
fn inner_names(text: &[u8]) -> Vec<Vec<u8>> {
    let guests = regex!(r"([\w.+\x80-\xff-]*)_([[:alnum:].+\x80-\xff-]*)#(?i:ext)#").captures_iter(text);
    let mut names = Vec::from_iter(guests.map(|found| [&found[1], b"@", &found[2]].concat()));
    let ends = regex!(
        r"([\w.:\x80-\xff-]*)\.([\w:\x80-\xff-]*) > ([\w.:\x80-\xff-]*)\.([\w:\x80-\xff-]*):( ICMP|[^\w.:\x80-\xff-]|$)"
    );
    for found in ends.captures_iter(text).filter(|found| &found[5] != b" ICMP") {
        let is_name = |at: usize| regex!("[^0-9.]").is_match(&found[at]);
        names.extend(
            [1, 3].into_iter().filter(|&at| is_name(at) && is_name(at + 1)).map(|at| found[at].to_vec()),
        );
    }
    names
}

/// Of the values of a line's `key=value` words, each of which is a piece once decoding has changed it.
pub(super) fn readings_of_pairs(line: &str) -> Vec<String> {
    let pairs = line.split([' ', '\t']).filter(|word| regex!(r"^[a-z_]\w*=[^=]").is_match(word.as_bytes()));
    let of_pair = |pair: &str| {
        let unhexed = String::from_utf8_lossy(&audit_values(pair.as_bytes())).into_owned();
        let value = unhexed.split_once('=').unwrap_or_default().1;
        readings(value).into_iter().chain((unhexed != pair).then(|| value.to_owned()))
    };
    pairs.flat_map(of_pair).collect()
}

/// The objects, or lists of them, at each place where one seems to start.
pub(super) fn inner_json(text: &str) -> Vec<Box<RawValue>> {
    let (text, mut from, mut found) = (text.as_bytes(), 0, Vec::new());
    while let Some(start) = regex!(r#"(\[\s*)?(\{)\s*""#).captures_at(text, from) {
        let mut openers = start.iter().skip(1).flatten().map(|opener| opener.start());
        let json = openers.find_map(|at| json_at(&text[at..]).map(|(json, length)| (json, at + length)));
        from = json.as_ref().map_or(start.get_match().end() - 1, |(_, end)| *end);
        found.extend(json.map(|(json, _)| json));
    }
    found
}

/// Also gives its length as written.
fn json_at(text: &[u8]) -> Option<(Box<RawValue>, usize)> {
    let mut depth = 0;
    let last = regex!(r#""([^"\\]|\\.)*"|[\[\]{}]"#).find_iter(text).find(|token| {
        depth += match token.as_bytes() {
            b"{" | b"[" => 1,
            b"}" | b"]" => -1,
            _ => 0,
        };
        depth == 0
    })?;
    // Loggers leave control characters in strings, which strict JSON forbids.
    let json = replace(&text[..last.end()], regex!(r#""([^"\\]|\\.)*""#), |string| {
        let escaped = |control: &Captures<'_>| Some(format!("\\u{:04x}", control[0][0]).into());
        Some(replace(&string[0], regex!(r"[\x00-\x1f&&[^\n]]"), escaped))
    });
    Some((serde_json::from_slice(&json).ok()?, last.end()))
}

/// A match for which `decode` gives nothing stays.
fn replace(text: &[u8], regex: &Regex, decode: impl Fn(&Captures<'_>) -> Option<Vec<u8>>) -> Vec<u8> {
    regex.replace_all(text, |found: &Captures<'_>| decode(found).unwrap_or_else(|| found[0].into())).into()
}

fn number(digits: &[u8], radix: u32) -> Option<u32> {
    u32::from_str_radix(str::from_utf8(digits).ok()?, radix).ok()
}

fn character(code: u32) -> Option<Vec<u8>> {
    Some(char::from_u32(code)?.to_string().into())
}

/// The text before and after a match.
fn around<'a>(text: &'a [u8], found: &Captures<'_>) -> (&'a [u8], &'a [u8]) {
    (&text[..found.get_match().start()], &text[found.get_match().end()..])
}

fn is_audit(text: &str) -> bool {
    regex!(r#"audit\([0-9]|argc|proctitle|auid|[="]2F"#).is_match(text.as_bytes())
}

/// A member of a JSON record, if it is one of audit's values in hex.
pub(super) fn unhexed(record: &str, key: &str, digits: &str) -> Option<String> {
    let pair = format!("{key}={digits}");
    (regex!(r"^[\w\[\]]+=[[:xdigit:]]+$").is_match(pair.as_bytes()) && is_audit(record)).then_some(())?;
    let decoded = String::from_utf8_lossy(&audit_values(pair.as_bytes())).into_owned();
    (decoded != pair).then(|| decoded[key.len() + 1..].into())
}

fn socket_address(bytes: &[u8]) -> Option<Vec<u8>> {
    let port = || Some(u16::from_be_bytes(bytes.get(2..4)?.try_into().ok()?));
    Some(match bytes[..2] {
        [1, 0] => regex!(r"[^\x00]+").find(&bytes[2..])?.as_bytes().into(),
        [2, 0] => format!("{}:{}", Ipv4Addr::from_octets(bytes.get(4..8)?.try_into().ok()?), port()?).into(),
        [10, 0] => {
            format!("[{}]:{}", Ipv6Addr::from_octets(bytes.get(8..24)?.try_into().ok()?), port()?).into()
        }
        _ => return None,
    })
}

fn audit_values(text: &[u8]) -> Vec<u8> {
    replace(text, regex!(r"([\w\[\]]+)=([[:alnum:]]+)"), |found| {
        let keys = regex!(
            r"^(a[0-9].*|proctitle|cmd|o?comm|exe|name|cwd|path|dir|file|watch|key|acct|data|profile|saddr)$"
        );
        (keys.is_match(&found[1]) && regex!("^([0-9A-F]{2}){3,}$").is_match(&found[2])).then_some(())?;
        let value: Vec<u8> = found[2].chunks(2).filter_map(|pair| Some(number(pair, 16)? as u8)).collect();
        if &found[1] == b"saddr" {
            return Some([b"saddr=", &socket_address(&value)?[..]].concat());
        }
        (found[1].ends_with(b"]") || regex!(r#"[^!#-~]"#).is_match(&value)).then_some(())?;
        Some([&found[1], b"=", &regex!(r"\x00").replace_all(&value, b" ")].concat())
    })
}

fn backslashes(text: &[u8]) -> Vec<u8> {
    let escape = regex!(
        r#"\\(?:u[dD][89abAB][[:xdigit:]]{2}\\u[dD][c-fC-F][[:xdigit:]]{2}|u[[:xdigit:]]{4}"#
        r#"|U00(0[[:xdigit:]]|10)[[:xdigit:]]{4}|u\{[[:xdigit:]]{1,6}\}|x[[:xdigit:]]{2}|[0-3][0-7]{2}|e\[|[\\/nrtbf"'=|])"#
    );
    let meaning = |found: &Captures<'_>| match found[0] {
        [_, b'x', ref digits @ ..] => Some(vec![number(digits, 16)? as u8]),
        [_, b'U', ref digits @ ..] | [_, b'u', b'{', ref digits @ .., _] => character(number(digits, 16)?),
        [_, b'e', _] => Some(b"\x1b[".into()),
        [_, b'0'..=b'3', ..] => Some(vec![number(&found[0][1..], 8)? as u8]),
        [_, mark @ (b'\'' | b'=' | b'|')] => Some(vec![mark]),
        _ => Some(
            serde_json::from_slice(&[b"\"", &found[0], b"\""].concat())
                .unwrap_or('\u{fffd}')
                .to_string()
                .into(),
        ),
    };
    // A word, and the mark that ends it.
    replace(text, regex!(r#"[^\x00- "',;|=<>]+["'=|]?"#), |word| {
        let word = &word[0];
        let plain_separators = regex!(r"\\(x5[cC]|u005[cC]|134)").replace_all(word, br"\\");
        let has_drive = regex!(r"(^|[(\[{:/*?])[A-Za-z]:\\[^\\]").is_match(&plain_separators);
        let is_share = regex!(r"^\\\\[\w.-]{2,}\\[A-Za-z]").is_match(word);
        let is_account = regex!(r#"^[A-Z][A-Z0-9_.-]+\\[bf][a-z._][^\\/:]*$"#).is_match(word)
            && !regex!(
                r"^(TRACE|DEBUG|INFO|NOTICE|WARN(ING)?|ERROR|FATAL|SEVERE|CRIT(ICAL)?|OK|GET|POST|PUT|HEAD|DELETE"
                r"|FAIL(ED|URE)?|SUCCESS|DONE|ALLOW|DENY|ACCEPT|DROP|REJECT|TRUE|FALSE|NULL|NONE|UTC|GMT|[AP]M|TCP|UDP"
                r"|SELECT|FROM|WHERE|AND|OR|EOF|END)\\"
            )
            .is_match(word);
        if !has_drive && !is_share && !is_account && !escape.replace_all(word, b"").contains(&b'\\') {
            return Some(replace(word, escape, meaning));
        }
        Some(replace(word, regex!(r"\\r\\n|\\[nrt][0-9A-Z]"), |found| {
            Some(replace(&found[0], escape, meaning))
        }))
    })
}

pub(super) fn without_colours(line: &str) -> String {
    let plain = regex!(r"\x1b(\[[0-?]*[A-Za-z]|\(B)?").replace_all(line.as_bytes(), b"");
    String::from_utf8_lossy(&plain).into_owned()
}

fn marks(text: &[u8]) -> Vec<u8> {
    let (mut decoded, mut rest) = (Vec::new(), text);
    while let [first, ..] = rest {
        let mark = b"\x1b^&#(=".contains(first).then(|| mark_at(rest)).flatten();
        let (meaning, length) = mark.unwrap_or((vec![*first], 1));
        decoded.extend(meaning);
        rest = &rest[length..];
    }
    decoded
}

/// What the text starts with, and how long that is as written.
fn mark_at(text: &[u8]) -> Option<(Vec<u8>, usize)> {
    if let Some(colour) = regex!(r"^(\x1b(\[[0-?]*[A-Za-z]|\(B)?|\^\[\[[0-?]*[A-Za-z])").find(text) {
        return Some((Vec::new(), colour.len()));
    }
    let hash = regex!(r"^#(?:(01[125])|(0[0-3][0-7]|2[23]|7[B-D])(?:[^0-9]|$|[0-9]{1,3}\.[0-9]))");
    if let Some(code) = hash.captures(text).and_then(|found| found.get(1).or(found.get(2))) {
        return Some((
            character(number(code.as_bytes(), if code.len() == 3 { 8 } else { 16 })?)?,
            code.end(),
        ));
    }
    if let Some((mut words, mut length)) = mail_word(text) {
        let gap =
            |at: usize| regex!(r"^(?:[ \t\r\n?]|#01[125])*").find(&text[at..]).map_or(0, |gap| gap.len());
        while let Some((word, more)) = mail_word(&text[length + gap(length)..]) {
            words.extend(word);
            length += gap(length) + more;
        }
        return Some((words, length));
    }
    if let Some(entity) = regex!("^&(#[[:alnum:]]{1,9}|[[:alnum:]]+);").captures(text) {
        let code = match &entity[1] {
            b"nbsp" => ' '.into(),
            [b'#', b'x', digits @ ..] => number(digits, 16)?,
            [b'#', digits @ ..] => number(digits, 10)?,
            _ => return Some((htmlize::ENTITIES.get(&entity[0])?.to_vec(), entity[0].len())),
        };
        return Some((character(code).filter(|_| code != 0)?, entity[0].len()));
    }
    regex!(r"^\([1-9][0-9]?\)[^\x00- ]").find(text)?;
    let (mut labels, mut at) = (Vec::new(), 0);
    loop {
        let head = regex!(r"^(?:\[....\])?\(([0-9]|[1-6][0-9])\)").captures(&text[at..])?;
        let length = number(&head[1], 10)? as usize;
        at += head[0].len() + length;
        match length {
            0 => return Some((labels.join(&b'.'), at)),
            _ => labels.push(text.get(at - length..at)?),
        }
    }
}

fn mail_word(text: &[u8]) -> Option<(Vec<u8>, usize)> {
    let word = regex!(
        r"^=\?([A-Za-z][\w-]*)[\w*-]*\?"
        r"(?:[Bb]\?(?<base64>[[:alnum:]+/]*)=*|[Qq]\?(?<quoted>[!->@-~]*))(?:\?=)?"
    )
    .captures(text)?;
    let bytes = match word.name("base64") {
        Some(digits) => {
            let filled = [digits.as_bytes(), &b"AAA"[..(4 - digits.len() % 4) % 4]].concat();
            base64::engine::general_purpose::STANDARD.decode(filled).ok()?[..digits.len() * 3 / 4].to_vec()
        }
        None => replace(&word["quoted"], regex!("_|=[[:xdigit:]]{2}"), |found| {
            Some(vec![number(&found[0][1..], 16).map_or(b' ', |code| code as u8)])
        }),
    };
    let charset = encoding_rs::Encoding::for_label_no_replacement(&word[1]).filter(|it| it.name() != "UTF-8");
    let converted = charset.map(|it| it.decode_without_bom_handling(&bytes).0.as_bytes().to_vec());
    Some((converted.unwrap_or(bytes), word[0].len()))
}

fn links(text: &[u8]) -> Vec<u8> {
    let wrapped = regex!(
        r#"(rldefense[^/]{0,16})/(?:v2/url\?u=(?<second>[\w.-]*)"#
        r#"|v3/__(?:(?<third>[^\x00- "<>]*)__;(?<taken_out>[\w-]*)|(?<cut>[^\x00- "<>]*)))"#
    );
    replace(text, wrapped, |found| {
        let part = |name| found.name(name).map(|part| String::from_utf8_lossy(part.as_bytes()));
        let link = match part("second") {
            Some(link) => link.replace('-', "%").replace('_', "/").into(),
            None => {
                with_stars_restored(&part("third").or(part("cut"))?, &part("taken_out").unwrap_or_default())
            }
        };
        Some([&found[1], b" ", &link, b" "].concat())
    })
}

fn with_stars_restored(link: &str, taken_out: &str) -> Vec<u8> {
    let base64 = base64::engine::general_purpose::URL_SAFE_NO_PAD;
    let taken_out = base64.decode(taken_out).unwrap_or_default();
    let mut left = &taken_out[..];
    let restore = |star: &Captures<'_>| {
        let length = match star[0] {
            _ if left.is_empty() => return star[0].to_vec(),
            [_, _, digit] => 2 + usize::from(base64.decode([b'A', b'A', b'A', digit]).unwrap_or_default()[2]),
            _ => 1 + left[1..].iter().take_while(|byte| (0x80..0xc0).contains(*byte)).count(),
        };
        left.split_off(..length.min(left.len())).unwrap_or_default().to_vec()
    };
    regex!(r"\*\*[\w-]|\*").replace_all(link.as_bytes(), restore).into()
}

fn percents(text: &[u8]) -> Vec<u8> {
    replace(text, regex!("%u[[:xdigit:]]{4}|%[[:xdigit:]]{2}"), |found| percent(text, found))
}

fn percents_and_pluses(text: &[u8]) -> Vec<u8> {
    replace(text, regex!(r"\+|%u[[:xdigit:]]{4}|%[[:xdigit:]]{2}"), |found| {
        if &found[0] != b"+" {
            return percent(text, found);
        }
        let (before, after) = around(text, found);
        let is_zone = regex!(r"[0-9]:[0-9.]{0,12}$").is_match(before) && regex!("^[01][0-9]").is_match(after);
        let is_offset =
            regex!(r"(?i)\.(dll|exe)$").is_match(before) && regex!("^[[:xdigit:]]{3}").is_match(after);
        let is_link = matches!(before.last(), Some(b'+' | b'(')) && after.starts_with(b"http");
        (*before.last()? > b' ' && *after.first()? > b' ' && !is_zone && !is_offset && !is_link)
            .then(|| " ".into())
    })
}

fn percent(text: &[u8], found: &Captures<'_>) -> Option<Vec<u8>> {
    let (before, after) = around(text, found);
    let is_message = before.ends_with(b"%") && regex!("^%[0-9]{4}").is_match(&[&found[0], after].concat());
    let is_zone = regex!("(?i)(fe80|ff02):[[:xdigit:]:]{0,34}$").is_match(before);
    let rest = &text[before.len()..];
    let is_variable = regex!("^%[A-Za-z_]{3,32}%").is_match(rest)
        && !regex!("^%[A-Za-z_]+%(u[[:xdigit:]]{4}|[[:xdigit:]]{2})").is_match(rest);
    (!is_message && !is_zone && !is_variable).then_some(())?;
    match &found[0] {
        [_, b'u', digits @ ..] => character(number(digits, 16)?),
        code => Some(vec![number(&code[1..], 16)? as u8]),
    }
}

fn accents(text: &[u8]) -> Vec<u8> {
    replace(text, regex!(r"(?u)[^\u{37e}\u{1fef}\u{212a}]+"), |found| {
        Some(ComposingNormalizerBorrowed::new_nfc().normalize_utf8(&found[0]).as_bytes().into())
    })
}

/// A query with its accents composed.
pub(super) fn composed(query: &str) -> String {
    String::from_utf8_lossy(&accents(query.as_bytes())).into_owned()
}
