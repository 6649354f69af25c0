//! A watched list finds exactly what a search for each entry does.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use spoor_lists::Limits;
use spoor_query::{IndicatorList, Matcher};
use spoor_records::Parser;

use crate::{Rig, each_block, watched};

/// Each entry, with ways in which logs have it or nearly have it.
const KINDS: &[(&str, &[&str])] = &[
    (
        "203.0.113.9",
        &["203.0.113.9:443", "::ffff:cb00:7109", "1203.0.113.9", "203.0.113.90", "203%2E0%2E113%2E9"],
    ),
    ("198.51.100.128/27", &["198.51.100.159", "198.51.100.160"]),
    ("100.64.0.0/10", &["100.127.255.255", "100.128.0.0"]),
    ("2001:db8:4::/47", &["2001:DB8:5::1", "[2001:db8:6::1]:80"]),
    ("2001:db8::1", &["2001:0db8:0:0:0:0:0:1", "2001:db8::1:443"]),
    ("evil[.]example.com", &["a.EVIL.example.com.", "not-evil.example.com", "evil.example.com.au"]),
    ("bücher.example.net", &["xn--bcher-kva.example.net", "BÜCHER.example.net"]),
    (
        "https://files.example.org/a/b.exe?id=7",
        &["files.example.org /a/b.exe id=7", "files.example.org:443/a/b.exe?id=7"],
    ),
    (
        "d41d8cd98f00b204e9800998ecf8427e",
        &["MD5=D41D8CD98F00B204E9800998ECF8427E", "d41d8cd98f00b204e9800998ecf8427e0"],
    ),
    ("00:1a:2b:0c:4d:5e", &["001a.2b0c.4d5e", "001A2B0C4D5E", "00-1a-2b-0c-4d-5f"]),
    ("bob@mail.example.com", &["<Bob@mail.example.com>", "bob%40mail.example.com"]),
    ("AKIAZQZQZQZQZQZQZQ17", &["QUtJQVpRWlFaUVpRWlFaUVpRMTc="]),
    ("6f9619ff-8b86-d011-b42d-00c04fc964ff", &["{6F9619FF-8B86-D011-B42D-00C04FC964FF}"]),
    ("mimikatz.exe", &[r"C:\Temp\Mimikatz.exe", "mimikatz.exe2"]),
    ("text:net user add", &["NET USER ADD", "net user"]),
    ("text:锁定", &["帐户被锁定了"]),
    ("text:443", &["4430"]),
    ("9f3c2a7e", &["9f3c2a7e1"]),
];

#[tokio::test(start_paused = true)]
async fn each_kind_of_entry_matches_as_its_search_does() {
    let (rig, mut random) = (Rig::start(Limits::default()).await, StdRng::seed_from_u64(1));
    // So many of one host are filed under their paths.
    let crowd = Vec::from_iter((0..40).map(|number| format!("https://code.example.io/user{number}/tool")));
    let entries =
        Vec::from_iter(KINDS.iter().map(|(entry, _)| *entry).chain(crowd.iter().map(String::as_str)));
    rig.add(&watched(), &entries.join("\n")).await.unwrap();
    let indicators = IndicatorList::read(entries.join("\n").as_bytes()).unwrap().indicators;
    let searches =
        Vec::from_iter(indicators.iter().map(|it| (&it.text, Matcher::new(&it.to_expr()).unwrap())));
    let words =
        [&entries[..KINDS.len() + 3], &KINDS.iter().flat_map(|(_, it)| it.to_vec()).collect::<Vec<_>>()]
            .concat();
    let mut unmatched = Vec::from_iter(indicators.iter().take(KINDS.len() + 3).map(|it| &it.text));
    for is_json in [false, true] {
        let line = |_| {
            let mut word =
                || if random.random_bool(0.3) { words.choose(&mut random).unwrap() } else { "filler" };
            let [a, b] = [word(), word()];
            if is_json {
                serde_json::json!({ "a": a, "b": [b] }).to_string() + "\n"
            } else {
                format!("saw {a} and {b}\n")
            }
        };
        let (logs, mut expected) = (String::from_iter((0..2000).map(line)), Vec::new());
        each_block(&logs, |block| {
            let mut parser = Parser::default();
            for raw in block.records() {
                let record = parser.parse(block, raw);
                let found = searches.iter().filter(|(_, search)| search.matches(&record));
                expected.extend(found.map(|(text, _)| (raw.number, (*text).clone(), String::new())));
            }
        });
        expected.sort();
        unmatched.retain(|text| expected.iter().all(|(_, found, _)| found != *text));
        assert_eq!(rig.matches(&logs).await, expected);
    }
    assert!(unmatched.is_empty(), "{unmatched:?}");
}
