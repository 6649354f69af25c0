//! When equal lines of two texts are the same events, as policy with no I/O.
//!
//! Logs repeat themselves, so equal text alone proves nothing. It takes a shared start under a related name, or a line
//! that cannot have been written again because the older text had gone on to later times.

use std::collections::HashSet;

use spoor_model::rotation::{are_namesakes, follows, split, uncompressed};
use spoor_model::{Overwrites, TimeRange, Timestamp};
use spoor_store::{is_draft, without_draft_suffix};

use super::earlier::Earlier;
use super::lines::{Line, Shared, Survey, has_two_times, times_of};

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
    /// One of the two names is a draft of the other.
    pub has_draft: bool,
    pub is_namesake: bool,
    pub is_same_folder: bool,
}

impl Relation {
    /// `name` is the one that the text has now, or had last.
    pub fn of(key: &str, name: &str, earlier: &Earlier) -> Self {
        let names = || earlier.links().iter().map(String::as_str).chain([name]);
        let has_draft = is_draft_of(name, key) || is_draft_of(key, name);
        if earlier.is_stranger {
            return Self { is_same_folder: split(key).0 == split(name).0, ..Self::default() };
        }
        Self {
            has_draft,
            is_same_key: key == name,
            is_same_inode: false,
            follows: is_draft_of(name, key) || names().any(|name| follows(key, name)),
            compresses: key != name && uncompressed(key) == name,
            is_followed: follows(name, key),
            is_namesake: has_draft
                || names().chain([earlier.first_name()]).any(|name| are_namesakes(key, name)),
            is_same_folder: split(key).0 == split(name).0,
        }
    }

    /// Whether the version could be a rewrite of the text.
    pub fn is_near(self) -> bool {
        self.is_same_key || self.is_same_inode || (self.is_namesake && self.is_same_folder)
    }
}

fn is_draft_of(draft: &str, key: &str) -> bool {
    let ((folder, name), (final_folder, final_name)) = (split(draft), split(key));
    let shown = name.trim_start_matches('.');
    let is_beside =
        folder.strip_prefix(final_folder).is_some_and(|below| below.split_terminator('/').all(is_draft));
    let made_for = [Some(without_draft_suffix(shown).unwrap_or(shown)), without_unique_ending(name)];
    draft != key && is_beside && made_for.contains(&Some(final_name))
}

/// `app.log` for `.app.log.6E9cA1`, whose ending is that of `mkstemp`, as with rsync.
fn without_unique_ending(name: &str) -> Option<&str> {
    let (stem, ending) = name.strip_prefix('.')?.rsplit_once('.')?;
    (ending.len() == 6 && ending.bytes().all(|it| it.is_ascii_alphanumeric())).then_some(stem)
}

/// One of two texts starts with the other.
#[derive(Clone, Copy)]
pub(super) struct SharedStart {
    pub times: TimeRange,
    /// It is all of the earlier text.
    pub is_whole: bool,
}

/// If a version may be an earlier text that was cut back and has gone on, the number of its first line after the cut.
///
/// It then has the text's start in place, lacks some of the rest, and says nothing more from before the text's last instant.
/// What it says of that instant may be new events, however alike.
/// `has_given_start` is for a start that `saved` lacks.
pub(super) fn first_after_cut(
    survey: &Survey,
    saved: &[Line],
    stated: TimeRange,
    has_given_start: bool,
) -> Option<u64> {
    let differs = |old: &&Line| survey.record(old.number).is_some_and(|new| new.hash != old.hash);
    let first = saved.iter().filter(differs).map(|old| old.number).min()?;
    let has_start = has_given_start || saved.iter().any(|old| old.number < first);
    let later = times_of(survey.lines.iter().filter(|new| new.number >= first));
    // The text may have been read in another zone. A line that both have shows by how much.
    let shift_of = |old: &Line| Some(old.time()?.0.saturating_sub(survey.record(old.number)?.time()?.0));
    let shift = saved.iter().rev().filter(|old| old.number < first).find_map(shift_of).unwrap_or(0);
    let resumed = || TimeRange::at(Timestamp(later.from.0.saturating_add(shift)));
    if !has_start || later.is_empty() || resumed().to < stated.to {
        return None;
    }
    let cut = Vec::from_iter(saved.iter().copied().filter(|old| old.number >= first && !old.is_aside()));
    (survey.share(&cut, false).given.len() < cut.len()).then_some(first)
}

