//! Programs that roll their own logs. They do not run here: these are their steps, with a pause wherever they may be seen.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use flate2::write::GzEncoder;
use tokio::time::sleep;

use crate::trial::{Lines, Site, Style, assert_each_line_is_shown_once_and_alerts_once};

const PAUSE: Duration = Duration::from_millis(400);
const ZEEK_HEADER: &str =
    "#separator \\x09\n#set_separator\t,\n#empty_field\t(empty)\n#unset_field\t-\n#path\tweird\n";
const ZEEK_COLUMNS: &str = "#fields\tts\tuid\tname\n#types\ttime\tstring\tstring\n";

enum Rolling {
    /// `TimeBasedRollingPolicy`, with no compression.
    LogbackByTime,
    /// `SizeAndTimeBasedRollingPolicy` with `.gz`: it renames the log to a temporary name, and compresses that meanwhile.
    LogbackBySizeAndTime,
    /// `FixedWindowRollingPolicy` with `.gz`: it shifts the archives, and compresses the log where it is.
    LogbackInWindow,
    /// Zeek ends and renames its log, and `archive-log` compresses that into the day's folder.
    Zeek,
}

impl Style for Rolling {
    fn name(&self) -> &str {
        match self {
            Self::LogbackByTime => "logback-time",
            Self::LogbackBySizeAndTime => "logback-size",
            Self::LogbackInWindow => "logback-window",
            Self::Zeek => "zeek",
        }
    }

    async fn round(&self, site: &Site, lines: &mut Lines, round: usize) {
        let path = |name: String| site.logs.join(name);
        let log = site.logs.join("app.log");
        match self {
            Self::LogbackByTime => {
                lines.append_to(&log);
                fs::rename(&log, path(format!("app.2026-03-{:02}.log", round + 1))).unwrap();
                lines.append_to(&log);
            }
            Self::LogbackBySizeAndTime => {
                let closed = path(format!("app-2026-03-01.{round}.log{}.tmp", 81_726_354_091_827 + round));
                lines.append_to(&log);
                fs::rename(&log, &closed).unwrap();
                lines.append_to(&log);
                compress(&closed, &path(format!("app-2026-03-01.{round}.log.gz"))).await;
            }
            Self::LogbackInWindow => {
                let archive = |number| path(format!("app.{number}.log.gz"));
                lines.append_to(&log);
                (1..=round).rev().try_for_each(|it| fs::rename(archive(it), archive(it + 1))).unwrap();
                compress(&log, &archive(1)).await;
                lines.append_to(&log);
            }
            Self::Zeek => {
                let (log, stamp) =
                    (path("current/weird.log".into()), |hour| format!("2026-03-01-{hour:02}-00-00"));
                let mut rows =
                    || lines.next_as(|time, words| format!("{}.000000\tC4J4Th3\t{words}", time.as_second()));
                ["current", "2026-03-01"]
                    .into_iter()
                    .try_for_each(|it| fs::create_dir_all(path(it.into())))
                    .unwrap();
                let mut file = fs::File::create(&log).unwrap();
                write!(file, "{ZEEK_HEADER}#open\t{}\n{ZEEK_COLUMNS}{}", stamp(round), rows()).unwrap();
                sleep(2 * PAUSE).await;
                writeln!(file, "{}#close\t{}", rows(), stamp(round + 1)).unwrap();
                let closed = path(format!("current/weird.{}.log", stamp(round)));
                fs::rename(&log, &closed).unwrap();
                compress(
                    &closed,
                    &path(format!("2026-03-01/weird.{round:02}:00:00-{:02}:00:00.log.gz", round + 1)),
                )
                .await;
            }
        }
    }
}

async fn compress(log: &Path, archive: &Path) {
    let (text, file) = (fs::read(log).unwrap(), fs::File::create(archive).unwrap());
    let mut gzip = GzEncoder::new(file, Default::default());
    gzip.write_all(&text[..text.len() / 2]).unwrap();
    gzip.flush().unwrap();
    sleep(PAUSE).await;
    gzip.write_all(&text[text.len() / 2..]).unwrap();
    gzip.finish().unwrap();
    sleep(PAUSE).await;
    fs::remove_file(log).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn logs_that_logback_and_zeek_roll() {
    use Rolling::*;
    assert_each_line_is_shown_once_and_alerts_once(&[
        LogbackByTime,
        LogbackBySizeAndTime,
        LogbackInWindow,
        Zeek,
    ])
    .await;
}
