//! The name by which a cluster knows a folder of rules.
//!
//! Two folders with one name would remove each other's rules, so the last part of the path will not do: every team
//! has a `rules`. Nor will the whole path, which differs from one checkout to the next.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

/// Its repository and its place there, such as `github.com/acme/detections/rules`. Outside one, its absolute path.
pub fn origin_of(folder: &Path) -> Result<String> {
    let git = |arguments: [&str; 3]| {
        let output = Command::new("git").arg("-C").arg(folder).args(arguments).output().ok()?;
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
    };
    let remote = git(["config", "--local", "remote.origin.url"]);
    Ok(match remote.zip(git(["rev-parse", "--quiet", "--show-prefix"])) {
        Some((remote, within)) => {
            format!("{}/{within}", repository_of(&remote)).trim_end_matches('/').to_owned()
        }
        None => folder.canonicalize()?.display().to_string(),
    })
}

/// The same by SSH and by HTTPS, and without any password.
fn repository_of(remote: &str) -> String {
    let name = match reqwest::Url::parse(remote).ok().filter(|_| remote.contains("://")) {
        Some(url) => format!("{}{}", url.host_str().unwrap_or_default(), url.path()),
        None => remote.rsplit('@').next().unwrap_or(remote).replacen(':', "/", 1),
    };
    name.trim_end_matches('/').trim_end_matches(".git").trim_end_matches('/').to_owned()
}

#[test]
fn a_repository_has_one_name_however_it_was_cloned() {
    for remote in [
        "git@git.example:acme/detections.git",
        "ssh://git@git.example:2222/acme/detections.git",
        "https://ci:secret@git.example/acme/detections/",
    ] {
        assert_eq!(repository_of(remote), "git.example/acme/detections");
    }
}
