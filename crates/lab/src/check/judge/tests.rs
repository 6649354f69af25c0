//! The judge, on histories written by hand: it must pass the legal ones and name what is wrong in the rest.

use super::{Promise, judge};
use crate::check::history::{
    Alert, Around, Count, Entry, Event, Failure, FileRow, HISTOGRAM_SPAN_MS, Page, Question, Seconds,
    SeenLine, Shape, Summary, Twin,
};
use crate::check::logs::{
    Content, EXPIRING, Format, KEPT, REWRITTEN, SOURCES, Term, VANISHING, digest, tag_name, timestamp,
};
use crate::check::wide::Spelling;
use crate::gap::{Code, Uncovered};

const SHORT: Content = Content {
    batch: 7,
    format: Format::Json,
    start_ms: 0,
    records: 300,
    burst: None,
    damaged: false,
    readable: 0,
    wide: false,
};
const GROWN: Content = Content { records: 320, ..SHORT };

fn at(start: Seconds, event: Event) -> Entry {
    Entry { start, end: start + 0.5, event }
}

fn upload(content: Content) -> Event {
    Event::Uploaded { in_parts: false, source: "s".into(), file: "f".into(), content }
}

fn listed(content: Content) -> Event {
    let row = FileRow { file: "f".into(), state: "indexed".into(), records: content.records };
    Event::Files { node: 0, rows: vec![row] }
}

fn lines_of(content: Content) -> Vec<SeenLine> {
    let seen = content.lines().zip(1..).map(|(line, record)| {
        let digest = digest(&line.text(content.format));
        SeenLine { source: "s".into(), file: "f".into(), record, time_ms: line.time_ms, digest }
    });
    let mut lines: Vec<_> = seen.collect();
    lines.sort_by_key(|line| std::cmp::Reverse((line.time_ms, line.record)));
    lines
}

fn answer(start: Seconds, lines: Vec<SeenLine>, change: impl FnOnce(&mut Summary)) -> Entry {
    let mut summary = Summary { status: "complete".into(), lines: lines.len(), ..Summary::default() };
    summary.lag_seconds = (start > 40.0).then_some(0.0);
    change(&mut summary);
    let page = Page { start, end: start + 0.5, lines, summary: Some(summary), ..Page::default() };
    at(start, Event::Asked { question: Question::new(Shape::Lines, Term::Everything), pages: vec![page] })
}

fn partial(from_ms: i64, to_ms: i64, reason: &str) -> impl FnOnce(&mut Summary) {
    let (from, to) = (timestamp(from_ms), timestamp(to_ms));
    move |summary| {
        summary.status = "partial".into();
        summary.uncovered = vec![Uncovered::of_old_release("s".into(), from, to, reason.into())];
    }
}

/// The file lands at 1 and is seen saved at 10. It grows at 20, which is seen saved at 30.
fn broken(more: impl IntoIterator<Item = Entry>) -> Vec<Promise> {
    let mut history = vec![
        at(0.0, Event::Began { retired_grace: 5.0, beside: false, destroyed: 1 }),
        at(0.0, Event::RuleSaved { tag: 0 }),
        at(1.0, upload(SHORT)),
        at(10.0, listed(SHORT)),
        at(20.0, upload(GROWN)),
        at(30.0, listed(GROWN)),
        at(40.0, Event::Settled),
    ];
    history.extend(more);
    history.sort_by(|a, b| a.end.total_cmp(&b.end));
    let mut promises: Vec<_> = judge(&history).violations.iter().map(|violation| violation.promise).collect();
    promises.retain(|&promise| promise != Promise::Exercised);
    promises.dedup();
    promises
}

#[test]
fn either_state_is_right_until_the_newer_is_known_to_be_saved() {
    for (start, lines) in
        [(5.0, vec![]), (5.0, lines_of(SHORT)), (25.0, lines_of(SHORT)), (25.0, lines_of(GROWN))]
    {
        assert_eq!(broken([answer(start, lines, |_| {})]), []);
    }
    assert_eq!(broken([answer(15.0, vec![], |_| {})]), [Promise::SavedIsVisible]);
    assert_eq!(broken([answer(35.0, lines_of(SHORT), |_| {})]), [Promise::SavedIsVisible]);
}

