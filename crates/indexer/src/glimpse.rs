//! What was seen of a waiting file's lines. Should the file go unread, that tells whether other texts have them, wherever in
//! those they stand. journal/fate-of-waiting-files.md has the other options.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Read};

use serde::{Deserialize, Serialize};
use spoor_catalog::{FileEntry, Mark};
use spoor_model::FileVersion;
use spoor_records::text_of;
use xxhash_rust::xxh3::xxh3_64;

const SAMPLES: usize = 16;
const WINDOWS: u64 = 8;
const WINDOW_BYTES: u64 = 8 << 10;
pub(crate) const SEEN_BYTES: u64 = WINDOWS * WINDOW_BYTES;
/// A longer line is known by its start, so that one fits a window.
const LINE_BYTES: usize = 2 << 10;

/// It is stored as JSON, in the note of waiting files and in a gap's entry. So the way in which lines are cut must not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Glimpse {
    /// Hashes of all its lines, or of some at even steps from the first to the last.
    samples: Vec<u64>,
    /// A last line that its writer may go on with.
    open: Option<Mark>,
    /// How many lines were seen. Where all are equal, only this tells a part from the whole.
    lines: u64,
    /// So much of its text had been indexed, and was not looked at.
    pub from: u64,
    /// It is compressed, and its end was not reached.
    pub is_partial: bool,
    /// It may have been seen while it was overwritten in place, so one inner line may be half new and half old.
    may_be_torn: bool,
}

/// What one text has of a glimpse.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Share {
    samples: Vec<u64>,
    has_open: bool,
    /// Of the whole text, as far as they were counted.
    lines: u64,
}

/// By [`text_number`], so that no text counts twice.
pub(crate) type Shares = BTreeMap<u64, Share>;

pub(crate) fn text_number(version: &FileVersion) -> u64 {
    xxh3_64(version.etag.text().as_bytes())
}

fn count(hashes: &[u64], hash: u64) -> usize {
    hashes.iter().filter(|it| **it == hash).count()
}

impl Glimpse {
    /// Of a text's bytes `from..to`. `read` gives fewer than it is asked for only at the end. `None` if they have text, but
    /// no line starts in what was seen.
    pub fn of(
        (from, to): (u64, u64),
        read: impl Fn(u64, u64) -> io::Result<Vec<u8>>,
    ) -> io::Result<Option<Self>> {
        // The byte before tells whether a line starts there.
        let first = from.saturating_sub(1);
        let (windows, bytes) =
            if to - first > SEEN_BYTES { (WINDOWS, WINDOW_BYTES) } else { (1, to - first) };
        let (mut hashes, mut open, mut has_text) = (Vec::new(), None, false);
        let mut long = Vec::new();
        for window in 0..windows {
            let at = first + (to - first - bytes) * window / (WINDOWS - 1);
            let (text, mut cutter) = (read(at, bytes)?, Cutter { is_headless: at > 0, ..Cutter::default() });
            cutter.add(&text, |line, is_whole| {
                let hash = hash_of(line).filter(|_| is_whole);
                hashes.extend(hash);
                long.extend(hash.filter(|_| line.len() == LINE_BYTES));
            });
            has_text |= text.iter().any(|it| !is_framing(it));
            if window + 1 == windows || text.ends_with(&[0]) {
                open = cutter.open().or(open);
            }
        }
        // Long lines that start alike cannot be told from one another.
        if long.windows(2).any(|it| it[0] == it[1]) {
            return Ok(None);
        }
        let (lines, kept) = (hashes.len(), hashes.len().min(SAMPLES));
        let samples = (0..kept).map(|at| hashes[at * (lines - 1) / (kept - 1).max(1)]).collect();
        let glimpse = Self { samples, open, lines: lines as u64, from, ..Self::default() };
        Ok((lines > 0 || open.is_some() || !has_text).then_some(glimpse))
    }

