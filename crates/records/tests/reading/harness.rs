//! Reads a file as the indexer does, and checks on the way all that the other crates rely on.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::ops::ControlFlow;

use flate2::Compression;
use flate2::write::GzEncoder;
use spoor_model::{BlockInfo, FIRST_ASIDE, ReadSettings, TimeRange, Timestamp};
use spoor_records::{
    Block, BlockReader, FieldPath, FileSummary, Hidden, Parser, PreviewRecord, ReadError, ReadOptions,
    Record, Sections, find_hidden, is_asides, loose_file, narrow, needs_sidecar, own_records, read_file,
};

pub const FILE_TIME: &str = "2027-01-01T00:02:00Z";

pub fn time(text: &str) -> Timestamp {
    text.parse().unwrap()
}

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

pub fn zstd(bytes: &[u8]) -> Vec<u8> {
    zstd::encode_all(bytes, 3).unwrap()
}

#[derive(Debug)]
pub struct Outcome {
    pub records: Vec<PreviewRecord>,
    pub asides: Vec<PreviewRecord>,
    /// Of the records.
    pub blocks: Vec<(BlockInfo, Vec<u8>)>,
    pub summary: FileSummary,
}

impl Outcome {
    pub fn aside_raws(&self) -> Vec<&str> {
        self.asides.iter().map(|record| record.raw.as_str()).collect()
    }

    pub fn raws(&self) -> Vec<&str> {
        self.records.iter().map(|record| record.raw.as_str()).collect()
    }
}

pub struct Reading {
    pub key: &'static str,
    pub settings: ReadSettings,
    pub block_bytes: usize,
    /// The input comes in pieces of at most this size.
    pub read_bytes: usize,
    pub version: u16,
}

impl Default for Reading {
    fn default() -> Self {
        let ReadOptions { block_bytes, reading: version, .. } = ReadOptions::default();
        Self { key: "log", settings: ReadSettings::default(), block_bytes, read_bytes: usize::MAX, version }
    }
}

struct Trickle<'a>(&'a [u8], usize);

impl Read for Trickle<'_> {
    fn read(&mut self, output: &mut [u8]) -> std::io::Result<usize> {
        let length = output.len().min(self.1);
        self.0.read(&mut output[..length])
    }
}

impl Reading {
    pub fn with(settings: ReadSettings) -> Self {
        Self { settings, ..Self::default() }
    }

    /// Every block is also reopened from its range and sidecar alone, whole and by sections, and must give the
    /// same records.
    pub fn run(&self, file: &[u8]) -> Result<Outcome, ReadError> {
        let (mut records, mut blocks, mut reader) = (Vec::new(), Vec::new(), BlockReader::default());
        let options =
            ReadOptions { block_bytes: self.block_bytes, reading: self.version, ..Default::default() };
        let input = Trickle(file, self.read_bytes);
        let summary =
            read_file(input, loose_file(self.key, time(FILE_TIME)), &self.settings, options, |block| {
                let streamed = describe(&self.settings, block.to_owned().as_block());
                if !is_asides(&block.info(TimeRange::ALL)) {
                    check_parts(&self.settings, file, block, &streamed);
                }
                blocks.push((block.info(TimeRange::ALL), block.sidecar().to_vec(), streamed));
                ControlFlow::Continue(())
            })?;
        for (info, sidecar, streamed) in &blocks {
            let raw = &file[info.raw.start as usize..info.raw.end as usize];
            let reopened =
                reader.open(info, raw, sidecar).unwrap_or_else(|error| panic!("{error} in {info:?}"));
            assert_eq!(&describe(&self.settings, reopened), streamed);
            check_sections(&self.settings, file, info, sidecar, streamed, &mut reader);
            records.extend_from_slice(streamed);
        }
        let (asides, records): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|it| it.record >= FIRST_ASIDE);
        assert!(records.iter().map(|record| record.record).eq(1..=summary.records));
        assert!(asides.iter().zip(FIRST_ASIDE..).all(|(aside, number)| aside.record == number));
        blocks.retain(|(info, ..)| !is_asides(info));
        Ok(Outcome {
            records,
            asides,
            blocks: blocks.into_iter().map(|(info, sidecar, _)| (info, sidecar)).collect(),
            summary,
        })
    }
}

