//! Neighbouring addresses, of which only the first is written in full: `192.0.2.40/41/42` or `192.0.2.30,31,32`.

use std::sync::LazyLock;

use regex::Regex;

use super::entry::{is_verbatim, refang};
use super::hosts::regex;

/// A single number that is further from the address than this is more likely a port or a count.
const FURTHEST_NEIGHBOUR: u8 = 9;

/// Each of them in full. In a row that commas divide, numbers are other cells unless they count on.
pub(super) fn abbreviated_addresses(text: &str, is_row: bool) -> Vec<String> {
    static RUN: LazyLock<Regex> = LazyLock::new(|| {
        regex(concat!(
            r"(?-u:\b)(?<network>(?:[0-9]{1,3}\.){3})",
            r"(?<ends>[0-9]{1,3}(?:(?:/\.?[0-9]{1,3}){2,}|(?:, ?\.?[0-9]{1,3})+))(?:$|[\s,;)\]]|\.(?:\s|$))",
        ))
    });
    if !text.contains([',', '/']) || is_verbatim(text) {
        return Vec::new();
    }
    let (text, mut addresses) = (refang(text), Vec::new());
    for run in RUN.captures_iter(&text) {
        let is_in_url = text[..run.get_match().start()].ends_with(['/', '.', '@', '=']);
        let ends = run["ends"].split([',', '/']).map(|it| it.trim_start_matches([' ', '.']).parse::<u8>());
        let Ok(ends) = ends.collect::<Result<Vec<_>, _>>() else { continue };
        let longest_step = match (is_row && run["ends"].contains(','), ends.len()) {
            (true, 2) => continue,
            (true, _) => 1,
            (false, 2) => FURTHEST_NEIGHBOUR,
            (false, _) => u8::MAX,
        };
        let rises = |[from, to]: &[u8; 2]| from < to && to - from <= longest_step;
        if !is_in_url && ends.array_windows().all(rises) {
            addresses.extend(ends.iter().map(|end| format!("{}{end}", &run["network"])));
        }
    }
    addresses
}
