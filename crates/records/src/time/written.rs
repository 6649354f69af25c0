//! The usual spellings of a date and time, read in one pass with no layout given.

use super::civil::{Civil, MONTHS, Written, billionths, value};
use super::zones::{self, Zone};
use super::{epoch, small_letters, usual};
use crate::edition::{Change, Edition};

/// Reads a value that is nothing but a time.
#[inline]
pub(crate) fn whole(text: &[u8], edition: Edition) -> Option<Written> {
    let text = trim(text);
    if let Some((civil, length)) = scan(text, edition) {
        // Within one value, a comma starts no further column.
        if let [b',', digits @ ..] = &text[length..]
            && edition.has(Change::FractionsAfterCommas)
            && matches!(text[..length], [.., b':', _, _, b':', _, _])
            && digits.iter().all(u8::is_ascii_digit)
        {
            return Some(Written::Civil(Civil { nanosecond: billionths(digits), ..civil }));
        }
        // A zone that is not understood, or one repeated in brackets, may follow.
        return (length == text.len() || civil.has_clock && matches!(text[length], b' ' | b'['))
            .then(|| Written::Civil(with_end(civil, &text[length..], edition)));
    }
    if edition.has(Change::RegionalTimes)
        && let Some(found) = epoch::dotnet_ticks(text).or_else(|| run_of_digits(text))
    {
        return Some(found);
    }
    // PowerShell's ConvertTo-Json writes /Date(1767225600000)/.
    match text.strip_prefix(b"/Date(") {
        Some(rest) => epoch::epoch_millis(rest.split(|byte| !byte.is_ascii_digit()).next()?),
        None => epoch::epoch(text),
    }
}

/// `rest` is what the scanner left of a value. A last word that is not understood may change the time, as `nachm.` does.
#[inline]
fn with_end(civil: Civil, rest: &[u8], edition: Edition) -> Civil {
    let civil = small_letters::with_zone_after(civil, rest, true, edition);
    match rest {
        [b' ', word @ ..]
            if edition.has(Change::GuessedTimes)
                && civil.offset.is_none()
                && civil.zone == Zone::Unnamed
                && !word.contains(&b' ')
                && !word.iter().all(u8::is_ascii_alphabetic) =>
        {
            Civil { zone: Zone::Unknown, ..civil }
        }
        [b' ', word @ ..]
            if edition.has(Change::ZonesBeforeHosts)
                && civil.offset.is_none()
                && civil.zone == Zone::Unnamed
                && !word.contains(&b' ')
                && (1..=12).contains(&(civil.second / 3600)) =>
        {
            Civil { zone: Zone::OrHalfOfDay, ..civil }
        }
        _ => civil,
    }
}

/// `202603011007` and `20260301100700123`. As a count of milliseconds, the first would lie in 1976.
fn run_of_digits(text: &[u8]) -> Option<Written> {
    if !matches!(text.len(), 12 | 17) || !text.starts_with(b"20") || !text.iter().all(u8::is_ascii_digit) {
        return None;
    }
    let (digits, fraction) = text.split_at(text.len().min(14));
    let mut padded = [b'0'; 14];
    padded[..digits.len()].copy_from_slice(digits);
    let (civil, _) = scan_any(&padded, Edition::OF_STRUCTURE)?;
    Some(Written::Civil(Civil { nanosecond: billionths(fraction), ..civil }))
}

/// A time of day with no date at the start of `text`, and its length.
pub(crate) fn scan_clock(text: &[u8]) -> Option<(Civil, usize)> {
    let mut scanner = Scanner { rest: text, civil: Civil::default(), edition: Edition::OF_STRUCTURE };
    scanner.clock()?;
    let goes_on = matches!(scanner.rest, [b':', next, ..] | [next, ..] if next.is_ascii_alphanumeric());
    (!goes_on).then_some((scanner.civil, text.len() - scanner.rest.len()))
}

#[inline]
fn trim(text: &[u8]) -> &[u8] {
    match text.trim_ascii() {
        [0xc2, 0xa0, rest @ ..] | [rest @ .., 0xc2, 0xa0] => rest.trim_ascii(),
        text => text,
    }
}

/// Reads a date, and the time of day if there is one, from the start of `text`. Also gives their length.
pub(crate) fn scan(text: &[u8], edition: Edition) -> Option<(Civil, usize)> {
    scan_inlined(text, edition)
}

