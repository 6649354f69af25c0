//! Picks the few of many expressions that a record may satisfy, reading each field once.
//!
//! The needs of all expressions form one circuit of counters. A clue that is found raises its parents, and a
//! counter that reaches its threshold raises its own, so the work follows the clues found, not the rules.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::HashMap;
use spoor_query::text::{
    Network, Number, find_addresses, find_parted_hashes, note_hash_length, parse_address,
};
use spoor_query::{Expr, Interner};
use spoor_records::{FieldPath, Kind, PerSchema, Record};

use super::grams::{Literal, Scanner};
use super::needs::{Clue, Demand, Need, UNANCHORED};
use super::sample::Sample;

pub struct Prefilter {
    /// Tells its plans from those of any other.
    id: u64,
    fields: Vec<(FieldPath, Clues)>,
    text: Option<Clues>,
    /// The first `expressions` of them stand for whole expressions.
    counters: Vec<Counter>,
    parents: Vec<u32>,
    expressions: u32,
    /// Expressions that need nothing.
    always: Vec<u32>,
}

struct Counter {
    threshold: u32,
    parents: std::ops::Range<u32>,
}

struct Clues {
    /// Shared with the engines that seek the same list in another field.
    literals: Arc<Scanner>,
    /// One for each of the literals.
    counters: Vec<u32>,
    hash_lengths: Vec<usize>,
    numbers: HashMap<Number, u32>,
    networks: HashMap<Network, u32>,
    /// Each length that the networks have.
    prefixes: Vec<u8>,
    non_ascii: Option<u32>,
    present: Option<u32>,
}

/// The buffers of one thread, for any number of prefilters.
#[derive(Default)]
pub struct Scratch {
    raised: Raised,
    plans: PerSchema<Vec<Plan>>,
}

/// Where one prefilter's fields are in the records of one schema, which lack most of them.
struct Plan {
    prefilter: u64,
    /// Positions among the prefilter's fields and the record's nodes.
    scalars: Vec<(u32, u32)>,
    /// The fields that hold an object.
    others: Vec<u32>,
}

#[derive(Default)]
struct Raised {
    /// All zero between records.
    counts: Vec<u32>,
    touched: Vec<u32>,
    candidates: Vec<u32>,
}

