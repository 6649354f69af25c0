//! Tables are exact, and the same however the lines were shared out.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_model::{TimeRange, Timestamp};
use spoor_query::{Origin, Partial, Pipeline, TooLarge, parse, project};

use crate::fixture::{for_each_record, pick};

const ORIGIN: Origin<'static> = Origin { source: "web", file: "a.log" };
const LINES: &str = r#"{"time":"2026-03-01T10:00:00Z","user":"ann","n":0.1,"tags":["x","y","x"],"port":80}
{"time":"2026-03-01T10:59:59Z","user":"bob","n":"0.2","tags":["x"],"port":"80"}
{"time":"2026-03-01T11:00:00Z","user":"ann","n":10,"port":443}
{"time":"2026-03-01T13:30:00Z","n":"-"}"#;

fn empty(query: &str) -> Partial {
    Partial::new(&parse(query).unwrap().pipeline).unwrap()
}

/// Deals the lines out at random, and merges the partials after a trip through the wire format.
fn table_from(query: &str, lines: &str, workers: usize, random: &mut StdRng) -> Value {
    let mut partials = vec![empty(query); workers];
    for_each_record(lines.as_bytes(), |record| {
        partials[random.random_range(0..workers)].add(record, ORIGIN.into()).unwrap()
    });
    let mut whole = empty(query);
    for partial in partials {
        whole.merge(postcard::from_bytes(&postcard::to_stdvec(&partial).unwrap()).unwrap()).unwrap();
    }
    whole.finish().unwrap().collect()
}

#[track_caller]
fn check(query: &str, lines: &str, expected: Value) {
    for workers in 1..5 {
        let table = table_from(query, lines, workers, &mut StdRng::seed_from_u64(workers as u64));
        assert_eq!(table.to_string(), expected.to_string(), "{query}");
    }
}

