//! A note of all the unread lines of a waiting file. Should the file go unread, that proves whether other texts have them,
//! wherever in those they stand. journal/fate-of-waiting-files.md has the other options.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::io::{self, Read};

use serde::{Deserialize, Serialize};
use spoor_catalog::{FileEntry, Mark, SIXTH};
use spoor_model::FileVersion;
use spoor_records::text_of;
use xxhash_rust::xxh3::xxh3_64;

/// So many lines at each end are runs of their own, since a header or a footer stays there while the others move.
const END_LINES: usize = 12;
/// Those between are cut into about so many runs.
const RUNS: usize = 48;
/// Only a text that zeros break up can have more runs and pieces, and its lines are not noted.
const PARTS_MAX: usize = 1_024;
/// Nor are those of a text with more lines, or with a longer one, since they take memory.
const LINES_MAX: usize = 16 << 20;
const LINE_BYTES: usize = 16 << 20;
const READ_BYTES: usize = 64 << 10;
/// Of a larger object, or one with more text, no lines are noted.
pub(crate) const OBJECT_BYTES_MAX: u64 = 64 << 20;
pub(crate) const OBJECT_TEXT_BYTES_MAX: u64 = 1 << 30;
/// Format 5 noted only samples of a text that was longer, or had so many runs.
const FIFTH_WHOLE_BYTES: u64 = 64 << 10;
const FIFTH_RUNS_MAX: usize = 192;

/// It is stored as JSON, in the note of waiting files and in a gap's entry. So the way in which lines are cut must not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Glimpse {
    /// Every whole line is in one run of neighbours. These are the sums of the hashes of each run's lines.
    #[serde(rename = "samples")]
    runs: Vec<u64>,
    /// The lengths of runs are powers of two. This has the bit of each.
    lengths: u64,
    /// A last line that its writer may go on with.
    open: Option<Mark>,
    /// How many lines were seen. Where all are equal, only this tells a part from the whole. If they could not be noted, it is
    /// more than any text has.
    lines: u64,
    /// So much of its text had been indexed.
    pub from: u64,
    /// Format 5 needs these two fields, and set this one if it had not reached the end.
    is_partial: bool,
    may_be_torn: bool,
    #[serde(default)]
    sixth: Option<Sixth>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Sixth {
    pieces: BTreeSet<Piece>,
    bytes: Option<Mark>,
}

/// What was seen of a line that zeros break, or whose start had been indexed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Piece {
    bytes: u64,
    hash: u64,
    /// Otherwise it is its start.
    is_end: bool,
}

impl Piece {
    fn of(text: &[u8], is_end: bool) -> Self {
        Self { bytes: text.len() as u64, hash: xxh3_64(text), is_end }
    }
}

/// What one text has of a glimpse.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Share {
    runs: Vec<u64>,
    pieces: BTreeSet<Piece>,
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
    runs
}

impl Glimpse {
    /// Reads a text to its end. If `from` is not its start, it begins one byte before that, which tells whether a line starts there.
    pub fn of(text: &mut dyn Read, from: u64) -> io::Result<Self> {
        let mut cutter = Cutter::default();
        cutter.line.is_headless = from > 0;
        let (mut stretches, mut stretch, mut pieces) = (Vec::new(), Vec::new(), BTreeSet::new());
        let (mut buffer, mut lines, mut is_too_much) = (vec![0; READ_BYTES], 0, false);
        while let length @ 1.. = text.read(&mut buffer)? {
            if is_too_much {
                continue;
            }
            cutter.add(&buffer[..length], |line, is_whole| match is_whole {
                true => stretch.extend(hash_of(&line.text).inspect(|_| lines += 1)),
                false => {
                    pieces.extend(line.piece());
                    stretches.extend((!stretch.is_empty()).then(|| std::mem::take(&mut stretch)));
                }
            });
            is_too_much =
                cutter.has_overflowed || lines > LINES_MAX || stretches.len() + pieces.len() > PARTS_MAX;
        }
        stretches.push(stretch);
        let last = cutter.line.piece();
        pieces.extend(last.filter(|it| it.is_end));
        let runs = runs_of(&stretches);
        if is_too_much || runs.len() > PARTS_MAX {
            return Ok(Self { from, ..Self::of_unknown_lines() });
        }
        Ok(Self {
            runs: runs.iter().map(|run| run.iter().copied().fold(0, u64::wrapping_add)).collect(),
            lengths: runs.iter().fold(0, |all, run| all | run.len() as u64),
            open: last.filter(|it| !it.is_end).map(|Piece { bytes, hash, .. }| Mark { bytes, hash }),
            lines: lines as u64,
            from,
            sixth: Some(Sixth { pieces, bytes: None }),
            ..Self::default()
        })
    }

