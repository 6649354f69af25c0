//! Stages that follow a sort or an aggregate.

use spoor_query::parse;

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