#[test]
fn a_rewritten_file_keeps_its_saved_lines_and_marks_them_unless_its_source_replaces() {
    let rewritten = Content { batch: 9_000, start_ms: 1_000_000, ..GROWN };
    let with = |source: &str, shown: &[Content], marked: std::ops::Range<usize>| {
        let upload =
            |content| Event::Uploaded { in_parts: false, source: source.into(), file: "f".into(), content };
        let lines =
            shown.iter().flat_map(|it| lines_of(*it)).map(|it| SeenLine { source: source.into(), ..it });
        let mut asked = answer(35.0, lines.collect(), |_| {});
        let Event::Asked { pages, .. } = &mut asked.event else { unreachable!() };
        pages[0].gone = marked.collect();
        let history = [
            at(1.0, upload(SHORT)),
            at(10.0, listed(SHORT)),
            at(20.0, upload(rewritten)),
            at(30.0, listed(rewritten)),
            asked,
        ];
        let promises = judge(&history).violations.into_iter().map(|violation| violation.promise);
        Vec::from_iter(promises.filter(|&promise| promise != Promise::Exercised))
    };
    assert_eq!(with(KEPT, &[rewritten, SHORT], 320..620), []);
    assert_eq!(with(KEPT, &[rewritten], 0..0), [Promise::SavedIsVisible]);
    assert_eq!(with(KEPT, &[rewritten, SHORT], 321..620), [Promise::GoneIsMarked]);
    assert_eq!(with(KEPT, &[rewritten, SHORT], 319..620), [Promise::GoneIsMarked]);
    assert_eq!(with(REWRITTEN, &[rewritten], 0..0), []);
    assert_eq!(with(REWRITTEN, &[rewritten, SHORT], 0..0), [Promise::NeverTwice, Promise::OnlyRealLines]);
}

#[test]
fn only_expired_times_may_be_called_past_the_retention() {
    let with = |to_ms| {
        let mut entry = answer(45.0, lines_of(GROWN), partial(-9_000, to_ms, "past the source's retention"));
        let Event::Asked { pages, .. } = &mut entry.event else { unreachable!() };
        pages[0].summary.as_mut().unwrap().uncovered[0].source = EXPIRING.into();
        broken([at(2.0, Event::RetentionSet { bound_ms: -6_000..-5_000 }), entry])
    };
    assert_eq!(with(-5_000), []);
    assert_eq!(with(-4_999), [Promise::WellFormed]);
}

#[test]
fn one_answer_binds_the_next() {
    let answers = [answer(4.0, lines_of(SHORT), |_| {}), answer(5.0, vec![], |_| {})];
    assert_eq!(broken(answers), [Promise::SavedIsVisible]);
}

#[test]
fn a_line_must_come_once_and_be_real() {
    let with = |change: fn(&mut Vec<SeenLine>)| {
        let mut lines = lines_of(SHORT);
        change(&mut lines);
        broken([answer(15.0, lines, |_| {})])
    };
    assert_eq!(with(|lines| lines.insert(3, lines[3].clone())), [Promise::NeverTwice]);
    assert_eq!(with(|lines| drop(lines.remove(3))), [Promise::SavedIsVisible]);
    assert_eq!(with(|lines| lines[3].digest ^= 1), [Promise::OnlyRealLines]);
    assert_eq!(with(|lines| lines.reverse()), [Promise::WellFormed]);
}

#[test]
fn a_partial_answer_excuses_only_what_it_names() {
    let (mut lines, down) = (lines_of(SHORT), "the store is unavailable");
    let lost = lines.remove(3).time_ms;
    assert_eq!(broken([answer(15.0, lines.clone(), partial(lost, lost + 1, down))]), []);
    assert_eq!(broken([answer(15.0, lines.clone(), partial(0, lost, down))]), [Promise::SavedIsVisible]);
    let gone = partial(lost, lost + 1, "part of the index is gone");
    assert_eq!(broken([answer(15.0, lines, gone)]), [Promise::NothingDeletedEarly]);
    assert_eq!(broken([answer(45.0, lines_of(GROWN), partial(0, 1, down))]), [Promise::Converges]);
}

#[test]
fn damage_to_the_index_is_an_excuse_only_until_it_could_be_mended() {
    let blamed_at = |start| {
        let excuse = partial(0, 1_000_000, "part of the index is damaged");
        broken([at(13.0, Event::IndexDamaged { what: String::new() }), answer(start, vec![], excuse)])
    };
    assert_eq!(blamed_at(11.0), [Promise::NothingDeletedEarly]);
    assert_eq!(blamed_at(15.0), []);
    assert_eq!(blamed_at(45.0), [Promise::Converges]);
}

#[test]
fn a_failed_file_is_no_excuse_in_a_source_that_had_none() {
    let excuse = partial(0, 1_000_000, "1 files could not be indexed");
    assert_eq!(broken([answer(15.0, vec![], excuse)]), [Promise::WellFormed, Promise::SavedIsVisible]);
}

#[test]
fn a_damaged_file_excuses_no_other() {
    let content = Content { batch: 8, damaged: true, ..SHORT };
    let with = |lines| {
        let damaged = Event::Uploaded { in_parts: false, source: "s".into(), file: "cut".into(), content };
        broken([at(2.0, damaged), answer(15.0, lines, partial(0, 1_000_000, "1 file could not be indexed"))])
    };
    assert_eq!(with(lines_of(SHORT)), []);
    assert_eq!(with(vec![]), [Promise::SavedIsVisible]);
}