    /// Of a whole text that only the same bytes can prove.
    pub fn of_bytes(bytes: Mark) -> Self {
        Self::of_unknown_lines().with_bytes(bytes)
    }

    /// No text has it, so its version is a gap unless it is read itself.
    pub fn of_unknown_lines() -> Self {
        Self { lines: u64::MAX, sixth: Some(Sixth::default()), ..Self::default() }
    }

    /// `None` unless it has text, and not too much.
    pub fn of_object(stored: &mut dyn Read) -> Option<Self> {
        let mut text = text_of(stored).ok()?.take(OBJECT_TEXT_BYTES_MAX);
        Self::of(&mut text, 0).ok().filter(|_| (1..OBJECT_TEXT_BYTES_MAX).contains(&text.limit()))
    }

    pub fn has_lines(&self) -> bool {
        self.lines < u64::MAX
    }

    /// Of two that were taken of one version.
    pub fn tells_more_than(&self, other: Option<&Self>) -> bool {
        let worth = |it: &Self| (it.has_lines(), it.bytes().is_some());
        Some(worth(self)) > other.map(worth)
    }

    /// Any text that has these bytes at `from` has all of it too.
    pub fn with_bytes(self, bytes: Mark) -> Self {
        Self { sixth: self.sixth.map(|it| Sixth { bytes: Some(bytes), ..it }), ..self }
    }

    pub fn bytes(&self) -> Option<Mark> {
        self.sixth.as_ref()?.bytes
    }

    /// Where its bytes end in its text.
    pub fn end(&self) -> Option<u64> {
        Some(self.from + self.bytes()?.bytes)
    }

    /// Whether one that was stored for this version is sure to cover all its unread lines.
    pub fn covers(&self, version: &FileVersion) -> bool {
        let is_short = version.size.saturating_sub(self.from) < FIFTH_WHOLE_BYTES;
        self.sixth.is_some() || (is_short && !self.is_partial && self.runs.len() < FIFTH_RUNS_MAX)
    }

    /// `None` if that format cannot hold all its lines.
    pub fn in_format(&self, format: u16) -> Option<Self> {
        let fits = || self.sixth.iter().all(|it| it.pieces.is_empty());
        if format >= SIXTH {
            Some(self.clone())
        } else {
            fits().then(|| Self { sixth: None, ..self.clone() })
        }
    }

    /// That of a file which went unread.
    pub fn of_entry(FileEntry { file, facts, .. }: &FileEntry) -> Option<Self> {
        serde_json::from_slice(&facts.checksums).ok().filter(|it: &Self| it.covers(&file.version))
    }

    pub fn as_checksums(&self, format: u16) -> Vec<u8> {
        self.in_format(format).map(|it| serde_json::to_vec(&it).expect("it has no map")).unwrap_or_default()
    }

    fn pieces(&self) -> impl Iterator<Item = Piece> {
        let open = self.open.map(|Mark { bytes, hash }| Piece { bytes, hash, is_end: false });
        self.sixth.iter().flat_map(|it| it.pieces.iter().copied()).chain(open)
    }

    pub fn lines(&self) -> u64 {
        self.lines
    }

    /// The same as [`Self::is_in`], with the runs that straddle some of those texts: `joined` is of them as one.
    pub fn is_in_joined<'a>(&self, shares: impl Iterator<Item = &'a Share> + Clone, joined: &Share) -> bool {
        let mut straddling = joined.runs.clone();
        for run in shares.clone().flat_map(|it| &it.runs) {
            straddling.iter().position(|it| it == run).map(|at| straddling.swap_remove(at));
        }
        // A text that has no whole run has no share to count its lines.
        let lines = joined.lines.saturating_sub(shares.clone().map(|it| it.lines).sum());
        let straddling = Share { runs: straddling, pieces: BTreeSet::new(), lines };
        self.is_in(shares.map(|it| it as &Share).chain([&straddling]))
    }

    /// Whether those texts have all its lines between them.
    pub fn is_in<'a>(&self, shares: impl Iterator<Item = &'a Share> + Clone) -> bool {
        let found = Vec::from_iter(shares.clone().flat_map(|it| &it.runs).copied());
        found.len() >= self.runs.len()
            && self.runs.iter().all(|run| count(&self.runs, *run) <= count(&found, *run))
            && self.pieces().all(|piece| shares.clone().any(|it| it.pieces.contains(&piece)))
            && shares.map(|it| it.lines).sum::<u64>() >= self.lines
    }
}

