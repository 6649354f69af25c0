//! From the field names that rules use to those in the records.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;
use spoor_query::text::Number;
use spoor_query::{Comparison, Edge, Expr, Leaf, Part, Pattern, Readings, Test, UrlPart};
use spoor_records::FieldPath;

use super::mapping::{Mapping, Reach};
use super::split_url::{across, is_dash, regex_across};
use super::windows_layout::Layout;
use super::{account, flattened, paths, split_hashes};

/// From a rule's name to every name that it may have in a record, marked with its [`Reach`]. The first row that fits counts.
///
/// A name that ends in a dot stands for all those under it, and the empty one for all. The rest of the rule's name then
/// follows each of the row's.
pub type Renames = &'static [(&'static str, &'static [&'static str])];

/// A rule's field, a value that rules give it and records do not, and the query that means the same.
pub type Meanings = &'static [(&'static str, &'static str, &'static str)];

/// Stands for a rule's `null` among [`Meanings`].
pub const NULL: &str = "\0";

#[derive(Clone, Copy, PartialEq)]
pub struct Naming {
    pub renames: Renames,
    pub meanings: Meanings,
    /// What may stand before each name, with its dot.
    pub parents: &'static [&'static str],
    /// Where Windows events put the renamed field, and whether the channel's may have `UserData`.
    pub layout: Option<(Layout, bool)>,
    pub dash_is_null: bool,
    /// The names are a table's columns, with underscores for other marks: `cs(User-Agent)` is `cs_User_Agent`.
    pub has_underscores: bool,
}

impl Naming {
    pub const SAME: Self = Self::renaming(&[]);

    pub const fn renaming(renames: Renames) -> Self {
        Self {
            renames,
            meanings: &[],
            parents: &[""],
            layout: None,
            dash_is_null: false,
            has_underscores: false,
        }
    }

    fn mappings(&self, name: &str) -> Vec<Mapping> {
        let renamed = self.renames.iter().find_map(|(from, to)| Some((rest_of(name, from)?, to)));
        let names = match renamed {
            Some((rest, to)) => to.iter().flat_map(|marked| followed_by(marked, rest)).collect(),
            None => vec![(name.to_owned(), Reach::Whole)],
        };
        let mut mappings = Vec::new();
        for (name, reach) in names {
            let name =
                if self.has_underscores { name.replace(['-', '('], "_").replace(')', "") } else { name };
            let paths = match self.layout {
                Some((layout, has_user_data)) => layout.places(&name, has_user_data),
                None => self.parents.iter().map(|parent| format!("{parent}{name}")).collect(),
            };
            for path in paths {
                match reach {
                    Reach::Account => mappings.extend(Mapping::of_account(&path)),
                    _ => mappings.push(Mapping::new(path, reach)),
                }
            }
        }
        // Winlogbeat's Sysmon module splits these. Its channel has no `UserData`.
        if self.layout == Some((Layout::Winlogbeat, false)) && renamed.is_none() {
            match &*name.to_ascii_lowercase() {
                "user" => mappings.push(Mapping::new("user.name", Reach::AfterDomain)),
                "hashes" | "hash" => mappings.extend(split_hashes::mappings()),
                _ => {}
            }
        }
        mappings
    }

    fn meaning(&self, name: &str, test: &Test) -> Option<Expr> {
        let is_asked = |value: &str| match test {
            Test::Compare(Comparison::Equal, number) => Number::parse(value.as_bytes()) == Some(*number),
            Test::Pattern(pattern) => {
                let parts =
                    pattern.parts.iter().map(|part| if let Part::Literal(text) = part { text } else { "*" });
                parts.collect::<String>().eq_ignore_ascii_case(value)
            }
            Test::Null => value == NULL,
            _ => false,
        };
        let (.., query) =
            self.meanings.iter().find(|it| it.0.eq_ignore_ascii_case(name) && is_asked(it.1))?;
        let query = spoor_query::parse(query).expect("the built-in queries are valid");
        Some(Names::from(Self { parents: self.parents, ..Self::SAME }).apply(&query.filter))
    }
}

/// What a rule's name has beyond that of a row of [`Renames`], if the row fits it.
fn rest_of<'a>(name: &'a str, row: &str) -> Option<&'a str> {
    let (start, rest) = name.split_at_checked(row.len())?;
    let is_parent = row.is_empty() || row.ends_with('.');
    (start.eq_ignore_ascii_case(row) && (is_parent || rest.is_empty())).then_some(rest)
}

fn followed_by(marked: &'static str, rest: &str) -> Vec<(String, Reach)> {
    let (name, reach) = Reach::unmark(marked);
    if reach != Reach::Items || rest.is_empty() {
        return vec![(format!("{name}{rest}"), reach)];
    }
    let in_lists = flattened::through_lists(rest).map(|rest| (format!("{name}{rest}"), Reach::Items));
    let whole = format!("{name}{rest}");
    let in_deep_lists = flattened::through_deep_lists(&whole).map(|it| (it, Reach::Items));
    [(whole.clone(), Reach::Whole)].into_iter().chain(in_lists).chain(in_deep_lists).collect()
}

