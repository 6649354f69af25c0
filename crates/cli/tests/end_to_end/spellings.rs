//! One indicator is found however it is spelt, by the index, a scan, a sweep and both kinds of rule.
//!
//! `SPOOR_TEST_SEEDS=N` tries N sets of indicators instead of one.

use std::collections::BTreeSet;
use std::net::IpAddr;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::user::User;
use crate::{assert_answers, scan};

#[derive(Default)]
struct Indicator {
    /// Any of these may be typed, and finds a field whose whole value is any of them.
    typed: Vec<String>,
    /// Whole values that are found too.
    values: Vec<String>,
    /// Texts that hold it.
    texts: Vec<String>,
    /// Texts that do not.
    others: Vec<String>,
    is_domain: bool,
}

struct Line {
    raw: String,
    /// The value of `f` as it is written, if the line has that field.
    written: Option<String>,
    is_whole: bool,
    holds: bool,
}

fn letters(random: &mut SmallRng, alphabet: &str, count: usize) -> String {
    let alphabet = Vec::from_iter(alphabet.chars());
    (0..count).map(|_| *alphabet.choose(random).unwrap()).collect()
}

fn addresses(random: &mut SmallRng) -> Vec<Indicator> {
    let old = format!("203.{}.113.{}", random.random::<u8>(), random.random_range(1..25));
    let new = format!("2001:db8:{:x}::9", random.random_range(1..=u16::MAX));
    let ways = |address: &str, ways: &[&str]| Vec::from_iter(ways.iter().map(|it| it.replace('A', address)));
    vec![
        Indicator {
            values: [
                ways(&old, &["A:50211", "A:8", "[A]", "[A]:443", "A.443", "A#53"]),
                ways(&old, &["::ffff:A", "0:0:0:0:0:FFFF:A", "[::ffff:A]:443", "::ffff:A:443"]),
            ]
            .concat(),
            texts: ways(&old, &["A:http", "A:443:80", "A:123456", "[A", "to A:443", "A:", "64:ff9b::A"]),
            others: ways(&old, &["A0:443", "1A:443", "::ffff:A0"]),
            typed: vec![old],
            ..Default::default()
        },
        Indicator {
            values: ways(&new, &["[A]:41022", "[A]", "A:443", "A:41022", "A.443"]),
            texts: ways(&new, &["[A]:x", "[A] 443"]),
            others: ways(&new, &["[A0]:443", "A:5"]),
            typed: vec![new],
            ..Default::default()
        },
    ]
}

fn hashes(random: &mut SmallRng) -> Vec<Indicator> {
    let of_size = |(size, first): (usize, &str)| {
        let digits = letters(random, first, 12) + &letters(random, "0123456789abcdef", size - 12);
        let parted = |mark| Vec::from_iter((0..size).step_by(2).map(|at| &digits[at..at + 2])).join(mark);
        let (colons, dashes) = (parted(":"), parted("-").to_uppercase());
        let spaces = parted(" ");
        Indicator {
            texts: vec![
                format!("MD5:{colons}"),
                format!("SHA1 Fingerprint={}.", colons.to_uppercase()),
                format!("Cert Hash(sha1): {}", spaces.to_uppercase()),
                format!("took 10:00:59 {spaces} 10.1.2.3"),
                format!("{0}{spaces} {0}", "0a ".repeat(20)),
                // One chunk, which is longer than a batch.
                format!("{} {spaces}", "x.".repeat(17_000)),
            ],
            others: vec![
                format!("{colons}0"),
                format!("{}:xx", &colons[..colons.len() - 3]),
                format!("{spaces}0"),
                format!("x{spaces}"),
            ],
            values: vec![spaces],
            typed: vec![digits, colons, dashes],
            ..Default::default()
        }
    };
    // A hash that starts with twelve decimal digits has other terms.
    [(32, "0123456789abcdef"), (40, "0123456789"), (64, "abcdef")].map(of_size).into()
}

fn names(random: &mut SmallRng) -> Vec<Indicator> {
    let zone = letters(random, "ghkmnpqrstwz", 8) + ".example";
    let pairs = [
        ("bänk", "xn--bnk-qla"),
        ("пример", "xn--e1afmkfd"),
        ("οδος", "xn--pxavbm"),
        ("例え", "xn--r8jz45g"),
    ];
    let of_pair = |((own, ascii), is_domain): ((&str, &str), bool)| {
        let user = if is_domain { "" } else { "kim@" };
        let [own, ascii] = [own, ascii].map(|label| format!("{user}{label}.{zone}"));
        Indicator {
            values: vec![ascii.to_uppercase()],
            texts: vec![format!("www.{ascii}."), format!("https://{own}/a")],
            others: vec![format!("{ascii}s"), format!("{own}s")],
            typed: vec![own, ascii],
            is_domain,
        }
    };
    pairs.into_iter().zip([true, false, true, true]).map(of_pair).collect()
}

