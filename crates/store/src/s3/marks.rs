//! Lets the library list and read every key.
//!
//! It refuses a whole listing for one key that is not a valid path. So beneath it, listed keys are marked and
//! requested ones unmarked (see [`crate::keys`]).

use std::borrow::Cow;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use quick_xml::escape::{escape, unescape};

use crate::keys::{mark, unmark};

const MARK_IN_URLS: &str = "%EF%B7%90";
/// What a signature needs escaped.
pub(crate) const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
pub(crate) const RESERVED_IN_PATHS: &AsciiSet = &RESERVED.remove(b'/');

pub(crate) fn respell(text: &str, reserved: &'static AsciiSet) -> String {
    utf8_percent_encode(text, reserved).to_string()
}

/// The path and the query.
pub(super) fn unmark_target(uri: &http::Uri) -> Cow<'_, str> {
    if let Some(target) = uri.path_and_query().map(|target| target.as_str())
        && target.starts_with('/')
        && !target.contains(MARK_IN_URLS)
    {
        return target.into();
    }
    let unmarked =
        |text: &str, reserved| respell(&unmark(&percent_decode_str(text).decode_utf8_lossy()), reserved);
    let unmark_pair = |pair: &str| match pair.split_once('=') {
        // Unlike a path, a query spells a space as a plus.
        Some((name, value)) => format!("{name}={}", unmarked(&value.replace('+', " "), RESERVED)),
        None => pair.to_owned(),
    };
    let query = uri.query().map(|query| query.split('&').map(unmark_pair).collect::<Vec<_>>().join("&"));
    (unmarked(uri.path(), RESERVED_IN_PATHS) + &query.map_or_else(String::new, |query| format!("?{query}")))
        .into()
}

pub(super) fn mark_listing(listing: &str) -> String {
    // A server may ignore the request to encode its keys.
    if !listing.contains("<EncodingType>url</EncodingType>") {
        return rewrite(listing, "Key", |key| mark(key).into());
    }
    rewrite(&rewrite(listing, "Prefix", decode_name), "Key", |key| mark(&decode_name(key)).into())
}

pub(super) fn decode_name(name: &str) -> String {
    percent_decode_str(&name.replace('+', " ")).decode_utf8_lossy().into_owned()
}

fn rewrite(mut xml: &str, element: &str, change: impl Fn(&str) -> String) -> String {
    let (mut rewritten, start, end) =
        (String::with_capacity(xml.len()), format!("<{element}>"), format!("</{element}>"));
    while let Some((before, rest)) = xml.split_once(&start)
        && let Some((written, after)) = rest.split_once(&end)
    {
        let text = unescape(written).unwrap_or(written.into());
        rewritten.extend([before, &start, &escape(change(&text)), &end]);
        xml = after;
    }
    rewritten + xml
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_go_into_listings_and_come_out_of_requests() {
        assert_eq!(
            mark_listing("<a><Key>b&amp;//&#x9;</Key><Prefix>//</Prefix><Key>c</Key></a>"),
            "<a><Key>b&amp;/\u{fdd0}/\u{fdd0}0009</Key><Prefix>//</Prefix><Key>c</Key></a>"
        );
        assert_eq!(
            mark_listing("<Prefix>a+b/</Prefix><Key>%1B%2B+%26</Key><EncodingType>url</EncodingType>"),
            "<Prefix>a b/</Prefix><Key>\u{fdd0}001b+ &amp;</Key><EncodingType>url</EncodingType>"
        );
        assert_eq!(crate::keys::MARK.to_string(), percent_decode_str(MARK_IN_URLS).decode_utf8_lossy());
        assert_eq!(unmark_target(&"/b/a/%EF%B7%90/c%20d%2B".parse().unwrap()), "/b/a//c%20d%2B");
        assert_eq!(
            unmark_target(&"/b?list-type=2&start-after=a+b%2B%2F%EF%B7%90".parse().unwrap()),
            "/b?list-type=2&start-after=a%20b%2B%2F"
        );
    }
}
