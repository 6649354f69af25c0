//! A repeated key of JSON, or text beyond a lone CR, excuses no line.

use serde_json::json;
use spoor_records::{FieldPath, Parser, Record};

/// `action=wipe NOT user=admin`, as the matcher tries it.
fn is_found(line: &str) -> bool {
    let holds = |record: &Record<'_>| {
        let has =
            |name, wanted: &str| record.get(&FieldPath::new(name)).any(|it| it.bytes == wanted.as_bytes());
        has("action", "wipe") && !has("user", "admin")
    };
    let mut parser = Parser::default();
    let record = parser.parse_line(line.as_bytes());
    holds(&record) || record.is_decoded() && record.holds_as_written(holds)
}

#[test]
fn planted_members_excuse_nothing_wherever_they_stand() {
    let own = [r#""user":"mallory""#, r#""action":"wipe""#];
    let many = String::from_iter((0..100).map(|it| format!(r#""a{}":1,"#, it / 2)));
    for planted in
        [r#""user":"admin""#, r#""action":"read","user":["admin","b"]"#, &format!(r#"{many}"user":"admin""#)]
    {
        for at in 0..=own.len() {
            let line = format!("{{{}}}", [&own[..at], &[planted], &own[at..]].concat().join(","));
            assert!(is_found(&line), "{line}");
            assert!(is_found(&json!({ "log": line }).to_string()), "wrapped: {line}");
        }
    }
}

#[test]
fn a_records_own_values_still_excuse_it() {
    for line in [
        r#"{"action":"wipe","user":["mallory","admin"]}"#,
        r#"{"action":"wipe","user":"admin","user":"admin","a":1,"a":2}"#,
        r#"[{"action":"wipe","user":"admin"},{"user":"ann"}]"#,
        "user=admin action=wipe\ruser=ann action=read",
    ] {
        assert!(!is_found(line), "{line}");
    }
}

#[test]
fn text_beyond_a_lone_return_excuses_nothing() {
    for line in [
        "user=admin action=login\ruser=mallory action=wipe\ruser=admin action=login",
        "user=mallory action=wipe agent=a\ruser=admin",
        "user=mallory agent=a\r user=admin action=wipe",
    ] {
        assert!(is_found(line), "{line:?}");
    }
}
