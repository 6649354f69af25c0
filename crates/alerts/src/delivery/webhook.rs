//! Messages for programs, signed as the Standard Webhooks specification says. They list every alert's ID.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, Mac};
use serde_json::{Value, json};
use sha2::Sha256;
use spoor_model::Timestamp;
use xxhash_rust::xxh3::Xxh3;

use super::Request;
use super::context::Context;
use super::digest::prose;
use crate::ListedAlert;
use crate::destination::Secrets;

/// The size that the specification advises staying under.
pub(super) const MAX_BODY_BYTES: usize = 20_000;
/// Leaves room for at least one alert in full.
pub(super) const IDS_PER_MESSAGE: usize = 400;
const SHORTENED_TEXT_BYTES: usize = 400;

pub(super) struct Message {
    id: String,
    body: Vec<u8>,
}

/// Takes alerts of one rule. The same alerts always give the same ID. Only stand-ins may be too many to list.
pub(super) fn message(alerts: &[ListedAlert], has_text: bool, context: &Context) -> Message {
    let (first, last) = (&alerts[0], &alerts[alerts.len() - 1]);
    let ids: Vec<&str> = alerts.iter().take(IDS_PER_MESSAGE).map(|alert| alert.id.as_str()).collect();
    let mut body = json!({
        "type": "alerts.recorded",
        "timestamp": first.recorded_at,
        "data": {
            "rule": first.rule,
            "historical": first.historical,
            "min_level": context.destination.min_level,
            "range": format!("{}..{}", first.cursor, last.cursor),
            "count": alerts.len(),
            "ids": ids,
            "alerts": [],
        },
    });
    let optional = [
        ("destination", context.routed_name().map(str::to_owned)),
        ("description", context.guidance.description.as_deref().map(prose)),
        ("runbook", context.runbook_url().or(context.guidance.runbook.as_deref().map(prose))),
        ("url", context.link_to(first)),
    ];
    for (key, text) in optional {
        if let Some(text) = text {
            body["data"][key] = text.into();
        }
    }
    let mut room = MAX_BODY_BYTES.saturating_sub(body.to_string().len());
    let mut fits =
        |alert: &Value| room.checked_sub(alert.to_string().len() + 1).map(|left| room = left).is_some();
    let detail = |alert| {
        let mut value = json!(alert);
        if !has_text {
            value["raw_truncated"] = true.into();
        }
        value
    };
    let mut details: Vec<Value> = alerts.iter().map(detail).take_while(&mut fits).collect();
    if details.is_empty() {
        details.extend(Some(shortened(first)).filter(fits));
    }
    body["data"]["alerts"] = details.into();
    let mut hash = Xxh3::new();
    ids.iter().for_each(|id| hash.update(id.as_bytes()));
    // Or the real alerts would pass for a repeat of their stand-ins.
    if first.unreadable {
        hash.update(b"unreadable");
    }
    if !has_text {
        hash.update(b"without text");
    }
    Message { id: format!("msg_{:032x}", hash.digest128()), body: body.to_string().into_bytes() }
}

fn shortened(alert: &ListedAlert) -> Value {
    // A scheduled rule's row may be as long as its text.
    let mut value =
        json!(ListedAlert { row: alert.row.clone().filter(|_| alert.period.is_none()), ..alert.clone() });
    value["raw"] = alert.raw[..alert.raw.floor_char_boundary(SHORTENED_TEXT_BYTES)].into();
    value["raw_truncated"] = (alert.raw.len() > SHORTENED_TEXT_BYTES).into();
    value
}

impl Message {
    /// Each attempt is signed afresh, since receivers refuse an old timestamp.
    pub fn signed(self, secrets: &Secrets, now: Timestamp, shared_time: Timestamp) -> Request {
        let old_key = secrets.old_key.iter().filter(|(_, until)| shared_time < *until).map(|(key, _)| key);
        let sign = |key: &Vec<u8>| signature(key, &self.id, now.seconds(), &self.body);
        let signatures: Vec<String> = [&secrets.key].into_iter().chain(old_key).map(sign).collect();
        let headers = vec![
            ("webhook-id", self.id),
            ("webhook-timestamp", now.seconds().to_string()),
            ("webhook-signature", signatures.join(" ")),
        ];
        Request { url: secrets.url.clone(), headers, body: self.body }
    }
}

fn signature(key: &[u8], id: &str, seconds: i64, body: &[u8]) -> String {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    let tag = mac.chain_update(format!("{id}.{seconds}.")).chain_update(body).finalize();
    format!("v1,{}", BASE64_STANDARD.encode(tag.into_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_signature_is_that_of_the_reference_libraries() {
        let key = BASE64_STANDARD.decode("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw").unwrap();
        let signed =
            signature(&key, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1_614_265_330, br#"{"test": 2432232314}"#);
        assert_eq!(signed, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    }
}
