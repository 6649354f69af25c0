//! What was seen of a waiting file's lines. Should the file go unread, that tells whether other texts have them, wherever in
//! those they stand. journal/fate-of-waiting-files.md has the other options.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io::{self, Read};

use serde::{Deserialize, Serialize};
use spoor_catalog::{FileEntry, Mark};
use spoor_model::FileVersion;
use spoor_records::text_of;
use xxhash_rust::xxh3::xxh3_64;

/// So many lines at each end are runs of their own, since a header or a footer stays there while the others move.
const END_LINES: usize = 12;
/// Those between are cut into about so many runs.
const RUNS: usize = 48;
/// Only a text that zeros break up can have more.
const SAMPLES_MAX: usize = 192;
const WINDOWS: u64 = 8;
pub(crate) const SEEN_BYTES_MIN: u64 = 64 << 10;
pub(crate) const SEEN_BYTES_MAX: u64 = 16 << 20;
/// No longer line can have been seen whole.
const LINE_BYTES: usize = SEEN_BYTES_MAX as usize;

/// It is stored as JSON, in the note of waiting files and in a gap's entry. So the way in which lines are cut must not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Glimpse {
    /// Every line that was seen is in one run of neighbours. These are the sums of the hashes of each run's lines.
    samples: Vec<u64>,
    /// The lengths of runs are powers of two. This has the bit of each.
    lengths: u64,
    /// A last line that its writer may go on with.
    open: Option<Mark>,
    /// How many lines were seen. Where all are equal, only this tells a part from the whole.
    lines: u64,
    /// So much of its text had been indexed, and was not looked at.
    pub from: u64,
    /// It is compressed, and its end was not reached.
    pub is_partial: bool,
    /// It may have been seen while it was overwritten in place, so one inner run may have a line that is half new and half old.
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

/// Takes stretches of neighbouring lines.
fn runs_of(stretches: &[Vec<u64>]) -> Vec<&[u64]> {
    let lines = stretches.iter().map(Vec::len).sum::<usize>();
    let longest = lines.saturating_sub(2 * END_LINES).div_ceil(RUNS).next_power_of_two();
    let (mut runs, mut done) = (Vec::new(), 0);
    for mut rest in stretches.iter().map(Vec::as_slice) {
        while !rest.is_empty() {
            let room = if done < END_LINES { 0 } else { (lines - done).saturating_sub(END_LINES) };
            let (run, after) = rest.split_at(1 << room.min(rest.len()).clamp(1, longest).ilog2());
            runs.push(run);
            (rest, done) = (after, done + run.len());
        }
    }
    let kept = runs.len().min(SAMPLES_MAX);
    (0..kept).map(|at| runs[at * (runs.len() - 1) / (kept - 1).max(1)]).collect()
}

/// With the hashes of its lines, unless some bytes were passed over.
pub(crate) type Seen = (Glimpse, Option<Box<[u64]>>);

impl Glimpse {
    /// Of a text's bytes `from..to`, or of at `most` so many of them. `read` gives fewer than it is asked for only at the end.
    /// `None` if they have text, but no line starts in what was seen.
    pub fn of(
        (from, to): (u64, u64),
        most: u64,
        read: impl Fn(u64, u64) -> io::Result<Vec<u8>>,
    ) -> io::Result<Option<Seen>> {
        // The byte before tells whether a line starts there.
        let first = from.saturating_sub(1);
        let (windows, bytes) = if to - first > most { (WINDOWS, most / WINDOWS) } else { (1, to - first) };
        let (mut stretches, mut open, mut has_text) = (Vec::new(), None, false);
        for window in 0..windows {
            let at = first + (to - first - bytes) * window / (WINDOWS - 1);
            let (text, mut cutter) = (read(at, bytes)?, Cutter { is_headless: at > 0, ..Cutter::default() });
            let mut stretch = Vec::new();
            cutter.add(&text, |line, is_whole| match hash_of(line) {
                Some(hash) if is_whole => stretch.push(hash),
                Some(_) if !stretch.is_empty() => stretches.push(std::mem::take(&mut stretch)),
                _ => {}
            });
            stretches.push(stretch);
            has_text |= text.iter().any(|it| !is_framing(it));
            if window + 1 == windows || text.ends_with(&[0]) {
                open = cutter.open().or(open);
            }
        }
        let (runs, hashes) = (runs_of(&stretches), stretches.concat());
        let samples = runs.iter().map(|run| run.iter().copied().fold(0, u64::wrapping_add)).collect();
        let (lengths, lines) = (runs.iter().fold(0, |all, run| all | run.len() as u64), hashes.len() as u64);
        let glimpse = Self { samples, lengths, open, lines, from, ..Self::default() };
        Ok((lines > 0 || open.is_some() || !has_text)
            .then(|| (glimpse, (windows == 1).then(|| hashes.into()))))
    }

