//! Which objects an event message speaks of.
//!
//! A message is only a hint to look at a key. What the store then says decides, so duplicates and disorder
//! do not matter. Only of an object that has left no other trace is the message itself the evidence.

use std::sync::Arc;

use bytes::Bytes;
use percent_encoding::percent_decode_str;
use serde_json::Value;
use spoor_model::{FileVersion, Tag, Timestamp};
use tokio::sync::Semaphore;
use tokio::task::JoinError;

/// S3 inside SNS inside an SQS batch inside an array is the deepest real shape.
const ENVELOPES_MAX: u8 = 6;
/// S3's oldest buckets may have names this long, and newer ones a quarter of it.
const BUCKET_NAME_MAX: usize = 255;
/// Parsed, an item takes up to 700 bytes, however short its text. This many are about 30,000 of S3's events.
pub(crate) const ITEMS_MAX: usize = 1_000_000;
const QUICK_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Object {
    /// Shared, since a message may name it once for any number of keys.
    pub bucket: Arc<str>,
    pub key: String,
    /// If the message says that it was written, as far as it says what.
    pub created: Option<FileVersion>,
    /// The key as the message has it, if that may be the one that was written.
    pub undecoded: Option<String>,
}

/// An SNS topic sends nothing until this is confirmed.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Subscription {
    pub topic: String,
    pub token: String,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Message {
    pub objects: Vec<Object>,
    /// SNS sends each alone, so one message never sets off more than one call.
    pub subscription: Option<Subscription>,
    /// Some part of it had no known shape.
    pub unknown: bool,
    /// It had more than [`ITEMS_MAX`] items, and was not read to its end.
    pub is_too_large: bool,
}

pub(crate) fn parse(text: &[u8]) -> Message {
    let mut message = Message::default();
    message.read_text(text, ENVELOPES_MAX, &mut 0);
    message
}

/// Parses large messages off the threads that serve, and one at a time, for the memory that each takes.
pub(crate) async fn parse_aside(text: Bytes) -> Result<Message, JoinError> {
    static TURNS: Semaphore = Semaphore::const_new(1);
    if text.len() <= QUICK_BYTES {
        return Ok(parse(&text));
    }
    let turn = TURNS.acquire().await;
    tokio::task::spawn_blocking(move || (parse(&text), turn).0).await
}

/// Those within other values. What a string holds is counted if it is read as a message.
fn inner_items(text: &[u8]) -> usize {
    let (mut bytes, mut is_in_string, mut items) = (text.iter(), false, 0);
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b',' | b'[' | b'{' if !is_in_string => items += 1,
            _ => {}
        }
    }
    items
}

impl Message {
    /// `items` counts those of the whole message.
    fn read_text(&mut self, text: &[u8], depth: u8, items: &mut usize) {
        // What CloudTrail sends, as plain text, to test a topic.
        if text.starts_with(b"CloudTrail validation message") {
            return;
        }
        *items += inner_items(text);
        self.unknown |= text.trim_ascii().is_empty();
        let mut values = serde_json::Deserializer::from_slice(text).into_iter::<Value>();
        while *items <= ITEMS_MAX
            && let Some(value) = values.next()
        {
            *items += 1;
            self.read(&value.unwrap_or_default(), depth, items);
        }
        self.is_too_large |= *items > ITEMS_MAX;
    }

