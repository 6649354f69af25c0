//! From the field names that rules use to those in the records.

use std::collections::{BTreeMap, BTreeSet};

use spoor_query::text::Number;
use spoor_query::{Comparison, Edge, Expr, Leaf, Part, Pattern, Test, UrlPart};
use spoor_records::FieldPath;

use super::split_url::{across, is_dash, regex_across};
use super::windows_layout::Layout;
use super::{account, split_hashes};

/// From a rule's name to every name that it may have in a record, marked with its [`Reach`].
pub type Renames = &'static [(&'static str, &'static [&'static str])];

/// A rule's field, a value that rules give it and records do not, and the query that means the same.
pub type Meanings = &'static [(&'static str, &'static str, &'static str)];

/// How much of a record's field the rule's field is.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Whole,
    /// `name?`: the path of a URL. `name/`: the request. `name*`: any part. `.name`: its extension.
    Url(UrlPart),
    /// `@name`: this field of a process's creator, or the like one of the account that it was made for.
    Account,
    /// `+name`: what `host` holds, and then this.
    AfterHost,
    /// An account's name, with or without what `user.domain` holds.
    AfterDomain,
    /// Of Sysmon's hashes, the digits of this kind.
    Hash(&'static str),
    /// `>name`: its last words.
    End,
    /// `~name`: any of its words.
    Words,
    /// `/name`: what follows its last slash.
    BaseName,
    /// `[name`: an array of what lies between its spaces.
    Arguments,
    /// `?name`: all of it, or the query of a URL whose path is in another field.
    AfterPath,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Naming {
    pub renames: Renames,
    pub meanings: Meanings,
    /// What may stand before each name, with its dot.
    pub parents: &'static [&'static str],
    /// Where Windows events put the renamed field, and whether the channel's may have `UserData`.
    pub layout: Option<(Layout, bool)>,
    pub dash_is_null: bool,
}

impl Naming {
    pub const SAME: Self = Self::renaming(&[]);

    pub const fn renaming(renames: Renames) -> Self {
        Self { renames, meanings: &[], parents: &[""], layout: None, dash_is_null: false }
    }

