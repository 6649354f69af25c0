//! Log files, their segments, and the plain scan that says what is right.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use futures::future::try_join_all;
use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use spoor_model::{
    BlockInfo, CopyPolicy, Environment, FileId, FileRef, FileVersion, ObjectKind, ReadSettings, Reading,
    SegmentMeta, SourceId, SystemClock, TimeRange, Timestamp,
};
use spoor_query::{Expr, Matcher};
use spoor_records::{Block, Parser, ReadOptions, Record, read_file};
use spoor_segment::{Builder, Candidate, MergeInput, MergePlan, Plan, Scope, SegmentReader, build_segment};
use spoor_store::{Reader, Store, object_path, put_immutable};

pub const START: Timestamp = Timestamp::from_seconds(1_772_000_000);

/// A file and the number of a block's first record.
pub type BlockName = (FileId, u64);

pub fn name_of(candidate: &Candidate) -> BlockName {
    (candidate.info.file.id, candidate.info.first_record)
}

/// A file and the number of a record.
pub type Line = (FileId, u64);

pub fn lines_of(Candidate { info, .. }: &Candidate) -> impl Iterator<Item = Line> + use<> {
    let file = info.file.id;
    (info.first_record..info.first_record + u64::from(info.records)).map(move |number| (file, number))
}

/// `SPOOR_TEST_SEEDS` asks for a longer run.
pub fn seeds(quick: u64) -> std::ops::Range<u64> {
    0..std::env::var("SPOOR_TEST_SEEDS").map_or(quick, |count| count.parse().unwrap())
}

pub struct LogFile {
    pub file: Arc<FileRef>,
    pub text: Vec<u8>,
    pub block_bytes: usize,
    pub reading: u16,
}

impl LogFile {
    pub fn new(random: &mut StdRng, source: u32, text: Vec<u8>, block_bytes: usize) -> Self {
        let id = FileId(random.random());
        let version = FileVersion::new(format!("{:x}", id.0), text.len() as u64, START);
        let file = FileRef { id, source: SourceId(source), key: format!("logs/{}", id.0), version };
        Self { file: Arc::new(file), text, block_bytes, reading: Reading::VERSION }
    }

    fn each_block(&self, mut visit: impl FnMut(&Block<'_>)) {
        // Copies give half of the files sidecars.
        let copy = if self.file.id.0.is_multiple_of(2) { CopyPolicy::Always } else { CopyPolicy::Auto };
        let settings = ReadSettings { copy, ..ReadSettings::default() };
        let options =
            ReadOptions { block_bytes: self.block_bytes, reading: self.reading, ..Default::default() };
        let sink = |block: &Block<'_>| {
            visit(block);
            ControlFlow::Continue(())
        };
        read_file(&self.text[..], self.file.clone(), &settings, options, sink).unwrap();
    }

    pub fn each_record(&self, mut visit: impl FnMut(BlockName, &Record<'_>)) {
        let mut parser = Parser::default();
        self.each_block(|block| {
            let name = (self.file.id, block.record(0).number);
            block.records().for_each(|raw| visit(name, &parser.parse(block, raw)));
        });
    }

    pub fn is_in(&self, scope: &Scope) -> bool {
        !scope.hidden.contains(&self.file.id)
            && scope.sources.as_ref().is_none_or(|sources| sources.contains(&self.file.source))
    }
}

/// For each filter, the matching lines in scope.
pub fn scan(files: &[LogFile], filters: &[Expr], scope: &Scope) -> Vec<BTreeSet<Line>> {
    let matchers: Vec<Matcher> = filters.iter().map(|filter| Matcher::new(filter).unwrap()).collect();
    let mut found = vec![BTreeSet::new(); filters.len()];
    for file in files.iter().filter(|file| file.is_in(scope)) {
        file.each_record(|_, record| {
            let line = (file.file.id, record.number());
            for (matcher, found) in matchers.iter().zip(&mut found) {
                found.extend((scope.time.contains(record.time()) && matcher.matches(record)).then_some(line));
            }
        });
    }
    found
}

pub struct Bucket {
    /// A block's text stands for them.
    pub keeps_prints: bool,
    /// Blocks claim to be so many times their size, which gives a small segment the groups of a large one.
    pub size_factor: u32,
    pub store: Store,
    pub reader: Reader,
    pub environment: Environment,
    builder: Builder,
}

impl Bucket {
    pub fn new(seed: u64) -> Self {
        let store: Store = Arc::new(InMemory::new());
        let environment = Environment::seeded(seed, Arc::new(SystemClock));
        Self {
            keeps_prints: false,
            size_factor: 1,
            reader: store.clone().into(),
            store,
            environment,
            builder: Builder::default(),
        }
    }

