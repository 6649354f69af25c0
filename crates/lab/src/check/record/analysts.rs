//! The clients that search.

use std::collections::BTreeSet;

use futures::future::join_all;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Session, WITNESSES, event_time_ms};
use crate::check::history::{Around, Event, Question, SeenLine, Shape, Twin};
use crate::check::logs::{
    Content, EXPIRING, GROWING, KEPT, REWRITTEN, SOURCES, Term, USERS, VANISHING, skewed_address,
};
use crate::check::pause;
use crate::check::wide::{INDICATORS, QUERIES, draw_needle};

const MOST_PAGES: usize = 8;

/// One of a few hunts that come again and again while their files grow, change, vanish and are merged,
/// which is when a remembered answer would go stale.
pub fn standing_hunt(random: &mut SmallRng) -> Question {
    let sources =
        [(None, 128), (Some(GROWING), 8), (Some(REWRITTEN), 8), (Some(VANISHING), 8), (Some(KEPT), 8)];
    let (source, busiest) = sources[random.random_range(0..sources.len())];
    let address = Term::Address(busiest << (2 * random.random_range(0..3)));
    Question { source: source.map(Into::into), ..Question::new(Shape::Lines, address) }
}

impl Session {
    pub(super) fn draw_question(&self, random: &mut SmallRng) -> Question {
        let batch = self.producers.lock().batches.choose(random).copied().unwrap_or_default();
        let now_ms = event_time_ms(self.recorder.now());
        // On the lines' own grid, so that bounds often fall exactly on a line.
        let mut recent = |span: i64| {
            let from = now_ms - random.random_range(0..3_600) * 500;
            Some((from, from + span))
        };
        let (minutes, hour) = (recent(300_000), recent(3_600_000));
        let mut address = |from_bit| Term::Address(skewed_address(random, from_bit));
        let (any, busy, rare) = (address(0), address(2), address(6));
        let mut question = match random.random_range(0..100) {
            0..35 => Question::new(Shape::Lines, rare),
            35..43 => Question::new(Shape::Lines, Term::Batch(batch)),
            43..48 => Question::new(Shape::Lines, Term::User(random.random_range(0..USERS))),
            48..51 => Question { range_ms: hour, ..Question::new(Shape::Lines, Term::InsideBatch(batch)) },
            51..56 => Question { range_ms: minutes, ..Question::new(Shape::Lines, any) },
            56..62 => {
                Question { limit: Some(random.random_range(1..30)), ..Question::new(Shape::Lines, busy) }
            }
            62..68 => Question {
                limit: Some(random.random_range(20..200)),
                range_ms: minutes,
                ..Question::new(Shape::Lines, Term::Everything)
            },
            68..78 => Question::new(Shape::Count, any),
            78..82 => Question { range_ms: hour, ..Question::new(Shape::Count, any) },
            82..88 => Question { range_ms: hour, ..Question::new(Shape::CountByFile, busy) },
            88..94 => Question { range_ms: hour, ..Question::new(Shape::CountByFile, Term::Everything) },
            _ => {
                let first = skewed_address(random, 0).min(60_000);
                let terms = (first..first + 20).map(Term::Address).chain([Term::Batch(batch)]).collect();
                Question { terms, ..Question::new(Shape::Sweep, any) }
            }
        };
        if random.random_ratio(1, 3) {
            question.source = SOURCES.choose(random).map(|source| source.to_string());
        }
        // These logs are small, and would otherwise seldom be spread over several workers.
        if question.shape != Shape::Sweep && random.random_ratio(1, 3) {
            question.workers = Some(random.random_range(2..12));
        }
        question
    }

    /// Mostly for a line of a large file, and often for one at either end of it.
    fn draw_needle(&self, random: &mut SmallRng) -> (u32, i64) {
        let content = self.producers.lock().large.choose(random).copied();
        let Some(content) = content.filter(|_| random.random_ratio(9, 10)) else {
            return (draw_needle(random), event_time_ms(self.recorder.now()));
        };
        let line = content.line(match random.random_range(0..20) {
            0 => 0,
            1 => content.records - 1,
            _ => random.random_range(0..content.records),
        });
        (line.needle.expect("every line of a large file has one"), line.time_ms)
    }

    pub(super) fn draw_needle_question(&self, random: &mut SmallRng) -> Question {
        let (needle, time_ms) = self.draw_needle(random);
        let spellings: &[_] = if random.random() { &INDICATORS } else { &QUERIES };
        let term = Term::Needle(needle, spellings[random.random_range(0..spellings.len())]);
        let mut question = Question::new(Shape::Lines, term);
        match random.random_range(0..20) {
            0..2 => question.shape = Shape::Count,
            2..4 => question.shape = Shape::CountByFile,
            4..6 => question.limit = Some(random.random_range(1..4)),
            6 => {
                let needles: BTreeSet<_> = (0..200).map(|_| self.draw_needle(random).0).collect();
                let spelt = needles.into_iter().zip(INDICATORS.into_iter().cycle());
                question.terms = spelt.map(|(needle, spelling)| Term::Needle(needle, spelling)).collect();
                question.shape = Shape::Sweep;
            }
            7..9 => question.shape = Shape::Sightings,
            9..11 => question.shape = Shape::Histogram,
            _ => {}
        }
        // The needle's own lines are few. A busy address has some in most blocks.
        if matches!(question.shape, Shape::Sightings | Shape::Histogram) && random.random_ratio(1, 3) {
            question.terms = vec![Term::Address(skewed_address(random, 3))];
        }
        // A bound at or near the line falls inside its block.
        if random.random_ratio(1, 4) {
            let mut distance = || [0, 500, 60_000, 3_600_000][random.random_range(0..4)];
            question.range_ms = Some((time_ms - distance(), time_ms + 1 + distance()));
        }
        question
    }

