//! Names of sources in which `*` stands for any text.
//!
//! Rights stay patterns until they meet the snapshot that a request reads. Turned into names any earlier, they would
//! leave out, in silence, a source that another node has just added.

use std::collections::BTreeSet;

/// Whether rights to these names and patterns cover the source. One that starts with `_` must be named.
pub fn rights_cover(rights: &BTreeSet<String>, source: &str) -> bool {
    rights.contains(source)
        || (!source.starts_with('_') && rights.iter().any(|pattern| fits(pattern, source)))
}

/// Whether the name is the pattern, with any text in place of each `*`.
pub fn fits(pattern: &str, name: &str) -> bool {
    let Some((start, rest)) = pattern.split_once('*') else { return pattern == name };
    let (middle, end) = rest.rsplit_once('*').unwrap_or(("", rest));
    let Some(between) = name.strip_prefix(start).and_then(|it| it.strip_suffix(end)) else { return false };
    middle.split('*').try_fold(between, |rest, piece| Some(rest.split_once(piece)?.1)).is_some()
}

#[test]
fn a_star_stands_for_any_text() {
    assert!(["aws-elb", "*", "aws-*", "*elb", "a*-*b", "aws-elb**"].iter().all(|it| fits(it, "aws-elb")));
    assert!(!["aws", "*aws", "aws-e*elb", "*e*s*"].iter().any(|it| fits(it, "aws-elb")));
}

#[test]
fn no_pattern_covers_the_audit_log() {
    let covers = |right: &str, source| rights_cover(&[right.to_owned()].into(), source);
    assert!(covers("*", "web") && covers("_audit", "_audit"));
    assert!(!covers("*", "_audit") && !covers("_a*", "_audit"));
}