#[test]
fn a_backfill_excuses_no_saved_line_and_does_not_last_beside_a_damaged_file() {
    let content = Content { batch: 8, damaged: true, ..SHORT };
    let with = |start, lines, code| {
        let damaged = Event::Uploaded { in_parts: false, source: "s".into(), file: "cut".into(), content };
        let gap = |summary: &mut Summary| {
            partial(0, 1_000_000, FAILED)(summary);
            summary.uncovered[0].code = code;
        };
        broken([at(2.0, damaged), answer(start, lines, gap)])
    };
    assert_eq!(with(15.0, lines_of(SHORT), Code::Backfill), []);
    assert_eq!(with(15.0, vec![], Code::Backfill), [Promise::SavedIsVisible]);
    assert_eq!(with(45.0, lines_of(GROWN), Code::FilesFailed), []);
    assert_eq!(with(45.0, lines_of(GROWN), Code::Backfill), [Promise::Converges]);
}

#[test]
fn a_file_that_was_deleted_unread_is_failed_and_excuses_no_other() {
    let lands = |file: &str| Event::Uploaded {
        in_parts: false,
        source: VANISHING.into(),
        file: file.into(),
        content: SHORT,
    };
    let row = |file: &str, state: &str, records| Event::Files {
        node: 0,
        rows: vec![FileRow { file: file.into(), state: state.into(), records }],
    };
    let gap = || {
        answer(15.0, lines_of(SHORT), |summary| {
            partial(0, 1_000_000, "1 files could not be indexed")(summary);
            summary.uncovered[0].source = VANISHING.into();
        })
    };
    let after = |more: Vec<Entry>| {
        let lost = [at(2.0, lands("lost")), at(12.0, Event::Deleted { file: "lost".into() })];
        broken(lost.into_iter().chain(more))
    };
    assert_eq!(after(vec![at(14.0, row("lost", "failed", 0)), gap()]), []);
    assert_eq!(after(vec![at(5.0, row("lost", "failed", 0))]), [Promise::WellFormed]);
    let saved = |file| at(5.0, row(file, "indexed", SHORT.records));
    assert_eq!(after(vec![saved("lost"), at(14.0, row("lost", "failed", 0))]), [Promise::WellFormed]);
    assert_eq!(after(vec![at(2.0, lands("kept")), saved("kept"), gap()]), [Promise::SavedIsVisible]);
}

/// "lost" is uploaded with each of these contents in turn, perhaps deleted, and in the end listed with these rows.
fn listed_at_last(source: &str, uploads: &[Content], is_deleted: bool, rows: &[(&str, u32)]) -> Vec<Promise> {
    let row = |file: &str, state: &str, records| FileRow { file: file.into(), state: state.into(), records };
    let rows = rows.iter().map(|&(state, records)| row("lost", state, records));
    let rows = rows.chain([row("f", "indexed", GROWN.records)]).collect();
    let uploads = uploads.iter().zip([2.0, 6.0]).map(|(&content, start)| {
        at(start, Event::Uploaded { in_parts: false, source: source.into(), file: "lost".into(), content })
    });
    // In the source that keeps old lines, the first file of the name is deleted, and the next one lives on.
    let deleted = at(if source == KEPT { 4.0 } else { 12.0 }, Event::Deleted { file: "lost".into() });
    broken(uploads.chain(is_deleted.then_some(deleted)).chain([at(45.0, Event::Files { node: 0, rows })]))
}

#[test]
fn equal_uploads_have_one_failed_row_for_each_etag() {
    let with = |in_parts, failed| {
        let upload = |start, in_parts| {
            at(
                start,
                Event::Uploaded { source: VANISHING.into(), file: "lost".into(), content: SHORT, in_parts },
            )
        };
        let mut rows = vec![FileRow { file: "lost".into(), state: "failed".into(), records: 0 }; failed];
        rows.push(FileRow { file: "f".into(), state: "indexed".into(), records: GROWN.records });
        let deleted = at(12.0, Event::Deleted { file: "lost".into() });
        broken([upload(2.0, false), upload(6.0, in_parts), deleted, at(45.0, Event::Files { node: 0, rows })])
    };
    assert_eq!([with(true, 1), with(true, 2)], [[], []]);
    assert_eq!([with(false, 2), with(true, 3)], [[Promise::NeverTwice], [Promise::NeverTwice]]);
}

