//! The bugs that the README lists. Each test runs the script that shows its bug on the real programs, and is expected to fail.
//!
//! The scripts are kept outside this repository, and some take minutes and 8 GB. `SPOOR_BUG_SCRIPTS` names a folder of sets, each
//! with `scripts/` and a program `run`. Those that upgrade also need `SPOOR_OLD_PROGRAMS`, a folder with the `spoor` of 0.4.0.

use std::path::Path;
use std::process::Command;

const FIRST_PORT: usize = 10_000;
const PORTS_PER_SCRIPT: usize = 100;
/// These have no script. Their entries in the journal name their tests.
const WITH_TESTS_ELSEWHERE: &[&str] = &[
    "hung_segment_stops_merging",
    "slow_receiver_with_backlog_gets_repeats",
    "reindex_moves_lines_past_scheduled_rule",
    "restore_pages_again_after_new_time_field",
    "scheduled_rows_still_alert_twice",
    "feed_given_again_after_upgrade_alerts_twice",
    "small_files_are_over_scan_limit",
    "growing_object_leaves_false_gap",
    "new_append_blobs_on_slow_store_leave_false_gaps",
    "table_copied_into_folder_doubles_its_rows",
    "versions_read_late_double_moved_object",
    "restore_changes_ids_of_undated_scheduled_alerts",
];

fn script_of(test: &str) -> &str {
    test.trim_start_matches("known_issue_")
}

fn assert_mended(test: &str) {
    let sets = std::env::var("SPOOR_BUG_SCRIPTS").expect("SPOOR_BUG_SCRIPTS names the scripts' folder");
    let mut sets = std::fs::read_dir(sets).unwrap().map(|it| it.unwrap().path());
    let set = sets.find(|it| it.join(format!("scripts/{}.py", script_of(test))).exists()).unwrap();
    let ports = FIRST_PORT + PORTS_PER_SCRIPT * TESTS.iter().position(|it| *it == test).unwrap();
    let mut run = Command::new(set.join("run"));
    run.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    run.arg("--bin").arg(Path::new(env!("CARGO_BIN_EXE_spoor")).parent().unwrap());
    run.args(std::env::var("SPOOR_OLD_PROGRAMS").map(|it| format!("--old-bin={it}")));
    assert!(run.args(["--jobs=1", &format!("--ports={ports}"), script_of(test)]).status().unwrap().success());
}

#[test]
fn the_readme_has_a_line_for_each_of_these_and_no_other() {
    let (_, section) = include_str!("../../../README.md").split_once("## Known issues").unwrap();
    let listed = section.split("(journal/bugs/").skip(1).map(|rest| rest.split_once(".md)").unwrap().0);
    let (elsewhere, here): (Vec<_>, Vec<_>) = listed.partition(|it| WITH_TESTS_ELSEWHERE.contains(it));
    assert_eq!(here, Vec::from_iter(TESTS.iter().map(|it| script_of(it))));
    assert_eq!(elsewhere.len(), WITH_TESTS_ELSEWHERE.len());
}

macro_rules! expected_to_fail {
    ($($test:ident,)*) => {
        const TESTS: &[&str] = &[$(stringify!($test),)*];
        $(
            #[test]
            #[ignore = "known issue: the README describes it"]
            fn $test() {
                assert_mended(stringify!($test));
            }
        )*
    };
}

expected_to_fail! {
    known_issue_mixed_releases_give_counts_of_neither,
    known_issue_next_log_with_equal_lines_loses_them,
    known_issue_undated_log_that_repeats_itself_never_alerts_again,
}