#[derive(Clone, PartialEq)]
pub struct Names {
    namings: Vec<Naming>,
    /// The user's, which overrides the rest.
    field_map: BTreeMap<String, String>,
}

impl From<Naming> for Names {
    fn from(naming: Naming) -> Self {
        Self { namings: vec![naming], field_map: BTreeMap::new() }
    }
}

impl Names {
    /// Looks for a field under its own name and wherever any of these would.
    pub fn union<'a>(all: impl Iterator<Item = &'a Self>) -> Self {
        let mut union = Self::from(Naming::SAME);
        union.namings.extend(all.flat_map(|names| &names.namings));
        union
    }

    pub fn with_map(&self, field_map: &BTreeMap<String, String>) -> Self {
        Self { namings: self.namings.clone(), field_map: field_map.clone() }
    }

    /// Without the part of the user's map that [`Self::apply`] does not read for these.
    pub fn bearing_on<'a>(&self, exprs: impl Iterator<Item = &'a Expr>) -> Self {
        let mut used = BTreeSet::new();
        for expr in exprs.filter(|_| !self.field_map.is_empty()) {
            expr.for_each_leaf(&mut |Leaf { field, test }| {
                let other = if let Test::FieldRef { other, .. } = test { Some(other) } else { None };
                used.extend(field.iter().chain(other).map(FieldPath::as_str));
            });
        }
        let mapped = |name: &str| Some((name.to_owned(), self.mapped(name)?.clone()));
        self.with_map(&used.into_iter().filter_map(mapped).collect())
    }

    fn mapped(&self, name: &str) -> Option<&String> {
        self.field_map.iter().find(|(from, _)| from.eq_ignore_ascii_case(name)).map(|(_, to)| to)
    }

    /// Likeliest first.
    fn mappings(&self, name: &str) -> Vec<Mapping> {
        if let Some(mapped) = self.mapped(name) {
            return vec![Mapping::new(mapped.as_str(), Reach::Whole)];
        }
        let mut mappings = Vec::new();
        for mapping in self.namings.iter().flat_map(|naming| naming.mappings(name)) {
            if !mappings.contains(&mapping) {
                mappings.push(mapping);
            }
        }
        mappings
    }

    /// The fields of a record that [`Self::read`] may ask for.
    pub fn fields(&self, name: &str) -> Vec<FieldPath> {
        self.mappings(name).iter().flat_map(Mapping::fields).collect()
    }

    /// What counting rules read of a field. `value` gives what [`spoor_query::exact_field`] does, so that live
    /// detection and a backtest, which has only search results, cannot differ.
    pub fn read(&self, name: &str, value: impl Fn(&FieldPath) -> Value) -> Readings<Vec<String>> {
        let mappings = self.mappings(name);
        Readings::of(value, |value| {
            mappings.iter().find_map(|mapping| mapping.read(value)).unwrap_or_default()
        })
    }

    pub fn apply(&self, expr: &Expr) -> Expr {
        match expr {
            Expr::And(terms) => Expr::all(terms.iter().map(|term| self.apply(term))),
            Expr::Or(terms) => {
                let of_one_field = |a: &Expr, b: &Expr| matches!((a, b), (Expr::Leaf(a), Expr::Leaf(b)) if a.field.is_some() && a.field == b.field);
                Expr::any(terms.chunk_by(of_one_field).map(|run| match run {
                    [Expr::Leaf(Leaf { field: Some(name), .. }), ..] => self.alternatives(name.as_str(), run),
                    _ => self.apply(&run[0]),
                }))
            }
            Expr::Not(inner) => self.apply(inner).negated(),
            Expr::Leaf(Leaf { field: None, .. }) => expr.clone(),
            Expr::Leaf(Leaf { field: Some(name), .. }) => {
                self.alternatives(name.as_str(), std::slice::from_ref(expr))
            }
        }
    }

    /// Leaves of one field go together, so that a list stays a list under a mapping's guards.
    fn alternatives(&self, name: &str, leaves: &[Expr]) -> Expr {
        let mappings = self.mappings(name);
        let all =
            leaves.iter().filter_map(|it| if let Expr::Leaf(leaf) = it { Some(&leaf.test) } else { None });
        let (nulls, tests): (Vec<_>, Vec<_>) = all.partition(|test| **test == Test::Null);
        let passes = mappings.iter().map(|mapping| {
            let by_sid = mapping.sid().map(|sid| account::is_built_in_that_passes(&sid, &tests));
            mapping.guarding(Expr::any(tests.iter().map(|test| self.leaf(mapping, test)).chain(by_sid)))
        });
        let is_null =
            nulls.first().map(|null| Expr::all(mappings.iter().map(|it| it.implying(self.leaf(it, null)))));
        let namings = self.namings.iter().filter(|_| self.mapped(name).is_none());
        let meanings = namings
            .flat_map(|naming| tests.iter().chain(&nulls).filter_map(|test| naming.meaning(name, test)));
        Expr::any(passes.chain(is_null).chain(meanings))
    }

    /// Without the mapping's guards.
    fn leaf(&self, mapping: &Mapping, test: &Test) -> Expr {
        let Mapping { path, reach, .. } = mapping;
        let of_path = |test| Expr::field(path.clone(), test);
        let others = match (test, *reach) {
            (&Test::FieldRef { ref other, relation, case_sensitive }, _) => {
                return Expr::any(self.mappings(other.as_str()).iter().map(|it| {
                    it.guarding(of_path(Test::FieldRef { other: it.path.clone(), relation, case_sensitive }))
                }));
            }
            (Test::Exists | Test::Null, Reach::Url(UrlPart::Extension)) => {
                let anything = Test::Pattern(Pattern::substring(""));
                let exists = of_path(Test::InUrl(UrlPart::Extension, Box::new(anything)));
                return if *test == Test::Null { exists.negated() } else { exists };
            }
            (Test::Pattern(pattern), Reach::Arguments) => {
                Vec::from_iter(arguments(pattern).map(|all| Expr::all(all.into_iter().map(of_path))))
            }
            (Test::Pattern(pattern), Reach::AfterPath(before)) => across(pattern, before, path),
            (Test::Regex(regex), Reach::AfterPath(before)) => vec![regex_across(regex, before, path)],
            (Test::Null, _) if self.namings.iter().any(|it| it.dash_is_null) => vec![is_dash(path)],
            _ => Vec::new(),
        };
        Expr::any(tests(test, mapping).into_iter().map(of_path).chain(others))
    }
}

