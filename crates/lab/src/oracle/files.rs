//! Files into records and asides.

use std::io::Read;
use std::path::Path;
use std::sync::LazyLock;

use regex::Regex;
use serde_json::value::RawValue;

use super::record::{Members, Record};
use super::{parquet, time};

const FIRST_ASIDE: u64 = 1_000_000_000_001;

/// A record, or with `is_aside` some text between records.
pub struct Found {
    pub record: Record,
    pub number: u64,
    pub is_aside: bool,
    /// None where it is the file's, or the oracle does not know how it is written.
    pub time: Option<jiff::Timestamp>,
}

struct Reader<F> {
    each: F,
    records: u64,
    times: time::Times,
    asides: Vec<Record>,
}

impl<F: FnMut(Found)> Reader<F> {
    fn record(&mut self, record: Record) {
        self.records += 1;
        let time = self.times.next(&record);
        (self.each)(Found { record, number: self.records, is_aside: false, time });
    }

    fn aside(&mut self, text: &str) {
        let says_something = text.chars().any(|c| c.is_ascii_alphanumeric() || !c.is_ascii());
        if says_something && self.asides.iter().all(|aside| aside.raw != text) {
            self.asides.push(if text.starts_with('{') {
                Record::from_line(text)
            } else {
                Record::of_row(text, &[])
            });
        }
    }
}

/// Gives the file's records in order, and then its asides. The whole file is held in memory.
pub fn read_records(path: &Path, each: impl FnMut(Found)) -> anyhow::Result<()> {
    static COUNT: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"^([1-9]\d*) <\d+>").unwrap());
    let mut bytes = decompress(std::fs::read(path)?);
    if bytes.starts_with(b"PAR1") && bytes.ends_with(b"PAR1") {
        bytes = parquet::lines(bytes)?;
    }
    let text = String::from_utf8_lossy(&bytes);
    let mut reader = Reader { each, records: 0, times: Default::default(), asides: Vec::new() };
    let documents: Result<Vec<&RawValue>, _> =
        serde_json::Deserializer::from_str(&text).into_iter().collect();
    if path.file_name().is_some_and(|name| name.to_string_lossy().split('.').any(|part| part == "csv")) {
        read_csv(&text, &mut reader)?;
    } else if let Some(documents) = documents.ok().filter(|_| text.trim_start().starts_with(['{', '['])) {
        documents.into_iter().for_each(|document| read_document(document, &mut reader));
    } else if text.starts_with("<Event") || text.starts_with("<?xml") {
        read_xml(&text, &mut reader);
    } else if COUNT.is_match(&text) {
        let mut rest = &*text;
        while let Some(count) = COUNT.captures(rest) {
            let (message, after) = rest[count[1].len() + 1..].split_at(count[1].parse()?);
            reader.record(Record::from_line(message.trim_end()));
            rest = after.trim_start();
        }
    } else {
        let has_directives = text.lines().take(20).any(|line| line.to_lowercase().starts_with("#fields"));
        for line in text.lines().filter(|line| !line.trim().is_empty()) {
            match has_directives && line.starts_with('#') || line.starts_with("version account-id ") {
                true => reader.aside(line),
                false => reader.record(Record::from_line(line)),
            }
        }
    }
    for (record, number) in reader.asides.into_iter().zip(FIRST_ASIDE..) {
        (reader.each)(Found { record, number, is_aside: true, time: reader.times.first });
    }
    Ok(())
}

/// Of a file that is cut short, the whole lines before the cut.
fn decompress(bytes: Vec<u8>) -> Vec<u8> {
    let mut plain = Vec::new();
    let outcome = match bytes[..] {
        [0x1f, 0x8b, ..] => flate2::read::MultiGzDecoder::new(&bytes[..]).read_to_end(&mut plain),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => {
            zstd::Decoder::new(&bytes[..]).and_then(|mut it| it.read_to_end(&mut plain))
        }
        _ => return bytes,
    };
    if outcome.is_err() {
        let last_line = plain.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
        if serde_json::from_slice::<Members>(&plain[last_line..]).is_err() {
            plain.truncate(last_line);
        }
    }
    decompress(plain)
}