#[test]
fn a_lost_upload_is_listed_only_beside_an_upload_before_it() {
    let (failed, short, grown) = (("failed", 0), ("indexed", SHORT.records), ("indexed", GROWN.records));
    let with = |uploads: &[Content], rows: &[(&str, u32)]| listed_at_last(VANISHING, uploads, true, rows);
    assert_eq!(with(&[SHORT], &[failed]), []);
    assert_eq!(with(&[SHORT, SHORT], &[short, failed]), []);
    assert_eq!(with(&[SHORT, GROWN], &[short, failed]), []);
    for (uploads, rows) in [
        (&[SHORT][..], &[short, failed][..]),
        (&[SHORT], &[("pending", 0), failed]),
        (&[SHORT], &[failed, failed]),
        (&[SHORT, SHORT], &[("pending", 0), failed]),
        (&[SHORT, GROWN], &[grown, failed, failed]),
        (&[SHORT, SHORT], &[short, failed, failed]),
    ] {
        assert!(with(uploads, rows).contains(&Promise::NeverTwice), "{rows:?} for {} uploads", uploads.len());
    }
}

#[test]
fn a_lost_upload_does_not_take_the_row_of_a_damaged_file_of_its_name() {
    let uploads = [SHORT, Content { batch: 8, damaged: true, ..GROWN }];
    for is_deleted in [false, true] {
        assert_eq!(listed_at_last(KEPT, &uploads, is_deleted, &[("failed", 0)]), []);
        assert_eq!(listed_at_last(KEPT, &uploads, is_deleted, &[]), [Promise::Converges]);
    }
}

const NEXT: Content = Content { batch: 9_000, start_ms: 1_000_000, ..GROWN };
const FAILED: &str = "1 file could not be indexed";

fn kept_upload(start: Seconds, content: Content) -> Entry {
    at(start, Event::Uploaded { in_parts: false, source: KEPT.into(), file: "lost".into(), content })
}

/// In the source that keeps old lines, "lost" lands at 2 and is overwritten at 12. An answer has a gap in its place.
fn gap_after_overwrite(start: Seconds, to_ms: i64, reason: &str, more: Vec<Entry>) -> Vec<Promise> {
    let asked = answer(start, lines_of(if start < 20.0 { SHORT } else { GROWN }), |summary| {
        partial(0, to_ms, reason)(summary);
        summary.uncovered[0].source = KEPT.into();
    });
    broken([kept_upload(2.0, SHORT), kept_upload(12.0, NEXT), asked].into_iter().chain(more))
}

#[test]
fn an_overwrite_excuses_a_gap_only_for_an_unread_upload_and_never_a_saved_line() {
    let with = |start, more| gap_after_overwrite(start, 1_000_000, FAILED, more);
    let row = FileRow { file: "lost".into(), state: "indexed".into(), records: SHORT.records };
    let saved = || at(5.0, Event::Files { node: 0, rows: vec![row.clone()] });
    assert_eq!(with(15.0, vec![]), []);
    assert_eq!(with(11.0, vec![]), [Promise::WellFormed]);
    assert_eq!(with(15.0, vec![saved()]), [Promise::WellFormed, Promise::SavedIsVisible]);
    assert_eq!(with(15.0, vec![saved(), kept_upload(7.0, SHORT)]), [Promise::SavedIsVisible]);
}

#[test]
fn an_unread_overwrite_lets_only_the_gap_for_failed_files_last() {
    let lasts = |reason, rows: &[(&str, &str, u32)]| {
        let rows = rows.iter().chain(&[("f", "indexed", GROWN.records), ("lost", "indexed", NEXT.records)]);
        let rows =
            rows.map(|&(file, state, records)| FileRow { file: file.into(), state: state.into(), records });
        let listing = at(44.0, Event::Files { node: 0, rows: rows.collect() });
        !gap_after_overwrite(45.0, 1_000_000, reason, vec![listing]).contains(&Promise::Converges)
    };
    assert!(lasts(FAILED, &[("lost", "failed", 0)]));
    assert!(!lasts(FAILED, &[]));
    assert!(!lasts("the store is unavailable", &[("lost", "failed", 0)]));
}

#[test]
fn an_upload_that_was_outgrown_unread_has_one_failed_row_unless_its_source_replaces() {
    let (failed, grown) = (("failed", 0), ("indexed", GROWN.records));
    let with = |source, rows: &[(&str, u32)]| listed_at_last(source, &[SHORT, GROWN], false, rows);
    assert_eq!([with("growing", &[grown]), with("growing", &[failed, grown])], [[], []]);
    assert_eq!(with("growing", &[failed]), [Promise::Converges]);
    assert!(with("growing", &[failed, failed, grown]).contains(&Promise::NeverTwice));
    assert!(with(crate::check::logs::REWRITTEN, &[failed, grown]).contains(&Promise::WellFormed));
}

#[test]
fn an_upload_that_was_outgrown_unread_excuses_a_gap_and_no_line() {
    const LONGER: Content = Content { records: 330, ..SHORT };
    const LONGEST: Content = Content { records: 340, ..SHORT };
    let with = |lines, more: Vec<Entry>| {
        let asked = answer(36.0, lines, partial(0, 10_000_000, FAILED));
        broken([at(31.0, upload(LONGER)), at(33.0, upload(LONGEST)), asked].into_iter().chain(more))
    };
    assert_eq!(with(lines_of(LONGEST), vec![]), []);
    assert_eq!(with(lines_of(LONGEST), vec![at(32.0, listed(LONGER))]), [Promise::WellFormed]);
    assert_eq!(with(lines_of(SHORT), vec![]), [Promise::SavedIsVisible]);
}

