//! A stable radix sort that goes through main memory once.

/// Buckets of about this many stay in the cache with their scratch space.
const BUCKET_ITEMS: usize = 8 << 10;
const BUCKET_BITS_MAX: u32 = 11;
const DIGIT_BITS: u32 = 10;
/// Below this, counting digits costs more than comparing.
const RADIX_ITEMS_MIN: usize = 384;

/// Sorts the values by their top `key_bits`, and gives `visit` the result in pieces that split no key.
///
/// `values` is called twice. Values with equal keys must come in rising order.
pub fn sort_by_top_bits<I: Iterator<Item = u64>>(
    count: usize,
    key_bits: u32,
    values: impl Fn() -> I,
    mut visit: impl FnMut(&[u64]),
) {
    let bucket_bits = (count / BUCKET_ITEMS).max(2).ilog2().min(BUCKET_BITS_MAX);
    let bucket_of = |value: u64| (value >> (64 - bucket_bits)) as usize;
    let mut next = vec![0; 1 << bucket_bits];
    values().for_each(|value| next[bucket_of(value)] += 1);
    sizes_to_starts(&mut next);
    let mut all = vec![0; count];
    values().for_each(|value| place(&mut all, &mut next[bucket_of(value)], value));

    let (mut start, mut scratch) = (0, Vec::new());
    for end in next {
        let bucket = &mut all[start as usize..end as usize];
        scratch.resize(bucket.len(), 0);
        visit(sort_bucket(bucket, &mut scratch, 64 - key_bits, 64 - bucket_bits));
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

/// Sorts by the bits from `lowest` up to `end`, lowest digit first.
fn sort_bucket<'a>(mut from: &'a mut [u64], mut to: &'a mut [u64], lowest: u32, end: u32) -> &'a [u64] {
    if from.len() < RADIX_ITEMS_MIN {
        from.sort_unstable();
        return from;
    }
    for shift in (lowest..end).step_by(DIGIT_BITS as usize) {
        let digit = |value: u64| (value >> shift) as usize % (1 << DIGIT_BITS);
        let mut next = [0; 1 << DIGIT_BITS];
        from.iter().for_each(|&value| next[digit(value)] += 1);
        sizes_to_starts(&mut next);
        from.iter().for_each(|&value| place(to, &mut next[digit(value)], value));
        (from, to) = (to, from);
    }
    from
}
