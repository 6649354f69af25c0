//! Zones that records state by name.

use std::sync::{LazyLock, OnceLock};

use jiff::tz::{TimeZone, TimeZoneDatabase};

use crate::edition::{Change, Edition};

/// The bundled database, so that every node reads a local time alike.
pub(crate) static DATABASE: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Zone {
    /// The offset, if there is one, is all that is known.
    #[default]
    Unnamed,
    /// A position in `PLACES`.
    Place(u16),
    /// A position in `AMBIGUOUS`.
    Ambiguous(u8),
    /// It has a name that is not known here. An offset from elsewhere overrules it.
    Unknown,
    /// It is this many minutes east of UTC, unless it is the message's first word: `CAT`, `-11`. An offset from
    /// elsewhere overrules it.
    Possible(i16),
    /// The offset is that of a name which a word follows, so that it could be the message's first: `PST export`.
    BeforeWord,
    /// It is this many minutes east of UTC, unless it is syslog's host.
    OrHost(i16),
    /// A value ends in a word that is not understood, which may be a zone or the half of the day.
    OrHalfOfDay,
}

/// In minutes east of UTC, the commonest in logs first.
const AMBIGUOUS: [(&str, &[i32]); 7] = [
    ("CST", &[-360, 480, -300]),
    ("IST", &[330, 120, 60]),
    ("BST", &[60, 360]),
    ("AST", &[-240, 180]),
    ("GST", &[240, -120]),
    ("SST", &[-660, 480]),
    ("AMT", &[240, -240]),
];

pub(crate) fn ambiguous_name(index: u8) -> &'static str {
    AMBIGUOUS[usize::from(index)].0
}

pub(crate) fn commonest_minutes(name: &str) -> i32 {
    AMBIGUOUS.iter().find(|(known, _)| *known == name).map_or(0, |(_, meanings)| meanings[0])
}

pub(crate) fn can_mean(index: u8, offset: i32) -> bool {
    AMBIGUOUS[usize::from(index)].1.iter().any(|minutes| minutes * 60 == offset)
}

/// The offset in seconds. Names that are likelier to be words, such as Georgia's `GET`, are left out.
#[inline]
pub(crate) fn abbreviation(name: &[u8], edition: Edition) -> Option<(i32, Zone)> {
    let minutes = match name {
        b"UTC" | b"GMT" => 0,
        b"CET" => 60,
        b"CEST" => 120,
        b"JST" => 540,
        b"EDT" => -240,
        b"EST" | b"CDT" => -300,
        b"MDT" => -360,
        b"MST" | b"PDT" => -420,
        b"PST" => -480,
        _ if edition.lacks(Change::ZonesOfTheWorld) => return None,
        b"Z" | b"UT" | b"WET" => 0,
        b"WEST" | b"WAT" | b"MET" | b"MEZ" => 60,
        b"EET" | b"SAST" | b"CAT" | b"MEST" | b"MESZ" => 120,
        b"EEST" | b"MSK" | b"EAT" | b"IDT" | b"TRT" => 180,
        b"IRST" => 210,
        b"MSD" | b"AZT" | b"SAMT" => 240,
        b"AFT" => 270,
        b"PKT" | b"UZT" | b"YEKT" => 300,
        b"NPT" => 345,
        b"OMST" => 360,
        b"MMT" => 390,
        b"WIB" | b"ICT" | b"KRAT" | b"NOVT" => 420,
        b"HKT" | b"SGT" | b"AWST" | b"WITA" | b"MYT" | b"PHT" | b"IRKT" => 480,
        b"KST" | b"WIT" | b"YAKT" => 540,
        b"ACST" => 570,
        b"AEST" | b"ChST" | b"VLAT" => 600,
        b"ACDT" => 630,
        b"AEDT" => 660,
        b"NZST" | b"FJT" => 720,
        b"NZDT" => 780,
        b"BRST" => -120,
        b"NDT" => -150,
        b"ADT" | b"BRT" | b"ART" | b"CLST" | b"UYT" => -180,
        b"NST" => -210,
        b"CLT" | b"VET" => -240,
        b"COT" | b"PET" => -300,
        b"AKDT" => -480,
        b"AKST" | b"HDT" => -540,
        b"HST" => -600,
        [_, _, b'T'] => {
            let index = AMBIGUOUS.iter().position(|(known, _)| known.as_bytes() == name)?;
            return Some((AMBIGUOUS[index].1[0] * 60, Zone::Ambiguous(index as u8)));
        }
        _ => return None,
    };
    Some((minutes * 60, Zone::Unnamed))
}