#[test]
fn the_gap_for_failed_files_ends_26_hours_after_they_landed() {
    let with = |minutes: i64| {
        let landed = at(2.0, Event::DamageLanded { source: KEPT.into(), at: timestamp(0) });
        gap_after_overwrite(15.0, minutes * 60_000, FAILED, vec![landed])
    };
    assert_eq!(with(26 * 60), []);
    assert_eq!(with(26 * 60 + 1), [Promise::WellFormed]);
}

#[test]
fn an_unread_overwrite_has_one_failed_row_beside_that_of_the_present_file() {
    let (failed, next) = (("failed", 0), ("indexed", NEXT.records));
    let with = |rows: &[(&str, u32)]| listed_at_last(KEPT, &[SHORT, NEXT], false, rows);
    assert_eq!([with(&[next]), with(&[failed, next])], [[], []]);
    assert_eq!(with(&[failed]), [Promise::Converges]);
    assert_eq!(with(&[failed, failed, next]), [Promise::NeverTwice]);
    assert_eq!(with(&[("indexed", SHORT.records), failed, next]), [Promise::WellFormed, Promise::NeverTwice]);
}

#[test]
fn lines_of_equal_time_come_from_the_last_added_source_first() {
    let content = Content { records: 1, ..SHORT };
    let with = |order: [usize; 2]| {
        let [first, second] = order.map(|source| SOURCES[source].to_string());
        let upload = |name: &String| Event::Uploaded {
            in_parts: false,
            source: name.clone(),
            file: name.clone(),
            content,
        };
        let line = |name: &String| SeenLine {
            source: name.clone(),
            file: name.clone(),
            ..lines_of(content).remove(0)
        };
        let lines = vec![line(&first), line(&second)];
        broken([at(2.0, upload(&first)), at(2.0, upload(&second)), answer(5.0, lines, |_| {})])
    };
    // The names of the first two descend, and those of the next two ascend.
    assert_eq!([with([1, 0]), with([3, 2])], [[], []]);
    assert_eq!([with([0, 1]), with([2, 3])], [[Promise::WellFormed], [Promise::WellFormed]]);
}

#[test]
fn no_more_nodes_may_be_gone_than_were_destroyed() {
    assert_eq!(broken([at(39.0, Event::Gone { nodes: vec![3] })]), []);
    assert_eq!(broken([at(39.0, Event::Gone { nodes: vec![3, 4] })]), [Promise::Converges]);
}

#[test]
fn a_refusal_must_give_its_reason_and_nothing_else() {
    let refusal = |is_garbled, lines| {
        let mut entry = answer(15.0, lines, |_| {});
        let Event::Asked { pages, .. } = &mut entry.event else { unreachable!() };
        let failure = Failure { http_status: Some(429), message: String::new(), is_garbled };
        (pages[0].summary, pages[0].failure) = (None, Some(failure));
        broken([entry])
    };
    assert_eq!(refusal(false, vec![]), []);
    assert_eq!(refusal(true, vec![]), [Promise::WellFormed]);
    assert_eq!(refusal(false, lines_of(SHORT)), [Promise::WellFormed]);
}

#[test]
fn a_needle_is_owed_in_every_spelling() {
    let content = Content { wide: true, records: 330, ..SHORT };
    let needle = content.line(0).needle.unwrap();
    let with = |spelling, is_found: bool| {
        let mut lines = lines_of(content);
        lines.retain(|line| is_found && content.line(line.record - 1).needle == Some(needle));
        let mut entry = answer(36.0, lines, |_| {});
        let Event::Asked { question, .. } = &mut entry.event else { unreachable!() };
        question.terms = vec![Term::Needle(needle, spelling)];
        broken([at(32.0, upload(content)), at(34.0, listed(content)), entry])
    };
    assert_eq!([with(Spelling::Ipv4, true), with(Spelling::Regex, true)], [[], []]);
    assert_eq!(with(Spelling::Regex, false), [Promise::SavedIsVisible]);
}

#[test]
fn a_count_must_be_exact() {
    for (count, expected) in
        [(299, vec![Promise::SavedIsVisible]), (300, vec![]), (301, vec![Promise::NeverTwice])]
    {
        assert_eq!(counted(Shape::Count, vec![Count { count, ..Count::default() }]), expected);
    }
}

fn counted(shape: Shape, rows: Vec<Count>) -> Vec<Promise> {
    let mut entry = answer(15.0, vec![], |_| {});
    let Event::Asked { question, pages } = &mut entry.event else { unreachable!() };
    (question.shape, pages[0].counts) = (shape, rows);
    broken([entry])
}