fn partly_in_punycode(_: &mut SmallRng) -> Vec<Indicator> {
    let labels =
        [["bänk", "xn--bnk-qla"], ["οδος", "xn--pxavbm"], ["пример", "xn--e1afmkfd"], ["рф", "xn--p1ai"]];
    let of = |(user, labels): (&str, &[[&str; 2]])| {
        let spelt = |scripts: usize| {
            let labels = labels.iter().enumerate().map(|(at, label)| label[scripts >> at & 1]);
            format!("{user}{}", Vec::from_iter(labels).join("."))
        };
        let mut values = Vec::from_iter((0..1 << labels.len()).map(spelt));
        let others = vec![format!("{}s", values[2])];
        let typed = vec![values.pop().unwrap(), values.remove(1), values.remove(0)];
        Indicator { typed, values, others, is_domain: user.is_empty(), ..Default::default() }
    };
    [("", &labels[..]), ("kim@", &labels[..2])].map(of).into()
}

fn inner_names(random: &mut SmallRng) -> Vec<Indicator> {
    let [site, partner, home] = [(); 3].map(|()| letters(random, "ghkmnpqrstwz", 8) + ".example");
    let ways = |name: &str, ways: &[&str]| Vec::from_iter(ways.iter().map(|it| it.replace('%', name)));
    let packets = [
        "IP ws7.corp.test.51234 > %.https: Flags [S], seq 1, length 0",
        "IP www.%.netbios-ns > 10.1.2.3.137: UDP, length 50",
        "IP6 2001:db8::1.51234 > ns.%.domain: 7+ A? a.test. (24)",
    ];
    let others = [
        "%.https",
        "IP a.test.1 > %.au.https: UDP",
        "IP a.test.1 > not-%.https: UDP",
        "IP a.test > %.au: ICMP echo request",
    ];
    vec![
        Indicator {
            texts: ways(&site, &packets[1..]),
            values: ways(&site, &packets[..1]),
            others: ways(&site, &others),
            typed: vec![site],
            is_domain: true,
        },
        Indicator {
            texts: ways(&partner, &["kim_%#EXT#@corp.onmicrosoft.com", "to a_b_mail.%#ext#@corp.test"]),
            others: ways(
                &partner,
                &["kim_%@corp.test", "kim_not-%#EXT#@corp.test", "kim_%.au#EXT#@corp.test"],
            ),
            typed: vec![partner],
            is_domain: true,
            ..Default::default()
        },
        Indicator {
            values: ways(&home, &["kim_lee_%#EXT#@corp.onmicrosoft.com", "Kim_Lee_%#ext#@corp.test"]),
            others: ways(&home, &["kim_lee_%", "kim_lee_a.%#EXT#@corp.test"]),
            typed: vec![format!("kim_lee@{home}")],
            ..Default::default()
        },
    ]
}

fn after_written_breaks(random: &mut SmallRng) -> Vec<Indicator> {
    let name = letters(random, "ghkmpqswz", 8) + ".example";
    let others = [letters(random, "abcdef", 32), format!("fd00::{}:a", letters(random, "abcdef", 4))];
    let of = |(typed, is_domain): (String, bool)| {
        let ways =
            [r"query\tC:\Windows\a.exe\t%\tA", r"C:\a\n%", r"\\nas\share\r%", r"\Device\temp\t%\tmore"];
        let (texts, others) =
            (ways.map(|it| it.replace('%', &typed)).into(), vec![format!(r"C:\a\s{typed}")]);
        Indicator { texts, others, typed: vec![typed], is_domain, ..Default::default() }
    };
    [(name, true)].into_iter().chain(others.map(|it| (it, false))).map(of).collect()
}

/// In JSON or by itself, and sometimes encoded.
fn lines_of(random: &mut SmallRng, indicator: &Indicator) -> Vec<Line> {
    let Indicator { typed, values, texts, others, .. } = indicator;
    let groups = [(typed, true, true), (values, true, true), (texts, false, true), (others, false, false)];
    let mut lines = Vec::new();
    for (text, is_whole, holds) in groups.iter().flat_map(|it| it.0.iter().map(|text| (text, it.1, it.2))) {
        let mut encoded = String::new();
        for byte in text.bytes() {
            match byte.is_ascii_alphanumeric() || b".-_".contains(&byte) {
                true => encoded.push(byte.into()),
                false => encoded.push_str(&format!("%{byte:02X}")),
            }
        }
        for written in
            [text.clone()].into_iter().chain((random.random_bool(0.3) && encoded != *text).then_some(encoded))
        {
            let raw = json!({ "act": "seen", "f": written }).to_string();
            lines.push(Line { raw, written: Some(written), is_whole, holds });
        }
        if random.random_bool(0.3) {
            lines.push(Line { raw: format!("seen {text} here"), written: None, is_whole: false, holds });
        }
    }
    lines
}

