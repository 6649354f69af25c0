//! `eval`, `parse` and the measures that came with them, case by case.

use serde_json::{Value, json};
use spoor_query::{Matcher, TooLarge, outline, parse, parse_new_rule};
use spoor_records::Parser;

use crate::fixture::rows;

const LINE: &str = r#"{"time":"2026-03-01T23:30:00Z","user":"Ann","n":"007","price":19.90,"ok":true,"nil":null,"id":9007199254740993,"ips":["10.1.2.3","8.8.8.8"],"sc-bytes":"12","end":"2026-03-02T00:00:00.5Z"}"#;
const LOGINS: &str = r#"{"time":"2026-03-01T10:00:02Z","message":"Failed password for invalid user admin from 192.0.2.1 port 22"}
{"time":"2026-03-01T10:00:01Z","message":"Failed password for invalid user oracle from 10.0.0.7 port 4022"}
{"time":"2026-03-01T10:00:03.5Z","message":"Failed password for invalid user admin from 10.0.0.7 port 5022"}
{"time":"2026-03-01T10:00:03Z","message":"Server listening","user":"root"}"#;
const PARSE: &str = r"| parse message /user (?<user>\S+) from (?<ip>\S+) port (?<port>\d+)/";

#[track_caller]
fn check(query: &str, lines: impl AsRef<[u8]>, expected: Value) {
    for workers in [1, 3] {
        assert_eq!(
            rows(query, lines.as_ref(), workers).unwrap().to_string(),
            expected.to_string(),
            "{query}"
        );
    }
}

