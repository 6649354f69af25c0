//! Puts in place of a query's stored lists what they hold. Whoever runs the query looks that up.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use spoor_records::{FieldPath, composed};

use crate::lookup::Key;
use crate::text::{Mac, Network, fold, host_of_endpoint};
use crate::{
    Addition, Expr, FeedEntry, Leaf, LineStep, LookupTable, Pattern, Pipeline, Query, RowOperator,
    TableBuilder, Target, Test, refang,
};

/// By name.
pub type Lists = BTreeMap<String, Arc<Members>>;

#[derive(Debug, Default)]
pub struct Members {
    /// What `list(NAME)` looks for anywhere.
    pub indicators: Arc<[Target]>,
    /// What `f in list(NAME)` compares the whole value with. `lookup` finds its rows by the same.
    pub keys: Vec<Test>,
    pub table: LookupTable,
}

/// What a query or a rule needs of a list.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ListUse {
    Indicators,
    Keys,
    /// By its title.
    Column(String),
}

impl Members {
    pub fn of_entries(entries: &[FeedEntry]) -> Self {
        let (mut table, mut seen) = (TableBuilder::default(), HashSet::default());
        entries.iter().for_each(|entry| table.add(entry));
        let tests = Vec::from_iter(entries.iter().filter(|it| it.is_key).flat_map(tests_of_key));
        Self {
            indicators: entries.iter().filter(|it| it.is_indicator).map(|it| it.target.clone()).collect(),
            keys: tests.iter().filter(|it| seen.insert(*it)).cloned().collect(),
            table: table.into_held(),
        }
    }

    /// Fails where every line would get the same answer, which would pass for a true one.
    pub fn check(&self, list: &str, usage: &ListUse) -> Result<(), String> {
        match usage {
            _ if self.indicators.is_empty() && self.keys.is_empty() => Err(format!(
                "the list `{list}` is empty, since its entries have expired or been removed; add it again"
            )),
            ListUse::Indicators if self.indicators.is_empty() => Err(format!(
                "the list `{list}` has no indicators; write `FIELD in list({list})`, or choose them with `--column`"
            )),
            ListUse::Keys | ListUse::Column(_) if self.keys.is_empty() => Err(format!(
                "the list `{list}` has no keys; write `list({list})`, or choose them with `--column`"
            )),
            ListUse::Column(title) => self.table.check_column(list, title),
            ListUse::Indicators | ListUse::Keys => Ok(()),
        }
    }
}

impl TableBuilder {
    /// Files its row under each spelling of its key.
    pub fn add(&mut self, entry: &FeedEntry) {
        if entry.is_key && entry.row.starts_with('{') {
            self.add_row(&entry.row, tests_of_key(entry).iter().flat_map(keys_of));
        }
    }
}

/// A value may equal what the key stands for, or the text that was listed.
fn tests_of_key(FeedEntry { text, target, .. }: &FeedEntry) -> Vec<Test> {
    let (meant, is_spelling) = match target {
        &Target::Network(network) => {
            let is_spelling =
                Network::parse(text).is_some() || host_of_endpoint(text.as_bytes(), |_| true).is_some();
            (Some(Test::Network { network, whole: true }), is_spelling)
        }
        &Target::Mac(mac, is_bare) => {
            (Some(Test::Mac { mac, whole: true, is_bare }), Mac::typed(text).is_some())
        }
        Target::Domain(folded) | Target::Word(folded) => {
            (Some(folded).filter(|it| !it.eq_ignore_ascii_case(text)).map(|it| Test::equal_to(it)), false)
        }
        Target::Url(_) => (None, false),
    };
    let mut tests = Vec::from_iter(meant);
    if !is_spelling {
        tests.extend([&*refang(text), text, &*composed(text)].map(Test::equal_to));
        tests.dedup();
    }
    tests
}

fn keys_of(test: &Test) -> impl Iterator<Item = Key> {
    test.respelt().into_iter().chain([test.clone()]).filter_map(|test| match test {
        Test::Network { network, .. } => Some(Key::Network(network)),
        Test::Mac { mac, .. } => Some(Key::Folded(fold(mac.digits()))),
        Test::Pattern(pattern) => Some(Key::Folded(fold(pattern.as_literal()?))),
        _ => None,
    })
}

fn uses_of_addition(addition: &Addition) -> impl Iterator<Item = (String, ListUse)> {
    let lookup = if let Addition::Lookup(lookup) = addition { Some(lookup) } else { None };
    lookup
        .into_iter()
        .flat_map(|it| it.outputs.iter().map(|(title, _)| (it.list.clone(), ListUse::Column(title.clone()))))
}

