//! What long lists of indicators take to match. It is a program of its own, so that no other test adds to its peak.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_model::{Source, SourceId, SourceSettings, Timestamp};
use spoor_records::Parser;
use spoor_rules::{Detector, RuleSet, load};

struct Measuring;

thread_local! {
    /// Now, and at most.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

fn note(change: isize) {
    let (held, peak) = HELD.get();
    HELD.set((held + change, peak.max(held + change)));
}

// SAFETY: every call is passed to the system allocator unchanged.
unsafe impl GlobalAlloc for Measuring {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        note(layout.size() as isize);
        // SAFETY: the caller's promises are those that `System` needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        note(-(layout.size() as isize));
        // SAFETY: `alloc` got the pointer from `System`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Measuring = Measuring;

fn peak_mebibytes(work: impl FnOnce()) -> isize {
    HELD.set((0, 0));
    work();
    HELD.get().1 >> 20
}

/// A rule, and one of its values.
fn hashes(id: u64, key: &str, count: usize) -> (String, String) {
    let mut random = StdRng::seed_from_u64(id);
    let hash = |_| format!("{:032x}{:032x}", random.random::<u128>(), random.random::<u128>());
    let hashes = Vec::from_iter((0..count).map(hash));
    let rule = format!("id: list{id}\ndetection: {{s: {{{key}: [{}]}}, condition: s}}\n", hashes.join(", "));
    (rule, hashes[count / 2].clone())
}

fn compile(rules: &[String]) -> RuleSet {
    RuleSet::compile(rules.iter().flat_map(|it| load(it.as_bytes())).map(Result::unwrap))
}

fn detect(set: &RuleSet, name: &str, field_map: &[(&str, &str)], line: &str) -> Vec<String> {
    let field_map = field_map.iter().map(|&(from, to)| (from.into(), to.into())).collect();
    let (name, settings) = (name.into(), SourceSettings { field_map, ..Default::default() });
    let source =
        Source { id: SourceId(1), name, url: String::new(), added_at: Timestamp::default(), settings };
    let (mut parser, mut ids) = (Parser::default(), Vec::new());
    Detector::new(set, &source)
        .detect(&parser.parse_line(line.as_bytes()), |it| ids.push(it.rule.id.clone()));
    ids
}

/// All saved rules may take 512 MiB, and each of these takes about 20.
#[test]
fn lists_that_all_match_take_little_more_than_the_rules() {
    let keys = ["f", "f|contains", "f|endswith", "f|contains"];
    let (rules, values): (Vec<_>, Vec<_>) = (0..).zip(keys).map(|(id, key)| hashes(id, key, 100_000)).unzip();
    let (set, line) = (compile(&rules), serde_json::json!({ "f": values }).to_string());
    let peak = peak_mebibytes(|| assert_eq!(detect(&set, "s", &[], &line).len(), keys.len()));
    assert!(peak < 250, "{peak} MiB");
}

#[test]
fn sources_share_a_list_whatever_else_sets_them_apart() {
    let (list, value) = hashes(0, "f|contains", 20_000);
    let own = (0..30).map(|at| format!("id: r{at}\nquery: zzz\nsources: [s{at}]"));
    let set = compile(&Vec::from_iter(own.chain([list])));
    let line = format!(r#"{{"f":"{value}","g":"zzz"}}"#);
    let peak = peak_mebibytes(|| {
        for at in 0..30 {
            let name = format!("s{at}");
            assert_eq!(detect(&set, &name, &[("other", &name)], &line), [format!("r{at}"), "list0".into()]);
        }
    });
    assert!(peak < 60, "{peak} MiB");
    assert!(detect(&set, "_audit", &[], &line).is_empty());
    assert!(detect(&set, "mapped", &[("F", "h")], &line).is_empty());
    assert_eq!(detect(&set, "mapped", &[("F", "h")], &format!(r#"{{"h":"{value}"}}"#)), ["list0"]);
}

#[test]
fn a_list_is_held_once_whatever_its_field_is_called() {
    let (list, value) = hashes(0, "f|contains", 20_000);
    let set = compile(&[list]);
    let peak = peak_mebibytes(|| {
        for name in (0..30).map(|at| format!("s{at}")) {
            assert_eq!(
                detect(&set, &name, &[("f", &name)], &format!(r#"{{"{name}":"{value}"}}"#)),
                ["list0"]
            );
        }
    });
    assert!(peak < 60, "{peak} MiB");
}
