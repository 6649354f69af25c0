//! Writes event times in each source's layout.

use std::ops::Range;

#[derive(Clone, Copy)]
pub enum Layout {
    /// `2026-03-01T10:00:00Z`
    Seconds,
    /// `2026-03-01T10:00:00.123Z`
    Millis,
    /// `2026-03-01 10:00:00.123`
    Windows,
    /// `2026-03-01T10:00:00.123456+00:00`
    Syslog,
    /// `01/Mar/2026:10:00:00 +0000`
    Web,
    /// `1772359200`
    Epoch,
    /// `1772359200.123456`
    EpochMicros,
}

const MICROS_A_DAY: i64 = 86_400_000_000;

/// Remembers the current day's spellings, since calendar arithmetic per record would dominate.
#[derive(Default)]
pub struct Clock {
    day: Range<i64>,
    iso_date: String,
    web_date: String,
}

/// Unix microseconds as `strftime` would write them in UTC.
pub fn format(micros: i64, layout: &str) -> String {
    let time = jiff::Timestamp::from_microsecond(micros).expect("a corpus lies within years -9999 to 9999");
    time.strftime(layout).to_string()
}

impl Clock {
    pub fn write(&mut self, out: &mut Vec<u8>, micros: i64, layout: Layout) {
        if !self.day.contains(&micros) {
            let midnight = micros - micros.rem_euclid(MICROS_A_DAY);
            self.day = midnight..midnight + MICROS_A_DAY;
            self.iso_date = format(micros, "%Y-%m-%d");
            self.web_date = format(micros, "%d/%b/%Y");
        }
        let (date, separator, fraction_digits, zone) = match layout {
            Layout::Seconds => (Some(&self.iso_date), b'T', 0, "Z"),
            Layout::Millis => (Some(&self.iso_date), b'T', 3, "Z"),
            Layout::Windows => (Some(&self.iso_date), b' ', 3, ""),
            Layout::Syslog => (Some(&self.iso_date), b'T', 6, "+00:00"),
            Layout::Web => (Some(&self.web_date), b':', 0, " +0000"),
            Layout::Epoch => (None, 0, 0, ""),
            Layout::EpochMicros => (None, 0, 6, ""),
        };
        if let Some(date) = date {
            let second = (micros - self.day.start) / 1_000_000;
            out.extend_from_slice(date.as_bytes());
            for (before, part) in [(separator, second / 3600), (b':', second / 60 % 60), (b':', second % 60)]
            {
                out.push(before);
                padded(out, part, 2);
            }
        } else {
            out.extend_from_slice(itoa::Buffer::new().format(micros / 1_000_000).as_bytes());
        }
        if fraction_digits > 0 {
            out.push(b'.');
            padded(out, micros.rem_euclid(1_000_000) / 10i64.pow(6 - fraction_digits), fraction_digits);
        }
        out.extend_from_slice(zone.as_bytes());
    }
}

fn padded(out: &mut Vec<u8>, mut number: i64, digits: u32) {
    let start = out.len();
    out.resize(start + digits as usize, 0);
    for digit in out[start..].iter_mut().rev() {
        *digit = b'0' + (number % 10) as u8;
        number /= 10;
    }
}
