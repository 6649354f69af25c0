//! A file's outcome and facts as rows and commands have them, and what those mean.
//!
//! The bytes are those of format 5, in which a number may be a sentinel, a sentence may be compared, and a field may have
//! several meanings. No other module knows that.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use spoor_model::{Reading, Seq, TimeRange, Timestamp};

use super::file::{self, Kept, KnownBy, Undecoded};
use super::format3;
use super::outcome::{self, FileFailure};
use super::succession::{Mark, Original, Stream};

#[derive(Serialize, Deserialize)]
enum FileOutcome {
    Indexed {
        records: u64,
        log_bytes: u64,
        time: TimeRange,
        warning: Option<String>,
    },
    /// The tag is one of the two below, or else a fingerprint of the settings.
    Failed {
        cause: String,
        tag: u64,
    },
    Forgotten,
    Expired,
}

const UNFETCHED: u64 = 0;
const LINES_LOST: u64 = u64::MAX;

fn failure_of(cause: String, tag: u64) -> FileFailure {
    match tag {
        UNFETCHED => [FileFailure::DeletedUnread, FileFailure::OverwrittenUnread]
            .into_iter()
            .find(|it| it.cause() == cause)
            .unwrap_or(FileFailure::Unreadable { cause }),
        LINES_LOST => FileFailure::LinesLost,
        settings => FileFailure::Content { cause, settings },
    }
}

fn tag_of(failure: &FileFailure) -> u64 {
    match failure {
        FileFailure::Unreadable { .. } | FileFailure::DeletedUnread | FileFailure::OverwrittenUnread => {
            UNFETCHED
        }
        FileFailure::Content { settings, .. } => (*settings).clamp(UNFETCHED + 1, LINES_LOST - 1),
        FileFailure::LinesLost => LINES_LOST,
    }
}

impl From<FileOutcome> for outcome::FileOutcome {
    fn from(stored: FileOutcome) -> Self {
        match stored {
            FileOutcome::Indexed { records, log_bytes, time, warning } => {
                Self::Indexed { records, log_bytes, time, warning }
            }
            FileOutcome::Failed { cause, tag } => Self::Failed(failure_of(cause, tag)),
            FileOutcome::Forgotten => Self::Forgotten,
            FileOutcome::Expired => Self::Expired,
        }
    }
}

impl From<outcome::FileOutcome> for FileOutcome {
    fn from(outcome: outcome::FileOutcome) -> Self {
        use outcome::FileOutcome::{Expired, Failed, Forgotten, Indexed};
        match outcome {
            Indexed { records, log_bytes, time, warning } => {
                Self::Indexed { records, log_bytes, time, warning }
            }
            Failed(failure) => Self::Failed { cause: failure.cause().to_owned(), tag: tag_of(&failure) },
            Forgotten => Self::Forgotten,
            Expired => Self::Expired,
        }
    }
}

/// A field that an older row lacks at its end is zero, `false`, `None` or empty, as all are in those of 0.1.0 and 0.2.0.
#[derive(Default, Serialize, Deserialize)]
struct FileFacts {
    reading: Reading,
    digest: Option<u64>,
    guessed_times: u64,
    records_without_fields: u64,
    cut_short: Option<String>,
    gone: bool,
    copied: bool,
    dismissed: bool,
    kept: Option<Kept>,
    read_as_of: ReadAsOf,
    #[serde(with = "format3")]
    stream: Option<Stream>,
    generation: u32,
    duplicate_of: Option<Original>,
    unfinished: bool,
    records_read_in_part: u64,
    /// Those of a gap, or else zero with `dated_again`. 0.3.0 had another use for it, but no gaps.
    successors: Vec<(u64, Timestamp)>,
    excused: bool,
    overwritten: bool,
    /// With `cut_short` it is `expired_lines`.
    lost: Option<TimeRange>,
    checksums: Vec<u8>,
    given: Vec<u64>,
    /// `known_by`: a duplicate's text, an opening if it has no bytes, or else a start.
    start: Option<Mark>,
    undecoded: Undecoded,
    undecoded_is_dismissed: bool,
    copy_is_apart: bool,
    deleted_while_denied: bool,
}

/// The first two are encoded as the `Option` of format 5. A command has facts in its middle, so they cannot grow at their end.
#[derive(Default, Serialize, Deserialize)]
enum ReadAsOf {
    #[default]
    None,
    Some(Seq),
    Sixth {
        commit: Option<Seq>,
        may_be_misread: bool,
        forms: u64,
    },
    Listed {
        commit: Option<Seq>,
        may_be_misread: bool,
        forms: u64,
        listed: file::Listed,
    },
}

/// Builds either kind of facts from the other, given the fields in which they differ.
macro_rules! facts_from {
    ($other:ident, $($differing:tt)*) => {
        Self {
            reading: $other.reading,
            digest: $other.digest,
            guessed_times: $other.guessed_times,
            records_without_fields: $other.records_without_fields,
            cut_short: $other.cut_short,
            gone: $other.gone,
            copied: $other.copied,
            dismissed: $other.dismissed,
            kept: $other.kept,
            stream: $other.stream,
            generation: $other.generation,
            duplicate_of: $other.duplicate_of,
            unfinished: $other.unfinished,
            records_read_in_part: $other.records_read_in_part,
            excused: $other.excused,
            overwritten: $other.overwritten,
            checksums: $other.checksums,
            given: $other.given,
            undecoded: $other.undecoded,
            undecoded_is_dismissed: $other.undecoded_is_dismissed,
            copy_is_apart: $other.copy_is_apart,
            deleted_while_denied: $other.deleted_while_denied,
            $($differing)*
        }
    };
}