/// For the commonest formats. A time that comes back through memory is written in parts and read whole, which stalls.
#[inline(always)]
pub(crate) fn scan_inlined(text: &[u8], edition: Edition) -> Option<(Civil, usize)> {
    let Some((civil, length)) = usual::scan(text) else { return scan_any(text, edition) };
    if civil.year.is_some() || edition.lacks(Change::ZonesBeforeHosts) || civil.states_zone() {
        return Some((civil, length));
    }
    let mut scanner = Scanner { rest: &text[length..], civil, edition };
    scanner.optional(Scanner::zone_or_host);
    Some((scanner.civil, text.len() - scanner.rest.len()))
}

#[inline(never)]
pub(crate) fn scan_any(text: &[u8], edition: Edition) -> Option<(Civil, usize)> {
    if !text.first()?.is_ascii_digit() && !may_start_with_name(text) {
        return None;
    }
    let mut scanner = Scanner { rest: text, civil: Civil::default(), edition };
    scanner.date_and_clock()?;
    let ends_cleanly = !scanner.rest.first().is_some_and(u8::is_ascii_alphanumeric);
    ends_cleanly.then_some((scanner.civil, text.len() - scanner.rest.len()))
}

/// Joins a date with a time of day that stands in another field.
pub(crate) fn scan_date_and_clock(date: Civil, clock: &[u8], edition: Edition) -> Option<Written> {
    let mut scanner = Scanner { rest: clock.trim_ascii(), civil: date, edition };
    scanner.clock()?;
    Some(Written::Civil(scanner.civil))
}

/// Gives a local time the zone that stands in another field: a name, an offset, or a number of hours, minutes or
/// seconds.
pub(crate) fn with_zone(civil: Civil, zone: &[u8], edition: Edition) -> Option<Civil> {
    let zone = trim(zone);
    if let Some(place) = zones::place(zone)
        .filter(|_| zone.len() > 4 && !zone.starts_with(b"GMT+") && !zone.starts_with(b"GMT-"))
    {
        return Some(Civil { zone: place, ..civil });
    }
    let number = str::from_utf8(zone).ok()?.parse::<i32>().ok();
    // Unlike `-300` and `3600`, `-0500` and `+1000` are hours and minutes.
    let is_clock = zone.len() == 5
        && (zone[0] == b'+' || zone[1] == b'0' || number == Some(-1000) || number == Some(-1100));
    let offset = match number.filter(|_| !is_clock) {
        Some(hours @ -14..=14) => hours * 3600,
        Some(minutes @ -840..=840) if minutes % 15 == 0 => minutes * 60,
        Some(seconds @ -50_400..=50_400) if seconds % 900 == 0 => seconds,
        _ => {
            // As Windows shows it: `(UTC+01:00) Amsterdam`.
            let rest = zone.strip_prefix(b"(").unwrap_or(zone);
            let mut scanner = Scanner { rest, civil, edition };
            scanner.civil.year.get_or_insert(0);
            if scanner.zone().is_none() {
                if !edition.has(Change::ZonesInSmallLetters) {
                    return None;
                }
                return small_letters::in_zone(civil, zone, true).filter(|civil| civil.states_zone());
            }
            return Some(Civil { year: civil.year, ..scanner.civil });
        }
    };
    Some(Civil { offset: Some(offset), ..civil })
}

/// The times with no year and a month of digits: `I0304 09:15:01.120` of Kubernetes, `03-04 09:15:01.120` of Android,
/// and `03/04-09:15:01.120` of Snort.
pub(crate) fn scan_month_and_day(text: &[u8], edition: Edition) -> Option<Civil> {
    if let [b'I' | b'W' | b'E' | b'F', b'2', b'0', _, _, _, _, _, _, b' ', ..] = text {
        return scan(&text[1..], edition).map(|(civil, _)| civil);
    }
    let (digits, rest) = match *text {
        [b'I' | b'W' | b'E' | b'F', a, b, c, d, b' ', ref rest @ ..]
        | [a, b, b'-', c, d, b' ', ref rest @ ..]
        | [a, b, b'/', c, d, b'-', ref rest @ ..] => ([a, b, c, d], rest),
        _ => return None,
    };
    if !digits.iter().all(u8::is_ascii_digit) || rest.get(8) != Some(&b'.') {
        return None;
    }
    let civil =
        Civil { month: value(&digits[..2]) as u8, day: value(&digits[2..]) as u8, ..Civil::default() };
    let mut scanner = Scanner { rest, civil, edition };
    scanner.check_date().and_then(|()| scanner.clock()).map(|()| scanner.civil)
}

