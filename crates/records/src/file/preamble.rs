//! What lies before a file's first block, for reading the file again from copies of its blocks.

use spoor_model::BlockInfo;

use super::resume::Resume;
use crate::formats::Layout;

/// As far as that block's description tells: a table's row of names, but no title above it.
pub fn preamble_of(first: &BlockInfo) -> String {
    match Resume::decode(&first.resume).map(|resume| resume.head.framer.layout) {
        Ok(Layout::Columns(header)) => header.row_of_names().unwrap_or_default(),
        _ => String::new(),
    }
}

/// The line end of that block's file.
pub fn line_end_of(first: &BlockInfo) -> u8 {
    Resume::decode(&first.resume).map_or(b'\n', |resume| resume.head.framer.line_end)
}

/// Whether that block's text was made from the rows of a Parquet file.
pub fn is_of_rows(first: &BlockInfo) -> bool {
    Resume::decode(&first.resume).is_ok_and(|resume| resume.head.framer.layout == Layout::JsonLines)
}
