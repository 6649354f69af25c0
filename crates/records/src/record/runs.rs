//! Parses a block's records some at a time, for a caller that will ask each of them everything.
//!
//! All that indexing does to one record is more code than the processor's nearest cache holds. So each step is taken
//! for a whole *run* of records before the next begins. See journal/runs-of-records.md.

use std::mem;

use crate::{Block, Parser, RawRecord, Record};

const RECORDS_MAX: usize = 32;
/// A longer record is a run by itself, so only the first parser ever grows large buffers.
const BYTES_MAX: usize = 32 << 10;

impl Parser {
    /// Gives `visit` the records in their order, in runs, and this parser for whatever else it must parse meanwhile.
    pub fn each_run<'a>(
        &mut self,
        block: &Block<'_>,
        records: impl Iterator<Item = RawRecord<'a>>,
        mut visit: impl FnMut(&[(RawRecord<'_>, Record<'_>)], &mut Self),
    ) {
        let (mut records, mut parsers) = (records.peekable(), mem::take(&mut self.of_run));
        parsers.resize_with(RECORDS_MAX, Self::default);
        while let Some(start) = records.peek().map(|raw| raw.offset) {
            let mut run = Vec::with_capacity(RECORDS_MAX);
            for parser in &mut parsers {
                let fits = |raw: &RawRecord<'_>| run.is_empty() || raw.range().end <= start + BYTES_MAX;
                let Some(raw) = records.next_if(fits) else { break };
                let record = parser.parse(block, raw);
                record.parser.spare.set(Some(record.parse_format()));
                run.push((raw, record));
            }
            for (_, record) in &run {
                let table = record.parser.spare.take().expect("its format has just been parsed");
                record.parser.parsed.get_or_init(|| record.add_readings(table));
            }
            for (_, record) in &run {
                record.time();
            }
            // This parser numbers the schemas for all, so that each has one number.
            for (_, record) in &run {
                record.parser.schema.get_or_init(|| record.find_schema(self.schemas.get_mut()));
            }
            visit(&run, self);
        }
        self.of_run = parsers;
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use super::*;
    use crate::{loose_file, read_file};

    #[test]
    fn a_record_in_a_run_says_what_it_says_alone() {
        let line = |at: usize| match at % 7 {
            0 => format!("{{\"time\":{},\"url\":\"/a%2Fb{at}\"}}\n", 1_772_359_200 + at),
            1 => format!("2026-03-01T10:00:00Z user=ann{at} note={}\n", "x".repeat(at * at % BYTES_MAX * 2)),
            _ => format!("  and so on, {at}\n"),
        };
        let text = String::from_iter((0..300).map(line));
        let (mut alone, mut in_runs, mut longest) = (Vec::new(), Vec::new(), 0);
        let says = |it: &Record<'_>| (it.number(), it.time(), it.format(), it.text().to_vec(), it.schema());
        let mut parser = Parser::default();
        read_file(
            text.as_bytes(),
            loose_file("a", Default::default()),
            &Default::default(),
            Default::default(),
            |block| {
                parser.each_run(block, block.records(), |run, parser| {
                    longest = longest.max(run.len());
                    in_runs.extend(run.iter().map(|(_, record)| says(record)));
                    alone.extend(run.iter().map(|&(raw, _)| says(&parser.parse(block, raw))));
                });
                ControlFlow::Continue(())
            },
        )
        .unwrap();
        assert!(in_runs.iter().map(|it| it.0).eq(1..=300));
        assert_eq!((in_runs, longest), (alone, RECORDS_MAX));
    }
}
