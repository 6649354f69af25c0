//! What the client prints. Log text stays text, in a terminal and in a spreadsheet.

mod answer;
mod printer;
mod progress;

use std::borrow::Cow;
use std::io::Write;

pub use answer::{EXIT_NO_MATCH, EXIT_PARTIAL, show_answer};
pub use printer::{Format, Printer, print_list};
pub use progress::ProgressLine;
use serde_json::Value;
pub use spoor_model::size_text as bytes;
use spoor_search::Cost;

/// Whether text could steer a terminal with it, or reorder what that shows.
fn steers(c: char) -> bool {
    (c.is_control() && c != '\t') || matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Spells out the characters that [steer](steers).
pub fn inert(text: &str) -> Cow<'_, str> {
    if !text.contains(steers) {
        return text.into();
    }
    text.chars().map(|c| if steers(c) { c.escape_default().to_string() } else { c.to_string() }).collect()
}

/// Writes a message of any number of lines to standard error.
pub fn note(message: &str) {
    let mut stderr = std::io::stderr().lock();
    for line in message.lines() {
        let _ = writeln!(stderr, "{}", inert(line));
    }
}

/// For a message that may quote a log. A line end in that would pass for the start of another message.
pub fn note_line(message: &str) {
    note(&inert(message));
}

/// Writes a result of any number of lines to standard output.
pub fn say(message: &str) -> std::io::Result<()> {
    let mut stdout = std::io::stdout().lock();
    message.lines().try_for_each(|line| writeln!(stdout, "{}", inert(line)))
}

/// As [`say`], but with JSON's own escapes, so that a program reads the same value.
pub fn say_json(value: &Value) -> std::io::Result<()> {
    let spell = |c| if steers(c) { format!("\\u{:04x}", u32::from(c)) } else { c.to_string() };
    say(&String::from_iter(value.to_string().chars().map(spell)))
}

/// A JSON value as a table shows it.
pub fn cell(value: &Value) -> Cow<'_, str> {
    match value {
        Value::Null => "".into(),
        Value::String(text) => text.into(),
        Value::Array(items) => items.iter().map(cell).collect::<Vec<_>>().join(", ").into(),
        other => other.to_string().into(),
    }
}

pub fn duration(seconds: f64) -> String {
    match seconds {
        ..1.0 => format!("{:.0} ms", seconds * 1000.0),
        ..120.0 => format!("{seconds:.1} s"),
        ..7200.0 => format!("{:.0} min", seconds / 60.0),
        ..172_800.0 => format!("{:.1} h", seconds / 3600.0),
        _ => format!("{:.0} days", seconds / 86_400.0),
    }
}

#[test]
fn escape_sequences_are_spelled_out() {
    assert_eq!(inert("a\u{1b}[2J\r\u{9b}\u{202e}é\tb"), "a\\u{1b}[2J\\r\\u{9b}\\u{202e}é\tb");
}

pub fn lag(seconds: Option<f64>, late_seconds: Option<f64>) -> String {
    const WORTH_SAYING_SECONDS: f64 = 10.0;
    match (seconds, late_seconds) {
        (Some(lag), Some(late)) if late > lag + WORTH_SAYING_SECONDS => {
            format!("{} (late files: {})", duration(lag), duration(late))
        }
        (Some(lag), _) => duration(lag),
        (None, _) => "not known".to_owned(),
    }
}

pub fn scan_cost(cost: &Cost) -> String {
    let Cost { log_bytes, scan_seconds, dollars, limit_bytes, .. } = *cost;
    let price = if dollars < 0.01 { "under $0.01".to_owned() } else { format!("about ${dollars:.2}") };
    let (size, time, limit) = (bytes(log_bytes), duration(scan_seconds), bytes(limit_bytes));
    format!("up to {size} of logs, in roughly {time} and for {price}; the limit is {limit}")
}