    fn places(&self, name: &str) -> Vec<(String, Reach)> {
        let renamed = self.renames.iter().find(|(from, _)| from.eq_ignore_ascii_case(name));
        let unmarked = |marked: &&'static str| match marked.split_at(1) {
            (">", name) => (name, Reach::End),
            ("~", name) => (name, Reach::Words),
            ("/", name) => (name, Reach::BaseName),
            ("[", name) => (name, Reach::Arguments),
            ("?", name) => (name, Reach::AfterPath),
            ("+", name) => (name, Reach::AfterHost),
            (".", name) => (name, Reach::Url(UrlPart::Extension)),
            ("@", name) => (name, Reach::Account),
            _ => match marked.split_at(marked.len() - 1) {
                (name, "?") => (name, Reach::Url(UrlPart::Path)),
                (name, "/") => (name, Reach::Url(UrlPart::Request)),
                (name, "*") => (name, Reach::Url(UrlPart::Any)),
                _ => (*marked, Reach::Whole),
            },
        };
        let names = renamed.map_or(vec![(name, Reach::Whole)], |(_, to)| to.iter().map(unmarked).collect());
        let paths = |name: &str| match self.layout {
            Some((layout, has_user_data)) => layout.places(name, has_user_data),
            None => self.parents.iter().map(|parent| format!("{parent}{name}")).collect(),
        };
        let places =
            names.into_iter().flat_map(|(name, reach)| paths(name).into_iter().map(move |it| (it, reach)));
        // Winlogbeat's Sysmon module splits these. Its channel has no `UserData`.
        let is_split = |field| {
            self.layout == Some((Layout::Winlogbeat, false))
                && renamed.is_none()
                && name.eq_ignore_ascii_case(field)
        };
        let user = is_split("User").then(|| ("user.name".to_owned(), Reach::AfterDomain));
        let kinds = split_hashes::places().filter(|_| is_split("Hashes") || is_split("Hash"));
        places.chain(user).chain(kinds.map(|(path, kind)| (path, Reach::Hash(kind)))).collect()
    }

    fn meaning(&self, name: &str, test: &Test) -> Option<Expr> {
        let is_asked = |value: &str| match test {
            Test::Compare(Comparison::Equal, number) => Number::parse(value.as_bytes()) == Some(*number),
            Test::Pattern(pattern) => {
                let parts =
                    pattern.parts.iter().map(|part| if let Part::Literal(text) = part { text } else { "*" });
                parts.collect::<String>().eq_ignore_ascii_case(value)
            }
            _ => false,
        };
        let (.., query) =
            self.meanings.iter().find(|it| it.0.eq_ignore_ascii_case(name) && is_asked(it.1))?;
        let query = spoor_query::parse(query).expect("the built-in queries are valid");
        Some(Names::from(Self { parents: self.parents, ..Self::SAME }).apply(&query.filter))
    }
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

    fn marked_places(&self, name: &str) -> Vec<(FieldPath, Reach)> {
        if let Some(mapped) = self.mapped(name) {
            return vec![(FieldPath::new(mapped.as_str()), Reach::Whole)];
        }
        let mut places = Vec::new();
        for (path, reach) in self.namings.iter().flat_map(|naming| naming.places(name)) {
            let place = (FieldPath::new(path), reach);
            if !places.contains(&place) {
                places.push(place);
            }
        }
        places
    }

    /// The fields of a record that may hold what a rule calls `name`, likeliest first.
    pub fn places(&self, name: &str) -> Vec<FieldPath> {
        self.marked_places(name).into_iter().map(|(path, _)| path).collect()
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

    /// Leaves of one field go together, so that a list of accounts stays a list under one choice of account.
    fn alternatives(&self, name: &str, leaves: &[Expr]) -> Expr {
        let places = self.marked_places(name);
        let tests =
            leaves.iter().filter_map(|it| if let Expr::Leaf(leaf) = it { Some(&leaf.test) } else { None });
        let of_values = Vec::from_iter(tests.clone().filter(|test| reads_a_value(test)));
        let accounts = places.iter().filter(|(_, reach)| *reach == Reach::Account);
        let accounts = accounts.map(|(place, _)| account::any_passes(place, &of_values));
        Expr::any(tests.map(|test| self.leaf(name, &places, test)).chain(accounts))
    }

    fn leaf(&self, name: &str, places: &[(FieldPath, Reach)], test: &Test) -> Expr {
        let places = places.iter().filter(|(_, reach)| *reach != Reach::Account || !reads_a_value(test));
        let leaves = places.map(|&(ref place, reach)| {
            let of_place = |test| Expr::field(place.clone(), test);
            if reach == Reach::Url(UrlPart::Extension) && matches!(test, Test::Exists | Test::Null) {
                let anything = Test::Pattern(Pattern::substring(""));
                let exists = of_place(Test::InUrl(UrlPart::Extension, Box::new(anything)));
                return if *test == Test::Null { exists.negated() } else { exists };
            }
            let others = match test {
                Test::Pattern(pattern) if reach == Reach::Arguments => {
                    Vec::from_iter(arguments(pattern).map(|all| Expr::all(all.into_iter().map(of_place))))
                }
                Test::Pattern(pattern) if reach == Reach::AfterPath => across(pattern, place),
                Test::Regex(regex) if reach == Reach::AfterPath => vec![regex_across(regex, place)],
                Test::Null if self.namings.iter().any(|it| it.dash_is_null) => vec![is_dash(place)],
                _ => Vec::new(),
            };
            Expr::any(self.tests(test, reach).into_iter().map(of_place).chain(others))
        });
        let namings = self.namings.iter().filter(|_| self.mapped(name).is_none());
        let meanings = namings.filter_map(|naming| naming.meaning(name, test));
        if *test == Test::Null { Expr::all(leaves) } else { Expr::any(leaves.chain(meanings)) }
    }

    fn tests(&self, test: &Test, reach: Reach) -> Vec<Test> {
        match test {
            &Test::FieldRef { ref other, relation, case_sensitive } => {
                let others = self.places(other.as_str()).into_iter();
                others.map(|other| Test::FieldRef { other, relation, case_sensitive }).collect()
            }
            Test::Pattern(_) | Test::Regex(_) if let Reach::Url(part) = reach => {
                vec![Test::InUrl(part, Box::new(test.clone()))]
            }
            Test::Pattern(_) | Test::Regex(_) if reach == Reach::AfterDomain => {
                vec![account::after_domain("user.domain", test)]
            }
            Test::Pattern(_) | Test::Regex(_) if reach == Reach::AfterHost => {
                vec![Test::Joined { first: FieldPath::new("host"), mark: None, test: Box::new(test.clone()) }]
            }
            Test::Pattern(pattern) if matches!(reach, Reach::End | Reach::Words) => {
                let loosened = |edge| if edge == Edge::Value { Edge::Word } else { edge };
                let end = if reach == Reach::Words { loosened(pattern.end) } else { pattern.end };
                vec![Test::Pattern(Pattern { start: loosened(pattern.start), end, ..pattern.clone() })]
            }
            Test::Pattern(pattern) if let Reach::Hash(kind) = reach => {
                Vec::from_iter(split_hashes::of_kind(pattern, kind).map(Test::Pattern))
            }
            Test::Pattern(pattern) if reach == Reach::BaseName => {
                let name = pattern.as_literal().and_then(|path| Some(path.rsplit_once('/')?.1));
                let name = name.filter(|name| !name.is_empty());
                let name = name.map(|name| Pattern::literal(Edge::Value, name, pattern.end));
                vec![name.map_or(test.clone(), |name| Test::Pattern(name.with_case(pattern.case_sensitive)))]
            }
            _ => vec![test.clone()],
        }
    }
}

fn reads_a_value(test: &Test) -> bool {
    matches!(test, Test::Pattern(_) | Test::Regex(_) | Test::Compare(..))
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
