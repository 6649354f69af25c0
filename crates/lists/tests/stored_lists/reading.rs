//! Which entries and rows a feed gives.

use std::time::Duration;

use serde_json::json;
use spoor_lists::{EntryId, FeedOptions, Header, Limits, Rank, Update, read_entries};

use crate::{Rig, watched};

async fn entries(limits: Limits, text: &str) -> Result<Vec<String>, String> {
    let rig = Rig::start(limits).await;
    rig.add(&Update { is_table: Some(true), ..watched() }, text).await.map_err(|error| error.to_string())?;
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
async fn a_feed_reads_the_same_in_pieces() {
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
    let changes = Rig::start(in_pieces).await.add(&watched(), &two_tables).await.unwrap();
    assert_eq!((changes.added, changes.rejected_count, changes.rejected[0].line), (400, 1, 404));
}

/// Alert IDs are made from these, and stored lists hold what they are made from.
#[test]
fn the_ids_of_entries_never_change() {
    let text = "10.0.0.0/8\nevil.example.com\nmimikatz\nhttps://example.com/a?b=1\n00:1a:2b:0c:4d:5e";
    let entries = read_entries(text.as_bytes(), FeedOptions::default()).unwrap();
    let ids = Vec::from_iter(entries.iter().map(|entry| EntryId::of(entry).to_string()[..8].to_owned()));
    assert_eq!(ids.join(" "), "5a93cc83 9301d40b fa054a1d a6e49fba c4d07ccd");
}

#[tokio::test(start_paused = true)]
async fn what_a_feed_has_withdrawn_or_only_gives_beside_a_hash_is_no_indicator() {
    let (rig, md5) = (Rig::start(Limits::default()).await, "d41d8cd98f00b204e9800998ecf8427f");
    let indicators = async || {
        let mut all = Vec::from_iter(
            rig.entries_after(Rank::default())
                .await
                .iter()
                .map(|it| it.listed.target.to_expr().to_string().replace('"', "")),
        );
        all.sort();
        all.join(" ")
    };
    let ip = |last: u8| format!("[ipv4-addr:value = '10.0.0.{last}']");
    let stix = json!({ "type": "bundle", "objects": [
        { "pattern": ip(1) },
        { "pattern": ip(2), "revoked": true, "description": "like 10.0.0.22" },
        { "pattern": ip(3), "valid_until": "2000-01-01T00:00:00Z" },
        { "pattern": ip(4), "valid_until": "2001-09-09T02:00:00Z", "revoked": false },
        { "pattern": ip(5), "id": "indicator--a" },
        { "pattern": ip(5), "id": "indicator--a", "revoked": true },
        { "pattern": format!("[file:name = 'svchost.exe' AND file:hashes.MD5 = '{md5}']") },
        { "pattern": "[process:name = 'cmd.exe' AND process:command_line = 'whoami']" },
    ]});
    let changes = rig.add(&watched(), &stix.to_string()).await.unwrap();
    assert_eq!((changes.withdrawn, changes.narrowing, changes.rejected_count), (4, 3, 1));
    assert_eq!(indicators().await, format!("10.0.0.1 10.0.0.4 {md5}"));
    tokio::time::sleep(Duration::from_hours(1)).await;
    rig.lists.expire().await.unwrap();
    assert_eq!(indicators().await, format!("10.0.0.1 {md5}"));
    let revocation = json!({ "pattern": ip(1), "revoked": true }).to_string();
    rig.add(&Update { append: true, ..watched() }, &revocation).await.unwrap();
    assert_eq!(indicators().await, md5);

    let misp = json!({ "Event": { "Attribute": [
        { "type": "ip-dst", "value": "10.0.0.1", "to_ids": true, "deleted": false },
        { "type": "ip-dst", "value": "10.0.0.2", "to_ids": false },
        { "type": "ip-dst", "value": "10.0.0.3", "to_ids": "1", "deleted": "1" },
        { "type": "filename|md5", "value": format!("svchost.exe|{md5}"), "to_ids": true },
    ]}});
    let tables = [
        format!("value,to_ids\n10.0.0.1,1\n10.0.0.2,0\n{md5},1\n"),
        format!("md5,filename,deleted\n{md5},svchost.exe,true\n10.0.0.1,,true\n"),
    ];
    for file in tables.into_iter().chain([misp.to_string()]) {
        rig.add(&watched(), &file).await.unwrap();
        assert_eq!(indicators().await, format!("10.0.0.1 {md5}"), "{file}");
    }
}

#[test]
fn the_rows_of_a_file_take_a_bounded_multiple_of_its_size() {
    let addresses = Vec::from_iter((0..2_000).map(|n| format!("240.0.{}.{}", n >> 8, n & 255)));
    let files = [
        format!("campaign,ips\nbotnet,\"{}\"\n", addresses.join(" ")),
        format!("ip,note\n45.1.1.1,\"5 inch\n{},x\n45.1.1.3,\"x\"\n", addresses.join(",x\n")),
        format!("{}\n", addresses.join(" ")),
        json!({ "note": "n".repeat(8_000), "ips": addresses }).to_string(),
    ];
    for file in files {
        let entries =
            read_entries(file.as_bytes(), FeedOptions { header: Header::Said, ..FeedOptions::default() })
                .unwrap();
        let bytes: usize = entries.iter().map(|entry| entry.row.len()).sum();
        assert!(entries.len() >= 2_000 && bytes < 32 * file.len(), "{bytes}: {}", &file[..30]);
    }
    let long_titles = format!("ip,{}\n{}", "t".repeat(8_000), "a,b\n".repeat(3_000));
    assert!(read_entries(long_titles.as_bytes(), FeedOptions::default()).is_err());
}
