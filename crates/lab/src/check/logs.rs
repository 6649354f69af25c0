//! The logs that the checker writes. Every line follows from a few numbers, so a history stays small and
//! the judge knows what matches without parsing anything.

use std::io::Write;

use jiff::Timestamp;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

/// In the order in which they are added, which orders lines of equal time.
pub const SOURCES: [&str; 6] = ["steady", "archive", GROWING, REWRITTEN, VANISHING, DAMAGED];
pub const GROWING: &str = "growing";
pub const REWRITTEN: &str = "rewritten";
pub const VANISHING: &str = "vanishing";
pub const DAMAGED: &str = "damaged";

const ADDRESS_BITS: u32 = 16;
pub const USERS: u32 = 2_000;
/// Each has a rule of its own. That of tag 0 is saved before any file lands, the others during the run.
pub const TAGS: u32 = 4;
pub const COUNTING_RULE: &str = "burst";
pub const BURST_THRESHOLD: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Format {
    Json,
    Csv,
    Text,
}

/// One version of a file. The same with more `records` is the same log, grown.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Content {
    /// Seeds the lines, and stands in each of them.
    pub batch: u64,
    pub format: Format,
    pub start_ms: i64,
    pub records: u32,
    pub burst: Option<Burst>,
    /// Its compressed bytes are cut short.
    pub damaged: bool,
}

/// Makes a file's first line one of a group that the counting rule counts across files.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Burst {
    pub group: u32,
    pub time_ms: i64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Line {
    pub batch: u64,
    pub time_ms: i64,
    pub address: u32,
    pub user: u32,
    pub tag: Option<u32>,
    pub group: Option<u32>,
}

/// What a query looks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Term {
    Everything,
    Address(u32),
    User(u32),
    Batch(u64),
    /// The same lines as `Batch`, by a substring, which takes a scan.
    InsideBatch(u64),
}

impl Term {
    pub fn text(self) -> String {
        match self {
            Term::Everything => "*".into(),
            Term::Address(rank) => format!("10.{}.{}.9", rank >> 8, rank & 255),
            Term::User(user) => format!("user=u{user}"),
            Term::Batch(batch) => format!("b{batch:016x}e"),
            Term::InsideBatch(batch) => format!("*{batch:016x}*"),
        }
    }
}

impl Line {
    pub fn terms(&self) -> [Term; 5] {
        let (address, user) = (Term::Address(self.address), Term::User(self.user));
        [Term::Everything, address, user, Term::Batch(self.batch), Term::InsideBatch(self.batch)]
    }

    pub fn text(&self, format: Format) -> String {
        let (time, user) = (timestamp(self.time_ms), self.user);
        let (ip, batch) = (Term::Address(self.address).text(), Term::Batch(self.batch).text());
        let tag = self.tag.map_or("none".into(), tag_name);
        let team = self.group.map_or("none".into(), group_name);
        match format {
            Format::Json => format!(
                r#"{{"time":"{time:.3}","user":"u{user}","ip":"{ip}","batch":"{batch}","tag":"{tag}","team":"{team}"}}"#
            ),
            Format::Csv => format!("{time:.3},u{user},{ip},{batch},{tag},{team}"),
            Format::Text => {
                format!("{time:.3} host app[7]: user=u{user} ip={ip} batch={batch} tag={tag} team={team}")
            }
        }
    }
}

impl Content {
    /// What can be indexed of it.
    pub fn lines(&self) -> impl Iterator<Item = Line> {
        (0..if self.damaged { 0 } else { self.records }).map(|index| self.line(index))
    }

    fn line(&self, index: u32) -> Line {
        let random = &mut SmallRng::seed_from_u64(self.batch.wrapping_add(index.into()));
        // Equal text is not a duplicate, so some lines repeat the one before.
        if index > 1 && random.random_ratio(1, 10) {
            return self.line(index - 1);
        }
        let burst = self.burst.filter(|_| index == 0);
        // Slightly out of order, and with many ties.
        let own_time = self.start_ms + 500 * (i64::from(index) + random.random_range(0..4));
        Line {
            batch: self.batch,
            time_ms: burst.map_or(own_time, |burst| burst.time_ms),
            address: skewed_address(random, 0),
            user: random.random_range(0..USERS),
            tag: random.random_ratio(1, 20).then(|| random.random_range(0..TAGS)),
            group: burst.map(|burst| burst.group),
        }
    }

    /// Compressed as the file's name says.
    pub fn bytes(&self, name: &str) -> std::io::Result<Vec<u8>> {
        let header = if self.format == Format::Csv { "time,user,ip,batch,tag,team\n" } else { "" };
        let lines = (0..self.records).map(|index| self.line(index).text(self.format) + "\n");
        let text = header.to_string() + &lines.collect::<String>();
        let mut bytes = if name.ends_with(".gz") {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
            encoder.write_all(text.as_bytes())?;
            encoder.finish()?
        } else if name.ends_with(".zst") {
            zstd::encode_all(text.as_bytes(), 1)?
        } else {
            text.into_bytes()
        };
        bytes.truncate(if self.damaged { bytes.len() * 2 / 3 } else { bytes.len() });
        Ok(bytes)
    }
}

/// Every power of two is as likely as the next, from `2^from_bit` up. Low ranks are the busy addresses.
pub fn skewed_address(random: &mut SmallRng, from_bit: u32) -> u32 {
    let floor = 1 << random.random_range(from_bit..ADDRESS_BITS);
    random.random_range(floor..2 * floor)
}

pub fn timestamp(milliseconds: i64) -> Timestamp {
    Timestamp::from_millisecond(milliseconds).expect("the checker's times are in range")
}

pub fn digest(text: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(text.as_bytes()) as u32
}

/// Also the ID of the rule that matches it.
pub fn tag_name(tag: u32) -> String {
    format!("sign{tag}")
}

fn group_name(group: u32) -> String {
    format!("group{group}")
}

pub fn tag_rule(tag: u32) -> String {
    format!("id: {0}\nquery: 'tag={0}'\n", tag_name(tag))
}

pub fn counting_rule() -> String {
    let query = format!("team=group* | count by team | where count >= {BURST_THRESHOLD}");
    format!("id: {COUNTING_RULE}\nwindow: 10m\nquery: '{query}'\n")
}
