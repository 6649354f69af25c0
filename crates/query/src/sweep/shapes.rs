//! What one value or one title looks like. A sweep and the readers of stored lists share these, and nothing else.

pub use super::cells::is_rounded_by_a_sheet;
pub use super::columns::is_named;
pub use super::entry::{has_shape, is_verbatim};
pub use super::hosts::{has_usual_ending, is_file_name, is_lookalike};
use super::ranges::{DASHED, Range, each_range_in};
pub use super::ranges::{End, is_block, networks};
pub use super::remarks::{is_only_layout, tidy, without_folder};
pub use super::spot::SINKS;
pub use super::stix::{is_conjunction, stix};
pub use super::titles::{Role, heads_kinds, is_field_name};
pub use super::variants::with_plain_ampersands;
use crate::text::Network;

/// Whether an indicator would be only what follows a label, as in `user: root`.
pub fn is_labelled(text: &str) -> bool {
    super::entry::labelled(text).is_some()
}

/// The networks of each range of addresses in the text, and the text of each that may be none.
pub fn ranges_in(text: &str) -> Vec<Result<Network, String>> {
    let mut found = Vec::from_iter(DASHED.find_iter(text).map(|it| Err(it.as_str().to_owned())));
    let Ok(()) = each_range_in::<std::convert::Infallible>(text, |range| {
        match range {
            Range::Sure(networks) => found.extend(networks.into_iter().map(Ok)),
            Range::Perhaps(text) => found.push(Err(text)),
            Range::Unlikely(_) => {}
        }
        Ok(())
    });
    found
}