    /// Decodes at `most` so much text. `unread` picks the bytes to look at, given its length.
    pub fn of_stored(stored: &mut dyn Read, most: u64, unread: impl Fn(u64) -> (u64, u64)) -> Option<Self> {
        let mut text = Vec::new();
        // One that is still being written breaks off.
        let _ = text_of(stored).ok()?.take(most).read_to_end(&mut text);
        let end = Some(text.len() as u64).filter(|it| *it > 0)?;
        let glimpse = Self::of(unread(end), |at, length| Ok(text[at as usize..][..length as usize].to_vec()));
        Some(Self { is_partial: end == most, ..glimpse.ok()?? })
    }

    pub fn torn_if(self, may_be_torn: bool) -> Self {
        Self { may_be_torn: self.may_be_torn || may_be_torn, ..self }
    }

    /// That of a file which went unread.
    pub fn of_entry(entry: &FileEntry) -> Option<Self> {
        serde_json::from_slice(&entry.facts.checksums).ok()
    }

    pub fn as_checksums(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it has no map")
    }

    /// Whether those texts have all its lines between them.
    pub fn is_in<'a>(&self, shares: impl Iterator<Item = &'a Share> + Clone) -> bool {
        let found = Vec::from_iter(shares.clone().flat_map(|it| &it.samples).copied());
        let is_missing =
            |at: &usize| count(&self.samples[..=*at], self.samples[*at]) > count(&found, self.samples[*at]);
        let has_samples = match Vec::from_iter((0..self.samples.len()).filter(is_missing))[..] {
            [] => true,
            [at] => self.may_be_torn && at > 0 && at + 1 < self.samples.len(),
            _ => false,
        };
        has_samples
            && (self.open.is_none() || shares.clone().any(|it| it.has_open))
            && shares.map(|it| it.lines).sum::<u64>() >= self.lines
    }
}

/// Finds the lines of many glimpses in one reading of a text.
pub(crate) struct Finder {
    glimpses: Vec<Glimpse>,
    by_sample: HashMap<u64, Vec<usize>>,
    /// By length, then by hash.
    by_open: BTreeMap<u64, HashMap<u64, Vec<usize>>>,
}

impl Finder {
    pub fn of(glimpses: Vec<Glimpse>) -> Self {
        let mut finder = Self { glimpses, by_sample: HashMap::new(), by_open: BTreeMap::new() };
        for (at, glimpse) in finder.glimpses.iter().enumerate() {
            for hash in &glimpse.samples {
                let owners = finder.by_sample.entry(*hash).or_default();
                owners.extend((owners.last() != Some(&at)).then_some(at));
            }
            if let Some(Mark { bytes, hash }) = glimpse.open {
                finder.by_open.entry(bytes).or_default().entry(hash).or_default().push(at);
            }
        }
        finder
    }

    /// What cannot be read or decoded shows nothing.
    pub fn shares_of(&self, text: &mut dyn Read) -> BTreeMap<usize, Share> {
        let (mut search, mut buffer) = (self.search(), vec![0; SEEN_BYTES as usize]);
        while !search.has_all()
            && let Ok(length @ 1..) = text.read(&mut buffer)
        {
            search.add(&buffer[..length]);
        }
        search.end()
    }

    pub fn glimpses(&self) -> &[Glimpse] {
        &self.glimpses
    }

    pub fn search(&self) -> Search<'_> {
        Search { finder: self, cutter: Cutter::default(), shares: BTreeMap::new(), lines: 0 }
    }

    /// False if it is no line.
    fn note(&self, line: &[u8], shares: &mut BTreeMap<usize, Share>) -> bool {
        let Some(hash) = hash_of(line) else { return false };
        for &at in self.by_sample.get(&hash).into_iter().flatten() {
            let found = &mut shares.entry(at).or_default().samples;
            found.extend((count(found, hash) < count(&self.glimpses[at].samples, hash)).then_some(hash));
        }
        for (bytes, by_hash) in self.by_open.range(..=line.len() as u64) {
            for &at in by_hash.get(&xxh3_64(&line[..*bytes as usize])).into_iter().flatten() {
                shares.entry(at).or_default().has_open = true;
            }
        }
        true
    }
}