const WEEKDAYS: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];

/// That of a weekday or a month. Most texts that are tried for a time are messages, and end here.
#[inline]
fn may_start_with_name(text: &[u8]) -> bool {
    const fn start(word: &[u8]) -> u32 {
        u32::from_le_bytes([word[0], word[1], word[2], 0]) | 0x20_2020
    }
    const STARTS: [u32; WEEKDAYS.len() + MONTHS.len()] = {
        let (mut starts, mut at) = ([0; _], 0);
        while at < WEEKDAYS.len() + MONTHS.len() {
            let name = if at < MONTHS.len() { MONTHS[at] } else { WEEKDAYS[at - MONTHS.len()] };
            starts[at] = start(name.as_bytes());
            at += 1;
        }
        starts
    };
    text.len() >= 3 && STARTS.contains(&start(text))
}

#[derive(Clone, Copy)]
struct Scanner<'a> {
    rest: &'a [u8],
    civil: Civil,
    edition: Edition,
}

impl<'a> Scanner<'a> {
    fn date_and_clock(&mut self) -> Option<()> {
        if self.rest.first()?.is_ascii_alphabetic() {
            self.optional(|scanner| {
                scanner.name(&WEEKDAYS)?;
                scanner.one_of(b",");
                scanner.spaces()
            });
            if !self.rest.first()?.is_ascii_digit() {
                return self.month_name_first();
            }
        }
        let first = self.run(u8::is_ascii_digit);
        match first.len() {
            4 => self.year_first(first)?,
            1 | 2 => self.year_last(first)?,
            8 | 14 => return self.compact(first),
            _ => return None,
        }
        self.check_date()?;
        if self.civil.year.is_none() {
            return self.clock().and_then(|()| self.year_after_clock());
        }
        self.optional(|scanner| {
            scanner.one_of(b",");
            scanner.one_of(b"T:_-t\t").map(drop).or_else(|| scanner.spaces())?;
            scanner.clock()
        });
        Some(())
    }

    #[inline]
    fn check_date(&self) -> Option<()> {
        let Civil { month, day, may_be_day_first, .. } = self.civil;
        let fits = |month, day| (1..=12).contains(&month) && (1..=31).contains(&day);
        (fits(month, day) || may_be_day_first && fits(day, month)).then_some(())
    }

    /// `2026-03-01`, `2026/3/1`, `2026-Mar-01`
    #[inline]
    fn year_first(&mut self, year: &[u8]) -> Option<()> {
        self.civil.year = Some(value(year) as i16);
        let Some(separator) = self.date_separator() else { return self.rare_month_and_day() };
        let is_named = self.rest.first()?.is_ascii_alphabetic();
        self.civil.month =
            if is_named || separator == b' ' { self.name(&MONTHS)? } else { self.number(1, 2)? as u8 };
        self.date_separator().filter(|&next| next == separator)?;
        self.civil.day = self.number(1, 2)? as u8;
        Some(())
    }

    /// After the year of Sophos's `2026:03:01`, or of `2026年3月1日`.
    #[cold]
    fn rare_month_and_day(&mut self) -> Option<()> {
        self.civil
            .year
            .filter(|year| (1970..2100).contains(year) && self.edition.has(Change::VendorsTimes))?;
        let (marks, fewest_digits) =
            if self.rest.starts_with(b":") { ([":", ":", ""], 2) } else { (["年", "月", "日"], 1) };
        self.rest = self.rest.strip_prefix(marks[0].as_bytes())?;
        self.civil.month = self.number(fewest_digits, 2)? as u8;
        self.rest = self.rest.strip_prefix(marks[1].as_bytes())?;
        self.civil.day = self.number(fewest_digits, 2)? as u8;
        self.rest = self.rest.strip_prefix(marks[2].as_bytes())?;
        Some(())
    }

