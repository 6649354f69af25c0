//! The expression tree that queries and Sigma rules both compile to.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;
use spoor_records::{FieldPath, composed};

use crate::text::{Mac, Network, Number};
use crate::{Addition, Input, Part, Pattern, Target};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expr {
    /// True when empty.
    And(Vec<Expr>),
    /// False when empty.
    Or(Vec<Expr>),
    Not(Box<Expr>),
    Leaf(Leaf),
}

impl Expr {
    pub const TRUE: Self = Self::And(Vec::new());
    pub const FALSE: Self = Self::Or(Vec::new());

    pub fn anywhere(test: Test) -> Self {
        Self::leaf(None, test)
    }

    pub fn field(field: FieldPath, test: Test) -> Self {
        Self::leaf(Some(field), test)
    }

    /// Text with decomposed accents is sought both as it is and composed, which any record has as a reading.
    pub fn leaf(field: Option<FieldPath>, test: Test) -> Self {
        let composed = test.composed().map(|test| Self::Leaf(Leaf { field: field.clone(), test }));
        Self::any([Self::Leaf(Leaf { field, test })].into_iter().chain(composed))
    }

    /// Whether one more value of some field could make it fail.
    pub fn has_negation(&self) -> bool {
        match self {
            Self::And(terms) | Self::Or(terms) => terms.iter().any(Self::has_negation),
            Self::Not(_) => true,
            Self::Leaf(leaf) => {
                leaf.test == Test::Null || LineStep::conditions(self.steps()).any(Self::has_negation)
            }
        }
    }

    /// The conjunction, with nested conjunctions flattened and a lone term unwrapped.
    pub fn all(terms: impl IntoIterator<Item = Self>) -> Self {
        let mut flat = Vec::new();
        for term in terms {
            match term {
                Self::And(inner) => flat.extend(inner),
                other => flat.push(other),
            }
        }
        if flat.len() == 1 { flat.remove(0) } else { Self::And(flat) }
    }

    /// The disjunction, with nested disjunctions flattened and a lone term unwrapped.
    pub fn any(terms: impl IntoIterator<Item = Self>) -> Self {
        let mut flat = Vec::new();
        for term in terms {
            match term {
                Self::Or(inner) => flat.extend(inner),
                other => flat.push(other),
            }
        }
        if flat.len() == 1 { flat.remove(0) } else { Self::Or(flat) }
    }

    /// As if a `where` with this condition came after its steps.
    pub fn and_where(self, condition: Self) -> Self {
        let (mut steps, mut of_record) = (self.steps().to_vec(), self.before_steps().into_owned());
        match condition.reads_any(&LineStep::fields(&steps)) {
            true => steps.push(LineStep::Where(condition)),
            false => of_record = Self::all([of_record, condition]),
        }
        Self::all(
            [of_record].into_iter().chain((!steps.is_empty()).then(|| Self::anywhere(Test::Steps(steps)))),
        )
    }

    /// Those that must all hold.
    pub(crate) fn into_conditions(self) -> Vec<Self> {
        if let Self::And(terms) = self { terms } else { vec![self] }
    }

    pub fn negated(self) -> Self {
        match self {
            Self::Not(inner) => *inner,
            other => Self::Not(Box::new(other)),
        }
    }

    /// The stages that add fields to the lines that it matches, with the conditions on those fields.
    pub fn steps(&self) -> &[LineStep] {
        match self {
            Self::And(terms) => terms.last().map_or(&[], Self::steps),
            Self::Leaf(Leaf { test: Test::Steps(steps), .. }) => steps,
            _ => &[],
        }
    }

    /// Anywhere in it.
    pub fn has_steps(&self) -> bool {
        let mut has_steps = false;
        self.for_each_leaf(&mut |leaf| has_steps |= matches!(leaf.test, Test::Steps(_)));
        has_steps
    }

    /// Wherever in it they are. The filter of a backtest has the steps of each of its rules.
    pub fn additions(&self) -> Vec<&Addition> {
        match self {
            Self::And(terms) | Self::Or(terms) => terms.iter().flat_map(Self::additions).collect(),
            Self::Not(inner) | Self::Leaf(Leaf { test: Test::AsWritten(inner), .. }) => inner.additions(),
            Self::Leaf(_) => LineStep::additions(self.steps()).collect(),
        }
    }

