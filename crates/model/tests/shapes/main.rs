//! Fixes the shape of everything that nodes store or send. Postcard goes by position, so a field or variant that is moved,
//! inserted or widened makes another release misread in silence.
//!
//! The source itself is read, so no type can be forgotten. `released.txt` describes the last release, and the files in
//! `changes/` list how today's source may differ from it. Bytes that no type describes are fixed by the tests named
//! `released_bytes`.
//!
//! At a release, `SPOOR_RECORD_SHAPES=$PWD/crates cargo test -p spoor-model --test shapes` writes the record anew. Then delete
//! all in `changes/` but the lines of types that go by name.

mod source;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use self::source::Shapes;

/// What these serialise is for clients, stores or tests, and no node reads it.
const NOT_FOR_NODES: [&str; 7] =
    ["cli", "lab", "loggen", "simulation", "node/src/api", "store/src/azure", "store/src/s3"];

const ADVICE: &str = "\
A node of the last release must read all that this one stores or sends while its format is in force, and this one must
read all that it stored. So:
- Put a new variant last, and make it only once `Catalog::format()` has risen.
- A new field changes the bytes of every value. Put it in a new variant, a new call or a new register, unless the type is
  read with `decode_grown` and is the last thing in its row. In JSON, leave it out while the old format is in force.
- Never move, insert, widen or delete a field or variant that is encoded by position.
Then copy the lines above into a file in crates/model/tests/shapes/changes/, under a comment that says why both releases
still understand each other. For a type that is only ever JSON, a line such as `by name: search::Summary` lets its fields move.";

fn here() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/shapes")
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

fn shapes_in(crates: &Path) -> Vec<String> {
    let mut shapes = Shapes::default();
    for folder in fs::read_dir(crates).unwrap() {
        let folder = folder.unwrap();
        for path in files_in(&folder.path().join("src")) {
            let name = path.to_str().unwrap();
            let is_left_out = NOT_FOR_NODES.iter().any(|it| path.starts_with(crates.join(it)));
            if name.ends_with(".rs") && !name.ends_with("tests.rs") && !is_left_out {
                shapes.read(folder.file_name().to_str().unwrap(), &fs::read_to_string(path).unwrap());
            }
        }
    }
    shapes.into_lines()
}

/// Each line of `these` that `those` lack. Two types of one crate may have the same name, so lines are counted.
fn without(these: &[String], those: &[String]) -> Vec<String> {
    let mut left = these.to_vec();
    for line in those {
        left.iter().position(|it| it == line).map(|at| left.remove(at));
    }
    left
}

/// The type, position and name in the line of a field or variant.
fn member(line: &str) -> Option<(&str, &str, &str)> {
    let (owner, rest) = line.split_once(" #")?;
    let (position, rest) = rest.split_once(' ')?;
    Some((owner, position, rest.split([':', '(']).next()?))
}

/// What is wrong, one line for each thing.
fn complaints(released: &[String], now: &[String], changes: &str) -> Vec<String> {
    let by_name = BTreeSet::from_iter(changes.lines().filter_map(|line| line.strip_prefix("by name: ")));
    let unplace = |line: &String| match member(line) {
        Some((owner, position, _)) if by_name.contains(owner) => {
            line.replacen(&format!(" #{position}"), "", 1)
        }
        _ => line.clone(),
    };
    let [released, now] = [released, now].map(|lines| Vec::from_iter(lines.iter().map(unplace)));
    let (lost, new) = (without(&released, &now), without(&now, &released));
    let mut complaints = Vec::new();
    for (owner, before, name) in lost.iter().filter_map(|line| member(line)) {
        let mut members = new.iter().filter_map(|line| member(line));
        if let Some((_, after, _)) = members.find(|it| (it.0, it.2) == (owner, name) && it.1 != before) {
            complaints.push(format!(
                "{owner}: `{name}` has moved from {before} to {after}, which no listing allows"
            ));
        }
    }
    let signed = |sign, lines: Vec<String>| lines.into_iter().map(move |line| format!("{sign} {line}"));
    let mut differences = Vec::from_iter(signed('-', lost).chain(signed('+', new)));
    differences.sort_by(|a, b| a[2..].cmp(&b[2..]));
    let listed = Vec::from_iter(changes.lines().filter(|it| it.starts_with(['+', '-'])).map(str::to_owned));
    complaints.extend(without(&differences, &listed));
    complaints
        .extend(without(&listed, &differences).iter().map(|line| format!("listed, but not so: {line}")));
    complaints
}

