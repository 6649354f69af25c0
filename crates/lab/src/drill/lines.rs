//! The lines of the steady load, and the alerts that they must raise.

use jiff::Timestamp;

use super::history::Match;

pub const ADDRESS: &str = "198.51.100.9";
pub const RULES: &str = "id: hit\nquery: hit=yes\n---\n\
    id: batch\nwindow: 1h\nquery: 'batch=* | count by batch | where count >= 5'\n";
/// Any so many lines in a row hold a whole batch that reaches the threshold.
pub const ROUND: u64 = 30;
/// Less this ending, a line that matches no rule would match `hit`.
pub const HARMLESS_ENDING: &str = "terday";

pub struct Line {
    pub text: String,
    pub raises: Vec<Match>,
}

/// Batches have five lines and four in turn, so a doubled count shows as well as a lost one.
pub fn line(source: &str, serial: u64, time: Timestamp) -> Line {
    let batch = format!("{source}-{}", serial / 10);
    let in_batch = serial.is_multiple_of(2) && serial % 20 != 18;
    let member = if in_batch { format!(" batch={batch}") } else { String::new() };
    let is_hit = serial.is_multiple_of(3);
    let ending = if is_hit { "" } else { HARMLESS_ENDING };
    let text = format!("{time:.3} from={ADDRESS} serial={source}-{serial}{member} hit=yes{ending}");
    let alerts = [(is_hit, "hit", &text), (serial % 20 == 8, "batch", &batch)];
    let raised = alerts.into_iter().filter(|&(is_raised, ..)| is_raised);
    let raises = raised
        .map(|(_, rule, subject)| Match { rule: rule.into(), subject: subject.clone(), historical: false })
        .collect();
    Line { text, raises }
}

/// As exact as a line states it.
pub fn now() -> Timestamp {
    Timestamp::now().round(jiff::Unit::Millisecond).expect("the present is in range")
}
