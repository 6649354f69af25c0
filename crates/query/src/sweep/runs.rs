//! Repeats do not count against the limit on indicators, so a list could be millions of them.

use std::ops::Range;
use std::rc::Rc;

/// A line may mean more beside its neighbours, as a piece of a hash does. More repeats than these mean nothing new.
pub(super) const REPEATS_READ: usize = 128;
/// In lines.
const LONGEST_CYCLE: usize = 16;

/// Of lines that repeat in a cycle, only the first rounds and the last, which may begin something with what follows.
pub(super) fn without_long_runs<'a>(
    lines: impl Iterator<Item = (usize, &'a str)> + Clone,
) -> impl Iterator<Item = (usize, &'a str)> + Clone {
    let needless: Rc<[_]> = needless_rounds(lines.clone().map(|(_, line)| line)).into();
    lines.enumerate().filter_map(move |(at, line)| {
        let next = needless.get(needless.partition_point(|run| run.end <= at));
        next.is_none_or(|run| at < run.start).then_some(line)
    })
}

fn needless_rounds<'a>(lines: impl Iterator<Item = &'a str>) -> Vec<Range<usize>> {
    // For each length of cycle less one, how many lines in a row were equal to the one so far back.
    let mut repeated = [0; LONGEST_CYCLE];
    let (mut recent, mut needless) = ([None; LONGEST_CYCLE], Vec::<Range<usize>>::new());
    for (at, line) in lines.enumerate() {
        // A quote may begin a cell of many lines.
        let line = Some(line).filter(|line| !line.contains('"'));
        for (cycle, count) in (1..).zip(&mut repeated) {
            let is_repeat = line.is_some() && line == recent[(at + LONGEST_CYCLE - cycle) % LONGEST_CYCLE];
            *count = if is_repeat { *count + 1 } else { 0 };
        }
        recent[at % LONGEST_CYCLE] = line;
        let long = (1..).zip(repeated).find(|(cycle, count)| *count >= (REPEATS_READ + 1) * cycle);
        if let Some((cycle, _)) = long.filter(|(cycle, count)| count % cycle == 0) {
            let round_before = at + 1 - 2 * cycle..at + 1 - cycle;
            match needless.last_mut() {
                Some(run) if run.end == round_before.start => run.end = round_before.end,
                _ => needless.push(round_before),
            }
        }
    }
    needless
}