impl Prefilter {
    pub fn new<'a>(
        expressions: impl ExactSizeIterator<Item = &'a Expr>,
        scanners: &Interner<Scanner>,
        example: &Record<'_>,
    ) -> Self {
        let count = expressions.len();
        let (needs, mut demand) = (Vec::from_iter(expressions.map(Need::of)), Demand::default());
        needs.iter().for_each(|need| need.count_clues(&mut demand));
        let sample = &Sample::around(example, demand.keys().map(|(field, _)| *field));
        let counters = vec![(1, Vec::new()); count];
        let (mut wiring, mut always) =
            (Wiring { demand, sample, counters, clues: HashMap::default() }, Vec::new());
        for (index, need) in (0..).zip(&needs) {
            match need {
                need if need.is_nothing() => always.push(index),
                need => wiring.connect(need, index, true),
            }
        }
        let mut clues: HashMap<_, Vec<_>> =
            wiring.clues.into_iter().map(|(field, clues)| (field, Vec::from_iter(clues))).collect();
        let new = |field, clues| Clues::new(clues, sample.text_of(field), scanners);
        let text = clues.remove(&None).map(|text| new(None, with_long_literals_of(&mut clues, text)));
        let fields = clues.into_iter().filter(|(_, clues)| !clues.is_empty());
        let fields = fields.filter_map(|(field, clues)| Some((field?.clone(), new(field, clues)))).collect();
        let (mut counters, mut parents) = (Vec::new(), Vec::new());
        for (threshold, own) in wiring.counters {
            let start = parents.len() as u32;
            parents.extend(own);
            counters.push(Counter { threshold, parents: start..parents.len() as u32 });
        }
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            id: NEXT_ID.fetch_add(1, Relaxed),
            fields,
            text,
            counters,
            parents,
            expressions: count as u32,
            always,
        }
    }

    /// The positions of the expressions that may hold, each once, in order.
    pub fn candidates<'s>(&self, record: &Record<'_>, scratch: &'s mut Scratch) -> &'s [u32] {
        let Scratch { raised, plans } = scratch;
        if raised.counts.len() < self.counters.len() {
            raised.counts.resize(self.counters.len(), 0);
        }
        raised.candidates.clone_from(&self.always);
        if !self.fields.is_empty()
            && let Some(schema) = record.plain_schema()
        {
            let plans = plans.get_or_insert_with(schema, Vec::new);
            let own = plans.iter().position(|plan| plan.prefilter == self.id).unwrap_or_else(|| {
                plans.push(self.plan(record));
                plans.len() - 1
            });
            self.follow(&plans[own], record, raised);
        } else {
            self.fields.iter().for_each(|field| self.scan_field(field, record, raised));
        }
        if let Some(clues) = &self.text {
            self.scan(clues, record.text(), (record, record.text()), raised);
        }
        raised.touched.drain(..).for_each(|counter| raised.counts[counter as usize] = 0);
        raised.candidates.sort_unstable();
        &raised.candidates
    }

    #[cold]
    fn plan(&self, record: &Record<'_>) -> Plan {
        let mut plan = Plan { prefilter: self.id, scalars: Vec::new(), others: Vec::new() };
        for (field, (path, _)) in (0..).zip(&self.fields) {
            let nodes = record.nodes_at(path);
            if nodes.clone().any(|node| record.nodes().kind(node) == Kind::Object) {
                plan.others.push(field);
            } else {
                plan.scalars.extend(nodes.map(|node| (field, node as u32)));
            }
        }
        plan
    }

    /// Does what [`Self::scan_field`] would for every field.
    #[inline]
    fn follow(&self, plan: &Plan, record: &Record<'_>, raised: &mut Raised) {
        let (nodes, text, has_readings) = (record.nodes(), record.text(), record.has_readings());
        for &(field, node) in &plan.scalars {
            let (_, clues) = &self.fields[field as usize];
            if let Some(counter) = clues.present {
                self.raise(counter, raised);
            }
            self.scan(clues, nodes.scalar(node as usize), (record, text), raised);
            if has_readings {
                nodes
                    .readings(node as usize)
                    .for_each(|reading| self.scan(clues, reading, (record, text), raised));
            }
        }
        plan.others.iter().for_each(|&field| self.scan_field(&self.fields[field as usize], record, raised));
    }

    fn scan_field(&self, (path, clues): &(FieldPath, Clues), record: &Record<'_>, raised: &mut Raised) {
        let (mut is_present, mut holds_object) = (false, false);
        for value in record.get(path) {
            is_present = true;
            if let Some(counter) = clues.present {
                self.raise(counter, raised);
            }
            match value.kind {
                Kind::Object => holds_object = true,
                _ => self.scan(clues, value.bytes, (record, record.text()), raised),
            }
        }
        if is_present && record.may_have_readings() {
            record
                .decoded(path)
                .for_each(|reading| self.scan(clues, reading, (record, record.text()), raised));
            holds_object |= record.shadowed(path).any(|value| value.kind == Kind::Object);
        }
        // Tests tied to neither end of the value look inside objects too.
        if holds_object {
            record.pieces_of(path).for_each(|piece| self.scan(clues, piece, (record, record.text()), raised));
        }
    }

    /// `text` is the record's.
    fn scan(&self, clues: &Clues, value: &[u8], (record, text): (&Record<'_>, &[u8]), raised: &mut Raised) {
        let mut raise = |at: u32| self.raise(clues.counters[at as usize], raised);
        clues.literals.scan(value, text, &mut raise);
        if !clues.hash_lengths.is_empty() {
            find_parted_hashes(value, record, &clues.hash_lengths, |digits, _| {
                clues.literals.scan(digits, digits, &mut raise)
            });
        }
        if let Some(counter) = clues.non_ascii.filter(|_| !value.is_ascii()) {
            self.raise(counter, raised);
        }
        if !clues.numbers.is_empty()
            && let Some(&counter) =
                Number::parse(value.trim_ascii()).and_then(|number| clues.numbers.get(&number))
        {
            self.raise(counter, raised);
        }
        if !clues.networks.is_empty() {
            let mut look_up = |address| {
                let counters = clues
                    .prefixes
                    .iter()
                    .filter_map(|&prefix| clues.networks.get(&Network::new(address, prefix)));
                counters.for_each(|&counter| self.raise(counter, raised));
            };
            parse_address(value).into_iter().for_each(&mut look_up);
            find_addresses(value, |found| look_up(found.address));
        }
    }

    fn raise(&self, index: u32, raised: &mut Raised) {
        let (counter, count) = (&self.counters[index as usize], &mut raised.counts[index as usize]);
        if *count == 0 {
            raised.touched.push(index);
        }
        *count += 1;
        if *count != counter.threshold {
            return;
        }
        if index < self.expressions {
            raised.candidates.push(index);
        }
        for &parent in &self.parents[counter.parents.start as usize..counter.parents.end as usize] {
            self.raise(parent, raised);
        }
    }
}

