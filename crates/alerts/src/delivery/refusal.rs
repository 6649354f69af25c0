//! Why a receiver refused a message, in its own words but with nothing secret of the request.

use std::collections::HashSet;

use percent_encoding::percent_decode_str;
use reqwest::Url;
use serde_json::Value;

use super::Request;
use super::digest::inert;

const REASON_CHARS: usize = 300;
const LONGEST_CODE: usize = 64;

/// The words of a request that no reason may repeat.
struct Secrets(HashSet<String>);

fn is_separator(c: char) -> bool {
    !c.is_alphanumeric()
}

impl Secrets {
    fn of(request: &Request, authorization: &str) -> Self {
        let body = serde_json::from_slice::<Value>(&request.body).unwrap_or_default();
        let values = request.headers.iter().map(|(_, value)| value.as_str());
        // A receiver sees the URL's parts with their escapes undone, and its password in Base64.
        let encoded = authorization.strip_prefix("Basic ").unwrap_or_default();
        let (sent, decoded) = (
            Url::parse(&request.url).map(String::from),
            percent_decode_str(&request.url).decode_utf8_lossy(),
        );
        let of_url = [&request.url, sent.as_deref().unwrap_or_default(), &decoded, encoded];
        let texts = values.chain(of_url).chain(body["routing_key"].as_str());
        Self(texts.flat_map(|text| text.split(is_separator)).map(str::to_owned).collect())
    }

    fn hidden_in(&self, text: &str) -> String {
        let hide = |piece: &str| {
            let word = piece.trim_end_matches(is_separator);
            let is_secret = !word.is_empty() && self.0.contains(word);
            if is_secret { format!("…{}", &piece[word.len()..]) } else { piece.to_owned() }
        };
        text.split_inclusive(is_separator).map(hide).collect()
    }
}

/// Slack answers with a code such as `channel_is_archived`, and PagerDuty with `message` and `errors` in JSON.
/// Other text is dropped, since an error page may repeat the request in a form that could not be recognised.
pub(super) fn reason(answer: &[u8], request: &Request, authorization: &str) -> Option<String> {
    let text = str::from_utf8(answer).ok()?.trim();
    let reason = match serde_json::from_str::<Value>(text) {
        Ok(json) => {
            let errors = json["errors"].as_array().into_iter().flatten();
            let parts = [&json["message"], &json["error"]].into_iter().chain(errors);
            parts.filter_map(Value::as_str).collect::<Vec<_>>().join("; ")
        }
        Err(_)
            if text.len() <= LONGEST_CODE
                && text.chars().all(|c| c.is_ascii_alphabetic() || "_ .".contains(c)) =>
        {
            text.to_owned()
        }
        Err(_) => return None,
    };
    (!reason.is_empty()).then(|| inert(&Secrets::of(request, authorization).hidden_in(&reason), REASON_CHARS))
}
