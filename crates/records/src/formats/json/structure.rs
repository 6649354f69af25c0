//! The second pass over a JSON document: checks what stands between its strings, and writes the nodes.

use std::hint::cold_path;

use fearless_simd::prelude::*;

use crate::edition::{Change, Edition};
use crate::limits;
use crate::table::nodes::{KeyHome, Kind, NO_CHARACTER, Node, Room, signature};
use crate::text::Span;
use crate::text::json_strings::END_MARKS;
use crate::text::split::within;
use crate::text::vector::near;

/// Where an array stands, and so each of its elements.
#[derive(Clone, Copy, Default)]
struct Member {
    key: Span,
    parent: u32,
    path_length: usize,
    last: u8,
}

pub(super) struct Walk<'a> {
    /// The decoded document.
    text: &'a [u8],
    /// The positions of the quotes that are still ahead, and the end marks.
    quotes: &'a [u32],
    room: Room<'a>,
    /// Of the nodes in use. If the walk fails with no room left, it may succeed with more.
    pub count: usize,
    pub has_objects: bool,
    edition: Edition,
}

impl<'a> Walk<'a> {
    pub fn new(text: &'a [u8], quotes: &'a [u32], room: Room<'a>, count: usize, edition: Edition) -> Self {
        Self { text, quotes, room, count, has_objects: false, edition }
    }

    pub fn document(&mut self) -> Option<()> {
        let end = match token(self.text, 0)? {
            (start, b'{') => self.members(start + 1, 0, 0, 1)?,
            (start, _) => self.elements(start, &Member { last: NO_CHARACTER, ..Member::default() }, 1)?,
        };
        token(self.text, end).is_none().then_some(())
    }

    /// Reads from after `{` to after `}`. `prefix_length` is that of the path so far, with its dot.
    ///
    /// Nearly all the time goes here. So it keeps its state in registers, enters objects without a call, and
    /// takes white space for the exception.
    #[inline(never)]
    fn members(
        &mut self,
        mut at: usize,
        outermost: u32,
        mut prefix_length: usize,
        mut depth: usize,
    ) -> Option<usize> {
        let (text, mut quotes, mut parent) = (self.text, self.quotes, outermost);
        loop {
            let [key_open, key_close, open, close] = quotes.first_chunk::<END_MARKS>()?.map(|it| it as usize);
            if at != key_open {
                at = token(text, at)?.0;
            }
            if at == key_open {
                let &[last, _, colon] = text.get(key_close - 1..key_close + 2)? else { return None };
                let (key, path_length) =
                    (Span::new(key_open + 1, key_close), prefix_length + key_close - key_open - 1);
                let last = if key_open + 1 == key_close { NO_CHARACTER } else { last };
                let member = Member { key, parent, path_length, last };
                at = key_close + 2;
                if colon != b':' {
                    cold_path();
                    at = token(text, key_close + 1).filter(|&(_, byte)| byte == b':')?.0 + 1;
                }
                let mut first = b'"';
                if at != open {
                    (at, first) = token(text, at)?;
                }
                if at == open {
                    self.push(member, Kind::String, Span::new(open + 1, close))?;
                    (at, quotes) = (close + 1, &quotes[4..]);
                } else if first | 0x20 != b'{' {
                    let (kind, end) = scalar(text, at, first)?;
                    self.push(member, kind, Span::new(at, end))?;
                    (at, quotes) = (end, &quotes[2..]);
                } else if depth == limits::NESTING {
                    self.quotes = &quotes[2..];
                    at = self.too_deep(at, &Member { key, parent, path_length, last })?;
                    quotes = self.quotes;
                } else if first == b'{' {
                    self.open_object(member, at)?;
                    (parent, prefix_length, depth) = (self.count as u32, path_length + 1, depth + 1);
                    (at, quotes) = (at + 1, &quotes[2..]);
                    continue;
                } else {
                    self.quotes = &quotes[2..];
                    at = self.elements(at, &Member { key, parent, path_length, last }, depth + 1)?;
                    quotes = self.quotes;
                }
            } else if text[at] != b'}' {
                // It could have been an empty object, or one with a comma after its last member.
                return None;
            }
            while text.get(at) != Some(&b',') {
                let byte;
                (at, byte) = token(text, at)?;
                match byte {
                    b',' => break,
                    b'}' => at += 1,
                    _ => return None,
                }
                if parent == outermost {
                    self.quotes = quotes;
                    return Some(at);
                }
                let object = &mut self.room.nodes[parent as usize - 1];
                object.value.end = at as u32;
                prefix_length -= (object.key.end - object.key.start) as usize + 1;
                (parent, depth) = (object.parent, depth - 1);
            }
            at += 1;
        }
    }

