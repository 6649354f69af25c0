//! What one entry of a list stands for. One that would only give a false zero as text is refused.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::Indicator;
use super::hosts::{host, is_among, is_host_name, regex};
use crate::target::{Target, Url};
use crate::text::names::{domain_name, is_invisible};
use crate::text::{Mac, fold, is_word_char, joined_hash};

pub(super) const MAX_ENTRY_BYTES: usize = 8 << 10;
/// With the number of hexadecimal digits.
const HASH_KINDS: [(&str, usize); 9] = [
    ("md5", 32),
    ("imphash", 32),
    ("ja3", 32),
    ("ja3s", 32),
    ("sha1", 40),
    ("sha224", 56),
    ("sha256", 64),
    ("sha384", 96),
    ("sha512", 128),
];
/// The kinds here are written with all but letters and digits removed.
const ADDRESS_KINDS: &str =
    "ip ipv4 ipv6 ipaddr ipaddress ipv4addr ipv6addr ipsrc ipdst srcip dstip cidr ipport";
const OTHER_KINDS: &str = "domain domainname host hostname fqdn url uri link email emailsrc emaildst emailaddr mail \
    mailto sender hash filehash ssdeep tlsh jarm ja4 ioc indicator c2 mac macaddr user username account useragent \
    ua mutex pipe namedpipe regkey registry registrykey service task cve sid";
/// What follows these is text, whatever it looks like.
const TEXT_KINDS: &str = "text file filename filepath path process subject command commandline";

/// `IOC Value` and `ioc_value` are one title.
pub(super) fn bare_title(title: &str) -> String {
    title.to_ascii_lowercase().replace([' ', '_', '-'], "")
}