    pub async fn index(&mut self, files: &[LogFile]) -> SegmentMeta {
        let (mut parser, mut indexed) = (Parser::default(), Vec::new());
        for file in files {
            file.each_block(|block| {
                let mut time = TimeRange::EMPTY;
                self.builder.start_block(block);
                for raw in block.records() {
                    let record = parser.parse(block, raw);
                    time = time.hull(TimeRange::at(record.time()));
                    self.builder.add_record(&record);
                }
                let prints = if self.keeps_prints && !block.is_copied() { block.bytes() } else { &[] };
                let bytes = block.info(time).bytes.saturating_mul(self.size_factor);
                self.builder.end_block_with_prints(
                    BlockInfo { bytes, ..block.info(time) },
                    block.sidecar(),
                    prints,
                );
            });
            indexed.push(self.builder.take());
        }
        let built = build_segment(indexed, &self.environment, 1).unwrap();
        for (id, bytes) in built.objects {
            put_immutable(&self.store, &object_path(&id.key(ObjectKind::Segment)), bytes).await.unwrap();
        }
        built.meta
    }

    pub async fn try_merge(
        &self,
        segments: &[SegmentMeta],
        hidden: &[FileId],
        expired: &[(SourceId, Timestamp)],
        task_bytes: u64,
    ) -> Result<Option<SegmentMeta>, spoor_segment::SegmentError> {
        let inputs = segments.iter().map(|meta| MergeInput { meta: meta.clone(), hidden: hidden.to_vec() });
        let plan = MergePlan::new(&self.reader, inputs.collect(), expired, task_bytes, 2).await?;
        let plan: MergePlan = sent(&plan);
        let tasks = (0..plan.tasks()).map(|task| plan.run(task, &self.reader, &self.environment));
        Ok(plan.finish(try_join_all(tasks).await?.iter().map(sent).collect()))
    }

    pub async fn merge(&self, segments: &[SegmentMeta], hidden: &[FileId], task_bytes: u64) -> SegmentMeta {
        self.try_merge(segments, hidden, &[], task_bytes).await.unwrap().unwrap()
    }

    pub fn open(&self, meta: &SegmentMeta) -> SegmentReader {
        SegmentReader::new(self.reader.clone(), meta).unwrap()
    }

    pub async fn candidates(&self, meta: &SegmentMeta, filter: &Expr, scope: &Scope) -> Vec<Candidate> {
        let segment = self.open(meta);
        let blocks = segment.probe(&sent(&Plan::new(filter)), scope).await.unwrap();
        segment.blocks(&sent(&blocks), scope).await.unwrap()
    }
}

/// As another machine receives it.
pub fn sent<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
}

pub fn query(text: &str) -> Expr {
    spoor_query::parse(text).unwrap().filter
}

pub const FIELDS: [&str; 5] = ["a", "B", "n.x", "list", "port"];

/// The field `many` holds numbers a little above one of these: small, on both sides of small, and large.
pub const MANY_FROM: [u64; 3] = [1000, 16_234, 70_000];

/// Text made of every shape that the rules for terms tell apart, from few enough parts that near misses abound.
pub struct Texts(pub StdRng);

