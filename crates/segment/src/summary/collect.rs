//! Counts the values of every field of one block, as its records are indexed.
//!
//! A block's records have few *schemas*: exact sequences of keys and kinds. Which fields a record has is worked out once
//! for each schema. Most fields then never change within it, and cost one comparison a record. The others cost a
//! lookup, until they turn out to have too many values.

use std::mem;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use spoor_model::{BlockInfo, TimeRange};
use spoor_query::{FieldCounts, LineCount};
use spoor_records::{FieldNames, HeadedText, Kind, Record, RecordNodes, SchemaId, is_asides, own_records};

use super::field::{Counts, FieldSummary};
use super::values::{Values, Variety};
use crate::terms::values::field_hash;

pub struct BlockSummary {
    pub(super) count: LineCount,
    pub(super) fields: Vec<FieldSummary>,
}

impl BlockSummary {
    pub fn memory_bytes(&self) -> usize {
        let bytes =
            |it: &FieldSummary| size_of_val(it) + it.name.len() + it.counts.as_ref().map_or(0, Counts::bytes);
        self.fields.iter().map(bytes).sum()
    }
}

#[derive(Default)]
pub struct Collector {
    names: FieldNames,
    /// By the number of its name. Elsewhere a field is known by its place here.
    columns: IndexMap<u32, Column, RandomState>,
    plans: Vec<Plan>,
    plan_of_schema: HashMap<SchemaId, usize>,
    values: Values,
    count: LineCount,
    /// False from the start in a block of format 5, and once a block has too many names.
    is_counting: bool,
}

#[derive(Default)]
struct Column {
    variety: Variety,
    /// The least that it is listed under, or else any.
    spelling: Box<[u8]>,
    is_listed: bool,
    /// The last schema that has it, counted from 1, and where and how often that has it.
    schema: usize,
    path: u32,
    repeats: bool,
}

/// For the records of one schema. Each node is in one of the three lists for each of its names, and moves only down them.
struct Plan {
    count: LineCount,
    /// Those in which it has a value, each once.
    columns: Vec<u32>,
    steady: Vec<Steady>,
    varying: Vec<Slot>,
    uncounted: Vec<Slot>,
}

/// A node that has had only one value. The plan's lines are still to be added to that.
struct Steady {
    slot: Slot,
    value: u32,
    /// Those of the value, which need not be in the processor's cache.
    head: u128,
    length: usize,
}

#[derive(Clone, Copy)]
struct Slot {
    node: u32,
    column: u32,
    field_hash: u16,
    kind: Kind,
}

impl Collector {
    /// Forgets the block before.
    pub fn start_block(&mut self, is_counted: bool) {
        (self.columns, self.plans, self.plan_of_schema, self.count) = Default::default();
        self.is_counting = is_counted;
        self.values.clear();
        if self.names.is_crowded() {
            self.names = FieldNames::default();
        }
    }

    pub fn abandon_block(&mut self) {
        self.is_counting = false;
    }

    /// Gives `index` each scalar with the [`field_hash`] of its key, but for most that it was given before in this block.
    #[inline(always)]
    pub fn add(&mut self, record: &Record<'_>, mut index: impl FnMut(u16, &[u8])) {
        // `*` passes over asides.
        if record.is_aside() || !self.is_counting || self.count_values(record, &mut index).is_none() {
            self.is_counting &= record.is_aside();
            record.fields().for_each(|field| index(field_hash(field.name()), field.value.bytes));
        }
    }

    /// None if the record has too many nodes, or the block too many names.
    #[inline(always)]
    fn count_values(&mut self, record: &Record<'_>, index: &mut impl FnMut(u16, &[u8])) -> Option<()> {
        let (nodes, schema) = (record.nodes(), record.schema()?);
        let (line, this) =
            (self.count.lines as u32, LineCount { lines: 1, time: TimeRange::at(record.time()) });
        let plan = match self.plan_of_schema.get(&schema).copied() {
            Some(known) => known,
            None => self.add_plan(nodes, schema, index)?,
        };
        let Self { columns, plans, values, .. } = self;
        let Plan { count, steady, varying, uncounted, .. } = &mut plans[plan];
        for at in (0..steady.len()).rev() {
            let Steady { slot, value, head, length } = steady[at];
            let text = nodes.value(slot.node as usize);
            if !(text.has(head, length) && (text.is_short() || values.is(value, text))) {
                std::hint::cold_path();
                values.add_lines(value, *count, slot.kind == Kind::String);
                varying.push(steady.swap_remove(at).slot);
            }
        }
        for at in (0..varying.len()).rev() {
            let slot = varying[at];
            match slot.look_up(nodes, &mut columns[slot.column as usize].variety, values, index) {
                Some(value) => values.add_line(value, line, this.time, slot.kind == Kind::String),
                None => uncounted.extend(varying.swap_remove(at).if_scalar()),
            }
        }
        for slot in uncounted {
            index(slot.field_hash, nodes.scalar(slot.node as usize));
        }
        *count += this;
        self.count += this;
        Some(())
    }

