//! `delta`, and what hunts for beacons and travel use with it: `stdev`, `distance` and `parse all`.

use std::collections::HashMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_model::Timestamp;
use spoor_query::{Origin, Partial, TooLarge, outline, parse};

use crate::fixture::{for_each_record, rows};

const LOGINS: &str = r#"{"time":"2026-03-01T11:00:00Z","user":"ann","lat":40.7128,"lon":-74.006,"n":"0.3"}
{"time":"2026-03-01T10:00:00Z","user":"ann","lat":51.5074,"lon":-0.1278,"n":0.1}
{"time":"2026-03-01T10:30:00.5Z","user":"bob","lat":48.8566,"lon":2.3522,"n":7}
{"time":"2026-03-01T12:00:00Z","user":"bob","lat":51.5074,"lon":-0.1278}
{"time":"2026-03-01T13:00:00Z","n":9}"#;

/// Without the columns' names.
#[track_caller]
fn check(query: &str, lines: impl AsRef<[u8]>, expected: Value) {
    for workers in [1, 3] {
        let table = rows(query, lines.as_ref(), workers).unwrap();
        let cells = |row: &Value| Value::from_iter(row.as_object().unwrap().values().cloned());
        assert_eq!(Value::from_iter(table.as_array().unwrap().iter().map(cells)), expected, "{query}");
    }
}

#[test]
fn delta_compares_a_line_with_its_groups_last_by_time() {
    let gaps = json!([["ann", null], ["bob", null], ["ann", 3600], ["bob", 5399.5], [null, null]]);
    check("| delta @time by user | fields user, delta", LOGINS, gaps);
    check("| delta n by user | fields delta", LOGINS, json!([[null], [null], [0.2], [null], [null]]));
    check("| delta n as n | fields n", LOGINS, json!([[null], [6.9], [-6.7], [null], [null]]));
    check("| eval u = upper(user) | delta n by u | where delta > 0 | fields u", LOGINS, json!([["ANN"]]));
    check("| histogram 1h | delta count | fields delta", LOGINS, json!([[null], [-1], [0], [0]]));
}

#[test]
fn later_stages_read_any_field_of_the_line() {
    let travel = "lat=* | delta @time as seconds, lat as north, lon as east by user
        | eval km = distance(lat - north, lon - east, lat, lon) | where km > 500 | fields user, km, seconds";
    check(travel, LOGINS, json!([["ann", 5570.23, 3600]]));
    let late = r#"| delta n | where @time > 2026-03-01T11:30:00Z @source="web" @raw:bob | fields @file, lat"#;
    check(late, LOGINS, json!([["eu/a.log", 51.5074]]));
    check(r"| delta n | parse user /(?<n>^a)/ | limit 2 | fields n", LOGINS, json!([["a"], [7]]));
    for (query, columns) in [
        ("| delta n by user | sort lat", &["@time", "user", "n", "lat", "delta"][..]),
        ("| eval x = 1 | delta n", &["@time", "x", "n", "delta"]),
        ("| fields @raw | delta n", &["@raw", "n", "delta"]),
    ] {
        assert_eq!(outline(query).unwrap().columns, columns);
        assert_eq!(rows(query, LOGINS.as_bytes(), 2).unwrap()[0].as_object().unwrap().len(), columns.len());
    }
}

