//! Gives the records that Spoor reads as CSV to csv-core, and those that it reads as syslog to syslog_loose.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::ControlFlow;
use std::time::Instant;

use spoor_model::Timestamp;
use spoor_records::{FieldPath, Parser, RawRecord, Record, loose_file, read_file};
use syslog_loose::{Message, Variant};

struct Csv {
    reader: csv_core::Reader,
    text: Vec<u8>,
    ends: Vec<usize>,
}

impl Csv {
    fn cells(&mut self, row: &[u8]) -> impl Iterator<Item = &[u8]> {
        self.reader.reset();
        let (_, _, written, ended) = self.reader.read_record(row, &mut self.text, &mut self.ends[1..]);
        let (.., last) = self.reader.read_record(&[], &mut self.text[written..], &mut self.ends[1 + ended..]);
        self.ends[..=ended + last].windows(2).map(|ends| &self.text[ends[0]..ends[1]])
    }

    fn agrees_with(&mut self, record: &Record<'_>) -> bool {
        let ours = record.fields().map(|field| field.value.bytes);
        self.cells(record.raw()).filter(|cell| !cell.is_empty()).eq(ours.filter(|cell| !cell.is_empty()))
    }
}

fn syslog(line: &[u8]) -> Option<Message<&str>> {
    let line = str::from_utf8(line).ok()?;
    syslog_loose::parse_message_with_year_exact_tz(line, |_| 2026, Some(chrono::Utc), Variant::Either).ok()
}

fn syslog_agrees_with(record: &Record<'_>) -> bool {
    let ours = |name| str::from_utf8(record.get(&FieldPath::new(name)).next()?.bytes).ok().map(str::trim);
    syslog(record.raw()).is_some_and(|it| {
        [it.hostname, it.appname, Some(it.msg.trim())] == ["host", "program", "message"].map(ours)
    })
}

/// The best of five rounds, which keeps other work on the machine out.
fn seconds(records: &[RawRecord<'_>], mut parse: impl FnMut(RawRecord<'_>)) -> f64 {
    let round = |_| {
        let start = Instant::now();
        records.iter().copied().for_each(&mut parse);
        start.elapsed().as_secs_f64()
    };
    (0..5).map(round).fold(f64::MAX, f64::min)
}

#[derive(Default)]
struct Totals {
    records: usize,
    differing: usize,
    bytes: usize,
    seconds: [f64; 2],
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut csv = Csv { reader: csv_core::Reader::new(), text: vec![0; 1 << 20], ends: vec![0; 1 << 12] };
    let (mut parser, mut totals) = (Parser::default(), BTreeMap::<_, Totals>::new());
    for path in std::env::args().skip(1) {
        let (file, stored) = (loose_file(&path, Timestamp(0)), std::fs::read(&path)?);
        read_file(&stored[..], file, &Default::default(), Default::default(), |block| {
            for format in ["csv", "syslog"] {
                let records = Vec::from_iter(
                    block.records().filter(|&raw| parser.parse(block, raw).format() == format),
                );
                let total = totals.entry(format).or_default();
                for &raw in &records {
                    let record = parser.parse(block, raw);
                    let agrees =
                        if format == "csv" { csv.agrees_with(&record) } else { syslog_agrees_with(&record) };
                    if !agrees && total.differing < 3 {
                        println!("differs: {:.150}", String::from_utf8_lossy(raw.bytes));
                    }
                    total.differing += usize::from(!agrees);
                    total.bytes += raw.bytes.len();
                }
                total.records += records.len();
                total.seconds[0] += seconds(&records, |raw| {
                    let mut record = parser.parse(block, raw);
                    record.leave_undecoded();
                    black_box(record.format());
                });
                total.seconds[1] += match format {
                    "csv" => seconds(&records, |raw| _ = black_box(csv.cells(raw.bytes).count())),
                    _ => seconds(&records, |raw| _ = black_box(syslog(raw.bytes))),
                };
            }
            ControlFlow::Continue(())
        })?;
    }
    for (format, Totals { records, differing, bytes, seconds }) in totals.iter().filter(|it| it.1.records > 0)
    {
        let [ours, theirs] = seconds.map(|seconds| *bytes as f64 / 1e6 / seconds);
        println!(
            "{format}: {records} records, {differing} differ; MB/s: Spoor {ours:.0}, the crate {theirs:.0}"
        );
    }
    Ok(())
}