async fn check(indicators: impl Fn(&mut SmallRng) -> Vec<Indicator>) {
    for seed in 0..std::env::var("SPOOR_TEST_SEEDS").map_or(1, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let mut random = SmallRng::seed_from_u64(seed);
        let indicators = indicators(&mut random);
        let lines = Vec::from_iter(indicators.iter().map(|it| lines_of(&mut random, it)));
        check_lines(&indicators, &lines).await;
    }
}

async fn check_lines(indicators: &[Indicator], lines: &[Vec<Line>]) {
    // Each query and each Sigma detection, and the lines that it must find.
    let (mut queries, mut detections, mut entries) = (Vec::new(), Vec::new(), Vec::new());
    for (indicator, own) in indicators.iter().zip(lines) {
        for typed in &indicator.typed {
            let those = |test: fn(&Line) -> bool| {
                BTreeSet::from_iter(own.iter().filter(|it| test(it)).map(|it| &it.raw))
            };
            let term = if indicator.is_domain { format!("domain({typed})") } else { typed.clone() };
            let is_kept = |line: &&Line| {
                line.written.as_ref().is_some_and(|it| it.to_lowercase() != typed.to_lowercase())
            };
            let kept = BTreeSet::from_iter(lines.iter().flatten().filter(is_kept).map(|it| &it.raw));
            // Without quotes an address is no text, and IPv6's form of it is the address itself.
            let address = |text: &str| text.parse().ok().map(|it: IpAddr| it.to_canonical());
            let is_other_address = |line: &&Line| {
                address(typed).is_none() || line.written.as_deref().and_then(address) != address(typed)
            };
            let others = lines.iter().flatten().filter(is_kept).filter(is_other_address);
            queries.extend([
                // No index narrows `f=*`.
                (format!("{term} OR absent=*"), those(|it| it.holds)),
                (term, those(|it| it.holds)),
                (format!("f={typed}"), those(|it| it.is_whole)),
                (format!("f=\"{typed}\""), those(|it| it.is_whole)),
                (format!("f!={typed}"), others.map(|it| &it.raw).collect()),
                (format!("f!=\"{typed}\""), kept.clone()),
                (format!("f={typed} NOT f={typed}"), BTreeSet::new()),
            ]);
            let selection = json!({ "f": typed });
            detections.extend([
                (json!({ "s": selection, "condition": "s" }), those(|it| it.is_whole)),
                (json!({ "s": { "act": "seen" }, "t": selection, "condition": "s and not t" }), kept),
            ]);
            if let Ok(address) = typed.parse::<IpAddr>() {
                let network =
                    json!({ "f|cidr": format!("{typed}/{}", if address.is_ipv4() { 32 } else { 128 }) });
                detections.push((json!({ "s": network, "condition": "s" }), those(|it| it.is_whole)));
            }
            entries.push((typed, those(|it| it.holds).len()));
        }
    }

    let user = User::new().await;
    let bodies = queries.iter().map(|(query, found)| (("query", json!(query)), found));
    let bodies =
        Vec::from_iter(bodies.chain(detections.iter().map(|(it, found)| (("detection", it.clone()), found))));
    let rule = |(id, ((key, body), _)): (usize, &((&str, Value), _))| format!("id: r{id}\n{key}: {body}\n");
    user.add_rules(&Vec::from_iter(bodies.iter().enumerate().map(rule)).join("---\n")).await;
    // Alone in its block, a line has no neighbour whose terms could stand in for its own.
    for (number, line) in lines.iter().flatten().enumerate() {
        user.write(&format!("logs/line{number}x/a.log"), format!("{}\n", line.raw));
    }
    user.cluster.wait_until_indexed().await.unwrap();

    let texts = Vec::from_iter(queries.iter().map(|(query, _)| query.clone()));
    let mut hits = scan(&user.path("logs"), &texts);
    hits.iter_mut().flatten().for_each(|hit| hit.file.insert_str(0, "logs/"));
    for ((query, wanted), hits) in queries.iter().zip(&hits) {
        assert_eq!(BTreeSet::from_iter(hits.iter().map(|it| &it.raw)), *wanted, "the oracle, for {query}");
    }
    assert_answers(&user.cluster, &texts, &hits).await;

    for (entry, count) in entries {
        let events = user.json(&["sweep", &user.write("list.txt", entry)]).await;
        let [report, _summary] = &Vec::from_iter(events.iter().filter(|it| it["type"] != "progress"))[..]
        else {
            panic!("{events:?}")
        };
        assert_eq!(report["count"], count, "a sweep for {entry}");
    }

    let alerts = user.json(&["alerts"]).await;
    for (id, ((_, body), wanted)) in bodies.iter().enumerate() {
        let own = alerts.iter().filter(|it| it["rule"] == format!("r{id}"));
        let alerted = BTreeSet::from_iter(own.map(|it| it["raw"].as_str().unwrap()));
        assert_eq!(alerted, wanted.iter().map(|it| it.as_str()).collect(), "the rule {body}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_address_is_found_with_a_port_or_in_brackets() {
    check(addresses).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hash_is_found_with_or_without_marks_between_its_bytes() {
    check(hashes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_is_found_in_its_own_script_and_in_punycode() {
    check(names).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_is_found_with_any_of_its_labels_in_punycode() {
    check(partly_in_punycode).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn labels_on_both_sides_of_a_wildcard_and_a_hash_typed_with_spaces_are_respelt() {
    let user = User::new().await;
    let names = ["bänk.a.рф", "xn--bnk-qla.a.рф", "bänk.a.xn--p1ai", "xn--bnk-qla.a.xn--p1ai"];
    let spaced = "d4 1d 8c d9 8f 00 b2 04 e9 80 09 98 ec f8 42 7e";
    let hashes = [" ", "", ":", "-"].map(|mark| spaced.replace(' ', mark));
    for (at, value) in names.into_iter().chain(hashes.iter().map(String::as_str)).enumerate() {
        user.land(&format!("line{at}x.json"), json!({ "f": value }).to_string() + "\n").await;
    }
    let queries = ["f=bänk.*.рф".to_owned(), format!("\"{spaced}\""), format!("f=\"{spaced}\"")];
    let mut hits = scan(&user.path("logs"), &queries);
    assert!(hits.iter().all(|hits| hits.len() == 4), "{hits:?}");
    hits.iter_mut().flatten().for_each(|hit| hit.file.insert_str(0, "logs/"));
    assert_answers(&user.cluster, &queries, &hits).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parsed_field_has_the_other_spellings_too() {
    let user = User::new().await;
    let spaced = "d4 1d 8c d9 8f 00 b2 04 e9 80 09 98 ec f8 42 7e";
    let hashes = ["", " ", ":", "-"].map(|mark| spaced.replace(' ', mark));
    let names = ["bänk.example", "xn--bnk-qla.example"];
    for (at, value) in hashes.iter().map(String::as_str).chain(names).enumerate() {
        user.land(&format!("line{at}x.json"), json!({ "f": format!("ax{value}xb") }).to_string() + "\n")
            .await;
    }
    for (value, count) in [(&hashes[0][..], 4), (names[0], 2), (names[1], 2)] {
        let query = format!("* | parse f /^ax(?<part>.*)xb$/ | where part=\"{value}\" | count");
        assert_eq!(user.cluster.client(0).search(&query).await.unwrap().count().unwrap(), count, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_is_found_before_a_named_port_and_in_a_guests_account() {
    check(inner_names).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_indicator_is_found_after_a_written_break_that_follows_a_path() {
    check(after_written_breaks).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reading_excludes_no_line_and_no_row() {
    let user = User::new().await;
    let line = |name| json!({ "act": "login", "user": format!(r"CORP\{name}") }).to_string() + "\n";
    user.land("a.json", ["nadmin", "dadmin", "admin"].map(line).concat()).await;
    user.land("not%2Dkept.json", line("ann")).await;
    for (query, count) in [
        ("NOT admin | count", 3),
        ("login NOT user:admin | count", 3),
        ("login (absent OR NOT admin) | count", 3),
        ("login | where NOT user:admin | count", 3),
        ("* | count by user | where NOT user:admin | count", 3),
        ("admin | count", 2),
        ("admin NOT admin | count", 0),
        ("NOT @file=not-kept.json | count", 4),
    ] {
        assert_eq!(user.cluster.client(0).search(query).await.unwrap().count().unwrap(), count, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_address_after_an_interface_and_a_name_across_a_fold_are_found() {
    let user = User::new().await;
    user.add_rules("id: host\nquery: 2001:db8::7 OR urgent\n").await;
    let lines = [
        "%ASA-6-302013: Built for inside_2:2001:db8::7/443",
        "%ASA-6-302013: Built for dc1:2001:db8:0:0:0:0:0:7/443",
        "Subject: =?utf-8?Q?urg?=#015#012#011=?utf-8?Q?ent?=",
    ];
    user.land("a.log", lines.join("\n") + "\n").await;
    for (query, count) in [("2001:db8::7", 2), ("2001:db8::/64", 2), ("urgent", 1)] {
        assert_eq!(user.search(&[query]).await.len(), count, "{query}");
        assert_eq!(user.json(&["search", &format!("{query} | count")]).await[0]["values"]["count"], count);
    }
    user.alerts("host", 3).await;
}
