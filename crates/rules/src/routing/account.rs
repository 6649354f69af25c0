//! The account of a new process, which Sysmon writes as `DOMAIN\name` and Security's event 4688 in six fields.

use spoor_query::{Expr, Test};
use spoor_records::{FieldPath, Parser};

use super::is;
use crate::engine::matcher;

/// Security can write these under the computer's name, so only the SID tells which it is.
const BUILT_IN: [(&str, &str); 3] = [
    ("S-1-5-18", r"NT AUTHORITY\SYSTEM"),
    ("S-1-5-19", r"NT AUTHORITY\LOCAL SERVICE"),
    ("S-1-5-20", r"NT AUTHORITY\NETWORK SERVICE"),
];
pub const BLANK: &[&str] = &["", "-"];

/// Holds if the SID is that of a built-in account whose name passes one of the tests.
pub fn is_built_in_that_passes(sid: &FieldPath, tests: &[&Test]) -> Expr {
    let of_text = tests.iter().filter(|test| matches!(test, Test::Pattern(_) | Test::Regex(_)));
    let named = matcher(&Expr::any(of_text.map(|&test| Expr::field("user".into(), test.clone()))));
    let is_named = |(_, name): &&(&str, &str)| {
        let line = serde_json::json!({ "user": name }).to_string();
        named.matches(&Parser::default().parse_line(line.as_bytes()))
    };
    is(sid.as_str(), &Vec::from_iter(BUILT_IN.iter().filter(is_named).map(|(sid, _)| *sid)))
}

/// As Sysmon writes it, so that one account is one group whichever log tells of it.
pub fn full_name(name: String, domain: &str, sid: &str) -> String {
    match BUILT_IN.iter().find(|(known, _)| *known == sid) {
        Some((_, built_in)) => (*built_in).to_owned(),
        None if BLANK.contains(&domain) => name,
        None => format!(r"{domain}\{name}"),
    }
}
