//! Two writers that mean different things give the same bytes. The default hides none of their text, and a setting tells which it was.

use spoor_model::{LineEnd, ReadSettings, Timestamp};

use crate::harness::{Outcome, Reading, one, read, time, values};

fn read_with(file: &str, set: impl FnOnce(&mut ReadSettings)) -> Outcome {
    let mut settings = ReadSettings::default();
    set(&mut settings);
    Reading::with(settings).run(file.as_bytes()).unwrap()
}

#[test]
fn lines_of_returns_after_a_line_feed_are_a_clients_returns_in_a_line_that_is_still_being_written() {
    let line = |user: &str, end: &str| format!("user={user}{end}");
    let of_returns = [line("ann", "\n"), line("bob", "\r"), line("eve", "\r")].concat();
    let of_feeds = [line("ann", "\n"), line("bob\ruser=eve\r", "\n")].concat();
    assert_eq!(of_feeds.strip_suffix('\n'), Some(&*of_returns));

    let (early, finished) = (read(&of_returns), read(&of_feeds));
    assert_eq!(early.raws(), finished.raws(), "a saved line must not change as its file grows");
    assert_eq!(values(&early.records[1], "user"), ["bob\ruser=eve", "eve"]);
    let names_setting = |it: &Outcome| it.summary.warning.as_ref().is_some_and(|it| it.contains("line_end"));
    assert!(names_setting(&early) && !names_setting(&finished));
    for (end, records) in [(LineEnd::Cr, 3), (LineEnd::Lf, 2)] {
        let settled = read_with(&of_returns, |it| it.line_end = Some(end));
        assert_eq!((settled.records.len(), names_setting(&settled)), (records, false));
    }
}

#[test]
fn undated_lines_of_returns_around_a_line_feed_are_two_lines_with_a_clients_returns() {
    let line = |user: &str, end: &str| format!("user={user}{end}");
    let of_returns = [line("ann", "\r"), line("bob", "\n"), line("eve", "\r")].concat();
    assert_eq!(of_returns, [line("ann\ruser=bob", "\n"), line("eve\r", "")].concat());
    assert_eq!(values(&read(&of_returns).records[0], "user"), ["ann\ruser=bob", "bob"]);
    assert_eq!(read_with(&of_returns, |it| it.line_end = Some(LineEnd::Cr)).records.len(), 3);
}

#[test]
fn a_date_between_two_words_and_more_is_a_mention_or_follows_a_host_and_a_program() {
    let date = "2020-01-01 00:00:00";
    let with_header = |host, program, message| format!("{host} {program} {date} {message}");
    let of_purge = |user| format!("purged through {date} by {user}");
    assert_eq!(with_header("purged", "through", "by ann"), of_purge("ann"));
    let record = one(of_purge("ann"));
    assert_eq!((record.time, record.time_is_guessed), (time("2020-01-01T00:00:00Z"), true));
}

#[test]
fn an_open_cell_is_a_stray_quote_unless_the_format_says_csv() {
    let row = |note: &str| format!("2026-03-01T10:00:00Z,ann,{note}\n");
    let start = format!("time,user,note\n{}", row("a").repeat(3));
    let unquoted = [start.clone(), row("\"b"), row("c")].concat();
    let quoted = start + &row(&format!("\"b\n{}\"", row("c")));
    assert!(quoted.starts_with(&unquoted));
    assert_eq!(read(&unquoted).records.len(), 5);
    assert_eq!(read_with(&quoted, |it| it.format = Some("csv".into())).records.len(), 4);
}

/// Only a vendor's names tell the two apart.
#[test]
fn a_batch_of_no_known_format_is_one_event_with_a_list_and_keeps_every_value() {
    let items = r#"[{"timeUnixNano":"1772000000000000000","body":"ann"},{"timeUnixNano":"1772359200000000000","body":"bob"}]"#;
    for [outer, inner, list] in [["exports", "groups", "lines"], ["incident", "evidence", "steps"]] {
        let record = one(format!(r#"{{"{outer}":[{{"{inner}":[{{"{list}":{items}}}]}}]}}"#));
        let bodies = record.fields.iter().filter(|(path, _)| path.ends_with(".body"));
        assert_eq!(Vec::from_iter(bodies.map(|(_, value)| value)), ["ann", "bob"]);
        assert_eq!((record.time, record.time_is_guessed), (Timestamp::from_seconds(1_772_359_200), true));
    }
}
