//! Which records of a block have times so far from the others' that they need a row of their own.
//!
//! With one row, a single line from a wrong clock would put its block into every search of the time between.

use std::time::Duration;

use spoor_model::{TimeRange, Timestamp};

/// A few records are strays from this far away.
pub(crate) const GAP: Duration = Duration::from_hours(1);
/// Many are only if no wrong zone explains it, since a scan reads their sections once for each row.
const GAP_OF_MANY: Duration = Duration::from_hours(26);
const FEW_ONE_IN: usize = 8;
/// Records are ordinary within this many times the span of the densest half.
const SPANS: u32 = 4;

/// The indexes of each row's records, rising. The ordinary ones come first, and there are at most six rows more.
pub(crate) fn rows(times: &[Timestamp]) -> Vec<Vec<u32>> {
    let mut order: Vec<u32> = (0..times.len() as u32).collect();
    order.sort_by_key(|&index| times[index as usize]);
    let [ordinary, earlier, later] = split(&order, times);
    // Lines from 1970 and lines that are merely late do not belong together either.
    let strays =
        [earlier, later].into_iter().filter(|side| !side.is_empty()).flat_map(|side| split(side, times));
    let rows = [ordinary].into_iter().chain(strays).filter(|row| !row.is_empty());
    let rising = |row: &[u32]| {
        let mut row = row.to_vec();
        row.sort_unstable();
        row
    };
    rows.map(rising).collect()
}

/// The ordinary records, and those before and after them.
fn split<'a>(order: &'a [u32], times: &[Timestamp]) -> [&'a [u32]; 3] {
    let time = |index: &u32| times[*index as usize];
    let halves = order.windows(order.len().div_ceil(2));
    let hulls = halves.map(|half| TimeRange { from: time(&half[0]), to: time(&half[half.len() - 1]) });
    let core = hulls.min_by_key(|hull| hull.to.since(hull.from)).expect("there are records");
    let beyond = |gap: Duration| {
        let reach = gap.max(core.to.since(core.from) * SPANS);
        let start = order.partition_point(|index| time(index) < core.from.minus(reach));
        let end = order.partition_point(|index| time(index) <= core.to.plus(reach));
        [&order[start..end], &order[..start], &order[end..]]
    };
    let near = beyond(GAP);
    if (order.len() - near[0].len()) * FEW_ONE_IN <= order.len() { near } else { beyond(GAP_OF_MANY) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3600;
    const NOW: i64 = 1_800_000_000;

    fn rows_of(seconds: impl IntoIterator<Item = i64>) -> Vec<Vec<u32>> {
        rows(&seconds.into_iter().map(Timestamp::from_seconds).collect::<Vec<_>>())
    }

    #[test]
    fn each_kind_of_stray_gets_a_row() {
        let strays = [4_070_908_800, 0, NOW - 3 * HOUR, 5, 4_070_908_801];
        let rows = rows_of(strays.into_iter().chain(NOW..NOW + 100));
        assert_eq!(rows, [(5..105).collect(), vec![1, 3], vec![2], vec![0, 4]]);
        assert_eq!(rows_of([NOW, 4_070_908_800]), [[0], [1]]);
    }

    #[test]
    fn a_slow_log_and_hosts_in_two_zones_stay_whole() {
        assert_eq!(rows_of((0..100).map(|at| NOW + at * 50 * HOUR)).len(), 1);
        assert_eq!(rows_of((0..100).map(|at| NOW + at + at % 3 / 2 * 9 * HOUR)).len(), 1);
        assert_eq!(rows_of([NOW, NOW + 2 * HOUR]).len(), 1);
    }
}