#[test]
fn groups_are_those_of_stats_but_an_array_is_one_key() {
    let line = |key: &[u8]| [br#"{"time":"2026-03-01T10:00:00Z","n":1,"k":"#, key, b"}\n"].concat();
    let keys: [&[u8]; 8] =
        [b"5", b"\"5\"", b"\"jos\xe9\"", b"\"jos\xe8\"", b"[5,6]", b"[5,6]", b"null", b"null"];
    let deltas = json!([[null], [0], [null], [null], [null], [0], [null], [0]]);
    check("| delta n by k | fields delta", keys.map(line).concat(), deltas);
}

#[test]
fn what_delta_cannot_do_is_refused() {
    for (stages, reason) in [
        ("sort n | delta n", "order of their times"),
        ("limit 5 | delta n", "follow a `limit`"),
        ("delta a, b", "one name"),
        ("delta a as @time", "does not start with `@`"),
        ("delta a by @time(1h)", "groups by fields"),
        ("delta a | where \"ann\"", "must name a field"),
        ("delta a | stats first(a)", "these are rows"),
        ("delta a | fields a | sort b", "no column `b`"),
        ("count | delta a", "no column `a`"),
        ("delta a | where delta = \"x\"", "holds numbers"),
    ] {
        let error = parse(&format!("| {stages}")).unwrap_err();
        assert!(error.message.contains(reason), "{stages}: {error}");
    }
    let mut partial = Partial::new(&parse("| delta n").unwrap().pipeline).unwrap().with_limit(10_000);
    let mut outcome = Ok(());
    for_each_record("{\"n\":1}\n".repeat(100).as_bytes(), |record| {
        outcome = outcome.clone().and_then(|()| partial.add(record, Origin::default().into()))
    });
    assert_eq!(outcome, Err(TooLarge::Lines { limit: 10_000 }));
}

/// Times tie often, and each line goes to any worker, in any order.
#[test]
fn deltas_equal_the_model_however_the_lines_are_shared_out() {
    let pipeline = parse("| delta n, @time as gap by k | fields delta, gap").unwrap().pipeline;
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut partials = vec![Partial::new(&pipeline).unwrap(); random.random_range(1..5)];
        let mut lines = Vec::new();
        for (source, file) in [("b", "1"), ("a", "2"), ("a", "1")] {
            let mut text = String::new();
            for record in 0..10 {
                let second = 1_772_359_200 + random.random_range(0..6);
                let (k, n) = (random.random_range(0..3), random.random_range(-9..9i64));
                text += &format!("{}\n", json!({ "time": Timestamp::from_seconds(second), "k": k, "n": n }));
                lines.push((second, source, file, record, k, n));
            }
            for_each_record(text.as_bytes(), |record| {
                let worker = random.random_range(0..partials.len());
                partials[worker].add(record, Origin { source, file }.into()).unwrap()
            });
        }
        let mut whole = partials.pop().unwrap();
        partials.into_iter().for_each(|partial| whole.merge(partial).unwrap());
        lines.sort();
        let mut last = HashMap::new();
        let expected = lines.into_iter().map(|(second, .., k, n)| {
            let before = last.insert(k, (second, n));
            json!({ "delta": before.map(|it| n - it.1), "gap": before.map(|it| second - it.0) })
        });
        assert_eq!(Value::from_iter(whole.finish().unwrap()), Value::from_iter(expected), "{seed}");
    }
}

#[test]
fn stdev_loses_nothing_to_large_numbers() {
    for (numbers, expected) in [
        ("1 3 5 x", json!(2)),
        ("7", json!(null)),
        ("0.1 0.1 0.1", json!(0)),
        ("1 2", json!(0.5f64.sqrt())),
        (
            "1000000000000000000000000000001 1000000000000000000000000000002 1000000000000000000000000000003",
            json!(1),
        ),
        ("1e400 1e-400", json!(null)),
    ] {
        let lines = String::from_iter(numbers.split(' ').map(|it| format!("{}\n", json!({ "n": it }))));
        check("| stats stdev(n)", lines, json!([[expected]]));
    }
}

#[test]
fn a_distance_is_in_kilometres_and_null_off_the_globe() {
    for (places, expected) in [
        ("10, 20, 10, 20", json!(0)),
        ("0, 179.5, 0, -179.5", json!(111.195)),
        ("10, 20, -10, -160", json!(20015.114)),
        ("91, 0, 0, 0", json!(null)),
        ("0, 0, 0, absent", json!(null)),
    ] {
        check(&format!("| eval km = distance({places}) | fields km"), "{}", json!([[expected]]));
    }
}

#[test]
fn parse_all_takes_every_match() {
    let line = r#"{"all":"k1 k2 k1","list":["k3 k4",{"in":"k5"}],"object":{"a":"k6 k7","b":["k8"]},"coded":"%6b1%20%256b2"}"#;
    for (stage, expected) in [
        (r#"parse all "all""#, json!(["k1", "k2", "k1"])),
        (r#"parse "all""#, json!("k1")),
        ("parse all list", json!(["k3", "k4", "k5"])),
        ("parse all object", json!(["k6", "k7", "k8"])),
        ("parse all coded", json!(["k1", "k2"])),
        ("parse all", json!(["k1", "k2", "k1", "k3", "k4", "k5", "k6", "k7", "k8"])),
    ] {
        check(&format!(r"| {stage} /(?<key>k\d)/ | fields key"), line, json!([[expected]]));
    }
    check(r#"| parse all object /(?<key>k\d)/ | where key = "k8" | count"#, line, json!([[1]]));
    let long = json!({ "f": "a".repeat(100_000) }).to_string();
    let greedy = rows("| parse all f /(?<a>(?<b>(?<c>.)))/ | count by a", long.as_bytes(), 1);
    assert!(matches!(greedy, Err(TooLarge::Computed(_))));
}
