//! Finds a record's routes, remembering the answer for each set of fields, channel, event ID and so on.

use std::sync::OnceLock;

use foldhash::HashMap;
use spoor_query::{Expr, Leaf, Matcher, Test};
use spoor_records::{FieldSet, Kind, PerSchema, Record, Sighted};

use super::Family;
use crate::engine::matcher;

const MAX_MEMO_BYTES: usize = 64 << 10;
const MAX_KEPT_VALUE_BYTES: usize = 128;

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
    plans: PerSchema<Plan>,
    key: Vec<u8>,
    /// By the formats and the fields that are present.
    families: Answers,
    /// By the family and what its conditions read.
    routes: Answers,
}

/// For the records of one schema.
struct Plan {
    sighted: Vec<Sighted>,
    /// Those of the last record, and the families that claim it.
    formats: Vec<&'static str>,
    claims: Vec<Claim>,
}

struct Claim {
    family: usize,
    /// Those of the fields that its conditions test in which records of one schema can differ.
    inputs: Vec<Input>,
    /// For what the inputs last were.
    routes: Option<Vec<usize>>,
}

struct Input {
    sighted: Sighted,
    reads_value: bool,
    /// None if it was too long to keep.
    last_value: Option<Vec<u8>>,
    was_of_whole_line: bool,
}

impl Input {
    /// Whether it is as in the last record, which this one then becomes.
    #[inline]
    fn repeats(&mut self, record: &Record<'_>) -> bool {
        let value = if self.reads_value { self.sighted.value(record).bytes } else { &[] };
        let is_of_whole_line = self.sighted.is_of_whole_line(record);
        let is_same = |last: &Vec<u8>| !self.reads_value || last == value;
        if self.was_of_whole_line == is_of_whole_line && self.last_value.as_ref().is_some_and(is_same) {
            return true;
        }
        self.was_of_whole_line = is_of_whole_line;
        match value.len() {
            ..=MAX_KEPT_VALUE_BYTES => value.clone_into(self.last_value.get_or_insert_default()),
            _ => self.last_value = None,
        }
        false
    }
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

impl FamilyRouter {
    /// Those that its conditions test, and whether they read the value.
    fn tested(&self, sighted: &[Sighted], record: &Record<'_>) -> impl Iterator<Item = (Sighted, bool)> {
        sighted.iter().filter_map(|&one| {
            let reads_value = (*self.reads_value.get(one.field as usize)?)?;
            Some((one, reads_value && one.value(record).kind != Kind::Object))
        })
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
        let new_plan = || {
            let mut sighted = Vec::new();
            self.fields.find(record, |one| sighted.push(one));
            Plan { sighted, formats: Vec::new(), claims: Vec::new() }
        };
        let Plan { sighted, formats, claims } = match record.schema() {
            Some(schema) => memo.plans.get_or_insert_with(schema, new_plan),
            None => &mut new_plan(),
        };
        let mut known = formats.iter();
        let is_next = |own: &str| known.next().is_some_and(|&it| std::ptr::eq(it, own) || it == own);
        if !record.formats().all(is_next) || known.next().is_some() {
            formats.clear();
            formats.extend(record.formats());
            *claims = self.claims(families, record, sighted, &mut memo.key, &mut memo.families);
        }
        for Claim { family, inputs, routes } in claims {
            let repeats = inputs.iter_mut().fold(routes.is_some(), |all, input| all & input.repeats(record));
            let routes = routes.get_or_insert_default();
            if !repeats {
                let router = &self.families[*family];
                memo.key.clear();
                memo.key.push(*family as u8);
                for (one, reads_value) in router.tested(sighted, record) {
                    let value = one.value(record);
                    let bytes = if reads_value { value.bytes } else { &[] };
                    let [field, length] = [one.field, bytes.len() as u32].map(u32::to_le_bytes);
                    let is_whole = one.is_of_whole_line(record).into();
                    memo.key
                        .extend([field, length, [one.rank, value.kind as u8, is_whole, 0]].as_flattened());
                    memo.key.extend_from_slice(bytes);
                }
                let work_out = || {
                    let whens =
                        || families[*family].routes.iter().map(|route| matcher(&route.when)).collect();
                    let conditions = router.conditions.get_or_init(whens);
                    (0..conditions.len()).filter(|&route| conditions[route].matches(record)).collect()
                };
                routes.clear();
                memo.routes.each(&memo.key, work_out, |route| routes.push(route));
            }
            for &route in &*routes {
                take(*family, route);
            }
        }
    }

    #[inline(never)]
    fn claims(
        &self,
        families: &[Family],
        record: &Record<'_>,
        sighted: &[Sighted],
        key: &mut Vec<u8>,
        answers: &mut Answers,
    ) -> Vec<Claim> {
        key.clear();
        for format in record.formats() {
            key.push(format.len() as u8);
            key.extend_from_slice(format.as_bytes());
        }
        key.push(0);
        key.extend(sighted.iter().flat_map(|one| one.field.to_le_bytes()));
        let is_claimed = |&at: &usize| {
            let formats = families[at].formats;
            (formats.is_empty() || record.formats().any(|it| formats.contains(&it)))
                && self.families[at].claim.matches(record)
        };
        let mut claims = Vec::new();
        let add = |family: usize| {
            let tested = self.families[family].tested(sighted, record);
            let inputs = tested.filter(|(one, reads_value)| *reads_value || one.is_in_wrapper()).map(
                |(sighted, reads_value)| Input {
                    sighted,
                    reads_value,
                    last_value: None,
                    was_of_whole_line: false,
                },
            );
            claims.push(Claim { family, inputs: inputs.collect(), routes: None });
        };
        answers.each(key, || (0..families.len()).filter(is_claimed).collect(), add);
        claims
    }
}
