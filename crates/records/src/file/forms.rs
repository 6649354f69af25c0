//! What a file was seen to hold that no term shows. The ledger keeps it, so that a later change of reading has a trace to go by.

use fearless_simd::{Level, dispatch};
use serde::{Deserialize, Serialize};

use crate::formats::{Layout, starts_json};
use crate::{Block, Record};

/// The ledger stores positions in these lists, so add only at their ends. A format that is in neither counts as the first.
const FORMATS: [&str; 26] = [
    "other",
    "json",
    "text",
    "key-value",
    "csv",
    "zeek",
    "w3c",
    "cloudfront",
    "vpc-flow",
    "alb",
    "nlb",
    "elb",
    "s3-access",
    "route53",
    "web-access",
    "web-error",
    "syslog",
    "cef",
    "leef",
    "windows-xml",
    "panos",
    "auditd",
    "santa",
    "iis",
    "modsecurity",
    "azure-flow",
];
const MARKS: [&str; 9] = [
    "backslash",
    "carriage-return",
    "beyond-ascii",
    "envelope",
    "broken-json",
    "inner-json",
    "wrapper",
    "time-elsewhere",
    "time-without-zone",
];
const FIRST_MARK: usize = 32;
/// Each [`Encoding`](crate::encodings::Encoding) has its bit from here on.
const FIRST_ENCODING: usize = 48;

/// A set of formats, marks and encodings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forms(pub u64);

/// Gathers those of one block.
pub struct FormsSeen {
    pub forms: Forms,
    /// Most records have the format of the one before.
    last_format: &'static str,
}

impl Forms {
    /// Without its encodings.
    pub fn names(self) -> impl Iterator<Item = &'static str> {
        let all = (0..).zip(FORMATS).chain((FIRST_MARK..).zip(MARKS));
        all.filter(move |(bit, _)| self.0 >> bit & 1 == 1).map(|(_, name)| name)
    }

    pub fn has_all(self, names: &[&str]) -> bool {
        names.iter().all(|name| self.names().any(|it| it == *name))
    }
}

impl FormsSeen {
    pub fn new(block: &Block<'_>) -> Self {
        // The least of the bytes, each changed so that the one that is sought is zero.
        let step = |[backslash, carriage, all]: [u8; 3], &byte: &u8| {
            [backslash.min(byte ^ b'\\'), carriage.min(byte ^ b'\r'), all | byte]
        };
        let [backslash, carriage, all] =
            dispatch!(Level::new(), _ => block.bytes().iter().fold([1, 1, 0], step));
        let layout = &block.context.layout;
        let has_envelope = layout.is_cloudwatch() || matches!(layout, Layout::Batch(_));
        let marks = bits([backslash == 0, carriage == 0, !all.is_ascii(), has_envelope]);
        Self { forms: Forms(marks << FIRST_MARK), last_format: "" }
    }

    #[inline]
    pub fn note(&mut self, record: &Record<'_>) {
        let table = record.view().table;
        if !std::ptr::eq(table.format, self.last_format) {
            self.forms.0 |= bit_of(table.format);
            self.last_format = table.format;
        }
        let marks = bits([
            table.json_nodes.is_none() && starts_json(record.raw()),
            table.inner_json_at.is_some() || table.nodes.count() > table.own_nodes,
            !table.wrappers.is_empty(),
            record.may_only_mention_its_time(),
            record.lacks_zone(),
        ]);
        self.forms.0 |= marks << (FIRST_MARK + 4);
        table.inner_formats.iter().for_each(|format| self.forms.0 |= bit_of(format));
        table
            .decoding
            .signs
            .iter()
            .for_each(|sign| self.forms.0 |= u64::from(sign.encoding.bit()) << FIRST_ENCODING);
    }
}

#[inline]
fn bits<const N: usize>(flags: [bool; N]) -> u64 {
    flags.into_iter().rev().fold(0, |bits, flag| bits << 1 | u64::from(flag))
}

fn bit_of(format: &str) -> u64 {
    1 << FORMATS.iter().position(|it| *it == format).unwrap_or(0)
}

#[test]
fn each_format_has_a_bit_of_its_own() {
    assert_eq!(Vec::from_iter(crate::formats::names().filter(|name| bit_of(name) == 1)), [""; 0]);
}
