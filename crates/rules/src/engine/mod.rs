//! Tests one record against many expressions. A prefilter proposes; the matcher that search uses decides.

mod grams;
mod needs;
mod nibbles;
mod prefilter;

use std::sync::OnceLock;

use prefilter::Prefilter;
pub use prefilter::Scratch;
use spoor_query::{Expr, Matcher};
use spoor_records::Record;

pub struct Engine {
    prefilter: Prefilter,
    members: Vec<Member>,
}

struct Member {
    key: usize,
    expr: Expr,
    /// Most rules never get past the prefilter, so never need one.
    matcher: OnceLock<Matcher>,
}

/// For expressions that were checked when their rule was loaded.
pub fn matcher(expr: &Expr) -> Matcher {
    Matcher::new(expr).expect("only a regular expression can fail to compile, and loading compiles each")
}

impl Engine {
    /// Each expression comes with the key that `matches` reports for it.
    pub fn new(expressions: impl Iterator<Item = (usize, Expr)>) -> Self {
        let members: Vec<_> =
            expressions.map(|(key, expr)| Member { key, expr, matcher: OnceLock::new() }).collect();
        Self { prefilter: Prefilter::new(members.iter().map(|member| &member.expr)), members }
    }

    pub fn matches(&self, record: &Record<'_>, scratch: &mut Scratch, mut found: impl FnMut(usize)) {
        if self.members.is_empty() {
            return;
        }
        for &candidate in self.prefilter.candidates(record, scratch) {
            let member = &self.members[candidate as usize];
            if member.matcher.get_or_init(|| matcher(&member.expr)).matches(record) {
                found(member.key);
            }
        }
    }
}
