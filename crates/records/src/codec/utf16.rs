//! Turns lines of UTF-16 into UTF-8. A log may have lines of both, since Windows PowerShell's `>>` appends UTF-16 to any file.

use encoding_rs::{UTF_16BE, UTF_16LE};
use memchr::{memchr, memchr_iter, memrchr};

use super::stretches::{Ahead, Recode, Stretch};
use crate::ReadError;

/// A longer line is judged in pieces.
const PIECE_BYTES: usize = 64 << 10;
/// How far past a line feed that is half of a character the first line of UTF-16 may end.
const REACH_BYTES: usize = 1 << 10;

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

    fn starts_with_ascii(self, bytes: &[u8]) -> bool {
        self.units(bytes).take(4).filter(|unit| matches!(unit, 0x09..=0x7e)).count() == 4
    }

    /// A line feed in the other order is no character.
    fn or_the_other(self, line: &[u8]) -> Self {
        let other = if self == Self::Little { Self::Big } else { Self::Little };
        let ends_so = || other.units(line).find(|unit| matches!(unit, 0x000a | 0x0a00)) == Some(0x000a);
        if other.starts_with_ascii(line) && ends_so() { other } else { self }
    }

    /// Where the line ends, if the line feed at this place is a character and not half of another.
    fn line_end(self, bytes: &[u8], feed: usize) -> Option<usize> {
        let start = feed - feed % 2;
        (self.units(&bytes[start..]).next() == Some(b'\n'.into())).then_some(start + 2)
    }
}

pub(super) struct Utf16Lines {
    /// That of the last line, unless it was of single bytes.
    order: Option<Order>,
    /// That of a line with no mark after single bytes. ASCII looks the same in the other order, one byte on.
    usual: Order,
    is_at_start: bool,
}

impl Utf16Lines {
    pub fn starting_in(order: Option<Order>) -> Self {
        Self { order, usual: order.unwrap_or(Order::Little), is_at_start: true }
    }

    fn among_bytes(&mut self, ahead: &mut Ahead<'_, '_>, text: &mut Vec<u8>) -> Result<Stretch, ReadError> {
        let bytes = ahead.at_hand();
        let plain = &bytes[..memchr(0, bytes).unwrap_or(bytes.len())];
        if let Some(feed) = memrchr(b'\n', plain) {
            return Ok(Stretch::AsItIs(feed + 1));
        }
        let mut searched = 0;
        let feed = loop {
            let bytes = &ahead.at_hand()[..ahead.at_hand().len().min(PIECE_BYTES)];
            let feed = memchr(b'\n', &bytes[searched..]).map(|at| searched + at);
            searched = bytes.len();
            if feed.is_some() || searched == PIECE_BYTES || !ahead.read_more()? {
                break feed;
            }
        };
        let length = feed.map_or(searched, |feed| feed + 1);
        if memchr(0, &ahead.at_hand()[..length]).is_none() {
            return Ok(Stretch::AsItIs(length));
        }
        let line = ahead.first(feed.map_or(length, |feed| feed + REACH_BYTES))?;
        if line.starts_with(if self.usual == Order::Little { &[0] } else { &[0, 0] }) {
            return Ok(Stretch::AsItIs(line.iter().take_while(|&&byte| byte == 0).count()));
        }
        let Some((start, order, end)) = utf16_in(line, feed.is_some(), self.usual) else {
            return Ok(Stretch::AsItIs(length));
        };
        self.order = Some(order);
        text.extend_from_slice(&line[..start]);
        Ok(Stretch::Recoded(start + decode(&line[start..end], order, text)))
    }
}

