//! The real logrotate.

use std::fs;
use std::io::Write;
use std::path::Path;

use tokio::process::Command;

use crate::trial::{Lines, Site, Style, assert_each_line_is_shown_once_and_alerts_once, run};

/// Rotates `app.log` in `folder`. No generation is ever deleted. The directives are separated by spaces.
pub async fn rotate(site: &Site, folder: &Path, directives: &str) {
    let directives = directives.split(' ').map(|directive| match directive {
        "dateext" => "dateext\ndateformat -%Y%m%d-%s",
        "olddir" => "olddir old\ncreateolddir",
        "extension" => "extension .log",
        other => other,
    });
    let (config, log) = (site.private.join("logrotate.conf"), folder.join("app.log"));
    let directives = Vec::from_iter(directives).join("\n");
    fs::write(&config, format!("{} {{\nrotate 99\n{directives}\n}}\n", log.display())).unwrap();
    run(Command::new("logrotate").arg("--force").arg("--state").arg(site.private.join("state")).arg(config))
        .await;
}

struct Logrotate {
    name: String,
    directives: &'static str,
}

impl Style for Logrotate {
    fn name(&self) -> &str {
        &self.name
    }

    async fn round(&self, site: &Site, lines: &mut Lines, _: usize) {
        let log = site.logs.join("app.log");
        let mut file = lines.append_to(&log);
        rotate(site, &site.logs, self.directives).await;
        // A program goes on with the file that it has open, unless that would lose the lines.
        let has = |directive| self.directives.split(' ').any(|it| it == directive);
        let is_deleted = has("renamecopy") || (has("compress") && !has("delaycompress") && has("create"));
        if !is_deleted {
            file.write_all(lines.next().as_bytes()).unwrap();
        }
    }
}

async fn try_styles(directives: &[&'static str]) {
    let style = |&directives: &&'static str| Logrotate { name: directives.replace(' ', "-"), directives };
    assert_each_line_is_shown_once_and_alerts_once(&Vec::from_iter(directives.iter().map(style))).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs logrotate"]
async fn logs_that_logrotate_renames() {
    try_styles(&[
        "create",
        "nocreate",
        "create compress",
        "create compress delaycompress",
        "create dateext",
        "create dateext compress",
        "create extension compress",
        "create olddir",
        "create olddir dateext compress delaycompress",
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs logrotate"]
async fn logs_that_logrotate_copies() {
    try_styles(&[
        "copytruncate",
        "copytruncate compress",
        "copytruncate compress delaycompress",
        "copytruncate olddir dateext",
        "copy",
        "copy dateext compress",
        "renamecopy create",
        "renamecopy create olddir compress",
    ])
    .await;
}
