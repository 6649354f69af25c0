//! Works out which of a version's lines are saved already, so that each is shown once and judged once.
//!
//! Nothing is taken for a correction. A line that leaves its file stays, and two equal lines are one only on evidence:
//!
//! 1. A file shows all its records, once its writer has finished them.
//! 2. A copy shows none: a second name of an inode, a file that a namesake starts with, or one that was rewritten as others.
//! 3. Lines that leave a file stay as *gone* lines, from the index's copy or else as a gap.
//! 4. A file takes equal lines, one for one, from its own last text, its copies, and the gone texts for which there is
//!    [`evidence`]. It takes none from another file that still shows them, unless it is a rewrite of that.
//! 5. Rules judge exactly the lines that were not taken.
//! 6. The index copies what can change.
//! 7. Sources do not matter: a file that its source has given up is gone for the source that has its path now.
//!
//! journal/line-identity.md says why.

mod comparison;
mod earlier;
mod earlier_times;
mod evidence;
mod gap;
mod lines;
mod opening;
mod own_matches;
mod parts;
pub(super) mod past;
mod plan;
pub(super) mod prerequisites;
mod presence;
mod prints;
mod recoded;
mod record_sum;
mod rest;
mod samples;
mod saved;
mod sections;
mod subject;
mod unmarked;

pub(super) use comparison::compare;
pub(crate) use earlier::next_generation;
pub(crate) use earlier::{clue_of_name, clue_of_places, clues_of_removed};
pub(super) use gap::{Taken, not_in_rest, successors_of, taken_from};
pub(super) use lines::has_two_times;
pub(super) use opening::Opening;
pub(crate) use own_matches::own_matches;
pub(super) use parts::ceded_to_other_parts;
pub(crate) use plan::names_from_outside;
pub(super) use plan::{Plan, Text, Verdict, leave_out_rivals};
pub(super) use prints::Print;
pub(super) use record_sum::RecordSum;
pub(super) use rest::write_rests;
pub(super) use samples::{Hunt, Sample};
pub(crate) use subject::BLOB_ENDED_AFTER;
pub(super) use subject::{Context, Predecessor, Subject};