impl Recode for Utf16Lines {
    fn next(&mut self, ahead: &mut Ahead<'_, '_>, text: &mut Vec<u8>) -> Result<Stretch, ReadError> {
        let is_at_start = std::mem::take(&mut self.is_at_start);
        let Some(order) = self.order else { return self.among_bytes(ahead, text) };
        let bytes = ahead.first(PIECE_BYTES)?;
        let marked = Order::marked_in(bytes);
        if is_at_start && marked.is_some() {
            return Ok(Stretch::Recoded(2));
        }
        let order = marked.unwrap_or_else(|| order.or_the_other(bytes));
        let (end, goes_on) = extent(bytes, order);
        self.order = goes_on.then_some(order);
        Ok(Stretch::Recoded(decode(&bytes[..end], order, text)))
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

/// Where UTF-16 starts and ends in a line that follows single bytes. It must end the line, so that a binary message cannot
/// change how the rest of its line is read.
fn utf16_in(line: &[u8], has_feed: bool, usual: Order) -> Option<(usize, Order, usize)> {
    let zero = memchr(0, line)?;
    // The line before it may have had no end.
    let glued = zero.saturating_sub(1);
    let glued = if line[..glued].ends_with(b"\xff\xfe") { glued - 2 } else { glued };
    let (start, order) = match Order::marked_in(line) {
        Some(order) => (0, order),
        None if is_of_single_bytes(&line[..glued], Order::Little) => (glued, Order::Little),
        None if zero % 2 == 1 => (0, Order::Little),
        None if usual == Order::Big => (0, Order::Big),
        None => (glued, Order::Little),
    };
    let rest = &line[start..];
    if !has_feed {
        let end = if line.len() == PIECE_BYTES { start + (rest.len() & !1) } else { line.len() };
        return (rest.len() >= 8 && order.is_mostly_ascii(rest)).then_some((start, order, end));
    }
    let rest = &rest[..extent(rest, order).0];
    (rest.len().is_multiple_of(2) && order.units(rest).next_back() == Some(b'\n'.into())).then_some(())?;
    let is_plain = Order::marked_in(rest).is_some()
        || order.is_mostly_ascii(rest)
        || order.starts_with_ascii(rest)
        || order.units(rest).nth_back(1) == Some(b'\r'.into());
    is_plain.then_some((start, order, start + rest.len()))
}

/// How much is UTF-16, up to a line's end, and whether UTF-16 may follow that.
fn extent(bytes: &[u8], order: Order) -> (usize, bool) {
    // UTF-16 has a zero beside each letter of ASCII, and text of single bytes has none.
    let (mut after_zeros, mut from) = (0, 0);
    for feed in memchr_iter(b'\n', bytes).chain([bytes.len()]) {
        if let Some(end) = order.line_end(bytes, feed) {
            return (end, true);
        }
        if let Some(zero) = memrchr(0, &bytes[from..feed]) {
            after_zeros = (from + zero + 1).next_multiple_of(2).min(bytes.len());
        }
        let end = bytes.len().min(feed + 1);
        let start = if feed == bytes.len() { after_zeros } else { after_zeros.max(from.next_multiple_of(2)) };
        let (line, rest) = (&bytes[start.min(end)..end], &bytes[end..]);
        let is_followed_so = || {
            line.ends_with(b"\n")
                && (rest.is_empty() && end < PIECE_BYTES && order == Order::Little
                    || Order::marked_in(rest).is_some()
                    || end % 2 == 1 && Order::Little.starts_with_ascii(rest))
        };
        if is_of_single_bytes(line, order)
            || start == after_zeros && is_followed_so() && is_unlike_any_script(line, order)
        {
            return (after_zeros, false);
        }
        from = end;
    }
    (bytes.len(), true)
}

/// Read as UTF-16, text of single bytes is mostly Chinese. But Chinese seldom has only bytes that text has.
fn is_of_single_bytes(line: &[u8], order: Order) -> bool {
    let has_separator = || order.units(line).any(|unit| b" ,:=\"".contains(&((unit >> 8) as u8)));
    line.ends_with(b"\r\n") && has_no_controls(line) && !is_in_look_alike_script(line, order)
        || (line.len() >= 16 || line.len() >= 8 && has_separator()) && is_unlike_any_script(line, order)
}

fn is_unlike_any_script(line: &[u8], order: Order) -> bool {
    let beyond_ascii = || line.iter().filter(|byte| !byte.is_ascii()).count();
    has_no_controls(line)
        && !is_in_look_alike_script(line, order)
        && (str::from_utf8(line).is_ok() || line.len() >= 32 && beyond_ascii() * 16 <= line.len())
}

/// Indian scripts, punctuation, symbols and kana do have only bytes that text has.
fn is_in_look_alike_script(line: &[u8], order: Order) -> bool {
    let is_in_one = |unit: &u16| matches!(unit >> 8, 0x09 | 0x0a | 0x0d | 0x20..=0x27 | 0x30);
    order.units(line).filter(is_in_one).count() * 4 >= line.len() / 2 * 3
}

fn has_no_controls(line: &[u8]) -> bool {
    line.iter().all(|byte| matches!(byte, b'\t' | b'\n' | b'\r' | 0x1b | b' '..))
}