/// A clue and its counter.
type Wired<'a> = (&'a Clue, u32);

/// Where the whole text is scanned for many literals anyway, it is quicker to look there for the fields' too than to
/// scan the fields again. A long literal seldom stands in another field, and then costs only a spare candidate.
fn with_long_literals_of<'a>(
    fields: &mut HashMap<Option<&FieldPath>, Vec<Wired<'a>>>,
    mut text: Vec<Wired<'a>>,
) -> Vec<Wired<'a>> {
    let can_move = |(clue, _): &Wired<'_>| matches!(clue, Clue::Literal(it) if it.anchors == UNANCHORED && it.bytes.len() >= 6);
    if fields.values().flatten().filter(|wired| can_move(wired)).count()
        <= 4 * text.iter().filter(|wired| can_move(wired)).count()
    {
        fields.values_mut().for_each(|clues| text.extend(clues.extract_if(.., |wired| can_move(wired))));
    }
    text
}

impl Clues {
    fn new(clues: Vec<Wired<'_>>, sample: &[u8], scanners: &Interner<Scanner>) -> Self {
        let mut literals: Vec<(Literal, u32)> = Vec::new();
        let (mut numbers, mut networks) = (HashMap::default(), HashMap::default());
        let (mut non_ascii, mut present) = (None, None);
        for (clue, counter) in clues {
            match clue {
                Clue::Literal(literal) => literals.push((literal.clone(), counter)),
                Clue::Number(number) => numbers.extend([(*number, counter)]),
                Clue::Address(network) => networks.extend([(*network, counter)]),
                Clue::NonAscii => non_ascii = Some(counter),
                Clue::Present => present = Some(counter),
            }
        }
        let prefixes: BTreeSet<_> = networks.keys().map(|network| network.prefix()).collect();
        literals.sort_unstable();
        let (literals, counters): (Vec<_>, Vec<_>) = literals.into_iter().unzip();
        let mut hash_lengths = Vec::new();
        literals.iter().for_each(|it| note_hash_length(&it.bytes, &mut hash_lengths));
        Self {
            hash_lengths,
            literals: scanners.intern(Arc::new(Scanner::new(literals, sample)), counters.len()),
            counters,
            numbers,
            networks,
            prefixes: prefixes.into_iter().collect(),
            non_ascii,
            present,
        }
    }
}

struct Wiring<'a> {
    sample: &'a Sample<'a>,
    demand: Demand<'a>,
    /// Each with its threshold and parents.
    counters: Vec<(u32, Vec<u32>)>,
    clues: HashMap<Option<&'a FieldPath>, HashMap<&'a Clue, u32>>,
}

impl<'a> Wiring<'a> {
    /// Makes the need, once met, raise `parent`. An alternative of an alternative needs no counter.
    fn connect(&mut self, need: &'a Need<'a>, parent: u32, parent_is_any: bool) {
        let new = self.counters.len() as u32;
        match need {
            // So a long list costs four bytes a value beside its table, which engines share.
            Need::Clue(field, clue) if parent_is_any && self.demand[&(*field, clue)] == 1 => {
                self.clues.entry(*field).or_default().insert(clue, parent);
            }
            Need::Clue(field, clue) => {
                let counter = *self.clues.entry(*field).or_default().entry(clue).or_insert(new);
                if counter == new {
                    self.counters.push((1, Vec::new()));
                }
                self.counters[counter as usize].1.push(parent);
            }
            Need::Any(needs) if parent_is_any => {
                needs.iter().for_each(|need| self.connect(need, parent, true))
            }
            Need::Any(needs) => {
                self.counters.push((1, vec![parent]));
                needs.iter().for_each(|need| self.connect(need, new, true));
            }
            Need::All(needs) => {
                // Next to a rare clue, a common one would only add work to every record that has it.
                let (rare, common): (Vec<_>, Vec<_>) =
                    needs.iter().partition(|need| need.is_rarely_met(&self.demand, self.sample));
                let watched = if rare.is_empty() { common } else { rare };
                self.counters.push((watched.len() as u32, vec![parent]));
                watched.into_iter().for_each(|need| self.connect(need, new, false));
            }
        }
    }
}
