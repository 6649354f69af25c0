//! Addresses, names and hashes in spellings that logs hardly have. Each is also a valid text or name as it stands.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::sync::LazyLock;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use regex::{Captures, Regex};

use super::entry::refang;
use super::hosts::{has_usual_ending, regex};
use super::spot::HASH_DIGITS;

const ESCAPED_DOT: &str = r"(?i:%(?:25)?2e|\\x2e|\\u002e|&#x2e;|&period;|·|\.\.|[(<]\.>?)";

/// The `a256` of `SHA256` is as many hexadecimal digits as a word lends to a hash that it touches.
const MOST_DIGITS_LENT: usize = 4;

/// The usual spelling of each that the text holds.
pub(super) fn each_respelled(text: &str, found: impl FnMut(String)) {
    type Reading = fn(&Captures<'_>) -> Option<String>;
    static SPELLINGS: LazyLock<[(Regex, Reading); 10]> = LazyLock::new(|| {
        // Inside a name or a path, they are a part of that.
        let apart = |it: &str| format!(r#"(?i)(?:^|[\s,;|"'`(\[<=:@*]|://)(?<it>{it})(?-u:\b)"#);
        let (octet, label) = ("(?:0x[0-9a-f]{1,2}|[0-9]{1,4})", "[a-z0-9_-]+");
        let spellings: [(String, Reading); 10] = [
            (apart(&format!(r"0x[0-9a-f]{{7,8}}|{octet}(?:\.{octet}){{3}}")), in_other_bases),
            (apart("(?:ip[_-])?(?<numbers>[0-9]{1,3}(?:[_-][0-9]{1,3}){3,})"), with_other_marks),
            ("^(?<numbers>[0-9]{1,3}(?:[ ,][0-9]{1,3}){3})$".into(), with_other_marks),
            (apart(r"(?<parts>(?:[0-9]{1,3}\.){2,4})in-addr\.arpa|(?<digits>(?:[0-9a-f]\.){8,32})ip6\.arpa"), reversed),
            (apart(&format!(r"(?:{label}[.@])*{label}(?:(?:{ESCAPED_DOT}|%40)(?:{label}\.)*{label})+")), with_escaped_dots),
            (r"(?:[A-Za-z0-9-]+\.)*[A-Za-z0-9-]+(?:(?:\. | \.)[a-z0-9-]+(?:\.[a-z0-9-]+)*)+".into(), with_spaces),
            (r"(?i-u)[(|]0?[1-9][0-9a-f]?[)|](?:[a-z0-9_-]+[(|][0-9a-f]{1,2}[)|]){2,}".into(), with_lengths),
            (r"(?i-u)\b(?:[0-9a-f]{2}(?:[ -][0-9a-f]{2}){15,}|[0-9a-f]{4}(?: [0-9a-f]{4}){7,}|[0-9a-f]{8}(?:[ -][0-9a-f]{8}){3,})\b".into(), in_groups),
            (r"(?i-u)(?<before>[g-z]|[a-z]-)?(?<digits>[0-9a-f]{33,})(?<after>[g-z])?".into(), touching_a_word),
            (apart(&format!(r"(?:{label}\.)*(?<digits>[0-9a-f]{{32,}})(?:\.{label})*")), as_a_label),
        ];
        spellings.map(|(pattern, reading)| (regex(&pattern), reading))
    });
    let text = refang(text);
    let readings =
        SPELLINGS.iter().flat_map(|(pattern, read)| pattern.captures_iter(&text).filter_map(|it| read(&it)));
    readings.for_each(found);
}

/// Times, IDs and field names look like these spellings, so they are read only in what is listed as an entry.
pub(super) fn respelled_entry(text: &str) -> Option<String> {
    let with_dots = || Some(text.replace('_', ".")).filter(|name| name != text && has_usual_ending(name));
    numbered_address(text).or_else(|| hash_in_base64(text)).or_else(with_dots)
}

/// As `Content-MD5` and a script's `integrity` give it.
fn hash_in_base64(text: &str) -> Option<String> {
    let bytes = BASE64_STANDARD.decode(text.rsplit('-').next().filter(|it| it.ends_with('='))?).ok()?;
    HASH_DIGITS.contains(&(2 * bytes.len())).then(|| bytes.iter().map(|byte| format!("{byte:02x}")).collect())
}

pub(super) fn numbered_address(text: &str) -> Option<String> {
    let bits = match text.len() {
        8 if text.contains(char::is_alphabetic) => u32::from_str_radix(text, 16),
        _ => text.parse(),
    };
    bits.ok().filter(|bits| bits >> 24 != 0).map(|bits| Ipv4Addr::from_bits(bits).to_string())
}

/// `0xCB007109`, `0xCB.0.0x71.9` or `0313.0.0161.011`, as `inet_aton` reads them.
fn in_other_bases(seen: &Captures<'_>) -> Option<String> {
    let text = seen["it"].to_ascii_lowercase();
    let number = |part: &str| match part.strip_prefix("0x") {
        Some(digits) => u32::from_str_radix(digits, 16).ok(),
        None => u32::from_str_radix(part, if part.starts_with('0') { 8 } else { 10 }).ok(),
    };
    // `010.001.002.003` is only padded.
    text.split('.').find(|part| part.len() > 3 || part.contains('x'))?;
    let address = match text.split('.').map(number).collect::<Option<Vec<u32>>>()?[..] {
        [bits] => Ipv4Addr::from_bits(bits),
        [a, b, c, d] => {
            Ipv4Addr::new(a.try_into().ok()?, b.try_into().ok()?, c.try_into().ok()?, d.try_into().ok()?)
        }
        _ => return None,
    };
    Some(address.to_string())
}

/// `203_0_113_9`, `203-0-113-9` or `203 0 113 9`.
fn with_other_marks(seen: &Captures<'_>) -> Option<String> {
    let dotted = seen["numbers"].replace(['_', '-', ' ', ','], ".");
    dotted.parse::<Ipv4Addr>().is_ok().then_some(dotted)
}

/// The address or network that a name of the reverse zones stands for.
fn reversed(seen: &Captures<'_>) -> Option<String> {
    let in_order = |name| Some(Vec::from_iter(seen.name(name)?.as_str().split_terminator('.').rev()));
    if let Some(parts) = in_order("parts") {
        let length = if parts.len() < 4 { format!("/{}", 8 * parts.len()) } else { String::new() };
        return Some(format!("{}{}{length}", parts.join("."), ".0".repeat(4 - parts.len())));
    }
    let digits = in_order("digits")?.concat();
    let first = Ipv6Addr::from_bits(u128::from_str_radix(&format!("{digits:0<32}"), 16).ok()?);
    Some(if digits.len() < 32 { format!("{first}/{}", 4 * digits.len()) } else { first.to_string() })
}

/// `evil%2Eexample` or `evil\x2eexample`.
fn with_escaped_dots(seen: &Captures<'_>) -> Option<String> {
    static DOT: LazyLock<Regex> = LazyLock::new(|| regex(ESCAPED_DOT));
    // In a URL's query it is more often the victim's.
    (!seen[0].starts_with('=')).then(|| DOT.replace_all(&seen["it"], ".").replace("%40", "@"))
}

/// `evil. example` or `evil .example`, up to the last word that can end a name.
fn with_spaces(seen: &Captures<'_>) -> Option<String> {
    const MOST_NAME_BYTES: usize = 253;
    let text = &seen[0];
    let ends = text.match_indices(' ').map(|(at, _)| at).skip(1).chain([text.len()]);
    let names = ends
        .take_while(|&end| end <= MOST_NAME_BYTES)
        .map(|end| text[..end].trim_end_matches('.').replace(' ', ""));
    names.filter(|name| has_usual_ending(name)).last()
}

/// `(4)evil(7)example(0)` in a DNS server's log, or `|04|evil|07|example|00|` in a Snort rule.
fn with_lengths(seen: &Captures<'_>) -> Option<String> {
    let labels =
        Vec::from_iter(seen[0].split(['(', ')', '|']).skip(2).step_by(2).filter(|it| !it.is_empty()));
    ["(0)", "|00|"].iter().any(|end| seen[0].ends_with(end)).then(|| labels.join("."))
}

/// `d4-1d-8c-...` or `d41d8cd9 8f00b204 ...`.
fn in_groups(seen: &Captures<'_>) -> Option<String> {
    Some(seen[0].replace([' ', '-'], "")).filter(|digits| HASH_DIGITS.contains(&digits.len()))
}

/// `MD5d41d8cd9...`, where the word's own last letters are hexadecimal too.
fn touching_a_word(seen: &Captures<'_>) -> Option<String> {
    let digits = &seen["digits"];
    let length =
        HASH_DIGITS.into_iter().find(|it| (it + 1..=it + MOST_DIGITS_LENT).contains(&digits.len()))?;
    let hash = seen.name("before").map(|_| &digits[digits.len() - length..]);
    hash.or(seen.name("after").map(|_| &digits[..length])).map(str::to_owned)
}

/// `hash.d41d8cd9...` or `d41d8cd9....sample`. Under a usual ending it is a real name.
fn as_a_label(seen: &Captures<'_>) -> Option<String> {
    let (name, digits) = (&seen["it"], &seen["digits"]);
    (name.len() > digits.len() && HASH_DIGITS.contains(&digits.len()) && !has_usual_ending(name))
        .then(|| digits.to_owned())
}