    fn read(&mut self, value: &Value, depth: u8, items: &mut usize) {
        let text = |pointer| value.pointer(pointer).and_then(Value::as_str);
        let Some(depth) = depth.checked_sub(1) else {
            self.unknown = true;
            return;
        };
        if let Some(parts) = value.as_array().or(value["Records"].as_array()) {
            parts.iter().for_each(|part| self.read(part, depth, items));
        } else if let (Some(bucket), Some(key)) = (text("/s3/bucket/name"), text("/s3/object/key")) {
            // MinIO also calls a new tag or retention a creation.
            let kind = text("/eventName").and_then(|name| name.split_once("ObjectCreated:"));
            let is_creation = matches!(kind, Some((_, "Put" | "Post" | "Copy" | "CompleteMultipartUpload")));
            let created = is_creation.then(|| version(&value["s3"]["object"], "eTag", text("/eventTime")));
            self.push_created(bucket, form_decode(key), created);
        } else if let (Some(bucket), Some(key)) = (text("/detail/bucket/name"), text("/detail/object/key")) {
            // Senders of this shape differ on encoding. Looking at one key too many is harmless, and an object that
            // has moved on from the other is known by its ETag.
            let (decoded, object) = (form_decode(key), &value["detail"]["object"]);
            let is_creation = text("/detail-type") == Some("Object Created")
                && (decoded == key || object["etag"].is_string());
            let undecoded = (decoded != key).then(|| key.to_owned());
            if undecoded.is_some() {
                self.push_created(bucket, key.to_owned(), None);
            }
            self.push(
                bucket,
                decoded,
                is_creation.then(|| version(object, "etag", text("/time"))),
                undecoded,
            );
        } else if let (Some(bucket), Some(key)) =
            (text("/detail/requestParameters/bucketName"), text("/detail/requestParameters/key"))
        {
            let is_creation = text("/detail/errorCode").is_none()
                && matches!(
                    text("/detail/eventName"),
                    Some("PutObject" | "CopyObject" | "CompleteMultipartUpload")
                );
            let created = is_creation.then(|| version(&Value::Null, "", text("/time")));
            self.push_created(bucket, key.to_owned(), created);
        } else if let (Some("SubscriptionConfirmation"), Some(topic), Some(token)) =
            (text("/Type"), text("/TopicArn"), text("/Token"))
        {
            self.subscription = Some(Subscription { topic: topic.to_owned(), token: token.to_owned() });
        } else if text("/Type") == Some("UnsubscribeConfirmation") {
            // Its token would undo what somebody chose to do.
        } else if let (Some(bucket), Some(keys)) = (text("/s3Bucket"), value["s3ObjectKey"].as_array()) {
            for key in keys.iter().filter_map(Value::as_str) {
                self.push_created(bucket, key.to_owned(), Some(version(&Value::Null, "", None)));
            }
        } else if let (Some(bucket), Some(files)) = (text("/bucket"), value["files"].as_array()) {
            // CrowdStrike's Falcon Data Replicator.
            for file in files {
                match file["path"].as_str() {
                    Some(key) => self.push_created(bucket, key.to_owned(), Some(version(file, "", None))),
                    None => self.unknown = true,
                }
            }
        } else if let Some(inner) = text("/Message").or(text("/Sns/Message")).or(text("/body")) {
            self.read_text(inner.as_bytes(), depth, items);
        } else {
            self.unknown |= text("/Event") != Some("s3:TestEvent");
        }
    }

    fn push_created(&mut self, bucket: &str, key: String, created: Option<FileVersion>) {
        self.push(bucket, key, created, None);
    }

    fn push(&mut self, bucket: &str, key: String, created: Option<FileVersion>, undecoded: Option<String>) {
        if bucket.len() > BUCKET_NAME_MAX {
            self.unknown = true;
            return;
        }
        let last = self.objects.last().map(|last| &last.bucket).filter(|last| ***last == *bucket);
        let object =
            Object { bucket: last.cloned().unwrap_or_else(|| bucket.into()), key, created, undecoded };
        if self.objects.last() != Some(&object) {
            self.objects.push(object);
        }
    }
}

/// What a message does not say must not excuse a loss: the object is then like no other, not empty, and new.
fn version(object: &Value, etag: &str, time: Option<&str>) -> FileVersion {
    // A listing has an ETag in quotes, and an event without.
    let etag =
        object[etag].as_str().map_or(Tag::Unknown, |it| format!("\"{}\"", it.trim_matches('"')).into());
    let time = time.and_then(|it| it.parse().ok()).unwrap_or(Timestamp::MAX);
    FileVersion::new(etag, object["size"].as_u64().unwrap_or(1), time)
}

