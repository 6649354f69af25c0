//! The lines of one act. All that was asked is kept, in lines that are short enough to be indexed.

use std::borrow::Cow;

use serde_json::{Map, Value};

use crate::access::without_secrets;

const LINE_BYTES: usize = 1 << 20;
const PIECE_BYTES: usize = 64 << 10;

/// Details that are too long for one line go on in lines whose action is `continued`.
pub(super) fn lines(head: &Value, action: &str, mut details: Value) -> Vec<u8> {
    hide_secrets(&mut details);
    let mut lines = Vec::new();
    for (nth, details) in parts(details).into_iter().enumerate() {
        let mut line = head.clone();
        line["action"] = if nth == 0 { action } else { "continued" }.into();
        line["details"] = details;
        serde_json::to_writer(&mut lines, &line).expect("a value has only string keys");
        lines.push(b'\n');
    }
    lines
}

/// A token's secret may be given by mistake wherever a name is. An external ID lets whoever has a node's credentials
/// assume its role.
fn hide_secrets(details: &mut Value) {
    match details {
        Value::String(text) => {
            if let Cow::Owned(hidden) = without_secrets(text) {
                *text = hidden;
            }
        }
        Value::Array(items) => items.iter_mut().for_each(hide_secrets),
        Value::Object(fields) => {
            fields
                .get_mut("external_id")
                .filter(|it| it.is_string())
                .into_iter()
                .for_each(|id| *id = "(hidden)".into());
            fields.values_mut().for_each(hide_secrets);
        }
        _ => {}
    }
}

fn parts(details: Value) -> Vec<Value> {
    let Value::Object(fields) = details else { return vec![details] };
    let (mut parts, mut long, mut used) = (vec![Map::new()], Vec::new(), 0);
    for (name, value) in fields {
        let bytes = value.to_string().len();
        if used + bytes > LINE_BYTES {
            long.push((name, value));
        } else {
            used += bytes;
            parts[0].insert(name, value);
        }
    }
    for (name, value) in long {
        for_each_piece(value, &mut |piece| {
            let bytes = piece.to_string().len() + ",".len();
            if used + bytes > LINE_BYTES {
                used = 0;
                parts.push(Map::new());
            }
            used += bytes;
            let part = parts.last_mut().expect("there is a first part");
            let list = part.entry(&name).or_insert_with(|| Value::Array(Vec::new()));
            list.as_array_mut().expect("it was made as a list").push(piece);
        });
    }
    parts.into_iter().map(Value::Object).collect()
}

fn for_each_piece(value: Value, take: &mut impl FnMut(Value)) {
    match value {
        Value::Array(items) => items.into_iter().for_each(|item| for_each_piece(item, take)),
        Value::String(text) => {
            let mut rest = &text[..];
            while rest.len() > PIECE_BYTES {
                let most = rest.floor_char_boundary(PIECE_BYTES);
                // A word that is cut could not be searched for.
                let (piece, after) =
                    rest.split_at(rest[..most].rfind(['\n', ' ', ',']).map_or(most, |at| at + 1));
                take(piece.into());
                rest = after;
            }
            take(rest.into());
        }
        other => match other.to_string() {
            text if text.len() > PIECE_BYTES => for_each_piece(text.into(), take),
            _ => take(other),
        },
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn no_external_id_is_kept() {
        let access = json!({ "role_arn": "role", "external_id": "7f3a" });
        let details = json!({ "access": access, "change": { "access": access } });
        let written = String::from_utf8(lines(&json!({}), "source.update", details)).unwrap();
        assert!(written.contains("role") && !written.contains("7f3a"), "{written}");
    }

    #[test]
    fn long_details_are_kept_whole_in_short_lines() {
        let list = String::from_iter((0..300_000).map(|n| format!("é{n}.example\n")));
        let (unbroken, patch) = ("\u{1}".repeat(1 << 20), json!({ "exclude": vec!["*.tmp"; 300_000] }));
        let details = json!({ "list": list, "unbroken": unbroken, "patch": patch, "limit": 5 });
        let written = String::from_utf8(lines(&json!({ "user": "ada" }), "sweep", details)).unwrap();
        assert!(written.lines().all(|line| line.len() < LINE_BYTES + 1000));
        let read: Vec<Value> = written.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert_eq!((&read[0]["action"], &read[0]["details"]["limit"]), (&json!("sweep"), &json!(5)));
        assert!(read[1..].iter().all(|line| line["action"] == "continued" && line["user"] == "ada"));
        let pieces = |name: &str| -> Vec<&str> {
            let lists = read.iter().filter_map(|line| line["details"][name].as_array());
            lists.flatten().map(|piece| piece.as_str().unwrap()).collect()
        };
        assert!(pieces("list").concat() == list && pieces("list").iter().all(|piece| piece.ends_with('\n')));
        assert!(pieces("unbroken").concat() == unbroken);
        assert_eq!(serde_json::from_str::<Value>(&pieces("patch").concat()).unwrap(), patch);
    }
}
