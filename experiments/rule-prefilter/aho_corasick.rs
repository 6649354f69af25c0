//! A drop-in for `crates/rules/src/engine/grams.rs` on the `aho-corasick` crate.

/// Where in a value a literal must stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Anchors {
    pub start: bool,
    pub end: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Literal {
    /// In ASCII lower case. Two bytes or more, unless anchored.
    pub bytes: Box<[u8]>,
    pub anchors: Anchors,
}

pub struct Scanner {
    literals: Vec<(Literal, u32)>,
    automaton: aho_corasick::AhoCorasick,
}

impl Scanner {
    pub fn new(literals: Vec<(Literal, u32)>) -> Self {
        let kind = std::env::var_os("DFA").map(|_| aho_corasick::AhoCorasickKind::DFA);
        let patterns = literals.iter().map(|(literal, _)| &literal.bytes);
        let automaton =
            aho_corasick::AhoCorasick::builder().ascii_case_insensitive(true).kind(kind).build(patterns).unwrap();
        Self { literals, automaton }
    }

    pub fn scan(&self, value: &[u8], mut found: impl FnMut(u32)) {
        if self.literals.is_empty() {
            return;
        }
        for hit in self.automaton.find_overlapping_iter(value) {
            let (Literal { anchors, .. }, number) = &self.literals[hit.pattern()];
            if (!anchors.start || hit.start() == 0) && (!anchors.end || hit.end() == value.len()) {
                found(*number);
            }
        }
    }
}