/// Finds the lines of many glimpses in one reading of a text.
pub(crate) struct Finder {
    glimpses: Vec<Glimpse>,
    /// Those of all their runs.
    lengths: Vec<usize>,
    by_run: HashMap<u64, Vec<usize>>,
    /// By length and side, then by hash.
    by_piece: BTreeMap<(u64, bool), HashMap<u64, Vec<usize>>>,
}

impl Finder {
    pub fn of(glimpses: Vec<Glimpse>) -> Self {
        let bits = glimpses.iter().fold(0, |all, it| all | it.lengths as usize);
        let lengths = (0..usize::BITS).map(|bit| 1 << bit).filter(|it| bits & it != 0).collect();
        let mut finder = Self { glimpses, lengths, by_run: HashMap::new(), by_piece: BTreeMap::new() };
        for (at, glimpse) in finder.glimpses.iter().enumerate() {
            for hash in &glimpse.runs {
                let owners = finder.by_run.entry(*hash).or_default();
                owners.extend((owners.last() != Some(&at)).then_some(at));
            }
            for Piece { bytes, hash, is_end } in glimpse.pieces() {
                finder.by_piece.entry((bytes, is_end)).or_default().entry(hash).or_default().push(at);
            }
        }
        finder
    }

    /// What cannot be read or decoded shows nothing.
    pub fn shares_of(&self, text: &mut dyn Read) -> BTreeMap<usize, Share> {
        let (mut search, mut buffer) = (self.search(), vec![0; READ_BYTES]);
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
    /// Where each run was last found, so that no line counts for two equal runs.
    ends: HashMap<u64, usize>,
}

impl Tally {
    fn add(&mut self, hash: u64, finder: &Finder) {
        self.earlier_sums.push_front(self.sum);
        self.earlier_sums.truncate(finder.lengths.last().copied().unwrap_or(0));
        (self.lines, self.sum) = (self.lines + 1, self.sum.wrapping_add(hash));
        for &length in finder.lengths.iter().filter(|it| **it <= self.lines) {
            let run = self.sum.wrapping_sub(self.earlier_sums[length - 1]);
            let Some(owners) = finder.by_run.get(&run) else { continue };
            let end = self.ends.entry(run).or_default();
            if *end + length <= self.lines {
                *end = self.lines;
                for &at in owners {
                    let found = &mut self.shares.entry(at).or_default().runs;
                    found.extend((count(found, run) < count(&finder.glimpses[at].runs, run)).then_some(run));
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
        self.cutter.add(text, |Line { text: line, .. }, _| {
            let Some(hash) = hash_of(line) else { return };
            self.tally.add(hash, self.finder);
            for (&(bytes, is_end), by_hash) in self.finder.by_piece.range(..=(line.len() as u64, true)) {
                let part = match is_end {
                    true => unframed(line).rchunks(bytes as usize).next().unwrap_or_default(),
                    false => &line[..bytes as usize],
                };
                let piece = Piece::of(part, is_end);
                for &at in by_hash.get(&piece.hash).into_iter().flatten() {
                    self.tally.shares.entry(at).or_default().pieces.insert(piece);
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

fn unframed(line: &[u8]) -> &[u8] {
    &line[..line.iter().rposition(|it| !is_framing(it)).map_or(0, |last| last + 1)]
}

fn hash_of(line: &[u8]) -> Option<u64> {
    Some(unframed(line)).filter(|it| !it.is_empty()).map(xxh3_64)
}

#[derive(Default)]
struct Line {
    text: Vec<u8>,
    /// Its start was not seen.
    is_headless: bool,
}

impl Line {
    /// For one that is not whole. A start is taken without the end of any list.
    fn piece(&self) -> Option<Piece> {
        let text = Some(unframed(&self.text)).filter(|it| !it.is_empty())?;
        let framing = self.text[text.len()..].iter().take_while(|it| **it != b']').count();
        Some(Piece::of(
            if self.is_headless { text } else { &self.text[..text.len() + framing] },
            self.is_headless,
        ))
    }
}

/// Cuts a text into lines without knowing its format. Each object of a JSON list is one too, and so is what follows the list.
#[derive(Default)]
struct Cutter {
    line: Line,
    is_in_list: bool,
    /// A line was too long to be kept whole.
    has_overflowed: bool,
}

impl Cutter {
    /// Gives each line, and whether it is surely whole. Zeros may be a hole that is yet to be filled.
    fn add(&mut self, text: &[u8], mut give: impl FnMut(&Line, bool)) {
        let is_border = |it: &u8| matches!(it, b'\n' | b'\r' | b'{' | b']' | 0);
        for piece in text.split_inclusive(is_border) {
            let border = piece.last().copied().filter(is_border);
            let piece = &piece[..piece.len() - usize::from(border.is_some())];
            self.keep(piece);
            if let Some(last) = piece.trim_ascii_end().last() {
                self.is_in_list = b"[,".contains(last);
            }
            let Some(border) = border else { return };
            let ends_line = match border {
                b'{' => self.is_in_list,
                b']' => self.line.text.trim_ascii_end().ends_with(b"}"),
                _ => true,
            };
            if ends_line {
                give(&self.line, !self.line.is_headless && border != 0);
                self.line.text.clear();
                self.line.is_headless = border == 0;
            }
            self.is_in_list = false;
            if matches!(border, b'{' | b']') {
                self.keep(&[border]);
            }
        }
    }

    fn keep(&mut self, piece: &[u8]) {
        let line = &mut self.line.text;
        let piece = if line.is_empty() { piece.trim_ascii_start() } else { piece };
        self.has_overflowed |= line.len() + piece.len() > LINE_BYTES;
        line.extend_from_slice(&piece[..piece.len().min(LINE_BYTES - line.len())]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_in(text: &str, from: usize, others: &[&str]) -> bool {
        let glimpse = Glimpse::of(&mut &text.as_bytes()[from.saturating_sub(1)..], from as u64).unwrap();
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
            ("a\nb\0\0c\nd\n", "a\nb\nd\n"),
            ("a\nb\0\0c\nd\n", "a\nc\nd\n"),
            (&many, &fewer),
            (&lines(0..90_000), &(lines(0..89_999) + &lines(0..9))),
            (&lines(0..90_000), &(lines(0..30_000) + &lines(50_000..200_000))),
        ] {
            assert!(!is_in(text, 0, &[other]), "{:?}", &text[..text.len().min(30)]);
        }
    }

    #[test]
    fn a_text_whose_lines_cannot_all_be_noted_is_found_by_none() {
        for text in [lines(0..2_000).replace('\n', "\0"), "x".repeat(LINE_BYTES + 1) + "\n"] {
            assert!(!is_in(&text, 0, &[&text]));
        }
    }

    #[test]
    fn a_note_of_format_five_is_proof_only_if_it_cannot_have_been_sampled() {
        let stored = r#"{"samples":[1],"lengths":1,"open":null,"lines":1,"from":9,"is_partial":false,"may_be_torn":true}"#;
        let covers = |stored: &str, size| {
            let glimpse: Glimpse = serde_json::from_str(stored).unwrap();
            glimpse.covers(&FileVersion::new("tag", size, Default::default()))
        };
        assert!(covers(stored, 65_000) && !covers(stored, 66_000));
        assert!(!covers(&stored.replace("false", "true"), 100));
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
    fn no_line_of_a_long_text_is_passed_over() {
        let text = lines(0..2_000_000);
        assert!(!is_in(&text, 0, &[&text.replace("line 240000\n", "another\n")]));
    }

    #[test]
    fn a_long_text_is_found_in_a_longer_one() {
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

    /// Rules see such keys, and nothing tells a count from a user's name.
    #[test]
    fn a_key_before_a_list_is_owed_like_a_line() {
        for (key, next) in [(r#""count":1"#, r#""count":2"#), (r#""user":"ann""#, r#""user":"bob""#)] {
            let export = |key, records| format!(r#"{{{key},"all":[{records}]}}"#);
            let is_in_next =
                |next| is_in(&export(key, r#"{"n":1}"#), 0, &[&export(next, r#"{"n":1},{"n":2}"#)]);
            assert!(is_in_next(key) && !is_in_next(next), "{key}");
        }
    }

    #[test]
    fn a_log_that_is_split_or_sorted_is_found_only_if_it_has_at_most_72_lines() {
        for (count, is_found) in [(72, true), (1_000, false)] {
            let (text, sorted) =
                (lines(0..count), (0..count).map(|it| lines(it * 7 % count..it * 7 % count + 1)));
            assert_eq!(is_in(&text, 0, &[&lines(0..count / 2), &lines(count / 2..count)]), is_found);
            assert_eq!(is_in(&text, 0, &[&String::from_iter(sorted)]), is_found);
        }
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
