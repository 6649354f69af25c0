//! Finds and reads the files that a command names.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, ensure};
use serde_json::Value;
use walkdir::WalkDir;

pub fn rule_files(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let is_yaml = |path: &Path| {
        path.extension()
            .is_some_and(|end| end.eq_ignore_ascii_case("yml") || end.eq_ignore_ascii_case("yaml"))
    };
    let files = files_under(paths, |path, is_hidden| !is_hidden && is_yaml(path))?;
    ensure!(!files.is_empty(), "there are no .yml or .yaml files there");
    Ok(files)
}

/// The files that are named, and the wanted ones in the folders that are. `wanted` is told if one is hidden there.
pub fn files_under(paths: &[PathBuf], wanted: impl Fn(&Path, bool) -> bool) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        let is_hidden = |entry: &Path| {
            entry
                .strip_prefix(path)
                .is_ok_and(|it| it.iter().any(|name| name.as_encoded_bytes().starts_with(b".")))
        };
        for entry in WalkDir::new(path).follow_links(true).sort_by_file_name() {
            // Editors keep their locks as hidden links that lead nowhere.
            if entry
                .as_ref()
                .is_err_and(|error| error.path().is_some_and(|it| is_hidden(it) && !wanted(it, true)))
            {
                continue;
            }
            // The error's text already holds its cause, which would otherwise be printed twice.
            let entry = entry.map_err(|error| anyhow!("{error}"))?;
            if !entry.file_type().is_dir()
                && (entry.depth() == 0 || wanted(entry.path(), is_hidden(entry.path())))
            {
                files.push(entry.into_path());
            }
        }
    }
    Ok(files)
}

pub fn read_text(path: &Path) -> Result<String> {
    let bytes = std::fs::read(path)?;
    let (text, _, malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!malformed, "it is neither UTF-8 nor UTF-16");
    Ok(text.into_owned())
}

/// The request with the text of this file, or else with this ID.
pub fn naming_rule(mut request: Value, rule: String) -> Result<Value> {
    if Path::new(&rule).is_file() {
        request["text"] = read_text(rule.as_ref())?.into();
    } else {
        request["id"] = rule.into();
    }
    Ok(request)
}