pub(super) fn is_hex(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

pub(super) fn target(text: &str) -> Result<Target, String> {
    if text.len() > MAX_ENTRY_BYTES {
        return Err(format!("it is longer than {MAX_ENTRY_BYTES} bytes"));
    }
    let (kind, value) = labelled(text).unwrap_or((Kind::Other, text));
    if !value.contains(is_word_char) {
        return Err("it has no letter or digit".to_owned());
    }
    match kind {
        Kind::Text if is_verbatim(text) => Ok(Target::Word(fold(value))),
        Kind::Text => Ok(Target::Word(fold(&refang(value)))),
        Kind::Hash(digits) if joined_hash(value).is_some_and(|it| it.len() == digits) => by_shape(value),
        Kind::Hash(digits) if value.len() != digits || !is_hex(value) => {
            Err(format!("a hash of this kind is {digits} hexadecimal digits"))
        }
        Kind::Address => match by_shape(&refang(value))? {
            network @ Target::Network(_) => Ok(network),
            _ => Err("it is not an address".to_owned()),
        },
        Kind::Hash(_) | Kind::Other => by_shape(&refang(value)),
    }
}

/// What follows `text:` is searched for letter for letter.
pub fn is_verbatim(entry: &str) -> bool {
    entry.get(..5).is_some_and(|label| label.eq_ignore_ascii_case("text:"))
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Address,
    Hash(usize),
    Text,
    Other,
}

pub(super) fn kind_named(label: &str) -> Option<Kind> {
    let label = bare_title(label);
    let hash = label.trim_start_matches("filehash").trim_end_matches("sum");
    let hashes = HASH_KINDS.iter().find(|(name, _)| *name == hash || hash.strip_suffix("hash") == Some(name));
    let others = [(ADDRESS_KINDS, Kind::Address), (TEXT_KINDS, Kind::Text), (OTHER_KINDS, Kind::Other)];
    let other = || others.into_iter().find(|(names, _)| is_among(names, &label)).map(|(_, kind)| kind);
    hashes.map(|&(_, digits)| Kind::Hash(digits)).or_else(other)
}

/// Splits `sha256:...` or `IP = ...`. A kind that is not known counts only before a shape that is, since
/// `arn:aws:...` and `C:\Temp` are not labelled.
pub(super) fn labelled(text: &str) -> Option<(Kind, &str)> {
    let (label, rest) = text.split_once([':', '='])?;
    let is_label = label.len() <= 24
        && label.starts_with(|c: char| c.is_ascii_alphabetic())
        && label.chars().all(|c| c.is_ascii_alphanumeric() || " _-".contains(c));
    let is_hex_group = || label.len() <= 4 && is_hex(label) && rest.contains(':') && !rest.contains('.');
    if !is_label || rest.starts_with("//") && !is_verbatim(text) || is_hex_group() {
        return None;
    }
    let value = rest.trim().trim_matches(['"', '\'']);
    let has_shape = || by_shape(&refang(value)).is_ok_and(|target| target.kind() != "text");
    // `user=root` is a query.
    let is_meant =
        |kind: &Kind| matches!(kind, Kind::Address | Kind::Hash(_)) || text[label.len()..].starts_with(':');
    kind_named(label)
        .filter(is_meant)
        .or_else(|| has_shape().then_some(Kind::Other))
        .map(|kind| (kind, value))
}

fn by_shape(text: &str) -> Result<Target, String> {
    // As it is listed, it is also found beside further pairs, as in `ca:9e:10:...`.
    if joined_hash(text).is_some() {
        return Ok(Target::Word(fold(text)));
    }
    if let Some(mac) = Mac::typed(text) {
        return Ok(Target::Mac(mac, is_hex(text)));
    }
    if let Some(target) = host(text).map(Url::of_host).or_else(|| Url::target(text)) {
        return Ok(target);
    }
    static MISTAKES: LazyLock<[(Regex, &str); 8]> = LazyLock::new(|| {
        [
            (r"^([0-9.]+\.|[0-9a-fA-F:]+:[0-9a-fA-F:]*:)[0-9a-fA-F]*/[0-9]+$", "it is not a valid network"),
            (
                r"^([0-9]+\.){3}[0-9]+ ?[-–] ?[0-9.]+$|^([0-9]+\.){3}[\[{(][0-9]+[-,.]",
                "write a range of addresses as a network, such as 10.0.0.0/24",
            ),
            (r"^([0-9]{1,3}\.){3}[0-9]{1,3}(:[0-9]+)?$", "it is not a valid address"),
            (r"…|[0-9a-zA-Z/]\.\.\.($|[0-9a-fA-F]+$)", "it has been shortened"),
            (r"^(?i)(https?|ftp)://|^\S*(\[\.|\.\])\S*$", "it is not a valid URL or name"),
            (
                r"^(?:\(?\^|/[^/])\S*\\\.\S*(?:\$|/i?|\))$|^\S*\\\.[a-z]+\$$",
                "it reads as a regular expression; search for it, or write `text:` before it",
            ),
            (r"\*", "a sweep takes no wildcards; search for it, or write `text:` before it"),
            (
                r#"^[A-Za-z_][\w.]* ?(!?=|[<>]=?) ?[^= ]|^\| ?[a-z]+\b|(^| )(AND|OR|NOT) |^domain\("#,
                "it reads as a query; search for it, or write `text:` before it",
            ),
        ]
        .map(|(pattern, reason)| (regex(pattern), reason))
    });
    // Most of a long list is hashes, which need not meet the patterns.
    let mistake = (!is_hex(text)).then(|| MISTAKES.iter().find(|(pattern, _)| pattern.is_match(text)));
    match mistake.flatten() {
        Some((_, reason)) => Err((*reason).to_owned()),
        None => Ok(Target::Word(fold(text))),
    }
}

pub(super) fn is_mail_address(text: &str) -> bool {
    text.split_once('@').is_some_and(|(user, name)| {
        user.chars().all(|c| is_word_char(c) || ".-_+".contains(c))
            && domain_name(name).is_some_and(|name| is_host_name(&name))
    })
}

/// The ID of an access key of AWS, folded.
pub(super) fn is_aws_key(word: &str) -> bool {
    word.len() == 20
        && (word.starts_with("akia") || word.starts_with("asia"))
        && word.bytes().all(|it| it.is_ascii_alphanumeric())
}

/// Undoes the ways in which reports make indicators unclickable: `hxxp://evil[.]com`, `a[at]b(dot)c`.
pub fn refang(text: &str) -> Cow<'_, str> {
    static FANGS: LazyLock<Regex> = LazyLock::new(|| {
        regex(r"(?i-u) ?[\[({] ?(\.|dot|:|://|/|@|at) ?[\])}] ?|^(?:h(?:xx|\*\*|__|xt|tx)p(s?)|(fxp))\b")
    });
    if text.contains(is_invisible) {
        return refang(&text.replace(is_invisible, "")).into_owned().into();
    }
    // In a path or a sentence these are meant.
    for dot in [r"\.", "。", "．"] {
        if text.contains(dot) && host(&text.replace(dot, ".")).is_some() {
            return text.replace(dot, ".").into();
        }
    }
    if !text.contains(['[', '(', '{']) && !text.contains("://") {
        return text.into();
    }
    let restore = |found: &Captures<'_>| match found.get(1).map(|inner| inner.as_str().to_ascii_lowercase()) {
        Some(word) if word == "dot" => ".".to_owned(),
        Some(word) if word == "at" => "@".to_owned(),
        Some(symbol) => symbol,
        None => found.get(2).map_or("ftp".to_owned(), |s| format!("http{}", s.as_str().to_ascii_lowercase())),
    };
    FANGS.replace_all(text, restore)
}

pub fn has_shape(text: &str) -> bool {
    static ATTEMPT: LazyLock<Regex> =
        LazyLock::new(|| regex(r"^([0-9]+\[?\.\]?){3}|^[0-9a-fA-F]{6,}(…|\.\.\.)|\[\.|\.\]"));
    // Feeds have a type named `ip:port`.
    let has_digit = |value: &str| value.contains(|c: char| c.is_ascii_digit());
    let is_hash_or_address =
        |(kind, value): (Kind, &str)| matches!(kind, Kind::Hash(_) | Kind::Address) && has_digit(value);
    if text.len() < 12 && text.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        return false;
    }
    text.contains("://")
        || !is_among("e.g i.e a.k.a etc", text)
            && match Indicator::parse(text) {
                Ok(indicator) => indicator.target.kind() != "text",
                Err(_) => ATTEMPT.is_match(text) || labelled(text).is_some_and(is_hash_or_address),
            }
}
