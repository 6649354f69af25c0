//! Programs that write, rotate, copy and rewrite a log, as policy with no I/O.
//!
//! Each line has a serial number that is in no file, so the judge can tell two events with one text from one event
//! that it meets twice. The indexer cannot.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::Serialize;
use spoor_model::Timestamp;

const LIVE: &str = "web/app.log";
/// 2026-03-01, at ten.
const FIRST_SECOND: i64 = 1_772_359_200;
const OPERATIONS_PER_HISTORY: usize = 4;
const LINES_PER_PART: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Line {
    pub serial: u32,
    pub second: Option<i64>,
    pub words: String,
}

impl Line {
    pub fn time(&self) -> Option<Timestamp> {
        self.second.map(Timestamp::from_seconds)
    }

    pub fn text(&self) -> String {
        self.time().map_or_else(|| self.words.clone(), |time| format!("{time} {}", self.words))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct File {
    /// Higher in a younger file. In a bucket it stands for the upload.
    pub inode: u32,
    pub lines: Vec<Line>,
    /// The positions of the lines that a download has left room for, and not written yet.
    pub holes: Vec<usize>,
    /// A line of which only the start is written.
    #[serde(skip)]
    pub torn: Option<Line>,
    /// Its compressor has not written the end.
    #[serde(skip)]
    pub is_unfinished: bool,
}

impl File {
    pub fn written(&self) -> impl Iterator<Item = &Line> {
        self.lines.iter().enumerate().filter(|(at, _)| !self.holes.contains(at)).map(|(_, line)| line)
    }
}

/// By key.
pub type Files = BTreeMap<String, File>;

/// A moment at which the indexer may look.
pub struct Step {
    pub files: Files,
    /// The operation that has just ended, or `None` in the middle of one.
    pub ends: Option<Operation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Kind {
    /// Distinct lines with times.
    Dated,
    /// Three texts, three lines a second.
    Equal,
    /// The same, and a tenth of the lines are a second late.
    Late,
    /// Distinct lines with no times.
    Undated,
    /// Three texts and no times.
    Bare,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    Append,
    /// A line is begun before a rename and ended after it.
    HalfWrite,
    Rename,
    CopyTruncate,
    Compress,
    /// As logrotate's `dateext`, logback or Zeek do it.
    Roll,
    /// Another host's log is perhaps rotated, and its files are then copied in any order.
    Mirror,
    /// The same, but they are overwritten in place.
    HalfMirror,
    /// A longer version comes in parts under a temporary name, and may be given up and sent again.
    Download,
    /// Either end goes, and the start may be archived first.
    Trim,
    Slide,
    Restore,
    Correct,
    Redact,
    NextLog,
    /// Another log begins with the same words, goes its own way, and may be deleted.
    StartAlike,
    /// Two files that are written once have the same bytes.
    Twins,
}

pub struct Writer {
    random: SmallRng,
    kind: Kind,
    is_bucket: bool,
    files: Files,
    /// The last serial number, inode or number in a name.
    number: u32,
    now: i64,
    day: u32,
    backups: Vec<Vec<Line>>,
    /// The generations of the log that is mirrored, newest first.
    origin: Vec<Vec<Line>>,
    steps: Vec<Step>,
}

impl Writer {
    pub fn history(random: SmallRng, kind: Kind, is_bucket: bool, operations: &[Operation]) -> Vec<Step> {
        let mut writer = Self {
            random,
            kind,
            is_bucket,
            files: Files::new(),
            number: 0,
            now: FIRST_SECOND,
            day: 20_260_300,
            backups: Vec::new(),
            origin: vec![Vec::new()],
            steps: Vec::new(),
        };
        for _ in 0..OPERATIONS_PER_HISTORY {
            writer.append(LIVE);
            let operation = *operations.choose(&mut writer.random).unwrap();
            writer.perform(operation);
            writer.steps.push(Step { files: writer.files.clone(), ends: Some(operation) });
        }
        writer.steps
    }

    fn perform(&mut self, operation: Operation) {
        match operation {
            Operation::Append => self.append(LIVE),
            Operation::HalfWrite => self.half_write(),
            Operation::Rename => self.rename(),
            Operation::CopyTruncate => self.copy_truncate(),
            Operation::Compress => self.compress(),
            Operation::Roll => self.roll(),
            Operation::Mirror => self.mirror(Self::put_whole),
            Operation::HalfMirror => self.mirror(Self::write),
            Operation::Download => self.download(),
            Operation::Trim => self.trim(),
            Operation::Slide => self.slide(),
            Operation::Restore => self.restore(),
            Operation::Correct => self.correct(),
            Operation::Redact => self.redact(),
            Operation::NextLog => self.next_log(),
            Operation::StartAlike => self.start_alike(),
            Operation::Twins => self.twins(),
        }
    }

    fn step(&mut self) {
        self.steps.push(Step { files: self.files.clone(), ends: None });
    }

    fn next_number(&mut self) -> u32 {
        self.number += 1;
        self.number
    }

    fn next_day(&mut self) -> u32 {
        self.day += 1;
        self.day
    }

    fn line(&mut self) -> Line {
        let (serial, kind) = (self.next_number(), self.kind);
        let words = ["evil one", "evil two", "fine"][self.random.random_range(0..3)];
        let is_busy = matches!(kind, Kind::Equal | Kind::Late);
        self.now += i64::from(self.random.random_bool(if is_busy { 0.3 } else { 0.9 }));
        let second = self.now - i64::from(kind == Kind::Late && self.random.random_bool(0.1));
        let is_distinct = matches!(kind, Kind::Dated | Kind::Undated);
        Line {
            serial,
            second: (!matches!(kind, Kind::Undated | Kind::Bare)).then_some(second),
            words: if is_distinct { format!("{words} {serial}") } else { words.into() },
        }
    }

    fn lines_between(&mut self, least: usize, most: usize) -> Vec<Line> {
        (0..self.random.random_range(least..=most)).map(|_| self.line()).collect()
    }

    fn lines(&mut self) -> Vec<Line> {
        self.lines_between(2, 5)
    }

    /// Other events with the same text.
    fn again(&mut self, lines: &[Line]) -> Vec<Line> {
        lines.iter().map(|line| Line { serial: self.next_number(), ..line.clone() }).collect()
    }

    fn text(&self, key: &str) -> Vec<Line> {
        self.files.get(key).map_or_else(Vec::new, |file| file.written().cloned().collect())
    }

    fn file(&mut self, key: &str) -> &mut File {
        if !self.files.contains_key(key) {
            self.put(key, Vec::new());
        }
        self.files.get_mut(key).unwrap()
    }

    fn put(&mut self, key: &str, lines: Vec<Line>) {
        let inode = self.next_number();
        self.files.insert(key.into(), File { inode, lines, ..File::default() });
    }

    fn put_whole(&mut self, key: &str, lines: Vec<Line>) {
        self.put(key, lines);
        self.step();
    }

    /// In a directory the file is emptied and filled in place, so it can be seen half done.
    fn write(&mut self, key: &str, lines: Vec<Line>) {
        if self.is_bucket {
            return self.put_whole(key, lines);
        }
        let (inode, half) = (self.file(key).inode, self.random.random_range(0..=lines.len()));
        let torn = lines.get(half).filter(|_| self.random.random()).cloned();
        for (end, torn, is_unfinished) in [(0, None, true), (half, torn, true), (lines.len(), None, false)] {
            *self.file(key) =
                File { inode, lines: lines[..end].to_vec(), holes: vec![], torn, is_unfinished };
            self.step();
        }
    }

    fn replace(&mut self, lines: Vec<Line>) {
        if self.random.random() { self.write(LIVE, lines) } else { self.put_whole(LIVE, lines) }
    }

    fn move_file(&mut self, old: &str, new: &str) {
        if let Some(file) = self.files.remove(old) {
            self.files.insert(new.into(), file);
            self.step();
        }
    }

    fn delete(&mut self, key: &str) {
        self.files.remove(key);
        self.step();
    }

    fn shift(&mut self, ending: &str) {
        for number in [2, 1] {
            self.move_file(&format!("{LIVE}.{number}{ending}"), &format!("{LIVE}.{}{ending}", number + 1));
        }
    }

    fn append(&mut self, key: &str) {
        let lines = [self.text(key), self.lines()].concat();
        if self.is_bucket {
            self.put(key, lines);
        } else {
            self.file(key).lines = lines;
        }
        self.step();
    }

    fn half_write(&mut self) {
        let line = self.line();
        self.file(LIVE).torn = Some(line);
        self.rename();
        let file = self.file(&format!("{LIVE}.1"));
        file.lines.extend(file.torn.take());
        self.step();
    }

    fn rename(&mut self) {
        self.shift("");
        self.move_file(LIVE, &format!("{LIVE}.1"));
        self.put_whole(LIVE, Vec::new());
    }

    fn copy_truncate(&mut self) {
        self.shift("");
        self.write(&format!("{LIVE}.1"), self.text(LIVE));
        if self.random.random_bool(0.3) {
            self.append(LIVE);
        }
        self.file(LIVE).lines.clear();
        self.step();
    }

    fn compress(&mut self) {
        self.shift(".gz");
        self.close_and_pack(&format!("{LIVE}.1"), &format!("{LIVE}.1.gz"));
    }

    fn roll(&mut self) {
        let day = self.next_day();
        let (closed, packed) = match self.random.random_range(0..3) {
            0 => (format!("{LIVE}-{day}"), format!("{LIVE}-{day}.gz")),
            1 => (format!("web/app-{day}.log081726.tmp"), format!("web/app-{day}.log.gz")),
            _ => (format!("web/app-{day}.log"), format!("{day}/app.10:00:00-11:00:00.log.gz")),
        };
        self.close_and_pack(&closed, &packed);
    }

    fn close_and_pack(&mut self, closed: &str, packed: &str) {
        self.move_file(LIVE, closed);
        let lines = self.lines();
        self.put_whole(LIVE, lines);
        self.files.remove(packed);
        self.write(packed, self.text(closed));
        self.delete(closed);
    }

    fn mirror(&mut self, copy: fn(&mut Self, &str, Vec<Line>)) {
        self.origin[0] = [self.text(LIVE), self.lines_between(0, 3)].concat();
        for _ in 0..[0, 1, 1, 2][self.random.random_range(0..4)] {
            let lines = self.lines();
            self.origin.truncate(3);
            self.origin.insert(0, lines);
        }
        let mut ages = Vec::from_iter(0..self.origin.len());
        ages.shuffle(&mut self.random);
        for age in ages {
            let key = if age == 0 { LIVE.into() } else { format!("{LIVE}.{age}") };
            if self.text(&key) != self.origin[age] {
                copy(self, &key, self.origin[age].clone());
            }
        }
    }

    fn download(&mut self) {
        let lines = [self.text(LIVE), self.lines()].concat();
        let key = format!("{LIVE}.{:04}cA1b", self.next_number());
        let mut parts = Vec::from_iter(0..lines.len().div_ceil(LINES_PER_PART));
        if self.random.random() {
            parts.shuffle(&mut self.random);
        }
        for done in 1..=parts.len() {
            let (parts, file) = (&parts[..done], self.file(&key));
            let end = lines.len().min((parts.iter().max().unwrap() + 1) * LINES_PER_PART);
            file.lines = lines[..end].to_vec();
            file.holes = (0..end).filter(|at| !parts.contains(&(at / LINES_PER_PART))).collect();
            self.step();
        }
        if self.random.random_bool(0.2) {
            self.delete(&key);
            self.put_whole(&key, lines);
        }
        self.move_file(&key, LIVE);
    }

    fn trim(&mut self) {
        let text = self.text(LIVE);
        let start = self.random.random_range(0..=text.len() / 2);
        if self.random.random_bool(0.4) {
            let key = format!("{LIVE}-{}", self.next_day());
            self.write(&key, text[..start].to_vec());
        }
        let end = text.len() - usize::from(self.random.random_ratio(1, 3));
        self.replace(text[start..end].to_vec());
    }

    fn slide(&mut self) {
        let text = self.text(LIVE);
        let start = text.len().saturating_sub(self.random.random_range(3..=8));
        let lines = [&text[start..], &self.lines()].concat();
        self.replace(lines);
    }

    fn restore(&mut self) {
        self.backups.push(self.text(LIVE));
        let backup = self.backups.choose(&mut self.random).unwrap().clone();
        self.replace(backup);
    }

    fn correct(&mut self) {
        let mut text = self.text(LIVE);
        for at in rand::seq::index::sample(&mut self.random, text.len(), 2) {
            let serial = self.next_number();
            text[at] = Line {
                serial,
                second: text[at].second,
                words: format!("{} mended {serial}", text[at].words),
            };
        }
        self.replace(text);
    }

    fn redact(&mut self) {
        let mut text = self.text(LIVE);
        text.retain(|_| self.random.random_bool(0.8));
        self.replace(text);
    }

    fn next_log(&mut self) {
        let lines = self.lines();
        self.replace(lines);
    }

    fn start_alike(&mut self) {
        let (day, text) = (self.next_day(), self.text(LIVE));
        let key =
            if self.random.random() { format!("host{day}/app.log") } else { format!("web/worker{day}.log") };
        let start = self.again(&text[..text.len().min(3)]);
        self.put_whole(&key, start);
        self.append(&key);
        if self.random.random_bool(0.3) {
            self.delete(&key);
        }
    }

    fn twins(&mut self) {
        let first = self.lines();
        for lines in [self.again(&first), first] {
            let key = format!("day/flow-20260301{:03}.json.gz", self.next_number());
            self.put_whole(&key, lines);
        }
    }
}