impl From<FileFacts> for file::FileFacts {
    fn from(stored: FileFacts) -> Self {
        let known_by = stored.start.map(|mark| match mark {
            _ if stored.duplicate_of.is_some() => KnownBy::Text(mark),
            Mark { bytes: 0, hash } => KnownBy::Opening(hash),
            _ => KnownBy::Start(mark),
        });
        let (lost, expired_lines) =
            if stored.cut_short.is_some() { (None, stored.lost) } else { (stored.lost, None) };
        let (successors, dated_again) = match stored.successors[..] {
            [(0, date)] if lost.is_none() => (Vec::new(), Some(date)),
            _ => (stored.successors, None),
        };
        let unlisted = file::Listed::default();
        let (read_as_of, may_be_misread, forms, listed) = match stored.read_as_of {
            ReadAsOf::None => (None, false, 0, unlisted),
            ReadAsOf::Some(commit) => (Some(commit), false, 0, unlisted),
            ReadAsOf::Sixth { commit, may_be_misread, forms } => (commit, may_be_misread, forms, unlisted),
            ReadAsOf::Listed { commit, may_be_misread, forms, listed } => {
                (commit, may_be_misread, forms, listed)
            }
        };
        facts_from!(
            stored,
            known_by,
            lost,
            expired_lines,
            successors,
            dated_again,
            read_as_of,
            may_be_misread,
            forms,
            listed
        )
    }
}

impl From<file::FileFacts> for FileFacts {
    fn from(facts: file::FileFacts) -> Self {
        let start = facts.known_by.map(|known_by| match known_by {
            KnownBy::Start(mark) | KnownBy::Text(mark) => mark,
            KnownBy::Opening(hash) => Mark { bytes: 0, hash },
        });
        let lost = facts.lost.or(facts.expired_lines);
        let successors = facts.dated_again.map_or(facts.successors, |date| vec![(0, date)]);
        let read_as_of = match (facts.read_as_of, facts.may_be_misread, facts.forms) {
            (commit, may_be_misread, forms) if facts.listed != file::Listed::default() => {
                ReadAsOf::Listed { commit, may_be_misread, forms, listed: facts.listed }
            }
            (commit, false, 0) => commit.map_or(ReadAsOf::None, ReadAsOf::Some),
            (commit, may_be_misread, forms) => ReadAsOf::Sixth { commit, may_be_misread, forms },
        };
        facts_from!(facts, start, lost, successors, read_as_of)
    }
}

impl Serialize for outcome::FileOutcome {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        FileOutcome::from(self.clone()).serialize(output)
    }
}

impl<'de> Deserialize<'de> for outcome::FileOutcome {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        FileOutcome::deserialize(input).map(Self::from)
    }
}

impl Serialize for file::FileFacts {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        FileFacts::from(self.clone()).serialize(output)
    }
}

impl<'de> Deserialize<'de> for file::FileFacts {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        FileFacts::deserialize(input).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use serde::de::DeserializeOwned;

    use super::*;
    use crate::codec;

    #[track_caller]
    fn assert_means<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(
        stored: impl Serialize,
        meaning: T,
    ) {
        assert_eq!(codec::decode::<T>(&codec::encode(&stored)).unwrap(), meaning);
        assert_eq!(codec::encode(&meaning), codec::encode(&stored));
    }

    #[test]
    fn failures_have_the_released_bytes() {
        for (cause, tag, failure) in [
            ("403", 0, FileFailure::Unreadable { cause: "403".into() }),
            ("no text", 7, FileFailure::Content { cause: "no text".into(), settings: 7 }),
            ("it was deleted before it was read", 0, FileFailure::DeletedUnread),
            ("it was replaced before it was read", 0, FileFailure::OverwrittenUnread),
            ("it was overwritten, and the index has no copy of it", u64::MAX, FileFailure::LinesLost),
        ] {
            assert_means(
                FileOutcome::Failed { cause: cause.into(), tag },
                outcome::FileOutcome::Failed(failure),
            );
        }
    }

    #[test]
    fn fields_of_several_meanings_have_the_released_bytes() {
        let (stored, typed) = (FileFacts::default, file::FileFacts::default);
        let (mark, time, date) = (Mark { bytes: 9, hash: 8 }, Some(TimeRange::ALL), Timestamp(7));
        assert_means(
            FileFacts { start: Some(mark), ..stored() },
            file::FileFacts { known_by: Some(KnownBy::Start(mark)), ..typed() },
        );
        assert_means(
            FileFacts { start: Some(Mark { bytes: 0, ..mark }), successors: vec![(0, date)], ..stored() },
            file::FileFacts { known_by: Some(KnownBy::Opening(8)), dated_again: Some(date), ..typed() },
        );
        let original = || Some(Original { key: "a".into(), etag: spoor_model::Tag::Unknown });
        assert_means(
            FileFacts { start: Some(mark), duplicate_of: original(), ..stored() },
            file::FileFacts { known_by: Some(KnownBy::Text(mark)), duplicate_of: original(), ..typed() },
        );
        assert_means(
            FileFacts { lost: time, successors: vec![(0, date)], ..stored() },
            file::FileFacts { lost: time, successors: vec![(0, date)], ..typed() },
        );
        assert_means(
            FileFacts { lost: time, cut_short: Some("why".into()), ..stored() },
            file::FileFacts { expired_lines: time, cut_short: Some("why".into()), ..typed() },
        );
    }
}
