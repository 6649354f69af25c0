//! A comparison of numbers as a regular expression, which can look at each item of a joined list.
//!
//! Nodes of every release know such a test, so a backtest may send it to them.

use std::cmp::Ordering;

use spoor_query::Comparison;
use spoor_query::text::Number;

const FRACTION: &str = r"(?:\.[0-9]+)?";

/// Finds a decimal number between commas that compares so with this one. None if that needs an exponent.
pub fn of_item(comparison: Comparison, number: Number) -> Option<String> {
    let text = Some(number.to_string()).filter(|it| !it.contains('e'))?;
    let unsigned = text.trim_start_matches('-');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let (sign, other_sign, away) =
        if unsigned == text { ("", "-", Ordering::Greater) } else { ("-", "", Ordering::Less) };
    let mut spellings = Vec::new();
    for (size, order) in
        [(Ordering::Greater, away), (Ordering::Equal, Ordering::Equal), (Ordering::Less, away.reverse())]
    {
        if comparison.holds(order) {
            spellings.extend(sized(whole, fraction, size).iter().map(|it| format!("{sign}0*{it}")));
        }
    }
    if comparison.holds(away.reverse()) {
        spellings.push(format!("{other_sign}[0-9]+{FRACTION}"));
    }
    Some(format!("(?:^|,)(?:{})(?:,|$)", spellings.join("|")))
}

/// Numbers without a sign or leading zeros that compare so with this one.
fn sized(whole: &str, fraction: &str, size: Ordering) -> Vec<String> {
    let length = whole.len();
    let mut all = match size {
        Ordering::Equal if fraction.is_empty() => return vec![format!(r"{whole}(?:\.0+)?")],
        Ordering::Equal => return vec![format!(r"{whole}\.{fraction}0*")],
        Ordering::Greater => {
            vec![format!("[1-9][0-9]{{{length},}}{FRACTION}"), format!(r"{whole}\.{fraction}0*[1-9][0-9]*")]
        }
        Ordering::Less => {
            let cut = |at| if at == 0 { whole.to_owned() } else { format!(r"{whole}\.{}", &fraction[..at]) };
            let shorter = (length > 1).then(|| format!("[0-9]{{1,{}}}{FRACTION}", length - 1));
            (0..fraction.len()).map(cut).chain(shorter).collect()
        }
    };
    // Those that first differ in this digit.
    let parting_at = |digits: &str, at: usize| {
        let digit = digits.as_bytes()[at];
        let others = String::from_iter(('0'..='9').filter(|it| (*it as u8).cmp(&digit) == size));
        (!others.is_empty()).then(|| format!("{}[{others}]", &digits[..at]))
    };
    all.extend(
        (0..length).filter_map(|at| {
            Some(format!("{}[0-9]{{{}}}{FRACTION}", parting_at(whole, at)?, length - at - 1))
        }),
    );
    all.extend(
        (0..fraction.len()).filter_map(|at| Some(format!(r"{whole}\.{}[0-9]*", parting_at(fraction, at)?))),
    );
    all
}