    /// `01/Mar/2026`, `1 March 2026`, `01.03.2026`, `3/1/26`, and `01 Mar` before a clock
    fn year_last(&mut self, first: &[u8]) -> Option<()> {
        let first = value(first) as u8;
        let separator = self.date_separator()?;
        let is_named = self.rest.first()?.is_ascii_alphabetic();
        (self.civil.day, self.civil.month) = match separator {
            _ if is_named => (first, self.name(&MONTHS)?),
            b' ' => return None,
            b'.' if self.edition.has(Change::RegionalTimes) => {
                (self.civil.may_be_day_first, self.civil.has_dots) = (true, true);
                (self.number(1, 2)? as u8, first)
            }
            b'.' => (first, self.number(1, 2)? as u8),
            _ => {
                self.civil.may_be_day_first = true;
                (self.number(1, 2)? as u8, first)
            }
        };
        self.date_separator().filter(|&next| next == separator)?;
        let starts_clock = matches!(self.rest, [_, b':', _, _, after @ ..] | [_, _, b':', _, _, after @ ..]
            if !matches!(after, [b':', _, _, b':', b'0'..=b'9', b'0'..=b'9'] | [b':', _, _, b':', _, _, b' ', ..]));
        if is_named && separator == b' ' && starts_clock && self.edition.has(Change::RegionalTimes) {
            return Some(());
        }
        let year = self.run(u8::is_ascii_digit);
        let is_before_clock = matches!(self.rest, [b' ' | b'T', _, _, b':', ..]);
        self.civil.may_be_year_first = self.edition.has(Change::RegionalTimes)
            && !is_named
            && year.len() == 2
            && (separator == b'/' || separator == b'-' && is_before_clock);
        self.civil.year = Some(match year.len() {
            4 => value(year) as i16,
            // 10.1.22 is more likely a version.
            2 if is_named || separator == b'/' || self.civil.may_be_year_first => {
                value(year) as i16 + if value(year) < 70 { 2000 } else { 1900 }
            }
            _ => return None,
        });
        Some(())
    }

    /// `Mar  1 10:00:00`, `Mar 1 10:00:00 UTC 2026`, `March 1, 2026 10:00 AM`
    fn month_name_first(&mut self) -> Option<()> {
        self.civil.month = self.name(&MONTHS)?;
        self.spaces()?;
        self.civil.day = self.number(1, 2)? as u8;
        self.check_date()?;
        if let ([b's', b't', rest @ ..] | [b'n' | b'r', b'd', rest @ ..] | [b't', b'h', rest @ ..], false) =
            (self.rest, self.edition.lacks(Change::VendorsTimes))
        {
            self.rest = rest;
        }
        self.optional(Self::spaced_year);
        self.optional(|scanner| {
            scanner.one_of(b",");
            scanner.spaces()?;
            scanner.optional(|scanner| scanner.one_of(b"@").and_then(|_| scanner.spaces()));
            scanner.clock()
        });
        if self.civil.year.is_none() {
            return self.year_after_clock();
        }
        Some(())
    }

    /// There need be none, but a date with no year must have a clock.
    fn year_after_clock(&mut self) -> Option<()> {
        if !self.civil.has_clock {
            return None;
        }
        let year = self.optional(Self::spaced_year).or_else(|| self.optional(Self::small_zone_and_year));
        if year.is_some() && self.edition.has(Change::ZonesOfTheWorld) && !self.civil.states_zone() {
            self.any_zone();
        }
        Some(())
    }

    fn small_zone_and_year(&mut self) -> Option<()> {
        if self.edition.lacks(Change::ZonesInSmallLetters) || self.civil.states_zone() {
            return None;
        }
        self.space()?;
        let name = Some(self.run(u8::is_ascii_lowercase)).filter(|name| name.len() <= 5)?;
        self.civil = small_letters::in_zone(self.civil, name, true)?;
        self.spaced_year()
    }

    fn spaced_year(&mut self) -> Option<()> {
        self.one_of(b",");
        self.spaces()?;
        self.civil.year = Some(self.number(4, 4).filter(|year| (1970..2100).contains(year))? as i16);
        match self.rest {
            // The start of an IPv6 address.
            [b':', next, ..] if *next != b' ' && self.edition.has(Change::VendorsTimes) => None,
            [] | [b' ' | b']' | b',' | b':' | 0xc2, ..] => Some(()),
            [b'"' | b'\t' | b'|' | b';', ..] if self.edition.has(Change::VendorsTimes) => Some(()),
            _ => None,
        }
    }

