//! A seeded model of one log that is written, rotated, linked and moved at random while nodes come and go.
//!
//! Lines have only three texts, so the product cannot tell them apart by those. The model can, by a serial number.
//! `SPOOR_ROTATION_SEEDS=1000..2000` runs other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::ops::Bound::Unbounded;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use spoor_catalog::FileEntry;
use spoor_model::Timestamp;

use crate::cluster::{Cluster, gzip};
use crate::shown::shown;

const SEEDS_IN_CI: Range<u64> = 0..8;
const SEEDS_AT_ONCE: usize = 24;
const STEPS: usize = 24;
const LIVE: &str = "app.log";
const LINK: &str = "current";
/// The last matches no rule, though its beginning does.
const TEXTS: [&str; 3] = ["evil one", "evil two", "evilish"];
const TICK: Duration = Duration::from_millis(12);

type Serial = usize;

/// Files are dated by a coarse clock, which a busy machine lets stand still. Logs are not rotated twice within its tick.
async fn tick() {
    let now = || tempfile::tempfile().unwrap().metadata().unwrap().modified().unwrap();
    let before = now();
    loop {
        tokio::time::sleep(TICK).await;
        if now() >= before + TICK / 3 {
            return;
        }
    }
}

struct Model {
    cluster: Cluster,
    folder: tempfile::TempDir,
    random: SmallRng,
    is_dated: bool,
    /// Where rotated files go.
    old_folder: &'static str,
    has_dates_in_names: bool,
    seconds: i64,
    /// By serial.
    lines: Vec<String>,
    files: BTreeMap<String, Vec<Serial>>,
    /// The rotated ones, newest first, without `.gz`.
    rotated: Vec<String>,
    /// How many lines were there when all was last indexed.
    saved: usize,
    story: Vec<String>,
}

