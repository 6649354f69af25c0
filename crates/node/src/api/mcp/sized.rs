//! Fits an answer to a model's context, and says all that was left out, so that a cut is never taken for absence.

use serde_json::{Map, Value, json};
use spoor_search::{Summary, Uncovered};

/// About 8,000 tokens.
const RESULT_BYTES_MAX: usize = 24 << 10;
const TEXT_BYTES_MAX: usize = 4 << 10;
const ELEMENTS_MAX: usize = 100;
/// Of gaps, and of warnings.
const REMARKS_MAX: usize = 10;

#[derive(Default)]
pub(super) struct SizedAnswer {
    parts: Map<String, Value>,
    notes: Vec<String>,
    bytes: usize,
    left_out: usize,
    shortened: usize,
    has_more: bool,
    is_partial: bool,
}

impl SizedAnswer {
    pub fn with_lists(names: &[&str]) -> Self {
        Self { parts: names.iter().map(|name| (name.to_string(), json!([]))).collect(), ..Self::default() }
    }

    /// False if it does not fit. Nor then does any later result, so that what is shown has no holes.
    pub fn add(&mut self, list: &str, mut result: Value) -> bool {
        let shortened = shorten(&mut result);
        self.bytes += result.to_string().len();
        if self.bytes > RESULT_BYTES_MAX {
            self.left_out += 1;
            return false;
        }
        self.shortened += shortened;
        self.parts.entry(list).or_insert(json!([])).as_array_mut().expect("it is a list").push(result);
        true
    }

    pub fn set(&mut self, name: &str, value: Value) {
        self.parts.insert(name.to_owned(), value);
    }

    /// There are further results.
    pub fn cut(&mut self, note: impl ToString) {
        self.has_more = true;
        self.notes.push(note.to_string());
    }

    /// Something was not searched.
    pub fn partial(&mut self, note: impl ToString) {
        self.is_partial = true;
        self.notes.push(note.to_string());
    }

    pub fn conclude(&mut self, summary: Summary) {
        let (limited, gaps): (Vec<_>, Vec<_>) =
            summary.uncovered.iter().partition(|it| it.reason == Uncovered::LIMIT);
        if !limited.is_empty() && !self.has_more {
            self.cut(
                "More results match than the limit allows. Count them with `| count`, or narrow the query.",
            );
        }
        // It would skip the lines that did not fit.
        if let Some(cursor) = summary.cursor.filter(|_| self.left_out == 0) {
            self.set("cursor", cursor.into());
        }
        if !gaps.is_empty() {
            let shown = &gaps[..gaps.len().min(REMARKS_MAX)];
            self.set("uncovered", json!(shown));
            self.partial(format!(
                "Matches may be missing, and counts too low. `uncovered` has {} of the {} ranges that were not searched.",
                shown.len(),
                gaps.len()
            ));
        }
        self.set("lag_seconds", json!(summary.lag_seconds));
        self.notes.extend(summary.hints.into_iter().chain(summary.warnings.into_iter().take(REMARKS_MAX)));
    }

    /// The status comes first, where a client that cuts long answers leaves it.
    pub fn finish(mut self) -> Value {
        if self.left_out > 0 {
            let advice = "Lower the limit, or ask for less of each, as with `| fields`.";
            self.cut(format!("{} further results did not fit in this answer. {advice}", self.left_out));
        }
        if self.shortened > 0 {
            let advice =
                "For the rest of one, hunt with `| eval part = substr(@raw, 4000, 4000) | fields part`.";
            self.cut(format!("{} long values end at `[cut: ...]`. {advice}", self.shortened));
        }
        let status = match self {
            Self { is_partial: true, .. } => "partial",
            Self { has_more: true, .. } => "cut",
            _ => "complete",
        };
        let head = [("status".to_owned(), json!(status)), ("notes".to_owned(), json!(self.notes))];
        head.into_iter().chain(self.parts).collect()
    }
}

/// Gives how many values it cut.
fn shorten(value: &mut Value) -> usize {
    match value {
        Value::String(text) if text.len() > TEXT_BYTES_MAX => {
            let kept = text.floor_char_boundary(TEXT_BYTES_MAX);
            *text = format!("{}[cut: {} more bytes]", &text[..kept], text.len() - kept);
            1
        }
        Value::Array(elements) => {
            let dropped = elements.len().saturating_sub(ELEMENTS_MAX);
            elements.truncate(ELEMENTS_MAX);
            elements.extend((dropped > 0).then(|| json!(format!("[cut: {dropped} more values]"))));
            elements.iter_mut().map(shorten).sum::<usize>() + usize::from(dropped > 0)
        }
        Value::Object(members) => members.values_mut().map(shorten).sum(),
        _ => 0,
    }
}
