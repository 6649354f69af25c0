//! Regular expressions that PCRE and Rust's `regex` read differently.

use serde_json::json;
use spoor_rules::Rule;

use crate::{matched_ids, refusal, rule_set, source};

fn rule(pattern: &str) -> String {
    format!("id: r\ndetection: {{s: {{f|re: {}}}, condition: s}}", json!(pattern))
}

#[test]
fn a_pattern_means_what_it_does_in_pcre() {
    for (pattern, matching, other) in [
        (r"\<b\>", "<b>", "a b c"),
        (r"^[a&&b]$", "&", "c"),
        (r"^[a~~b]$", "~", "c"),
        (r"^[+--]$", ",", "a"),
        (r"^[[a]]$", "[]", "a"),
        (r"^[\Qa\E-c]$", "b", "-"),
        (r"(?i)^\w$", "K", "\u{212a}"),
        (r"^[]a]$", "]", "b"),
        (r"^[\w-.]+$", "a-.", "a/"),
        (r"^[a-c-e]$", "-", "d"),
        (r"^[^\W\d]$", "a", "1"),
        (r"^[[:upper:]]$", "A", ":"),
        (r"^[\b]$", "\u{8}", "b"),
        (r"${jndi|\${a}", "${a}", "$a"),
        (r"^a{,}$", "a{,}", "aa"),
        (r"(?i)^[\w-]$", "K", "\u{212a}"),
        (r"(?i)^[^\dk]$", "s", "\u{212a}"),
        (r"(?i)^[^[:upper:]]$", "\u{17f}", "s"),
        (r"a($|;)\s*", "a\n", "a "),
        (r"a($|;)\s+b", "a; b", "a\n"),
        (r"^\R\R", "\r\r", "\r\n"),
        (r"a\Bb", "ab", "a b"),
        (r"\.exe$", "a.exe\n", "a.exe\nb"),
        (r"(?m:a$)|b$", "a\nc", "b\nc"),
        (r"a\Z", "a\n", "a\n\n"),
        (r"^\d\w$", "1a", "٣é"),
        (r"\bevil", "éevil", "devil"),
        (r"a\vb", "a\nb", "a b"),
        (r"a\hb\R", "a\tb\r\n", "a\nb\n"),
        (r"\Qa.b\E+", "a.bb", "axb"),
        (r"\e\011\x9\cA", "\u{1b}\t\t\u{1}", "e"),
        (r"(?x) a [ ] b # c", "a b", "ab"),
        (r"(?<n>a)(?#b)(?'m'c)(?i)D", "acd", "abcd"),
    ] {
        let set = rule_set(&rule(pattern));
        let finds = |value| !matched_ids(&set, &source("s"), &json!({ "f": value }).to_string()).is_empty();
        assert_eq!((finds(matching), finds(other)), (true, false), "{pattern}");
    }
}

#[test]
fn what_cannot_be_translated_is_refused_unless_it_was_saved() {
    for pattern in [
        r"a++b",
        r"a{2}+",
        r"a*(?#)+",
        r"a(?R)b",
        r"[[:<:]]a",
        r"(?=a)",
        r"(?>a)",
        r"(a)\1",
        r"a\Kb",
        r"a$\n",
        r"a\Z\s",
        r"a$(?i)\n",
        r"(a$|b)[^c]",
        r"a$\B",
        r"a$\z",
        r"a{,2}",
        r"a{1, 2}",
        r"a*\B",
        r"(?i)\p{Lu}",
        r"(?m)^$",
    ] {
        assert!(refusal(&rule(pattern)).contains("f|re"), "{pattern}");
    }
    assert!(refusal(&rule("^$").replace("f|re", "f|re|m")).contains("f|re"));
    for (pattern, value) in [("a++b", "aab"), (r"^a{,2}\<$", "aa<"), (r"\Qa.\E$\z", "a.")] {
        let set = spoor_rules::RuleSet::compile([Rule::restore(&rule(pattern), 1).unwrap()]);
        assert_eq!(matched_ids(&set, &source("s"), &json!({ "f": value }).to_string()), ["r"], "{pattern}");
    }
}