impl Model {
    async fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut model = Self {
            cluster: Cluster::of(0).await,
            folder: tempfile::tempdir().unwrap(),
            is_dated: random.random_ratio(2, 3),
            old_folder: ["", "old/"][random.random_range(0..2)],
            has_dates_in_names: random.random(),
            random,
            seconds: 1_780_000_000,
            lines: Vec::new(),
            files: BTreeMap::new(),
            rotated: Vec::new(),
            saved: 0,
            story: vec![format!("seed {seed}")],
        };
        model.story.push(format!("dated: {}", model.is_dated));
        fs::create_dir(model.path("old")).unwrap();
        fs::create_dir(model.path("done")).unwrap();
        model.create();
        model.start_node().await;
        model.cluster.add_rule("evil").await;
        let url = model.folder.path().to_str().unwrap();
        model.cluster.node().indexer.add_source("logs", url, Default::default()).await.unwrap();
        model
    }

    async fn start_node(&mut self) {
        self.cluster.add_node(|config| config.writer_patience = Duration::from_hours(1)).await;
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn create(&mut self) {
        fs::write(self.path(LIVE), "").unwrap();
        self.files.insert(LIVE.into(), Vec::new());
    }

    fn rename(&mut self, from: &str, to: &str) {
        fs::rename(self.path(from), self.path(to)).unwrap();
        let serials = self.files.remove(from).unwrap();
        self.files.insert(to.into(), serials);
    }

    /// Lets the indexer see the folder as it is, or not: any timing must do.
    async fn pause(&mut self) {
        match self.random.random_range(0..4) {
            0 => {
                let glance = self.cluster.node().indexer.settle();
                let _ = tokio::time::timeout(Duration::from_millis(self.random.random_range(1..900)), glance)
                    .await;
                self.story.push("(pause)".into());
                self.check_meanwhile().await;
            }
            _ => tick().await,
        }
    }

    async fn append(&mut self, name: &str) {
        let mut file = fs::File::options().append(true).open(self.path(name)).unwrap();
        for _ in 0..self.random.random_range(1..4) {
            self.seconds += i64::from(self.random.random_ratio(1, 3));
            let time =
                if self.is_dated { format!("{} ", Timestamp::from_seconds(self.seconds)) } else { "".into() };
            let line = time + TEXTS[self.random.random_range(0..TEXTS.len())];
            self.story.push(format!("append to {name}: {line}"));
            let half = line.find("evil").unwrap() + "evil".len();
            let (start, rest) = line.split_at(if self.random.random_ratio(1, 3) { half } else { 0 });
            if !start.is_empty() {
                file.write_all(start.as_bytes()).unwrap();
                self.pause().await;
            }
            file.write_all(format!("{rest}\n").as_bytes()).unwrap();
            self.files.get_mut(name).unwrap().push(self.lines.len());
            self.lines.push(line);
        }
    }

    fn present_name(&self, plain: &str) -> String {
        if self.files.contains_key(plain) { plain.into() } else { format!("{plain}.gz") }
    }

    /// Gives the name for the next rotated file, once numbered ones have made room.
    async fn make_room(&mut self) -> String {
        let folder = self.old_folder;
        if self.has_dates_in_names {
            self.rotated.insert(0, format!("{folder}{LIVE}-{}", 20_260_000 + self.story.len()));
            return self.rotated[0].clone();
        }
        for at in (0..self.rotated.len()).rev() {
            let (from, to) = (self.present_name(&self.rotated[at]), format!("{folder}{LIVE}.{}", at + 2));
            self.rename(&from, &if from.ends_with(".gz") { format!("{to}.gz") } else { to.clone() });
            self.rotated[at] = to;
        }
        self.pause().await;
        self.rotated.insert(0, format!("{folder}{LIVE}.1"));
        self.rotated[0].clone()
    }

    async fn rotate_by_renaming(&mut self) {
        let name = self.make_room().await;
        self.story.push(format!("rename to {name}"));
        self.rename(LIVE, &name);
        self.pause().await;
        if self.random.random_ratio(1, 3) {
            self.append(&name).await;
        }
        tick().await;
        self.create();
        if fs::remove_file(self.path(LINK)).is_ok() {
            self.link();
        }
    }

    async fn rotate_by_copying(&mut self) {
        let name = self.make_room().await;
        self.story.push(format!("copy to {name}"));
        self.write_in_two_parts(&name, &fs::read(self.path(LIVE)).unwrap()).await;
        self.files.insert(name, self.files[LIVE].clone());
        self.pause().await;
        self.story.push("truncate".into());
        self.create();
        // If the log then said just what it had said, nothing could show that it was ever truncated.
        match self.is_dated {
            true => self.seconds += 1,
            false => self.settle().await,
        }
    }

    async fn write_in_two_parts(&mut self, name: &str, bytes: &[u8]) {
        let (start, rest) = bytes.split_at(self.random.random_range(0..=bytes.len()));
        let mut file = fs::File::create(self.path(name)).unwrap();
        file.write_all(start).unwrap();
        self.pause().await;
        file.write_all(rest).unwrap();
    }

    async fn compress(&mut self) {
        let Some(name) = self.rotated.iter().rfind(|name| self.files.contains_key(*name)).cloned() else {
            return;
        };
        self.story.push(format!("compress {name}"));
        let (packed, modified) =
            (format!("{name}.gz"), fs::metadata(self.path(&name)).unwrap().modified().unwrap());
        self.write_in_two_parts(&packed, &gzip(&fs::read_to_string(self.path(&name)).unwrap())).await;
        fs::File::open(self.path(&packed)).unwrap().set_modified(modified).unwrap();
        self.pause().await;
        fs::remove_file(self.path(&name)).unwrap();
        let serials = self.files.remove(&name).unwrap();
        self.files.insert(packed, serials);
    }

    fn link(&mut self) {
        self.story.push("link".into());
        let _ = fs::hard_link(self.path(LIVE), self.path(LINK));
    }

    async fn move_away(&mut self) {
        // Without times, an inode or a name to go by, it could be another log that says the same.
        if !self.is_dated {
            self.settle().await;
        }
        let Some(name) = self.rotated.pop().map(|name| self.present_name(&name)) else { return };
        self.story.push(format!("move {name} away"));
        self.rename(&name, &format!("done/file{}", self.story.len()));
    }

    async fn restart(&mut self) {
        self.story.push("kill".into());
        self.cluster.kill(self.cluster.nodes.len() - 1);
        self.start_node().await;
    }

    fn count<'a>(texts: impl IntoIterator<Item = &'a String>) -> BTreeMap<&'a str, usize> {
        let mut counts = BTreeMap::new();
        texts.into_iter().for_each(|text| *counts.entry(text.as_str()).or_default() += 1);
        counts
    }

    async fn alerts(&self) -> Vec<String> {
        let listed = self.cluster.node().alerts.list(Default::default()).await.unwrap();
        let alerts: Vec<_> = listed.try_collect().await.unwrap();
        let ids = BTreeSet::from_iter(alerts.iter().map(|alert| &alert.id));
        assert!(
            ids.len() == alerts.len() && alerts.iter().all(|alert| !alert.historical),
            "{:#?}",
            self.story
        );
        alerts.into_iter().map(|alert| alert.raw.to_string()).collect()
    }

    /// A count needs no file, so it is complete at any moment.
    async fn check_meanwhile(&self) {
        let shown = shown(&self.cluster, self.folder.path()).await;
        let (count, written) = (shown.lines.len() + shown.unreadable, Self::count(&self.lines));
        assert!((self.saved..=self.lines.len()).contains(&count), "{shown:#?} {:#?}", self.story);
        for found in [shown.lines.into_iter().map(|line| line.1).collect(), self.alerts().await] {
            let is_written =
                |(text, count): (&str, usize)| written.get(text).is_some_and(|most| count <= *most);
            assert!(Self::count(&found).into_iter().all(is_written), "{found:#?} {:#?}", self.story);
        }
    }

    async fn settle(&mut self) {
        self.story.push("settle".into());
        self.cluster.settle().await;
        let mut serials = Vec::from_iter(self.files.values().flatten().copied());
        serials.sort_unstable();
        assert!(serials.into_iter().eq(0..self.lines.len()), "the model keeps each line in one file");
        let shown = shown(&self.cluster, self.folder.path()).await;
        let under_its_name = |(name, text): &(String, String)| {
            (if name == LINK { LIVE } else { name }.to_owned(), text.clone())
        };
        let mut found = Vec::from_iter(shown.lines.iter().map(under_its_name));
        let of_file = |(name, serials): (&String, &Vec<Serial>)| {
            Vec::from_iter(serials.iter().map(|&serial| (name.clone(), self.lines[serial].clone())))
        };
        let mut expected = Vec::from_iter(self.files.iter().flat_map(of_file));
        found.sort();
        expected.sort();
        let ledger = self.cluster.node().catalog.ledger();
        let source = ledger.snapshot().source_named("logs").unwrap().source.id;
        let describe = |it: FileEntry| {
            format!("{:?} at {}: {:?}, {:?}", it.file.key, it.seq, it.outcome, it.facts.duplicate_of)
        };
        let entries: Vec<_> =
            ledger.entries(source, (Unbounded, Unbounded)).map_ok(describe).try_collect().await.unwrap();
        assert_eq!(
            (found, shown.unreadable, shown.has_gap),
            (expected, 0, false),
            "{:#?} {entries:#?}",
            self.story
        );
        let matching = self.lines.iter().filter(|line| line.contains("evil "));
        assert_eq!(Self::count(&self.alerts().await), Self::count(matching), "{:#?}", self.story);
        self.saved = self.lines.len();
    }
}

async fn run(seed: u64) {
    let mut model = Model::new(seed).await;
    for _ in 0..STEPS {
        match model.random.random_range(0..20) {
            0..7 => model.append(LIVE).await,
            7..10 => model.rotate_by_renaming().await,
            10..12 => model.rotate_by_copying().await,
            12..14 => model.compress().await,
            14 => model.link(),
            15 => model.move_away().await,
            16 => model.restart().await,
            _ => model.settle().await,
        }
        model.pause().await;
    }
    model.settle().await;
    model.cluster.kill(model.cluster.nodes.len() - 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_line_is_shown_once_and_alerts_once_whatever_is_done_to_its_log() {
    let seeds = std::env::var("SPOOR_ROTATION_SEEDS").map_or(SEEDS_IN_CI, |range| {
        let (from, to) = range.split_once("..").expect("a range such as 1000..2000");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let runs = stream::iter(seeds).map(async |seed| tokio::spawn(run(seed)).await.is_err().then_some(seed));
    let failed: Vec<_> = runs.buffer_unordered(SEEDS_AT_ONCE).filter_map(std::future::ready).collect().await;
    assert_eq!(failed, [0u64; 0], "these seeds failed");
}
