//! A container's runtime writes a long line in pieces. CRI marks all but the last with `P`, and Docker leaves them without a line end.
//!
//! The other stream's lines may stand between the pieces. So all the lines up to the last piece are framed at once, as a *run*,
//! and its text is written anew with the pieces joined. That text is as long as the run, so no other record moves.

use std::ops::Range;
use std::time::Duration;

use memchr::memchr;
use serde::Deserialize;
use spoor_model::Timestamp;

use super::json_tokens::string_end;
use super::{NeedMore, Window};
use crate::limits;
use crate::text::split::find_near;

/// Docker cuts a line after exactly so many bytes.
const DOCKER_PIECE_BYTES: usize = 16 << 10;
/// CRI-O cuts a line after so many, and containerd after twice as many.
const CRI_PIECE_BYTES: usize = 8 << 10;
/// A piece of which every byte is escaped, with its labels.
const DOCKER_ENTRY_BYTES: usize = 16 * DOCKER_PIECE_BYTES;
/// `2026-03-01T10:00:00.123456789+01:00`
const LONGEST_TIME: usize = 35;
/// A line that is never finished must not keep the other stream's lines from the rules for longer, by the log's own times.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

pub(crate) struct Run {
    pub start: usize,
    /// A record to a line, and blank lines in place of what was left out.
    pub text: Vec<u8>,
    /// For each of its lines as they are written, where its record starts.
    pub origins: Vec<(usize, Range<usize>)>,
    /// One of its lines lacks its last piece.
    pub is_cut: bool,
    /// The bytes ended before that was certain.
    pub may_go_on: bool,
}

/// One line of a runtime's log. The ranges are within the line.
struct Entry<'a> {
    line: &'a [u8],
    time: &'a str,
    is_stderr: bool,
    is_piece: bool,
    text: Range<usize>,
    /// Where CRI's `P` or `F` stands.
    mark: Option<usize>,
}

impl<'a> Entry<'a> {
    #[inline]
    fn of_cri(line: &'a [u8]) -> Option<Self> {
        (line.get(10) == Some(&b'T')).then_some(())?;
        let space = 19 + line.get(19..)?.iter().take(LONGEST_TIME - 18).position(|&byte| byte == b' ')?;
        let [b' ', b's', b't', b'd', stream @ .., b' ', mark @ (b'P' | b'F')] = line.get(space..space + 9)?
        else {
            return None;
        };
        let is_entry = matches!(stream, b"out" | b"err") && matches!(line.get(space + 9), None | Some(b' '));
        is_entry.then_some(())?;
        Some(Self {
            line,
            time: str::from_utf8(&line[..space]).ok()?,
            is_stderr: stream == b"err",
            is_piece: *mark == b'P',
            text: line.len().min(space + 10)..line.len(),
            mark: Some(space + 8),
        })
    }

    fn of_docker(line: &'a [u8]) -> Option<Self> {
        #[derive(Deserialize)]
        struct Members<'a> {
            log: String,
            stream: &'a str,
            time: &'a str,
        }
        let quote = start_of_dockers_text(line)?;
        let Members { log, stream, time } = serde_json::from_slice(line).ok()?;
        // Shippers write the same members with no line end at all, so the length counts too. Docker replaces each byte of a
        // character that it has cut.
        let is_full = (log.chars().count()..=log.len()).contains(&DOCKER_PIECE_BYTES);
        let text = quote + 1..string_end(super::whole(line), quote).ok()?? - 1;
        let is_piece = is_full && !log.ends_with('\n');
        matches!(stream, "stdout" | "stderr").then_some(Self {
            line,
            time,
            is_stderr: stream == "stderr",
            is_piece,
            text,
            mark: None,
        })
    }

    fn of(line: &'a [u8]) -> Option<Self> {
        Self::of_cri(line).or_else(|| Self::of_docker(line))
    }

    /// Whether it is as long as its runtime lets a piece be. CRI also marks a program's last output if that has no line end.
    fn is_full(&self) -> bool {
        self.mark.is_none() || (!self.text.is_empty() && self.text.len().is_multiple_of(CRI_PIECE_BYTES))
    }

    fn is_long_after(&self, earlier: &Self) -> bool {
        let [time, earlier] = [self, earlier].map(|it| it.time.parse::<Timestamp>().ok());
        time.zip(earlier).is_some_and(|(time, earlier)| time > earlier.plus(LONGEST_PAUSE))
    }
}

/// Where its opening quote stands.
#[inline]
fn start_of_dockers_text(line: &[u8]) -> Option<usize> {
    match line.strip_prefix(br#"{"log":"#)? {
        [b'"', ..] => Some(7),
        [b' ', b'"', ..] => Some(8),
        _ => None,
    }
}

/// The lines from where a run starts, as far as it may reach.
#[derive(Clone, Copy)]
struct Lines<'a> {
    window: Window<'a>,
    limit: usize,
}

