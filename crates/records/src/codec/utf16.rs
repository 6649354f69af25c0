//! Turns lines of UTF-16 into UTF-8. A log may have lines of both, since Windows PowerShell's `>>` appends UTF-16 to any file.
//!
//! The encoding changes only by how a line starts, or once no line ends any more, so a client's text in a line has no say.

use encoding_rs::{UTF_16BE, UTF_16LE};
use memchr::{memchr, memchr_iter, memrchr};

use super::stretches::{Ahead, Recode, Stretch};
use crate::ReadError;

/// No more of a line is looked at together.
const PIECE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Order {
    Little,
    Big,
}

impl Order {
    pub fn marked_in(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [0xff, 0xfe, ..] => Some(Self::Little),
            [0xfe, 0xff, ..] => Some(Self::Big),
            _ => None,
        }
    }

    fn units(self, bytes: &[u8]) -> impl DoubleEndedIterator<Item = u16> {
        let unit = if self == Self::Little { u16::from_le_bytes } else { u16::from_be_bytes };
        bytes.as_chunks().0.iter().map(move |&pair| unit(pair))
    }

    pub fn is_mostly_ascii(self, bytes: &[u8]) -> bool {
        let ascii = self.units(bytes).filter(|unit| matches!(unit, 0x09..=0x7e)).count();
        bytes.len() >= 4 && ascii * 8 >= bytes.len() * 3
    }

    /// Where the line ends, if the line feed at this place is a character and not half of another.
    fn line_end(self, bytes: &[u8], feed: usize) -> Option<usize> {
        let start = feed - feed % 2;
        (self.units(&bytes[start..]).next() == Some(b'\n'.into())).then_some(start + 2)
    }

    /// Where a write broke off inside a character, in bytes whose lines end only if they are read one byte on.
    fn stray_byte_in(self, bytes: &[u8]) -> Option<usize> {
        let shifted = &bytes[1..];
        let end = memchr_iter(b'\n', shifted).find_map(|feed| self.line_end(shifted, feed))?;
        let is_ascii = |unit| isize::from(matches!(unit, 0x09..=0x7e));
        // Each place is rated by how much more ASCII the part before it has as it stands than shifted.
        let leads = self.units(bytes).zip(self.units(&shifted[..end - 2])).scan(0, |lead, (own, other)| {
            *lead += is_ascii(own) - is_ascii(other);
            Some(*lead)
        });
        let best = [0].into_iter().chain(leads).enumerate().min_by_key(|&(_, lead)| -lead);
        let stray = 2 * best?.0;
        // Two sound characters may have a line feed's bytes between them, but then what follows reads no better shifted.
        let ascii = |bytes| self.units(bytes).map(is_ascii).sum::<isize>();
        (ascii(&shifted[stray..]) > ascii(&bytes[stray..]) + 1).then_some(stray)
    }
}

pub(super) struct Utf16Lines {
    /// That of the file's start, or of the last mark.
    order: Option<Order>,
    /// What came last was UTF-16.
    was_utf16: bool,
    is_in_line: bool,
    is_at_start: bool,
    /// The source's encoding is UTF-8, so a short line that could be either is that.
    prefers_utf8: bool,
}

impl Utf16Lines {
    pub fn starting_in(order: Option<Order>, prefers_utf8: bool) -> Self {
        Self { order, was_utf16: order.is_some(), is_in_line: false, is_at_start: true, prefers_utf8 }
    }

    pub fn order(&self) -> Option<Order> {
        self.order
    }

    fn among_bytes(&mut self, ahead: &mut Ahead<'_, '_>, text: &mut Vec<u8>) -> Result<Stretch, ReadError> {
        let follows_utf16 = std::mem::take(&mut self.was_utf16);
        if !self.is_in_line {
            let start = ahead.first(2)?;
            if start[0] == 0 {
                return Ok(Stretch::AsItIs(ahead.at_hand().iter().take_while(|&&byte| byte == 0).count()));
            }
            if follows_utf16 || matches!(start, [0xff, 0xfe] | [_, 0]) {
                let bytes = ahead.first(PIECE_BYTES)?;
                if let Some(line) = appended_line(bytes) {
                    self.was_utf16 = true;
                    return Ok(Stretch::Recoded(decode(line, Order::Little, text)));
                }
            }
        }
        // Whole lines without a zero, or else one line.
        let bytes = ahead.at_hand();
        let plain = &bytes[..memchr(0, bytes).unwrap_or(bytes.len())];
        let feed = memrchr(b'\n', plain).or_else(|| memchr(b'\n', bytes));
        self.is_in_line = feed.is_none();
        Ok(Stretch::AsItIs(feed.map_or(bytes.len(), |feed| feed + 1)))
    }
}

