//! Logs as clouds, proxies and spreadsheets deliver them.

use crate::harness::{one, read, time, values};
use crate::product_logs::times;

#[test]
fn a_fraction_after_a_comma_hides_no_zone() {
    for (written, expected) in [
        ("09:15:00,4417 -05:00", "14:15:00.4417"),
        ("09:15:00,44+0100", "08:15:00.44"),
        ("09:15:00,1234567Z", "09:15:00.1234567"),
        ("09:15:00,4 CEST [main]", "07:15:00.4"),
        ("09:15:00,44 PM", "21:15:00.44"),
        // A column.
        ("09:15:00,4417,-0500", "09:15:00"),
    ] {
        let found = times(&format!("2026-04-02 {written} login by erin"));
        assert_eq!(found, [Some(time(&format!("2026-04-02T{expected}Z")))], "{written}");
    }
    assert_eq!(times(r#"{"time":"2026-04-02 09:15:00,44"}"#), [Some(time("2026-04-02T09:15:00.44Z"))]);
}

#[test]
fn a_requests_client_may_have_a_port() {
    for (written, address, port) in [
        ("198.51.100.4:51544", "198.51.100.4", "51544"),
        ("[2001:db8::4]:51544", "2001:db8::4", "51544"),
        ("a.example:443 198.51.100.4:51544", "198.51.100.4", "51544"),
        ("2001:db8::4", "2001:db8::4", ""),
        ("::ffff:198.51.100.4", "::ffff:198.51.100.4", ""),
    ] {
        let record = one(format!(r#"{written} - - [02/Apr/2026:09:15:00 +0000] "GET /a HTTP/1.1" 200 12"#));
        let found = ["client_ip", "client_port", "status"].map(|name| values(&record, name).join(" "));
        assert_eq!(found, [address, port, "200"], "{written}");
    }
}

#[test]
fn a_table_with_semicolons_has_decimal_commas() {
    let table = |rows: &[&str]| {
        let rows = String::from_iter(rows.iter().map(|row| format!("2026-03-01 10:07:00;{row}\n")));
        read(format!("time;bytes;ports\n{rows}")).records
    };
    let records = table(&[
        "1500,5;80,443",
        "\"-1.500,25\";22,80,443",
        "12;22",
        "1,500;22",
        "1.5,5;22",
        "1\u{a0}500;22",
        "1 500,5;22",
        "192.168.100.200;22",
    ]);
    let column = |name| Vec::from_iter(records.iter().flat_map(|it| values(it, name)));
    assert_eq!(
        column("bytes"),
        ["1500.5", "-1500.25", "12", "1.500", "1.5,5", "1500", "1500.5", "192.168.100.200"]
    );
    assert_eq!(column("ports")[..2], ["80,443", "22,80,443"]);

    let mut late = vec!["12;22"; 4000];
    late.push("0,5;22");
    assert_eq!(values(&table(&late)[4000], "bytes"), ["0.5"]);
}

#[test]
fn a_column_has_thousands_if_one_of_its_first_cells_can_be_no_list() {
    for shown in ["1,050", "1,500.25"] {
        let rows = [("12,345,678", "80,443"), (shown, "22")];
        let rows = rows.map(|(bytes, ports)| format!("2026-03-01 10:07:00,\"{bytes}\",\"{ports}\"\n"));
        let records = read(format!("time,bytes,ports\n{}", rows.concat())).records;
        assert_eq!([values(&records[0], "bytes"), values(&records[0], "ports")], [["12345678"], ["80,443"]]);
        assert_eq!(values(&records[1], "bytes"), [shown.replace(',', "")]);
    }
}

#[test]
fn a_dash_in_a_flow_log_is_no_value() {
    let line = "2 123456789012 eni-1 - - - - - - - 1772359620 1772359680 - NODATA";
    let header = "version account-id interface-id srcaddr dstaddr srcport dstport protocol packets bytes start end action log-status";
    for file in [line.into(), format!("{header}\n{line}")] {
        let record = one(file);
        let names = Vec::from_iter(record.fields.iter().map(|(name, _)| name));
        assert_eq!(names, ["version", "account-id", "interface-id", "start", "end", "log-status"]);
        assert_eq!(record.time, time("2026-03-01T10:07"));
    }
}

#[test]
fn azures_resource_logs_put_the_month_first() {
    let record =
        |at: &str| format!(r#"{{"time":"{at}","resourceId":"/SUBSCRIPTIONS/0","operationName":"log"}}"#);
    let file = ["2026-03-04T10:00:00Z"; 3].map(record).join("\n") + "\n" + &record("03/04/2026 10:00:00");
    assert_eq!(times(&file), [Some(time("2026-03-04T10:00")); 4]);
    assert_eq!(times(r#"{"time":"03/04/2026 10:00:00","resourceId":"7"}"#), [None]);
}

#[test]
fn cloudfronts_real_time_log_has_awss_names() {
    let rest = "0.021 200 930 GET https d1.example /item 88 AMS1-C1 aB3= shop.example 0.021 HTTP/2.0 IPv4 sqlmap/1.8 \
                - - id=1 Miss - TLSv1.3 TLS_AES Miss - - text/html 512 - - 40112 Miss NL gzip */* * a:b a 1 0.015";
    for server in ["", "192.0.2.1 "] {
        let line = format!("1772359620.412 203.0.113.41 {server}{rest}\n").replace(' ', "\t");
        for record in read(line.repeat(3)).records {
            let names = ["c-ip", "s-ip", "sc-status", "cs-user-agent", "cs-headers-count"];
            let found = names.map(|name| values(&record, name).join(" "));
            assert_eq!(found, ["203.0.113.41", server.trim(), "200", "sqlmap/1.8", "1"]);
            assert_eq!((&*record.format, record.time), ("cloudfront", time("2026-03-01T10:07:00.412Z")));
        }
    }
}
