//! tcpdump writes a port as if it were a name's last label: `evil.com.443`. Earlier editions took it for one.

use memchr::memchr_iter;

use crate::Record;
use crate::edition::Change;

impl Record<'_> {
    /// False if its index says that such a name goes on. An answer must not depend on which blocks are read.
    #[inline]
    pub fn knows_ports_after_dots(&self) -> bool {
        self.context.edition.has(Change::PortsAfterDots)
    }
}

/// The length of the dot and the digits at `dot`, if they follow a label with a letter, and no more of a name in ASCII follows them.
pub fn port_length(text: &[u8], dot: usize) -> Option<usize> {
    let digits = text[dot..].strip_prefix(b".")?.iter().take_while(|it| it.is_ascii_digit()).count();
    let goes_on = match text[dot + 1 + digits..] {
        [b'.' | b'-' | b'_', next, ..] | [next, ..] => next.is_ascii_alphanumeric(),
        [] => false,
    };
    let has_letter = || {
        let last = text[..dot].iter().rfind(|it| !matches!(it, b'0'..=b'9' | b'-' | b'_'));
        last.is_some_and(|it| it.is_ascii_alphabetic() || !it.is_ascii())
    };
    (digits > 0 && !goes_on && has_letter()).then_some(1 + digits)
}

pub(crate) fn has_port(text: &[u8]) -> bool {
    memchr_iter(b'.', text).any(|dot| port_length(text, dot).is_some())
}
