//! Which entries and rows a feed gives.

use spoor_lists::{EntryId, Limits, Rank, Update};
use spoor_query::{Feed, FeedOptions};

use crate::{Rig, watched};

async fn entries(limits: Limits, text: &str) -> Result<Vec<String>, String> {
    let (rig, feed) = (Rig::start(limits).await, FeedOptions { has_header: true, ..FeedOptions::default() });
    rig.add(&Update { feed, ..watched() }, text).await.map_err(|error| error.to_string())?;
    let entries = rig.entries_after(Rank::default()).await;
    let mut entries =
        Vec::from_iter(entries.iter().map(|it| format!("{} {}", it.listed.text, it.listed.row)));
    entries.sort();
    Ok(entries)
}

#[tokio::test(start_paused = true)]
async fn each_entry_keeps_the_row_object_or_line_that_it_came_from() {
    let cases: [(&str, &[&str]); 6] = [
        ("10.0.0.1\n10.0.0.2 # scanner\n10.0.0.1", &["10.0.0.1 ", r#"10.0.0.2 "10.0.0.2 # scanner""#]),
        (
            "seen,ip,actor\nMonday,10.0.0.1,\"a, b\"",
            &[r#"10.0.0.1 {"seen":"Monday","ip":"10.0.0.1","actor":"a, b"}"#],
        ),
        ("user,team\nann,red", &[r#"ann {"user":"ann","team":"red"}"#]),
        ("day,peer\nMonday,10.0.0.1\nTuesday,", &[r#"10.0.0.1 {"day":"Monday","peer":"10.0.0.1"}"#]),
        (
            "10.0.0.1,botnet\n10.0.0.2,scanner",
            &[r#"10.0.0.1 "10.0.0.1,botnet""#, r#"10.0.0.2 "10.0.0.2,scanner""#],
        ),
        (
            r#"{"name":"x","objects":[{"value":"10.0.0.1","more":{"n":1},"labels":["c2"],"score":7}]}"#,
            &[r#"10.0.0.1 {"value":"10.0.0.1","labels":["c2"],"score":7}"#],
        ),
    ];
    for (text, expected) in cases {
        assert_eq!(entries(Limits::default(), text).await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_reads_the_same_in_pieces_or_is_refused() {
    let rows = |row: fn(u32) -> String| String::from_iter((0..200).map(row));
    let table = format!("# A feed\n# ip,note\n{}", rows(|n| format!("10.0.0.{n},\"two\r\nlines\"\r\n")));
    let document =
        format!("[\n{} {{}}]", rows(|n| format!("{{\n\"ip\": \"10.0.0.{n}\",\n\"n\": {n}\n}},\n")));
    let in_pieces = Limits { whole_text_bytes: 800, ..Limits::default() };
    for text in [
        &table,
        &document,
        &rows(|n| format!("{{\"ip\":\"10.0.0.{n}\"}}\n")),
        &rows(|n| format!("host{n}.example.com\n")),
    ] {
        let whole = entries(Limits::default(), text).await.unwrap();
        assert_eq!((whole.len(), entries(in_pieces, text).await), (200, Ok(whole)));
    }
    let two_tables = format!("{table}\ndomain,type\n{}", rows(|n| format!("host{n}.example.com,c2\n")));
    assert!(entries(in_pieces, &two_tables).await.unwrap_err().contains("one table"));
}

/// Alert IDs are made from these, and stored lists hold what they are made from.
#[test]
fn the_ids_of_entries_never_change() {
    let text = "10.0.0.0/8\nevil.example.com\nmimikatz\nhttps://example.com/a?b=1\n00:1a:2b:0c:4d:5e";
    let entries = Feed::read(text.as_bytes(), &FeedOptions::default()).unwrap().entries;
    let ids = Vec::from_iter(entries.iter().map(|entry| EntryId::of(entry).to_string()[..8].to_owned()));
    assert_eq!(ids.join(" "), "5a93cc83 9301d40b fa054a1d a6e49fba c4d07ccd");
}