#[test]
fn first_and_last_sightings_must_be_exact() {
    let lines = lines_of(SHORT);
    let (first, last) = (lines[299].time_ms, lines[0].time_ms);
    let with = |first, last| {
        let (first_seen, last_seen) = (Some(timestamp(first)), Some(timestamp(last)));
        counted(Shape::Sightings, vec![Count { count: 300, first_seen, last_seen, ..Count::default() }])
    };
    assert_eq!(with(first, last), []);
    assert_eq!(with(first - 1, last), [Promise::OnlyRealLines]);
    assert_eq!(with(first, lines[100].time_ms), [Promise::SavedIsVisible]);
}

#[test]
fn a_count_may_lack_times_only_if_all_its_lines_lie_in_named_gaps() {
    let lines = lines_of(SHORT);
    let (first, last) = (lines[299].time_ms, lines[0].time_ms);
    let lacks_times = |start, gap_to: Option<i64>, row| {
        let mut entry = answer(start, vec![], |summary| {
            if let Some(to) = gap_to {
                partial(first, to, "the store is unavailable")(summary);
            }
        });
        let Event::Asked { question, pages } = &mut entry.event else { unreachable!() };
        (question.shape, pages[0].counts) = (Shape::Sightings, vec![row]);
        broken([entry]).contains(&Promise::WellFormed)
    };
    let two = || Count { count: 2, ..Count::default() };
    assert!(!lacks_times(15.0, Some(last + 1), two()));
    assert!(lacks_times(15.0, Some(last), two()));
    assert!(lacks_times(15.0, None, two()));
    // The file may not be indexed yet, which is no gap.
    assert!(lacks_times(5.0, None, two()));
    for count in [0, 2] {
        let half = Count { count, first_seen: Some(timestamp(first)), ..Count::default() };
        assert!(lacks_times(15.0, Some(last + 1), half));
    }
}

#[test]
fn a_gap_may_not_be_wider_than_the_file_that_it_blames() {
    let lines = lines_of(GROWN);
    let (first, last) = (lines[319].time_ms, lines[0].time_ms);
    let with_gap = |from, to| broken([answer(25.0, vec![], partial(from, to, "log file f: changed"))]);
    assert_eq!(with_gap(first, last + 1), []);
    assert_eq!(with_gap(first - 1, last + 1), [Promise::WellFormed]);
    assert_eq!(with_gap(first, last + 2), [Promise::WellFormed]);
}

#[test]
fn a_histogram_must_put_each_line_in_its_span() {
    let row =
        |span, count| Count { time: Some(timestamp(span * HISTOGRAM_SPAN_MS)), count, ..Count::default() };
    assert_eq!(counted(Shape::Histogram, vec![row(0, 300)]), []);
    assert_eq!(counted(Shape::Histogram, vec![]), [Promise::SavedIsVisible]);
    assert_eq!(counted(Shape::Histogram, vec![row(0, 300), row(1, 1)]), [Promise::NeverTwice]);
}

#[test]
fn context_is_the_neighbours_in_the_order_of_the_file() {
    let with = |records: &[u32]| {
        let all = lines_of(SHORT);
        let line = |&record: &u32| all.iter().find(|line| line.record == record).unwrap().clone();
        let mut entry = answer(15.0, records.iter().map(line).collect(), |_| {});
        let Event::Asked { question, .. } = &mut entry.event else { unreachable!() };
        question.around = Some(Around { file: "f".into(), record: 9, time_ms: None, reach: 1 });
        broken([entry])
    };
    assert_eq!(with(&[8, 9, 10]), []);
    assert_eq!(with(&[8, 9]), [Promise::SavedIsVisible]);
    assert_eq!(with(&[8, 9, 10, 11]), [Promise::OnlyRealLines]);
    assert_eq!(with(&[10, 9, 8]), [Promise::WellFormed]);
}

#[test]
fn lag_must_cover_a_file_that_is_still_missing() {
    assert_eq!(broken([answer(9.0, vec![], |summary| summary.lag_seconds = Some(7.0))]), []);
    assert_eq!(broken([answer(9.0, vec![], |summary| summary.lag_seconds = None)]), []);
    assert_eq!(
        broken([answer(45.0, lines_of(GROWN), |summary| summary.lag_seconds = None)]),
        [Promise::LagReported]
    );
    assert_eq!(
        broken([answer(9.0, vec![], |summary| summary.lag_seconds = Some(300.0))]),
        [Promise::LagReported]
    );
    assert_eq!(
        broken([answer(9.0, vec![], |summary| summary.lag_seconds = Some(1.0))]),
        [Promise::LagReported]
    );
}

