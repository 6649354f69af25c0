//! A field of a document that was flattened into a map of strings, as Security Lake's `unmapped` is.
//!
//! `{"rules":[{"port":22},{"port":80}]}` becomes `"rules[].port": "22,80"`. A rule says `rules.port`, and not which of
//! those is a list, so every spelling is tried.

use regex_syntax::ast::{self, AssertionKind, Ast};
use spoor_query::{Comparison, Edge, Part, Pattern, Test};
use spoor_records::FieldPath;

use super::number_regex;

/// The keys that the path has if it leads through any lists.
pub fn through_lists(path: &str) -> impl Iterator<Item = String> {
    let names = Vec::from_iter(path.split('.'));
    (1..1u32 << names.len().min(FieldPath::LISTS_TRIED)).map(move |lists| {
        let spelt =
            |(name, at)| format!("{name}{}", if lists.unbounded_shr(at) & 1 == 1 { "[]" } else { "" });
        Vec::from_iter(names.iter().zip(0..).map(spelt)).join(".")
    })
}

/// The fields that stand for a whole path in `unmapped`, if it has lists further in than [`through_lists`] tries.
pub fn through_deep_lists(path: &str) -> impl Iterator<Item = String> {
    let is_deep = path.matches('.').count() > FieldPath::LISTS_TRIED;
    let plain = path
        .match_indices('.')
        .nth(1)
        .filter(|_| is_deep)
        .map(|(at, _)| format!("{}[]{}", &path[..at], &path[at..]));
    plain.into_iter().flat_map(|it| [format!("{it}[]"), it])
}

/// What values that are joined by commas must pass one of, for one of them to pass the test.
pub fn of_any_item(test: &Test) -> Vec<Test> {
    let pattern = match test {
        Test::Pattern(pattern) => pattern.clone(),
        Test::Compare(Comparison::Equal, number) => Pattern::whole(&number.to_string()),
        &Test::Compare(comparison, number) => {
            return [test.clone()]
                .into_iter()
                .chain(number_regex::of_item(comparison, number).map(Test::Regex))
                .collect();
        }
        &Test::Network { network, .. } => return vec![Test::Network { network, whole: false }],
        Test::Regex(regex) => return vec![Test::Regex(anchored_at_commas(regex))],
        _ => return vec![test.clone()],
    };
    let side = |edge, is_at_comma| match is_at_comma {
        false => Some((edge, None)),
        true => (edge == Edge::Value).then(|| (Edge::Open, Some(Part::Literal(",".into())))),
    };
    let inner = [(false, true), (true, false), (true, true)].into_iter().filter_map(|(starts, ends)| {
        let ((start, before), (end, after)) = side(pattern.start, starts).zip(side(pattern.end, ends))?;
        let parts = before.into_iter().chain(pattern.parts.iter().cloned()).chain(after);
        Some(Test::Pattern(Pattern::new(start, parts, end).with_case(pattern.case_sensitive)))
    });
    inner.chain([test.clone()]).collect()
}

/// The expression, with a comma as good as the text's start or end.
fn anchored_at_commas(regex: &str) -> String {
    struct Anchors(Vec<ast::Span>);
    impl ast::Visitor for Anchors {
        type Output = Vec<ast::Span>;
        type Err = ();

        fn finish(self) -> Result<Self::Output, ()> {
            Ok(self.0)
        }

        fn visit_pre(&mut self, node: &Ast) -> Result<(), ()> {
            use AssertionKind::{EndLine, EndText, StartLine, StartText};
            if let Ast::Assertion(it) = node
                && matches!(it.kind, StartLine | EndLine | StartText | EndText)
            {
                self.0.push(it.span);
            }
            Ok(())
        }
    }
    let tree = ast::parse::Parser::new().parse(regex).ok();
    let anchors = tree.and_then(|tree| ast::visit(&tree, Anchors(Vec::new())).ok()).unwrap_or_default();
    let mut widened = regex.to_owned();
    for anchor in anchors.iter().rev() {
        widened.insert_str(anchor.end.offset, "|,)");
        widened.insert_str(anchor.start.offset, "(?:");
    }
    widened
}
