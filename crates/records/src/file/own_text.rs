//! Writes the records that a block owns as a file's text, for reading them again without the block's other records.
//!
//! Records that share values get an envelope again, of the kind that they came in, or they would lose those fields.
//! Rows get the directives that name their columns.

use std::borrow::Cow;

use crate::Block;
use crate::edition::Change;
use crate::formats::{BatchKind, Envelope, Layout, directives_of};
use crate::framing::batch_around;

/// Stands between the key and the value of each member that is written here. The file's own members are among its earlier
/// asides already, as it spelt them, and this tells that these must not be added.
pub(crate) const COLON: &[u8] = b"\t:";

/// Likewise for the directives that follow it.
pub(crate) const OUR_DIRECTIVES: &[u8] = b"#\t:";

impl Block<'_> {
    /// One record, or one envelope, to a line.
    pub fn own_text(&self, line_end: u8) -> Vec<u8> {
        let envelope_of = |number: u64| self.context.envelopes.of((number - self.first_record) as usize);
        let lacks_batches =
            self.context.edition.lacks(Change::BatchesOfShippers) && self.context.layout.is_json();
        let records = Vec::from_iter(self.records().map(|it| {
            let envelope = envelope_of(it.number);
            let batch = (lacks_batches && envelope.is_none()).then(|| batch_around(it.bytes)).flatten();
            (envelope, batch.map_or(Cow::Borrowed(it.bytes), Cow::Owned))
        }));
        let is_flows = matches!(self.context.layout, Layout::AzureFlows(_));
        let mut text = Vec::new();
        let directives = self.context.layout.header().map(directives_of).unwrap_or_default();
        let sign = directives.first().filter(|it| it.starts_with('#')).map(|_| OUR_DIRECTIVES);
        for directive in sign.into_iter().chain(directives.iter().map(String::as_bytes)) {
            text.extend(directive.iter().chain(&[line_end]));
        }
        for run in records.chunk_by(|a, b| a.0 == b.0) {
            let (start, between, end): (_, &[u8], &[u8]) = match run[0].0 {
                Some(envelope) if let Some(kind) = envelope.kind() => {
                    let (start, end) = around_batch(kind, envelope);
                    (start, b",", end)
                }
                Some(envelope) if is_flows => (
                    [br#"{"records":[{"#, &members(envelope, None)[..], br#""flowTuples":[""#].concat(),
                    b"\",\"",
                    b"\"]}]}",
                ),
                None if is_flows && run.iter().all(|it| it.1.starts_with(b"{")) => {
                    (br#"{"records":["#.into(), b",", b"]}")
                }
                // The empty page first, since an object after an ordinary record is taken for another.
                Some(envelope) if envelope.is_empty() => {
                    let members = members(envelope, Some(["nextToken", ""]));
                    ([br#"{"Records":[]}{"#, &members[..], br#""Records":["#].concat(), b",", b"]}")
                }
                Some(envelope) => {
                    let members = members(envelope, Some(["messageType", "DATA_MESSAGE"]));
                    ([b"{", &members[..], br#""logEvents":["#].concat(), b",", b"]}")
                }
                None => (Vec::new(), &[line_end], b""),
            };
            text.extend(start);
            text.extend(Vec::from_iter(run.iter().map(|it| &*it.1)).join(between));
            text.extend(end.iter().chain(&[line_end]));
        }
        text
    }
}

fn around_batch(kind: BatchKind, envelope: &Envelope) -> (Vec<u8>, &'static [u8]) {
    let member =
        |key: &str, value: &[&[u8]]| [&quoted(key.as_bytes()), COLON, &value.concat(), b","].concat();
    let object = |name: &str| {
        let prefix = format!("{name}.");
        let own = envelope
            .members()
            .filter_map(|(path, value)| Some((path.strip_prefix(prefix.as_bytes())?, value)));
        member(name, &[b"{", &written(own), b"}"])
    };
    match kind {
        BatchKind::Otlp => {
            let (resource, scope) = (object("resource"), object("scope"));
            let start =
                [br#"{"resourceLogs":[{"#, &resource[..], br#""scopeLogs":[{"#, &scope, br#""logRecords":["#];
            (start.concat(), b"]}]}]}")
        }
        BatchKind::Insights => (br#"{"results":["#.into(), b"]}"),
        BatchKind::Tables => {
            let column = |(name, _)| [br#"{"name":"#, &quoted(name)[..], b"}"].concat();
            let columns = Vec::from_iter(envelope.members().map(column)).join(&b',');
            (
                [br#"{"tables":[{"#, &member("columns", &[b"[", &columns, b"]"])[..], br#""rows":["#]
                    .concat(),
                b"]}]}",
            )
        }
    }
}

/// `sign` comes first, and shows the framer what kind of envelope it is.
fn members(envelope: &Envelope, sign: Option<[&str; 2]>) -> Vec<u8> {
    let sign = sign.map(|[key, value]| (key.as_bytes(), value.as_bytes()));
    written(sign.into_iter().chain(envelope.members()))
}

/// Each followed by a comma.
fn written<'a>(members: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Vec<u8> {
    members.flat_map(|(key, value)| [&quoted(key), COLON, &quoted(value), b","].concat()).collect()
}

fn quoted(text: &[u8]) -> Vec<u8> {
    serde_json::Value::from(String::from_utf8_lossy(text)).to_string().into_bytes()
}