/// Some of a block's records, as a block of their own, are as they were in the whole, and so is each of its sections.
fn check_parts(settings: &ReadSettings, file: &[u8], whole: &Block<'_>, records: &[PreviewRecord]) {
    let count = records.len() as u32;
    let middle =
        (count / 2..count.min(count / 2 + 40)).filter(|index| (index - count / 2) % 3 != 1).collect();
    let throughout = (0..count).filter(|index| index % 50 == 1 || *index == count - 1).collect();
    for indexes in [middle, throughout] as [Vec<u32>; 2] {
        let expected: Vec<_> = indexes.iter().map(|&index| records[index as usize].clone()).collect();
        let part = whole.part(&indexes);
        assert_eq!(describe(settings, part.as_block()), expected);
        let (info, mut reader) = (part.as_block().info(TimeRange::ALL), BlockReader::default());
        assert_eq!(own_records(&info), Some(indexes.len() as u64));
        let mut reopen = |info: &BlockInfo| {
            let raw = &file[info.raw.start as usize..info.raw.end as usize];
            describe(settings, reader.open(info, raw, part.as_block().sidecar()).unwrap())
        };
        assert_eq!(reopen(&info), expected);
        let sections: Vec<_> =
            (0..Sections::MOST as u8).filter_map(|section| narrow(&info, Sections::only(section))).collect();
        assert!(sections.is_empty() || sections.iter().flat_map(reopen).eq(expected));
    }
}

/// Each section alone and with the next two. The single ones must make up the block.
fn check_sections(
    settings: &ReadSettings,
    file: &[u8],
    whole: &BlockInfo,
    sidecar: &[u8],
    records: &[PreviewRecord],
    reader: &mut BlockReader,
) {
    let mut next = whole.first_record;
    let most = Sections::MOST as u8;
    for (first, last) in (0..most).flat_map(|first| [(first, first), (first, (most - 1).min(first + 2))]) {
        let Some(info) = narrow(whole, Sections::between(first, last)) else { continue };
        let raw = &file[info.raw.start as usize..info.raw.end as usize];
        let reopened = reader.open(&info, raw, if needs_sidecar(&info) { sidecar } else { &[] });
        let reopened = describe(
            settings,
            reopened.unwrap_or_else(|error| panic!("{error} in {first}..={last} of {whole:?}")),
        );
        assert_eq!(
            reopened,
            records[(info.first_record - whole.first_record) as usize..][..info.records as usize]
        );
        if first == last && info.first_record == next {
            next += u64::from(info.records);
        }
    }
    assert!([0, records.len() as u64].contains(&(next - whole.first_record)));
}

/// Reads with the usual block size and with a record to a block, which must agree.
pub fn read(file: impl AsRef<[u8]>) -> Outcome {
    let outcome = Reading::default().run(file.as_ref()).unwrap();
    assert_eq!(
        Reading { block_bytes: 1, ..Reading::default() }.run(file.as_ref()).unwrap().raws(),
        outcome.raws()
    );
    outcome
}

/// As 0.4.0 read it. Its blocks are reopened too, so they must have kept that reading.
pub fn as_in_format_5(file: &str) -> Outcome {
    Reading { version: spoor_model::Reading::OF_FORMAT_5, ..Reading::default() }.run(file.as_bytes()).unwrap()
}

/// Likewise as 0.5.0 read it.
pub fn as_in_format_6(file: &str) -> Outcome {
    Reading { version: spoor_model::Reading::OF_FORMAT_6, ..Reading::default() }.run(file.as_bytes()).unwrap()
}

pub fn one(file: impl AsRef<[u8]>) -> PreviewRecord {
    let mut records = read(file).records;
    assert_eq!(records.len(), 1, "{records:?}");
    records.remove(0)
}

pub fn values<'a>(record: &'a PreviewRecord, name: &str) -> Vec<&'a str> {
    record.fields.iter().filter(|(path, _)| path == name).map(|(_, value)| value.as_str()).collect()
}

fn describe(settings: &ReadSettings, block: Block<'_>) -> Vec<PreviewRecord> {
    let mut parser = Parser::default();
    let respelt = BTreeSet::from_iter(block.respelt_records().map(|index| block.record(index).number));
    let describe = |raw: spoor_records::RawRecord<'_>| {
        assert_eq!(block.record(block.index_at(raw.offset).unwrap()), raw);
        let record = parser.parse(&block, raw);
        let is_respelt = respelt.contains(&raw.number);
        check_contract(
            settings,
            &record,
            &block.shared_values().map(|(_, value)| value).collect::<Vec<_>>(),
            is_respelt,
        );
        PreviewRecord::from(&record)
    };
    block.records().map(describe).collect()
}

