//! Detection runs on every record that is indexed, so it must not allocate.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use spoor_model::{Source, SourceId, SourceSettings, Timestamp};
use spoor_records::Parser;
use spoor_rules::{Detector, RuleSet, load};

struct Counting;

thread_local! {
    static ALLOCATIONS: Cell<u64> = const { Cell::new(0) };
}

// SAFETY: every call is passed to the system allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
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
