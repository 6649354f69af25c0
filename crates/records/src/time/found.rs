//! What was found of a time, and how far it can be trusted.

use std::fmt;

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;

use super::civil::Written;
use super::zones;

#[derive(Clone, Copy)]
pub(crate) struct Located {
    pub written: Written,
    pub standing: Standing,
    /// A setting, the format, the line's start or a usual field gave it. Any other may be a date that the line mentions.
    pub is_in_its_place: bool,
    /// It stands right after a word or two, which may be a host and a program or the start of a sentence.
    pub follows_words: bool,
}

impl Located {
    pub fn in_its_place(written: Written) -> Self {
        Self { written, standing: Standing::Own, is_in_its_place: true, follows_words: false }
    }

    pub fn elsewhere(written: Written, standing: Standing) -> Self {
        Self { written, standing, is_in_its_place: false, follows_words: false }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Standing {
    Own,
    /// It is a value in a line of text, which may be only mentioning it.
    Labelled,
    /// Its name speaks of something before the event, as `firstSeen` does.
    EarlierMoment,
    /// It is the latest in a list of things that each have a time.
    OneOfSeveral,
    /// It stands among words, which may tell the event's time or any other.
    InProse {
        is_labelled: bool,
    },
    /// It is joined to other characters, as in an ID that was made at that time.
    InId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimeDoubt {
    /// The record has no usable time, so it has the file's.
    FromFile,
    /// Its date stands among words, and may be a mention.
    InProse,
    /// Its zone has a name with several meanings, of which the commonest was taken.
    AmbiguousZone(&'static str),
    /// Its zone has a name that is not known, so UTC was taken.
    UnknownZone,
    /// Some other part of it had to be inferred, as this says.
    Inferred(&'static str),
}

impl fmt::Display for TimeDoubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::FromFile => write!(f, "no time was found; set the source's time_field or time_format"),
            Self::InProse => f.write_str(
                "a line's date stands among words, and may be a mention; if it is none, set the source's time_format",
            ),
            Self::Inferred(cause) => f.write_str(cause),
            Self::UnknownZone => {
                write!(f, "a zone's name is unknown and was taken as UTC; set the source's timezone")
            }
            Self::AmbiguousZone(name) => {
                let minutes = zones::commonest_minutes(name);
                let (sign, hours, minutes) =
                    (if minutes < 0 { '-' } else { '+' }, minutes.abs() / 60, minutes.abs() % 60);
                write!(
                    f,
                    "the zone {name} is ambiguous and was taken as {sign}{hours:02}:{minutes:02}; set the source's timezone"
                )
            }
        }
    }
}

/// Blocks store these, so add only at the end.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Guess {
    UnknownZone,
    /// With the zone's place among the ambiguous ones.
    AmbiguousZone(u8),
    ZoneOrWord,
    RepeatedHour,
    YearFirstOrLast,
    Year,
    DateFromAbove,
    OtherMoment,
    Number,
    MentionOrOwn,
    EntryOrMention,
    ZoneOrHost,
    HalfOfDay,
    OneOfSeveral,
    InProse,
    DateFromProse,
    InId,
    LongBeforeItsFile,
}

impl From<Guess> for TimeDoubt {
    fn from(guess: Guess) -> Self {
        Self::Inferred(match guess {
            Guess::UnknownZone => return Self::UnknownZone,
            Guess::AmbiguousZone(zone) => return Self::AmbiguousZone(zones::ambiguous_name(zone)),
            Guess::InProse => return Self::InProse,
            Guess::ZoneOrWord => {
                "a word after a time may or may not be its zone; set the source's time_format"
            }
            Guess::RepeatedHour => "a local time lies in the hour that repeats when summer time ends",
            Guess::YearFirstOrLast => {
                "a date's year of two digits may stand first or last; set the source's time_format"
            }
            Guess::Year => "times have no year, and the file's name and its date disagree about it",
            Guess::DateFromAbove | Guess::DateFromProse => {
                "times of day have no date that can be read, and took that of a line above; set the source's time_format"
            }
            Guess::Number => {
                "a number gives a time decades ago or years ahead, so it may not count from 1970; if it does, set the source's time_format to %s"
            }
            Guess::MentionOrOwn => {
                "a line's time is hours before the entry above, and was taken for a mention; set the source's timezone"
            }
            Guess::EntryOrMention => {
                "a line that starts with a label and a time was taken for a part of the entry above; set the source's time_format to how entries start"
            }
            Guess::ZoneOrHost => {
                "a word after syslog's time may be its zone or its host; set the source's timezone"
            }
            Guess::InId => {
                "a line's only date may be a part of an ID; if it is none, set the source's time_format"
            }
            Guess::LongBeforeItsFile => {
                "a date after some words lies long before its file landed, and may be a mention; if it is none, set the source's time_format"
            }
            Guess::HalfOfDay => "a word after a time is not understood, and may mean the afternoon",
            Guess::OneOfSeveral => "a record holds a list of events, and has the time of the last",
            Guess::OtherMoment => "the only time is that of another moment; set the source's time_field",
        })
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) enum FoundTime {
    Sure(Timestamp),
    Likely(Timestamp, Guess),
    #[default]
    None,
    /// From the sixth edition on, one that was not [in its place](Located::is_in_its_place).
    Elsewhere(Timestamp, Option<Guess>),
}

impl FoundTime {
    #[inline]
    pub fn if_sure(self) -> Option<Timestamp> {
        if let Self::Sure(time) = self { Some(time) } else { None }
    }

    #[inline]
    pub fn may_be_mention(self) -> bool {
        matches!(self, Self::Elsewhere(..) | Self::Likely(_, Guess::InProse | Guess::DateFromProse))
    }

    #[inline]
    pub fn guess(self) -> Option<Guess> {
        match self {
            Self::Likely(_, guess) => Some(guess),
            Self::Elsewhere(_, guess) => guess,
            Self::Sure(_) | Self::None => None,
        }
    }

    pub fn guessed(self, guess: Guess) -> Self {
        match self {
            Self::Elsewhere(time, _) => Self::Elsewhere(time, Some(guess)),
            _ => self.value().map_or(Self::None, |time| Self::Likely(time, guess)),
        }
    }

    pub fn elsewhere(self) -> Self {
        self.value().map_or(Self::None, |time| Self::Elsewhere(time, self.guess()))
    }

    #[inline]
    pub fn value(self) -> Option<Timestamp> {
        match self {
            Self::Sure(time) | Self::Likely(time, _) | Self::Elsewhere(time, _) => Some(time),
            Self::None => None,
        }
    }
}

impl From<Option<Timestamp>> for FoundTime {
    #[inline]
    fn from(time: Option<Timestamp>) -> Self {
        time.map_or(Self::None, Self::Sure)
    }
}

/// All that is worked out of a record's time.
#[derive(Clone, Copy)]
pub(crate) struct Dating {
    pub time: FoundTime,
    pub lacks_zone: bool,
    /// False for a line that only continues another.
    pub is_stated: bool,
}
