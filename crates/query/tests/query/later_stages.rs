//! Stages that follow a sort or an aggregate.

use std::cell::Cell;
use std::sync::Arc;

use serde_json::json;
use spoor_query::{Finish, LineContext, Members, Partial, Query, Target, Unfinished, parse};

use crate::fixture::{for_each_record, rows};

#[test]
fn an_earlier_sort_of_lines_decides_the_ties_of_a_later_one() {
    let pipeline = |query| parse(query).unwrap().pipeline;
    assert_eq!(pipeline("| sort -user | sort host"), pipeline("| sort host, -user"));
    assert_eq!(pipeline("| sort -user | sort user"), pipeline("| sort user"));
}

#[test]
fn where_on_rows_refuses_slips() {
    for condition in ["n => 3", "n <> 3", "n = users", "first > 1798000001", "n", "n = x", "n > field(first)"]
    {
        let query =
            format!("| stats count as n, distinct(user) as users, min(@time) as first | where {condition}");
        assert!(parse(&query).is_err(), "{condition}");
    }
}

fn table(query: &Query, file: &str) -> Partial {
    let mut table = Partial::new(&query.pipeline).unwrap();
    for_each_record(file.as_bytes(), |record| table.add(record, LineContext::default()).unwrap());
    table
}

fn hosts(count: usize) -> String {
    (0..count).map(|at| format!("{{\"name\":\"host{at}.example\"}}\n")).collect()
}

#[test]
fn each_stage_on_rows_stops_at_the_row_where_it_is_cancelled() {
    for stage in ["where name:host", "eval n = len(name)", "delta count by name", "stats count by name"] {
        let table = table(&parse(&format!("| count by name | {stage}")).unwrap(), &hosts(2000));
        let (asked, held) = (Cell::new(0), Cell::new(0));
        let finish = |most| {
            asked.set(0);
            held.set(0);
            let hold = |_| held.replace(held.get() + 1) < usize::MAX;
            Unfinished::from(table.clone()).advance(hold, || asked.replace(asked.get() + 1) >= most).unwrap()
        };
        assert!(matches!(finish(usize::MAX), Finish::Done(_)) && asked.get() >= 2000, "{stage}");
        let before_last_rows = asked.get() - 1000;
        assert!(
            matches!(finish(before_last_rows), Finish::Cancelled) && held.get() <= before_last_rows,
            "{stage}"
        );
    }
}

#[test]
fn a_long_list_is_sought_in_the_cells_of_rows_and_not_in_their_names() {
    let feed = (0..99_000).map(|at| Target::Domain(format!("evil{at}.example")));
    let named = ["all", "0", "name", "host7.example"].map(|word| Target::Word(word.into()));
    let members = Members { indicators: feed.chain(named).collect(), ..Members::default() };
    let lists = [("feed".to_owned(), Arc::new(members))].into();
    let query = parse("| count by name | where list(feed)").unwrap().with_lists(&lists);
    let found = Vec::from_iter(table(&query, &hosts(50_000)).finish().unwrap());
    assert_eq!(json!(found), json!([{ "name": "host7.example", "count": 1 }]));
}

#[test]
fn two_long_lists_are_compared_without_trying_each_pair() {
    let file: String = (0..100_000).map(|at| format!("{{\"a\":{},\"b\":{}}}\n", at, at + 100_000)).collect();
    for (condition, count) in [("a = field(b)", 0), ("a >= field(b)", 0), ("a < field(b)", 1)] {
        let query = format!("| stats values(a) as a, values(b) as b | where {condition} | count");
        assert_eq!(rows(&query, file.as_bytes(), 1).unwrap(), json!([{ "count": count }]));
    }
}