    /// `20260301T100000Z`, `20260301100000`
    fn compact(&mut self, digits: &'a [u8]) -> Option<()> {
        let (date, mut clock) = digits.split_at(8);
        let is_spaced =
            clock.is_empty() && self.edition.has(Change::VendorsTimes) && self.one_of(b" ").is_some();
        if clock.is_empty() && !is_spaced {
            self.one_of(b"T")?;
            clock = Some(self.run(u8::is_ascii_digit)).filter(|clock| clock.len() == 6)?;
        }
        self.civil.year = Some(value(&date[..4]) as i16).filter(|year| (1970..2100).contains(year));
        (self.civil.month, self.civil.day) = (value(&date[4..6]) as u8, value(&date[6..]) as u8);
        self.civil.year.and(self.check_date())?;
        if is_spaced {
            return self.clock();
        }
        self.finish_clock(value(&clock[..2]), value(&clock[2..4]), value(&clock[4..]))
    }

    #[inline]
    fn clock(&mut self) -> Option<()> {
        let hour = self.number(1, 2)?;
        // Oracle writes `10.00.00.000000`. With no such fraction it could be the start of an address.
        let has_dots = matches!(self.rest, [b'.', _, _, b'.', _, _, b'.', _, _, _, b'0'..=b'9', ..])
            && self.edition.has(Change::VendorsTimes);
        let separator = if has_dots { b"." } else { b":" };
        self.one_of(separator)?;
        let minute = self.number(2, 2)?;
        let second = self.optional(|scanner| scanner.one_of(separator).and_then(|_| scanner.number(2, 2)));
        self.finish_clock(hour, minute, second.unwrap_or(0))
    }

    #[inline]
    fn finish_clock(&mut self, mut hour: u32, minute: u32, second: u32) -> Option<()> {
        if let [separator @ (b'.' | b','), b'0'..=b'9', ..] = *self.rest {
            self.optional(|scanner| {
                scanner.rest = &scanner.rest[1..];
                let digits = scanner.run(u8::is_ascii_digit);
                scanner.civil.nanosecond = billionths(digits);
                // A comma may just as well start the next column.
                let is_column = digits.len() % 3 != 0 || matches!(scanner.rest.first(), Some(b',' | b'.'));
                (separator == b'.' || !is_column || scanner.is_before_zone()).then_some(())
            });
        } else if self.edition.has(Change::RegionalTimes) {
            self.optional(Self::fraction_after_colon);
        }
        if self.one_of(b"Zz").is_some() {
            self.civil.offset = Some(0);
        } else if !self.rest.is_empty() && !self.is_before_host() {
            if let Some(is_afternoon) = self.optional(Self::meridiem).filter(|_| hour <= 12) {
                hour = hour % 12 + if is_afternoon { 12 } else { 0 };
            }
            self.civil.offset = None;
            self.any_zone();
        }
        self.civil.has_clock = true;
        // A leap second is read as the second before it.
        self.civil.second = hour * 3600 + minute * 60 + second.min(59);
        (hour < 24 && minute < 60 && second <= 60).then_some(())
    }

    /// Whether the time goes on here, with a zone or `PM`.
    #[cold]
    fn is_before_zone(&self) -> bool {
        let follows = |part: fn(&mut Self) -> Option<()>| {
            let mut ahead = *self;
            part(&mut ahead).is_some() && ahead.at_word_end()
        };
        self.edition.has(Change::FractionsAfterCommas)
            && (follows(|it| it.one_of(b"Z").map(drop))
                || follows(Self::zone)
                || follows(|it| it.meridiem().map(drop)))
    }

    /// After syslog's time with no year come a host, which may be called `JST-01` or `pm`, and a program's tag.
    fn is_before_host(&self) -> bool {
        const REACH: usize = 80;
        if self.edition.lacks(Change::GuessedTimes) || self.civil.year.is_some() || self.civil.month == 0 {
            return false;
        }
        let mut words = self.rest[..self.rest.len().min(REACH)].split(|&byte| byte == b' ');
        let (Some([]), Some(host), Some([tag @ .., b':'])) = (words.next(), words.next(), words.next())
        else {
            return false;
        };
        let has_pid = matches!(tag, [b'A'..=b'Z' | b'a'..=b'z' | b'/', .., b'0'..=b'9', b']']);
        match host {
            b"am" | b"pm" => has_pid,
            [b'A'..=b'Z', .., b'-', b'0'..=b'9'] | [b'A'..=b'Z', .., b'-', b'0'..=b'9', b'0'..=b'9'] => {
                has_pid
                    || tag.first().is_some_and(u8::is_ascii_lowercase)
                        && !usual::starts_level(&tag.to_ascii_uppercase())
            }
            _ => false,
        }
    }

