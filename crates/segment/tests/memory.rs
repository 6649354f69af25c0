//! What indexing and planning take of memory. It is a program of its own, so that no other test adds to its peak.

use spoor_query::{Expr, Pattern, Test};
use spoor_records::Parser;
use spoor_segment::{Builder, Plan};

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kilobytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    kilobytes.unwrap().parse::<usize>().unwrap() << 10
}

#[test]
fn long_lines_and_long_lists_stay_within_bounds() {
    a_line_of_short_words_takes_a_few_times_its_size();
    a_list_too_long_to_look_up_leaves_the_rest_of_the_filter_to_the_index();
}

fn a_line_of_short_words_takes_a_few_times_its_size() {
    for unit in ["a ", "a.", "1-", "a1/", "é "] {
        let line = unit.repeat((8 << 20) / unit.len());
        Builder::default().add_record(&Parser::default().parse_line(line.as_bytes()));
        assert!(peak_bytes() < 20 * line.len(), "{unit:?}: {} MiB", peak_bytes() >> 20);
    }
}

fn a_list_too_long_to_look_up_leaves_the_rest_of_the_filter_to_the_index() {
    let part = |text: &str| Expr::anywhere(Test::Pattern(Pattern::substring(text)));
    let list =
        |count| Expr::any((0..count).map(|at| part(&format!("quick brown foxes jump over lazy dogs {at}"))));
    let plan = Plan::new(&Expr::all([list(400_000), part("mimikatz")]));
    assert!(!plan.must_scan() && plan.lookups() < 100, "{}", plan.lookups());
    assert!(!Plan::new(&list(50_000)).must_scan());
}