fn form_decode(key: &str) -> String {
    percent_decode_str(&key.replace('+', " ")).decode_utf8_lossy().into_owned()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn s3_event(key: &str) -> String {
        json!({"Records": [{"s3": {"bucket": {"name": "b"}, "object": {"key": key}}}]}).to_string()
    }

    fn keys(text: &str) -> Vec<String> {
        let message = parse(text.as_bytes());
        assert!(!message.unknown && message.objects.iter().all(|object| &*object.bucket == "b"), "{text}");
        message.objects.into_iter().map(|object| object.key).collect()
    }

    #[test]
    fn keys_are_decoded_once() {
        assert_eq!(keys(&s3_event("dt%3D2026-01-01/a+b%2Bc%3A1.log")), ["dt=2026-01-01/a b+c:1.log"]);
        assert_eq!(keys(&s3_event("100%2525+%C3%A9")), ["100%25 é"]);
    }

    #[test]
    fn every_shape_gives_its_keys() {
        let sns = |inner: &str| json!({"Type": "Notification", "Message": inner}).to_string();
        let cloudtrail = r#"{"s3Bucket":"b","s3ObjectKey":["k+1","k2"]}"#;
        let bridge = |key| json!({"detail": {"bucket": {"name": "b"}, "object": {"key": key}}}).to_string();
        assert_eq!(keys(&sns(&s3_event("k"))), ["k"]);
        assert_eq!(keys(&json!({"Records": [{"body": sns(&s3_event("k"))}]}).to_string()), ["k"]);
        assert_eq!(keys(cloudtrail), ["k+1", "k2"]);
        assert_eq!(keys(&sns(cloudtrail)), ["k+1", "k2"]);
        let files = [json!({"path": "c/data/x/part-00000.gz", "size": 9}), json!({"path": "c/a+b"})];
        let falcon =
            json!({"cid": "c", "fileCount": 2, "bucket": "b", "pathPrefix": "c/data/x", "files": files});
        assert_eq!(keys(&falcon.to_string()), ["c/data/x/part-00000.gz", "c/a+b"]);
        assert_eq!(keys(&bridge("k")), ["k"]);
        assert_eq!(keys(r#"{"detail":{"requestParameters":{"bucketName":"b","key":"k+1"}}}"#), ["k+1"]);
        assert_eq!(keys(&bridge("a+b")), ["a+b", "a b"]);
        assert_eq!(keys(&format!("{}\n{}", s3_event("1"), s3_event("2"))), ["1", "2"]);
        for test in
            [r#"{"Event":"s3:TestEvent"}"#, &sns("CloudTrail validation message."), r#"{"Records":[]}"#]
        {
            assert!(keys(test).is_empty());
        }
    }

    #[test]
    fn a_name_that_no_bucket_can_have_is_not_kept_for_each_key() {
        let message = json!({"s3Bucket": "b".repeat(BUCKET_NAME_MAX + 1), "s3ObjectKey": ["0", "1"]});
        assert_eq!(parse(message.to_string().as_bytes()), Message { unknown: true, ..Message::default() });
    }

    #[test]
    fn a_message_of_millions_of_items_is_not_parsed() {
        let many = format!("[{}{}]", "[0],".repeat(ITEMS_MAX / 2), s3_event("k"));
        let escaped = json!({"Message": many}).to_string().replace(',', "\\u002c");
        for text in [many, escaped] {
            assert_eq!(parse(text.as_bytes()), Message { is_too_large: true, ..Message::default() });
        }
        assert_eq!(keys(&format!("[{}]", vec![s3_event("k"); 20_000].join(","))), ["k"]);
    }

    #[test]
    fn items_count_together_however_they_are_parted_or_wrapped() {
        let half = vec![0; ITEMS_MAX / 2 + 1];
        let inner = json!({"unread": half, "Event": "s3:TestEvent"}).to_string();
        let wrapped = json!({"unread": half, "Message": inner}).to_string();
        for text in ["0 ".repeat(ITEMS_MAX + 1), wrapped] {
            assert!(parse(text.as_bytes()).is_too_large, "{text:.40}");
        }
        assert_eq!(keys(&json!({"Message": s3_event(&",".repeat(ITEMS_MAX))}).to_string()).len(), 1);
    }

    #[test]
    fn other_shapes_are_flagged() {
        let deep = format!("{}{}", "[".repeat(50), "]".repeat(50));
        for text in ["", "hello", "{}", r#"{"Records":[7]}"#, r#"{"Message":"hi"}"#, "{\"Records\":[", &deep]
        {
            assert_eq!(parse(text.as_bytes()), Message { unknown: true, ..Message::default() }, "{text}");
        }
    }
}
