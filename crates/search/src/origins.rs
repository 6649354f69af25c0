//! A query's conditions on `@source` and `@file`, which the one matcher tests on a line that holds just those names.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use spoor_catalog::Snapshot;
use spoor_query::{Expr, Input, Matcher, Pattern, Test};
use spoor_records::Parser;

#[derive(Serialize, Deserialize)]
pub struct Origins {
    condition: Expr,
    #[serde(skip)]
    matcher: OnceLock<Matcher>,
}

impl Origins {
    /// Those of the conditions that a source's name decides, and those that need a file's too.
    pub fn by_source_and_by_file(conditions: &[Expr]) -> [Self; 2] {
        let (of_files, of_sources): (Vec<_>, Vec<_>) = conditions.iter().cloned().partition(|condition| {
            let mut reads_file = false;
            condition.for_each_leaf(&mut |leaf| reads_file |= leaf.field == Some(Input::FILE_PATH.into()));
            reads_file
        });
        [of_sources, of_files]
            .map(|all| Self { condition: Expr::all(all).or_as_written(), matcher: OnceLock::new() })
    }

    pub fn are_all(&self) -> bool {
        self.condition == Expr::TRUE
    }

    pub fn include(&self, source: &str, file: &str) -> bool {
        if self.are_all() {
            return true;
        }
        let matcher =
            self.matcher.get_or_init(|| Matcher::new(&self.condition).expect("parsing has checked it"));
        let line = serde_json::json!({ Input::SOURCE_PATH: source, Input::FILE_PATH: file });
        matcher.holds(&Parser::default().parse_line(line.to_string().as_bytes()))
    }
}

/// The condition, in which a source passes each test of `@source` that one of its [names](spoor_model::Source::names) passes.
pub fn by_every_name(condition: &Expr, snapshot: &Snapshot) -> Expr {
    match condition {
        Expr::And(terms) => Expr::all(terms.iter().map(|it| by_every_name(it, snapshot))),
        Expr::Or(terms) => Expr::any(terms.iter().map(|it| by_every_name(it, snapshot))),
        Expr::Not(inner) => by_every_name(inner, snapshot).negated(),
        Expr::Leaf(leaf) if leaf.field == Some(Input::SOURCE_PATH.into()) => {
            let test = Origins { condition: condition.clone(), matcher: OnceLock::new() };
            let sources = snapshot.sources().map(|it| &it.source);
            let heirs = sources.filter(|it| it.names().skip(1).any(|name| test.include(name, "")));
            let is_named = |name| Expr::field(Input::SOURCE_PATH.into(), Test::Pattern(Pattern::whole(name)));
            Expr::any([condition.clone()].into_iter().chain(heirs.map(|it| is_named(&it.name))))
        }
        Expr::Leaf(_) => condition.clone(),
    }
}
