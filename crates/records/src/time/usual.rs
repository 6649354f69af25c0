//! Short cuts for the three spellings that nearly all logs use. Each gives what the general scanner would, or None.

use spoor_model::Timestamp;

use super::civil::{Civil, MONTHS, billionths};
use super::{NANOS_PER_SECOND, SECONDS_PER_DAY, zones};

const FIRST_DAY_OF_1970: i64 = 719_469;

/// The date and clock at the start of `text`, and their length.
#[inline(always)]
pub(crate) fn scan(text: &[u8]) -> Option<(Civil, usize)> {
    let (civil, length) = match text.first_chunk::<7>()? {
        [_, _, _, _, b'-', _, _] => iso_8601(text)?,
        [_, _, b'/', _, _, _, b'/'] => common_log(text)?,
        [_, _, _, b' ', _, _, b' '] => traditional_syslog(text)?,
        _ => return None,
    };
    let fits = (1..=12).contains(&civil.month) & (1..=31).contains(&civil.day);
    (fits && !text.get(length).is_some_and(u8::is_ascii_alphanumeric)).then_some((civil, length))
}

/// A value that is all one ISO time. `assumed_offset` is for one that has none.
#[inline(always)]
pub(crate) fn instant(text: &[u8], assumed_offset: impl FnOnce() -> Option<i32>) -> Option<Timestamp> {
    let (civil, _) = iso_8601(text).filter(|&(_, length)| length == text.len())?;
    at_offset(civil, civil.year?, civil.offset.or_else(assumed_offset)?)
}

/// None if there is no such day, or nanoseconds do not reach it.
#[inline(always)]
pub(crate) fn at_offset(civil: Civil, year: i16, offset: i32) -> Option<Timestamp> {
    jiff::civil::Date::new(year, civil.month as i8, civil.day as i8).ok().filter(|_| year > 0)?;
    // In years that start with March, so that the leap day is the last.
    let (year, month) = (year as u32 - u32::from(civil.month < 3), (u32::from(civil.month) + 9) % 12);
    let days = year * 365 + year / 4 - year / 100 + year / 400 + (153 * month + 2) / 5 + u32::from(civil.day);
    let seconds =
        (i64::from(days) - FIRST_DAY_OF_1970) * SECONDS_PER_DAY + i64::from(civil.second) - i64::from(offset);
    seconds.checked_mul(NANOS_PER_SECOND)?.checked_add(civil.nanosecond.into()).map(Timestamp)
}

/// `2026-03-01T10:00:00.123+01:00`
#[inline(always)]
fn iso_8601(text: &[u8]) -> Option<(Civil, usize)> {
    let head = text.first_chunk::<19>().filter(|head| matches!(head[10], b'T' | b' '))?;
    let (early, late) = (digit_pairs(&head[..8], b"0000-00-")?, digit_pairs(&head[2..10], b"00-00-00")?);
    let mut civil = Civil {
        year: Some(i16::from(early[0]) * 100 + i16::from(late[0])),
        month: late[3],
        day: late[6],
        ..clock(&head[11..])?
    };
    let mut length = 19;
    if let [b'.', ..] | [b',', b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', b' ', ..] = text[length..] {
        let digits = text[20..].iter().take_while(|byte| byte.is_ascii_digit()).count();
        (civil.nanosecond, length) = ((digits > 0).then(|| billionths(&text[20..20 + digits]))?, 20 + digits);
    }
    (civil.offset, length) = match text[length..] {
        [] => (None, length),
        [b' ', ref rest @ ..] if starts_message(rest) => (None, length),
        [b'Z', ..] => (Some(0), length + 1),
        [sign, h, hh, b':', m, mm, ..] => (Some(offset(sign, [h, hh, m, mm])?), length + 6),
        [sign, h, hh, m, mm, ..] => (Some(offset(sign, [h, hh, m, mm])?), length + 5),
        _ => return None,
    };
    Some((civil, length))
}

/// What programs usually write after the time, and cannot be a zone or `pm`.
#[inline(always)]
pub(crate) fn starts_message(text: &[u8]) -> bool {
    starts_level(text)
        || matches!(text, [b'0'..=b'9' | b'b'..=b'o' | b'q'..=b'z', ..] | [b'[', b'0'..=b'9' | b'a'..=b'z', ..])
}

#[inline(always)]
pub(crate) fn starts_level(text: &[u8]) -> bool {
    matches!(text.first_chunk(), Some(b"INFO" | b"WARN" | b"ERRO" | b"DEBU" | b"TRAC"))
}

/// `01/Mar/2026:10:00:00 +0100`
#[inline(always)]
fn common_log(text: &[u8]) -> Option<(Civil, usize)> {
    let head = text.first_chunk::<26>().filter(|head| head[11] == b':' && head[20] == b' ')?;
    let [day, _, _, century, _, year, ..] =
        digit_pairs(&[head[0], head[1], head[6], head[7], head[8], head[9], head[10], b':'], b"00/0000:")?;
    let offset = Some(offset(head[21], *head.last_chunk()?).filter(|&offset| zones::is_in_use(offset))?);
    let year = Some(i16::from(century) * 100 + i16::from(year));
    Some((Civil { year, month: month(&head[3..])?, day, offset, ..clock(&head[12..20])? }, 26))
}

