//! Finds a record's routes within a family, remembering the answer for each channel, event ID and so on.

use foldhash::HashMap;
use spoor_query::{Leaf, Matcher, Test};
use spoor_records::{FieldPath, Kind, Record};

use super::Family;
use crate::engine::matcher;

const MAX_MEMO_BYTES: usize = 64 << 10;

pub struct Router {
    conditions: Vec<Matcher>,
    /// Every field that the conditions read, and whether more than its presence matters.
    fields: Vec<(FieldPath, bool)>,
}

/// One thread's answers from one router.
#[derive(Default)]
pub struct Memo {
    key: Vec<u8>,
    routes: HashMap<Box<[u8]>, Box<[usize]>>,
    bytes: usize,
}

impl Router {
    pub fn new(family: &Family) -> Self {
        let mut fields = std::collections::BTreeMap::new();
        for route in &family.routes {
            route.when.for_each_leaf(&mut |Leaf { field, test }| {
                let field = field.clone().expect("routes test only fields");
                *fields.entry(field).or_default() |= *test != Test::Exists;
            });
        }
        let conditions = family.routes.iter().map(|route| matcher(&route.when)).collect();
        Self { conditions, fields: fields.into_iter().collect() }
    }

    /// Calls `take` with positions in `Family::routes`.
    pub fn route(&self, record: &Record<'_>, memo: &mut Memo, take: impl FnMut(usize)) {
        // Never empty: `memcmp` on an empty box's dangling pointer is slow with AVX-512 masked loads.
        memo.key.clear();
        memo.key.push(0);
        for (position, (field, reads_value)) in (0..=u8::MAX).zip(&self.fields) {
            for value in record.get(field) {
                let bytes = if *reads_value && value.kind != Kind::Object { value.bytes } else { &[] };
                memo.key.extend_from_slice(&[position, value.kind as u8]);
                memo.key.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
                memo.key.extend_from_slice(bytes);
            }
        }
        if let Some(routes) = memo.routes.get(&memo.key[..]) {
            return routes.iter().copied().for_each(take);
        }
        let routes: Box<[_]> =
            (0..self.conditions.len()).filter(|&at| self.conditions[at].matches(record)).collect();
        routes.iter().copied().for_each(take);
        if memo.bytes > MAX_MEMO_BYTES {
            (memo.bytes, memo.routes) = Default::default();
        }
        memo.bytes += memo.key.len();
        memo.routes.insert(memo.key[..].into(), routes);
    }
}