    /// Decodes at `most` so much text. `unread` picks the bytes to look at, given its length.
    pub fn of_stored(stored: &mut dyn Read, most: u64, unread: impl Fn(u64) -> (u64, u64)) -> Option<Self> {
        let mut text = Vec::new();
        // One that is still being written breaks off.
        let _ = text_of(stored).ok()?.take(most).read_to_end(&mut text);
        let end = Some(text.len() as u64).filter(|it| *it > 0)?;
        let glimpse =
            Self::of(unread(end), most, |at, length| Ok(text[at as usize..][..length as usize].to_vec()));
        Some(Self { is_partial: end == most, ..glimpse.ok()??.0 })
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

    /// Whether a later look at its file, which saw these lines, lacks a whole line of it.
    pub fn is_cut_from(&self, later: &Self, lines: &[u64]) -> bool {
        let finder = Finder::of(vec![Self { open: None, ..self.clone() }]);
        let mut tally = Tally::default();
        lines.iter().for_each(|hash| tally.add(*hash, &finder));
        tally.tell_lines();
        later.from <= self.from && !finder.glimpses[0].is_in(tally.shares.values())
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
    /// Those of all their runs.
    lengths: Vec<usize>,
    by_sample: HashMap<u64, Vec<usize>>,
    /// By length, then by hash.
    by_open: BTreeMap<u64, HashMap<u64, Vec<usize>>>,
}

impl Finder {
    pub fn of(glimpses: Vec<Glimpse>) -> Self {
        let bits = glimpses.iter().fold(0, |all, it| all | it.lengths as usize);
        let lengths = (0..usize::BITS).map(|bit| 1 << bit).filter(|it| bits & it != 0).collect();
        let mut finder = Self { glimpses, lengths, by_sample: HashMap::new(), by_open: BTreeMap::new() };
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
        let (mut search, mut buffer) = (self.search(), vec![0; SEEN_BYTES_MIN as usize]);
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
        Search { finder: self, cutter: Cutter::default(), tally: Tally::default() }
    }
}

/// What the lines of one text have shown so far.
#[derive(Default)]
struct Tally {
    shares: BTreeMap<usize, Share>,
    lines: usize,
    sum: u64,
    /// The sum as it was before each of the latest lines, the last first.
    earlier_sums: VecDeque<u64>,
    /// Where each sample was last found, so that no line counts for two equal runs.
    ends: HashMap<u64, usize>,
}

impl Tally {
    fn add(&mut self, hash: u64, finder: &Finder) {
        self.earlier_sums.push_front(self.sum);
        self.earlier_sums.truncate(finder.lengths.last().copied().unwrap_or(0));
        (self.lines, self.sum) = (self.lines + 1, self.sum.wrapping_add(hash));
        for &length in finder.lengths.iter().filter(|it| **it <= self.lines) {
            let run = self.sum.wrapping_sub(self.earlier_sums[length - 1]);
            let Some(owners) = finder.by_sample.get(&run) else { continue };
            let end = self.ends.entry(run).or_default();
            if *end + length <= self.lines {
                *end = self.lines;
                for &at in owners {
                    let found = &mut self.shares.entry(at).or_default().samples;
                    found.extend(
                        (count(found, run) < count(&finder.glimpses[at].samples, run)).then_some(run),
                    );
                }
            }
        }
    }

    fn tell_lines(&mut self) {
        self.shares.values_mut().for_each(|share| share.lines = self.lines as u64);
    }
}

/// Takes one text in pieces.
pub(crate) struct Search<'a> {
    finder: &'a Finder,
    cutter: Cutter,
    tally: Tally,
}

impl Search<'_> {
    pub fn add(&mut self, text: &[u8]) {
        self.cutter.add(text, |line, _| {
            let Some(hash) = hash_of(line) else { return };
            self.tally.add(hash, self.finder);
            for (bytes, by_hash) in self.finder.by_open.range(..=line.len() as u64) {
                for &at in by_hash.get(&xxh3_64(&line[..*bytes as usize])).into_iter().flatten() {
                    self.tally.shares.entry(at).or_default().has_open = true;
                }
            }
        });
        self.tally.tell_lines();
    }

    pub fn has_all(&self) -> bool {
        let (glimpses, shares) = (&self.finder.glimpses, &self.tally.shares);
        shares.len() == glimpses.len()
            && shares.iter().all(|(at, share)| glimpses[*at].is_in([share].into_iter()))
    }

    /// By the positions of the glimpses of which the text has any.
    pub fn end(mut self) -> BTreeMap<usize, Share> {
        self.add(b"\n");
        self.tally.shares
    }
}

/// What a record of a JSON list gains or loses when others come and go.
fn is_framing(byte: &u8) -> bool {
    b"[]{}, \t\r\n".contains(byte)
}

fn hash_of(line: &[u8]) -> Option<u64> {
    line.iter().rposition(|it| !is_framing(it)).map(|last| xxh3_64(&line[..=last]))
}

