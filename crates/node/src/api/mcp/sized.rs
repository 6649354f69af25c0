//! Fits an answer to a model's context, and says all that was left out, so that a cut is never taken for absence.

use serde_json::{Map, Value, json};
use spoor_search::{GapCode, Summary};

/// About 8,000 tokens.
const RESULT_BYTES_MAX: usize = 24 << 10;
const TEXT_BYTES_MAX: usize = 4 << 10;
const ELEMENTS_MAX: usize = 100;
/// Of all the names of an object that has to be cut.
const NAME_BYTES_MAX: usize = 16 << 10;
/// Of those three.
const HALVINGS_MAX: u32 = 7;
/// Of gaps, and of warnings. There may be some for each source.
const REMARKS_MAX: usize = 20;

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
    pub fn add(&mut self, list: &str, whole: Value) -> bool {
        let (mut result, mut shortened) = (Value::Null, 0);
        // The first result is cut further if need be, or no answer could show it or page past it.
        for halvings in 0..=if self.bytes == 0 { HALVINGS_MAX } else { 0 } {
            result = whole.clone();
            shortened = shorten(&mut result, halvings);
            if result.to_string().len() <= RESULT_BYTES_MAX {
                break;
            }
        }
        if self.bytes == 0 && result.to_string().len() > RESULT_BYTES_MAX {
            (result, shortened) =
                (json!({ "[cut]": format!("[cut: {} bytes]", whole.to_string().len()) }), 1);
        }
        self.bytes += result.to_string().len();
        if self.bytes > RESULT_BYTES_MAX {
            self.left_out += 1;
            return false;
        }
        self.shortened += shortened;
        self.parts.entry(list).or_insert(json!([])).as_array_mut().expect("it is a list").push(result);
        true
    }

    pub fn is_full(&self) -> bool {
        self.left_out > 0
    }

    pub fn note(&mut self, note: impl ToString) {
        self.notes.push(note.to_string());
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
            summary.uncovered.iter().partition(|it| it.code == GapCode::Limit);
        // It would skip the lines that did not fit.
        let cursor = summary.cursor.filter(|_| !self.is_full());
        if !limited.is_empty() && !self.has_more {
            let next = if cursor.is_some() { "Ask again with `cursor` for the next. " } else { "" };
            self.cut(format!(
                "More results match than are shown. {next}Count them with `| count`, or narrow the query."
            ));
        }
        if let Some(cursor) = cursor {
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
        self.set("late_lag_seconds", json!(summary.late_lag_seconds));
        self.notes.extend(summary.warnings.iter().take(REMARKS_MAX).map(|it| format!("Warning: {it}")));
        if let more @ 1.. = summary.warnings.len().saturating_sub(REMARKS_MAX) {
            self.note(format!(
                "Warning: there are {more} more warnings. Ask about fewer sources to see them."
            ));
        }
        self.notes.extend(summary.hints.iter().map(|it| format!("Hint: {it}")));
    }

    /// The status comes first, where a client that cuts long answers leaves it.
    pub fn finish(mut self) -> Value {
        if self.left_out > 0 {
            self.cut(format!("{} further results did not fit in this answer. Ask for less.", self.left_out));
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
fn shorten(value: &mut Value, halvings: u32) -> usize {
    let (bytes_max, elements_max) = (TEXT_BYTES_MAX >> halvings, ELEMENTS_MAX >> halvings);
    let shorten = |part| shorten(part, halvings);
    match value {
        Value::String(text) if text.len() > bytes_max => {
            let kept = text.floor_char_boundary(bytes_max);
            *text = format!("{}[cut: {} more bytes]", &text[..kept], text.len() - kept);
            1
        }
        Value::Array(elements) => {
            let dropped = elements.len().saturating_sub(elements_max);
            elements.truncate(elements_max);
            elements.extend((dropped > 0).then(|| json!(format!("[cut: {dropped} more values]"))));
            elements.iter_mut().map(shorten).sum::<usize>() + usize::from(dropped > 0)
        }
        Value::Object(members) => {
            let (all, mut room) =
                (members.len(), if halvings == 0 { usize::MAX } else { NAME_BYTES_MAX >> halvings });
            members.retain(|name, _| room.checked_sub(name.len() + 1).inspect(|left| room = *left).is_some());
            let (dropped, cut) = (all - members.len(), members.values_mut().map(shorten).sum::<usize>());
            members.extend(
                (dropped > 0).then(|| ("[cut]".into(), json!(format!("[cut: {dropped} more fields]")))),
            );
            cut + usize::from(dropped > 0)
        }
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_gap_warning_or_hint_is_dropped_in_silence() {
        let (from, to) = ("2026-03-01T00:00:00Z", "2026-03-02T00:00:00Z");
        let gap =
            json!({ "source": "web", "from": from, "to": to, "code": "unavailable", "reason": "limit" });
        let summary = json!({
            "status": "partial", "lines": 0, "stats": {},
            "uncovered": vec![gap; 30], "warnings": vec!["guessed"; 25], "hints": ["misspelt"],
        });
        let mut answer = SizedAnswer::default();
        answer.conclude(serde_json::from_value(summary).unwrap());
        let answer = answer.finish();
        assert_eq!(answer["status"], "partial");
        for note in ["20 of the 30 ranges", "Warning: guessed", "5 more warnings", "Hint: misspelt"] {
            assert!(answer["notes"].to_string().contains(note), "{note}");
        }
    }

    #[test]
    fn a_first_result_is_cut_until_it_fits() {
        let object = |width: usize, value: Value| {
            Value::from_iter((0..width).map(|it| (it.to_string(), value.clone())))
        };
        let deep = (0..3).fold(json!(1), |inner, _| object(30, inner));
        for (value, keeps_the_rest) in [
            (json!(vec!["\u{1}".repeat(5000); 200]), true),
            (object(9_000, json!(1)), true),
            (json!({ "k".repeat(50_000): 1 }), true),
            (deep, false),
        ] {
            let mut answer = SizedAnswer::default();
            assert!(answer.add("results", json!({ "values": value, "user": "ann" })));
            let answer = answer.finish();
            assert!(answer["status"] == "cut" && answer["results"].to_string().len() <= RESULT_BYTES_MAX + 2);
            assert_eq!(answer["results"][0]["user"] == "ann", keeps_the_rest);
        }
    }
}