/// If any of this fails, the index or a prefilter could hide a matching line.
fn check_contract(settings: &ReadSettings, record: &Record<'_>, shared_values: &[&[u8]], is_respelt: bool) {
    let (raw, text_before_parsing, mut hidden) = (record.raw(), record.text(), Vec::new());
    find_hidden(raw, true, |_, it| hidden.push(it));
    // A prefilter lets a record pass whose shared values hold any escape.
    shared_values.iter().for_each(|value| find_hidden(value, true, |_, _| hidden.push(Hidden::Anything)));
    let shown = || String::from_utf8_lossy(raw);
    let parts: Vec<_> = record.pieces().chain(record.fields().map(|field| field.value.bytes)).collect();
    let text = record.text();
    // It checks itself against the general search for a time.
    record.states_time();
    assert_eq!(text, text_before_parsing, "{}", shown());
    for part in parts.into_iter().filter(|part| !part.is_empty()) {
        let start = part.as_ptr().addr().wrapping_sub(text.as_ptr().addr());
        let start = if part == raw { 0 } else { start };
        assert_eq!(text.get(start..start + part.len()), Some(part), "{}", shown());
        let is_ipv6 = str::from_utf8(part).is_ok_and(|part| part.parse::<std::net::Ipv6Addr>().is_ok());
        let joins = |byte: &u8| byte.is_ascii_alphanumeric() || is_ipv6 && b":.".contains(byte);
        let is_adjoined =
            text[..start].last().is_some_and(joins) || text.get(start + part.len()).is_some_and(joins);
        assert!(!is_adjoined, "{:?} in {}", String::from_utf8_lossy(part), shown());
        if !is_respelt
            && !hidden.contains(&Hidden::Anything)
            && !shared_values.iter().any(|value| memchr::memmem::find(value, part).is_some())
            && raw.len() < 4096
        {
            let is_hidden = |byte: u8| {
                hidden.iter().any(|it| {
                    *it == Hidden::Mark(byte) || !byte.is_ascii() && matches!(it, Hidden::BeyondAscii(_))
                })
            };
            let mut runs =
                part.split(|byte| is_hidden(*byte) || byte.is_ascii_control() || b"\"\\/".contains(byte));
            assert!(runs.all(|run| memchr::memmem::find(raw, run).is_some()), "{}", shown());
        }
    }
    for field in record.fields().take(50) {
        let mut path = Vec::new();
        field.write_path(&mut path);
        if let Ok(path) = String::from_utf8(path) {
            // Where a named wrapper's line takes a name, the shipper's value is still found, and has a name of its own.
            let [plain, shippers] =
                ["", FieldPath::OF_SHIPPER].map(|it| FieldPath::new(format!("{it}{path}")));
            let is_it = |value| value == field.value;
            let wrappers = settings.wrapper.iter().flat_map(|it| it.split(',')).filter(|it| *it != "none");
            let is_in_named_line = |value: spoor_records::Value<'_>| {
                let is_object = value.kind == spoor_records::Kind::Object;
                record.fields().filter(|it| is_object || it.value == value).any(|it| {
                    let mut whole = Vec::new();
                    it.write_path(&mut whole);
                    let whole = String::from_utf8_lossy(&whole).to_ascii_lowercase() + ".";
                    wrappers.clone().any(|wrapper| format!(".{whole}").contains(&format!(".{wrapper}.")))
                        && whole.contains(&format!(".{}.", path.to_ascii_lowercase()))
                })
            };
            let has_yielded = || {
                record.get(&plain).any(is_in_named_line)
                    && record.shadowed(&plain).any(is_it)
                    && record.get(&shippers).any(is_it)
                    && (matches!(field.value.kind, spoor_records::Kind::Null | spoor_records::Kind::Object)
                        || record.decoded(&plain).any(|text| text == field.value.bytes))
            };
            assert!(record.get(&plain).any(is_it) || has_yielded(), "{path} in {}", shown());
        }
    }
}