    /// `10:07:00:123`, but not the start of an address.
    fn fraction_after_colon(&mut self) -> Option<()> {
        self.one_of(b":")?;
        let digits = self.run(u8::is_ascii_digit);
        self.civil.nanosecond = billionths(digits);
        let goes_on = matches!(self.rest, [b'.' | b':', next, ..] if next.is_ascii_hexdigit())
            || self.rest.first().is_some_and(|&next| next.is_ascii_alphabetic() && next != b'Z');
        (matches!(digits.len(), 3 | 6) && !goes_on).then_some(())
    }

    fn meridiem(&mut self) -> Option<bool> {
        self.space();
        let letter = self.one_of(b"APap")?;
        if self.edition.has(Change::RegionalTimes) && self.one_of(b".").is_some() {
            self.space();
            self.one_of(b"Mm")?;
            self.one_of(b".");
            return self.at_word_end().then_some(letter | 0x20 == b'p');
        }
        self.one_of(b"Mm")?;
        self.at_word_end().then_some(letter | 0x20 == b'p')
    }

    fn any_zone(&mut self) {
        let before = *self;
        match self.optional(Self::zone) {
            Some(()) if self.edition.has(Change::GuessedTimes) => self.doubt_zone(before),
            None if self.edition.has(Change::OddOffsets)
                && matches!(self.rest, [b' ', b' ', b'+' | b'-', b'0' | b'1', _, _, _, ..]) =>
            {
                self.optional(|scanner| {
                    scanner.spaces()?;
                    scanner.civil.offset = Some(scanner.offset(false).filter(|&it| zones::is_in_use(it))?);
                    scanner.at_word_end().then_some(())
                });
            }
            None if self.edition.has(Change::ZonesBeforeHosts)
                && self.optional(Self::zone_or_host).is_some() => {}
            None if self.edition.has(Change::ZonesOfTheWorld) => _ = self.optional(Self::unknown_zone),
            _ => {}
        }
    }

    /// Whether a host and then the tag, the message or the header's end follow, so that the word before them was no host.
    fn is_before_host_and_tag(&self) -> bool {
        const REACH: usize = 320;
        let mut words = self.rest[..self.rest.len().min(REACH)].split(|&byte| byte == b' ');
        let (Some([]), Some(host @ [_, ..]), Some(next)) = (words.next(), words.next(), words.next()) else {
            return false;
        };
        host.iter().all(|byte| byte.is_ascii_alphanumeric() || b"-_./".contains(byte))
            && (next.iter().any(|byte| b":=%{".contains(byte)) || self.rest.len() == host.len() + 2)
    }

    /// After syslog's time with no year, a zone's name that [`Self::zone`] has left. It is read only if a host follows.
    fn zone_or_host(&mut self) -> Option<()> {
        (self.civil.year.is_none() && self.civil.month != 0).then_some(())?;
        let mut ahead = *self;
        ahead.space()?;
        let written =
            Some(ahead.run(u8::is_ascii_alphabetic)).filter(|name| (3..=5).contains(&name.len()))?;
        (ahead.rest.starts_with(b" ") && { ahead }.spaced_year().is_none()).then_some(())?;
        let name = &mut [0; 5][..written.len()];
        name.iter_mut().zip(written).for_each(|(capital, letter)| *capital = letter.to_ascii_uppercase());
        let known = zones::abbreviation(name, self.edition);
        (known.is_some() || zones::is_rare_abbreviation(name)).then_some(())?;
        let has_host = ahead.is_before_host_and_tag();
        (has_host || name == written && !zones::is_word(name)).then_some(())?;
        self.civil.zone = known.map_or(Zone::Unknown, |(offset, _)| Zone::OrHost((offset / 60) as i16));
        if has_host && name == written {
            self.rest = ahead.rest;
        }
        Some(())
    }