impl Recode for Utf16Lines {
    fn next(&mut self, ahead: &mut Ahead<'_, '_>, text: &mut Vec<u8>) -> Result<Stretch, ReadError> {
        let is_at_start = std::mem::take(&mut self.is_at_start);
        let Some(order) = self.order.filter(|_| self.was_utf16) else { return self.among_bytes(ahead, text) };
        let bytes = ahead.first(PIECE_BYTES)?;
        if is_at_start && Order::marked_in(bytes).is_some() {
            return Ok(Stretch::Recoded(2));
        }
        if !self.is_in_line && Order::marked_in(bytes).is_some_and(|marked| marked != order) {
            self.order = Order::marked_in(bytes);
            return Ok(Stretch::Recoded(2));
        }
        if order == Order::Little && !self.is_in_line && starts_with_utf8(bytes, self.prefers_utf8) {
            self.was_utf16 = false;
            return self.among_bytes(ahead, text);
        }
        let end = memchr_iter(b'\n', bytes).find_map(|feed| order.line_end(bytes, feed));
        if let Some(stray) = end.is_none().then(|| order.stray_byte_in(bytes)).flatten() {
            // With its stray byte, the part before ends in U+FFFD, and so is reported.
            self.is_in_line = true;
            return Ok(Stretch::Recoded(decode(&bytes[..=stray], order, text)));
        }
        self.is_in_line = end.is_none();
        // The writer may be in the middle of it, and U+FFFD would make a record that goes on seem broken.
        let is_half_a_character =
            bytes.len() < 4 && matches!(order.units(bytes).next(), None | Some(0xd800..0xdc00));
        if is_half_a_character {
            return Ok(Stretch::Recoded(bytes.len()));
        }
        Ok(Stretch::Recoded(decode(&bytes[..end.unwrap_or(bytes.len() & !1)], order, text)))
    }
}

/// Says how much it took, which leaves a character that a piece's end parts for the next.
fn decode(bytes: &[u8], order: Order, text: &mut Vec<u8>) -> usize {
    let is_parted = bytes.len() >= 4 && matches!(order.units(bytes).next_back(), Some(0xd800..0xdc00));
    let bytes = if is_parted { &bytes[..(bytes.len() - 2) & !1] } else { bytes };
    let encoding = if order == Order::Little { UTF_16LE } else { UTF_16BE };
    text.extend_from_slice(encoding.decode_without_bom_handling(bytes).0.as_bytes());
    bytes.len()
}

/// The line of UTF-16 that `bytes` start with. It takes in no line of single bytes, since those have no zero.
fn appended_line(bytes: &[u8]) -> Option<&[u8]> {
    let mut from = 0;
    for feed in memchr_iter(b'\n', bytes) {
        memchr(0, &bytes[from..feed])?;
        if let Some(end) = Order::Little.line_end(bytes, feed) {
            return Some(&bytes[..end]);
        }
        from = feed + 1;
    }
    (from == 0 && bytes.len() < PIECE_BYTES && Order::Little.is_mostly_ascii(bytes))
        .then_some(&bytes[..bytes.len() & !1])
}

/// Each letter of Gurmukhi has the bytes of a line of one character.
fn is_indian_word(bytes: &[u8]) -> bool {
    let units = || Order::Little.units(bytes);
    bytes.len().is_multiple_of(2)
        && units().all(|unit| matches!(unit, 0x0900..0x0b00 | 0x200c | 0x200d))
        && char::decode_utf16(units()).flatten().any(char::is_alphanumeric)
}

/// Read as UTF-16, single bytes are mostly Chinese. But Chinese seldom has only bytes that text has.
fn starts_with_utf8(bytes: &[u8], prefers_utf8: bool) -> bool {
    const START_BYTES: usize = 16;
    let start = &bytes[..bytes.len().min(START_BYTES)];
    let mut lines = memchr_iter(b'\n', start).map(|feed| &start[..=feed]);
    let is_before_utf16 = |line: &&[u8]| {
        Order::Little.is_mostly_ascii(&bytes[line.len()..bytes.len().min(line.len() + START_BYTES)])
    };
    let with_crlf = lines.clone().next().filter(|it| it.ends_with(b"\r\n"));
    let short_line =
        with_crlf.or_else(|| lines.find(is_before_utf16).filter(|it| prefers_utf8 || !is_indian_word(it)));
    let start = short_line.unwrap_or(start);
    let is_text = start.iter().all(|&byte| byte >= b' ' || b"\t\r\n\x1b".contains(&byte))
        && !str::from_utf8(start).is_err_and(|error| error.error_len().is_some());
    // Indian scripts, punctuation, symbols and kana do have only such bytes.
    let is_look_alike = |unit: &u16| matches!(unit >> 8, 0x09 | 0x0a | 0x0d | 0x20..=0x27 | 0x30);
    let has_utf16_end = || memchr(b'\n', bytes).and_then(|it| Order::Little.line_end(bytes, it)).is_some();
    is_text
        && (short_line.is_some()
            || (start.len() == START_BYTES || start.ends_with(b"\n"))
                && Order::Little.units(start).filter(is_look_alike).count() * 4 < start.len() / 2 * 3)
        && !has_utf16_end()
}