fn alerts_of_the_first_rule() -> Vec<Alert> {
    let matches = GROWN.lines().zip(1..).filter(|(line, _)| line.tag == Some(0));
    let alert = |(line, record): (crate::check::logs::Line, u32)| Alert {
        id: format!("id{record}"),
        rule: tag_name(0),
        file: "f".into(),
        record,
        raw: line.text(GROWN.format),
        historical: false,
        cursor: None,
    };
    matches.map(alert).collect()
}

#[test]
fn each_match_has_one_alert_and_it_is_delivered() {
    let all = alerts_of_the_first_rule();
    let with = |recorded: &[Alert], delivered: &[Alert]| {
        let ids = delivered.iter().map(|alert| alert.id.clone()).collect();
        broken([
            at(35.0, Event::Delivered { ids, alerts: delivered.to_vec() }),
            at(45.0, Event::Alerts { node: 0, alerts: recorded.to_vec() }),
        ])
    };
    let repeated = [&all[..], &all[..1]].concat();
    let renamed = [&all[..], &[Alert { id: "other".into(), ..all[0].clone() }]].concat();
    assert_eq!(with(&all, &repeated), []);
    assert_eq!(with(&all, &all[1..]), [Promise::AlertsDelivered]);
    assert_eq!(with(&all[1..], &all[1..]), [Promise::OneAlertPerMatch]);
    assert_eq!(with(&repeated, &all), [Promise::OneAlertPerMatch]);
    assert_eq!(with(&renamed, &renamed), [Promise::OneAlertPerMatch]);
}

#[test]
fn only_recorded_alerts_that_were_rejected_may_lack_their_text_and_the_whole_must_follow() {
    let all = alerts_of_the_first_rule();
    let ids = |alerts: &[Alert]| Vec::from_iter(alerts.iter().map(|alert| alert.id.clone()));
    let bare = |alerts: &[Alert]| {
        Vec::from_iter(alerts.iter().map(|it| Alert {
            file: String::new(),
            raw: String::new(),
            ..it.clone()
        }))
    };
    let with = |rejected_at, rejected: &[Alert], named: &[Alert], shown: &[Alert], delivered: &[Alert]| {
        broken([
            at(rejected_at, Event::Rejected { ids: ids(rejected) }),
            at(33.0, Event::SentWithoutText { ids: ids(named), alerts: bare(shown) }),
            at(35.0, Event::Delivered { ids: ids(delivered), alerts: delivered.to_vec() }),
            at(45.0, Event::Alerts { node: 0, alerts: all.clone() }),
        ])
    };
    assert_eq!(with(32.0, &all, &all, &all, &all), []);
    assert_eq!(with(34.0, &all, &all, &all, &all), [Promise::AlertsDelivered]);
    assert_eq!(with(32.0, &all[1..], &all, &all, &all), [Promise::AlertsDelivered]);
    assert_eq!(with(32.0, &all, &all, &all, &all[1..]), [Promise::AlertsDelivered]);
    let unknown = [Alert { id: "other".into(), ..all[0].clone() }];
    assert_eq!(with(32.0, &unknown, &unknown, &[], &all), [Promise::OneAlertPerMatch]);
    let changed = [Alert { record: 0, ..all[0].clone() }];
    assert_eq!(with(32.0, &all, &all, &changed, &all), [Promise::OneAlertPerMatch]);
}

#[test]
fn a_job_that_has_ended_runs_again_only_once_for_each_order_in_between() {
    let with = |restarts: &[Seconds], orders: &[(Seconds, &str, bool)]| {
        let mut asked = answer(35.0, lines_of(GROWN), |_| {});
        let Event::Asked { question, pages } = &mut asked.event else { unreachable!() };
        (question.detached, question.source, pages[0].end) = (true, Some("s".into()), 39.0);
        pages[0].restarts = restarts.iter().map(|&start| start..start + 0.2).collect();
        let orders = orders.iter().map(|&(start, source, acknowledged)| {
            at(start, Event::OrderedReindexing { source: source.into(), acknowledged })
        });
        broken(orders.chain([asked]))
    };
    for order in [(35.6, "s", true), (36.1, "s", true), (31.0, "s", false)] {
        assert_eq!(with(&[36.0], &[order]), []);
    }
    for order in [(35.4, "s", true), (36.3, "s", true), (36.3, "s", false), (36.0, "other", true)] {
        assert_eq!(with(&[36.0], &[order]), [Promise::Converges]);
    }
    assert_eq!(with(&[36.0], &[]), [Promise::Converges]);
    assert_eq!(with(&[36.0, 37.0], &[(31.0, "s", false)]), [Promise::Converges]);
    assert_eq!(with(&[36.0, 37.0], &[(31.0, "s", false), (36.0, "s", true)]), []);
}