    /// Takes back the zone that was read since `before`, if it may as well be how the message starts.
    fn doubt_zone(&mut self, before: Self) {
        let written = &before.rest[..before.rest.len() - self.rest.len()];
        let ([b' ', name @ ..], [b' ', next @ ..], Some(offset)) = (written, self.rest, self.civil.offset)
        else {
            return;
        };
        let is_word = zones::is_word(name);
        let is_before_path = matches!(next, [b'/' | b'.' | b'~' | b'\\', ..]);
        let is_before_word = next.first().is_some_and(u8::is_ascii_alphabetic) && !usual::starts_level(next);
        let is_number = matches!(name, [b'+' | b'-', ..]) && is_before_word;
        let is_name = name.iter().all(u8::is_ascii_uppercase) && offset != 0;
        if is_word && is_before_path || is_number && !zones::is_in_use(offset) {
            *self = before;
        } else if is_word && is_before_word || is_number && matches!(name, [_, b'1', _]) {
            *self = before;
            self.civil.zone = Zone::Possible((offset / 60) as i16);
        } else if is_before_word && is_name && self.civil.zone == Zone::Unnamed {
            self.civil.zone = Zone::BeforeWord;
        }
    }

    /// It may yet be the message's first word, so it is left unread unless the year follows.
    fn unknown_zone(&mut self) -> Option<()> {
        let mut ahead = *self;
        ahead.space()?;
        if usual::starts_message(ahead.rest) {
            return None;
        }
        ahead.one_of(b"(");
        ahead.rest = &ahead.rest[zones::name_length(ahead.rest)?..];
        if self.civil.year.is_none() {
            // After syslog's time with no year comes the host.
            let before_year = ahead.rest;
            ahead.spaced_year()?;
            self.rest = before_year;
        }
        self.civil.zone = Zone::Unknown;
        Some(())
    }

    fn zone(&mut self) -> Option<()> {
        let is_spaced = self.space().is_some();
        if self.edition.has(Change::ZonesOfTheWorld)
            && self.rest.first().is_some_and(u8::is_ascii_uppercase)
            && let Some((zone, rest)) = zones::spelt_out(self.rest)
        {
            (self.civil.zone, self.rest) = (zone, rest);
            return self.at_word_end().then_some(());
        }
        match self.rest {
            // Before more text these are as likely to be a level or a host.
            [b'E' | b'C' | b'M' | b'P', b'T'] if self.edition.has(Change::ZonesOfTheWorld) => {
                self.civil.zone = zones::place(std::mem::take(&mut self.rest))?;
                Some(())
            }
            // ModSecurity 2 doubles the minus.
            [b'-', b'-', _, _, _, _, b']', ..] if self.edition.has(Change::OddOffsets) => {
                self.one_of(b"-");
                self.civil.offset = Some(self.offset(false)?);
                Some(())
            }
            [b'+' | b'-', ..] => {
                // PostgreSQL writes a zone that has no abbreviation as ` +03`.
                let is_hours = self.edition.has(Change::ZonesOfTheWorld)
                    && matches!(self.rest[1..], [b'0', b'0'..=b'9', ..] | [b'1', b'0'..=b'4', ..])
                    && self.rest.get(3).is_none_or(|next| b" ],:\"\t".contains(next));
                self.civil.offset = Some(self.offset(!is_spaced || is_hours)?);
                Some(())
            }
            [b'A'..=b'Z', b'a'..=b'z', ..] | [b'U', b'S', b'/', ..] | [b'[', b'A'..=b'Z', ..] => self.place(),
            [b'A'..=b'Z', ..] => self.abbreviation(),
            [b'(', b'A'..=b'Z', ..] if self.edition.has(Change::ZonesOfTheWorld) => {
                self.one_of(b"(").and_then(|_| self.abbreviation()).and_then(|()| self.one_of(b")").map(drop))
            }
            _ => None,
        }
    }

    fn abbreviation(&mut self) -> Option<()> {
        let name = self.run(u8::is_ascii_uppercase);
        let (offset, zone) = zones::abbreviation(name, self.edition)?;
        let spaced = |scanner: &mut Self| {
            if scanner.edition.lacks(Change::OddOffsets) || !matches!(name, b"UTC" | b"GMT") {
                return None;
            }
            scanner.space()?;
            let offset =
                scanner.offset(scanner.rest.len() <= "+10".len()).filter(|&offset| zones::is_in_use(offset));
            offset.filter(|_| scanner.at_word_end())
        };
        let written = self.optional(|scanner| scanner.offset(true)).or_else(|| self.optional(spaced));
        self.civil.offset = written.or(Some(offset));
        self.civil.zone = if written.is_some() { Zone::Unnamed } else { zone };
        // After syslog's time with no year comes the host, which may well be called `CAT`.
        let may_be_host = self.civil.year.is_none()
            && zones::abbreviation(name, Edition::OF_FEW_ZONES).is_none()
            && matches!(self.rest, [b' ', next, ..] if !next.is_ascii_digit())
            && !(self.edition.has(Change::ZonesBeforeHosts)
                && !zones::is_word(name)
                && self.is_before_host_and_tag());
        (self.at_word_end() && !may_be_host).then_some(())
    }

