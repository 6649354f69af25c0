//! Finds a record's routes, remembering the answer for each set of fields, channel, event ID and so on.

use std::sync::OnceLock;

use foldhash::HashMap;
use spoor_query::{Expr, Leaf, Matcher, Test};
use spoor_records::{FieldSet, Kind, Record, Sighted};

use super::Family;
use crate::engine::matcher;

const MAX_MEMO_BYTES: usize = 64 << 10;

pub struct Router {
    fields: FieldSet,
    families: Vec<FamilyRouter>,
}

struct FamilyRouter {
    claim: Matcher,
    /// Most families never meet a record.
    conditions: OnceLock<Vec<Matcher>>,
    /// By field: whether the conditions test it, and if so whether more than its presence matters.
    reads_value: Vec<Option<bool>>,
}

/// One thread's answers from one router.
#[derive(Default)]
pub struct Memo {
    sighted: Vec<Sighted>,
    presence: Vec<u8>,
    key: Vec<u8>,
    /// By the formats and the fields that are present.
    families: Answers,
    /// By the family and what its conditions read.
    routes: Answers,
}

#[derive(Default)]
struct Answers {
    by_key: HashMap<Box<[u8]>, Box<[usize]>>,
    bytes: usize,
}

impl Answers {
    #[inline]
    fn each(&mut self, key: &[u8], work_out: impl FnOnce() -> Box<[usize]>, take: impl FnMut(usize)) {
        if let Some(answer) = self.by_key.get(key) {
            return answer.iter().copied().for_each(take);
        }
        let answer = work_out();
        answer.iter().copied().for_each(take);
        if self.bytes > MAX_MEMO_BYTES {
            *self = Self::default();
        }
        self.bytes += key.len();
        self.by_key.insert(key.into(), answer);
    }
}

impl Router {
    pub fn new(families: &[Family]) -> Self {
        let mut fields = FieldSet::default();
        let mut fields_of = |expr: &Expr, reads_value: &mut Vec<Option<bool>>| {
            expr.for_each_leaf(&mut |Leaf { field, test }| {
                let field = fields.add(field.as_ref().expect("routes test only fields"));
                reads_value.resize(reads_value.len().max(field + 1), None);
                *reads_value[field].get_or_insert(false) |= *test != Test::Exists;
            });
        };
        let router = |family: &Family| {
            let (mut of_claim, mut reads_value) = Default::default();
            fields_of(&family.claim, &mut of_claim);
            assert!(!of_claim.contains(&Some(true)), "a claim tests only that fields are present");
            family.routes.iter().for_each(|route| fields_of(&route.when, &mut reads_value));
            FamilyRouter { claim: matcher(&family.claim), conditions: OnceLock::new(), reads_value }
        };
        let families = families.iter().map(router).collect();
        Self { fields, families }
    }

    /// Calls `take` with positions in `families` and in that family's routes.
    #[inline]
    pub fn route(
        &self,
        families: &[Family],
        record: &Record<'_>,
        memo: &mut Memo,
        mut take: impl FnMut(usize, usize),
    ) {
        let Memo { sighted, presence, key, families: claims, routes } = memo;
        sighted.clear();
        presence.clear();
        for format in record.formats() {
            presence.push(format.len() as u8);
            presence.extend_from_slice(format.as_bytes());
        }
        presence.push(0);
        self.fields.find(record, |one| {
            presence.extend(one.field.to_le_bytes());
            sighted.push(one);
        });
        let claim = || {
            let claims = |&at: &usize| {
                let formats = families[at].formats;
                (formats.is_empty() || record.formats().any(|it| formats.contains(&it)))
                    && self.families[at].claim.matches(record)
            };
            (0..families.len()).filter(claims).collect()
        };
        claims.each(presence, claim, |at| {
            let router = &self.families[at];
            key.clear();
            key.push(at as u8);
            for one in &*sighted {
                let Some(&Some(reads_value)) = router.reads_value.get(one.field as usize) else { continue };
                let value = one.value(record);
                let bytes = if reads_value && value.kind != Kind::Object { value.bytes } else { &[] };
                let [field, length] = [one.field, bytes.len() as u32].map(u32::to_le_bytes);
                let is_whole = one.is_of_whole_line(record).into();
                key.extend([field, length, [one.rank, value.kind as u8, is_whole, 0]].as_flattened());
                key.extend_from_slice(bytes);
            }
            let work_out = || {
                let whens = || families[at].routes.iter().map(|route| matcher(&route.when)).collect();
                let conditions = router.conditions.get_or_init(whens);
                (0..conditions.len()).filter(|&route| conditions[route].matches(record)).collect()
            };
            routes.each(key, work_out, |route| take(at, route));
        });
    }
}
