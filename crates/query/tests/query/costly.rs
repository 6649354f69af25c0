//! Short queries that would take long to read are refused before that time is spent.

use std::net::Ipv4Addr;

use spoor_query::{
    Expr, IndicatorList, IndicatorMatcher, MAX_REGEX_BYTES, Matcher, SweepBuffers, Test, parse,
};
use spoor_records::Parser;

#[test]
fn classes_that_take_long_to_prepare_are_refused() {
    let scattered: String = (0..30_000).filter_map(|n| char::from_u32(0x2_0000 + 2 * n)).collect();
    for regex in [
        format!("(?i){}", r"[\x00-\x{10ffff}]{0}".repeat(200)),
        format!("(?i:{})", r"\p{Any}{0}".repeat(200)),
        format!("(?i){}", r"[a\W]{0}".repeat(200)),
        r"\w{0}".repeat(20_000),
        format!("[{scattered}]"),
    ] {
        let refusal = parse(&format!("/{regex}/")).map(drop).unwrap_err();
        assert!(refusal.message.contains("32 MiB"), "{refusal}");
        // As a rule holds it.
        let filter = Expr::anywhere(Test::Regex(regex));
        assert!(filter.regex_bytes() > MAX_REGEX_BYTES && Matcher::new(&filter).is_err());
    }
    let usual = r#"/[\s\S]*[\w.-]+@[^"]\p{L}\d/i"#;
    assert!(parse(&[usual; 20].join(" OR ")).is_ok());
}

#[test]
fn terms_that_each_look_to_the_end_of_the_query_are_refused() {
    for term in ["f=/[ ", "/[a/b "] {
        assert!(parse(&term.repeat(20)).is_ok());
        assert!(parse(&term.repeat(5000)).is_err());
    }
}

#[test]
fn a_line_of_very_many_listed_urls_does_not_try_each_host_with_each_path() {
    let urls = Vec::from_iter((0..60_000).map(|at| format!("http://d{at}x.example/a/{at}y")));
    let line = serde_json::json!({ "blocked": urls }).to_string();
    let matcher = IndicatorMatcher::new(&IndicatorList::from_items(urls).unwrap().indicators);
    let found =
        matcher.find(&Parser::default().parse_line(line.as_bytes()), &mut SweepBuffers::default()).len();
    assert_eq!((found, matcher.hosts_compiled()), (60_000, 0));
}

#[test]
fn a_long_line_is_not_gone_through_again_for_each_listed_address_in_it() {
    let addresses = Vec::from_iter((0..100_000).map(|at| Ipv4Addr::from(0x6440_0000 + at).to_string()));
    let line = addresses.join(&" and then ".repeat(20));
    let matcher = IndicatorMatcher::new(&IndicatorList::from_items(addresses).unwrap().indicators);
    let found =
        matcher.find(&Parser::default().parse_line(line.as_bytes()), &mut SweepBuffers::default()).len();
    assert_eq!(found, 100_000);
}
