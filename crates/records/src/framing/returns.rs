//! Tells a log whose lines end in CR, and which has some LFs, from one whose lines end in LF and hold a client's CRs.
//!
//! A client can make CRs the many, but the log's writer has the last byte.

use memchr::{memchr_iter, memrchr};

/// For the start of a text, or all of it. `stretch` bytes with no LF settle it too. None if more of the text could.
pub(crate) fn end_lines(text: &[u8], is_whole: bool, stretch: usize) -> Option<bool> {
    let Some(last_feed) =
        memrchr(b'\n', text).filter(|_| bare_returns(text) > memchr_iter(b'\n', text).count())
    else {
        return Some(false);
    };
    let tail = &text[last_feed + 1..];
    // A log of CRLF may have been caught between the two.
    let is_half_of_pair =
        text[..last_feed].ends_with(b"\r") && bare_returns(tail) <= bare_returns(&text[..=last_feed]) + 1;
    let ends_so = is_whole && tail.ends_with(b"\r") && bare_returns(tail) > 0 && !is_half_of_pair;
    let goes_on_so =
        || text.split(|&byte| byte == b'\n').any(|it| it.len() >= stretch && bare_returns(it) > 1);
    if ends_so || goes_on_so() { Some(true) } else { is_whole.then_some(false) }
}

/// Those that follow text, and are no part of another line end.
fn bare_returns(text: &[u8]) -> usize {
    let is_bare = |&at: &usize| {
        !matches!(text[..at], [] | [.., b'\n' | b'\r'])
            && !matches!(text[at + 1..], [b'\n', ..] | [b'\r', b'\n', ..])
    };
    memchr_iter(b'\r', text).filter(is_bare).count()
}