#[test]
fn each_function_gives_what_the_manual_says() {
    for (formula, expected) in [
        ("0.1 + 0.2", json!(0.3)),
        ("id + 2", json!(9007199254740995u64)),
        ("id * id / id", json!(9007199254740993u64)),
        ("1e37 * 10 + 1e-5 > 1e37", json!(true)),
        ("1 + 2 * 3 - -n", json!(14)),
        ("1 / 3", json!(1.0 / 3.0)),
        ("1 / 0", json!(null)),
        ("-7 % 3", json!(-1)),
        ("user * 2", json!(null)),
        (r#"field("sc-bytes") / 8"#, json!(1.5)),
        ("round(-2.5) + round(price, 1) + round(1250, -2)", json!(1316.9)),
        ("floor(-0.5) + ceil(0.1) * 10 + abs(-100)", json!(109)),
        ("pow(2, 62) + sqrt(9) + log(1000) + ln(exp(0))", json!(4611686018427387910u64)),
        (r#"tonumber("0x3e7") + tonumber(n)"#, json!(1006)),
        ("bin(n, 5)", json!(5)),
        (r#"concat(lower(user), upper("é"), price, ok)"#, json!("annÉ19.90true")),
        ("concat(user, absent)", json!(null)),
        (r#"len(trim("  žluť "))"#, json!(4)),
        (r#"trim("[a]", "[]")"#, json!("a")),
        (r#"concat(substr("žluť", 2, 2), substr("žluť", -1))"#, json!("luť")),
        (r#"replace("a-1 b-2", /(\w)-(\d)/, "${2}x$1")"#, json!("1xa 2xb")),
        (r#"mvindex(split("arn:aws:iam::1:user/ann", "/"), -1)"#, json!("ann")),
        (r#"mvjoin(network(ips, 8), " ")"#, json!("10.0.0.0/8 8.0.0.0/8")),
        ("mvcount(ips) + mvcount(user) + mvcount(nil)", json!(3)),
        (r#"concat(urldecode("a%2Fb"), base64decode("aGk="))"#, json!("a/bhi")),
        (r#"entropy("aabb")"#, json!(1)),
        ("tostring(1 + 1)", json!("2")),
        (r#"user = "ANN" AND n = 7 AND n != "7" AND nil = null AND user != null"#, json!(true)),
        (
            r#"contains(user, "N") AND startswith(user, "a") AND endswith(user, "nn") AND match(user, /^a/i)"#,
            json!(true),
        ),
        ("absent > 1 OR ok", json!(true)),
        ("NOT absent > 1", json!(null)),
        (r#"if(absent > 1, "a", "b")"#, json!("b")),
        (r#"case(n > 10, "high", n > 5, "middle", "low")"#, json!("middle")),
        (r#"coalesce(nil, absent, nullif(user, "ann"), n)"#, json!("007")),
        (r#"max(3, "-", n) + min(absent, 2, 1)"#, json!(8)),
        ("isnull(nil) AND isnotnull(ok)", json!(true)),
        ("end - @time", json!(1800.5)),
        ("@time + 90m", json!("2026-03-02T01:00:00Z")),
        ("bin(end, 1h) > 2026-03-01T23:59:59Z", json!(true)),
        ("time(1772361000123 / 1000)", json!("2026-03-01T10:30:00.123Z")),
        ("epoch(2026-03-01T10:30:00Z)", json!(1772361000)),
        (r#"hour(@time) * 100 + hour(@time, "Asia/Tokyo")"#, json!(2308)),
        (r#"weekday(@time) * 10 + weekday(@time, "Europe/Paris")"#, json!(71)),
        (r#"strftime(@time, "%d.%m. %H:%M", "Europe/Paris")"#, json!("02.03. 00:30")),
        (r#"strptime("01/07/2026", "%d/%m/%Y", "Europe/Paris")"#, json!("2026-06-30T22:00:00Z")),
        (r#"strptime("01/Mar/2026:10:00:00 +0100", "%d/%b/%Y:%T %z")"#, json!("2026-03-01T09:00:00Z")),
        (r#"ip("2001:0DB8:0:0:0:0:0:1")"#, json!("2001:db8::1")),
        (r#"network("2001:db8:1:2::1", 24, 48)"#, json!("2001:db8:1::/48")),
        (r#"cidrmatch("8.0.0.0/8", ips) AND isprivate(ips) AND NOT isprivate("8.8.8.8")"#, json!(true)),
        (r#"cidrmatch("10.0.0.0/8", "10.1.2.3:443") AND isprivate("[fd00::1]:53")"#, json!(true)),
        (r#"concat(ip("10.1.2.3#53"), " ", network("10.1.2.3.443", 24))"#, json!("10.1.2.3 10.1.2.0/24")),
        (r#"concat(@source, "/", @file, ":", @record)"#, json!("web/eu/a.log:1")),
    ] {
        check(&format!("| eval x = {formula} | fields x"), LINE, json!([{ "x": expected }]));
    }
}

#[test]
fn parsed_fields_are_counted_filtered_and_sorted() {
    let check = |stages: &str, expected| check(&format!("{PARSE} | {stages}"), LOGINS, expected);
    check(
        "count by user",
        json!([{ "user": "admin", "count": 2 }, { "user": "oracle", "count": 1 }, { "user": "root", "count": 1 }]),
    );
    check(r#"where ip = 10.0.0.0/8 user != "ADMIN" | fields user"#, json!([{ "user": "oracle" }]));
    check("where port > 5000 OR message:listening | count", json!([{ "count": 2 }]));
    check("where ip = * | count", json!([{ "count": 3 }]));
    check("where ip = null | fields user", json!([{ "user": "root" }]));
    check(
        r"parse ip /^(?<a>\d+)/ | sort -port | limit 1 | fields a, port",
        json!([{ "a": "10", "port": "5022" }]),
    );
    check(
        "stats first(user), last(user), last(port) as p, values(ip), median(port), p99.5(port)",
        json!([{ "first(user)": "oracle", "last(user)": "admin", "p": "5022", "values(ip)": ["10.0.0.7", "192.0.2.1"],
            "median(port)": 4022, "p99.5(port)": 5012 }]),
    );
    check(
        "stats values(user) as users by ip | where users = \"oracle\" | eval n = mvcount(users) | fields n",
        json!([{ "n": 2 }]),
    );
    check("eval t = @time | stats max(t) as t", json!([{ "t": "2026-03-01T10:00:03.5Z" }]));
    check("eval t = time - 1s | where t >= 2026-03-01T10:00:02Z | count", json!([{ "count": 2 }]));
}

#[test]
fn each_stage_sees_a_field_as_it_is_at_that_point() {
    let query = "| where n = 007 | eval n = n + 1 | where n = 8.0 | fields n, user | eval n = n * 2, m = n + 1 | where m > field(n)";
    check(query, LINE, json!([{ "n": 16, "user": "Ann", "m": 17 }]));
    check("| eval User = 1 | fields user, User", LINE, json!([{ "user": "Ann", "User": 1 }]));
}

#[test]
fn rows_take_both_stages() {
    let query = r"| stats min(@time) as a, max(@time), count by message | parse message /^(?<verb>\w+)/
        | stats min(a) as a, max(max(@time)) as b, sum(count) by verb";
    let query = query.replace("max(max(@time))", "max(\"max(@time)\")");
    check(
        &format!("{query} | eval rate = sum(count) / (b - a) | where rate > 1 | fields verb, rate"),
        LOGINS,
        json!([{ "verb": "Failed", "rate": 1.2 }]),
    );
}

#[test]
fn parse_looks_wherever_a_term_would() {
    let query = r"| parse m /user=(?<u>\S+)/ | fields u";
    check(query, r#"{"m":"/?user%3Dann"}"#, json!([{ "u": "ann" }]));
    check(query, r#"{"m":{"inner":"user=ann"}}"#, json!([{ "u": "ann" }]));
    check(query, r#"{"m":"x","u":{"name":"ann"}}"#, json!([{ "u": null }]));
    check(query, r#"{"m":["user=ann","x","user=bob"]}"#, json!([{ "u": ["ann", "bob"] }]));
    check(
        r"| parse /user (?<u>\S+)/ | stats distinct(u) as n",
        b"user ren\xe9 a\nuser ren\xe8 a\nuser ren a",
        json!([{ "n": 3 }]),
    );
    check(r"| parse @file /^(?<region>\w+)\// | where region = eu* | count", LINE, json!([{ "count": 1 }]));
}

#[test]
fn conditions_on_the_line_and_on_parts_of_it_still_narrow_a_search() {
    let is_narrowed = |stages: &str| !parse(stages).unwrap().filter.required().is_nothing();
    assert!(is_narrowed(r#"| eval x = 1 | where x = 1 host = "web1""#));
    assert!(is_narrowed(&format!(r#"{PARSE} | where user in ("oracle", adm*)"#)));
    assert!(!is_narrowed(&format!(r#"{PARSE} | eval user = "x" | where user = "x""#)));
    assert_eq!(
        outline("a | eval x = 1 | where x = 1 | count").unwrap().matching,
        r#""a" | eval x = 1 | where x=1"#
    );
}

#[test]
fn too_much_text_refuses_a_search_and_does_not_hide_a_line_from_a_rule() {
    let doubling = format!("eval a = user{}", ", a = concat(a, a)".repeat(60));
    let replacing =
        format!("eval a = user{}", format!(r#", a = replace(a, /./, "{}")"#, "$0".repeat(500)).repeat(9));
    let pairing =
        format!(r#"eval a = split("{}", "") = split("{}", "")"#, "x".repeat(3000), "y".repeat(3000));
    for stage in [doubling, replacing, pairing] {
        for query in [format!("| {stage} | where a = 1 | count"), format!("| count by user | {stage}")] {
            assert!(matches!(rows(&query, LINE.as_bytes(), 1), Err(TooLarge::Computed(_))));
        }
        let rule = parse_new_rule(&format!("| {stage} | where a = 1")).unwrap();
        assert!(Matcher::new(&rule.filter).unwrap().matches(&Parser::default().parse_line(LINE.as_bytes())));
    }
}

#[test]
fn mistakes_are_refused_with_the_right_spelling() {
    let (deep, long) =
        (format!("eval x = {}1", "(".repeat(9000)), format!("eval x = 1{}", "+1".repeat(9000)));
    let (wide, many) =
        (format!("eval x = max(1{})", ",1".repeat(9000)), format!("eval x = 1{}", ", x = 1".repeat(64)));
    for (stages, advice) in [
        ("eval x = end-start", r#"`field("end-start")` or `end - start`"#),
        (r#"eval x = a + "-" + b"#, "concat("),
        (r#"eval x = a . "-""#, "concat("),
        ("eval x = a || b", "concat("),
        ("eval x = now()", "there are if, "),
        ("eval x = len(a, b)", "takes 1 argument"),
        (r#"eval x = match(a, "^b")"#, "between slashes"),
        (r#"eval x = replace(a, /(b)/, "$1st")"#, "${1}"),
        (r#"eval x = replace(a, /(b)/, "\1")"#, "${1}"),
        (r#"eval x = hour(@time, "Mars")"#, "time zone"),
        (r#"eval x = strptime(a, "%H:%M")"#, "whole date"),
        (r#"eval x = cidrmatch("10.0.0/8", a)"#, "a network"),
        ("eval x = a = 10.0.0.1", "double quotes"),
        ("eval x = a AND b OR c", "parentheses"),
        ("eval @time = 1", "does not start with `@`"),
        ("eval lower(a)", "| eval ip ="),
        ("count | eval x = cuont", "their columns are count"),
        ("count by a | stats last(a)", "first aggregate"),
        ("eval x = 1 | where x = 1 OR @source = \"a\"", "join them to the rest with AND"),
        ("eval x = a > 1 | where x", "is not a condition"),
        ("sort x | eval x = 1", "sorted by"),
        (r"parse m /(\d+)/", "no named group"),
        ("parse m /(?<a>x)/y/", r"as `\/`"),
        (r#"parse m "user *""#, "between slashes"),
        (r#"rex field=m "(?<a>x)""#, "| parse message /"),
        ("rename a as b", "| eval new = old"),
        ("where len(user) > 5", "| eval n = len(user)"),
        ("where lower(trim(user)) = \"a\"", "| eval n = len(user)"),
        ("count by lower(user)", "| eval n = len(user)"),
        ("where end-start > 5", "| eval n = end - start"),
        ("where created > 2026-03-01", "| eval t = time(f)"),
        ("where created > field(@time)", "| eval x = @time | where created > field(x)"),
        ("stats p101(n)", "p0(f) to p100(f)"),
        (&deep, "may nest 64"),
        (&long, "may nest 64"),
        (&wide, "2000 operands"),
        (&many, "may add 64"),
    ] {
        let error = parse(&format!("| {stages}")).expect_err(stages).to_string();
        assert!(error.contains(advice), "{stages:.80}: {error}");
    }
    assert!(parse_new_rule("| eval x = @file").unwrap_err().message.contains("a rule cannot"));
}

const ENCODED: &str =
    r#"{"cmd":"WhoAmI%2520/all","user":"ann%40corp","args":["-x","a%2Fb"],"image":"trusted%2Eexe"}"#;

#[test]
fn a_condition_on_a_new_field_tries_every_reading_of_what_it_was_made_from() {
    let wrapped = r#"{"host":"relay","message":"host=DB action=wipe"}"#;
    for (line, stages, term, holds) in [
        (ENCODED, "eval c = lower(cmd)", r#"c = "whoami /all""#, true),
        (ENCODED, "eval c = lower(cmd)", r#"c = "whoami%20/all""#, true),
        (ENCODED, "eval c = lower(cmd)", r#"c = "whoami%2520/all""#, true),
        (ENCODED, "eval c = lower(cmd)", r#"c = "whoami /priv""#, false),
        (ENCODED, "eval c = lower(cmd), d = concat(user, c)", r#"d = "ann%40corpwhoami /all""#, true),
        (ENCODED, r#"eval c = contains(cmd, "i /all")"#, "c = true", true),
        (ENCODED, r#"eval c = if(endswith(user, "@corp"), 1, null)"#, "c = *", true),
        (ENCODED, r#"eval c = mvjoin(args, " ")"#, r#"c = "-x a/b""#, true),
        (ENCODED, "eval c = mvcount(args)", "c = 1", false),
        (ENCODED, "eval c = len(user) - len(user)", "c > 0", false),
        (ENCODED, r"parse user /(?<u>\S+)/", r#"u = "ann@corp""#, true),
        (ENCODED, r"eval c = lower(user) | parse c /@(?<realm>.+)/", r#"realm = "corp""#, true),
        (wrapped, "eval c = lower(host)", r#"c = "db""#, true),
    ] {
        for (not, count) in [("", u8::from(holds)), ("NOT", u8::from(!holds))] {
            check(&format!("| {stages} | where {not} {term} | count"), line, json!([{ "count": count }]));
        }
        assert_eq!(fires(&format!("| {stages} | where {term}"), line), holds, "{stages} | where {term}");
    }
    let counted = r#"| eval c = upper(user) | where c = "ann@corp" | count by c"#;
    check(counted, ENCODED, json!([{ "c": "ANN%40CORP", "count": 1 }]));
}

#[test]
fn a_reading_of_a_new_field_excuses_no_line_from_a_rule() {
    let rule = r#"| eval i = lower(image) | where i != "trusted.exe""#;
    assert!(fires(rule, ENCODED));
    assert!(!fires(rule, r#"{"image":"Trusted.exe","user":"ann%40corp"}"#));
}

fn fires(rule: &str, line: &str) -> bool {
    let matcher = Matcher::new(&parse_new_rule(rule).unwrap().filter.or_as_written()).unwrap();
    matcher.matches(&Parser::default().parse_line(line.as_bytes()))
}

#[test]
fn base64_is_read_as_powershell_writes_it() {
    let line = r#"{"wide":"SQBFAFgAIAAoAEQAbwB3AG4AbABvAGEAZAApAA==","marked":"/v8AaABp","lines":"aG\nk=","binary":"TVoAAA=="}"#;
    for (formula, expected) in [
        ("base64decode(wide)", "IEX (Download)"),
        ("base64decode(marked)", "hi"),
        ("base64decode(lines)", "hi"),
        ("base64decode(binary)", "MZ\0\0"),
        (r#"base64decode("LU4BMA==", "utf-16le")"#, "中、"),
        (r#"base64decode("YQA=", "utf-8")"#, "a\0"),
    ] {
        check(&format!("| eval x = {formula} | fields x"), line, json!([{ "x": expected }]));
    }
    assert!(fires("| eval script = base64decode(wide) | where script = *download*", line));
    assert!(parse(r#"| eval x = base64decode(a, "utf-61")"#).unwrap_err().message.contains("an encoding"));
}

#[test]
fn an_empty_array_is_a_list_of_no_values() {
    let line = r#"{"none":[],"one":["a"]}"#;
    let counted = "eval a = mvcount(none), b = mvcount(one), c = isnull(none) | fields a, b, c";
    for before in ["", "| count by none, one"] {
        check(&format!("{before} | {counted}"), line, json!([{ "a": 0, "b": 1, "c": true }]));
    }
}

#[test]
fn a_time_is_refused_where_a_number_is_needed() {
    for formula in
        ["@time > 1700000000", "5 = @time", "floor(@time / 3600)", "t % 60", "t + t", "5 - t", "tonumber(t)"]
    {
        let error = parse(&format!("| eval t = time(a), x = {formula}")).expect_err(formula).to_string();
        assert!(error.contains("epoch(@time)"), "{formula}: {error}");
    }
    parse("| eval t = time(a), x = epoch(@time) > 5 AND t - @time > 5 AND t + 1h > b").unwrap();
}

#[test]
fn only_the_new_stages_and_measures_need_format_6() {
    for (stages, is_new) in [
        ("stats sum(a), distinct(b) by c | where c > 1 | count", false),
        ("eval a = 1", true),
        ("parse /(?<a>.)/ | count", true),
        ("count | eval a = 1", true),
        ("stats p95(a)", true),
        ("stats stdev(a)", true),
        ("delta a", true),
        ("count | delta count", true),
        ("stats first(a)", true),
        ("count by a | stats values(a)", true),
    ] {
        assert_eq!(parse(&format!("| {stages}")).unwrap().is_past_fifth_format(), is_new, "{stages}");
    }
}

#[test]
fn many_flags_cost_no_more_than_their_fields_have_readings() {
    let fields = Vec::from_iter((0..30).map(|at| format!(r#""f{at}":"C:\\Windows\\net.exe use%20{at}""#)));
    let line = format!("{{{}}}", fields.join(","));
    for spread in [0, 1] {
        let flags = (0..30).map(|at| format!(r#"s{at} = if(contains(f{}, "word{at}"), 1, 0)"#, at * spread));
        let sum = Vec::from_iter((0..30).map(|at| format!("s{at}"))).join(" + ");
        let query = format!("| eval {}, score = {sum} | where score >= 3", Vec::from_iter(flags).join(", "));
        check(&format!("{query} | count"), &line, json!([{ "count": 0 }]));
        assert!(!fires(&query, &line));
    }
}

#[test]
fn a_pass_keeps_to_one_reading_of_a_field_however_it_is_spelt() {
    for other in ["url", "URL"] {
        let query =
            format!("| eval a = len(url), b = len({other}), c = a - b | where c > 0 OR c < 0 | count");
        check(&query, r#"{"url":"/a%20b"}"#, json!([{ "count": 0 }]));
    }
}

#[test]
fn lists_stay_in_step_through_every_stage_that_can_leave_a_place_empty() {
    let line = r#"{"a":[null,"x","y"],"n":["1","-","3"],"s":"k=1 l m=3","e":[{"f":{"g":1}},{"h":"b"},{"f":{"g":3},"h":"c"}]}"#;
    for (stages, expected) in [
        ("eval v = concat(a, n)", json!(["x-", "y3"])),
        ("eval v = concat(e.f.g, e.h)", json!("3c")),
        ("eval m = tonumber(n) | eval v = concat(a, m)", json!("y3")),
        (r#"eval v = concat(nullif(a, "x"), n)"#, json!("y3")),
        (r"parse all s /(?<k>[a-z])(=(?<m>\d))?/ | eval v = concat(k, m)", json!(["k1", "m3"])),
        ("delta @time | eval v = concat(e.f.g, e.h)", json!("3c")),
        (
            r#"count by s | eval l = split(s, " "), m = nullif(l, "l"), v = concat(l, m)"#,
            json!(["k=1k=1", "m=3m=3"]),
        ),
        (r#"count by s | eval v = nullif(split("a b", " "), "a") | where v = "b" AND v != null"#, json!("b")),
        ("eval v = mvcount(a) * 10 + mvindex(e.f.g, 1)", json!(23)),
    ] {
        check(&format!("| {stages} | fields v"), line, json!([{ "v": expected }]));
    }
}

#[test]
fn fieldsummary_has_the_new_fields_in_place_of_those_that_they_hide() {
    check(
        &format!(
            "{PARSE} | eval user = upper(user) | fieldsummary | where field in (user, port) | fields field, top"
        ),
        LOGINS,
        json!([
            { "field": "user", "top": ["ADMIN", "ORACLE", "ROOT"] },
            { "field": "port", "top": ["22", "4022", "5022"] },
        ]),
    );
}

#[test]
fn a_time_of_any_year_is_a_time() {
    let line =
        r#"{"start":"2025-01-01T00:00:00Z","never":"9999-12-31T23:59:59Z","unset":"1601-01-01T00:00:00Z"}"#;
    for (formula, expected) in [
        ("floor((never - start) / 86400)", json!(2_912_807)),
        ("epoch(unset)", json!(-11_644_473_600i64)),
        ("max(start, never, unset)", json!("9999-12-31T23:59:59Z")),
        ("min(start, never, unset)", json!("1601-01-01T00:00:00Z")),
        ("time(never) - 1h", json!("9999-12-31T22:59:59Z")),
        ("never + 1s", json!(null)),
        ("never > 3000-01-01 AND unset < 1602-01-01", json!(true)),
        (r#"concat(strftime(never, "%F"), " ", hour(never), " ", weekday(never))"#, json!("9999-12-31 23 5")),
        (r#"strptime("31/12/9999", "%d/%m/%Y")"#, json!("9999-12-31T00:00:00Z")),
    ] {
        check(&format!("| eval x = {formula} | fields x"), line, json!([{ "x": expected }]));
    }
    for filter in
        ["never > field(start) unset < field(start)", "| eval t = time(never) | where t > 2030-01-01"]
    {
        check(&format!("{filter} | count"), line, json!([{ "count": 1 }]));
    }
    check(
        "| eval t = time(t) | stats min(t) as first, max(t) as last",
        r#"{"t":["2025-01-01T00:00:00Z","9999-12-31T23:59:59Z","1601-01-01T00:00:00Z"]}"#,
        json!([{ "first": "1601-01-01T00:00:00Z", "last": "9999-12-31T23:59:59Z" }]),
    );
}

#[test]
fn strptime_reads_each_spelling_of_an_offset_and_says_why_it_reads_no_abbreviation() {
    for time in ["10:00Z", "12:00+02", "12:00+0200", "12:00+02:00", "15:30+05:30"] {
        let query =
            format!(r#"| eval t = strptime("2026-03-01 {time}", "%F %H:%M%z", "Asia/Tokyo") | fields t"#);
        check(&query, LINE, json!([{ "t": "2026-03-01T10:00:00Z" }]));
    }
    assert!(parse(r#"| eval t = strptime(a, "%F %T %Z")"#).unwrap_err().message.contains("`%Z`"));
}

#[test]
fn a_count_of_nothing_is_known_whatever_is_computed_from_it() {
    for (stages, is_nothing) in [
        ("usr=ann | stats count, count(a) as n | eval share = n / count, one = 1", true),
        ("usr=ann | stats count, count(a) as n | eval share = n / count | fields share", true),
        ("user=ann | stats count, count(a) as n | eval share = n / count", false),
        ("user=ann | count | eval twice = 2 * count | fields twice", false),
    ] {
        let row = rows(stages, LINE.as_bytes(), 1).unwrap()[0].as_object().unwrap().clone();
        assert_eq!(parse(stages).unwrap().pipeline.counted_nothing(&row), is_nothing, "{stages}");
    }
}
