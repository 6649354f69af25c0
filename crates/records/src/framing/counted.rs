//! Syslog as it is sent over TCP: each message after its length, and no line end needed (RFC 6587).
//!
//! A count that leads to the end of a message is believed, since a client's text may look like another count. Any other
//! message was cut short or edited, and ends at the next count.

use std::cell::{Cell, RefCell};

use memchr::memchr_iter;

use super::{Advance, NeedMore, Window, trim_line};
use crate::edition::{Change, older_limits};
use crate::formats::octet_count;
use crate::limits;

/// Enough to tell whether a count stands there.
const COUNT_BYTES_MAX: usize = 16;
/// A priority and a header take this much, so a smaller count is more likely some number in a text.
const MESSAGE_BYTES_MIN: usize = 16;
/// So far past a wrong count is its line's end looked for.
const LINE_BYTES_MAX: usize = 64 << 10;
const RUN_BYTES: usize = 1 << 10;

/// What looking ahead has found in one run of bytes. Each of many counts that are far too large would else look again.
#[derive(Default)]
pub(crate) struct Seen {
    /// No line with a count starts in this range.
    uncounted: Cell<(usize, usize)>,
    /// Neither a line end nor a right count is in this range.
    unended: Cell<(usize, usize)>,
    /// Up to the end of each run of [`RUN_BYTES`], in each [`Unit`].
    lengths: RefCell<Vec<[usize; 2]>>,
}

/// What some senders count in place of bytes.
#[derive(Clone, Copy)]
enum Unit {
    Character,
    /// As in Java and .NET.
    Utf16,
}

impl Unit {
    fn length_of(self, utf8: &[u8]) -> usize {
        let width = |&byte: &u8| match (byte, self) {
            (0x80..0xc0, _) => 0,
            (0xf0.., Self::Utf16) => 2,
            _ => 1,
        };
        utf8.iter().map(width).sum()
    }
}

pub(super) fn step(window: Window<'_>, position: usize, seen: &Seen) -> Result<Advance, NeedMore> {
    Messages { window, seen }.step(position)
}

#[derive(Clone, Copy)]
struct Messages<'a> {
    window: Window<'a>,
    seen: &'a Seen,
}