/// Whether a version that has these lines of a text is a rewrite of it, even if a file still has that text.
pub(super) fn is_edit(shared: &Shared, stated: TimeRange) -> bool {
    has_two_times(times_of(shared.given.iter().filter(|it| times_of([*it]).to < stated.to)))
}

/// Whether a version has each of a text's so many records in its place.
pub(super) fn starts_with_all(survey: &Survey, saved: &[Line], records: u64) -> bool {
    let is_in_place = |old: &&Line| survey.record(old.number).is_some_and(|new| new.hash == old.hash);
    saved.iter().filter(is_in_place).count() as u64 == records
}

fn repeats_a_line(lines: &[Line]) -> bool {
    HashSet::<u64>::from_iter(lines.iter().map(|it| it.hash)).len() < lines.len()
}

/// Whether a version starts with all that an earlier text said in its last instant, as a window does that includes both its ends.
/// A log that repeats itself could too, so the text must repeat no line. And either the key has slid before, or they share two lines
/// and span the same length of time.
pub(super) fn starts_with_last_instant(
    survey: &Survey,
    saved: &[Line],
    stated: TimeRange,
    has_slid: bool,
) -> bool {
    let is_last = |line: &&Line| line.time().is_some_and(|time| TimeRange::at(time).to == stated.to);
    let last = Vec::from_iter(saved.iter().filter(is_last));
    let is_start =
        (1..).zip(&last).all(|(number, old)| survey.record(number).is_some_and(|new| new.hash == old.hash));
    let span = |times: TimeRange| times.to.since(times.from);
    let is_window = || has_slid || (last.len() > 1 && span(times_of(&survey.lines)) == span(stated));
    has_two_times(stated) && !last.is_empty() && is_start && is_window() && !repeats_a_line(saved)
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
    /// The version is compressed, or the text's file was truncated, as it is after a copy has been made.
    pub may_be_archive: bool,
    /// The version is exactly the text of a plain local file, compressed in its folder.
    pub is_packed_form: bool,
    /// The version is the very one from which the text's lines were read.
    pub is_put_back: bool,
    pub overwrites: Overwrites,
}

impl Pair {
    /// `is_younger` says whether the version's file was made after the other.
    pub fn copying(self, shared: TimeRange, is_younger: bool) -> Copying {
        let Relation { follows, is_followed, compresses, has_draft, is_namesake, .. } = self.relation;
        let is_being_compressed = compresses && is_younger && !(self.is_old && shared.is_empty());
        if !is_namesake {
            Copying::No
        } else if has_two_times(shared)
            || is_being_compressed
            || has_draft
            || self.overwrites != Overwrites::Keep
        {
            Copying::Sure
        } else if (is_younger && (follows || !shared.is_empty())) || (!is_younger && is_followed) {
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
        let is_related = is_same_key || is_namesake;
        // A file can be moved anywhere.
        let may_be_it = is_related || start.is_whole;
        // Most objects are compressed from the start.
        let is_archived = self.may_be_archive
            && (self.is_local || is_namesake)
            && start.is_whole
            && !is_same_key
            && !start.times.is_empty();
        let is_telling =
            has_two_times(start.times) || is_archived || (is_related && self.overwrites != Overwrites::Keep);
        self.needs_no_evidence()
            || self.is_next_part()
            || self.is_packed_form
            || self.is_put_back
            || (may_be_it && is_telling)
    }

    /// For a text of which only the alerted lines are known. A version with two of its earlier times is no next log.
    pub fn is_shown_by_overlap(self, lines: &[Line], stated: TimeRange) -> bool {
        let is_earlier = |time| stated.contains(time) && TimeRange::at(time).to < stated.to;
        let earlier = lines.iter().filter(|line| line.time().is_some_and(is_earlier));
        self.relation.is_near() && has_two_times(times_of(earlier))
    }

    /// `stated` are the times of the whole earlier text. The next log may repeat a line of its last instant, or the late
    /// lines of one other instant if it has said them more than once, but no others.
    pub fn is_shown_by_line(self, shared: &Shared, stated: TimeRange) -> bool {
        let times = times_of(&shared.given);
        let is_before_the_end = !times.is_empty() && TimeRange::at(times.from).to < stated.to;
        let is_telling = is_before_the_end && (has_two_times(times) || shared.has_unique_line);
        self.needs_no_evidence() || (self.relation.is_near() && is_telling)
    }
}
