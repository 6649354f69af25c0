//! Mistakes get a place and a fix, and no input gets anything worse than an error.

use rand::SeedableRng;
use rand::rngs::StdRng;
use spoor_query::{MAX_NESTING, MAX_QUERY_BYTES, Partial, Query, Scan, parse};

use crate::fixture::joined;

#[test]
fn errors_point_at_the_place_and_suggest_the_fix() {
    for (query, place, advice) in [
        ("a b OR c", "a b OR c", "`(a AND b) OR c` or `a AND (b OR c)`"),
        ("x (a OR b AND NOT c)", "a OR b AND NOT c", "`a OR (b AND NOT c)` or `(a OR b) AND NOT c`"),
        ("file not found", "not", "`\"file not found\"` for the phrase, or `file NOT found`"),
        ("status=404 Not Found", "Not", "`\"Not Found\"`"),
        ("a || b", "||", "`OR`"),
        ("OR a", "OR", "\"OR\""),
        ("a AND", "", "missing"),
        ("(a b", "(", "never closed"),
        ("a)", ")", "closes nothing"),
        (r#"f="a\"b""#, "\"", "backslash"),
        ("'two words'", "'two", "double quotes"),
        ("a OR evil\u{200b}.com", "evil\u{200b}.com", "`evil.com`"),
        ("\u{feff}user=ann", "\u{feff}user=ann", "invisible"),
        ("user=”ann”", "”ann”", "double quotes"),
        ("Image|endswith: x", "endswith:", "`f=*x`"),
        ("evil[.]com", "evil[.]com", "`evil.com`"),
        ("hxxps://evil.com/a", "hxxps://evil.com/a", "`https://evil.com/a`"),
        ("10.0.0.0/33", "10.0.0.0/33", "/32"),
        ("status:>500", ">500", "`status>500`"),
        ("n:[1 TO 5]", "[1", "`n>=1 n<=5`"),
        ("n>abc", "abc", "numbers"),
        ("error: disk", "error:", "\"error:\""),
        ("aGVsbG8= x", "aGVsbG8=", "\"aGVsbG8=\""),
        ("f=(a OR b)", "f=", "f in (a, b)"),
        ("f in (a b)", "b", "quotes"),
        ("f=/a.*b/", "/a.*b/", "f:/^(?:a.*b)$/"),
        ("/a(b/", "/a(b/", "unclosed group"),
        ("/re+gex", "/re+gex", "never closed"),
        ("domain(http://a.com)", "http://a.com", "no scheme"),
        ("@time>5", "@time>", "--from"),
        ("@file=field(a)", "@file", "AND"),
        ("a OR @source=web", "@source", "AND"),
        ("a | b", "b", "a OR b"),
        ("a | table f", "table", "fields"),
        ("| count f", "f", "by"),
        ("| histogram 1y", "1y", "5m"),
        ("| stats mode(f)", "mode", "avg(f)"),
        ("| count by f | where g>1", "where g>1", "f, count"),
        ("| count by count", "count by count", "as"),
        ("| limit 5 | count", "count", "to the end"),
    ] {
        let error = parse(query).expect_err(query);
        assert_eq!(&query[error.span.clone()], place, "{query}");
        assert!(error.to_string().contains(advice), "{query}: {error}");
    }
    let query = "é AND n>abc";
    assert!(parse(query).unwrap_err().render(query).contains("\n  é AND n>abc\n          ^^^\n"));
}

#[test]
fn limits_are_stated_and_held() {
    let nested = |depth| format!("{}a{}", "(".repeat(depth), ")".repeat(depth));
    assert!(parse(&nested(MAX_NESTING)).is_ok());
    assert!(parse(&vec!["f=value"; 20_000].join(" OR ")).is_ok());
    for (query, reason) in [
        (nested(100_000), "nest 64"),
        ("not ".repeat(50_000) + "a", "nest 64"),
        ("a".repeat(MAX_QUERY_BYTES + 1), "limit is 262144"),
        ("/a/ ".repeat(101), "100 regular"),
        (r"/(\w{100}){100}/".to_owned(), "size limit"),
        ("| limit 1 ".repeat(66), "64 stages"),
        (
            format!("| count by {}", (0..65).map(|it| format!("f{it}")).collect::<Vec<_>>().join(",")),
            "64 items",
        ),
    ] {
        let error = parse(&query).unwrap_err();
        assert!(error.message.contains(reason), "{error}");
    }
}

#[test]
fn the_reading_is_shown_in_full() {
    let shown = |query| parse(query).unwrap().to_string();
    assert_eq!(shown("a not (b or 2001:DB8:0::1) f=x*"), r#""a" AND NOT ("b" OR 2001:db8::1) AND f="x"*"#);
    assert_eq!(shown("| top 3 user"), "* | stats count by user | sort -count | limit 3");
}

#[test]
fn any_text_is_a_query_that_reads_back_or_an_error_that_renders() {
    const TOKENS: &str = r#"a b f é İ 1 5 0.5 - . , ( ) ( ) " " "" * / / \ [ ] : :: = != > <= | | ? ' @time 10.1.2.3 /8 fe80 dead domain( field(f) field( text("*") text( sum(f) 1h null ^ $ +"#;
    const WORDS: [&str; 18] = [
        " ",
        " ",
        " ",
        " ",
        " AND ",
        " or ",
        " NOT ",
        " in (",
        " by ",
        " as ",
        "| count",
        "| top ",
        "| stats ",
        "| where ",
        "| sort ",
        "| limit ",
        "| fields ",
        "| histogram ",
    ];
    let tokens: Vec<&str> = TOKENS.split(' ').chain(WORDS).collect();
    let rounds = std::env::var("SPOOR_FUZZ_ROUNDS").map_or(200_000, |rounds| rounds.parse().unwrap());
    let (mut random, mut accepted) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..rounds {
        let text = joined(&mut random, &tokens, 9);
        match parse(&text) {
            Err(error) => {
                assert!(text.get(error.span.clone()).is_some() && error.render(&text).contains('^'), "{text}")
            }
            Ok(query) => {
                accepted += 1;
                assert!(spoor_query::hints(&text).iter().all(|hint| hint.ends_with('.')), "{text}");
                Scan::new(&query.filter, Some(&query.pipeline)).unwrap();
                Partial::new(&query.pipeline).map(|partial| partial.finish().unwrap().count());
                assert_eq!(
                    postcard::from_bytes::<Query>(&postcard::to_stdvec(&query).unwrap()).unwrap(),
                    query
                );
                let shown = query.to_string();
                assert_eq!(parse(&shown).map(|again| again.to_string()).as_ref(), Ok(&shown), "from {text}");
            }
        }
    }
    assert!(accepted > rounds / 10);
}