/// The records of an array, an envelope or a page with a `value`, or else the document itself.
fn read_document(document: &RawValue, reader: &mut Reader<impl FnMut(Found)>) {
    let members = serde_json::from_str::<Members>(document.get()).map_or(Vec::new(), |members| members.0);
    let is_page =
        members.iter().all(|(key, _)| key == "value" || key == "nextLink" || key.starts_with("@odata"));
    let list = members
        .iter()
        .position(|(key, _)| key == "Records" || key == "logEvents" || is_page && key == "value");
    let Ok(records) = serde_json::from_str::<Vec<&RawValue>>(list.map_or(document, |at| members[at].1).get())
    else {
        return reader.record(Record::from_line(document.get()));
    };
    if members.iter().any(|(key, value)| key == "messageType" && value.get() == "\"CONTROL_MESSAGE\"") {
        return reader.aside(document.get());
    }
    // CloudWatch also says where its events are from.
    let before_events = list.filter(|&at| members[at].0 == "logEvents").unwrap_or(0);
    let mut origin = Vec::new();
    for (at, (key, value)) in members.iter().enumerate() {
        if Some(at) == list {
            if key == "value" {
                reader.aside(r#"{"value":[]}"#);
            }
        } else if at < before_events && ["owner", "logGroup", "logStream"].contains(&key.as_str()) {
            let value = serde_json::from_str::<String>(value.get()).ok().filter(|value| !value.is_empty());
            origin.extend(value.map(|value| (key.clone(), value)));
        } else {
            // An envelope's own members are its records' too.
            if list.is_some_and(|at| members[at].0 == "Records") {
                origin.extend(
                    serde_json::from_str::<String>(value.get()).ok().map(|value| (key.clone(), value)),
                );
            }
            let end = value.get().as_ptr().addr() - document.get().as_ptr().addr() + value.get().len();
            let start = document.get()[..end - value.get().len()].rfind(&format!("\"{key}\"")).unwrap_or(end);
            reader.aside(&format!("{{{}}}", &document.get()[start..end]));
        }
    }
    records.into_iter().for_each(|json| reader.record(Record::from_line(json.get()).with_origin(&origin)));
}

/// The first row of several cells names the columns.
fn read_csv(text: &str, reader: &mut Reader<impl FnMut(Found)>) -> anyhow::Result<()> {
    let mut rows = csv::ReaderBuilder::new().flexible(true).has_headers(false).from_reader(text.as_bytes());
    let (mut header, mut row, mut start) = (None, csv::StringRecord::new(), 0);
    while rows.read_record(&mut row)? {
        let end = rows.position().byte() as usize;
        let raw = text[start..end].trim_matches(['\r', '\n']);
        match &header {
            Some(names) if *names != row => {
                reader.record(Record::of_row(
                    raw,
                    &Vec::from_iter(row.iter().zip(names).map(|(value, name)| (name, value))),
                ));
            }
            _ => reader.aside(raw),
        }
        if header.is_none() && row.iter().filter(|cell| !cell.is_empty()).count() > 1 {
            header = Some(row.clone());
        }
        start = end;
    }
    Ok(())
}

/// Windows events: elements with no other inside are fields, and so are the attributes of empty ones.
fn read_xml(text: &str, reader: &mut Reader<impl FnMut(Found)>) {
    static PATTERNS: LazyLock<[Regex; 4]> = LazyLock::new(|| {
        [
            r"(?s)<Event[\s>].*?</Event>|<[?!].*?>",
            r#"<(\w+)(?:\s+Name=['"]([^'"]*)['"])?[^<>/]*>([^<]*)</"#,
            r"<(\w+)\s([^<>]*)/>",
            r#"(\w+)=['"]([^'"]*)['"]"#,
        ]
        .map(|pattern| Regex::new(pattern).unwrap())
    });
    let [events, elements, empty_elements, attributes] = &*PATTERNS;
    for event in events.find_iter(text).map(|found| found.as_str()) {
        if !event.starts_with("<Event") {
            reader.aside(event);
            continue;
        }
        let mut fields = Vec::new();
        for element in elements.captures_iter(event) {
            let entities = [("&lt;", "<"), ("&gt;", ">"), ("&quot;", "\""), ("&apos;", "'"), ("&amp;", "&")];
            let value =
                entities.iter().fold(element[3].to_owned(), |text, (from, to)| text.replace(from, to));
            fields.push((element.get(2).map_or(&element[1], |name| name.as_str()).to_owned(), value));
        }
        for element in empty_elements.captures_iter(event) {
            let named = |it: regex::Captures| (format!("{}_{}", &element[1], &it[1]), it[2].to_owned());
            fields.extend(attributes.captures_iter(&element[2]).map(named));
        }
        reader.record(Record::of_row(
            event,
            &Vec::from_iter(fields.iter().map(|(name, value)| (&**name, &**value))),
        ));
    }
}