    /// What those stages read.
    pub fn inputs_of_steps(&self) -> impl Iterator<Item = &Input> {
        LineStep::additions(self.steps()).flat_map(Addition::inputs)
    }

    /// Its conditions on the record itself.
    pub fn before_steps(&self) -> Cow<'_, Self> {
        match self {
            _ if self.steps().is_empty() => Cow::Borrowed(self),
            Self::And(terms) => Cow::Owned(Self::all(terms[..terms.len() - 1].iter().cloned())),
            _ => Cow::Owned(Self::TRUE),
        }
    }

    /// It is `*`, though it may add fields.
    pub fn has_no_condition(&self) -> bool {
        *self.before_steps() == Self::TRUE && LineStep::conditions(self.steps()).next().is_none()
    }

    /// Each field that it tests or compares with.
    pub(crate) fn fields(&self) -> Vec<&FieldPath> {
        let mut fields = Vec::new();
        self.for_each_leaf(&mut |leaf| {
            fields.extend(&leaf.field);
            if let Test::FieldRef { other, .. } = &leaf.test {
                fields.push(other);
            }
        });
        fields
    }

    pub(crate) fn reads_any(&self, computed: &[Input]) -> bool {
        self.fields().iter().any(|field| computed.iter().any(|it| it.name() == field.as_str()))
    }

    /// Also those in the conditions of its [steps](Self::steps).
    pub fn for_each_leaf<'a>(&'a self, visit: &mut impl FnMut(&'a Leaf)) {
        match self {
            Self::And(terms) | Self::Or(terms) => terms.iter().for_each(|term| term.for_each_leaf(visit)),
            Self::Not(inner) => inner.for_each_leaf(visit),
            Self::Leaf(leaf) => {
                visit(leaf);
                LineStep::conditions(self.steps()).for_each(|condition| condition.for_each_leaf(visit));
            }
        }
    }
}

/// Holds if any one value of the field passes the test, as written or decoded; with no field, if any one piece of the record does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leaf {
    pub field: Option<FieldPath>,
    pub test: Test,
}

