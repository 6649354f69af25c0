//! A text that a record carries has the same fields whether its lines end in LF or in CRLF.

use serde_json::json;

use crate::harness::{as_in_format_6, one, values};

const MESSAGES: [&str; 13] = [
    "Context Information: \n\tDetailSequence=1\n\tUserId=CORP\\ann\n\nHashes: MD5=A1,IMPHASH=CE4B\nSigned: true",
    "user=ann\naction=wipe\n",
    "path=\"C:\\Temp\\\"\nuser=\"ann b\"\nnote='a b'\nempty=\nlist=a,\nlast=1",
    "quoted=\"a\\\" b=c\"\nnext=1",
    "(a=1)\n[b=2]\nc={\"d\":1}\ne=[1, 2]\nf=3",
    "product=Threat Emulation|a=1|b=two words\nc=3",
    "Mar  1 10:00:00 fw app[1]: user=ann\n action=wipe\n b=2",
    "<34>1 2026-03-01T10:00:00Z fw app - - [x a=\"1\"] user=ann\nb=2",
    "type=SYSCALL msg=audit(1772359200.000:1): uid=0 exe=\"/bin/sh\" key=x\ntype=CWD cwd=/root\nb=2",
    "CEF:0|v|p|1|2|n|3|src=192.0.2.1 suser=ann\n act=wipe\n dst=192.0.2.2",
    "LEEF:1.0|v|p|1|2|src=192.0.2.1\n\tusrName=ann\n\tact=wipe",
    "192.0.2.1 - - [01/Mar/2026:10:00:00 +0000] \"GET / HTTP/1.1\" 200 1 \"-\" \"curl\" rt=1\nup=2",
    "<Event><System><EventID>4</EventID></System>\n<EventData>\n<Data Name=\"a\">b</Data>\n</EventData></Event>",
];

fn carriers(message: &str) -> [String; 4] {
    let event = json!({ "id": "1", "timestamp": 1_772_359_200_000_u64, "message": message });
    let syslog = format!("<34>1 2026-03-01T10:00:00Z fw app - - - {}", message.trim_end());
    [
        json!({ "@timestamp": "2026-03-01T10:00:00Z", "EventID": 800, "Message": message }).to_string(),
        json!({ "log": message, "stream": "stdout" }).to_string(),
        json!({ "messageType": "DATA_MESSAGE", "logGroup": "g", "logEvents": [event] }).to_string(),
        format!("{} {syslog}", syslog.len()),
    ]
}

#[test]
fn each_carried_format_has_the_same_fields_with_either_line_end() {
    for message in MESSAGES {
        for (lf, crlf) in carriers(message).into_iter().zip(carriers(&message.replace('\n', "\r\n"))) {
            // A value that holds whole lines keeps their ends.
            let fields =
                one(&crlf).fields.into_iter().map(|(name, value)| (name, value.replace("\r\n", "\n")));
            assert_eq!(Vec::from_iter(fields), one(&lf).fields, "{crlf}");
        }
    }
}

#[test]
fn a_block_of_0_5_0_keeps_the_value_that_it_was_indexed_by() {
    let [file, ..] = carriers("user=ann\r\nb=2");
    assert_eq!(values(&as_in_format_6(&file).records[0], "Message.user"), ["ann\r"]);
    assert_eq!(values(&one(&file), "Message.user"), ["ann"]);
}