    #[inline(never)]
    fn add_plan(
        &mut self,
        nodes: RecordNodes<'_>,
        schema: SchemaId,
        index: &mut impl FnMut(u16, &[u8]),
    ) -> Option<usize> {
        let (count, columns, steady, varying, uncounted) = Default::default();
        let mut plan = Plan { count, columns, steady, varying, uncounted };
        let (mut slots, number) = (Vec::with_capacity(nodes.count()), self.plans.len() + 1);
        self.names.each(nodes, |node, key, path, names| {
            let slot =
                Slot { node: node as u32, column: 0, field_hash: field_hash(key), kind: nodes.kind(node) };
            if slot.kind == Kind::Null {
                plan.uncounted.extend(slot.if_scalar());
            }
            for name in names {
                let entry = self.columns.entry(name.number);
                let (slot, column) = (Slot { column: entry.index() as u32, ..slot }, entry.or_default());
                column.repeats = column.schema == number;
                // Where one line has the name at two paths, which is meant depends on how a query spells it.
                column.variety.is_given_up |= !name.is_sure || column.repeats && column.path != path;
                // Its values are of several keys, and the index needs each with its own.
                column.variety.is_given_up |= name.is_cut();
                // An object's fields are counted, which is enough. And `[]` is a key of a group, but no value to a measure.
                column.variety.is_given_up |= slot.kind == Kind::Object;
                let is_listed = name.is_sure && !matches!(slot.kind, Kind::Null | Kind::Object);
                if column.schema == 0 || is_listed && (!column.is_listed || name.spelling < column.spelling) {
                    (column.spelling, column.is_listed) = (name.spelling.clone(), is_listed);
                }
                (column.schema, column.path) = (number, path);
                slots.extend((slot.kind != Kind::Null).then_some(slot));
            }
        })?;
        plan.columns = slots.iter().map(|slot| slot.column).collect();
        plan.columns.sort_unstable();
        plan.columns.dedup();
        for slot in slots {
            let column = &mut self.columns[slot.column as usize];
            match slot.look_up(nodes, &mut column.variety, &mut self.values, index) {
                Some(_) if column.repeats => plan.varying.push(slot),
                Some(value) => {
                    let HeadedText { bytes, head } = nodes.value(slot.node as usize);
                    plan.steady.push(Steady { slot, value, head, length: bytes.len() });
                }
                None => plan.uncounted.extend(slot.if_scalar()),
            }
        }
        self.plan_of_schema.insert(schema, self.plans.len());
        self.plans.push(plan);
        Some(self.plans.len() - 1)
    }

    /// None unless all the block's records were added and counted.
    pub fn summary(&mut self, info: &BlockInfo) -> Option<BlockSummary> {
        if !mem::take(&mut self.is_counting)
            || self.count.lines != if is_asides(info) { 0 } else { own_records(info)? }
        {
            return None;
        }
        for Plan { count, steady, .. } in &mut self.plans {
            steady.drain(..).for_each(|Steady { slot, value, .. }| {
                self.values.add_lines(value, *count, slot.kind == Kind::String)
            });
        }
        let no_values = |(lacking, column): (_, &Column)| FieldCounts {
            all: self.count,
            lacking,
            values: Vec::with_capacity(column.variety.counted()),
        };
        let mut counts = Vec::from_iter(self.lacking().into_iter().zip(self.columns.values()).map(no_values));
        for (column, value) in
            self.values.iter().filter(|it| !self.columns[it.0 as usize].variety.is_given_up)
        {
            counts[column as usize].values.push(value);
        }
        let field = |(column, counts): (&mut Column, FieldCounts<'_>)| FieldSummary {
            name: mem::take(&mut column.spelling),
            lines: self.count.lines - counts.lacking.lines,
            is_listed: column.is_listed,
            counts: (!column.variety.is_given_up).then(|| Counts::new(&counts, Vec::new())),
        };
        Some(BlockSummary {
            count: self.count,
            fields: self.columns.values_mut().zip(counts).map(field).collect(),
        })
    }

    /// For each column, the lines of the schemas that lack it. It takes no step for each of those, as they are most.
    fn lacking(&self) -> Vec<LineCount> {
        let mut lacking = vec![LineCount { time: TimeRange::EMPTY, ..self.count }; self.columns.len()];
        let [mut earliest, mut latest] = [(); 2].map(|()| Vec::from_iter(&self.plans));
        earliest.sort_unstable_by_key(|plan| plan.count.time.from);
        latest.sort_unstable_by_key(|plan| std::cmp::Reverse(plan.count.time.to));
        for plan in &earliest {
            plan.columns.iter().for_each(|&column| lacking[column as usize].lines -= plan.count.lines);
        }
        for order in [earliest, latest] {
            let mut first_without = vec![0; self.columns.len()];
            for (at, plan) in order.iter().enumerate() {
                for &column in &plan.columns {
                    let first = &mut first_without[column as usize];
                    *first += usize::from(*first == at);
                }
            }
            for (count, first) in lacking.iter_mut().zip(first_without) {
                count.time = order.get(first).map_or(count.time, |plan| count.time.hull(plan.count.time));
            }
        }
        lacking
    }
}

impl Slot {
    /// The number of its value, unless the column is given up.
    #[inline(always)]
    fn look_up(
        self,
        nodes: RecordNodes<'_>,
        variety: &mut Variety,
        values: &mut Values,
        index: &mut impl FnMut(u16, &[u8]),
    ) -> Option<u32> {
        let text = nodes.value(self.node as usize);
        variety.lookups += 1;
        match values.find(self.column, text) {
            None => self.insert(text, variety, values, index),
            known => known,
        }
    }

    #[cold]
    #[inline(never)]
    fn insert(
        self,
        text: HeadedText<'_>,
        variety: &mut Variety,
        values: &mut Values,
        index: &mut impl FnMut(u16, &[u8]),
    ) -> Option<u32> {
        values.insert(self.column, variety, text).inspect(|_| index(self.field_hash, text.bytes))
    }

    fn if_scalar(self) -> Option<Self> {
        (self.kind != Kind::Object).then_some(self)
    }
}
