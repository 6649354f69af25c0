//! From the field names that rules use to those in the records.

use std::collections::BTreeMap;

use spoor_query::{Edge, Expr, Leaf, Part, Pattern, Test};
use spoor_records::FieldPath;

use super::windows::Layout;

/// From a rule's name to every name that it may have in a record. A name that ends in `?` stands for
/// that field up to its first question mark, as the path of a URL does.
pub type Renames = &'static [(&'static str, &'static [&'static str])];

#[derive(Clone, Copy, PartialEq)]
pub struct Naming {
    pub renames: Renames,
    /// Where Windows events put the renamed field, with the names of the channel's `UserData` elements.
    pub layout: Option<(Layout, &'static [&'static str])>,
}

impl Naming {
    pub const SAME: Self = Self::renaming(&[]);

    pub const fn renaming(renames: Renames) -> Self {
        Self { renames, layout: None }
    }

    fn places(&self, name: &str, found: &mut Vec<String>) {
        let renamed = self.renames.iter().find(|(from, _)| from.eq_ignore_ascii_case(name));
        for name in renamed.map_or(&[name][..], |(_, to)| to) {
            match self.layout {
                Some((layout, elements)) => found.extend(layout.places(name, elements)),
                None => found.push((*name).to_owned()),
            }
        }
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

    /// Each with whether only the part before a question mark is meant.
    fn marked_places(&self, name: &str) -> Vec<(FieldPath, bool)> {
        if let Some((_, mapped)) = self.field_map.iter().find(|(from, _)| from.eq_ignore_ascii_case(name)) {
            return vec![(FieldPath::new(mapped.as_str()), false)];
        }
        let mut found = Vec::new();
        self.namings.iter().for_each(|naming| naming.places(name, &mut found));
        let mut places = Vec::new();
        for place in &found {
            let path = place.strip_suffix('?').filter(|_| place != name);
            let place = (FieldPath::new(path.unwrap_or(place)), path.is_some());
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
            Expr::Or(terms) => Expr::any(terms.iter().map(|term| self.apply(term))),
            Expr::Not(inner) => self.apply(inner).negated(),
            Expr::Leaf(Leaf { field: None, .. }) => expr.clone(),
            Expr::Leaf(Leaf { field: Some(name), test }) => {
                let leaves = self.marked_places(name.as_str()).into_iter().flat_map(|(place, is_path)| {
                    self.tests(test, is_path).into_iter().map(move |test| Expr::field(place.clone(), test))
                });
                if *test == Test::Null { Expr::all(leaves) } else { Expr::any(leaves) }
            }
        }
    }

    fn tests(&self, test: &Test, is_path: bool) -> Vec<Test> {
        match test {
            &Test::FieldRef { ref other, relation, case_sensitive } => {
                let others = self.places(other.as_str()).into_iter();
                others.map(|other| Test::FieldRef { other, relation, case_sensitive }).collect()
            }
            Test::Pattern(pattern) if is_path && pattern.end == Edge::Value => {
                let parts = pattern.parts.iter().cloned().chain([Part::Literal("?".into())]);
                let before_query = Pattern::new(pattern.start, parts, Edge::Open);
                vec![test.clone(), Test::Pattern(before_query.with_case(pattern.case_sensitive))]
            }
            _ => vec![test.clone()],
        }
    }
}
