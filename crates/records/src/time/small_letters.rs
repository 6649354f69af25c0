//! Zones that a program has written in small letters: `utc`, `cet`, `europe/paris`.
//!
//! They look like any other word, so they never count as a part of the time's text, and give no line other fields.

use super::civil::Civil;
use super::zones::{self, Zone};
use crate::edition::{Change, Edition};

/// Gives a local time the zone that `rest`, the text after it, starts with. `is_value` if no message can follow.
#[inline]
pub(crate) fn with_zone_after(civil: Civil, rest: &[u8], is_value: bool, edition: Edition) -> Civil {
    match rest {
        [b' ', name @ ..]
            if name.first().is_some_and(|first| first.is_ascii_lowercase() || is_value && first.is_ascii_alphabetic())
                && civil.offset.is_none()
                && civil.zone == Zone::Unnamed
                // After syslog's time with no year comes the host.
                && (civil.year.is_some() || is_value)
                && edition.has(Change::ZonesInSmallLetters) =>
        {
            in_zone(civil, name, is_value).unwrap_or(civil)
        }
        _ => civil,
    }
}

/// None unless the text starts with what may be a zone.
pub(crate) fn in_zone(civil: Civil, text: &[u8], is_value: bool) -> Option<Civil> {
    const LONGEST_WORD: usize = "antarctica".len();
    if is_value && let Some(zone) = zones::whole_name_in_any_case(text) {
        return Some(Civil { zone, ..civil });
    }
    let run = |is_in: fn(&u8) -> bool, most| {
        text.split_at(text.iter().take(most).take_while(|it| is_in(it)).count())
    };
    let (word, after) = run(u8::is_ascii_alphabetic, LONGEST_WORD);
    if after.starts_with(b"/") {
        zones::REGIONS.split(' ').find(|region| region.as_bytes().eq_ignore_ascii_case(word))?;
        let (name, _) = run(|byte| byte.is_ascii_alphanumeric() || b"/_-+".contains(byte), usize::MAX);
        return Some(Civil { zone: zones::place_in_any_case(name).unwrap_or(Zone::Unknown), ..civil });
    }
    let is_closed = matches!(after, [b']' | b')' | b'"', ..]) || is_value && after.is_empty();
    // Most lines end here. Few names are longer than four letters.
    if !is_closed && word.len() > 4 && !matches!(word, [_, _, _, b's' | b'd', b't']) {
        return None;
    }
    let mut capitals = [0; 5];
    let capitals = capitals.get_mut(..word.len()).filter(|it| it.len() >= 3)?;
    capitals.iter_mut().zip(word).for_each(|(capital, letter)| *capital = letter.to_ascii_uppercase());
    if !is_closed && !matches!(after, [] | [b' ' | b'\t' | b':' | b',' | b'|', ..]) {
        return None;
    }
    match zones::abbreviation(capitals, Edition::OF_STRUCTURE) {
        Some((offset, zone)) if is_closed || matches!(&*capitals, b"UTC" | b"GMT") => {
            Some(Civil { offset: Some(offset), zone, ..civil })
        }
        Some(_) if zones::is_word(capitals) => None,
        Some((offset, Zone::Unnamed)) => Some(Civil { zone: Zone::Possible((offset / 60) as i16), ..civil }),
        Some(_) => Some(Civil { zone: Zone::Unknown, ..civil }),
        None => (is_closed && zones::name_length(capitals).is_some()
            || zones::is_rare_abbreviation(capitals))
        .then_some(Civil { zone: Zone::Unknown, ..civil }),
    }
}
