//! Takes the layers of encoding off one text. Each layer gives a reading, since the one that was meant may be any.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::mem;

use fearless_simd::Level;
use unicode_normalization::{UnicodeNormalization, is_nfc};

use super::signs::Encoding::{self, *};
use super::signs::{Sign, find_signs};
use super::{audit, backslash, code_page, inner_names, innermost, links, marks, mime, percent};
use crate::edition::{Change, Edition};
use crate::limits;
use crate::text::Span;

/// A set of encodings that are decoded together, with a bit for each.
type EncodingSet = u16;

const MARKS: EncodingSet = Colour.bit() | Entity.bit() | Rsyslog.bit() | DnsName.bit() | MailWord.bit();
/// A backslash or a plus often stands for itself, as in `CORP\tom%40x` or `c++`. So a text that has one is decoded
/// twice: with these steps in turn, and then with those two left out.
const STEPS: [EncodingSet; 5] =
    [Backslash.bit(), MARKS, Link.bit(), Percent.bit() | Plus.bit(), Accent.bit()];
const DOUBTFUL: EncodingSet = Backslash.bit() | Plus.bit();

/// The readings of one record.
pub(crate) struct Layers {
    level: Level,
    edition: Edition,
    /// Some text had more to decode when a limit was met.
    pub is_past_limits: bool,
    /// Each reading, after a line end.
    text: Vec<u8>,
    /// Where `text` will start in the record's.
    origin: usize,
    /// Of bytes examined and written, whether or not they were kept.
    allowance: usize,
    /// The readings of the last text.
    found: Vec<Span>,
    /// The encodings of that text and its layers.
    met: EncodingSet,
    signs: Vec<Sign>,
    current: Vec<u8>,
    next: Vec<u8>,
    unhexed: Vec<u8>,
}

impl Default for Layers {
    fn default() -> Self {
        let (text, found, signs, current, next, unhexed) = Default::default();
        Self {
            level: Level::new(),
            edition: Edition::default(),
            is_past_limits: false,
            text,
            origin: 0,
            allowance: 0,
            found,
            met: 0,
            signs,
            current,
            next,
            unhexed,
        }
    }
}

impl Layers {
    pub fn begin(&mut self, level: Level, edition: Edition, allowance: usize, origin: usize) {
        self.text.clear();
        (self.level, self.allowance, self.origin) = (level, allowance, origin);
        (self.edition, self.is_past_limits) = (edition, false);
    }

    pub fn text(&self) -> &[u8] {
        &self.text
    }

    /// Whoever writes one value must not be able to hide another's text, so each has an allowance of its own.
    pub fn allow_for(&mut self, text: &[u8]) -> &mut Self {
        if self.edition.has(Change::AllowanceOfEachValue) {
            self.allowance = self.allowance.max(limits::DECODED_OWN_RATIO * text.len());
        }
        self
    }

    /// Gives the text's readings, as spans of the record's text. It is one itself if it `is_decoded`.
    pub fn add(&mut self, text: &[u8], is_decoded: bool) -> &[Span] {
        self.found.clear();
        self.met = 0;
        if self.allowance == 0 {
            return &[];
        }
        self.allowance = self.allowance.saturating_sub(text.len());
        if is_decoded {
            self.keep(text);
        }
        let (mut unhexed, mut text) = (mem::take(&mut self.unhexed), text);
        let (mut present, was_past_limits) = (self.find_signs(text), mem::take(&mut self.is_past_limits));
        if present & Audit.bit() != 0 {
            unhexed.clear();
            audit::decode_all(text, &mut unhexed);
            if unhexed != text {
                text = &unhexed;
                self.keep(text);
                present = self.find_signs(text);
            }
        }
        self.peel_both_ways(text, present);
        if present & CodePage.bit() != 0 {
            self.add_beyond_allowance(&code_page::decode(text));
            if self.edition.has(Change::SecondBytesOfCodePages) {
                code_page::without_second_bytes(text).for_each(|reading| self.keep(&reading));
            }
        }
        if self.is_past_limits && self.edition.has(Change::AllowanceOfEachValue) {
            let innermost = innermost::decode(text);
            self.add_beyond_allowance(&innermost);
            if present & CodePage.bit() != 0 {
                self.keep(&code_page::decode(&innermost));
            }
        }
        if self.met & BreakInPath.bit() != 0 {
            let mut reading = mem::take(&mut self.next);
            for last in self.found.last().copied().map(Some).into_iter().chain([None]) {
                backslash::with_every_break(last.map_or(text, |it| self.reading(it)), &mut reading);
                if reading != text {
                    self.keep(&reading);
                }
            }
            self.next = reading;
        }
        if self.met & (Guest.bit() | NamedPort.bit()) != 0 {
            self.add_inner_names(text);
        }
        self.is_past_limits |= was_past_limits;
        self.unhexed = unhexed;
        &self.found
    }

    /// Those of the text and of its readings. They are no longer than those, so they need no allowance.
    #[cold]
    fn add_inner_names(&mut self, text: &[u8]) {
        let readings = self.found.iter().map(|&it| self.reading(it));
        let names = BTreeSet::from_iter(readings.chain([text]).flat_map(inner_names::names_in));
        names.iter().for_each(|name| self.push(name));
    }