impl<'a> Lines<'a> {
    /// With where the next starts. None past the limit, at the end, and for a line that is not a runtime's.
    fn entry_at(self, start: usize) -> Result<Option<(Entry<'a>, usize)>, NeedMore> {
        let bytes = self.window.bytes;
        let end = match memchr(b'\n', &bytes[start..bytes.len().min(self.limit)]) {
            Some(length) => start + length,
            None if bytes.len() > self.limit => return Ok(None),
            None => self.window.require_whole().map(|()| bytes.len())?,
        };
        Ok(Entry::of(&bytes[start..end]).map(|entry| (entry, bytes.len().min(end + 1))))
    }

    /// Whether no whole line is at hand from here on.
    fn end_at(self, start: usize) -> bool {
        let bytes = self.window.bytes;
        bytes.len() <= self.limit && memchr(b'\n', &bytes[start..]).is_none()
    }
}

/// None unless a piece starts here.
#[inline]
pub(super) fn run_at(window: Window<'_>, start: usize) -> Result<Option<Run>, NeedMore> {
    let rest = &window.bytes[start..];
    // Any other line is framed only once its end is at hand, and so all that is looked at here.
    let reach = match start_of_dockers_text(rest) {
        Some(_) if memchr(b'\n', &rest[..rest.len().min(DOCKER_PIECE_BYTES)]).is_some() => None,
        Some(quote) => {
            let is_long = string_end(window.up_to(start + DOCKER_ENTRY_BYTES), start + quote)?
                .is_some_and(|end| end - start > DOCKER_PIECE_BYTES);
            is_long.then_some(DOCKER_ENTRY_BYTES)
        }
        None => {
            let head = &rest[..rest.len().min(LONGEST_TIME + 9)];
            starts_with_cri_piece(head).then_some(limits::RECORD_BYTES)
        }
    };
    match reach {
        Some(reach) => run(window, start, reach),
        None => Ok(None),
    }
}

#[inline]
fn starts_with_cri_piece(head: &[u8]) -> bool {
    let mark = || find_near(b' ', head).and_then(|space| head.get(space + 7..space + 9));
    head.get(10) == Some(&b'T') && mark() == Some(b" P")
}

/// The first line is no longer than `reach`.
#[cold]
fn run(window: Window<'_>, start: usize, reach: usize) -> Result<Option<Run>, NeedMore> {
    let Some((Entry { is_piece: true, .. }, mut end)) =
        Lines { window, limit: start + reach }.entry_at(start)?
    else {
        return Ok(None);
    };
    let lines = Lines { window, limit: start + limits::RECORD_BYTES };
    let mut run = Run { start, text: Vec::new(), origins: Vec::new(), is_cut: false, may_go_on: false };
    // For each stream, where the pieces end that have been joined already.
    let (mut position, mut joined_to) = (start, [start; 2]);
    while position < end
        && let Some((first, next)) = lines.entry_at(position)?
    {
        let stream = usize::from(first.is_stderr);
        if position >= joined_to[stream] {
            joined_to[stream] = join(lines, first, position..next, &mut run)?;
            end = end.max(joined_to[stream]);
        }
        position = next;
    }
    run.may_go_on |= window.bytes[end - 1] != b'\n';
    run.text.resize(end - start, b'\n');
    Ok(Some(run))
}

/// Adds the line that starts with this entry to the run's text, and gives where its last piece ends.
fn join(lines: Lines<'_>, first: Entry<'_>, place: Range<usize>, run: &mut Run) -> Result<usize, NeedMore> {
    let (record, mut end) = (run.start + run.text.len(), place.end);
    run.origins.push((record, place));
    let (line, text_end) = (first.line, first.text.end);
    let mark = first.mark.map(|mark| run.text.len() + mark);
    run.text.extend_from_slice(&line[..text_end]);
    let mut lacks_space = first.mark.is_some_and(|mark| line.len() == mark + 1);
    let (mut last, mut position) = (first, end);
    while last.is_piece {
        let is_of_its_runtime = |(entry, _): &(Entry<'_>, _)| entry.mark.is_some() == last.mark.is_some();
        match lines.entry_at(position)?.filter(is_of_its_runtime) {
            Some((piece, next)) if piece.is_stderr == last.is_stderr => {
                run.text.extend(std::mem::take(&mut lacks_space).then_some(b' '));
                run.text.extend_from_slice(&piece.line[piece.text.clone()]);
                run.origins.push((record, position..next));
                (last, position, end) = (piece, next, next);
            }
            Some((other, next)) if !other.is_long_after(&last) => position = next,
            _ => {
                let is_at_end = lines.end_at(position);
                run.is_cut |= last.is_full() || !is_at_end;
                run.may_go_on |= is_at_end;
                break;
            }
        }
    }
    if let Some(mark) = mark.filter(|_| !last.is_piece) {
        run.text[mark] = b'F';
    }
    run.text.extend_from_slice(&line[text_end..]);
    run.text.push(b'\n');
    Ok(end)
}

/// A block's text with each run written anew. None if it has no run.
pub(crate) fn joined(written: &[u8], runs: &[Run]) -> Option<Vec<u8>> {
    let runs = &runs[..runs.partition_point(|run| run.start + run.text.len() <= written.len())];
    let mut text = (!runs.is_empty()).then(|| written.to_vec())?;
    runs.iter().for_each(|run| text[run.start..][..run.text.len()].copy_from_slice(&run.text));
    Some(text)
}
