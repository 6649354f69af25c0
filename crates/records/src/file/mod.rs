//! Whole files: streaming one as blocks when it is indexed, and the way back into any block when it is searched.

mod asides;
mod bookkeeping;
mod comparison;
mod forms;
mod garbled;
mod numbering;
mod own_text;
mod part;
mod preamble;
mod preview;
mod read;
mod reopen;
mod resume;
mod spilling_set;

pub use asides::split_asides;
pub use comparison::{ReadingComparison, is_framed, is_read_before, may_be_no_log, settings_of};
pub use forms::{Forms, FormsSeen};
pub use numbering::Numbering;
pub use preamble::{is_of_rows, line_end_of, preamble_of};
pub use preview::{Preview, PreviewRecord, preview};
pub use read::{
    FileSummary, Following, ReadOptions, check_settings, follow_excerpt, follow_file, loose_file, read_file,
};
pub use reopen::BlockReader;
pub use resume::{
    SectionSum, first_times_in, is_asides, narrow, needs_sidecar, own_numbers, own_records, section_sums,
};