    /// For a reading that is made once of a text, so that padding cannot hide what it says.
    fn add_beyond_allowance(&mut self, reading: &[u8]) {
        self.keep(reading);
        let left = self.allowance;
        self.allowance = left.max(2 * reading.len());
        let present = self.find_signs(reading);
        self.peel_both_ways(reading, present);
        self.allowance = self.allowance.min(left);
    }

    fn peel_both_ways(&mut self, text: &[u8], present: EncodingSet) {
        if self.peel(text, present, EncodingSet::MAX) & DOUBTFUL != 0 && present & !DOUBTFUL != 0 {
            self.find_signs(text);
            self.peel(text, present, !DOUBTFUL);
        }
    }

    /// Adds a further reading of the last text, which is not decoded in its turn.
    pub fn add_as_it_is(&mut self, text: &[u8]) -> &[Span] {
        self.found.clear();
        self.keep(text);
        &self.found
    }

    /// Also gives their encodings.
    fn find_signs(&mut self, text: &[u8]) -> EncodingSet {
        find_signs(self.level, self.edition, text, &mut self.signs);
        let present = self.signs.iter().fold(0, |present, sign| present | sign.encoding.bit());
        self.met |= present;
        present
    }

    /// `signs` are the text's, and `untried` their encodings. Gives those that were decoded.
    fn peel(&mut self, text: &[u8], mut untried: EncodingSet, allowed: EncodingSet) -> EncodingSet {
        let (mut current, mut next, mut decoded) =
            (mem::take(&mut self.current), mem::take(&mut self.next), 0);
        for step in STEPS.iter().cycle().take(limits::DECODED_LAYERS * STEPS.len()) {
            if untried & allowed == 0 || self.allowance == 0 {
                break;
            }
            let step = step & allowed & untried;
            if step == 0 {
                continue;
            }
            let layer = if decoded == 0 { text } else { &current[..] };
            next.clear();
            decode(layer, step, &self.signs, self.edition, &mut next);
            untried &= !step;
            if next != layer {
                self.keep(&next);
                (untried, decoded) = (self.find_signs(&next), decoded | step);
                mem::swap(&mut current, &mut next);
            }
        }
        self.is_past_limits |= STEPS.iter().any(|step| step & untried & allowed != 0);
        (self.current, self.next) = (current, next);
        decoded
    }

    fn reading(&self, span: Span) -> &[u8] {
        &self.text[span.start as usize - self.origin..span.end as usize - self.origin]
    }

    fn keep(&mut self, reading: &[u8]) {
        self.allowance = self.allowance.saturating_sub(reading.len());
        if !self.found.iter().any(|&it| self.reading(it) == reading) {
            self.push(reading);
        }
    }

    fn push(&mut self, reading: &[u8]) {
        self.text.push(b'\n');
        let start = self.origin + self.text.len();
        self.text.extend_from_slice(reading);
        self.found.push(Span::new(start, start + reading.len()));
    }
}

fn decode(text: &[u8], step: EncodingSet, signs: &[Sign], edition: Edition, out: &mut Vec<u8>) {
    if step == Accent.bit() {
        for chunk in text.utf8_chunks() {
            out.extend_from_slice(composed(chunk.valid()).as_bytes());
            out.extend_from_slice(chunk.invalid());
        }
        return;
    }
    let mut done = 0;
    for sign in signs.iter().filter(|sign| step & sign.encoding.bit() != 0) {
        let at = sign.at as usize;
        if at >= done {
            out.extend_from_slice(&text[done..at]);
            let kept = out.len();
            done = at
                + decode_at(text, at, sign.encoding, edition, out).unwrap_or_else(|| {
                    out.truncate(kept);
                    0
                });
        }
    }
    out.extend_from_slice(&text[done..]);
}

/// Says how much of the text it took.
fn decode_at(
    text: &[u8],
    at: usize,
    encoding: Encoding,
    edition: Edition,
    out: &mut Vec<u8>,
) -> Option<usize> {
    let rest = &text[at..];
    let (character, length) = match encoding {
        Backslash => return backslash::decode(text, at, edition, out),
        Percent => return percent::decode(text, at, out),
        Colour => return Some(marks::colour_length(rest)),
        DnsName => return marks::dns_name(rest, out),
        Link => return links::decode(rest, edition, out),
        Plus => (' ', 1),
        MailWord => return mime::decode(rest, edition, out),
        Entity => {
            let (meaning, length) = marks::entity(rest)?;
            out.extend_from_slice(&meaning);
            return Some(length);
        }
        Rsyslog => marks::hash_escape(rest).map(|(byte, length)| (byte.into(), length))?,
        Accent | Audit | ByteArray | CodePage | Guest | NamedPort | BreakInPath => return None,
    };
    out.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
    Some(length)
}

/// The text with each accent joined to its letter (Unicode's NFC), as one of a record's readings has it.
///
/// Three characters stay that it would turn into ASCII, such as the Kelvin sign, since ASCII equals only ASCII.
pub fn composed(text: &str) -> Cow<'_, str> {
    const KEPT: [char; 3] = ['\u{37e}', '\u{1fef}', '\u{212a}'];
    if is_nfc(text) {
        return text.into();
    }
    let parts = text.split_inclusive(KEPT).flat_map(|part| {
        let (before, kept) = part.split_at(part.trim_end_matches(KEPT).len());
        before.nfc().chain(kept.chars())
    });
    parts.collect::<String>().into()
}
