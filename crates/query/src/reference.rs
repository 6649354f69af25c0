//! Puts in place of a query's lists and subsearches what they stand for. Whoever runs the query looks that up.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;

use crate::text::{Mac, Network};
use crate::{
    Addition, Expr, FeedEntry, Leaf, LineStep, Lookup, LookupTable, Pattern, Query, Reference, RowOperator,
    Target, Test, refang,
};

pub type Bindings = BTreeMap<Reference, Arc<Members>>;

#[derive(Debug, Default)]
pub struct Members {
    /// What `list(NAME)` looks for anywhere.
    pub indicators: Arc<[Target]>,
    /// What `f in ...` compares the whole value with.
    pub values: Vec<Test>,
    pub table: LookupTable,
}

impl Members {
    pub fn of_entries(entries: Vec<FeedEntry>) -> Self {
        let (mut indicators, mut values, mut seen) = (Vec::new(), Vec::new(), HashSet::default());
        let mut add_value = |entry: &FeedEntry| {
            let tests = Test::equal_to_entry(&entry.text, &entry.target);
            values.extend(tests.into_iter().filter(|test| seen.insert(test.clone())));
        };
        let table = LookupTable::of(entries.iter().map(|entry| &*entry.row), refang);
        for entry in entries {
            if entry.is_indicator {
                add_value(&entry);
                indicators.push(entry.target.clone());
            }
            if entry.first_cell_is_value {
                entry.for_row_alone().iter().for_each(&mut add_value);
            }
        }
        Self { indicators: indicators.into(), values, table }
    }
}

impl Test {
    /// Equal to a value that a search gave. An address is so in any spelling, and nothing in it is a wildcard.
    pub fn equal_to(value: &str) -> Self {
        if let Some(network) = Network::parse(value).filter(|_| !value.contains('/')) {
            return Self::Network { network, whole: true };
        }
        match Mac::typed(value).filter(|mac| !value.eq_ignore_ascii_case(mac.digits())) {
            Some(mac) => Self::Mac { mac, whole: true, is_bare: false },
            None => Self::Pattern(Pattern::whole(value)),
        }
    }

    /// Equal to a list's entry: to what it stands for, or to the text that was listed.
    fn equal_to_entry(text: &str, target: &Target) -> Vec<Self> {
        let meant = match target {
            &Target::Network(network) => Some(Self::Network { network, whole: true }),
            &Target::Mac(mac, is_bare) => Some(Self::Mac { mac, whole: true, is_bare }),
            Target::Domain(folded) | Target::Word(folded) if !folded.eq_ignore_ascii_case(text) => {
                Some(Self::equal_to(folded))
            }
            Target::Domain(_) | Target::Word(_) | Target::Url(_) => None,
        };
        let mut tests = Vec::from_iter(meant.into_iter().chain([Self::equal_to(&refang(text))]));
        tests.dedup();
        tests
    }
}

impl Lookup {
    pub(crate) fn bound(self, bindings: &Bindings) -> Self {
        let Some(members) = bindings.get(&Reference::List(self.list.clone())) else { return self };
        self.with_table(&members.table)
    }
}

impl Query {
    /// Refuses a bound query that asks a list for a column that it lacks.
    pub fn check_lookups(&self) -> Result<(), String> {
        let steps = self.pipeline.steps();
        let of_rows =
            steps.iter().filter_map(|it| if let RowOperator::Add(it) = it { Some(it) } else { None });
        (LineStep::additions(self.filter.steps()).chain(of_rows))
            .try_for_each(|it| if let Addition::Lookup(lookup) = it { lookup.check() } else { Ok(()) })
    }
}

impl Expr {
    pub fn lookups(&self) -> impl Iterator<Item = &Lookup> {
        LineStep::additions(self.steps())
            .filter_map(|it| if let Addition::Lookup(it) = it { Some(it) } else { None })
    }

    /// The names of those that it tests or looks values up in.
    pub fn lists(&self) -> Vec<String> {
        let mut names = Vec::from_iter(self.lookups().map(|it| it.list.clone()));
        self.for_each_leaf(&mut |leaf| {
            if let Test::Among(Reference::List(name)) = &leaf.test {
                names.push(name.clone());
            }
        });
        names
    }

    /// A reference that the bindings lack stays as it is.
    pub fn bound(&self, bindings: &Bindings) -> Self {
        self.with_references(bindings, &|field, reference| {
            let members = bindings.get(reference)?;
            Some(match field {
                Some(field) => {
                    Self::any(members.values.iter().map(|it| Self::field(field.clone(), it.clone())))
                }
                None if members.indicators.is_empty() => Self::FALSE,
                None => Self::anywhere(Test::Indicators(members.indicators.clone())),
            })
        })
    }

    /// As releases before 0.4.0 read it, to which `list(NAME)` was a word and a group.
    pub fn with_lists_as_words(&self) -> Self {
        self.with_references(&Bindings::new(), &|field, reference| {
            let Reference::List(name) = reference else { return None };
            let words = field.into_iter().flat_map(|field| [field.as_str(), "in"]).chain(["list", name]);
            Some(Self::all(words.map(|word| Self::anywhere(Test::Pattern(Pattern::word(word))))))
        })
    }

    fn with_references(
        &self,
        tables: &Bindings,
        replace: &impl Fn(Option<&spoor_records::FieldPath>, &Reference) -> Option<Self>,
    ) -> Self {
        match self {
            Self::And(terms) => Self::all(terms.iter().map(|term| term.with_references(tables, replace))),
            Self::Or(terms) => Self::any(terms.iter().map(|term| term.with_references(tables, replace))),
            Self::Not(inner) => inner.with_references(tables, replace).negated(),
            Self::Leaf(Leaf { field, test: Test::Among(reference) }) => {
                replace(field.as_ref(), reference).unwrap_or_else(|| self.clone())
            }
            Self::Leaf(Leaf { test: Test::Steps(steps), .. }) => {
                let replaced = |step: &LineStep| match step {
                    LineStep::Where(condition) => LineStep::Where(condition.with_references(tables, replace)),
                    LineStep::Add(Addition::Lookup(it)) => {
                        LineStep::Add(Addition::Lookup(it.clone().bound(tables)))
                    }
                    LineStep::Add(_) => step.clone(),
                };
                Self::anywhere(Test::Steps(steps.iter().map(replaced).collect()))
            }
            Self::Leaf(_) => self.clone(),
        }
    }
}
