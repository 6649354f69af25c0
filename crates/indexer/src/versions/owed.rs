//! What is owed is the listed versions of a key, less those that the ledger has judged. Policy with no I/O.

use std::collections::HashSet;

use spoor_catalog::Clue;
use spoor_model::{FileVersion, Timestamp};

/// What the ledger says of one key's versions.
pub(crate) struct Judged<'a> {
    pub key: &'a str,
    /// Those that landed before this are not wanted.
    pub owed_from: Timestamp,
    /// Each verdict on a version that is dated since has left a clue. Of earlier ones only their order tells: those behind the
    /// last have had their turns.
    pub clues_from: Timestamp,
    /// The version that was judged last.
    pub last: Option<FileVersion>,
    /// Those that could not be fetched, and so are failed files.
    pub gaps: Vec<FileVersion>,
    /// Likewise, but their owner has accepted that.
    pub dismissed: Vec<FileVersion>,
    /// Those of [`Self::clues_to_ask`] that the ledger has.
    pub clues: HashSet<u64>,
}

impl Judged<'_> {
    /// Whether it is the last that was judged, or stands behind that.
    pub fn has_passed(&self, version: &FileVersion) -> bool {
        self.last.as_ref().is_some_and(|last| {
            let (second, last_second) = (version.modified.seconds(), last.modified.seconds());
            second < last_second
                || match last.id {
                    Some(_) => last.id == version.id,
                    None => last.same_content(version) && second == last_second,
                }
        })
    }

    pub fn has_bytes_of(&self, version: &FileVersion) -> bool {
        self.last.as_ref().is_some_and(|last| last.same_content(version))
    }

    pub fn is_gap(&self, version: &FileVersion) -> bool {
        self.gaps.iter().any(|gap| gap.same_content(version))
    }

    /// Whether nothing is owed that stands behind this version, which the last has passed.
    pub fn is_settled_behind(&self, version: &FileVersion) -> bool {
        version.modified < self.clues_from && self.gaps.is_empty()
    }

    /// The versions that are owed unless one of their clues is there, newest first and with their positions.
    ///
    /// One that came after the last is known by its ID, since old bytes may be new events. One behind the last has ended late,
    /// as a slow upload or a replica does, or could not be listed in its turn. It is of no use if its bytes have been read.
    fn in_doubt<'v>(&self, newest_first: &'v [FileVersion]) -> Vec<(usize, &'v FileVersion, Vec<u64>)> {
        let last = newest_first.iter().position(|it| self.has_passed(it)).unwrap_or(usize::MAX);
        let with_clues = |(at, version): (usize, &'v FileVersion)| {
            let is_behind = at >= last;
            let from = if is_behind { self.owed_from.max(self.clues_from) } else { self.owed_from };
            let is_wanted = version.size > 0
                && (version.modified >= from || self.is_gap(version))
                && !(is_behind && self.has_bytes_of(version))
                && !self.dismissed.iter().any(|it| it.same_content(version));
            // An entry with no ID keeps its date when it gets the ETag of an equal upload.
            let may_be_last = self.last.as_ref().is_some_and(|last| {
                last.id.is_none() && last.modified.seconds() == version.modified.seconds()
            });
            let of_bytes = (is_behind || may_be_last).then(|| Clue::of_bytes(self.key, version));
            let clues = Clue::of_upload(self.key, version).into_iter().chain(of_bytes);
            is_wanted.then(|| (at, version, clues.collect()))
        };
        newest_first.iter().enumerate().filter_map(with_clues).collect()
    }

    pub fn clues_to_ask(&self, newest_first: &[FileVersion]) -> Vec<u64> {
        self.in_doubt(newest_first).into_iter().flat_map(|(.., clues)| clues).collect()
    }

    /// Oldest first, up to the one at position `newest`. Of equal uploads in a row, only one is read.
    pub fn owed(&self, newest_first: &[FileVersion], newest: usize) -> Vec<FileVersion> {
        let mut in_doubt = self.in_doubt(newest_first);
        in_doubt.retain(|(at, _, clues)| *at >= newest && !clues.iter().any(|it| self.clues.contains(it)));
        in_doubt.dedup_by(|(_, older, _), (_, newer, _)| older.same_content(newer));
        in_doubt.pop_if(|(_, oldest, _)| self.has_bytes_of(oldest));
        in_doubt.into_iter().rev().map(|(_, version, _)| version.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use spoor_model::VersionId;

    use super::*;

    /// One version a second for each letter, which stands for its bytes. A dash is an empty one.
    fn history(oldest_first: &str) -> Vec<FileVersion> {
        let version = |(at, text): (usize, char)| FileVersion {
            id: Some(VersionId(at.to_string().into())),
            ..FileVersion::new(text.to_string(), u64::from(text != '-'), Timestamp::from_seconds(at as i64))
        };
        Vec::from_iter(oldest_first.char_indices().rev().map(version))
    }

    /// Takes the positions of the versions that were judged, from the oldest and in the order of their verdicts.
    fn after(listed: &[FileVersion], verdicts: &[usize]) -> Judged<'static> {
        let mut judged = Vec::from_iter(verdicts.iter().map(|at| listed[listed.len() - 1 - at].clone()));
        let last = judged.pop();
        let clues = judged.iter().flat_map(|it| [Clue::of_bytes("a", it), Clue::of_upload("a", it).unwrap()]);
        let (clues, gaps, dismissed) = (clues.collect(), Vec::new(), Vec::new());
        Judged {
            key: "a",
            owed_from: Timestamp::MIN,
            clues_from: Timestamp::MIN,
            last,
            gaps,
            dismissed,
            clues,
        }
    }

    fn owed(judged: &Judged<'_>, listed: &[FileVersion]) -> String {
        judged.owed(listed, 0).iter().map(|it| it.etag.text()).collect()
    }

    #[test]
    fn all_that_has_no_verdict_is_owed_oldest_first() {
        for (versions, verdicts, expected) in [
            ("abc", &[][..], "abc"),
            ("abc", &[0], "bc"),
            ("a-", &[], "a"),
            ("a-", &[1], "a"),
            ("aabb", &[0], "b"),
            ("aba", &[0], "ba"),
            ("abac", &[0, 1], "ac"),
            ("abcd", &[0, 2], "bd"),
            ("abcd", &[0, 2, 3, 1], ""),
            ("abac", &[0, 1, 3], ""),
        ] {
            let listed = history(versions);
            assert_eq!(owed(&after(&listed, verdicts), &listed), expected, "{versions} after {verdicts:?}");
        }
    }

    #[test]
    fn what_an_earlier_release_may_have_judged_is_owed_only_if_it_is_a_gap() {
        let listed = history("abcde");
        let mut judged = Judged { clues_from: Timestamp::from_seconds(2), ..after(&listed, &[3]) };
        assert_eq!(owed(&judged, &listed), "ce");
        judged.gaps.push(listed[4].clone());
        assert_eq!(owed(&judged, &listed), "ace");
        judged.dismissed.push(listed[2].clone());
        assert_eq!(owed(&judged, &listed), "ae");
    }

    /// Every history of five uploads, of which any may be unlisted until the others have been judged.
    #[test]
    fn judging_the_oldest_that_is_owed_reads_all_bytes_and_no_upload_twice() {
        for (number, late) in (0..4usize.pow(5)).flat_map(|number| (0..6).map(move |late| (number, late))) {
            let versions = String::from_iter((0..5).map(|at| ['a', 'b', 'c', '-'][number >> (2 * at) & 3]));
            let (all, mut verdicts) = (history(&versions), Vec::new());
            let early = Vec::from_iter(all.iter().filter(|it| it.modified.seconds() != late).cloned());
            for listed in [&early, &all] {
                while let Some(next) = after(&all, &verdicts).owed(listed, 0).first() {
                    let at = next.modified.seconds() as usize;
                    assert!(!verdicts.contains(&at), "{versions} with {late} late: {verdicts:?}");
                    verdicts.push(at);
                }
            }
            let is_read = |text| text == b'-' || verdicts.iter().any(|at| versions.as_bytes()[*at] == text);
            assert!(versions.bytes().all(is_read), "{versions} with {late} late: {verdicts:?}");
        }
    }
}