/// What the mapping's field must pass one of, for the rule's field to pass this test.
fn tests(test: &Test, mapping: &Mapping) -> Vec<Test> {
    let after = |first, mark| vec![Test::Joined { first, mark, test: Box::new(test.clone()) }];
    match (test, mapping.reach) {
        (Test::Pattern(_) | Test::Regex(_), Reach::Url(part)) => {
            vec![Test::InUrl(part, Box::new(test.clone()))]
        }
        (Test::Pattern(_) | Test::Regex(_), Reach::Milliseconds) => {
            vec![test.clone(), Test::AsTime(test.clone().into())]
        }
        (Test::Pattern(_) | Test::Regex(_), Reach::AfterHost) => after("host".into(), None),
        (Test::Pattern(_) | Test::Regex(_), _) if let Some(domain) = mapping.domain() => {
            after(domain, Some(b'\\'))
        }
        (Test::Pattern(pattern), reach @ (Reach::End | Reach::Words)) => {
            let loosened = |edge| if edge == Edge::Value { Edge::Word } else { edge };
            let end = if reach == Reach::Words { loosened(pattern.end) } else { pattern.end };
            vec![Test::Pattern(Pattern { start: loosened(pattern.start), end, ..pattern.clone() })]
        }
        (Test::Pattern(pattern), Reach::Hash(kind)) => {
            Vec::from_iter(split_hashes::of_kind(pattern, kind).map(Test::Pattern))
        }
        (_, Reach::Items) => flattened::of_any_item(test),
        (Test::Pattern(pattern), Reach::Rooted) if pattern.end == Edge::Value => {
            let parts = pattern.parts.iter().cloned().chain([Part::Literal(".".into())]);
            let rooted = Pattern::new(pattern.start, parts, pattern.end).with_case(pattern.case_sensitive);
            vec![test.clone(), Test::Pattern(rooted)]
        }
        (Test::Pattern(pattern), Reach::BaseName) => vec![Test::Pattern(paths::base_name(pattern))],
        (Test::Pattern(pattern), Reach::OnVolume) => {
            paths::on_volumes(pattern).into_iter().map(Test::Pattern).chain([test.clone()]).collect()
        }
        _ => vec![test.clone()],
    }
}

/// What a command line's arguments must each pass, in any order, if the pattern can span several.
fn arguments(pattern: &Pattern) -> Option<Vec<Test>> {
    let mut pieces = vec![(pattern.start, Vec::new(), pattern.end)];
    for part in &pattern.parts {
        let (edge, between) = match part {
            Part::Literal(text) => (
                Edge::Value,
                text.split(' ').map(|word| (!word.is_empty()).then(|| Part::Literal(word.into()))).collect(),
            ),
            Part::AnyRun => (Edge::Open, vec![None, None]),
            other => (Edge::Value, vec![Some(other.clone())]),
        };
        for (at, part) in between.into_iter().enumerate() {
            if at > 0 {
                pieces.last_mut()?.2 = edge;
                pieces.push((edge, Vec::new(), pattern.end));
            }
            pieces.last_mut()?.1.extend(part);
        }
    }
    let is_split = pieces.len() > 1;
    let tests = pieces.into_iter().filter(|(_, parts, _)| !parts.is_empty()).map(|(start, parts, end)| {
        Test::Pattern(Pattern::new(start, parts, end).with_case(pattern.case_sensitive))
    });
    is_split.then(|| tests.collect())
}
