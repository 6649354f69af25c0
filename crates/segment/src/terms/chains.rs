//! The terms of joined tokens: names, paths, versions and pairs of words.
//!
//! A query may be any part of a longer name, so every pair of joined tokens is a term, and so are the longer stretches
//! that [`reach`] allows. Whether a stretch is one follows from its own text, so a query decides the same.
//!
//! Nothing here branches on the text, since the emitter runs each step over all the chains of a batch.

use xxhash_rust::xxh3::xxh3_64;

use super::rules::{Kind, mix, term};
use super::text::{Shape, is_word};

pub const TOKENS_MAX: u8 = 4;
/// More numbers than a date and a time have.
const LIST_NUMBERS_MIN: usize = 7;

/// Set in the term of a chain that `domain()` would match where it stands, and of a path that starts with a
/// slash of its own. The two terms of a chain are neighbours, so one lookup finds either or both, and `not-evil.com` is no
/// candidate for `domain(evil.com)`.
pub const STANDS_ALONE: u64 = 1;

// What a token is like, as bits.
const LINK: u8 = 1;
/// It is seldom a common directory, and nearly always a name of its own.
const LONG: u8 = 1 << 1;
const NUMBER: u8 = 1 << 2;
/// Two or four hex digits, as in a MAC, a UUID or a date.
const GROUP: u8 = 1 << 3;
const NUMBER_OR_GROUP: u8 = 1 << 4;
const LETTERS: u8 = 1 << 5;
/// It starts with a letter, and is not hex.
const WORD: u8 = 1 << 6;

impl Shape {
    /// What a chain needs to know of such a token. Zero if it is so rare alone that it takes part in none.
    pub const fn link_traits(self) -> u8 {
        let is_random = self.has_letter_after_digit && self.length >= 10
            || self.is_hex && self.has_digit && self.has_letter && self.length >= 7;
        if is_random || self.length > 24 {
            return 0;
        }
        let is_group = self.is_hex && (self.length == 2 || self.length == 4);
        LINK | ((self.length >= 10) as u8 * LONG)
            | (!self.has_letter as u8 * NUMBER)
            | (is_group as u8 * GROUP)
            | ((is_group || !self.has_letter) as u8 * NUMBER_OR_GROUP)
            | (!self.has_digit as u8 * LETTERS)
            | ((!self.is_hex && !self.starts_with_digit) as u8 * WORD)
    }
}

/// A token that has [`Shape::link_traits`].
#[derive(Clone, Copy, Default)]
pub struct Link {
    pub hash: u64,
    pub start: u32,
    pub end: u32,
    pub traits: u8,
}

/// Chains must lie within one chunk, so `chunks` keeps together all that these join.
#[derive(Clone, Copy, Default, PartialEq)]
enum Joint {
    #[default]
    None,
    /// `-` or `_`.
    Dash,
    /// `.` or `@`.
    Dot,
    Slash,
    /// Before a word, as in an ARN, and not in a time or an address.
    Colon,
    /// Between two tokens of letters.
    Space,
}

impl Joint {
    const ALL: [Self; 6] = [Self::None, Self::Dash, Self::Dot, Self::Slash, Self::Colon, Self::Space];

    #[inline(always)]
    fn of(byte: u8) -> Self {
        static JOINTS: [Joint; 256] = {
            let (mut joints, mut byte) = ([Joint::None; 256], 0);
            while byte < 128 {
                joints[byte] = match byte as u8 {
                    b'-' | b'_' => Joint::Dash,
                    b'.' | b'@' => Joint::Dot,
                    b'/' | b'\\' => Joint::Slash,
                    b':' => Joint::Colon,
                    b' ' => Joint::Space,
                    _ => Joint::None,
                };
                byte += 1;
            }
            joints
        };
        JOINTS[usize::from(byte)]
    }
}