/// Whether a known abbreviation is also a word that a message may start with.
pub(crate) fn is_word(name: &[u8]) -> bool {
    matches!(name, b"ART" | b"CAT" | b"COT" | b"EAT" | b"MET" | b"PET" | b"VET" | b"WEST" | b"WET" | b"WIT")
}

/// Whether some zone has had this abbreviation, whose offset is not known here. Words and programs (`VOLT`, `NFT`) are
/// left out.
#[rustfmt::skip]
pub(crate) fn is_rare_abbreviation(name: &[u8]) -> bool {
    name.ends_with(b"T") && matches!(
        name,
        b"ACWST" | b"ALMT" | b"AMST" | b"ANAT" | b"AQTT" | b"AZOST" | b"AZOT" | b"AZST" | b"BNT" | b"BTT"
        | b"CHADT" | b"CHAST" | b"CHOT" | b"CKT" | b"CVT" | b"CXT" | b"EASST" | b"EGST" | b"FKST" | b"FKT"
        | b"FNT" | b"GALT" | b"GAMT" | b"GFT" | b"GYT" | b"HADT" | b"HOVT" | b"IRDT" | b"KGT" | b"KOST"
        | b"KUYT" | b"LHDT" | b"LHST" | b"MAGT" | b"MAWT" | b"MHT" | b"MVT" | b"NCT" | b"NRT" | b"ORAT"
        | b"PETT" | b"PGT" | b"PMDT" | b"PMST" | b"PWT" | b"PYST" | b"PYT" | b"QYZT" | b"SAKT" | b"SLST"
        | b"SRET" | b"TAHT" | b"TJT" | b"TLT" | b"TMT" | b"TVT" | b"ULAT" | b"UYST" | b"VUT" | b"WAKT"
        | b"WFT" | b"WGST" | b"WGT"
    )
}

/// Whether any place has had this offset, in seconds, in the age of logs.
#[inline]
pub(crate) fn is_in_use(offset: i32) -> bool {
    offset % (15 * 60) == 0 && (-11 * 3600..=14 * 3600).contains(&offset)
}

/// Levels, verbs and other words that follow times in logs, and are written like a zone's abbreviation.
const NOT_ZONES: &str = "ABORT ACCT ACT AGENT ALERT ALRT APT AUDIT BOOT CERT CHAT COUNT CRIT CRT DNAT DST EDIT EVENT \
    EVT EXIT EXT FAULT GET GRANT GUEST HALT HINT HIT HOST INET INIT INPUT INT IOT JWT LAST LEFT LIMIT LIST LOST MGMT \
    MOUNT MQTT NAT NET NEXT NOT OUT PORT POST PRINT PUT QUIT RCPT RESET REST RET ROOT RST SENT SET SNAT SPLIT START \
    STAT TEST TEXT TRUST TXT UAT UNIT WAIT";

pub(crate) const REGIONS: &str =
    "Africa America Antarctica Asia Atlantic Australia Etc Europe Indian Pacific";

/// The length of the name that the text starts with, if that is written like a zone's: `ALMT`, `Asia/Nowhere` or
/// `Nepal Standard Time`.
pub(crate) fn name_length(text: &[u8]) -> Option<usize> {
    const LONGEST_NAME: usize = 48;
    text.first().filter(|first| first.is_ascii_uppercase())?;
    let is_among = |list: &str, word: &[u8]| list.split(' ').any(|it| it.as_bytes() == word);
    let run =
        |is_in: fn(&u8) -> bool| &text[..text.iter().take(LONGEST_NAME).take_while(|it| is_in(it)).count()];
    let word = run(u8::is_ascii_alphabetic);
    match text[word.len()..] {
        [b'/', b'A'..=b'Z', ..] if is_among(REGIONS, word) => {
            Some(run(|byte| byte.is_ascii_alphabetic() || b"/_-".contains(byte)).len())
        }
        [] | [b' ' | b'\t' | b']' | b')' | b',' | b':' | b'"' | b'|' | b';', ..]
            if word.iter().all(u8::is_ascii_uppercase) =>
        {
            let is_shaped_so = (3..=5).contains(&word.len()) && word.ends_with(b"T");
            (is_shaped_so && !is_among(NOT_ZONES, word)).then_some(word.len())
        }
        _ => {
            let words =
                run(|byte| byte.is_ascii_alphabetic() || b". ".contains(byte)).split(|&it| it == b' ');
            let (mut length, mut previous) = (0, &b""[..]);
            for word in words.take_while(|word| word.first().is_some_and(u8::is_ascii_uppercase)) {
                if word == b"Time" && matches!(previous, b"Standard" | b"Daylight" | b"Summer") {
                    return Some(length + word.len());
                }
                (length, previous) = (length + word.len() + 1, word);
            }
            None
        }
    }
}

