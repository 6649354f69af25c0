//! The account of a new process, which Sysmon writes as `DOMAIN\name` and Security's event 4688 in six fields.

use spoor_query::{Edge, Expr, Part, Pattern, Test};
use spoor_records::{FieldPath, Parser};

use super::is;
use crate::engine::matcher;

/// Security can write these under the computer's name, so only the SID tells which it is.
const BUILT_IN: [(&str, &str); 3] =
    [("S-1-5-18", "SYSTEM"), ("S-1-5-19", "LOCAL SERVICE"), ("S-1-5-20", "NETWORK SERVICE")];

/// Whether the process's own value passes one of the tests. That is the creator's, in `subject`, unless a target is named.
pub fn any_passes(subject: &FieldPath, tests: &[&Test]) -> Expr {
    let (section, name) = subject.as_str().rsplit_once("Subject").expect("it is one of the creator's fields");
    let any = |field: &str, wrap: &dyn Fn(&Test) -> Test| {
        Expr::any(tests.iter().map(|test| Expr::field(FieldPath::new(field), wrap(test))))
    };
    let passes = |whose: &str| {
        let field = |name: &str| format!("{section}{whose}{name}");
        if name != "UserName" {
            return any(&field(name), &Test::clone);
        }
        let after_domain = |test: &Test| after_domain(&field("DomainName"), test);
        let named = matcher(&any("user", &Test::clone));
        let is_named = |(_, name): &&(&str, &str)| {
            let line = format!(r#"{{"user":"NT AUTHORITY\\{name}"}}"#);
            named.matches(&Parser::default().parse_line(line.as_bytes()))
        };
        let sids = Vec::from_iter(BUILT_IN.iter().filter(is_named).map(|(sid, _)| *sid));
        Expr::any([any(&field(name), &after_domain), is(&field("UserSid"), &sids)])
    };
    let target = format!("{section}TargetUserName");
    let is_not_empty = Test::Pattern(Pattern::new(Edge::Value, [Part::AnyChar], Edge::Open));
    let has_target = Expr::all([
        Expr::field(FieldPath::new(target.as_str()), is_not_empty),
        is(&target, &["-"]).negated(),
    ]);
    Expr::any([
        Expr::all([has_target.clone(), passes("Target")]),
        Expr::all([has_target.negated(), passes("Subject")]),
    ])
}

pub fn after_domain(domain: &str, test: &Test) -> Test {
    Test::Joined { first: FieldPath::new(domain), mark: Some(b'\\'), test: Box::new(test.clone()) }
}
