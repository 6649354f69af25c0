//! A record's time, and how far it can be trusted.

use spoor_model::Timestamp;

use super::continuation::{self, Stated};
use super::locate::{in_usual_place, locate};
use crate::Record;
use crate::edition::Change;
use crate::formats::Envelope;
use crate::time::found::{Dating, FoundTime, Guess, Located, Standing, TimeDoubt};
use crate::time::{DAY, Written, in_text};

impl Record<'_> {
    #[inline]
    pub fn time(&self) -> Timestamp {
        let of_file = || self.context.first_times.of(self.number()).unwrap_or(self.context.time.file_time);
        // No range holds the last instant, since a range's end is left out.
        self.own_time().unwrap_or_else(of_file).min(Timestamp(i64::MAX - 1))
    }

    /// None if it has the time of a version of its file.
    #[inline]
    fn own_time(&self) -> Option<Timestamp> {
        match self.found_time() {
            FoundTime::Sure(time) => Some(time),
            found => found.value().filter(|it| found.guess().is_none() || *it != self.context.time.file_time),
        }
    }

    #[inline]
    pub fn time_doubt(&self) -> Option<TimeDoubt> {
        match self.found_time() {
            FoundTime::None => Some(TimeDoubt::FromFile),
            found => found.guess().map(Into::into),
        }
    }

    #[inline]
    pub fn time_is_guessed(&self) -> bool {
        self.time_doubt().is_some()
    }

    /// Whether its time comes from its text, and not from its file's date.
    #[inline]
    pub fn has_own_time(&self) -> bool {
        !self.is_aside() && self.own_time().is_some()
    }

    /// Whether retention goes by its file's time, since its own is a guess and long past: the mere mention of a date, or
    /// when it arrived in a log that still grows.
    #[inline]
    pub fn expires_with_its_file(&self) -> bool {
        (self.found_time().may_be_mention() || self.own_time().is_none())
            && self.time() < self.context.time.file_time.minus(Timestamp::GUESS_MARGIN)
    }

    #[inline]
    pub(crate) fn may_only_mention_its_time(&self) -> bool {
        self.found_time().may_be_mention()
    }

    /// Whether it states a local time, which was taken as UTC because neither it nor its source names a zone.
    #[inline]
    pub fn lacks_zone(&self) -> bool {
        self.dating().lacks_zone
    }

    /// False for a line that only continues another, as those of a stack trace do.
    #[inline]
    pub fn states_time(&self) -> bool {
        debug_assert_eq!(self.dating().is_stated, self.stated_time().is_time());
        self.dating().is_stated
    }

    pub(crate) fn written_time(&self) -> Option<Written> {
        locate(self.view(), self.plain_line(), self.context).map(|located| located.written)
    }

    #[inline]
    fn found_time(&self) -> FoundTime {
        self.dating().time
    }

    #[inline]
    fn dating(&self) -> &Dating {
        self.parser.time.get().unwrap_or_else(|| self.find_time())
    }

    /// The cell's own way to be filled is cold: it is compiled for size, and stalls on copying what it is given.
    #[inline(never)]
    fn find_time(&self) -> &Dating {
        if let Some(dating) = in_usual_place(self.view(), self.context).filter(|_| !self.is_aside()) {
            _ = self.parser.time.set(dating);
        }
        self.parser.time.get_or_init(|| self.find_unusual_time())
    }

    #[inline(never)]
    fn find_unusual_time(&self) -> Dating {
        if self.is_aside() {
            let time = continuation::stored_for_asides(self.context).into();
            return Dating { time, lacks_zone: false, is_stated: self.stated_time().is_time() };
        }
        let located = locate(self.view(), self.plain_line(), self.context);
        let unzoned = located.as_ref().map(|it| it.written).filter(|it| self.context.time.lacks_zone(*it));
        let stated = self.stated_by(located);
        let time = match stated {
            Stated::Own(time) => time,
            stated => continuation::inherit(self, stated),
        };
        // A date that the line only mentions has not become its time.
        let lacks_zone = unzoned
            .is_some_and(|it| time.value().is_some() && self.context.time.place(it).value() == time.value());
        Dating { time, lacks_zone, is_stated: stated.is_time() }
    }

    #[inline]
    pub(super) fn stated_time(&self) -> Stated {
        self.stated_by(locate(self.view(), self.plain_line(), self.context))
    }

    #[inline]
    fn stated_by(&self, located: Option<Located>) -> Stated {
        let (rules, line) = (&self.context.time, self.plain_line());
        // A line in a log's own format, such as CEF, is an event even if it has no time.
        let may_continue = || {
            matches!(self.format(), "text" | "key-value" | "json")
                && continuation::may_continue(self.context, self.raw())
                && self.envelope.and_then(Envelope::kind).is_none()
        };
        let Some(Located { written, standing, is_in_its_place, follows_words }) = located else {
            if rules.habits.is_audit_log {
                return Stated::Nothing;
            }
            if !may_continue() {
                return Stated::Own(FoundTime::None);
            }
            let clock = (rules.edition.has(Change::ClockWithoutDate) && !rules.knows_entries())
                .then(|| in_text::leading_clock(line))
                .flatten();
            return clock.map_or(Stated::Nothing, Stated::Clock);
        };
        let found = match rules.place(written) {
            // A log's own format says what its numbers count.
            FoundTime::Likely(time, Guess::Number)
                if !matches!(self.format(), "json" | "csv" | "text" | "key-value") =>
            {
                FoundTime::Sure(time)
            }
            // Retention must not remove a record by a guess.
            FoundTime::Likely(time, Guess::Number) => {
                FoundTime::Likely(time.max(rules.file_time), Guess::Number)
            }
            found => found,
        };
        let found = if is_in_its_place || rules.edition.lacks(Change::TimesOutOfPlace) {
            found
        } else {
            // Retention does not trust such a time, so an answer must not either.
            let is_long_past =
                found.if_sure().is_some_and(|it| it < rules.file_time.minus(Timestamp::GUESS_MARGIN));
            match is_long_past && follows_words && rules.edition.has(Change::LongPastMentionsAreGuesses) {
                true => found.elsewhere().guessed(Guess::LongBeforeItsFile),
                false => found.elsewhere(),
            }
        };
        let margin =
            if rules.edition.has(Change::NarrowMarginOfGuesses) { Timestamp::GUESS_MARGIN } else { DAY };
        match standing {
            Standing::Labelled | Standing::InProse { is_labelled: true } if may_continue() => {
                let may_be_entry = rules.edition.has(Change::EntriesAmongLabelledTimes)
                    && !rules.knows_entries()
                    && in_text::starts_with_name_of_time(line);
                Stated::Labelled {
                    time: found,
                    may_be_entry,
                    is_in_prose: !matches!(standing, Standing::Labelled),
                }
            }
            Standing::InProse { .. } => Stated::Own(found.guessed(Guess::InProse)),
            // It may lie any time before the event, and retention must not remove a fresh record by it.
            Standing::EarlierMoment if found.value() < Some(rules.file_time.minus(margin)) => {
                Stated::Own(FoundTime::Likely(rules.file_time, Guess::OtherMoment))
            }
            Standing::EarlierMoment => Stated::Own(found.guessed(Guess::OtherMoment)),
            Standing::InId => Stated::Own(found.guessed(Guess::InId)),
            Standing::OneOfSeveral => Stated::Own(found.guessed(Guess::OneOfSeveral)),
            Standing::Labelled | Standing::Own => Stated::Own(found),
        }
    }
}
