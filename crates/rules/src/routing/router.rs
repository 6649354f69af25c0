//! Finds a record's routes within a family, remembering the answer for each channel, event ID and so on.

use std::sync::OnceLock;

use foldhash::HashMap;
use spoor_query::{Expr, Leaf, Matcher, Test};
use spoor_records::{FieldBits, FieldPath, Kind, Record};

use super::Family;
use crate::engine::matcher;

const MAX_MEMO_BYTES: usize = 64 << 10;

pub struct Router {
    claim: Matcher,
    /// The claim holds only if the record has a field of each of these sets.
    claim_needs: Vec<u64>,
    /// Most families never meet a record.
    conditions: OnceLock<Vec<Matcher>>,
    /// Every field that the conditions read, with its bit, and whether more than its presence matters.
    fields: Vec<(FieldPath, u64, bool)>,
}

/// One thread's answers from one router.
#[derive(Default)]
pub struct Memo {
    key: Vec<u8>,
    routes: HashMap<Box<[u8]>, Box<[usize]>>,
    bytes: usize,
}

impl Router {
    pub fn new(family: &Family, bits: &mut FieldBits) -> Self {
        let mut fields = std::collections::BTreeMap::new();
        for route in &family.routes {
            route.when.for_each_leaf(&mut |Leaf { field, test }| {
                let field = field.clone().expect("routes test only fields");
                *fields.entry(field).or_default() |= *test != Test::Exists;
            });
        }
        let with_bit = |(field, reads_value)| {
            let bit = bits.add(&field);
            (field, bit, reads_value)
        };
        let fields = fields.into_iter().map(with_bit).collect();
        let terms = match &family.claim {
            Expr::And(terms) => terms,
            claim => std::slice::from_ref(claim),
        };
        let claim_needs = terms.iter().filter_map(|term| one_needed_of(term, bits)).collect();
        Self { claim: matcher(&family.claim), claim_needs, conditions: OnceLock::new(), fields }
    }

    /// Whether the record is of the family. `present` has the bits of its fields.
    #[inline]
    pub fn claims(&self, record: &Record<'_>, present: u64) -> bool {
        self.claim_needs.iter().all(|needed| needed & present != 0) && self.claim.matches(record)
    }

    /// Calls `take` with positions in `family.routes`.
    pub fn route(
        &self,
        family: &Family,
        record: &Record<'_>,
        present: u64,
        memo: &mut Memo,
        take: impl FnMut(usize),
    ) {
        // Never empty: `memcmp` on an empty box's dangling pointer is slow with AVX-512 masked loads.
        memo.key.clear();
        memo.key.push(0);
        for (position, (field, bit, reads_value)) in (0..=u8::MAX).zip(&self.fields) {
            if bit & present == 0 {
                continue;
            }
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
        let conditions =
            self.conditions.get_or_init(|| family.routes.iter().map(|route| matcher(&route.when)).collect());
        let routes: Box<[_]> = (0..conditions.len()).filter(|&at| conditions[at].matches(record)).collect();
        routes.iter().copied().for_each(take);
        if memo.bytes > MAX_MEMO_BYTES {
            (memo.bytes, memo.routes) = Default::default();
        }
        memo.bytes += memo.key.len();
        memo.routes.insert(memo.key[..].into(), routes);
    }
}

/// The bits of some fields, if the expression is false for a record that has none of them.
fn one_needed_of(expr: &Expr, bits: &mut FieldBits) -> Option<u64> {
    match expr {
        Expr::Leaf(Leaf { field: Some(field), test: Test::Exists }) => Some(bits.add(field)),
        Expr::Or(terms) => terms.iter().try_fold(0, |all, term| Some(all | one_needed_of(term, bits)?)),
        Expr::And(terms) => terms.iter().find_map(|term| one_needed_of(term, bits)),
        _ => None,
    }
}