/// Cuts a text into lines without knowing its format. Each object of a JSON list is one too, and so is what follows the list.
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
        let is_border = |it: &u8| matches!(it, b'\n' | b'\r' | b'{' | b']' | 0);
        for piece in text.split_inclusive(is_border) {
            let border = piece.last().copied().filter(is_border);
            let piece = &piece[..piece.len() - usize::from(border.is_some())];
            self.keep(piece);
            if let Some(last) = piece.trim_ascii_end().last() {
                (self.is_in_list, self.before_zeros) = (b"[,".contains(last), None);
            }
            let Some(border) = border else { return };
            let ends_line = match border {
                b'{' => self.is_in_list,
                b']' => self.line.trim_ascii_end().ends_with(b"}"),
                _ => true,
            };
            if ends_line {
                if border == 0 {
                    self.before_zeros = self.open();
                }
                give(&self.line, !self.is_headless && border != 0);
                self.line.clear();
                self.is_headless = border == 0;
            }
            self.is_in_list = false;
            if matches!(border, b'{' | b']') {
                self.keep(&[border]);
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
        let glimpse = Glimpse::of((from as u64, text.len() as u64), SEEN_BYTES_MAX, read).unwrap().unwrap().0;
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
                Glimpse::of((0, 8), 8, |_, _| Ok(b"a\nb\nc\nd\n".into())).unwrap().unwrap().0.torn_if(true);
            let shares = Finder::of(vec![glimpse.clone()]).shares_of(&mut other.as_bytes());
            assert_eq!(glimpse.is_in(shares.values()), is_found, "{other}");
        }
    }

    #[test]
    fn any_one_line_that_is_swapped_is_missed() {
        for (count, swapped) in [100, 333].into_iter().flat_map(|count| (0..count).map(move |it| (count, it)))
        {
            let other = lines(0..swapped) + "another\n" + &lines(swapped + 1..count);
            assert!(!is_in(&lines(0..count), 0, &[&other]), "{swapped} of {count}");
        }
    }

    #[test]
    #[ignore = "known issue: of over 16 MiB of unread text, a line that is lost between two windows leaves no gap"]
    fn known_issue_a_line_between_two_windows_is_missed() {
        let text = lines(0..2_000_000);
        assert!(!is_in(&text, 0, &[&text.replace("line 240000\n", "another\n")]));
    }

    #[test]
    fn a_text_that_is_seen_only_in_windows_is_found_in_a_longer_one() {
        assert!(is_in(&lines(0..2_000_000), 0, &[&lines(0..2_000_001)]));
    }

    #[test]
    fn long_lines_that_start_alike_are_told_apart() {
        let text = |last| format!("{0}1\n{0}{last}\n", "x".repeat(100_000));
        assert!(is_in(&text(2), 0, &[&text(2)]) && !is_in(&text(2), 0, &[&text(3)]));
    }

    #[test]
    fn a_long_export_is_found_in_those_before_and_after_it_which_have_its_header_and_footer() {
        let export = |numbers| format!("a header\n{}a footer\n", lines(numbers));
        assert!(is_in(&export(500..1_500), 0, &[&export(0..1_000), &export(960..2_000)]));
        assert!(is_in(&"a\nb\n".repeat(555), 0, &[&format!("b\n{}", "a\nb\n".repeat(555))]));
    }

    #[test]
    fn a_key_after_a_list_is_no_part_of_its_last_record() {
        assert!(is_in(r#"{"all":[{"n":1}],"next":null}"#, 0, &[r#"{"all":[{"n":1},{"n":2}],"next":null}"#]));
        assert!(!is_in(r#"{"all":[{"n":1}],"user":"ann"}"#, 0, &[r#"{"all":[{"n":1}],"user":"bob"}"#]));
    }

    #[test]
    #[ignore = "known issue: a skipped version of an export whose count changes is a false gap"]
    fn known_issue_the_framing_of_an_export_is_no_line() {
        assert!(is_in(r#"{"count":1,"all":[{"n":1}]}"#, 0, &[r#"{"count":2,"all":[{"n":1},{"n":2}]}"#]));
    }

    #[test]
    #[ignore = "known issue: a waiting log of over 72 lines that is split, sorted or interleaved is a false gap"]
    fn known_issue_a_long_log_is_found_in_its_halves() {
        assert!(is_in(&lines(0..1_000), 0, &[&lines(0..500), &lines(500..1_000)]));
    }

    #[test]
    fn a_log_with_most_lines_of_another_is_not_its_heir() {
        assert!(!is_in(&lines(0..200), 0, &[&(lines(0..50) + &lines(51..210))]));
    }

    #[test]
    fn only_what_was_not_indexed_is_looked_for() {
        let (text, from) = (lines(0..90_000), lines(0..89_990).len());
        assert!(is_in(&text, from, &[&lines(89_990..90_000)]));
        assert!(!is_in(&text, from, &[&lines(89_991..90_009)]));
    }
}