    /// Asks one node for the same with routers and without.
    pub(super) async fn ask_twins(&self, node: usize, mut random: SmallRng) {
        let mut question = if random.random() {
            self.draw_question(&mut random)
        } else {
            self.draw_needle_question(&mut random)
        };
        // A source that has no gaps lets the two be compared, and the whole index has the most routers.
        if random.random_ratio(1, 3) {
            question.source = Some(SOURCES[0].into());
        }
        let pair = random.random();
        let ask = |routing| {
            let twin = Some(Twin { pair, routing });
            self.ask(node, Question { twin, ..question.clone() }, super::fork(&mut random))
        };
        let explain = async {
            let start = self.recorder.now();
            if let Some((lookups, segments)) = self.api.explain(node, &question).await {
                self.recorder.record(start, Event::Explained { lookups, segments });
            }
        };
        tokio::join!(join_all([true, false].map(ask)), explain);
    }

    pub(super) async fn ask_detached(&self, mut random: SmallRng) {
        let question = self.draw_question(&mut random);
        // A job leaves out lines that are about to expire, which the judge would take for a gap without a cause.
        let source = SOURCES.into_iter().filter(|it| *it != EXPIRING).choose(&mut random).map(Into::into);
        if question.shape != Shape::Sweep {
            self.ask(self.any_node(&mut random), Question { detached: true, source, ..question }, random)
                .await;
        }
    }

    /// Now and then it opens a hit, on another node.
    pub(super) async fn follow_needle(&self, mut random: SmallRng) {
        let (node, question) = (self.any_node(&mut random), self.draw_needle_question(&mut random));
        let hits = self.ask(node, question, super::fork(&mut random)).await;
        let is_opened = random.random_ratio(1, 4);
        // The versions of a kept file have the same numbers and times, so a call cannot say which it means.
        let can_be_opened = |hit: &&SeenLine| ![EXPIRING, KEPT].contains(&hit.source.as_str());
        let Some(hit) = hits.choose(&mut random).filter(|hit| is_opened && can_be_opened(hit)) else {
            return;
        };
        let time_ms = (hit.source != REWRITTEN && random.random()).then_some(hit.time_ms);
        let reach = [0, 3, 100, 1_000][random.random_range(0..4)];
        let question = Question {
            source: Some(hit.source.clone()),
            around: Some(Around { file: hit.file.clone(), record: hit.record, time_ms, reach }),
            ..Question::new(Shape::Lines, Term::Everything)
        };
        self.ask(self.any_node(&mut random), question, random).await;
    }

    /// More than a node will queue. It may refuse any of them, but what it answers must be right.
    pub(super) async fn stampede(&self, mut random: SmallRng) {
        let node = self.any_node(&mut random);
        let ask = |_| self.ask(node, self.draw_question(&mut random), super::fork(&mut random));
        join_all((0..self.args.stampede).map(ask)).await;
    }

    /// Follows cursors, from node to node and at leisure. Gives the lines.
    pub(super) async fn ask(
        &self,
        mut node: usize,
        question: Question,
        mut random: SmallRng,
    ) -> Vec<SeenLine> {
        let start = self.recorder.now();
        let mut pages = vec![self.api.page(node, &question, None, &self.recorder).await];
        while let Some(cursor) = pages.last().and_then(|page| page.summary.as_ref()?.cursor.clone())
            && pages.len() < MOST_PAGES
        {
            let leisure = (f64::from(self.args.retired_grace) / 3.0).min(self.args.seconds / 10.0);
            pause(random.random_range(0.0..leisure), &self.load_ended).await;
            node = self.any_node(&mut random);
            pages.push(self.api.page(node, &question, Some(&cursor), &self.recorder).await);
        }
        let lines = pages.iter().flat_map(|page| page.lines.clone()).collect();
        self.recorder.record(start, Event::Asked { question, pages });
        lines
    }

    /// Hunts for a new file until one node has it, then asks every node at once: a stale snapshot shows
    /// only in that moment. The hunts that come too early bound the true lag from below.
    pub(super) async fn chase(&self, content: Content, mut random: SmallRng) {
        let hunt = |node, random: &mut SmallRng| {
            self.ask(node, Question::new(Shape::Lines, Term::Batch(content.batch)), super::fork(random))
        };
        for attempt in 0..20 {
            if !pause(0.2 * 1.25f64.powi(attempt), &self.load_ended).await {
                return;
            }
            if hunt(self.any_node(&mut random), &mut random).await.len() >= content.records as usize {
                let nodes = (0..self.api.nodes()).sample(&mut random, WITNESSES);
                join_all(nodes.into_iter().map(|node| hunt(node, &mut random))).await;
                return;
            }
        }
    }
}
