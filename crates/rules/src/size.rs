//! What rules take in memory once expanded, which their text says little about. It is charged as it is made.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use spoor_query::{Expr, Leaf, MAX_REGEX_BYTES, Part, Test};

/// For the rules of one request, and for all that are saved.
pub const MAX_TOTAL_BYTES: usize = 512 << 20;
pub(crate) const MAX_RULE_BYTES: usize = 96 << 20;
const MAX_VALUES: usize = 200_000;
/// What an allocator adds to each small piece.
const OVERHEAD: usize = 16;
/// A query allows each expression the largest tables that it could build, for which few rules' expressions run enough.
const REGEX_TABLES_BYTES: usize = 16 << 10;

/// From the text of `eval` and `parse` to their parsed and compiled forms.
const STEP_BYTES_PER_BYTE: usize = 64;

/// Of one rule or a part of it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Size {
    values: usize,
    regex_bytes: usize,
    pub bytes: usize,
}

impl Size {
    /// Compiles its regular expressions.
    pub fn of(expr: &Expr) -> Self {
        let mut size = Self::default();
        expr.for_each_leaf(&mut |leaf| {
            let regex_bytes = regex_bytes(&leaf.test);
            size.values += 1;
            size.regex_bytes += regex_bytes;
            size.bytes += leaf_bytes(leaf) + regex_bytes;
        });
        size
    }

    pub fn add(&mut self, more: Self) -> Result<(), String> {
        self.values += more.values;
        self.regex_bytes += more.regex_bytes;
        self.bytes += more.bytes;
        if self.values > MAX_VALUES {
            return Err(format!("it holds more than {MAX_VALUES} values"));
        }
        if self.regex_bytes > MAX_REGEX_BYTES {
            return Err(format!(
                "a rule's regular expressions may take {} MiB once compiled",
                MAX_REGEX_BYTES >> 20
            ));
        }
        check_bytes(self.bytes)
    }

    pub fn since(self, earlier: Self) -> Self {
        Self {
            values: self.values - earlier.values,
            regex_bytes: self.regex_bytes - earlier.regex_bytes,
            bytes: self.bytes - earlier.bytes,
        }
    }
}

pub(crate) fn check_bytes(bytes: usize) -> Result<(), String> {
    match bytes > MAX_RULE_BYTES {
        true => Err(format!("it is too large: once expanded, a rule may take {} MiB", MAX_RULE_BYTES >> 20)),
        false => Ok(()),
    }
}

/// For so many parts of patterns, with so much text among them.
pub(crate) fn parts_bytes(parts: usize, text: usize) -> usize {
    parts * (size_of::<Part>() + 2 * OVERHEAD) + text
}

fn leaf_bytes(Leaf { field, test }: &Leaf) -> usize {
    let text = |part: &Part| if let Part::Literal(text) = part { text.len() } else { 0 };
    let own = match test {
        Test::Pattern(pattern) => parts_bytes(pattern.parts.len(), pattern.parts.iter().map(text).sum()),
        Test::Regex(text) | Test::Domain(text) => text.len(),
        Test::Steps(steps) => {
            STEP_BYTES_PER_BYTE * steps.iter().map(|step| step.to_string().len()).sum::<usize>()
        }
        Test::FieldRef { other, .. } => other.as_str().len(),
        _ => 0,
    };
    size_of::<Expr>() + field.as_ref().map_or(0, |field| field.as_str().len() + OVERHEAD) + own
}

fn regex_bytes(test: &Test) -> usize {
    fn in_a_query(regex: &str) -> usize {
        Expr::anywhere(Test::Regex(regex.to_owned())).regex_bytes()
    }
    static OF_AN_EMPTY_ONE: LazyLock<usize> = LazyLock::new(|| in_a_query(""));
    let each = test.regexes().into_iter().map(in_a_query);
    each.map(|bytes| bytes.saturating_sub(*OF_AN_EMPTY_ONE) + REGEX_TABLES_BYTES).sum()
}

/// What the rules of one request have taken. Those that were refused count too, since they took time.
#[derive(Default)]
pub struct Allowance(AtomicUsize);

impl Allowance {
    pub(crate) fn spend(&self, bytes: usize) {
        self.0.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        match self.0.load(Relaxed) > MAX_TOTAL_BYTES {
            true => {
                Err(format!("once expanded, these rules may take {} MiB together", MAX_TOTAL_BYTES >> 20))
            }
            false => Ok(()),
        }
    }
}
