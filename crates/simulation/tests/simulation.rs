//! `SPOOR_SIMULATION_SEEDS=10000` makes this the long mode.

use std::process::Command;

/// Whether every seed passed, and what was printed.
fn simulate(arguments: &[&str]) -> (bool, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_simulate")).args(arguments).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn every_promise_holds_through_faults() {
    // Three for every two kinds of fault, so that a new kind does not thin out the others.
    let count = std::env::var("SPOOR_SIMULATION_SEEDS").unwrap_or("41".into());
    let (passed, report) = simulate(&["--count", &count]);
    assert!(
        passed,
        "{}",
        Vec::from_iter(report.lines().filter(|line| !line.contains("seconds="))).join("\n")
    );
    assert!(report.contains("upgrades="), "no run has mixed releases");
    assert!(report.contains("filters used="), "no filter has ruled out a segment");
    assert!(report.contains("counts from summaries="), "every count has read the logs");
    assert!(report.contains("wide routers checked="), "no run has a wide router");
    assert!(report.contains("mended routers checked="), "no router has been mended");
}

#[test]
fn a_deleted_index_comes_back_from_backups_that_were_made_through_faults() {
    let (passed, report) = simulate(&["--count", "12", "--restore"]);
    assert!(passed && report.contains("cut backups") && report.contains("cut restores"), "{report}");
}

#[test]
fn old_segments_and_routers_end_up_in_cold_storage_through_faults_and_a_restore() {
    let (passed, report) = simulate(&["--count", "3", "--cold"]);
    let kinds = ["cold segments=", "cold prints=", "cold routers="];
    assert!(passed && kinds.iter().all(|it| report.contains(it)), "{report}");
    let (passed, report) = simulate(&["--count", "2", "--cold", "--restore"]);
    assert!(passed && report.contains("cold segments="), "{report}");
}

#[test]
fn each_line_and_entry_of_a_watched_list_alerts_once_through_faults_and_a_restore() {
    let (passed, report) = simulate(&["--count", "8", "--lists"]);
    let has_each_kind = ["floods=", "hunted lines=", "watched lines="].iter().all(|it| report.contains(it));
    assert!(passed && has_each_kind, "{report}");
    let (passed, report) = simulate(&["--count", "3", "--lists", "--restore"]);
    assert!(passed, "{report}");
    let (_, report) = simulate(&["--count", "8", "--lists", "--plant", "pass-list-fence"]);
    assert!(report.contains("never alerted"), "{report}");
}

#[test]
fn each_new_value_alerts_once_through_faults_and_a_restore() {
    for options in [&["--count", "5", "--first-seen"][..], &["--count", "2", "--first-seen", "--restore"]] {
        let (passed, report) = simulate(options);
        assert!(passed && report.contains("first sightings="), "{report}");
    }
}

#[test]
fn answers_are_exact_again_after_chores_and_overwrites_under_false_answers_of_the_store() {
    let (passed, report) = simulate(&["--count", "60", "--chores"]);
    let chores = ["reindexes=", "dismissals=", "retentions=", "lost segments=", "counts from summaries="];
    assert!(passed && chores.iter().all(|it| report.contains(it)), "{report}");
}

#[test]
fn the_others_carry_on_while_a_loop_of_the_leader_keeps_panicking() {
    for name in ["dispatch", "discovery", "indexing", "counting", "destinations", "heartbeats", "elections"] {
        let (passed, report) = simulate(&["--count", "5", "--doom", name]);
        assert!(passed && report.contains("breakages=1"), "{name}: {report}");
    }
}

#[test]
fn a_recovered_node_takes_its_duty_back_from_a_broken_one() {
    // `--relapse` brings every seed to this case, and fails one that does not get there.
    for seed in ["15000107", "15001148"] {
        let (passed, report) = simulate(&["--seed", seed, "--doom", "discovery", "--relapse"]);
        assert!(passed, "{report}");
    }
}

#[test]
fn a_seed_gives_the_same_events_every_time() {
    let traces = ["1", "1", "2", "2"].map(|seed| simulate(&["--trace", "--seed", seed]).1);
    assert!(traces[0].lines().count() > 100);
    assert!(traces[0] == traces[1] && traces[2] == traces[3] && traces[0] != traces[2]);
}

#[test]
fn planted_faults_are_caught() {
    let symptoms = [
        ("stale-snapshot", "but a search found"),
        ("no-pin", "a pinned snapshot was collected"),
        ("no-fence", "FAILED"),
        ("alert-again", "recorded twice"),
    ];
    for (plant, symptom) in symptoms {
        // One seed in six must show it. Any change of timing deals the seeds anew, so six would be too few.
        // Only about one in four meets a stale snapshot. A sample of 120 falls short one time in 50, and this one in 2,000.
        let seeds = if plant == "stale-snapshot" { 360 } else { 30 };
        let (passed, report) = simulate(&["--count", &seeds.to_string(), "--plant", plant]);
        let caught = report.lines().filter(|line| line.contains(symptom)).count();
        assert!(!passed && caught >= seeds / 6, "{plant}: {report}");
    }
}
