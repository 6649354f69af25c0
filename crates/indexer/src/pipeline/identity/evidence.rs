//! When equal lines of two texts are the same events, as policy with no I/O.
//!
//! Logs repeat themselves, so equal text alone proves nothing. It takes a shared start under a related name, or a line
//! that cannot have been written again because the older text had gone on to later times.

use spoor_model::rotation::{are_namesakes, follows, split, uncompressed};
use spoor_model::{Overwrites, TimeRange, Timestamp};

use super::earlier::Earlier;
use super::lines::has_two_times;

/// How a version's file stands to an earlier text's.
#[derive(Clone, Copy, Default)]
pub(super) struct Relation {
    pub is_same_key: bool,
    pub is_same_inode: bool,
    /// The version's name could have been made from one of the other's last ones.
    pub follows: bool,
    /// It is the other's with the ending of a compression.
    pub compresses: bool,
    pub is_followed: bool,
    pub is_namesake: bool,
    pub is_same_folder: bool,
}

impl Relation {
    /// `name` is the one that the text has now, or had last.
    pub fn of(key: &str, name: &str, earlier: &Earlier) -> Self {
        let names = || earlier.links().iter().map(String::as_str).chain([name]);
        Self {
            is_same_key: key == name,
            is_same_inode: false,
            follows: names().any(|name| follows(key, name)),
            compresses: key != name && uncompressed(key) == name,
            is_followed: follows(name, key),
            is_namesake: names().chain([earlier.first_name()]).any(|name| are_namesakes(key, name)),
            is_same_folder: split(key).0 == split(name).0,
        }
    }

    /// Whether the version could be a rewrite of the text.
    pub fn is_near(self) -> bool {
        self.is_same_key || self.is_same_inode || (self.is_namesake && self.is_same_folder)
    }
}

/// One of two texts starts with the other.
#[derive(Clone, Copy)]
pub(super) struct SharedStart {
    pub times: TimeRange,
    /// It is all of the earlier text.
    pub is_whole: bool,
    /// And all of the version's.
    pub is_equal: bool,
}

/// What a shared start makes of a namesake that is still there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Copying {
    /// The shorter is a copy of the longer.
    Sure,
    /// It is taken for one until it has been still. Another generation may only say the same.
    Likely,
    No,
}

/// A version beside an earlier text.
#[derive(Clone, Copy)]
pub(super) struct Pair {
    pub relation: Relation,
    /// Whether the text is of the log that the version goes on with. `None` if it has taken no lines yet.
    pub is_same_log: Option<bool>,
    pub is_local: bool,
    /// The version was there when its source was added.
    pub is_old: bool,
    pub overwrites: Overwrites,
}

impl Pair {
    /// `is_younger` says whether the version's file was made after the other.
    pub fn copying(self, shared: TimeRange, is_younger: bool) -> Copying {
        let Relation { follows, is_followed, compresses, is_namesake, .. } = self.relation;
        let is_being_compressed = compresses && is_younger && !(self.is_old && shared.is_empty());
        if !is_namesake {
            Copying::No
        } else if has_two_times(shared) || is_being_compressed || self.overwrites != Overwrites::Keep {
            Copying::Sure
        } else if !shared.is_empty() || (if is_younger { follows } else { is_followed }) {
            Copying::Likely
        } else {
            Copying::No
        }
    }

    /// Whether any shared start would do.
    pub fn is_next_part(self) -> bool {
        self.is_same_log.unwrap_or(self.relation.follows)
    }

    pub fn needs_no_evidence(self) -> bool {
        self.relation.is_same_key && self.overwrites != Overwrites::Keep
    }

    pub fn is_shown_by_start(self, start: SharedStart) -> bool {
        let Relation { is_same_key, is_namesake, .. } = self.relation;
        // A file in a directory can be moved anywhere. Two objects under unrelated keys are two deliveries.
        let may_be_it = is_same_key || is_namesake || (start.is_whole && self.is_local);
        let is_telling = has_two_times(start.times) || (start.is_equal && !start.times.is_empty());
        self.needs_no_evidence() || self.is_next_part() || (may_be_it && is_telling)
    }

    /// `earliest` is the time of the first line that both have, and `stated` are the times of the whole earlier text. The
    /// next log may repeat a line of its last instant, but no earlier one.
    pub fn is_shown_by_line(self, earliest: Option<Timestamp>, stated: TimeRange) -> bool {
        let is_before_the_end = |time| TimeRange::at(time).to < stated.to;
        self.needs_no_evidence() || (self.relation.is_near() && earliest.is_some_and(is_before_the_end))
    }
}
