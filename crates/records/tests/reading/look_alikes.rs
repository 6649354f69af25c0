//! Ordinary lines that resemble those for which a guess was made.

use crate::harness::{FILE_TIME, Reading, one, read, time, values};
use crate::product_logs::times;

const REQUEST: &str = r#"[01/Mar/2026:10:07:00 +0000] "GET /a HTTP/1.1" 200 1"#;
const LEEF: &str = "LEEF:1.0|a|b|c|d|n=1";

#[test]
fn a_number_that_fits_no_later_epoch_counts_from_1970() {
    for (number, date) in [("946684800", "2000-01-01"), ("899251200000", "1998-07-01")] {
        assert_eq!(times(&format!(r#"{{"timestamp":{number}}}"#)), [Some(time(date))], "{number}");
    }
    // March 2026, counted from 2000.
    let record = one(r#"{"timestamp":825674820}"#);
    assert_eq!((record.time, record.time_is_guessed), (time(FILE_TIME), true));
}

#[test]
fn a_row_that_holds_some_of_the_columns_names_is_a_record() {
    let last_user = |file: &str| {
        let records = Reading { key: "a.csv", ..Reading::default() }.run(file.as_bytes()).unwrap().records;
        (records.len(), values(&records[records.len() - 1], "user").join(" "))
    };
    for row in ["user,group,local", "admin,user,group"] {
        let file = format!("user,group,kind\nann,staff,local\n{row}\nbob,staff,local");
        assert_eq!(last_user(&file), (3, "bob".into()), "{row}");
    }
    let timed = "user,action,time\nann,login,2026-03-01 10:07\n";
    for row in ["user,action,", "action,user,never"] {
        assert_eq!(
            last_user(&format!("{timed}{row}\nbob,login,2026-03-01 10:08")),
            (3, "bob".into()),
            "{row}"
        );
    }
    for table in [
        "action,user,time\nlogin,bob,2026-03-01 10:08",
        "action,user,timestamp\nlogin,bob,2026-03-01 10:08",
        "host,time,user\nweb,2026-03-01 10:08,bob",
        "host,action,user,when\nweb,login,bob,2026-03-01 10:08",
    ] {
        assert_eq!(last_user(&format!("{timed}{table}")), (2, "bob".into()), "{table}");
    }
}

#[test]
fn an_event_follows_carbon_blacks_reason() {
    let format = |pair| one(format!("Mar  1 10:07:00 cb cb-notifications[12]: {pair} {LEEF}")).format;
    for pair in
        ["reason=watchlist.hit", "reason=feed.storage.hit", "reason=alert.watchlist.hit.query.process"]
    {
        assert_eq!(format(pair), "leef", "{pair}");
    }
    assert_eq!([format("reason=denied"), format("reason=watchlist.hit user=a")], ["syslog"; 2]);
}

#[test]
fn any_one_word_may_stand_before_a_requests_client() {
    for before in ["x=1", "a[1]", "for=a, for=b, c=d", "a=b, 192.0.2.1"] {
        let record = one(format!("{before} 203.0.113.9 - - {REQUEST}"));
        assert_eq!(values(&record, "client_ip"), ["203.0.113.9"], "{before}");
    }
    for quoting in ["result=failed user=a ", "result=failed user="] {
        assert_eq!(values(&one(format!("{quoting}203.0.113.9 - - {REQUEST}")), "result"), ["failed"]);
    }
}

#[test]
fn a_short_year_stays_last_in_a_file_that_starts_so() {
    assert_eq!(times("24/12/25 10:07:00 up\n26/12/25 10:07:00 up")[1], Some(time("2025-12-26T10:07")));
    assert_eq!(times("26/12/25 10:07:00 up"), [None]);
    for (line, own) in
        [("25/12/26 10:07:00 up", "2026-12-25T10:07"), ("26/12/05 10:07:00 up", "2026-12-05T10:07")]
    {
        assert_eq!(times(line), [Some(time(own))], "{line}");
    }
}

#[test]
fn a_time_that_opens_a_message_is_its_own_however_it_is_set_off() {
    let under_an_entry = |line| times(&format!("2026-04-01 00:00:00 down\n{line}"))[1];
    for line in [
        "  2026-03-01 10:07:00 up",
        "\t[2026-03-01 10:07:00] up",
        r#"[main] "2026-03-01 10:07:00" up"#,
        "<6>2026-03-01 10:07:00 up",
    ] {
        assert_eq!(under_an_entry(line), Some(time("2026-03-01T10:07")), "{line}");
    }
    for line in [
        "  2026-03-01 10:07:00",
        r#"  "2026-03-01T10:07:00Z","#,
        r#"  "2026-03-01T10:07:00Z" : "a""#,
        r#"  ["2026-03-01T10:07:00Z"] ,"#,
        "  <at>2026-03-01T10:07:00Z</at> a",
        "where t > '2026-03-01 10:07:00' and a",
    ] {
        assert_eq!(under_an_entry(line), Some(time("2026-04-01")), "{line}");
    }
}

#[test]
fn a_length_of_time_is_no_time_of_day() {
    for line in ["00:00:05 elapsed", "[00:10:05] remaining, 3 of 9"] {
        let found = times(&format!("2026-03-01 10:07:00 up\n{line}"));
        assert_eq!(found[1], Some(time("2026-03-01T10:07")), "{line}");
    }
    for name in ["Talk Time", "HoldTime", "queue_time", "Time to resolve"] {
        let record = one(format!("Call Date,{name},Caller\n2026-03-01,00:05:10,bob"));
        assert_eq!(record.time, time("2026-03-01"), "{name}");
    }
    assert_eq!(one("Call Date,Start Time,Caller\n2026-03-01,10:07:00,bob").time, time("2026-03-01T10:07"));
}

#[test]
#[ignore = "known issue: CEF, LEEF or a request after text that may be a message's start is not recognised"]
fn known_issue_format_lost_after_unusual_prefix() {
    let formats = [
        format!("Mar  1 10:07:00 gw fw: site=paris {LEEF}"),
        format!("Mar  1 10:07:00 gw Acme Vault Server {LEEF}"),
        format!("site=paris pod=web 203.0.113.9 - - {REQUEST}"),
    ];
    assert_eq!(formats.map(|line| one(line).format), ["leef", "leef", "web-access"]);
}

#[test]
#[ignore = "known issue: of two addresses with a lone dash between them, the first is taken for the client"]
fn known_issue_first_of_two_addresses_is_the_client() {
    let record = one(format!("192.0.2.1 - 203.0.113.9 - - {REQUEST}"));
    assert!(values(&record, "client_ip").contains(&"203.0.113.9"));
}

#[test]
#[ignore = "known issue: a user's name can plant client_ip where the client is logged by name, or ident is on"]
fn known_issue_user_name_plants_client() {
    for (client, ident) in [("pc.example", "-"), ("203.0.113.9", "dana")] {
        let record = one(format!("{client} {ident} 192.0.2.200 - dana {REQUEST}"));
        assert_eq!(values(&record, "client_ip"), [client]);
    }
}

#[test]
#[ignore = "known issue: a table with no header, as PostgreSQL's csvlog, is read by line"]
fn known_issue_headerless_table_is_read_by_line() {
    let row = |query| {
        format!("2026-03-01 10:07:00.123 UTC,\"bob\",\"db\",12,LOG,\"statement: {query}\",,,\"psql\"\n")
    };
    assert_eq!(read(row("select\n1") + &row("select 2")).records.len(), 2);
}