/// A test that is tied to neither end of the value also looks at the keys and values inside an object.
/// The only text test that a null passes is the word or whole value `null`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Test {
    Pattern(Pattern),
    /// Found anywhere in the value unless it anchors itself. Flags are inline, as in `(?i)`.
    Regex(String),
    /// An address of the network is the whole value, or stands anywhere in it.
    Network {
        network: Network,
        whole: bool,
    },
    /// This name or a subdomain stands in the value. Case folded, with no dot at either end.
    Domain(String),
    /// The value is a number, or a string that holds just one, and compares so with this one.
    Compare(Comparison, Number),
    /// The field is there, even if null.
    Exists,
    /// The field is missing, or holds nothing but null.
    Null,
    /// The value relates so to some value of another field of the same record.
    FieldRef {
        other: FieldPath,
        relation: Relation,
        case_sensitive: bool,
    },
    /// The value is a time, and this part of it compares so with the number.
    TimePart {
        unit: TimeUnit,
        comparison: Comparison,
        value: i64,
    },
    /// The record was read as this format, by `Record::format`. The field plays no part.
    Format(String),
    /// Decoding added to the record, and the expression holds without that. The field plays no part.
    AsWritten(Box<Expr>),
    /// This MAC address, in any spelling, is the whole value or stands anywhere in it.
    Mac {
        mac: Mac,
        whole: bool,
        /// It was typed without marks, and so may as well be an account's or a container's ID.
        is_bare: bool,
    },
    /// This value passes a test of text, alone or after another field's value and any mark.
    /// With no mark, this value must start with a slash, as a URL's path after its host does.
    Joined {
        first: FieldPath,
        mark: Option<u8>,
        test: Box<Test>,
    },
    /// The value is a URL, and this part of it passes a test of text.
    InUrl(UrlPart, Box<Test>),
    /// The value is a time in RFC 3339, as an aggregate gives it, and compares so with this one.
    Time(Comparison, Timestamp),
    /// The record's time is this or later. The field plays no part.
    Since(Timestamp),
    /// The value counts milliseconds from 1970, and that time in RFC 3339 passes a test of text.
    AsTime(Box<Test>),
    /// The record passes every condition among these. It has no field. Those that end a filter give lines their fields.
    Steps(Vec<LineStep>),
    /// The field equals one of the values that this query gives. No matcher takes it, so [bind](crate::parse_bound) it first.
    Subsearch(String),
    /// The field is a key of this stored list; with no field, the record holds one of its indicators. No matcher takes it
    /// until it is [bound](Expr::with_lists).
    List(String),
    /// The record holds one of these. It has no field.
    Indicators(Arc<[Target]>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum UrlPart {
    Path,
    /// All of it, with or without its scheme and host.
    Request,
    /// Either of those, or its query.
    Any,
    /// What follows the last dot of the path's last name.
    Extension,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LineStep {
    Add(Addition),
    /// Reads some field that an earlier step added. Any other `where` joins the filter, where the index can use it.
    Where(Expr),
    /// The filter's own condition, before its steps. It and they must hold together, with all readings or else as written.
    EitherWay(Expr),
}

impl LineStep {
    pub fn additions(steps: &[Self]) -> impl Iterator<Item = &Addition> {
        steps.iter().filter_map(|step| if let Self::Add(addition) = step { Some(addition) } else { None })
    }

    pub(crate) fn conditions(steps: &[Self]) -> impl Iterator<Item = &Expr> {
        steps.iter().filter_map(|step| match step {
            Self::Where(condition) | Self::EitherWay(condition) => Some(condition),
            Self::Add(_) => None,
        })
    }

    /// The fields that the steps add, each name with its last slot.
    pub fn fields(steps: &[Self]) -> Vec<Input> {
        let slots = IndexMap::<_, _>::from_iter(Self::additions(steps).flat_map(Addition::names).zip(0..));
        slots.into_iter().map(|(name, slot)| Input::Computed { name: name.to_owned(), slot }).collect()
    }
}

impl Test {
    /// For an address or a network, as it is written.
    pub fn of_network(text: &str, whole: bool) -> Option<Self> {
        let network = Network::parse(text)?;
        // Lists of reserved networks have `::ffff:0:0/96`. They mean that spelling, and not all of IPv4.
        if network.is_all_mapped(text) {
            return Some(Self::Regex(Network::regex_of_mapped(whole)));
        }
        Some(Self::Network { network, whole })
    }

    pub fn regexes(&self) -> Vec<&str> {
        match self.of_text() {
            Self::Regex(regex) => vec![regex],
            Self::Steps(steps) => LineStep::additions(steps).flat_map(Addition::regexes).collect(),
            _ => Vec::new(),
        }
    }

    /// Without what says which text it reads.
    pub(crate) fn of_text(&self) -> &Self {
        match self {
            Self::Joined { test, .. } | Self::InUrl(_, test) => test,
            _ => self,
        }
    }

    /// The test with each accent joined to its letter, if that makes it another.
    fn composed(&self) -> Option<Self> {
        let compose = |text: &String| composed(text).into_owned();
        let test = match self {
            Self::Pattern(pattern) => {
                let part = |part: &Part| match part {
                    Part::Literal(text) => Part::Literal(compose(text)),
                    other => other.clone(),
                };
                Self::Pattern(Pattern { parts: pattern.parts.iter().map(part).collect(), ..*pattern })
            }
            Self::Domain(name) => Self::Domain(compose(name)),
            _ => return None,
        };
        (test != *self).then_some(test)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Less,
    LessOrEqual,
    Equal,
    NotEqual,
    GreaterOrEqual,
    Greater,
}

impl Comparison {
    /// `ordering` is that of the record's value against the query's.
    pub fn holds(self, ordering: Ordering) -> bool {
        match self {
            Self::Less => ordering.is_lt(),
            Self::LessOrEqual => ordering.is_le(),
            Self::Equal => ordering.is_eq(),
            Self::NotEqual => ordering.is_ne(),
            Self::GreaterOrEqual => ordering.is_ge(),
            Self::Greater => ordering.is_gt(),
        }
    }

    pub fn symbol(self) -> &'static str {
        match self {
            Self::Less => "<",
            Self::LessOrEqual => "<=",
            Self::Equal => "=",
            Self::NotEqual => "!=",
            Self::GreaterOrEqual => ">=",
            Self::Greater => ">",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Relation {
    Equals,
    Contains,
    StartsWith,
    EndsWith,
    /// Both are numbers, or both are times in RFC 3339.
    Order(Comparison),
    /// They are not equal. A null or an object counts as a value here.
    Differs,
}

/// A part of a time, as it is written in the record. `Week` is the ISO week; `Day` is the day of the month.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TimeUnit {
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Year,
}