    /// `Europe/Paris`, or `[Europe/Paris]` as Java writes it.
    fn place(&mut self) -> Option<()> {
        let is_bracketed = self.one_of(b"[").is_some();
        let name = self.run(|byte| byte.is_ascii_alphanumeric() || b"/_-+".contains(byte));
        if self.edition.lacks(Change::ZonesOfTheWorld) || !name.contains(&b'/') {
            return None;
        }
        self.civil.zone = zones::place(name)?;
        if is_bracketed { self.one_of(b"]").map(drop) } else { Some(()) }
    }

    fn offset(&mut self, allow_bare_hours: bool) -> Option<i32> {
        let sign = if self.one_of(b"+-")? == b'-' { -1 } else { 1 };
        let digits = self.run(u8::is_ascii_digit);
        let (hours, minutes) = match digits.len() {
            4 => (value(&digits[..2]), value(&digits[2..])),
            // WMI counts minutes.
            3 if allow_bare_hours
                && value(digits).is_multiple_of(15)
                && self.rest.is_empty()
                && self.edition.has(Change::ZonesOfTheWorld) =>
            {
                (value(digits) / 60, value(digits) % 60)
            }
            // `+03: message`
            2 if allow_bare_hours
                && self.rest.starts_with(b": ")
                && self.edition.has(Change::ZonesOfTheWorld) =>
            {
                (value(digits), 0)
            }
            1 | 2 if self.one_of(b":").is_some() => (value(digits), self.number(2, 2)?),
            1 | 2 if allow_bare_hours => (value(digits), 0),
            _ => return None,
        };
        (hours <= 18 && minutes < 60).then_some(sign * (hours * 3600 + minutes * 60) as i32)
    }

    fn at_word_end(&self) -> bool {
        !self
            .rest
            .first()
            .is_some_and(|&byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_' | b'.'))
    }

    /// A name or at least three letters of it, as a number from 1.
    fn name(&mut self, names: &[&str]) -> Option<u8> {
        let word = self.run(u8::is_ascii_alphabetic);
        let start = word.first_chunk::<3>()?.map(|letter| letter | 0x20);
        let index = names.iter().position(|name| name.as_bytes()[..3] == start)?;
        names[index].as_bytes().get(..word.len())?.eq_ignore_ascii_case(word).then_some(index as u8 + 1)
    }

    #[inline]
    fn number(&mut self, fewest_digits: usize, most_digits: usize) -> Option<u32> {
        let digits = self.run(u8::is_ascii_digit);
        (fewest_digits..=most_digits).contains(&digits.len()).then(|| value(digits))
    }

    #[inline]
    fn spaces(&mut self) -> Option<()> {
        self.space()?;
        while self.space().is_some() {}
        Some(())
    }

    /// Spreadsheets write no-break spaces, and recent versions of Windows and Java a narrow one before `PM`.
    #[inline]
    fn space(&mut self) -> Option<()> {
        let ([b' ', rest @ ..] | [0xc2, 0xa0, rest @ ..] | [0xe2, 0x80, 0xaf, rest @ ..]) = self.rest else {
            return None;
        };
        self.rest = rest;
        Some(())
    }

    fn date_separator(&mut self) -> Option<u8> {
        self.one_of(b"-/.").or_else(|| self.space().map(|()| b' '))
    }

    #[inline]
    fn one_of(&mut self, choices: &[u8]) -> Option<u8> {
        let (&first, rest) =
            self.rest.split_first().filter(|(first, _)| choices.iter().any(|c| c == *first))?;
        self.rest = rest;
        Some(first)
    }

    #[inline]
    fn run(&mut self, belongs: impl Fn(&u8) -> bool) -> &'a [u8] {
        let (run, rest) = self.rest.split_at(self.rest.iter().take_while(|byte| belongs(byte)).count());
        self.rest = rest;
        run
    }

    /// Leaves the scanner as it was if `part` is not there.
    #[inline]
    fn optional<T>(&mut self, part: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut trial = *self;
        let found = part(&mut trial)?;
        *self = trial;
        Some(found)
    }
}