/// Sorted by name.
static PLACES: LazyLock<Vec<(String, OnceLock<Option<TimeZone>>)>> = LazyLock::new(|| {
    let mut places: Vec<_> = DATABASE.available().map(|name| (name.to_string(), OnceLock::new())).collect();
    places.sort_by(|a, b| a.0.cmp(&b.0));
    places
});

/// As Windows, Java and browsers spell them out. Windows calls a place by its winter time, all the year.
const SPELT_OUT: [(&str, &str); 26] = [
    ("Coordinated Universal", "UTC"),
    ("Greenwich Mean", "UTC"),
    ("British", "Europe/London"),
    ("Eastern European", "Europe/Athens"),
    ("Moscow", "Europe/Moscow"),
    ("Japan", "Asia/Tokyo"),
    ("Australian Eastern", "Australia/Sydney"),
    ("New Zealand", "Pacific/Auckland"),
    ("Pacific", "America/Los_Angeles"),
    ("Mountain", "America/Denver"),
    ("Central", "America/Chicago"),
    ("Eastern", "America/New_York"),
    ("E. South America", "America/Sao_Paulo"),
    ("GMT", "Europe/London"),
    ("W. Europe", "Europe/Berlin"),
    ("Romance", "Europe/Paris"),
    ("Central Europe", "Europe/Budapest"),
    ("Central European", "Europe/Warsaw"),
    ("Russian", "Europe/Moscow"),
    ("Israel", "Asia/Jerusalem"),
    ("India", "Asia/Kolkata"),
    ("China", "Asia/Shanghai"),
    ("Singapore", "Asia/Singapore"),
    ("Korea", "Asia/Seoul"),
    ("Tokyo", "Asia/Tokyo"),
    ("AUS Eastern", "Australia/Sydney"),
];

const ENDINGS: [&str; 4] = [" Standard Time", " Daylight Time", " Summer Time", " Time"];

/// The place whose time the text starts with, as in `Pacific Daylight Time`, and the rest of the text.
pub(crate) fn spelt_out(text: &[u8]) -> Option<(Zone, &[u8])> {
    SPELT_OUT.iter().find_map(|(region, name)| {
        let after = text.strip_prefix(region.as_bytes())?;
        let rest = ENDINGS.iter().find_map(|ending| after.strip_prefix(ending.as_bytes()))?;
        Some((place(name.as_bytes())?, rest))
    })
}

/// `Europe/Paris`, or an American zone's initials.
pub(crate) fn place(name: &[u8]) -> Option<Zone> {
    let name = match name {
        b"ET" => &b"America/New_York"[..],
        b"CT" => b"America/Chicago",
        b"MT" => b"America/Denver",
        b"PT" => b"America/Los_Angeles",
        _ => name,
    };
    let index = PLACES.binary_search_by(|(known, _)| known.as_bytes().cmp(name)).ok()?;
    Some(Zone::Place(index as u16))
}

/// A name with a region, in any case.
pub(crate) fn place_in_any_case(name: &[u8]) -> Option<Zone> {
    let index = PLACES.iter().position(|(known, _)| known.as_bytes().eq_ignore_ascii_case(name))?;
    Some(Zone::Place(index as u16))
}

/// `us/eastern` or `eastern standard time`, with nothing after it.
pub(crate) fn whole_name_in_any_case(name: &[u8]) -> Option<Zone> {
    if name.contains(&b'/') {
        return place_in_any_case(name);
    }
    let name = str::from_utf8(name).ok().filter(|name| name.contains(' '))?.to_lowercase();
    let (region, place_name) =
        SPELT_OUT.iter().filter(|it| name.starts_with(&it.0.to_lowercase())).max_by_key(|it| it.0.len())?;
    let is_whole = ENDINGS.iter().any(|ending| ending.eq_ignore_ascii_case(&name[region.len()..]));
    is_whole.then(|| place(place_name.as_bytes()))?
}

pub(crate) fn rules_of(place: u16) -> Option<&'static TimeZone> {
    let (name, zone) = &PLACES[usize::from(place)];
    zone.get_or_init(|| DATABASE.get(name).ok()).as_ref()
}