impl Texts {
    pub fn new(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed))
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).unwrap()
    }

    pub fn letters(&mut self, alphabet: &str, lengths: std::ops::Range<usize>) -> String {
        let alphabet: Vec<char> = alphabet.chars().collect();
        (0..self.0.random_range(lengths)).map(|_| self.pick(&alphabet)).collect()
    }

    pub fn address(&mut self) -> String {
        let [a, b] = [(); 2].map(|()| self.pick(&[0, 1, 10, 11, 200]));
        match self.0.random_range(0..7) {
            0 => format!("2001:DB8:0:0:0:{a}:0:{b}"),
            1 => format!("2001:db8:{a}::{b}"),
            2 => format!("::ffff:10.{a}.0.{b}"),
            3 => format!("{a}.{b}.0.1"),
            _ => format!("10.{a}.0.{b}"),
        }
    }

    pub fn number(&mut self) -> String {
        match self.0.random_range(0..8) {
            0 => self
                .pick(&["-0", "1e3", "+7", ".5", "007", "9007199254740993", "-1e300", "1e-300", "5."])
                .into(),
            1 => format!("-{}", self.0.random_range(0..50)),
            2 => format!("{}.{}", self.0.random_range(0..9), self.letters("059", 1..10)),
            3 => self.letters("019", 1..22),
            4 => self.0.random_range(0..9000).to_string(),
            _ => self.0.random_range(0..200).to_string(),
        }
    }

    fn token(&mut self) -> String {
        match self.0.random_range(0..15) {
            0 => self.letters("0123456789abcdefABC", 1..16),
            1 => self.letters("0aF7", 28..70),
            2 => self.letters("abcdefghkmqxzABCDEGHKQXZ0123", 4..70),
            3 => self.letters("bcdfghkqXZ", 6..14),
            4 => self.letters("äÄßẞσςΣжЖ語İıK٣ak1", 1..9),
            5 => self.letters("0123", 1..11) + self.pick(&["", "Z", "T12"]),
            6 => self.address(),
            7 => self.number(),
            8 => self.letters("登录가ー้ผa", 1..10),
            _ => self
                .pick(&["evil", "Temp", "com", "mimikatz", "a", "cafe", "web01", "PowerShell", "abc1"])
                .into(),
        }
    }

    /// Like a domain, and like many others.
    pub fn name(&mut self, joiners: &[&str]) -> String {
        let words = ["evil", "com", "a", "web01", "cafe", "ж", "7"];
        let mut name = self.pick(&words).to_owned();
        for _ in 0..self.0.random_range(1..5) {
            name = name + self.pick(joiners) + self.pick(&words);
        }
        name
    }

    pub fn text(&mut self) -> String {
        if self.0.random_ratio(1, 4) {
            return self.name(&[".", ".", "-"])
                + self.pick(&[".", "-", "_", "@", "..", "—"])
                + &self.name(&[".", "_"]);
        }
        let mut text = self.token();
        for _ in 0..self.0.random_range(0..7) {
            let between =
                [".", ".", ".", "-", "_", "@", "\\", "/", " ", ":", "", "\n", "\"", "—", "..", "\0"];
            text = text + self.pick(&between) + &self.token();
        }
        text
    }

    fn perhaps_encoded(&mut self, text: String) -> String {
        if self.0.random_ratio(1, 6) { self.pick(&spoor_loggen::ENCODINGS)(&text) } else { text }
    }

    /// JSON lines, CSV or plain text. Each value is also added to `values`.
    pub fn file(&mut self, source: u32, lines: usize, values: &mut Vec<String>) -> LogFile {
        let format = self.0.random_range(0..4);
        let mut text = if format == 0 { b"time,a,B,port\n".to_vec() } else { Vec::new() };
        let (mut time, unit) =
            (START.0 + self.0.random_range(0..100i64) * 1_000_000_000, self.pick(&[1, 1_000_000_000]));
        for _ in 0..lines {
            time += self.0.random_range(-1..4i64) * unit;
            let (time, a, b, number) = (Timestamp(time), self.text(), self.text(), self.number());
            values.extend([a.clone(), b.clone(), number.clone()]);
            let [a, b, number] = [a, b, number].map(|text| self.perhaps_encoded(text));
            // It uses up the block's allowance for long tokens, so that later ones give samples.
            let filler = if self.0.random_ratio(1, 60) { "0".repeat(66_000) + "q " } else { String::new() };
            let a = filler + &a;
            let least = self.pick(&MANY_FROM);
            let many: Vec<u64> = (0..self.pick(&[0, 0, 1, 40, 40, 300]))
                .map(|_| least + self.0.random_range(0..200))
                .collect();
            let line = match format {
                0 => format!("{time},\"{}\",\"{}\",{number}", a.replace('"', "\"\""), b.replace('"', "\"\"")),
                1 => format!("{time} {a} port={number} {b}").replace('\n', " "),
                _ => serde_json::json!({
                    "time": time,
                    "a": a,
                    "n": {"x": number},
                    "list": [b, self.0.random_range(0..99)],
                    "many": many,
                })
                .to_string()
                .replace('ä', "\\u00e4")
                .replace("mimi", "m\\u0069mi"),
            };
            // Enough of them make a file look binary.
            text.extend(line.replace('\0', "\t").bytes());
            if format == 1 && self.0.random_ratio(1, 9) {
                text.extend(b"\xc3evil\xff");
            }
            text.push(b'\n');
        }
        let block_bytes = self.pick(&[1, 1, 400, 8000]);
        LogFile::new(&mut self.0, source, text, block_bytes)
    }

    pub fn scope(&mut self, files: &[LogFile]) -> Scope {
        let mut scope = Scope::ALL;
        if self.0.random() {
            let from = START.0 + self.0.random_range(0..120i64) * 1_000_000_000 + self.0.random_range(0..30);
            scope.time =
                TimeRange { from: Timestamp(from), to: Timestamp(from + self.pick(&[9, 40_000_000_000])) };
        }
        if self.0.random_ratio(1, 3) {
            scope.sources = Some(vec![SourceId(0), SourceId(2)]);
        }
        if self.0.random_ratio(1, 3) {
            scope.hidden = files.iter().step_by(3).map(|file| file.file.id).collect();
        }
        scope
    }
}