#[test]
fn a_match_of_a_rule_that_came_after_its_file_is_historical_and_needs_reindexing() {
    let (line, record) = GROWN.lines().zip(1..).find(|(line, _)| line.tag == Some(1)).unwrap();
    let with = |historical, reindexing: bool| {
        let (id, rule, raw) = ("late".into(), tag_name(1), line.text(GROWN.format));
        let alerts = vec![Alert { id, rule, file: "f".into(), record, raw, historical, cursor: None }];
        let found = [at(32.0, Event::RuleSaved { tag: 1 }), at(35.0, Event::Alerts { node: 0, alerts })];
        broken(found.into_iter().chain(reindexing.then(|| at(33.0, Event::Reindexing))))
    };
    assert_eq!(with(true, true), []);
    assert_eq!(with(true, false), [Promise::OneAlertPerMatch]);
    assert_eq!(with(false, true), [Promise::OneAlertPerMatch]);
}

#[test]
fn damage_to_a_router_excuses_nothing() {
    let excuse = partial(0, 1_000_000, "part of the index is damaged");
    let history = [at(13.0, Event::RouterDamaged { what: String::new() }), answer(15.0, vec![], excuse)];
    assert_eq!(broken(history), [Promise::NothingDeletedEarly]);
}

#[test]
fn twins_must_be_equal_unless_a_file_was_changing() {
    let twins = |start, answers: [Vec<SeenLine>; 2]| {
        broken(answers.into_iter().zip([true, false]).map(|(lines, routing)| {
            let mut entry = answer(start, lines, |_| {});
            let Event::Asked { question, .. } = &mut entry.event else { unreachable!() };
            question.twin = Some(Twin { pair: 1, routing });
            entry
        }))
    };
    assert_eq!(twins(15.0, [lines_of(SHORT), lines_of(SHORT)]), []);
    assert_eq!(twins(25.0, [lines_of(SHORT), lines_of(GROWN)]), []);
    assert_eq!(
        twins(15.0, [vec![], lines_of(SHORT)]),
        [Promise::SavedIsVisible, Promise::RoutersChangeNothing]
    );
}

#[test]
fn retention_takes_only_old_lines_and_takes_them_for_good() {
    // Each answer has the lines from a time on, less as many as it skips after the oldest of them.
    let with = |answers: &[(Seconds, i64, usize)]| {
        let (source, file, content) =
            (EXPIRING.to_string(), "old".to_string(), Content { batch: 9_000, ..SHORT });
        let row = FileRow { file: file.clone(), state: "indexed".into(), records: content.records };
        let asked = answers.iter().map(|&(start, from_ms, skipped)| {
            let mut lines = lines_of(content);
            lines.retain(|line| line.time_ms >= from_ms);
            lines.drain(lines.len() - 1 - skipped..lines.len() - 1);
            lines.iter_mut().for_each(|line| (line.source, line.file) = (source.clone(), file.clone()));
            let mut entry = answer(start, lines, |_| {});
            let Event::Asked { question, .. } = &mut entry.event else { unreachable!() };
            question.source = Some(source.clone());
            entry
        });
        let before = [
            at(2.0, Event::Uploaded { in_parts: false, source: source.clone(), file: file.clone(), content }),
            at(3.0, Event::Files { node: 0, rows: vec![row] }),
            at(12.0, Event::RetentionSet { bound_ms: 20_000..60_000 }),
        ];
        broken(before.into_iter().chain(asked))
    };
    assert_eq!(with(&[(11.0, 0, 0), (13.0, 0, 0), (14.0, 30_000, 0), (45.0, 60_000, 0)]), []);
    let lost: [&[_]; 4] = [
        &[(11.0, 30_000, 0)],
        &[(13.0, 70_000, 0)],
        &[(13.0, 30_000, 5)],
        &[(13.0, 40_000, 0), (14.0, 30_000, 0)],
    ];
    for answers in lost {
        assert_eq!(with(answers), [Promise::SavedIsVisible], "{answers:?}");
    }
    assert_eq!(with(&[(45.0, 10_000, 0)]), [Promise::OnlyRealLines]);
}

#[test]
fn a_gap_may_be_no_wider_than_its_file() {
    let too_wide = |start| {
        answer(start, vec![], |summary| {
            partial(0, 1_000_000, "log file f: changed")(summary);
        })
    };
    assert_eq!(broken([too_wide(22.0)]), [Promise::WellFormed]);
}

#[test]
fn a_fresh_cursor_may_not_be_refused() {
    let refused = |start: Seconds| {
        let mut entry = answer(start, vec![], |summary| {
            partial(0, 1_000_000, "limit")(summary);
            summary.cursor = Some(String::new());
        });
        let Event::Asked { question, pages } = &mut entry.event else { unreachable!() };
        let failure = Failure { http_status: Some(400), message: "no".into(), is_garbled: false };
        question.limit = Some(0);
        pages.push(Page { start: start + 2.0, end: start + 3.0, failure: Some(failure), ..Page::default() });
        broken([entry])
    };
    assert_eq!(refused(15.0), [Promise::NothingDeletedEarly]);
    assert_eq!(refused(23.0), [Promise::NothingDeletedEarly]);
}
