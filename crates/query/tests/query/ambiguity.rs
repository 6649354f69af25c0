//! A query that may well mean something else is refused with the spelling of each meaning.

use spoor_query::{parse, parse_new_rule, parse_saved_rule};

use crate::language::check;

#[test]
fn the_refusal_points_at_the_place_and_gives_the_spellings() {
    for (query, place, advice) in [
        ("| where a.id != b_id", "b_id", "`a.id != field(b_id)` for the field, or `a.id != \"b_id\"`"),
        ("| where x=1 AND a==b", "b", "`a = field(b)`"),
        ("| where a not in (1, b)", "b", "field(b)"),
        ("| where a > b", "b", "`a > field(b)`"),
        ("| stats count as n, count(e) as errs | where errs = N", "N", "`errs = field(N)`"),
        ("| count by a, b | where a in (x, b)", "b", "field(b)"),
        ("| count by a | where a = field(b)", "where a = field(b)", "no column `b`"),
        ("| count by a | where ann", "ann", "`\"ann\"`"),
        ("| where a = field(@time)", "field(@time)", "| eval x = @time"),
        (r#"| where Image endswith ".exe""#, "Image", "`f = *part*`"),
        ("| where user is not null", "user", "`f != null`"),
        ("| where bytes / 8 > 5", "bytes", "not a condition"),
        ("| stats min(@time) as t | where t > 1772361000", "1772361000", "`2026-03-01T10:30:00Z`"),
        ("| histogram 1h | stats max(time) as t | where t = 20260301", "20260301", "holds times"),
        ("| stats min(f) as t | where t > 2026-03-01", "2026-03-01", "`min(@time)`"),
        ("a [search 192.0.2.1]", "[search", "`f in (a, b)`"),
        ("a NOT [inputlookup allow.csv] | count", "[inputlookup", "sweep"),
        ("a NOT [| inputlookup allow.csv | fields ip]", "[", "subsearch"),
        ("ip=[ search a ]", "[", "subsearch"),
        ("NOT ip in (@allow.csv)", "@allow.csv", "`\"@allow.csv\"`"),
        ("NOT ip in @allow.csv", "in", "`f in (a, b)`"),
        (r#"user in ["a","b"]"#, "in", "`f in (a, b)`"),
        ("ip in table(staff)", "table", "not a function"),
        ("TERM(10.1.2.3)", "TERM", "not a function"),
        ("| where isnotnull(user)", "isnotnull", "`f!=null`"),
        (r#"| where cidrmatch("10.0.0.0/8", ip)"#, "cidrmatch", "`f=10.0.0.0/8`"),
        ("pam_unix(sshd:auth)", "pam_unix", "quotes"),
        ("evil -(a OR b)", "-", "`NOT (a OR b)`"),
        ("evil(.)com", "evil", "`evil.com`"),
        ("status=>500", "=>", "`>=`"),
        ("n =< 3", "=<", "`<=`"),
        ("n <> 3", "<>", "`!=`"),
        ("user===ann", "===", "`=`"),
        (r#"user =~ "ann""#, "=~", ":/regex/"),
        (
            r#"NOT Image="*net.exe""#,
            r#""*net.exe""#,
            r#"`*"net.exe"` for the wildcard, or `text("*net.exe")`"#,
        ),
        (r#"Image!="C:\a*""#, r#""C:\a*""#, r#"`"C:\a"*`"#),
        (r#"Image in ("*a.exe", *\b.exe)"#, r#""*a.exe""#, r#"`*"a.exe"`"#),
        (r#"Image not in ("*a*b")"#, r#""*a*b""#, r#"`*"a"*"b"`"#),
        (r#"x ("*a b*" OR y)"#, r#""*a b*""#, r#"`*"a b"*`"#),
    ] {
        let error = parse(query).expect_err(query);
        assert_eq!(&query[error.span.clone()], place, "{query}: {error}");
        assert!(error.to_string().contains(advice), "{query}: {error}");
    }
}

#[test]
fn text_that_only_looks_like_syntax_is_still_text() {
    check("sshd[12] [error]", &["sshd[12] [error]"], &["sshd 12 error"]);
    check(r#""[a b]" "f(x)" "<>""#, &["[a b] f(x) <>"], &["a b"]);
    check("from=<a@b.example> to=<>", &[r#"{"from":"<a@b.example>","to":"<>"}"#], &["x"]);
    check("a=b logged in", &[r#"{"a":"b","m":"logged in"}"#], &[r#"{"a":1,"b":1,"m":"logged in"}"#]);
    check(
        r#"| where a="b" c=true d=5 e=x* AND OR_"#,
        &[r#"{"a":"b","c":true,"d":5,"e":"xy","or_":1}"#],
        &["x"],
    );
}

#[test]
fn a_star_in_quotes_is_literal() {
    let (literal, other) = (r#"{"f":"s3:*"}"#, r#"{"f":"s3:Get"}"#);
    for query in [r#"f="s3:*""#, r#"f=text("s3:*")"#, r#"f in (text("s3:*"), x)"#, r#"x OR text("s3:*")"#] {
        check(query, &[literal], &[other]);
    }
    for query in [r#"NOT f=text("s3:*")"#, r#"f!=text("s3:*")"#, r#"NOT f:text("s3:*")"#] {
        check(query, &[other], &[literal]);
    }
}

#[test]
fn a_field_is_compared_with_another() {
    let (same, differs) = (r#"{"a":"Ann","u":{"b":"ann"}}"#, r#"{"a":"u.b","u":{"b":"bob"}}"#);
    let (lacks_a, lacks_b) = (r#"{"u":{"b":"x"}}"#, r#"{"a":"x","u":{"b":null}}"#);
    check("| where a = field(u.b)", &[same], &[differs, lacks_a, lacks_b, "{}"]);
    check("a in (x1, field(\"u.b\"))", &[same], &[differs]);
    check("| where a != field(u.b)", &[differs], &[same, lacks_a, lacks_b, "{}"]);
    check("NOT a=field(u.b)", &[differs, lacks_a, lacks_b], &[same]);
    check(
        "a>field(b)",
        &[r#"{"a":10,"b":"9"}"#, r#"{"a":"2026-03-01T10:00:00Z","b":"2026-03-01T10:30:00+01:00"}"#],
        &[r#"{"a":9,"b":9.0}"#, r#"{"a":"z","b":"y"}"#, r#"{"a":"2026-03-01","b":5}"#, r#"{"a":1}"#],
    );
}

#[test]
fn a_saved_rule_is_read_as_it_was() {
    for (saved, meaning) in [
        ("* | where a != b", r#"a!="b""#),
        ("a [search b]", r#"a "[search" "b]""#),
        ("NOT ip in (@allow.csv)", r#"NOT ip="@allow.csv""#),
        (r#"Image="*x.exe""#, r#"Image=text("*x.exe")"#),
        ("f(x) n => 3", r#"f x n "=>" 3"#),
    ] {
        assert!(parse_new_rule(saved).is_err(), "{saved}");
        assert_eq!(parse_saved_rule(saved), Ok(parse_new_rule(meaning).unwrap()));
    }
}

#[test]
fn arithmetic_is_refused_however_it_is_spaced() {
    for sign in ["+", "-", "*", "/", "%"] {
        for (before, after) in [("", ""), (" ", ""), ("", " "), (" ", " ")] {
            let sign = format!("{before}{sign}{after}");
            for condition in
                ["a != b?1", "a=2?b", "a = b?c", "a in (b?1)", "a?2 > b", "2?a=5", "a = field(b)?1"]
            {
                for stage in ["* | where", "* | count by a, b, c | where"] {
                    let query = format!("{stage} {}", condition.replace('?', &sign));
                    assert!(parse(&query).is_err(), "{query}");
                }
            }
        }
    }
    for query in ["| where a=60*60", "| where a+1!=b", "| where a = -b", "| where a=5 * 2", "a=field(b)+1"] {
        assert!(parse(query).is_err(), "{query}");
    }
    let error = parse("| where a != b+1").unwrap_err().to_string();
    assert!(error.contains("arithmetic") && error.contains(r#"`"b+1"`"#), "{error}");
    assert!(parse("| where a = web*2").unwrap_err().to_string().contains(r#"`"web"*"2"`"#));
}

#[test]
fn ordinary_values_are_no_arithmetic() {
    let values = r#"2026-03-01 2026-03-01T10:00:00+01:00 00-11-22-33-44-55 /etc/passwd C:\a-1 10.0.0.0/8 -5 1e+5
        +15551234 web* *.exe web*.example.com 192.168.*.1 https://a.example/b 550e8400-e29b-41d4 "b+1" "web"*"2""#;
    for value in values.split_whitespace() {
        assert_eq!(parse(&format!("| where a = {value}")).err(), None, "{value}");
    }
    for query in ["a=b+1", "a=text/html -enc", "a=web-1 /tmp", "| where /tmp", "| where a=1 AND -enc"] {
        assert_eq!(parse(query).err(), None, "{query}");
    }
}

/// Each query of a pair has the form of the other. The first means a calculation, and the second what it says.
#[test]
fn what_may_be_arithmetic_is_refused_with_a_spelling_of_its_other_meaning() {
    for (pair, spelling, line) in [
        (["a=1024/8", "a=24/7"], r#""24/7""#, r#"{"a":"24/7"}"#),
        (["a=12/2/1024", "a=12/2/2026"], r#""12/2/2026""#, r#"{"a":"12/2/2026"}"#),
        (["a=15/n/1024", "a=15/Mar/2026"], r#""15/Mar/2026""#, r#"{"a":"15/Mar/2026"}"#),
        (["a-1=5", "sha-1=5"], r#""sha-1""#, r#"{"sha-1":5}"#),
        (["end-start > 5", "time-taken > 5"], r#""time-taken""#, r#"{"time-taken":6}"#),
        (["a = b* c", "a = web* failed"], r#""web"*"#, r#"{"a":"web1","m":"failed"}"#),
    ] {
        let [calculated, meant] = pair.map(|it| format!("* | where {it}"));
        for query in [&calculated, &calculated.replace("* |", "* | count by a, b, c, n, end, start |")] {
            assert!(parse(query).is_err(), "{query}");
        }
        let error = parse(&meant).expect_err(&meant);
        assert!(error.to_string().contains(&format!("`{spelling}`")), "{error}");
        let mut mended = meant.clone();
        mended.replace_range(error.span, spelling);
        check(&mended, &[line], &[r#"{"a":128}"#]);
        check(pair[1], &[line], &[r#"{"a":128}"#]);
        assert_eq!(parse_saved_rule(&meant), parse(&mended));
    }
    for query in ["| where a=web* c=5", "| where user-agent:curl", "| count by sha-1 | where sha-1=5"] {
        assert_eq!(parse(query).err(), None, "{query}");
    }
}

#[test]
fn a_path_does_not_swallow_the_terms_up_to_the_next_slash() {
    for query in ["path:/admin OR path=/", "/wp-login.php NOT referer=*.example.com/", "/admin path=/"] {
        assert!(parse(query).is_err() && parse_saved_rule(query).is_ok(), "{query}");
    }
    check(r"/user=\w+ action=login/", &["user=ann action=login"], &[]);
    check("/file not found/ /a[ ]OR[ ]b/", &["file not found: a OR b"], &[]);
    check("/failure user=root/i", &["Failure user=root"], &[]);
}
