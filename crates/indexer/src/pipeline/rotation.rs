//! The names that log rotation gives.

pub(crate) const COMPRESSIONS: [&str; 4] = [".gz", ".gzip", ".zst", ".zstd"];
const DIGITS_OF_A_DATE: usize = 8;
/// What logrotate's `addextension` usually puts after a generation's number.
const ADDED_EXTENSIONS: [&str; 4] = [".old", ".bak", ".log", ".txt"];

pub(crate) fn uncompressed(key: &str) -> &str {
    COMPRESSIONS.iter().find_map(|suffix| key.strip_suffix(suffix)).unwrap_or(key)
}

/// What the file may have been called in its folder while it was written, the likeliest first.
pub(super) fn former_names(key: &str) -> Vec<String> {
    let plain = uncompressed(key);
    let (folder, name) = plain.split_at(plain.rfind('/').map_or(0, |slash| slash + 1));
    let stamp_last = without_stamps(name).map(|name| format!("{folder}{name}"));
    let stamp_before_extension = name.rsplit_once('.').into_iter().flat_map(|(stem, extension)| {
        without_stamps(stem).map(move |stem| format!("{folder}{stem}.{extension}"))
    });
    let only_compressed = (plain != key).then(|| plain.to_owned());
    let extended = ADDED_EXTENSIONS.iter().filter_map(|it| name.strip_suffix(it));
    let extended = extended.filter_map(|it| without_stamps(it).next()).map(|name| format!("{folder}{name}"));
    stamp_last.chain(stamp_before_extension).chain(only_compressed).chain(extended).collect()
}

/// The log and the number of a numbered file.
pub(super) fn generation(key: &str) -> Option<(&str, u32)> {
    let (log, number) = uncompressed(key).rsplit_once('.')?;
    Some((log, number.parse().ok()?))
}

/// What a numbered file was called before the last rotation, if it was not compressed then.
pub(crate) fn previous_generation(key: &str) -> Option<String> {
    let (log, number) = generation(key)?;
    Some(format!("{log}.{}", number.checked_sub(1)?))
}

/// Each of those also in the folder above, from which logrotate's `olddir` takes it.
pub(crate) fn earlier_keys(key: &str) -> Vec<String> {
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
pub(super) fn archived_by_zeek(key: &str) -> Option<String> {
    let (folder, name) = uncompressed(key).rsplit_once('/')?;
    let (log, hours) = name.strip_suffix(".log")?.rsplit_once('.')?;
    let above = &folder[..folder.rfind('/').map_or(0, |slash| slash + 1)];
    is_shaped(hours, "00:00:00-00:00:00").then(|| format!("{above}current/{log}.log"))
}

/// The name that the AWS SDKs, WinSCP or gsutil would give the file, if it is their download. A log may be named so too.
pub(super) fn downloaded_as(key: &str) -> Option<&str> {
    let is_random =
        |end: &str| end.len() == 8 && end.bytes().all(|it| it.is_ascii_hexdigit()) && !is_date(end);
    let without_random = key.rsplit_once('.').filter(|(_, end)| is_random(end)).map(|(name, _)| name);
    without_random.or_else(|| [".filepart", "_.gstmp"].iter().find_map(|end| key.strip_suffix(end)))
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