fn bound(addition: &Addition, lists: &Lists) -> Addition {
    match addition {
        Addition::Lookup(lookup) if let Some(members) = lists.get(&lookup.list) => {
            Addition::Lookup(lookup.clone().with_table(&members.table))
        }
        other => other.clone(),
    }
}

impl Query {
    /// Each by its name, without those inside a subsearch.
    pub fn lists(&self) -> Vec<(String, ListUse)> {
        let mut uses = Vec::from_iter(self.origins.iter().chain([&self.filter]).flat_map(Expr::lists));
        for step in self.pipeline.steps() {
            match step {
                RowOperator::Where(condition) => uses.extend(condition.lists()),
                RowOperator::Add(addition) => uses.extend(uses_of_addition(addition)),
                _ => {}
            }
        }
        uses
    }

    pub fn with_lists(mut self, lists: &Lists) -> Self {
        if lists.is_empty() {
            return self;
        }
        self.origins.iter_mut().chain([&mut self.filter]).for_each(|it| *it = it.with_lists(lists));
        if let Pipeline::Aggregate { steps, .. }
        | Pipeline::FieldSummary { steps }
        | Pipeline::Timeline { steps, .. } = &mut self.pipeline
        {
            for step in steps {
                match step {
                    RowOperator::Where(it) => *it = it.with_lists(lists),
                    RowOperator::Add(it) => *it = bound(it, lists),
                    _ => {}
                }
            }
        }
        self
    }
}

impl Expr {
    /// Each by its name.
    pub fn lists(&self) -> Vec<(String, ListUse)> {
        let mut uses = Vec::new();
        self.for_each_leaf(&mut |Leaf { field, test }| match test {
            Test::List(name) if field.is_some() => uses.push((name.clone(), ListUse::Keys)),
            Test::List(name) => uses.push((name.clone(), ListUse::Indicators)),
            Test::Steps(steps) => uses.extend(LineStep::additions(steps).flat_map(uses_of_addition)),
            _ => {}
        });
        uses
    }

    /// One that is not among them stays unbound.
    pub fn with_lists(&self, lists: &Lists) -> Self {
        self.replaced(lists, &|Leaf { field, test }| {
            let Test::List(name) = test else { return None };
            let members = lists.get(name)?;
            Some(match field {
                Some(field) => {
                    Self::any(members.keys.iter().map(|it| Self::field(field.clone(), it.clone())))
                }
                None if members.indicators.is_empty() => Self::FALSE,
                None => Self::anywhere(Test::Indicators(members.indicators.clone())),
            })
        })
    }

    /// As the releases without lists read it, to which `list(NAME)` was a word and a group.
    pub fn with_lists_as_words(&self) -> Self {
        self.replaced(&Lists::new(), &|Leaf { field, test }| {
            let Test::List(name) = test else { return None };
            let words = field.iter().map(FieldPath::as_str).flat_map(|it| [it, "in"]).chain(["list", name]);
            Some(Self::all(words.map(|word| Self::anywhere(Test::Pattern(Pattern::word(word))))))
        })
    }

    /// With a test for each indicator of its lists, for code that knows only those.
    pub fn with_each_indicator(&self, expr_of: fn(&Target) -> Self) -> Self {
        self.replaced(&Lists::new(), &|leaf| {
            if let Test::Indicators(all) = &leaf.test {
                Some(Self::any(all.iter().map(expr_of)))
            } else {
                None
            }
        })
    }

    fn replaced(&self, tables: &Lists, replace: &impl Fn(&Leaf) -> Option<Self>) -> Self {
        match self {
            Self::And(terms) => Self::all(terms.iter().map(|term| term.replaced(tables, replace))),
            Self::Or(terms) => Self::any(terms.iter().map(|term| term.replaced(tables, replace))),
            Self::Not(inner) => inner.replaced(tables, replace).negated(),
            Self::Leaf(Leaf { test: Test::Steps(steps), .. }) => {
                let replaced = |step: &LineStep| match step {
                    LineStep::Where(condition) => LineStep::Where(condition.replaced(tables, replace)),
                    LineStep::EitherWay(it) => LineStep::EitherWay(it.replaced(tables, replace)),
                    LineStep::Add(addition) => LineStep::Add(bound(addition, tables)),
                };
                Self::anywhere(Test::Steps(steps.iter().map(replaced).collect()))
            }
            Self::Leaf(leaf) => replace(leaf).unwrap_or_else(|| self.clone()),
        }
    }
}
