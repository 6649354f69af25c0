//! A radix sort that goes through main memory once.

/// Buckets of about this many stay in the cache with their scratch space.
const BUCKET_ITEMS: usize = 16 << 10;
const BUCKET_BITS_MAX: u32 = 11;
const DIGIT_BITS: u32 = 11;
/// Below this, counting digits costs more than comparing.
const RADIX_ITEMS_MIN: usize = 384;
const NEARBY_ITEMS: usize = 16;

/// Gives `visit` the sorted values in pieces, each with all that share some top bits (at most 11).
///
/// `values` is called twice. It is quickest if values with the same top 30 bits already come in order.
pub fn sort_in_pieces<I: Iterator<Item = u64>>(
    count: usize,
    values: impl Fn() -> I,
    mut visit: impl FnMut(&[u64]),
) {
    sort_with_heads::<0, _>(count, || values().map(|value| (0, value)), |_, piece| visit(piece));
}

/// The same for values that are wider than a word by their *heads*. A piece has one head, so those are never stored.
pub fn sort_with_heads<const HEAD_BITS: u32, I: Iterator<Item = (usize, u64)>>(
    count: usize,
    values: impl Fn() -> I,
    mut visit: impl FnMut(usize, &[u64]),
) {
    let bucket_bits = ((count / BUCKET_ITEMS) >> HEAD_BITS).max(2).ilog2().min(BUCKET_BITS_MAX - HEAD_BITS);
    let bucket_of =
        |(head, value): (usize, u64)| head << bucket_bits | (value >> (64 - bucket_bits)) as usize;
    let mut next = vec![0; 1 << (HEAD_BITS + bucket_bits)];
    values().for_each(|value| next[bucket_of(value)] += 1);
    sizes_to_starts(&mut next);
    let mut all = vec![0; count];
    values().for_each(|value| place(&mut all, &mut next[bucket_of(value)], value.1));

    let (mut start, mut scratch) = (0, Vec::new());
    for (number, end) in next.into_iter().enumerate() {
        let bucket = &mut all[start as usize..end as usize];
        scratch.resize(bucket.len(), 0);
        sort_bucket(bucket, &mut scratch, 64 - bucket_bits);
        visit(number >> bucket_bits, bucket);
        start = end;
    }
}

#[inline(always)]
fn place(into: &mut [u64], next: &mut u32, value: u64) {
    into[*next as usize] = value;
    *next += 1;
}

fn sizes_to_starts(sizes: &mut [u32]) {
    let mut total = 0;
    for size in sizes {
        total += std::mem::replace(size, total);
    }
}

/// Sorts by the two digits below bit `end`, which leaves very few keys out of order, and then mends those.
fn sort_bucket(bucket: &mut [u64], scratch: &mut [u64], end: u32) {
    if bucket.len() < RADIX_ITEMS_MIN {
        return bucket.sort_unstable();
    }
    let prefix = |value: u64| (value >> (end - 2 * DIGIT_BITS)) as usize;
    let low = |value: u64| prefix(value) % (1 << DIGIT_BITS);
    let high = |value: u64| (prefix(value) >> DIGIT_BITS) % (1 << DIGIT_BITS);
    let [mut next_low, mut next_high] = [[0; 1 << DIGIT_BITS]; 2];
    for &value in &*bucket {
        next_low[low(value)] += 1;
        next_high[high(value)] += 1;
    }
    sizes_to_starts(&mut next_low);
    sizes_to_starts(&mut next_high);
    bucket.iter().for_each(|&value| place(scratch, &mut next_low[low(value)], value));
    scratch.iter().for_each(|&value| place(bucket, &mut next_high[high(value)], value));

    let mut at = 1;
    while at < bucket.len() {
        if bucket[at - 1] > bucket[at] && !settle_nearby(&mut bucket[..=at]) {
            let same = |value: &&u64| prefix(**value) == prefix(bucket[at]);
            let run = at - bucket[..at].iter().rev().take_while(same).count()
                ..at + bucket[at..].iter().take_while(same).count();
            at = run.end;
            bucket[run].sort_unstable();
        }
        at += 1;
    }
}

/// Moves the last value to its place among the sorted others, if that is near, as for a term's sections in one block.
#[inline(always)]
fn settle_nearby(values: &mut [u64]) -> bool {
    let (mut at, value) = (values.len() - 1, values[values.len() - 1]);
    if at > NEARBY_ITEMS && values[at - NEARBY_ITEMS] > value {
        return false;
    }
    while at > 0 && values[at - 1] > value {
        values[at] = values[at - 1];
        at -= 1;
    }
    values[at] = value;
    true
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn sorts_even_and_bunched_values() {
        let mut random = StdRng::seed_from_u64(1);
        for (count, mask) in [(0, !0), (300, !0), (90_000, !0), (90_000, 0xf00f_0000_ff00_00ff), (9000, 0xff)]
        {
            let mut values: Vec<u64> = (0..count).map(|_| random.random::<u64>() & mask).collect();
            let mut sorted = Vec::new();
            sort_in_pieces(count, || values.iter().copied(), |piece| sorted.extend_from_slice(piece));
            values.sort_unstable();
            assert_eq!(sorted, values);
        }
    }
}
