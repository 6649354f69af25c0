//! What matching holds in memory grows with the rules' text, and not with a product of their numbers.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use spoor_model::{Source, SourceId, SourceSettings, Timestamp};
use spoor_records::Parser;
use spoor_rules::{Detector, RuleSet, load};

struct Measuring;

static HELD: AtomicUsize = AtomicUsize::new(0);

// SAFETY: every call is passed to the system allocator unchanged.
unsafe impl GlobalAlloc for Measuring {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.fetch_add(layout.size(), Relaxed);
        // SAFETY: the caller's promises are those that `System` needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD.fetch_sub(layout.size(), Relaxed);
        // SAFETY: `alloc` got the pointer from `System`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Measuring = Measuring;

#[test]
fn a_filter_is_held_once_however_many_rules_it_applies_to() {
    let hosts = Vec::from_iter((0..2_000).map(|at| format!("lab-{at}"))).join(", ");
    let mut yaml = format!("id: lab\nfilter: {{rules: any, lab: {{host: [{hosts}]}}, condition: not lab}}\n");
    yaml.extend((0..300).map(|at| format!("---\nid: r{at}\ndetection: {{s: {{a: evil}}, condition: s}}\n")));
    let set = RuleSet::compile(load(yaml.as_bytes()).into_iter().map(Result::unwrap));
    let (name, url, settings) = ("s".into(), String::new(), SourceSettings::default());
    let source = Source { id: SourceId(1), name, url, added_at: Timestamp::default(), settings };
    let (mut detector, mut parser, mut matches) = (Detector::new(&set, &source), Parser::default(), 0);
    for line in [r#"{"a":"evil","host":"lab-7"}"#, r#"{"a":"evil","host":"prod"}"#] {
        detector.detect(&parser.parse_line(line.as_bytes()), |_| matches += 1);
    }
    assert_eq!(matches, 300);
    assert!(HELD.load(Relaxed) < 30 << 20, "{} MiB", HELD.load(Relaxed) >> 20);
}
