//! What a seed stands for: a scene, a kind of line, and which files are read at each step.

use std::collections::BTreeSet;
use std::fmt;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use crate::writer::Operation::{self, *};
use crate::writer::{Files, Kind, Line, Writer};

/// How long a file must be still before half a record, a hole or a copy is believed.
const PATIENCE_SECONDS: u64 = 30;
const KINDS: [Kind; 5] = [Kind::Dated, Kind::Equal, Kind::Late, Kind::Undated, Kind::Bare];
const ROTATIONS: [Operation; 6] = [Append, HalfWrite, Rename, CopyTruncate, Compress, Roll];
const TRANSFERS: [Operation; 3] = [Mirror, HalfMirror, Download];
const REWRITES: [Operation; 6] = [Trim, Slide, Restore, Correct, Redact, NextLog];

#[derive(Clone, Debug, Serialize)]
pub struct Scene {
    pub name: String,
    pub is_bucket: bool,
    /// Writers may stand still for longer than the patience in the middle of an operation.
    has_stalls: bool,
    #[serde(skip)]
    operations: Vec<Operation>,
}

impl Scene {
    fn all() -> Vec<Self> {
        let local = [&ROTATIONS[..], &TRANSFERS, &REWRITES, &[StartAlike, Twins]].concat();
        let uploaded = [&[Append, Mirror][..], &REWRITES, &[Twins]].concat();
        let of = |prefix: &'static str| {
            move |operation: &Operation| Self {
                name: format!("{prefix}{operation:?}"),
                is_bucket: prefix == "uploaded ",
                has_stalls: prefix == "stalled ",
                operations: vec![*operation],
            }
        };
        let mixed = Self {
            name: "mixed".into(),
            is_bucket: false,
            has_stalls: false,
            operations: local.iter().copied().filter(|it| !matches!(it, Mirror | HalfMirror)).collect(),
        };
        let stalled = ROTATIONS.iter().chain(&TRANSFERS).map(of("stalled "));
        let steady = local.iter().map(of("")).chain([mixed]).chain(uploaded.iter().map(of("uploaded ")));
        steady.chain(stalled).collect()
    }
}

/// The indexer reads some files, one at a time, while nothing changes.
#[derive(Serialize)]
pub struct Look {
    pub second: u64,
    pub files: Files,
    /// With those that have gone since they were last read.
    pub keys: Vec<String>,
    pub reads_all: bool,
    /// Everything has been still for the patience.
    pub is_late: bool,
}

#[derive(Serialize)]
pub struct History {
    pub seed: u64,
    pub scene: Scene,
    pub kind: Kind,
    pub looks: Vec<Look>,
}

impl History {
    /// Consecutive seeds go through every scene with every kind of line.
    pub fn of(seed: u64) -> Self {
        Self::among(&Scene::all(), seed)
    }

    /// In a bucket, where a log mostly grows, and one other thing happens to it.
    pub fn of_growth(seed: u64) -> Self {
        let scene = |other: &Operation| Scene {
            name: format!("appended {other:?}"),
            is_bucket: true,
            has_stalls: false,
            operations: vec![Append, Append, Append, *other],
        };
        Self::among(&Vec::from_iter([Append, Mirror, Twins].iter().chain(&REWRITES).map(scene)), seed)
    }

    fn among(scenes: &[Scene], seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let scene = scenes[seed as usize % scenes.len()].clone();
        let kind = KINDS[seed as usize / scenes.len() % KINDS.len()];
        let steps =
            Writer::history(SmallRng::from_rng(&mut random), kind, scene.is_bucket, &scene.operations);
        let attention = [0.2, 0.5, 1.0][random.random_range(0..3)];
        let (mut looks, mut known, mut second, last) = (Vec::new(), BTreeSet::new(), 0, steps.len() - 1);
        for (at, mut step) in steps.into_iter().enumerate() {
            if scene.has_stalls {
                // Half a line that stands still is a record, and has no serial number.
                step.files.values_mut().for_each(|file| file.torn = None);
            }
            let stillness = match step.ends {
                _ if at == last => 1.0,
                Some(_) => 0.5,
                None if scene.has_stalls => 0.1,
                None => 0.0,
            };
            let rounds: &[(u64, f64)] = match random.random_bool(stillness) {
                true => &[(1, 1.0), (0, 1.0), (PATIENCE_SECONDS, 1.0)],
                false => &[(1, attention)],
            };
            for &(pause, attention) in rounds {
                second += pause;
                known.extend(step.files.keys().filter(|key| !key.ends_with(".tmp")).cloned());
                let mut keys =
                    Vec::from_iter(known.iter().filter(|_| random.random_bool(attention)).cloned());
                keys.shuffle(&mut random);
                known.retain(|key| step.files.contains_key(key) || !keys.contains(key));
                let (reads_all, is_late) = (attention == 1.0, pause == PATIENCE_SECONDS);
                looks.push(Look { second, files: step.files.clone(), keys, reads_all, is_late });
            }
        }
        Self { seed, scene, kind, looks }
    }

    pub fn has_distinct_dated_lines(&self) -> bool {
        self.kind == Kind::Dated
    }

    /// Whether the files always say which line is which. In the other histories, some lines may be told neither way.
    pub fn is_decidable(&self) -> bool {
        let is_clear = |it| ROTATIONS.contains(it) || TRANSFERS.contains(it) || matches!(it, NextLog | Twins);
        self.has_distinct_dated_lines()
            && !self.scene.has_stalls
            && self.scene.operations.iter().all(is_clear)
    }

    /// The index has no copy of what a key's first overwrite takes away in a bucket, nor always of a compressed
    /// generation, of which the fourth deletes the first.
    pub fn may_leave_gap(&self) -> bool {
        let loses =
            |it: &Operation| *it == Compress || (self.scene.is_bucket && !matches!(it, Append | Twins));
        self.scene.operations.iter().any(loses)
    }
}

/// A line for each look, and under it the files that have changed. Events are given by their serial numbers.
impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut before, mut lines) = (&Files::new(), BTreeSet::new());
        for (at, look) in self.looks.iter().enumerate() {
            for key in before.keys().filter(|key| !look.files.contains_key(*key)) {
                writeln!(f, "      {key} is gone")?;
            }
            for (key, file) in look.files.iter().filter(|(key, file)| before.get(*key) != Some(file)) {
                let name = |(at, line): (usize, &Line)| match file.holes.contains(&at) {
                    true => "hole".into(),
                    false => line.serial.to_string(),
                };
                let torn = file.torn.iter().map(|line| format!("half of {}", line.serial));
                let serials = Vec::from_iter(file.lines.iter().enumerate().map(name).chain(torn));
                writeln!(f, "      {key} (inode {}) = {}", file.inode, serials.join(" "))?;
                lines.extend(&file.lines);
            }
            if !look.keys.is_empty() {
                writeln!(f, "  look {at}, at {} s, reads {}", look.second, look.keys.join(", "))?;
            }
            before = &look.files;
        }
        lines.iter().try_for_each(|line| writeln!(f, "  {} is `{}`", line.serial, line.text()))
    }
}