/// `Mar  1 10:00:00`, before a word that cannot be a year, a zone or `pm`.
#[inline(always)]
fn traditional_syslog(text: &[u8]) -> Option<(Civil, usize)> {
    let head = text.first_chunk::<18>()?;
    let is_meridiem = matches!(head[16], b'a' | b'p') && matches!(head[17], b'm' | b'M' | b'.');
    // A zone in small letters is told from a host by the year after it.
    let may_have_year = matches!(
        text[18..],
        [_, b' ', b'1' | b'2', ..] | [_, _, b' ', b'1' | b'2', ..] | [_, _, _, b' ', b'1' | b'2', ..]
    );
    if head[15] != b' ' || !head[16].is_ascii_lowercase() || is_meridiem || may_have_year {
        return None;
    }
    let (tens, units) =
        (if head[4] == b' ' { 0 } else { head[4].wrapping_sub(b'0') }, head[5].wrapping_sub(b'0'));
    if tens >= 4 || units >= 10 {
        return None;
    }
    Some((Civil { month: month(head)?, day: tens * 10 + units, ..clock(&head[7..15])? }, 15))
}

#[inline(always)]
fn month(text: &[u8]) -> Option<u8> {
    let name = text.first_chunk::<3>()?.map(|letter| letter | 0x20);
    // The sum of the last two letters tells the twelve apart.
    const BY_SUM: [u8; 32] = {
        let (mut months, mut index) = ([0; 32], 0);
        while index < MONTHS.len() {
            let name = MONTHS[index].as_bytes();
            months[(name[1] + name[2]) as usize % 32] = index as u8;
            index += 1;
        }
        months
    };
    let index = BY_SUM[usize::from(name[1].wrapping_add(name[2])) % 32];
    MONTHS[usize::from(index)].as_bytes().starts_with(&name).then_some(index + 1)
}

#[inline(always)]
fn clock(text: &[u8]) -> Option<Civil> {
    let [hour, _, _, minute, _, _, second, _] = digit_pairs(text, b"00:00:00")?.map(u32::from);
    ((hour < 24) & (minute < 60) & (second < 60)).then(|| Civil {
        second: hour * 3600 + minute * 60 + second,
        has_clock: true,
        ..Civil::default()
    })
}

#[inline(always)]
fn offset(sign: u8, [h, hh, m, mm]: [u8; 4]) -> Option<i32> {
    let [hours, _, minutes, ..] =
        digit_pairs(&[h, hh, m, mm, b'0', b'0', b'0', b'0'], b"00000000")?.map(i32::from);
    let seconds = (matches!(sign, b'+' | b'-') && hours <= 18 && minutes < 60)
        .then_some(hours * 3600 + minutes * 60)?;
    Some(if sign == b'-' { -seconds } else { seconds })
}

/// If eight bytes have a digit where `form` has `0` and are like it elsewhere, the two-digit number that starts at each.
#[inline(always)]
fn digit_pairs(text: &[u8], form: &[u8; 8]) -> Option<[u8; 8]> {
    let values = u64::from_le_bytes(*text.first_chunk()?) ^ u64::from_le_bytes(*form);
    // Adding this sets the top bit of a byte that is too large for its place.
    let slack = u64::from_le_bytes(form.map(|byte| if byte == b'0' { 0x7f - 9 } else { 0x7f }));
    ((values | values.wrapping_add(slack)) & 0x8080_8080_8080_8080 == 0)
        .then(|| (values * 10 + (values >> 8)).to_le_bytes())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::super::civil::Written;
    use super::super::written::scan_any;
    use super::super::{TimeRules, whole};
    use super::*;
    use crate::edition::Edition;

    #[test]
    fn every_month_has_a_short_cut() {
        assert!(MONTHS.iter().map(|name| month(name.as_bytes()).unwrap()).eq(1..=12));
    }

    #[test]
    fn a_short_cut_gives_what_the_general_scanner_does() {
        let samples = [
            "2026-03-01T10:00:00Z",
            "2024-02-29 23:59:59.123",
            "1999-12-31T19:09:09.1234567891+18:00 a",
            "2262-04-11T23:47:16.854-0130]",
            "01/Mar/2026:10:00:00 +0100] x",
            "2026-03-01 10:00:00,120 INFO [4]",
            "2026-03-01 10:00:00.5 [am] 1",
            "Mar  1 10:00:00 host",
            "dec 31 09:59:59 app",
        ];
        let (mut random, mut taken) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..300_000 {
            let mut text = samples.choose(&mut random).unwrap().as_bytes().to_vec();
            for _ in 0..random.random_range(0..3) {
                let at = random.random_range(0..text.len());
                let bytes = b"0011223456789 :-+/.,ZTzmMapU\x01\xb0";
                let count = random.random_range(0..3);
                text.splice(
                    at..=at,
                    (0..count).map(|_| *bytes.choose(&mut random).unwrap()).collect::<Vec<_>>(),
                );
            }
            if let Some(found) = scan(&text) {
                for edition in Edition::ALL {
                    assert_eq!(Some(found), scan_any(&text, edition), "{}", text.escape_ascii());
                }
                taken += 1;
            }
            if let Some(time) = instant(&text, || Some(0)) {
                let Some(Written::Civil(civil)) = whole(&text, Edition::default()) else {
                    panic!("{}", text.escape_ascii())
                };
                let zone = jiff::tz::Offset::from_seconds(civil.offset.unwrap_or(0)).unwrap().to_time_zone();
                let in_zone = TimeRules { zone: Some(zone), ..TimeRules::default() };
                assert_eq!(Some(time), in_zone.resolve(Civil { offset: None, ..civil }));
            }
        }
        assert!(taken > 100_000);
    }
}