/// The most tokens in a chain with this first and last joint, and the traits that none of them may have if it has more
/// than two. Taking every stretch of up to four would cost nearly twice as much.
const fn reach(first: Joint, last: Joint, ends_in_number: bool) -> [u8; 2] {
    match (first, last) {
        // `vdi-cache-61234`
        (Joint::Dash, Joint::Dash) => [TOKENS_MAX, 0],
        // `Chrome/131.0.6778`
        (Joint::Dash | Joint::Dot | Joint::Slash, Joint::Dot) if ends_in_number => [TOKENS_MAX, 0],
        // `cloud-login.example.com`
        (Joint::Dash | Joint::Dot, Joint::Dot) => [TOKENS_MAX, NUMBER],
        // `Temp\svchost.exe`, `412093857261:user/ann`
        (Joint::Slash, Joint::Dot) | (Joint::Colon, Joint::Slash) => [3, 0],
        // `api/admin/login`, `example.com/login`
        (Joint::Slash | Joint::Dot, Joint::Slash) => [3, NUMBER | LONG],
        _ => [2, 0],
    }
}

/// By the last joint, whether the last token is a number, and the first joint.
static REACH: [[[[u8; 2]; 8]; 2]; 8] = {
    let (mut table, mut at) = ([[[[0; 2]; 8]; 2]; 8], 0);
    while at < 6 * 2 * 6 {
        let (last, ends_in_number, first) = (at / 12, at / 6 % 2, at % 6);
        table[last][ends_in_number][first] = reach(Joint::ALL[first], Joint::ALL[last], ends_in_number == 1);
        at += 1;
    }
    table
};

impl Link {
    #[inline(always)]
    pub fn is_joined_to(self, next: Self, text: &[u8]) -> bool {
        // The traits that this and the next must have. No link has them all.
        const NEEDED: [[u8; 2]; 6] = [[u8::MAX; 2], [0; 2], [0; 2], [0; 2], [0, WORD], [LETTERS; 2]];
        let [own, other] = NEEDED[Joint::of(text[self.end as usize]) as usize];
        (self.end + 1 == next.start) & (own & !self.traits | other & !next.traits == 0)
    }
}

/// Some joined links, which grow towards the start of the text.
#[derive(Clone, Copy, Default)]
pub struct Chain {
    hash: u64,
    /// Its place among the links.
    pub first: u32,
    pub tokens: u8,
    /// The traits that any of its tokens has, and that all have.
    any: u8,
    all: u8,
    last_joint: Joint,
    ends_in_number: bool,
    /// A label follows it.
    goes_on: bool,
    /// That label starts with a digit, as the port of `evil.com.443` does.
    may_have_port: bool,
    /// The most tokens that its joints allow.
    most: u8,
}

impl Chain {
    /// Of the link at `last` and the one before, which is joined to it.
    #[inline(always)]
    pub fn pair(text: &[u8], links: &[Link], last: u32) -> Self {
        let Link { hash, start, end, traits } = links[last as usize];
        let (after, last_joint) = (text[end as usize], Joint::of(text[start as usize - 1]));
        let goes_on = ((after == b'.') | (after == b'-') | (after == b'_')) & is_word(text[end as usize + 1]);
        let ends_in_number = traits & NUMBER != 0;
        let most = TOKENS_MAX;
        Self {
            hash,
            first: last,
            tokens: 1,
            any: traits,
            all: traits,
            last_joint,
            ends_in_number,
            goes_on,
            may_have_port: (after == b'.') & text[end as usize + 1].is_ascii_digit(),
            most,
        }
        .with(text, links[last as usize - 1])
    }

    #[inline(always)]
    fn with(self, text: &[u8], earlier: Link) -> Self {
        Self {
            hash: mix(self.hash ^ u64::from(text[earlier.end as usize])).wrapping_add(earlier.hash),
            first: self.first.wrapping_sub(1),
            tokens: self.tokens + 1,
            any: self.any | earlier.traits,
            all: self.all & earlier.traits,
            ..self
        }
    }

    /// With one more link, and whether that is a chain.
    #[inline(always)]
    pub fn longer(self, text: &[u8], links: &[Link]) -> (Self, bool) {
        // No link is joined to itself.
        let earlier = links[self.first.saturating_sub(1) as usize];
        let joint = Joint::of(text[earlier.end as usize]);
        let [most, barred] =
            REACH[self.last_joint as usize][usize::from(self.ends_in_number)][joint as usize];
        let longer = Self { most: self.most.min(most), ..self.with(text, earlier) };
        let is_allowed = (longer.tokens <= longer.most) & (longer.any & barred == 0);
        (longer, is_allowed & earlier.is_joined_to(links[self.first as usize], text))
    }

