//! The names that rotation, compression and downloads give a log. A name only allows two files to be compared: their text
//! decides whether they have the same lines.

pub const COMPRESSIONS: [&str; 4] = [".gz", ".gzip", ".zst", ".zstd"];
const DIGITS_OF_A_DATE: usize = 8;
const GENERATIONS_MAX: u32 = 1_000;
/// What logrotate's `addextension` usually puts after a generation's number.
const ADDED_EXTENSIONS: [&str; 4] = [".old", ".bak", ".log", ".txt"];

pub fn uncompressed(key: &str) -> &str {
    COMPRESSIONS.iter().find_map(|suffix| key.strip_suffix(suffix)).unwrap_or(key)
}

/// The folder, with its slash, and the name.
pub fn split(key: &str) -> (&str, &str) {
    key.split_at(key.rfind('/').map_or(0, |slash| slash + 1))
}

/// Whether the one name could have been made from the other, in any folder.
pub fn follows(key: &str, earlier: &str) -> bool {
    let (name, earlier) = (split(key).1, split(earlier).1);
    let log = uncompressed(earlier);
    if name == earlier || name == log {
        return false;
    }
    if let Some((new, old)) = numbered(name).zip(numbered(log)).filter(|(new, old)| new.0 == old.0) {
        return new.1 >= old.1;
    }
    let goes_on_from = |name: &str, start: &str| {
        name.strip_prefix(start).is_some_and(|end| end.len() > 1 && end.starts_with(['.', '_', '-']))
    };
    match zeek_log(name) {
        Some(archived) if zeek_log(log).is_none() => goes_on_from(log, archived),
        _ => goes_on_from(name, log) || former_names(name).iter().any(|it| it == log),
    }
}

pub fn are_namesakes(one: &str, other: &str) -> bool {
    follows(one, other) || follows(other, one)
}

/// The parts of a name around a generation's number, which ends it or stands before its extension, and that number.
fn numbered(name: &str) -> Option<((&str, &str), u32)> {
    let (stem, extension) = uncompressed(name).rsplit_once('.')?;
    let last = generation(name).map(|(log, number)| ((log, ""), number));
    let found = last.or_else(|| generation(stem).map(|(log, number)| ((log, extension), number)));
    // The last number of an address or a date counts no generations.
    found.filter(|((log, _), number)| {
        *number < GENERATIONS_MAX && !log.ends_with(|it: char| it.is_ascii_digit())
    })
}

/// What the file may have been called in its folder while it was written, the likeliest first.
pub fn former_names(key: &str) -> Vec<String> {
    let plain = uncompressed(key);
    let (folder, name) = split(plain);
    let stamp_last = without_stamps(name).map(|name| format!("{folder}{name}"));
    let stamp_before_extension = name.rsplit_once('.').into_iter().flat_map(|(stem, extension)| {
        without_stamps(stem).map(move |stem| format!("{folder}{stem}.{extension}"))
    });
    let only_compressed = (plain != key).then(|| plain.to_owned());
    let extended = ADDED_EXTENSIONS.iter().filter_map(|it| name.strip_suffix(it));
    let extended = extended.filter_map(|it| without_stamps(it).next()).map(|name| format!("{folder}{name}"));
    stamp_last.chain(stamp_before_extension).chain(only_compressed).chain(extended).collect()
}

/// The name that a file shares with the other generations of its log.
pub fn log_name(key: &str) -> String {
    former_names(key).first().map_or_else(|| key.to_owned(), |former| log_name(former))
}

/// The log and the number of a numbered file.
pub fn generation(key: &str) -> Option<(&str, u32)> {
    let (log, number) = uncompressed(key).rsplit_once('.')?;
    Some((log, number.parse().ok()?))
}

/// What a numbered file was called before the last rotation, if it was not compressed then.
pub fn previous_generation(key: &str) -> Option<String> {
    let (log, number) = generation(key)?;
    Some(format!("{log}.{}", number.checked_sub(1)?))
}

/// Every name that a numbered file may have had on its way to this one, compressed or not.
pub fn earlier_generations(key: &str) -> Vec<String> {
    let Some((log, last)) = generation(key).filter(|(_, number)| *number < GENERATIONS_MAX) else {
        return Vec::new();
    };
    let ending = &key[uncompressed(key).len()..];
    (0..=last).flat_map(|number| [format!("{log}.{number}"), format!("{log}.{number}{ending}")]).collect()
}

/// Its former names, each also in the folder above, from which logrotate's `olddir` takes it.
pub fn earlier_keys(key: &str) -> Vec<String> {
    let with_above = |key: String| {
        let above = key.rsplit_once('/').map(|(folder, name)| match folder.rsplit_once('/') {
            Some((above, _)) => format!("{above}/{name}"),
            None => name.to_owned(),
        });
        [key].into_iter().chain(above)
    };
    archived_by_zeek(key).into_iter().chain(former_names(key).into_iter().flat_map(with_above)).collect()
}