#[test]
fn every_stored_or_sent_shape_is_as_released_or_listed() {
    let record = here().join("released.txt");
    if let Some(crates) = std::env::var_os("SPOOR_RECORD_SHAPES") {
        return fs::write(record, shapes_in(crates.as_ref()).join("\n") + "\n").unwrap();
    }
    let released = Vec::from_iter(fs::read_to_string(record).unwrap().lines().map(str::to_owned));
    let changes =
        files_in(&here().join("changes")).into_iter().map(|it| fs::read_to_string(it).unwrap() + "\n");
    let complaints = complaints(&released, &shapes_in(&here().join("../../..")), &String::from_iter(changes));
    assert!(
        complaints.is_empty(),
        "Shapes differ from the release's:\n\n{}\n\n{ADVICE}",
        complaints.join("\n")
    );
}

const SAMPLE: &str = r#"
    const VERSION: u8 = 3;
    type Seq = u64;
    #[derive(Serialize, Deserialize)]
    enum Command { Add { name: String }, Keep(bool), Forget(Seq) }
    #[derive(Clone, serde::Serialize)]
    #[serde(deny_unknown_fields)]
    struct Grant { role: u8, #[serde(skip)] cache: u8, sources: Vec<model::Name> }
    impl Serialize for Tag { fn serialize(&self, to: S) -> R { self.text.serialize(to) } }
    impl Job { fn encode(&self) -> Bytes { postcard::to_stdvec(&(self, expired)) } }
    impl Question for Ping { const SERVICE: &str = "ping"; type Answer = bool; }
"#;

fn after_edit(from: &str, to: &str, changes: &str) -> Vec<String> {
    assert!(SAMPLE.contains(from), "{from}");
    let [released, now] = [SAMPLE.to_owned(), SAMPLE.replace(from, to)].map(|source| {
        let mut shapes = Shapes::default();
        shapes.read("it", &source);
        shapes.into_lines()
    });
    complaints(&released, &now, changes)
}

#[test]
fn each_kind_of_change_is_caught_and_passes_once_it_is_listed() {
    for (from, to) in [
        ("Forget(Seq)", "Forget(Seq), New"),
        ("Keep(bool)", "Keep(bool, bool)"),
        ("role: u8", "role: u16"),
        ("Name> }", "Name>, expires_at: u64 }"),
        (", sources: Vec<model::Name>", ""),
        ("role: u8", "#[serde(with = \"other\")] role: u8"),
        ("#[serde(deny_unknown_fields)]", ""),
        ("Seq = u64", "Seq = i64"),
        ("u8 = 3", "u8 = 4"),
        ("self.text", "self.number"),
        ("(self, expired)", "(self, singly, expired)"),
        ("\"ping\"", "\"pong\""),
        ("Answer = bool", "Answer = (bool, u8)"),
    ] {
        let complaints = after_edit(from, to, "");
        assert!(!complaints.is_empty(), "{to}");
        assert_eq!(after_edit(from, to, &complaints.join("\n")), [""; 0]);
        assert!(
            !after_edit(from, from, &complaints.join("\n")).is_empty(),
            "an outdated listing passes: {to}"
        );
    }
}

#[test]
fn no_listing_lets_a_member_move_unless_its_type_goes_by_name() {
    for (from, to) in [("Keep(bool)", "New, Keep(bool)"), ("role: u8,", "")] {
        let complaints = after_edit(from, to, &after_edit(from, to, "").join("\n"));
        assert!(
            !complaints.is_empty() && complaints.iter().all(|it| it.contains("has moved")),
            "{complaints:?}"
        );
    }
    assert_eq!(after_edit("role: u8,", "", "by name: it::Grant"), ["- it::Grant role: u8"]);
}

#[test]
fn what_leaves_the_bytes_alone_is_no_change() {
    for (from, to) in [("cache: u8", "memo: u64"), ("model::Name>", "Name>,"), ("Clone, ", "")] {
        assert_eq!(after_edit(from, to, ""), [""; 0]);
    }
}
