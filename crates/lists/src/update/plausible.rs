//! Tells a download that failed from a feed that has changed. No I/O.

use crate::list::{Likeness, List};

/// All entries of so short a list may well change at once.
const FEW_ENTRIES: u64 = 10;

/// Why a file that lacks so many of the list's entries is not taken on trust. One that `stops_short` has nothing new, and
/// lacks the end of the last one.
pub(super) fn doubt(list: &List, file: &Likeness, lacking: u64, stops_short: bool) -> Option<String> {
    let (entries, earlier) = (list.entries(), &list.likeness);
    let sign = match () {
        _ if lacking == 0 => return None,
        _ if file.kinds.is_disjoint(&earlier.kinds) => ", and has none of their kinds",
        _ if entries <= FEW_ENTRIES => return None,
        _ if 2 * lacking > entries => "",
        _ if earlier.ends_with_a_line && !file.ends_with_a_line => {
            ", and unlike the last one ends within a line"
        }
        // The hits of a watched entry never page while it is missing. A table may well lose its last row.
        _ if stops_short && list.settings.watch => ", and has nothing new but stops before the last one did",
        _ => return None,
    };
    Some(format!(
        "the file lacks {lacking} of the {entries} entries of `{}`{sign}, as a failed download would, so nothing was \
         changed; if it is right, give --yes",
        list.name
    ))
}
