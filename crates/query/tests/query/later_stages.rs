//! Stages that follow a sort or an aggregate.

use spoor_query::parse;

#[test]
fn an_earlier_sort_of_lines_decides_the_ties_of_a_later_one() {
    let pipeline = |query| parse(query).unwrap().pipeline;
    assert_eq!(pipeline("| sort -user | sort host"), pipeline("| sort host, -user"));
    assert_eq!(pipeline("| sort -user | sort user"), pipeline("| sort user"));
}

#[test]
#[ignore = "known issue: `where` on rows takes a mistyped comparison, or another column's name, for text"]
fn known_issue_where_takes_slips_for_text() {
    for condition in ["n => 3", "n <> 3", "n = users", "first > 1798000001"] {
        let query =
            format!("| stats count as n, distinct(user) as users, min(@time) as first | where {condition}");
        assert!(parse(&query).is_err(), "{condition}");
    }
}