/// The log that Zeek has archived as `2026-03-01/conn.10:00:00-11:00:00.log.gz`.
pub fn archived_by_zeek(key: &str) -> Option<String> {
    let (folder, name) = key.rsplit_once('/')?;
    Some(format!("{}current/{}.log", split(folder).0, zeek_log(name)?))
}

fn zeek_log(name: &str) -> Option<&str> {
    let (log, hours) = uncompressed(name).strip_suffix(".log")?.rsplit_once('.')?;
    is_shaped(hours, "00:00:00-00:00:00").then_some(log)
}

/// Whether it starts like the pattern, in which `0` stands for any digit.
fn is_shaped(text: &str, pattern: &str) -> bool {
    let fits = |(byte, wanted): (u8, u8)| byte == wanted || (wanted == b'0' && byte.is_ascii_digit());
    text.len() >= pattern.len() && text.bytes().zip(pattern.bytes()).all(fits)
}

/// A date with its year first or last, or the seconds since 1970.
fn is_date(stamp: &str) -> bool {
    let digits = stamp.bytes().filter(u8::is_ascii_digit).count();
    let has_year_after = |day: &&str| is_shaped(stamp, day) && stamp[day.len()..].starts_with("20");
    // `worker-01-02-2026-03-01` is the log of `worker-01-02`.
    let has_year_last =
        digits == DIGITS_OF_A_DATE && ["00-00-", "00.00.", "00_00_", "0000"].iter().any(has_year_after);
    let is_seconds = is_shaped(stamp, "1000000000") && digits == stamp.len() && digits == 10;
    digits >= DIGITS_OF_A_DATE && (stamp.starts_with("20") || has_year_last || is_seconds)
}

/// Takes off a date or a generation's number, the longest first. Only a dot can start the latter: `worker-2` is
/// another log.
fn without_stamps(name: &str) -> impl Iterator<Item = &str> {
    let letters = name.trim_end_matches(|c: char| c.is_ascii_digit() || ".-_:T".contains(c)).len();
    let starts =
        name.match_indices(['.', '-', '_']).map(|(at, _)| at).filter(move |at| *at >= letters.max(1));
    let is_number = |stamp: &str| stamp.strip_prefix('.').is_some_and(|it| it.parse::<u32>().is_ok());
    let is_stamp = move |stamp: &str| is_number(stamp) || is_date(&stamp[1..]);
    starts.map(|at| name.split_at(at)).filter(move |(_, stamp)| is_stamp(stamp)).map(|(name, _)| name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_follows_those_that_it_could_have_been_made_from() {
        for (later, earlier) in [
            ("old/app.log.1", "web/app.log"),
            ("app.log.3.gz", "app.log.2"),
            ("app.log.2.gz", "app.log.2"),
            ("app.2.log.gz", "app.1.log.gz"),
            ("app.log-01Mar2026.gz", "app.log"),
            ("app.log.6E9cA1bF", "app.log"),
            ("app-2026-03-01.3.log.gz", "app.log"),
            ("2026-03-01/conn.10:00:00-11:00:00.log.gz", "current/conn.log"),
            ("2026-03-01/conn.10:00:00-11:00:00.log.gz", "current/conn.2026-03-01-10-00-00.log"),
        ] {
            assert!(follows(later, earlier) && !follows(earlier, later), "{later}");
        }
        for (one, other) in [
            ("h1/app.log", "h2/app.log"),
            ("worker-2.log", "worker.log"),
            ("10.0.0.1.log", "10.0.0.2.log"),
            ("flow-2026030110.json.gz", "flow-2026030111.json.gz"),
        ] {
            assert!(!are_namesakes(one, other), "{one}");
        }
    }

    #[test]
    fn the_usual_rotations_lead_back_to_the_live_name() {
        for (rotated, live) in [
            ("syslog.1", "syslog"),
            ("nginx/access.log.14.gz", "nginx/access.log"),
            ("messages-20260301", "messages"),
            ("app.log.2026-03-01_10.zst", "app.log"),
            ("pod/0.log.20260301-100000.gz", "pod/0.log"),
            ("app-2026-03-01.3.log.gz", "app.log"),
            ("worker-2-2026-03-01T10-00-00.000.log", "worker-2.log"),
            ("app.1.log", "app.log"),
            ("10.0.0.1.log.2", "10.0.0.1.log"),
            ("app.log.gz", "app.log"),
            ("app.log-1799000000", "app.log"),
            ("app.log.31-03-2026", "app.log"),
            ("worker-01-02-2026-03-01.log", "worker-01-02.log"),
        ] {
            assert_eq!(former_names(rotated)[0], live, "{rotated}");
        }
        for live in ["syslog", "worker-2.log", "2026-03-01.log", "logs.1/é", ".1", "-"] {
            assert_eq!(former_names(live), [""; 0], "{live}");
        }
    }
}
