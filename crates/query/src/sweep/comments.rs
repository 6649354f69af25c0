//! Tells a feed's words about itself and its sources from indicators that somebody wrote in a comment.

use super::hosts::is_among;

/// Opening comments with any of these are a feed's banner.
const BANNER_WORDS: &str = "list lists blocklist blacklist feed tracker database dump ipset title terms license \
    licence copyright contact homepage maintainer generated updated";
const CITING_WORDS: &str = "reference references ref source sources see via";
/// As labels, these say that an indicator follows.
const THREAT_LABELS: &str = "c2 cnc payload dropper beacon phishing malware ioc indicator domain host";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Comment {
    /// Its names and URLs are the feed's own.
    Banner,
    /// Its URLs are those of reports.
    Citation,
    Plain,
}

impl Comment {
    pub fn of(text: &str, is_in_banner: bool) -> Self {
        let label = text.split_once(':').map(|(label, _)| label.trim().to_ascii_lowercase());
        match () {
            _ if is_defanged(text) || label.is_some_and(|it| is_among(THREAT_LABELS, &it)) => Self::Plain,
            _ if has_word(text, CITING_WORDS) => Self::Citation,
            _ if is_in_banner => Self::Banner,
            _ => Self::Plain,
        }
    }
}

pub(super) fn is_banner<'a>(mut opening_comments: impl Iterator<Item = &'a str>) -> bool {
    opening_comments.any(|comment| has_word(comment, BANNER_WORDS))
}

/// Nobody makes a source unclickable.
pub(super) fn is_defanged(text: &str) -> bool {
    ["[.]", "(.)", "[:", "hxxp", "hXXp"].iter().any(|fang| text.contains(fang))
}

fn has_word(text: &str, words: &str) -> bool {
    let bare = |word: &str| word.trim_matches(|c: char| !c.is_alphanumeric()).to_ascii_lowercase();
    text.split_whitespace().any(|word| is_among(words, &bare(word)))
}
