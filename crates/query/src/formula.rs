//! What `eval`, `parse` and `lookup` ask for, as it was parsed. [`crate::compute`] works it out.

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;

use crate::text::Number;
use crate::{Input, Lookup};

/// A stage that adds fields to a line, or columns to a row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Addition {
    Eval {
        name: String,
        formula: Formula,
    },
    Parse {
        input: Input,
        regex: String,
        /// What the name of each group meant so far. It keeps that value where the group does not match.
        groups: Vec<(String, Option<Input>)>,
        /// `parse all`, as opposed to the first match in each value.
        takes_all: bool,
    },
    Lookup(Lookup),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Formula {
    Null,
    Bool(bool),
    Number(Number),
    Text(String),
    Time(Timestamp),
    /// Only as the argument of a function that takes one.
    Regex(String),
    Read(Input),
    /// A function or an operator. It goes by name, so that a new one does not change the hash of a saved rule.
    Call(String, Vec<Formula>),
}

impl Addition {
    /// Of the fields that it adds, in order.
    pub fn names(&self) -> Vec<&str> {
        match self {
            Self::Eval { name, .. } => vec![name],
            Self::Parse { groups, .. } => groups.iter().map(|(name, _)| &**name).collect(),
            Self::Lookup(lookup) => lookup.outputs.iter().map(|(_, name)| &**name).collect(),
        }
    }

    pub fn inputs(&self) -> Vec<&Input> {
        match self {
            Self::Eval { formula, .. } => (formula.leaves().into_iter())
                .filter_map(|leaf| if let Formula::Read(input) = leaf { Some(input) } else { None })
                .collect(),
            Self::Parse { input, .. } | Self::Lookup(Lookup { key: input, .. }) => vec![input],
        }
    }

    pub fn regexes(&self) -> Vec<&str> {
        match self {
            Self::Eval { formula, .. } => (formula.leaves().into_iter())
                .filter_map(|leaf| if let Formula::Regex(regex) = leaf { Some(&**regex) } else { None })
                .collect(),
            Self::Parse { regex, .. } => vec![regex],
            Self::Lookup(_) => Vec::new(),
        }
    }
}

/// The column of each name: the one that has it, or a new one at the end.
pub(crate) fn place_among(names: Vec<&str>, columns: &mut Vec<String>) -> Vec<usize> {
    let place = |name: &str| {
        columns.iter().position(|column| column == name).unwrap_or_else(|| {
            columns.push(name.to_owned());
            columns.len() - 1
        })
    };
    names.into_iter().map(place).collect()
}

impl Formula {
    fn leaves(&self) -> Vec<&Self> {
        match self {
            Self::Call(_, arguments) => arguments.iter().flat_map(Self::leaves).collect(),
            leaf => vec![leaf],
        }
    }

    pub(crate) fn depth(&self) -> usize {
        match self {
            Self::Call(_, arguments) => 1 + arguments.iter().map(Self::depth).max().unwrap_or(0),
            _ => 0,
        }
    }
}