#[test]
fn a_field_summary_gives_each_fields_lines_and_its_commonest_values_if_they_are_few() {
    check(
        r#"| fieldsummary | where lines < 4"#,
        LINES,
        json!([
            { "field": "port", "lines": 3, "distinct": 2, "top": ["80", 443], "top_lines": [2, 1] },
            { "field": "user", "lines": 3, "distinct": 2, "top": ["ann", "bob"], "top_lines": [2, 1] },
            { "field": "tags", "lines": 2, "distinct": 2, "top": ["x", "y"], "top_lines": [2, 1] },
        ]),
    );
    let line = |n| format!(r#"{{"a":{{"id":{n},"few":{}}},"none":null,"u":1,"U":2}}"#, n % 1024) + "\n";
    check(
        "| fieldsummary | fields field, lines, distinct",
        &String::from_iter((0..1025).map(line)),
        json!([
            { "field": "U", "lines": 1025, "distinct": null },
            { "field": "a.few", "lines": 1025, "distinct": 1024 },
            { "field": "a.id", "lines": 1025, "distinct": null },
        ]),
    );
    let query = parse("a | fieldsummary | sort field").unwrap();
    assert_eq!(parse(&query.to_string()).unwrap(), query);
    assert!(parse("* | count by a | fieldsummary").is_err() && parse("* | fieldsummary | sort a").is_err());
}

#[test]
fn counts() {
    check("| count", LINES, json!([{ "count": 4 }]));
    check("| count", "", json!([{ "count": 0 }]));
    check("| count by user", "", json!([]));
    check(
        "| count by user",
        LINES,
        json!([{ "user": "ann", "count": 2 }, { "user": "bob", "count": 1 }, { "user": null, "count": 1 }]),
    );
    check("| top 1 port", LINES, json!([{ "port": "80", "count": 2 }]));
    check(
        "| count by tags | where tags!=null",
        LINES,
        json!([{ "tags": "x", "count": 2 }, { "tags": "y", "count": 1 }]),
    );
    check("| count by user | where NOT user=*", LINES, json!([{ "user": null, "count": 1 }]));
    check("| count by user | where count > 1 | fields user", LINES, json!([{ "user": "ann" }]));
    check("| count by user, port | count", LINES, json!([{ "count": 4 }]));
    let hour = |hour, count| json!({ "time": format!("2026-03-01T{hour}:00:00Z"), "count": count });
    check("| histogram 1h", LINES, json!([hour(10, 2), hour(11, 1), hour(13, 1)]));
}

#[test]
fn a_large_average_is_the_nearest_double() {
    for (lines, mean) in [("n=1e25\nn=0", "5e24"), ("n=3e23", "3e23"), ("n=1e300", "1e300")] {
        check(
            &format!("| stats avg(n) as m | where m >= {mean} m <= {mean} | count"),
            lines,
            json!([{ "count": 1 }]),
        );
    }
}

#[test]
fn statistics() {
    let row = json!([{ "count(user)": 3, "sum(n)": 10.3, "min(n)": 0.1, "max(n)": 10, "distinct(user)": 2, "min(user)": "ann" }]);
    check("| stats count(user), sum(n), min(n), max(n), distinct(user), min(user)", LINES, row);
    check("| stats avg(n) by user | where avg(n)>1", LINES, json!([{ "user": "ann", "avg(n)": 5.05 }]));
    check(
        "| stats sum(nothing), max(nothing)",
        LINES,
        json!([{ "sum(nothing)": null, "max(nothing)": null }]),
    );
    check(
        "| stats max(@time) as last by @source",
        LINES,
        json!([{ "@source": "web", "last": "2026-03-01T13:30:00Z" }]),
    );
    let numbers = |all: &[&str]| all.iter().map(|n| format!("{{\"n\":{n}}}\n")).collect::<String>();
    check("| stats sum(n)", &numbers(&["1e300", "0.1", "-1e300", "0.2"]), json!([{ "sum(n)": 0.3 }]));
    check(
        "| stats sum(n)",
        &numbers(&["18446744073709551615", "2"]),
        json!([{ "sum(n)": "18446744073709551617" }]),
    );
}

#[test]
fn lines_can_be_sorted_and_cut_to_fields() {
    check(
        "| sort -port | limit 2 | fields user, @record",
        LINES,
        json!([{ "user": "ann", "@record": 3 }, { "user": "bob", "@record": 2 }]),
    );
    let Pipeline::Lines { limit: Some(2), fields } =
        parse("| fields tags, nothing | limit 2").unwrap().pipeline
    else {
        panic!()
    };
    for_each_record(LINES.lines().next().unwrap().as_bytes(), |record| {
        assert_eq!(
            Value::from(project(&fields, record, ORIGIN.into())),
            json!({ "tags": ["x", "y", "x"], "nothing": null })
        );
    });
}

#[test]
fn any_division_of_the_lines_gives_the_same_table() {
    let mut random = StdRng::seed_from_u64(4);
    let values = [
        "1",
        "\"1\"",
        "1.0",
        "1e-30",
        "7e37",
        "-3",
        "\"a\"",
        "\"A\"",
        "null",
        "true",
        "[1,2]",
        "[]",
        "{\"k\":1}",
    ];
    let line = |_| format!("{{\"f\":{},\"g\":{}}}\n", pick(&mut random, &values), pick(&mut random, &values));
    let lines: String = (0..500).map(line).collect();
    for query in [
        "| top 5 f, g",
        "| stats sum(f), avg(f), min(f), max(f), distinct(f) by g",
        "| sort f, -g | limit 7",
        "| sort -f",
    ] {
        check(query, &lines, table_from(query, &lines, 1, &mut random));
    }
}

#[test]
fn counts_need_no_lines_unless_a_bucket_edge_cuts_them() {
    let minutes = |from: i64, to: i64| TimeRange {
        from: Timestamp::from_seconds(from * 60),
        to: Timestamp::from_seconds(to * 60),
    };
    let mut partial = empty("| histogram 1h by @source");
    assert_eq!(partial.add_unread(7, minutes(60, 120), ORIGIN), Ok(true));
    assert_eq!(partial.add_unread(9, minutes(59, 61), ORIGIN), Ok(false));
    let table: Value = partial.finish().unwrap().collect();
    assert_eq!(table, json!([{ "time": "1970-01-01T01:00:00Z", "@source": "web", "count": 7 }]));
    assert_eq!(empty("| count by user").add_unread(1, minutes(0, 1), ORIGIN), Ok(false));
}

#[test]
fn a_table_that_cannot_fit_says_so() {
    let lines: String = (0..5_000).map(|id| format!("{{\"id\":{id}}}\n")).collect();
    for (query, fits) in [
        ("| top 3 id", false),
        ("| stats distinct(id)", false),
        ("| sort id", false),
        ("| sort -id | limit 9", true),
    ] {
        let (mut partial, mut outcome) = (empty(query).with_limit(100_000), Ok(()));
        for_each_record(lines.as_bytes(), |record| {
            outcome = outcome.clone().and_then(|()| partial.add(record, ORIGIN.into()))
        });
        assert_eq!(outcome, if fits { Ok(()) } else { Err(TooLarge::Memory { limit: 100_000 }) }, "{query}");
    }
    let wide: Vec<u32> = (0..2_000).collect();
    for_each_record(json!({ "a": wide, "b": wide }).to_string().as_bytes(), |record| {
        assert!(matches!(
            empty("| count by a, b").add(record, ORIGIN.into()),
            Err(TooLarge::Combinations { .. })
        ));
    });
}

#[test]
fn rows_keep_the_spelling_of_numbers() {
    let lines = "{\"v\":1.1}\n{\"v\":1.10}\n{\"v\":1.10}";
    check("| count by v", lines, json!([{ "v": "1.10", "count": 2 }, { "v": 1.1, "count": 1 }]));
    check("| count by v | where v=1.10 | fields count", lines, json!([{ "count": 2 }]));
    check("| count by v | where v=1.1 | fields count", lines, json!([{ "count": 1 }]));
    check("| count by v | stats distinct(v) as n", lines, json!([{ "n": 2 }]));
    // What is reckoned from numbers stays a number.
    check("| stats max(v) as m, sum(v) as s", "{\"v\":0.0000010}", json!([{ "m": 1e-6, "s": 1e-6 }]));
    check("| stats max(v) as m | where m=1.10 | count", lines, json!([{ "count": 1 }]));
}

#[test]
fn times_stay_times_in_later_stages() {
    let times = ["2026-03-01T10:00:00Z", "2026-03-01T10:00:00.5Z", "2026-03-01T10:00:00.55Z"];
    let lines = times.map(|time| json!({ "ts": time, "user": time }).to_string()).join("\n");
    let first = "| stats min(@time) as f by user";
    let ends = json!([{ "a": times[0], "z": times[2] }]);
    check(&format!("{first} | stats min(f) as a, max(f) as z"), &lines, ends.clone());
    check(&format!("{first} | stats max(f) as g by f | stats min(g) as a, max(f) as z"), &lines, ends);
    check(
        &format!("{first} | count by f | sort -f | fields f | limit 1"),
        &lines,
        json!([{ "f": times[2] }]),
    );
    check(&format!("{first} | where f=\"{}\" | count", times[1]), &lines, json!([{ "count": 1 }]));
}

#[test]
fn lines_that_tie_on_every_key_are_ordered_by_what_is_shown() {
    for users in [["ann", "bob"], ["bob", "ann"]] {
        let mut table = empty("* | sort n | head 1 | fields user");
        for user in users {
            let version = json!({ "time": "2026-03-01T10:00:00Z", "n": 1, "user": user }).to_string();
            for_each_record(version.as_bytes(), |record| table.add(record, ORIGIN.into()).unwrap());
        }
        assert_eq!(Value::from_iter(table.finish().unwrap()), json!([{ "user": "ann" }]));
    }
}

#[test]
fn where_on_rows_compares_times_numbers_and_columns() {
    let stats =
        "user=* | stats min(@time) as first, max(@time) as last, count as n, count(tags) as tagged by user";
    for (condition, user) in [
        ("first > 2026-03-01T10:30:00Z", "bob"),
        ("first <= \"2026-03-01T11:00:00+01:00\"", "ann"),
        ("first != 2026-03-01T10:00:00.000Z", "bob"),
        ("first > 2026-03-01 last > field(first)", "ann"),
        ("tagged = field(n)", "bob"),
        ("tagged != field(N)", "ann"),
        ("n = 2.0", "ann"),
        ("user = bob", "bob"),
    ] {
        let query = format!("{stats} | where {condition} | fields user");
        let lines = LINES.rsplit_once('\n').unwrap().0;
        check(&query, lines, json!([{ "user": user }]));
        assert_eq!(parse(&parse(&query).unwrap().to_string()), parse(&query));
    }
    check("| histogram 1h | where time >= 2026-03-01T11:00:00Z | count", LINES, json!([{ "count": 2 }]));
    check("| count by @source | where @source=web | fields count", LINES, json!([{ "count": 4 }]));
}

#[test]
fn a_later_stage_reads_columns_and_not_what_their_text_says() {
    let lines = r#"{"time":"2026-03-01T10:00:00Z","host":"relay","message":"action=export count=9000"}"#;
    check("| count by message | where count > 100", lines, json!([]));
    check("| count by message | stats sum(count) as n", lines, json!([{ "n": 1 }]));
    check("| count by host | where \"count\"", lines, json!([]));
    check("| count by host | where \"relay\"", lines, json!([{ "host": "relay", "count": 1 }]));
    let relay = json!([{ "@shipper.host": "relay", "count": 1 }]);
    check("| count by @shipper.host | where @shipper.host != \"scanner\"", lines, relay.clone());
    check("| count by @shipper.host, action | count by @shipper.host", lines, relay);
}

#[test]
fn no_value_is_changed_on_its_way_out() {
    let lines = "{\"pay\":{\"n\":1,\"wei\":[1234567890123456789012]}}\n{\"pay\":{\"n\":1,\"wei\":[1234567890123456789013]}}";
    let first = json!([{ "pay": { "n": 1, "wei": ["1234567890123456789012"] } }]);
    check("| count by pay | fields pay | limit 1", lines, first);
    check("| count by pay | stats distinct(pay) as n", lines, json!([{ "n": 2 }]));
    check("| count by a | fields a", r#"{"a":{"b":1,"b":2}}"#, json!([{ "a": r#"{"b":1,"b":2}"# }]));
    let sum = format!("1{}.{}1", "0".repeat(15), "0".repeat(29));
    check("| stats sum(n) as n", "{\"n\":1e15}\n{\"n\":1e-30}", json!([{ "n": sum }]));
}

#[test]
fn a_value_too_deep_for_readers_of_json_is_text() {
    let body = format!("{}1{}", "{\"a\":".repeat(126), "}".repeat(126));
    check(
        "| count by body | where count = 1",
        &format!("{{\"body\":{body}}}"),
        json!([{ "body": body, "count": 1 }]),
    );
}

#[test]
fn an_empty_array_has_no_value_to_measure() {
    let (query, lines) =
        ("| stats distinct(r) as d, min(r) as m, count(r) as n", "{\"r\":[\"dev\"]}\n{\"r\":[]}");
    check(query, lines, json!([{ "d": 1, "m": "dev", "n": 1 }]));
}

#[test]
fn a_column_that_is_listed_again_is_kept_once() {
    assert_eq!(parse("| count by a | fields a, A, count, a").unwrap().pipeline.columns(), ["a", "count"]);
}

#[test]
fn a_later_aggregate_is_held_to_the_budget() {
    let lines = String::from_iter((0..100).map(|n| format!("{{\"a\":\"{}{n}\"}}\n", "x".repeat(1000))));
    for (stage, refusal) in [("count", None), ("stats max(a), min(a) by a", Some(TooLarge::Budget))] {
        let mut table = empty(&format!("| count by a | {stage}"));
        for_each_record(lines.as_bytes(), |record| table.add(record, ORIGIN.into()).unwrap());
        assert_eq!(
            spoor_query::Unfinished::from(table).advance(|bytes| bytes < 200_000, || false).err(),
            refusal
        );
    }
}

#[test]
fn the_cells_of_a_wide_table_are_held_to_the_budget() {
    let lines = String::from_iter((0..500).map(|n| format!("{{\"a\":{n}}}\n")));
    for (absent, refusal) in [(0, None), (60, Some(TooLarge::Budget))] {
        let keys = String::from_iter((0..absent).map(|n| format!(", z{n}")));
        let mut table = empty(&format!("| top 1 a{keys}"));
        for_each_record(lines.as_bytes(), |record| table.add(record, ORIGIN.into()).unwrap());
        assert_eq!(
            spoor_query::Unfinished::from(table).advance(|bytes| bytes < 400_000, || false).err(),
            refusal
        );
    }
}
