//! The zone that a record states in a field of its own, for a time that has none.

use crate::edition::{Change, Edition};
use crate::table::nodes::signature_of;
use crate::table::view::View;
use crate::time::written::with_zone;
use crate::time::zones::{Zone, is_word, name_length};
use crate::time::{Civil, Written, small_letters};

/// Where a record says which zone its local time is in.
pub(crate) const ZONE_FIELDS: [&str; 16] = [
    "tz",
    "timezone",
    "time_zone",
    "time zone",
    "zone",
    "dtz",
    "utc_offset",
    "gmt_offset",
    "utcOffset",
    "tz_offset",
    "timezone_offset",
    "gmtoff",
    "offset",
    "timezoneOffset",
    "tzname",
    "event.timezone",
];

const ZONE_SIGNATURES: [u16; ZONE_FIELDS.len()] = signatures(&ZONE_FIELDS);

pub(crate) const fn signatures<const N: usize>(names: &[&str]) -> [u16; N] {
    let (mut signatures, mut index) = ([0; N], 0);
    while index < N {
        signatures[index] = signature_of(names[index].as_bytes());
        index += 1;
    }
    signatures
}

#[inline]
pub(crate) fn zone_fields(view: View<'_>) -> impl Iterator<Item = &[u8]> {
    let named = ZONE_SIGNATURES.iter().zip(&ZONE_FIELDS);
    let present = named.filter(move |(signature, _)| view.table.nodes.may_have(**signature));
    present.filter_map(move |(_, name)| {
        first_value(view, name).filter(|it| may_be_zone(view, name.as_bytes(), it))
    })
}

/// Quicker than finding that there is none.
#[inline(always)]
pub(crate) fn may_have_zone_field(view: View<'_>) -> bool {
    ZONE_SIGNATURES.iter().any(|signature| view.table.nodes.may_have(*signature))
        && zone_fields(view).next().is_some()
}

/// A firewall's or a cloud's `zone` may be a number or a word such as `west`. An `offset` may be one into a file.
pub(crate) fn may_be_zone(view: View<'_>, name: &[u8], value: &[u8]) -> bool {
    if name.eq_ignore_ascii_case(b"offset") {
        return matches!(value, [b'+' | b'-', _, _, b':', _, _] | [b'+', _, _, _, _] | [b'-', b'0', _, _, _]);
    }
    // JavaScript's counts minutes the other way round.
    if name.eq_ignore_ascii_case(b"timezoneOffset") {
        return value.contains(&b':');
    }
    let is_plain_word = || {
        view.table.edition.has(Change::ZonesInSmallLetters)
            && value.iter().any(u8::is_ascii_lowercase)
            && is_word(&value.to_ascii_uppercase())
    };
    !name.eq_ignore_ascii_case(b"zone") || !(value.first().is_some_and(u8::is_ascii_digit) || is_plain_word())
}

pub(crate) fn in_first_known<'a>(
    mut civil: Civil,
    stated: impl Iterator<Item = &'a [u8]>,
    edition: Edition,
) -> Civil {
    for zone in stated {
        if let Some(placed) = with_zone(civil, zone, edition) {
            return placed;
        }
        let in_small_letters = || {
            edition.has(Change::ZonesInSmallLetters) && small_letters::in_zone(civil, zone, true).is_some()
        };
        if name_length(zone) == Some(zone.len()) || in_small_letters() {
            civil.zone = Zone::Unknown;
        }
    }
    civil
}

/// For a format that finds the time itself, and may have the zone in a field.
pub(crate) fn in_stated_zone(view: View<'_>, found: Written) -> Written {
    match found {
        Written::Civil(civil) if !civil.states_zone() && view.table.edition.has(Change::ZoneFields) => {
            Written::Civil(in_first_known(civil, zone_fields(view), view.table.edition))
        }
        _ => found,
    }
}

#[inline(always)]
pub(crate) fn first_value<'a>(view: View<'a>, name: &str) -> Option<&'a [u8]> {
    view.find(name.as_bytes()).first_value().map(|value| value.bytes)
}