impl Messages<'_> {
    fn step(self, position: usize) -> Result<Advance, NeedMore> {
        let (window, bytes) = (self.window, self.window.bytes);
        let Some((length, prefix)) = self.count_at(position)? else { return self.without_count(position) };
        let start = position + prefix;
        let end = self.end_of_message(position, start, length)?;
        let text_end = start + bytes[start..end].trim_ascii_end().len();
        // A stump is known by the count after it, which a search must see too.
        let seen_to = self.after_stump(end)?.map_or(0, |next| next + 1);
        Ok(Advance { record: trim_line(window.bytes, start, text_end), seen_to, ..Advance::skip_to(end) })
    }

    /// The sender broke off inside a count or a priority, or else this is a line of text.
    fn without_count(self, position: usize) -> Result<Advance, NeedMore> {
        let bytes = self.window.bytes;
        let up_to = |next| Advance { record: trim_line(bytes, position, next), ..Advance::skip_to(next) };
        if let Some(next) = self.after_stump(position)? {
            return Ok(Advance { seen_to: next + 1, ..up_to(next) });
        }
        let is_in_line = |&next: &usize| bytes[position..next].iter().all(|&byte| byte >= b' ');
        Ok(match self.after_cut(position, position + COUNT_BYTES_MAX)?.filter(is_in_line) {
            Some(next) => up_to(next),
            None => Advance { is_plain_line: false, ..self.window.line(position)? },
        })
    }

    /// Counts go wrong when a file is edited or converted. So a message also ends at a line end before another count,
    /// and goes on past its length until one.
    fn end_of_message(self, count: usize, start: usize, length: usize) -> Result<usize, NeedMore> {
        let (window, bytes) = (self.window, self.window.bytes);
        let mut end = self.before_counted_line(start, bytes.len().min(start + length))?;
        if window.edition.has(Change::WrongOctetCounts) && !self.is_right(count)? {
            let may_count_characters = match window.edition.has(Change::ExactCharacterCounts) {
                true => true,
                false if bytes[start..end].is_ascii() => false,
                false if length <= older_limits::COUNTED_CHARACTERS => true,
                false => return self.next_count_from(end),
            };
            for unit in [Unit::Character, Unit::Utf16].into_iter().filter(|_| may_count_characters) {
                if let Some(end) = self.end_in(unit, start, length)? {
                    return Ok(end);
                }
            }
            end = self.end_of_miscounted(start, end)?;
        }
        if end == start + length && self.after_stump(end)?.is_some() {
            return Ok(end);
        }
        self.next_count_from(end)
    }

    /// Where a message was cut before `end`, or else the least that it reaches.
    ///
    /// A wrong count in it is that of another cut message, or one that it quotes. What was cut has no line end.
    fn end_of_miscounted(self, start: usize, end: usize) -> Result<usize, NeedMore> {
        let mut from = start;
        while from < end
            && let Some(next) = self.after_cut(from, end + COUNT_BYTES_MAX)?.filter(|&next| next < end)
        {
            match self.line_end_before_right_count(next)? {
                Some(line_end) => from = line_end + 1,
                None => return Ok(next),
            }
        }
        Ok(end.max(from))
    }

    fn line_end_before_right_count(self, from: usize) -> Result<Option<usize>, NeedMore> {
        let (window, (seen_from, seen_to)) = (self.window, self.seen.unended.get());
        if window.edition.lacks(Change::RunsOfCutMessages) {
            return Ok(None);
        }
        let first = if (seen_from..=seen_to).contains(&from) { seen_to } else { from };
        for at in first..from + LINE_BYTES_MAX {
            self.seen.unended.set((from, at));
            match window.bytes.get(at) {
                None => return window.require_whole().map(|()| None),
                Some(&byte) if byte == window.line_end => return Ok(Some(at)),
                Some(byte) if byte.is_ascii_digit() && self.is_right(at)? => break,
                Some(_) => {}
            }
        }
        Ok(None)
    }

    /// Or the start of the next line.
    fn next_count_from(self, mut at: usize) -> Result<usize, NeedMore> {
        let bytes = self.window.bytes;
        while at < bytes.len() && bytes[at - 1] != self.window.line_end && self.count_at(at)?.is_none() {
            at += 1;
        }
        if at == bytes.len() {
            self.window.require_whole()?;
        }
        Ok(at)
    }

    /// The message's length and the count's own.
    fn count_at(self, at: usize) -> Result<Option<(usize, usize)>, NeedMore> {
        match octet_count(&self.window.bytes[at..]) {
            None if self.window.bytes.len() < at + COUNT_BYTES_MAX => {
                self.window.require_whole().map(|()| None)
            }
            found => Ok(found),
        }
    }

    /// Where the next count starts, if the sender broke off at `at` before it had finished a priority.
    fn after_stump(self, at: usize) -> Result<Option<usize>, NeedMore> {
        if self.window.edition.lacks(Change::RunsOfCutMessages) || self.count_at(at)?.is_some() {
            return Ok(None);
        }
        let rest = &self.window.up_to(at + COUNT_BYTES_MAX).bytes[at..];
        let digits = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let length = match rest[digits..] {
            _ if digits == 0 => return Ok(None),
            // The digits of a priority that was cut are the next count's, until that proves wrong.
            [b' ', b'<', ..] => digits + 2,
            [b' ', ..] => digits + 1,
            _ => return Ok(None),
        };
        Ok(self.count_at(at + length)?.map(|_| at + length))
    }

    /// The start of the first line after `start` that has a count, or else `end`.
    fn before_counted_line(self, start: usize, end: usize) -> Result<usize, NeedMore> {
        let (from, to) = Some(self.seen.uncounted.get())
            .filter(|it| (it.0..=it.1).contains(&start))
            .unwrap_or((start, start));
        let unseen = to.min(end);
        for line_end in
            memchr_iter(self.window.line_end, &self.window.bytes[unseen..end]).map(|at| unseen + at)
        {
            if self.count_at(line_end + 1)?.is_some() {
                self.seen.uncounted.set((from, line_end));
                return Ok(line_end + 1);
            }
        }
        self.seen.uncounted.set((from, to.max(end)));
        Ok(end)
    }

    /// Whether a count stands here and leads to where a message ends. If so, no block ends before that.
    fn is_right(self, at: usize) -> Result<bool, NeedMore> {
        let Some((length, prefix)) = self.count_at(at)?.filter(|it| it.0 >= MESSAGE_BYTES_MIN) else {
            return Ok(false);
        };
        self.is_an_end(at + prefix, at + prefix + length)
    }

    /// Where the message ends, if its count is right in this unit and so means more than as many bytes.
    fn end_in(self, unit: Unit, start: usize, length: usize) -> Result<Option<usize>, NeedMore> {
        let head = self.window.up_to(start + limits::RECORD_BYTES.min(4 * length + 1));
        let (mut at, mut count) = self.whole_runs(head.bytes, unit, start, length);
        while let Some(width) = head.bytes.get(at..=at).map(|byte| unit.length_of(byte))
            && count + width <= length
        {
            (at, count) = (at + 1, count + width);
        }
        if at == head.bytes.len() {
            head.require_whole()?;
        }
        // An inexact count may end between the two units of a character.
        let is_exact = count == length
            || self.window.edition.lacks(Change::ExactCharacterCounts) && at < head.bytes.len();
        let is_of_bytes = self.window.edition.has(Change::ExactCharacterCounts) && at == start + length;
        Ok((is_exact && !is_of_bytes && at > start && self.is_an_end(start, at)?).then_some(at))
    }

    /// The end of the last run that lies within `length` units of `start`, and how many that takes.
    fn whole_runs(self, bytes: &[u8], unit: Unit, start: usize, length: usize) -> (usize, usize) {
        if length < 2 * RUN_BYTES {
            return (start, 0);
        }
        let (runs, mut lengths) = (bytes.as_chunks::<RUN_BYTES>().0, self.seen.lengths.borrow_mut());
        for run in runs.iter().skip(lengths.len()) {
            let before = lengths.last().copied().unwrap_or_default();
            lengths.push([Unit::Character, Unit::Utf16].map(|it| before[it as usize] + it.length_of(run)));
        }
        let first = start / RUN_BYTES;
        let Some(of_first) = lengths[..runs.len()].get(first) else { return (start, 0) };
        let before_start = of_first[unit as usize] - unit.length_of(&runs[first][start % RUN_BYTES..]);
        let within = lengths[..runs.len()].partition_point(|it| it[unit as usize] <= before_start + length);
        (within * RUN_BYTES, lengths[within - 1][unit as usize] - before_start)
    }

    /// Whether a message that starts at `start` can end at `end`.
    fn is_an_end(self, start: usize, end: usize) -> Result<bool, NeedMore> {
        let is_an_end = match self.window.bytes.get(end - 1..=end) {
            Some(pair) => {
                pair.iter().any(|byte| b"\r\n\0".contains(byte))
                    || self.count_at(end)?.is_some()
                    || self.after_stump(end)?.is_some()
            }
            None => self.window.require_whole().map(|()| end == self.window.bytes.len())?,
        };
        Ok(is_an_end && self.before_counted_line(start, end)? == end)
    }

    /// Where the sender went on after breaking off: the first count past `start`, with its `<` before `limit`.
    fn after_cut(self, start: usize, limit: usize) -> Result<Option<usize>, NeedMore> {
        if self.window.edition.lacks(Change::WrongOctetCounts) {
            return Ok(None);
        }
        let head = self.window.up_to(limit);
        head.require_whole()?;
        for bracket in memchr_iter(b'<', &head.bytes[start..]).map(|at| start + at) {
            // The cut message may end in digits too.
            let digits = (start + 1..bracket.saturating_sub(1)).rev().take(COUNT_BYTES_MAX);
            let mut longest = None;
            for at in digits.take_while(|&at| head.bytes[at].is_ascii_digit()) {
                if self.is_right(at)? {
                    return Ok(Some(at));
                }
                if self.count_at(at)?.is_some_and(|(length, _)| length >= MESSAGE_BYTES_MIN) {
                    longest = Some(at);
                }
            }
            // The next message was cut too.
            if longest.is_some() && self.window.edition.has(Change::RunsOfCutMessages) {
                return Ok(longest);
            }
        }
        Ok(None)
    }
}
