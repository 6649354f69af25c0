//! A hunt's wait under rules for hedging, from the store's latency alone. `rustc -O budgets.rs && ./budgets`

use std::cmp::Reverse;
use std::collections::BinaryHeap;

const MEDIAN: f64 = 27.0;

struct Random(u64);

impl Random {
    fn uniform(&mut self) -> f64 {
        self.0 ^= self.0 << 13;
        self.0 ^= self.0 >> 7;
        self.0 ^= self.0 << 17;
        ((self.0 >> 11) as f64 + 0.5) / (1u64 << 53) as f64
    }

    fn log_normal(&mut self, median: f64, sigma: f64) -> f64 {
        let radius = (-2.0 * self.uniform().ln()).sqrt();
        median * (sigma * radius * (std::f64::consts::TAU * self.uniform()).cos()).exp()
    }

    /// With the retries of its errors.
    fn latency(&mut self, now: f64, spell: (f64, f64)) -> f64 {
        let mut wait = 0.0;
        loop {
            let factor = if (spell.0..spell.1).contains(&(now + wait)) { 3.0 } else { 1.0 };
            wait += self.log_normal(MEDIAN, 0.62) * factor;
            wait += if self.uniform() < 0.002 { self.log_normal(1000.0, 0.8) } else { 0.0 };
            if self.uniform() > 0.01 {
                return wait + 0.5;
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Rule {
    medians: f64,
    /// For each further doubling of a read's wait: so many hedges, and one in so many reads.
    allowance: &'static [(f64, f64)],
    /// If set, the nth read of a chain is hedged n times so many medians after the chain began, at the latest.
    pace: Option<f64>,
}

#[derive(Default)]
struct Spent {
    reads: f64,
    hedges: f64,
}

#[derive(Clone, Default)]
struct Chain {
    step: usize,
    start: f64,
    end: f64,
    delay: f64,
    tier: usize,
}

/// When the last of one node's chains of reads ends.
fn run(
    random: &mut Random,
    rule: Rule,
    (chains, steps): (usize, usize),
    from: f64,
    spell: (f64, f64),
    spent: &mut Spent,
) -> f64 {
    let event = |time: f64, chain, is_reply| Reverse(((time * 1e3) as u64, chain, is_reply));
    let mut events = BinaryHeap::from_iter((0..chains).map(|chain| event(from, chain, true)));
    let (mut chains, mut last) = (vec![Chain::default(); chains], 0.0);
    while let Some(Reverse((time, number, is_reply))) = events.pop() {
        let (now, chain) = (time as f64 / 1e3, &mut chains[number]);
        if is_reply && chain.step == steps {
            last = now;
            continue;
        } else if is_reply {
            let (step, most) = (chain.step + 1, rule.medians * MEDIAN);
            let delay =
                rule.pace.map_or(most, |pace| (from + pace * MEDIAN * step as f64 - now).clamp(0.0, most));
            *chain = Chain { step, start: now, end: now + random.latency(now, spell), delay, tier: 0 };
            spent.reads += 1.0;
        } else {
            let (free, one_in) = rule.allowance[chain.tier.min(rule.allowance.len() - 1)];
            if spent.hedges < free + spent.reads / one_in {
                spent.hedges += 1.0;
                chain.end = chain.end.min(now + random.latency(now, spell));
            }
            chain.tier += 1;
            chain.delay = 2.0 * chain.delay.max(if chain.delay < 20.0 { MEDIAN } else { 40.0 });
        }
        let late_at = chain.start + chain.delay;
        events.push(event(chain.end.min(late_at), number, chain.end <= late_at));
    }
    last
}

/// Its wait, and its requests for each read.
fn hunt(random: &mut Random, [small, large]: [Rule; 2], lines: usize) -> (f64, f64) {
    let start = random.uniform() * 30_000.0 - 15_000.0;
    let (spell, spent) = ((start, start + 200.0 + 800.0 * random.uniform()), &mut Spent::default());
    let mut wait = run(random, small, (9, 1), 0.0, spell, spent);
    let routed = run(random, small, (1, 1), 0.0, spell, spent);
    if lines > 20 {
        for _node in 0..12 {
            let own = &mut Spent::default();
            wait = wait.max(run(random, large, (lines / 12, 3), routed, spell, own));
            (spent.reads, spent.hedges) = (spent.reads + own.reads, spent.hedges + own.hedges);
        }
    } else {
        wait = wait.max(run(random, small, (lines, 3), routed, spell, spent));
    }
    (wait.max(routed), 1.0 + spent.hedges / spent.reads)
}

fn main() {
    let today: &[_] = &[(4.0, 6.0), (8.0, 5.0)];
    let growing: &[_] = &[(4.0, 6.0), (8.0, 5.0), (12.0, 4.5), (16.0, 4.0), (20.0, 3.5)];
    let rules = |medians: [f64; 2], allowance, pace| medians.map(|medians| Rule { medians, allowance, pace });
    for (name, rules) in [
        ("today", rules([1.6, 3.0], today, None)),
        ("growing reserve", rules([1.6, 3.0], growing, None)),
        ("two medians", rules([2.0; 2], growing, None)),
        ("by the chain", rules([3.0; 2], growing, Some(1.8))),
    ] {
        let (random, mut all) = (&mut Random(88172645463325252), Vec::new());
        print!("{name:16}");
        for (lines, count) in [(0, 40_000), (1, 20_000), (20, 35_000), (1_000, 4_000), (10_000, 1_000)] {
            let (mut waits, requests): (Vec<_>, Vec<_>) =
                (0..count).map(|_| hunt(random, rules, lines)).unzip();
            waits.sort_by(f64::total_cmp);
            print!(
                " | {lines}: {:.0} ms, {:.2}",
                waits[count / 2],
                requests.iter().sum::<f64>() / count as f64
            );
            all.extend(waits);
        }
        all.sort_by(f64::total_cmp);
        println!(" | p99 {:.0} ms", all[99_000]);
    }
}