    #[inline(always)]
    pub fn is_path(self) -> bool {
        self.last_joint == Joint::Slash
    }

    /// Whether a hunt for a host, a domain, a file or a URL may depend on this term of its own, so that it is worth its
    /// sections. Giving them to every chain would cost 1% more of the index.
    #[inline(always)]
    pub fn is_name(self, term: u64) -> bool {
        let is = |joint| self.last_joint == joint;
        is(Joint::Dash) | (is(Joint::Dot) | is(Joint::Slash)) & (term & STANDS_ALONE != 0)
    }

    /// As it was indexed before `Record::knows_ports_after_dots`.
    #[cfg(test)]
    pub fn without_port(self) -> Self {
        Self { may_have_port: false, ..self }
    }

    /// Its term, and whether it has one. Addresses, times, decimals and the groups of UUIDs do not, as they are new in
    /// every line. `555-0100` and `db-01` do.
    #[inline(always)]
    pub fn term(self, text: &[u8], links: &[Link]) -> (u64, bool) {
        let first = links[self.first as usize];
        let is_telling = (self.all & (NUMBER_OR_GROUP | LETTERS) != NUMBER_OR_GROUP)
            | (self.all & (NUMBER | GROUP) == NUMBER) & (self.last_joint == Joint::Dash)
            | (self.tokens == 2) & (first.traits & LETTERS != 0);
        let before = Joint::of(byte_before(text, first));
        let follows_name =
            text.get((first.start as usize).wrapping_sub(2)).is_some_and(|&byte| is_word(byte));
        let (as_path, as_name) = (
            (before == Joint::Slash) & !follows_name,
            (!self.goes_on | self.may_have_port) & (before != Joint::Dash),
        );
        let is_alone = std::hint::select_unpredictable(self.is_path(), as_path, as_name);
        (term(Kind::Chain, self.hash) & !STANDS_ALONE | u64::from(is_alone), is_telling)
    }

    /// If it is the end of a whole list of dashed numbers, as in a JA3 string, the list's term and first link. Its
    /// stretches are common, since every client lists the same few numbers.
    #[inline(always)]
    pub fn list_term(self, text: &[u8], links: &[Link]) -> Option<(u64, usize)> {
        if (self.tokens != TOKENS_MAX)
            | (self.all & NUMBER == 0)
            | (self.last_joint != Joint::Dash)
            | self.goes_on
        {
            return None;
        }
        let links = &links[..self.first as usize + usize::from(TOKENS_MAX)];
        let goes_back = |[link, next]: &&[Link; 2]| {
            link.traits & NUMBER != 0 && link.end + 1 == next.start && text[link.end as usize] == b'-'
        };
        let first = links.len() - 1 - links.array_windows().rev().take_while(goes_back).count();
        let (start, end) = (links[first].start as usize, links.last()?.end as usize);
        (links.len() - first >= LIST_NUMBERS_MIN
            && byte_before(text, links[first]) != b'-'
            && text[end] != b'-')
            .then(|| (term_of_list(&text[start..end]), first))
    }
}

pub fn term_of_list(list: &[u8]) -> u64 {
    term(Kind::List, xxh3_64(list))
}

/// Those that end with the last of the links, shortest first.
pub fn chains_to_last<'a>(text: &'a [u8], links: &'a [Link]) -> impl Iterator<Item = Chain> + 'a {
    let is_joined = matches!(links, [.., link, last] if link.is_joined_to(*last, text));
    let pair = is_joined.then(|| Chain::pair(text, links, links.len() as u32 - 1));
    std::iter::successors(pair, |chain| Some(chain.longer(text, links)).filter(|it| it.1).map(|it| it.0))
}

#[inline(always)]
fn byte_before(text: &[u8], link: Link) -> u8 {
    text.get((link.start as usize).wrapping_sub(1)).copied().unwrap_or(0)
}