/// Takes one text in pieces.
pub(crate) struct Search<'a> {
    finder: &'a Finder,
    cutter: Cutter,
    shares: BTreeMap<usize, Share>,
    lines: u64,
}

impl Search<'_> {
    pub fn add(&mut self, text: &[u8]) {
        self.cutter.add(text, |line, _| self.lines += u64::from(self.finder.note(line, &mut self.shares)));
        self.shares.values_mut().for_each(|share| share.lines = self.lines);
    }

    pub fn has_all(&self) -> bool {
        let glimpses = &self.finder.glimpses;
        self.shares.len() == glimpses.len()
            && self.shares.iter().all(|(at, share)| glimpses[*at].is_in([share].into_iter()))
    }

    /// By the positions of the glimpses of which the text has any.
    pub fn end(mut self) -> BTreeMap<usize, Share> {
        self.add(b"\n");
        self.shares
    }
}

/// What a record of a JSON list gains or loses when others come and go.
fn is_framing(byte: &u8) -> bool {
    b"[]{}, \t\r\n".contains(byte)
}

fn hash_of(line: &[u8]) -> Option<u64> {
    line.iter().rposition(|it| !is_framing(it)).map(|last| xxh3_64(&line[..=last]))
}

/// Cuts a text into lines without knowing its format. Each object of a JSON list is one too.
#[derive(Default)]
struct Cutter {
    line: Vec<u8>,
    /// The line's start was not seen.
    is_headless: bool,
    is_in_list: bool,
    /// The last line that broke off at zeros, if no text has followed.
    before_zeros: Option<Mark>,
}

impl Cutter {
    /// Gives each line, and whether it is surely whole. Zeros may be a hole that is yet to be filled.
    fn add(&mut self, text: &[u8], mut give: impl FnMut(&[u8], bool)) {
        let is_border = |it: &u8| matches!(it, b'\n' | b'\r' | b'{' | 0);
        for piece in text.split_inclusive(is_border) {
            let border = piece.last().copied().filter(is_border);
            let piece = &piece[..piece.len() - usize::from(border.is_some())];
            self.keep(piece);
            if let Some(last) = piece.trim_ascii_end().last() {
                (self.is_in_list, self.before_zeros) = (b"[,".contains(last), None);
            }
            let Some(border) = border else { return };
            if border != b'{' || self.is_in_list {
                if border == 0 {
                    self.before_zeros = self.open();
                }
                give(&self.line, !self.is_headless && border != 0);
                self.line.clear();
                self.is_headless = border == 0;
            }
            self.is_in_list = false;
            if border == b'{' {
                self.keep(b"{");
            }
        }
    }

    fn keep(&mut self, piece: &[u8]) {
        let piece = if self.line.is_empty() { piece.trim_ascii_start() } else { piece };
        self.line.extend_from_slice(&piece[..piece.len().min(LINE_BYTES - self.line.len())]);
    }

