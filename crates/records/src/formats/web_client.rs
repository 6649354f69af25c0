//! Which of the words before a request's time is its client.
//!
//! The user's name is the client's own text, and may look like a further client. But it can only add words, so the
//! shortest of a file's first lines shows the layout.

use std::sync::LazyLock;

use crate::shape::{ClientPlace, Shown};
use memchr::memmem::Finder;
/// `[vhost] [forwarded, ...] client ident user`
#[derive(Clone, Copy)]
pub(super) struct Parts<'a> {
    pub before: &'a [u8],
    pub client: &'a [u8],
    pub ident: &'a [u8],
    pub user: &'a [u8],
}

impl<'a> Parts<'a> {
    /// For a line on its own: the first address, or else word, before a lone dash.
    #[inline]
    pub fn at_dash(text: &'a [u8]) -> Option<Self> {
        let all = || {
            let dashes = memchr::memchr_iter(b'-', text)
                .filter(|&at| at > 1 && text[at - 1] == b' ' && text.get(at + 1) == Some(&b' '));
            dashes.map(|at| {
                let (before, client) = split_last_word(&text[..at - 1]).unwrap_or((&[], &text[..at - 1]));
                Self { before, client, ident: &text[at..=at], user: &text[at + 2..] }
            })
        };
        all().find(|it| is_address(it.client)).or_else(|| all().find(|it| it.client != b"-"))
    }

    fn after(words_before: usize, text: &'a [u8]) -> Option<Self> {
        let (client, ident) = (words(text).nth(words_before)?, words(text).nth(words_before + 1)?);
        let start = |word: &[u8]| word.as_ptr().addr() - text.as_ptr().addr();
        let user = text.get(start(ident) + ident.len() + 1..)?;
        Some(Self { before: text[..start(client)].trim_ascii_end(), client, ident, user })
    }

    fn words_before(self) -> usize {
        words(self.before).filter(|word| !word.ends_with(b",")).count()
    }

    fn is_usual(self) -> bool {
        self.ident == b"-" && is_address(self.client)
    }
}

impl ClientPlace {
    /// From what stands before the time in each request.
    pub fn learn<'a>(texts: impl Iterator<Item = &'a [u8]>) -> Option<Self> {
        let texts = Vec::from_iter(texts.filter(|text| words(text).count() >= 3));
        let most = |text: &&[u8]| words(text).count() - 3;
        let has_anonymous = texts.iter().any(|text| text.ends_with(b" -"));
        if texts.len() == 1 && !has_anonymous {
            return Some(Self { words_before: 0, shown: Shown::Nothing });
        }
        let likely = |text: &&[u8]| {
            let by_dash = Parts::at_dash(text).filter(|_| !has_anonymous);
            by_dash.map_or(most(text), |parts| parts.words_before().min(most(text)))
        };
        let words_before = texts.iter().map(likely).min()?;
        let shortest = texts.iter().filter(|text| likely(text) == words_before);
        let mut parts = shortest.filter_map(|text| Parts::after(words_before, text));
        let has_names = parts.clone().any(|it| !is_address(it.client));
        let has_idents = parts.any(|it| it.ident != b"-");
        Some(Self { words_before, shown: Shown::Clients { has_names, has_idents } })
    }

    /// None if the line is to be read on its own, which gives `alone`. Where the file cannot tell two readings apart,
    /// it also gives the earlier one's client, so that neither address is hidden.
    #[inline]
    pub(super) fn parts<'a>(
        self,
        text: &'a [u8],
        alone: Option<Parts<'a>>,
    ) -> Option<(Parts<'a>, Option<&'a [u8]>)> {
        let found_after = alone.map(Parts::words_before);
        if found_after == Some(self.words_before) {
            return None;
        }
        let placed = Parts::after(self.words_before, text)?;
        if let Some(alone) = alone.filter(|_| found_after < Some(self.words_before)) {
            let follows_dash = placed.before.len() == text.len() - alone.user.len() - 1;
            return (alone.is_usual() && placed.is_usual() && follows_dash)
                .then_some((Parts { before: alone.before, ..placed }, Some(alone.client)));
        }
        let is_by_address = is_address(placed.client);
        if is_address(placed.ident) || crate::time::is_level(placed.ident) {
            return None;
        }
        match self.shown {
            Shown::Clients { has_names, has_idents }
                if (has_names || has_idents)
                    && (is_by_address || has_names && is_host_name(placed.client))
                    && (has_idents || placed.ident == b"-") =>
            {
                Some((placed, None))
            }
            Shown::Nothing => {
                let is_by_name =
                    placed.ident == b"-" && placed.client.contains(&b'.') && is_host_name(placed.client);
                (is_by_address || is_by_name).then_some((placed, None))
            }
            Shown::Clients { .. } => is_by_address.then(|| match alone.filter(|it| it.is_usual()) {
                Some(alone) => (alone, Some(placed.client)),
                None => (placed, None),
            }),
        }
    }
}

/// Both clients of `NAME - ADDRESS - USER`, one of which is `client`. It is a host and its client, or else a named client
/// whose user's name holds the address. Only `log_format` can tell.
#[inline]
pub(super) fn named_or_planted<'a>(
    text: &'a [u8],
    client: &[u8],
    alone: Option<Parts<'a>>,
) -> Option<[&'a [u8]; 2]> {
    let alone = alone.filter(|it| it.before.ends_with(b" -") && it.is_usual())?;
    let name = &text[..alone.before.len() - b" -".len()];
    let port =
        alone.client.iter().position(|&byte| byte == b':').filter(|&at| alone.client[..at].contains(&b'.'));
    let address = &alone.client[..port.unwrap_or(alone.client.len())];
    (is_host_name(name) && (name == client || name.contains(&b'.'))).then_some([name, address])
}

/// True of any record in which [`named_or_planted`] finds both.
#[inline]
pub(super) fn may_be_named_or_planted(record: &[u8]) -> bool {
    static DASH: LazyLock<Finder<'static>> = LazyLock::new(|| Finder::new(b" - "));
    DASH.find_iter(record).any(|at| {
        let mut words = record[at + b" - ".len()..].split(|&byte| byte == b' ');
        words.next().is_some_and(is_address) && words.next() == Some(b"-")
    })
}

/// A list of forwarded addresses counts as its last.
fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_last = move |word: &[u8]| word.as_ptr_range().end == text.as_ptr_range().end;
    text.split(|&byte| byte == b' ')
        .filter(move |word| !word.is_empty() && (!word.ends_with(b",") || is_last(word)))
}

#[inline]
pub(super) fn is_address(word: &[u8]) -> bool {
    let is_clock = matches!(word, [_, _, b':', _, _, b':', _, _] | [_, _, b':', _, _, b':', _, _, b'.', ..]);
    !is_clock
        && word.iter().any(|byte| b".:".contains(byte))
        && word.iter().all(|byte| byte.is_ascii_hexdigit() || b".:".contains(byte))
}

fn is_host_name(word: &[u8]) -> bool {
    word.iter().any(u8::is_ascii_alphabetic)
        && word.iter().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(byte))
}

#[inline]
pub(super) fn split_last_word(text: &[u8]) -> Option<(&[u8], &[u8])> {
    text.iter().rposition(|&byte| byte == b' ').map(|space| (&text[..space], &text[space + 1..]))
}
