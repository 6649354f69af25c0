//! Short queries that would take long to read are refused before that time is spent.

use spoor_query::{Expr, MAX_REGEX_BYTES, Matcher, Test, parse};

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
