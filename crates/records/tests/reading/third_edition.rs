//! A block of the third edition gives the records, times and fields that its index was made from.

use crate::second_edition::assert_reopens;

/// 0.3.0 (commit 7c251b2) gave these resume points and records. Never change them.
#[test]
fn what_is_laid_out_otherwise_today_is_reopened_as_it_was() {
    assert_reopens("2026-04-02 09:15:00,4417 -05:00 login\nTime: 2026-03-01 10:07:00\n[::1]:5 - - [02/Apr/2026:09:15:00 +0000] \"-\"\n192.0.2.1:5 - - [02/Apr/2026:09:15:00 +0000] \"-\"\na.example - 192.0.2.1 - - [02/Apr/2026:09:15:00 +0000] \"-\"\n2 1 eni-1 -\n1772359620.412\t192.0.2.1\t-\t-\t-\t-\t-\t-\t-\t-\t-\t-\t-\t-\t-\tIPv4\n", 0..285, b"\x07\x00\x9a\x7d\x46\xd7\x00\x00\x0a\x00\x01\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00", &["text 2026-04-02T09:15:00Z", "text 2026-04-02T09:15:00Z", "text 2026-04-02T09:15:00Z", "web-access 2026-04-02T09:15:00Z client_ip=192.0.2.1:5 ident=- user=- time=02/Apr/2026:09:15:00 +0000 request=-", "web-access 2026-04-02T09:15:00Z client_ip=192.0.2.1 ident=- user=- forwarded_for=- vhost=a.example time=02/Apr/2026:09:15:00 +0000 request=-", "vpc-flow 2027-01-01T00:02:00Z version=2 account-id=1 interface-id=eni-1 srcaddr=-", "text 2026-03-01T10:07:00.412Z"]);
    assert_reopens("time;bytes\n2026-03-01 10:07:00,44;1500,5\n2026-03-01 10:07:01;2\n", 11..63, b"\x07\x00\xbf\x89\x1b\x3d\x03\x04\x3b\x02\x04\x74\x69\x6d\x65\x05\x62\x79\x74\x65\x73\x00\x00\x0a\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x00", &["csv 2027-01-01T00:02:00Z time=2026-03-01 10:07:00,44 bytes=1500,5", "csv 2026-03-01T10:07:01Z time=2026-03-01 10:07:01 bytes=2"]);
    assert_reopens("#Fields: date time cs(Referer)\n#Software: Apache Tomcat/8.5\n2026-03-01 10:07:00 'a''b'\n", 0..87, b"\x07\x00\xf0\xb8\x91\x91\x03\x02\x20\x00\x00\x00\x0a\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00", &["w3c 2026-03-01T10:07:00Z date=2026-03-01 time=10:07:00 cs(Referer)=a''b"]);
    assert_reopens(
        "--a-A--\n[01/Mar/2026:10:07:00 +0000] Ze 192.0.2.1 5 192.0.2.2 80\n2019-01-01 00:00:00 x\n--a-Z--\n",
        0..95,
        b"\x07\x00\xdf\xee\xe4\xb1\x00\x00\x0a\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\x01\x00",
        &[
            "text 2027-01-01T00:02:00Z",
            "text 2026-03-01T10:07:00Z",
            "text 2026-03-01T10:07:00Z",
            "text 2026-03-01T10:07:00Z",
        ],
    );
    assert_reopens(
        "{\"records\":[{\"time\":\"2026-03-01T10:08:00Z\",\"category\":\"FlowLogFlowEvent\",\"flowTuples\":[\"1772359620,a,b,1,2,6\"]}]}",
        0..113,
        b"\x07\x00\xe1\x26\x36\xe5\x01\x0a\x05\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00",
        &[
            "json 2026-03-01T10:08:00Z time=2026-03-01T10:08:00Z category=FlowLogFlowEvent flowTuples=1772359620,a,b,1,2,6",
        ],
    );
    assert_reopens(
        "18 <13>Mar  1 h a: z.927 18 <13>Mar  1 h a: z.927 <13>cut927 <13>cut18 <13>Mar  1 h a: é70000 <13>cut18 <13>Mar  1 h a: é",
        0..123,
        b"\x07\x00\xd1\x47\xac\x7b\x06\x0a\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00",
        &[
            "syslog 2027-01-01T00:02:00Z priority=13 message=Mar  1 h a: z.927",
            "syslog 2027-01-01T00:02:00Z priority=13 message=Mar  1 h a: z.",
            "syslog 2027-01-01T00:02:00Z priority=13 message=cut927 <13>cut",
            "syslog 2027-01-01T00:02:00Z priority=13 message=Mar  1 h a: é",
            "syslog 2027-01-01T00:02:00Z priority=13 message=cut18 <13>Mar  1 h a: é",
        ],
    );
}