    /// Reads from `[` to after `]`.
    #[inline(never)]
    fn elements(&mut self, mut at: usize, member: &Member, depth: usize) -> Option<usize> {
        if let (bracket, b']') = token(self.text, at + 1)? {
            self.open_object(*member, at)?;
            return Some(self.close_object(self.count, bracket + 1));
        }
        loop {
            let end = match token(self.text, at + 1)? {
                (start, b'"') => {
                    let (&[open, close], rest) = self.quotes.split_first_chunk()?;
                    if open as usize != start {
                        return None;
                    }
                    self.push(*member, Kind::String, Span { start: open + 1, end: close })?;
                    self.quotes = rest;
                    close as usize + 1
                }
                (start, b'{' | b'[') if depth == limits::NESTING => self.too_deep(start, member)?,
                (start, b'{') => {
                    self.open_object(*member, start)?;
                    let object = self.count;
                    let end = self.members(start + 1, object as u32, member.path_length + 1, depth + 1)?;
                    self.close_object(object, end)
                }
                (start, b'[') => self.elements(start, member, depth + 1)?,
                (start, first) => {
                    let (kind, end) = scalar(self.text, start, first)?;
                    self.push(*member, kind, Span::new(start, end)).map(|()| end)?
                }
            };
            match token(self.text, end)? {
                (comma, b',') => at = comma,
                (bracket, b']') => return Some(bracket + 1),
                _ => return None,
            }
        }
    }

    /// Takes an object or array as one string, so that it hides nothing else in the record. Gives where it ends.
    #[cold]
    fn too_deep(&mut self, start: usize, member: &Member) -> Option<usize> {
        if self.edition.lacks(Change::JsonOfAnySize) {
            return None;
        }
        let (mut at, mut depth) = (start, 0usize);
        loop {
            match (self.text.get(at)?, self.quotes) {
                (_, [open, close, rest @ ..]) if *open as usize == at => {
                    (at, self.quotes) = (*close as usize, rest)
                }
                (b'{' | b'[', _) => depth += 1,
                (b'}' | b']', _) if depth == 1 => break,
                (b'}' | b']', _) => depth -= 1,
                _ => {}
            }
            at += 1;
        }
        self.push(*member, Kind::String, Span::new(start, at + 1)).map(|()| at + 1)
    }

    #[inline(always)]
    fn open_object(&mut self, member: Member, start: usize) -> Option<()> {
        self.has_objects = true;
        self.push(member, Kind::Object, Span::new(start, start))
    }

    /// `object` counts from 1.
    fn close_object(&mut self, object: usize, end: usize) -> usize {
        self.room.nodes[object - 1].value.end = end as u32;
        end
    }

    #[inline(always)]
    fn push(&mut self, member: Member, kind: Kind, value: Span) -> Option<()> {
        let node = Node { key: member.key, value, parent: member.parent, kind, key_home: KeyHome::Text };
        self.room.write(self.count, node, signature(member.path_length, member.last))?;
        self.count += 1;
        Some(())
    }
}

/// The next byte that is not white space, and where it is.
#[inline(always)]
fn token(text: &[u8], mut position: usize) -> Option<(usize, u8)> {
    loop {
        let byte = *text.get(position)?;
        if byte > b' ' || byte != b' ' && !byte.is_ascii_whitespace() {
            return Some((position, byte));
        }
        position += 1;
    }
}

/// The kind and end of the number or word that starts with `first`.
#[inline(always)]
fn scalar(text: &[u8], start: usize, first: u8) -> Option<(Kind, usize)> {
    if let Some(head) = text[start..].first_chunk::<32>() {
        // A loop over the digits would end on a branch that cannot be foreseen.
        if first.is_ascii_digit() {
            let digits = digit_bits(head);
            let whole = digits.trailing_ones() as usize;
            let has_fraction = head[whole % 32] == b'.';
            let length = (digits | u64::from(has_fraction) << whole).trailing_ones() as usize;
            if length < 32 && head[length] | 0x20 != b'e' && head[length - 1] != b'.' {
                return Some((Kind::Number, start + length));
            }
        } else if head.starts_with(b"true") | head.starts_with(b"false") {
            return Some((Kind::Bool, start + 4 + usize::from(first == b'f')));
        } else if head.starts_with(b"null") {
            return Some((Kind::Null, start + 4));
        }
    }
    any_scalar(&text[start..]).map(|(kind, length)| (kind, start + length))
}

#[inline(always)]
fn digit_bits(bytes: &[u8; 32]) -> u64 {
    bytes
        .as_chunks()
        .0
        .iter()
        .rev()
        .fold(0, |bits, half| bits << 16 | within(near(half), b'0', b'9').to_bitmask())
}

/// The kind and length of the number or word that `text` starts with.
#[cold]
pub(super) fn any_scalar(text: &[u8]) -> Option<(Kind, usize)> {
    let word = |word: &[u8], kind| text.starts_with(word).then_some((kind, word.len()));
    match text {
        [b'0'..=b'9', ..] | [b'-', b'0'..=b'9', ..] => Some((Kind::Number, number_length(text)?)),
        [b't', ..] => word(b"true", Kind::Bool),
        [b'f', ..] => word(b"false", Kind::Bool),
        [b'n', ..] => word(b"null", Kind::Null),
        // Python writes these, and the rest of such a record is worth having.
        _ => [&b"NaN"[..], b"Infinity", b"-Infinity"].into_iter().find_map(|name| word(name, Kind::String)),
    }
}

fn number_length(text: &[u8]) -> Option<usize> {
    let after_digits = |start: usize| {
        let count = text.get(start..)?.iter().take_while(|byte| byte.is_ascii_digit()).count();
        (count > 0).then_some(start + count)
    };
    let mut end = after_digits(usize::from(text[0] == b'-'))?;
    if text.get(end) == Some(&b'.') {
        end = after_digits(end + 1)?;
    }
    if matches!(text.get(end), Some(b'e' | b'E')) {
        end = after_digits(end + 1 + usize::from(matches!(text.get(end + 1), Some(b'+' | b'-'))))?;
    }
    Some(end)
}
