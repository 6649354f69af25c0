//! Spellings that hide an indicator, and that are undone only to look for one, since they may also be meant.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::hosts::regex;

const TO_FULL_WIDTH: u32 = 0xfee0;

pub(super) fn undisguised(text: &str) -> Cow<'_, str> {
    static DISGUISE: LazyLock<Regex> = LazyLock::new(|| {
        regex(concat!(
            r"(?<spaced>^[a-z0-9-]+(?: (?:\.|dot|DOT) [a-z0-9-]+)+$|[0-9]{1,3}(?: ?\. ?[0-9]{1,3}){3})",
            r"|(?<encoded>(?i-u:https?%3a%2f%2f)[0-9A-Za-z%._~-]+)|(?<wide>[０-９Ａ-Ｚａ-ｚ．])|\\/|\[,\]|․|&#46;|\\[nrt]",
        ))
    });
    // In a path, `\t` starts a name.
    let is_path = || text.split('\\').skip(1).any(|it| !it.starts_with(['n', 'r', 't', '/', '"']));
    let keeps_escapes = text.contains(":\\") || is_path();
    DISGUISE.replace_all(text, |seen: &Captures<'_>| match &seen[0] {
        // `1. 10.1.2.3` is an item of a numbered list.
        it if seen.name("spaced").is_some() && it.matches(' ').count() >= it.matches('.').count() => {
            it.replace(" dot ", ".").replace(" DOT ", ".").replace(' ', "")
        }
        it if seen.name("encoded").is_some() => {
            format!(" {}", percent_encoding::percent_decode_str(it).decode_utf8_lossy())
        }
        it if seen.name("wide").is_some() => {
            it.chars().filter_map(|c| char::from_u32(u32::from(c) - TO_FULL_WIDTH)).collect()
        }
        r"\/" => "/".to_owned(),
        "[,]" | "․" | "&#46;" => ".".to_owned(),
        r"\n" | r"\r" | r"\t" if !keeps_escapes => " ".to_owned(),
        it => it.to_owned(),
    })
}
