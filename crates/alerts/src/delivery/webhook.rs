//! Messages for programs, signed as the Standard Webhooks specification says. They list every alert's ID.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, Mac};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use sha2::Sha256;
use spoor_model::{AlertId, Timestamp};
use xxhash_rust::xxh3::Xxh3;

use super::Request;
use super::context::Context;
use super::digest::prose;
use super::shown::{abridged, without_log_text};
use crate::ListedAlert;
use crate::destination::Secrets;

/// The size that the specification advises staying under.
const MAX_BODY_BYTES: usize = 20_000;
/// Leaves room for at least one alert in full.
pub(super) const IDS_PER_MESSAGE: usize = 400;
const SHORTENED_TEXT_BYTES: usize = 400;

pub(super) struct Message {
    id: String,
    body: Vec<u8>,
}

/// Alerts of one rule that go in one message.
pub(super) struct Draft {
    /// Abridged.
    pub first: ListedAlert,
    last_cursor: String,
    count: usize,
    ids: Vec<AlertId>,
    whole: Details,
    without_text: Option<Details>,
}

/// The first alerts of a message as JSON, as many as a body could hold.
#[derive(Default)]
struct Details {
    alerts: Vec<Box<RawValue>>,
    bytes: usize,
    /// For a message that has no room for its first alert in full.
    shortened: Option<Box<RawValue>>,
}

impl Details {
    fn has_room(&self) -> bool {
        self.bytes <= MAX_BODY_BYTES
    }

    fn add(&mut self, alert: &ListedAlert, has_text: bool) {
        let text_of = |value| to_raw_value(&value).expect("JSON always encodes");
        if self.bytes == 0 {
            self.shortened = Some(text_of(shortened(alert))).filter(|it| it.get().len() <= MAX_BODY_BYTES);
        }
        let mut value = json!(alert);
        if !has_text {
            value["raw_truncated"] = true.into();
        }
        let text = text_of(value);
        self.bytes += text.get().len();
        if self.has_room() {
            self.alerts.push(text);
        }
    }

    fn within(&self, mut room: usize) -> Vec<&RawValue> {
        let mut fits =
            |alert: &&RawValue| room.checked_sub(alert.get().len() + 1).map(|left| room = left).is_some();
        let mut alerts = Vec::from_iter(self.alerts.iter().map(|it| &**it).take_while(&mut fits));
        if alerts.is_empty() {
            alerts.extend(self.shortened.as_deref().filter(fits));
        }
        alerts
    }
}

impl Draft {
    /// Both kinds of details with their shortened alerts, the IDs and the first alert, and a request with its copy.
    pub const MOST_BYTES: usize = 8 * MAX_BODY_BYTES;

    pub fn starting_at(first: &ListedAlert, may_leave_out_text: bool) -> Self {
        Self {
            first: abridged(first),
            last_cursor: String::new(),
            count: 0,
            ids: Vec::new(),
            whole: Details::default(),
            without_text: may_leave_out_text.then(Details::default),
        }
    }

    /// Stand-ins go in one message, so that no attempt counts them as sent once the real ones are back.
    pub fn is_full(&self) -> bool {
        self.count == IDS_PER_MESSAGE && !self.first.unreadable
    }

    pub fn add(&mut self, id: AlertId, mut alert: ListedAlert) {
        self.count += 1;
        if self.ids.len() < IDS_PER_MESSAGE {
            self.ids.push(id);
        }
        if self.whole.has_room() {
            alert.row.take_if(|row| alert.period.is_some() && row.to_string().len() > MAX_BODY_BYTES);
            alert.raw = alert.raw.cut_to(MAX_BODY_BYTES);
            self.whole.add(&alert, true);
        }
        if let Some(details) = self.without_text.as_mut().filter(|it| it.has_room()) {
            details.add(&without_log_text(&alert), false);
        }
        self.last_cursor = alert.cursor;
    }
}

#[derive(Serialize)]
struct Body<'a> {
    r#type: &'static str,
    timestamp: Timestamp,
    data: Data<'a>,
}

#[derive(Serialize)]
struct Data<'a> {
    #[serde(flatten)]
    summary: Value,
    alerts: Vec<&'a RawValue>,
}

/// The same alerts always give the same ID. Only stand-ins may be too many to list.
pub(super) fn message(draft: &Draft, has_text: bool, context: &Context) -> Message {
    let (first, ids) = (&draft.first, Vec::from_iter(draft.ids.iter().map(AlertId::to_string)));
    let mut summary = json!({
        "rule": first.rule,
        "historical": first.historical,
        "min_level": context.destination.min_level,
        "range": format!("{}..{}", first.cursor, draft.last_cursor),
        "count": draft.count,
        "ids": ids,
    });
    let optional = [
        ("destination", context.routed_name().map(str::to_owned)),
        ("description", context.guidance.description.as_deref().map(prose)),
        ("runbook", context.runbook_url().or(context.guidance.runbook.as_deref().map(prose))),
        ("url", context.link_to(first)),
    ];
    for (key, text) in optional {
        if let Some(text) = text {
            summary[key] = text.into();
        }
    }
    let data = Data { summary, alerts: Vec::new() };
    let mut body = Body { r#type: "alerts.recorded", timestamp: first.recorded_at, data };
    let text_of = |body: &Body| serde_json::to_vec(body).expect("JSON always encodes");
    let room = MAX_BODY_BYTES.saturating_sub(text_of(&body).len());
    let details = if has_text { Some(&draft.whole) } else { draft.without_text.as_ref() };
    body.data.alerts = details.map(|it| it.within(room)).unwrap_or_default();
    let mut hash = Xxh3::new();
    ids.iter().for_each(|id| hash.update(id.as_bytes()));
    // Or the real alerts would pass for a repeat of their stand-ins.
    if first.unreadable {
        hash.update(b"unreadable");
    }
    if !has_text {
        hash.update(b"without text");
    }
    Message { id: format!("msg_{:032x}", hash.digest128()), body: text_of(&body) }
}

fn shortened(alert: &ListedAlert) -> Value {
    // A scheduled rule's row may be as long as its text.
    let (raw, row) =
        (alert.raw.cut_to(SHORTENED_TEXT_BYTES), alert.row.clone().filter(|_| alert.period.is_none()));
    let mut value = json!(ListedAlert { raw, row, ..alert.clone() });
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
