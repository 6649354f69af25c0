//! The extra fields of a large file's lines: one rare number in many spellings, and filler that spreads the
//! lines over several blocks. An index that skips any part of a block must not skip these.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

/// As many as the addresses of 240.0.0.0/4, which no other generator here writes.
const NEEDLE_BITS: u32 = 28;
/// With no digit and no hex letter, so that filler holds no needle.
const LETTERS: &[u8; 20] = b"ghijklmnopqrstuvwxyz";

pub const COLUMNS: [&str; 9] = ["peer", "peer6", "sha256", "note", "uuid", "key", "site", "word", "bytes"];

/// Every spelling of a needle matches the same lines, each by another way through the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Spelling {
    Ipv4,
    Ipv6,
    Hash,
    Uuid,
    KeyId,
    Domain,
    Word,
    Network,
    Field,
    Number,
    Prefix,
    Substring,
    Regex,
    And,
    Or,
    Not,
}

use Spelling::*;

/// Those that a sweep takes as they are.
pub const INDICATORS: [Spelling; 5] = [Ipv4, Ipv6, Hash, Uuid, KeyId];
pub const QUERIES: [Spelling; 11] =
    [Domain, Word, Network, Field, Number, Prefix, Substring, Regex, And, Or, Not];

/// Every power of two is as likely as the next, so most are in one line, and some in every block.
pub fn draw_needle(random: &mut SmallRng) -> u32 {
    let floor = 1 << random.random_range(5..NEEDLE_BITS);
    random.random_range(floor..2 * floor)
}

impl Spelling {
    pub fn of(self, needle: u32) -> String {
        // An odd factor maps the needles one to one, and scatters the busy ones.
        let scattered = needle.wrapping_mul(0x9e37_79b1) % (1 << NEEDLE_BITS);
        let hex =
            |seed| format!("{:032x}", xxhash_rust::xxh3::xxh3_128_with_seed(&needle.to_le_bytes(), seed));
        match self {
            Ipv4 => std::net::Ipv4Addr::from(0xf000_0000 | scattered).to_string(),
            Ipv6 => format!("fd00:{:x}:{:x}::9", 1 + (scattered >> 14), 1 + scattered % (1 << 14)),
            Hash => hex(0) + &hex(1),
            Uuid => {
                let hex = hex(2);
                [0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &hex[part]).join("-")
            }
            KeyId => format!("AKIA{}", hex(3)[..16].to_uppercase()),
            // Needles are all that have an `a` or an `e` among such letters.
            Word => format!("a{}e", letters(scattered.into(), 7)),
            Domain => format!("domain({})", site(needle)),
            Network => format!("{}/64", Ipv6.of(needle)),
            Field => format!("peer={}", Ipv4.of(needle)),
            Number => format!("bytes>={needle} bytes<={needle}"),
            Prefix => format!("{}*", &Hash.of(needle)[..20]),
            Substring => format!("*{}*", Word.of(needle)),
            Regex => format!("/{}\\b/", Word.of(needle)),
            And => format!("{} {}", Ipv4.of(needle), Uuid.of(needle)),
            Or => format!("{} OR {}", Ipv6.of(needle), KeyId.of(needle)),
            Not => format!("{} NOT user=nobody", Hash.of(needle)),
        }
    }
}

fn site(needle: u32) -> String {
    format!("login-{}.example", letters(needle.into(), 7))
}

fn letters(number: u64, count: u32) -> String {
    let base = LETTERS.len() as u64;
    (0..count).map(|place| char::from(LETTERS[(number / base.pow(place) % base) as usize])).collect()
}

/// In the order of [`COLUMNS`]. A few lines are longer than any small unit of reading, with needles at both ends.
pub fn values(needle: u32, seed: u64) -> [String; 9] {
    let random = &mut SmallRng::seed_from_u64(seed);
    let most = if random.random_ratio(1, 2_000) { 40_000 } else { 50 };
    let words = (0..random.random_range(1..most)).map(|_| {
        let word = random.random_range(1..3_000u64);
        letters(word * word, 3 + word as u32 % 4)
    });
    let note = words.collect::<Vec<_>>().join("_");
    let [ipv4, ipv6, hash, uuid, key, word] = [Ipv4, Ipv6, Hash, Uuid, KeyId, Word].map(|it| it.of(needle));
    [ipv4, ipv6, hash, note, uuid, key, format!("www.{}", site(needle)), word, needle.to_string()]
}