    /// The line that is under way, without the end of any list.
    fn open(&self) -> Option<Mark> {
        let Some(last) = self.line.iter().rposition(|it| !is_framing(it)) else { return self.before_zeros };
        let end = self.line[last..].iter().position(|it| *it == b']').map_or(self.line.len(), |it| last + it);
        (!self.is_headless).then(|| Mark { bytes: end as u64, hash: xxh3_64(&self.line[..end]) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_in(text: &str, from: usize, others: &[&str]) -> bool {
        let read = |at, bytes| Ok(text.as_bytes()[at as usize..(at + bytes) as usize].to_vec());
        let glimpse = Glimpse::of((from as u64, text.len() as u64), read).unwrap().unwrap();
        let finder = Finder::of(vec![glimpse.clone()]);
        let shares = others.iter().flat_map(|it| finder.shares_of(&mut it.as_bytes()).into_values());
        glimpse.is_in(Vec::from_iter(shares).iter())
    }

    fn lines(numbers: std::ops::Range<u32>) -> String {
        numbers.map(|it| format!("line {it}\n")).collect()
    }

    #[test]
    fn lines_are_found_wherever_they_stand_and_however_their_writer_went_on() {
        for (text, others) in [
            ("a\nb\n", &["x\r\nb\r\na\r\n"][..]),
            ("b\nc\n", &["a\nb\n", "c\nd"]),
            ("a\nhal", &["a\nhalf\n"]),
            ("a\nhal\0\0\0", &["a\nhalf\n\0"]),
            ("a\nb\0\0\0c\nd\n", &["a\nbb\ncc\nd\n"]),
            (r#"{"all":[{"n":1}]}"#, &[r#"{"all":[{"n":2}, {"n":1}, {"n":0}]}"#]),
            ("[\n{\"n\":1}\n]\n", &["[\n{\"n\":1},\n{\"n\":2}\n]\n"]),
            ("[]\n", &[]),
        ] {
            assert!(is_in(text, 0, others), "{text:?}");
        }
    }

    #[test]
    fn a_text_is_not_found_in_those_that_lack_a_line_of_it() {
        let (many, fewer) = ("x\n".repeat(110), "x\n".repeat(100));
        for (text, other) in [
            ("a\nb\nc\n", "a\nc\nd\n"),
            ("line 1\n", "line 10\n"),
            (r#"{"n":1}"#, r#"{"n":10}"#),
            ("a\nhal", "a\n"),
            ("x\nx\n", "x\ny\n"),
            (&many, &fewer),
            (&lines(0..90_000), &(lines(0..89_999) + &lines(0..9))),
            (&lines(0..90_000), &(lines(0..30_000) + &lines(50_000..200_000))),
        ] {
            assert!(!is_in(text, 0, &[other]), "{:?}", &text[..text.len().min(30)]);
        }
    }

    #[test]
    fn a_file_that_is_being_overwritten_may_have_one_inner_line_that_nobody_wrote() {
        for (other, is_found) in [("a\nc\nd\ne\n", true), ("a\nd\ne\nf\n", false), ("a\nb\nc\ne\n", false)] {
            let glimpse =
                Glimpse::of((0, 8), |_, _| Ok(b"a\nb\nc\nd\n".into())).unwrap().unwrap().torn_if(true);
            let shares = Finder::of(vec![glimpse.clone()]).shares_of(&mut other.as_bytes());
            assert_eq!(glimpse.is_in(shares.values()), is_found, "{other}");
        }
    }

    #[test]
    #[ignore = "known issue: of over 16 unread lines, one that is swapped for another between two samples leaves no gap"]
    fn known_issue_a_line_between_two_samples_is_missed() {
        assert!(!is_in(&lines(0..100), 0, &[&lines(0..100).replace("line 3\n", "another\n")]));
    }

    #[test]
    fn long_lines_that_start_alike_give_no_glimpse() {
        let text = format!("{0}1\n{0}2\n", "x".repeat(LINE_BYTES));
        assert_eq!(Glimpse::of((0, text.len() as u64), |_, _| Ok(text.clone().into())).unwrap(), None);
    }

    #[test]
    #[ignore = "known issue: a skipped version of an export whose framing changes is a false gap"]
    fn known_issue_the_framing_of_an_export_is_no_line() {
        assert!(is_in(r#"{"all":[{"n":1}],"next":null}"#, 0, &[r#"{"all":[{"n":1},{"n":2}],"next":null}"#]));
    }

    #[test]
    #[ignore = "known issue: a deleted waiting log leaves no gap if another has all its sampled lines"]
    fn known_issue_a_log_with_most_lines_of_another_is_not_its_heir() {
        assert!(!is_in(&lines(0..200), 0, &[&(lines(0..50) + &lines(51..210))]));
    }

    #[test]
    fn only_what_was_not_indexed_is_looked_for() {
        let (text, from) = (lines(0..90_000), lines(0..89_990).len());
        assert!(is_in(&text, from, &[&lines(89_990..90_000)]));
        assert!(!is_in(&text, from, &[&lines(89_991..90_009)]));
    }
}
