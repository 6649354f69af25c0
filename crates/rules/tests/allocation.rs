//! Detection runs on every record that is indexed, so it must not allocate.
//! Allocations also measure the work of exact sums, whatever the speed of the machine.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use spoor_model::{Source, SourceId, SourceSettings, Timestamp};
use spoor_records::Parser;
use spoor_rules::{Correlator, Detector, Horizon, LinePlace, Observed, RuleSet, load};

struct Counting;

thread_local! {
    static ALLOCATIONS: Cell<u64> = const { Cell::new(0) };
    static BYTES: Cell<u64> = const { Cell::new(0) };
}

// SAFETY: every call is passed to the system allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        BYTES.set(BYTES.get() + layout.size() as u64);
        // SAFETY: the caller's promises are those that `System` needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `alloc` got the pointer from `System`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[test]
fn a_warm_detector_allocates_nothing() {
    let yaml = "id: a\nquery: evil\n---\nid: b\nlogsource: {category: process_creation}\n\
                detection: {s: {Image|contains: evil}, condition: s}";
    let set = RuleSet::compile(load(yaml.as_bytes()).into_iter().map(Result::unwrap));
    let (name, url, settings) = ("s".into(), String::new(), SourceSettings::default());
    let source = Source { id: SourceId(1), name, url, added_at: Timestamp::default(), settings };
    let (mut detector, mut parser, mut matches) = (Detector::new(&set, &source), Parser::default(), 0);
    let mut allocations_of_a_pass = || {
        let before = ALLOCATIONS.get();
        for line in
            [r#"{"Channel":"Security","EventID":4688,"NewProcessName":"\\evil"}"#, "Mar  1 10:00:00 h su: ok"]
        {
            detector.detect(&parser.parse_line(line.as_bytes()), |_| matches += 1);
        }
        ALLOCATIONS.get() - before
    };
    assert!(allocations_of_a_pass() > 0);
    assert_eq!((allocations_of_a_pass(), matches), (0, 4));
}

#[test]
fn windows_after_a_refund_do_not_each_add_up_the_packed_payments() {
    const PAYMENTS: u64 = 3_000;
    let yaml = "id: r\nwindow: 1h\nquery: v=* | stats sum(v) as s | where s >= 100";
    let set = RuleSet::compile(load(yaml.as_bytes()).into_iter().map(Result::unwrap));
    let (name, url, settings) = ("s".into(), String::new(), SourceSettings::default());
    let source = Source { id: SourceId(1), name, url, added_at: Timestamp::default(), settings };
    let (mut detector, mut parser) = (Detector::new(&set, &source), Parser::default());
    let (mut correlator, now) = (Correlator::default(), Timestamp::from_seconds(7_200));
    let mut judge = |payments: Vec<(u64, &str)>| {
        for (record, amount) in payments {
            let (text, time) = (format!(r#"{{"v":{amount}}}"#), Timestamp::from_seconds(record as i64));
            detector.detect(&parser.parse_line(text.as_bytes()), |matched| {
                let (line, source, file) = (LinePlace::default(), source.id, "f");
                let observed = Observed { line, source, file, record, text: "", time, historical: false };
                correlator.observe(&set, observed, matched.tallies, now);
            });
        }
        let before = BYTES.get();
        (correlator.advance(&set, &Horizon::at(now)).len(), BYTES.get() - before)
    };
    let from = |first| (first..first + PAYMENTS).map(|second| (second, "1.25"));
    assert_eq!(judge(from(0).collect()).0, 1);
    let (alerts, bytes) = judge(from(3_601).chain([(3_599, "-1000000")]).collect());
    assert_eq!(alerts, 0);
    assert!(bytes < 2_000 * PAYMENTS, "{bytes}");
}
