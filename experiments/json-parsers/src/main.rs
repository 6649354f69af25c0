//! Parses the records of JSON log files with each parser, on one core.

use std::hint::black_box;
use std::ops::ControlFlow;
use std::time::Instant;

use spoor_records::{Parser, ReadOptions, loose_file, read_file};

fn main() {
    let (mut bytes, mut seconds) = (0, [0.0; 3]);
    let (mut ours, mut copy, mut buffers) = (Parser::default(), Vec::new(), simd_json::Buffers::default());
    let mut spare_tape = Some(simd_json::Tape::null());
    for path in std::env::args().skip(1) {
        let (input, file) = (std::fs::File::open(&path).unwrap(), loose_file(&path, Default::default()));
        read_file(input, file, &Default::default(), ReadOptions::default(), |block| {
            let best = |parse: &mut dyn FnMut(&[u8])| {
                let run = |_| {
                    let start = Instant::now();
                    block.records().for_each(|record| parse(record.bytes));
                    start.elapsed()
                };
                (0..5).map(run).min().unwrap().as_secs_f64()
            };
            bytes += block.bytes().len();
            seconds[0] += best(&mut |line| assert_eq!(ours.parse_line(line).format(), "json"));
            seconds[1] += best(&mut |line| {
                // It decodes in place, and the raw record is still needed afterwards.
                copy.clear();
                copy.extend_from_slice(line);
                let mut tape = spare_tape.take().unwrap().reset();
                simd_json::fill_tape(&mut copy, &mut buffers, &mut tape).unwrap();
                spare_tape = Some(black_box(tape).reset());
            });
            seconds[2] +=
                best(&mut |line| _ = black_box(serde_json::from_slice::<serde_json::Value>(line).unwrap()));
            ControlFlow::Continue(())
        })
        .unwrap();
    }
    let [ours, tape, tree] = seconds.map(|seconds| bytes as f64 / 1e6 / seconds);
    println!("MB/s: spoor {ours:.0}, simd-json tape {tape:.0}, serde_json value {tree:.0}");
}