/// The records are those that 0.3.0 previewed, and the resume point is that of its plain lines. Never change them.
#[test]
fn nested_text_is_reopened_as_it_was() {
    let lines = [
        r#"Mar  1 10:07:00 h tag type=EXECVE msg=audit(1772359620.123:7): a0="wget""#,
        r#"Mar  1 10:07:00 h kernel: audit: type=1309 audit(1772359620.123:7): argc=1"#,
        r#"Mar  1 10:07:00 h audit[1]: EXECVE argc=1"#,
        r#"Mar  1 10:07:00 h a: Mar  1 10:07:00 b c: d"#,
        r#"2026-03-01 10:07:00 WARN a.B - CEF:0|a|b|c|d|e|1|rt=1772323200000"#,
        r#"2026-03-01T10:07:00Z <Event><System><EventID>1</EventID></System></Event>"#,
        r#"Mar  1 10:07:00 h sudo: a : USER=b ; COMMAND=c USER=d"#,
        r#"{"ts":1772359620,"message":"type=EXECVE msg=audit(1772359620.123:7): a0=\"wget\""}"#,
        r#"{"ts":1772359620,"log":"Mar  1 10:07:00 h sudo: a : USER=b ; COMMAND=c"}"#,
        r#"{"ts":1772359620,"httpRequest":{"headers":[{"name":"a","value":"b"}]}}"#,
    ];
    let records = [
        r#"syslog 2026-03-01T10:07:00Z timestamp=Mar  1 10:07:00 host=h message=tag type=EXECVE msg=audit(1772359620.123:7): a0="wget" type=EXECVE msg=audit(1772359620.123:7): a0=wget"#,
        r#"syslog 2026-03-01T10:07:00Z timestamp=Mar  1 10:07:00 host=h program=kernel message=audit: type=1309 audit(1772359620.123:7): argc=1 type=1309 argc=1"#,
        r#"syslog 2026-03-01T10:07:00Z timestamp=Mar  1 10:07:00 host=h program=audit pid=1 message=EXECVE argc=1 argc=1"#,
        r#"syslog 2026-03-01T10:07:00Z timestamp=Mar  1 10:07:00 host=h program=a message=Mar  1 10:07:00 b c: d"#,
        r#"cef 2026-03-01T00:00:00Z timestamp=2026-03-01 10:07:00 host=WARN cefVersion=0 deviceVendor=a deviceProduct=b deviceVersion=c deviceEventClassId=d name=e severity=1 rt=1772323200000"#,
        r#"text 2026-03-01T10:07:00Z"#,
        r#"syslog 2026-03-01T10:07:00Z timestamp=Mar  1 10:07:00 host=h program=sudo message=a : USER=b ; COMMAND=c USER=d USER=b COMMAND=c USER=d USER=d"#,
        r#"json 2026-03-01T10:07:00Z ts=1772359620 message=type=EXECVE msg=audit(1772359620.123:7): a0="wget""#,
        r#"json 2026-03-01T10:07:00Z ts=1772359620 log=Mar  1 10:07:00 h sudo: a : USER=b ; COMMAND=c log.syslog_program=sudo log.USER=b log.COMMAND=c"#,
        r#"json 2026-03-01T10:07:00Z ts=1772359620 httpRequest.headers.name=a httpRequest.headers.value=b"#,
    ];
    let resume =
        b"\x07\x00\x3e\xee\x4d\x79\x00\x00\x0a\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x00";
    assert_reopens(&(lines.join("\n") + "\n"), 0..655, resume, &records);
}
