//! The real rsync and `aws s3 sync`, which copy the logs of another host.

use std::fs;
use std::path::Path;

use tokio::process::Command;

use crate::logrotate::rotate;
use crate::trial::{Lines, Site, Style, assert_each_line_is_shown_once_and_alerts_once, run};

#[derive(Clone, Copy)]
enum Origin {
    /// By logrotate with these directives, in two rounds of three.
    Rotated(&'static str),
    /// A new name every third round. No file ever gets other text, which `rsync --append` depends on.
    Daily,
    /// One file, which is written anew with the latest lines.
    Sliding,
}

#[derive(Clone, Copy)]
enum Tool {
    Rsync(&'static [&'static str]),
    Upload,
    /// Through a bucket that is no source.
    Download,
}

struct Mirror(&'static str, Origin, Tool);

impl Style for Mirror {
    fn name(&self) -> &str {
        self.0
    }

    fn url(&self, site: &Site) -> String {
        match self.2 {
            Tool::Upload => format!("s3://logs/{}/", self.0),
            _ => site.logs.display().to_string(),
        }
    }

    async fn round(&self, site: &Site, lines: &mut Lines, round: usize) {
        let (Self(name, origin, tool), host) = (self, site.private.join("host"));
        fs::create_dir_all(&host).unwrap();
        match origin {
            Origin::Rotated(directives) => {
                lines.append_to(&host.join("app.log"));
                if !round.is_multiple_of(3) {
                    rotate(site, &host, directives).await;
                    lines.append_to(&host.join("app.log"));
                }
            }
            Origin::Daily => {
                drop(lines.append_to(&host.join(format!("app-2026-03-{:02}.log", 1 + round / 3))))
            }
            Origin::Sliding => fs::write(host.join("export.log"), lines.window()).unwrap(),
        }
        let remote = format!("s3://logs/{name}/");
        match tool {
            // Slowly, so that listings meet files that are half copied.
            Tool::Rsync(options) => {
                let mut rsync = Command::new("rsync");
                run(rsync
                    .args(["--archive", "--bwlimit=200"])
                    .args(*options)
                    .arg(host.join(""))
                    .arg(&site.logs))
                .await
            }
            Tool::Upload => sync(site, &host, remote.as_ref()).await,
            Tool::Download => {
                sync(site, &host, remote.as_ref()).await;
                sync(site, remote.as_ref(), &site.logs).await;
            }
        }
    }
}

/// With nothing of the caller's settings, so that it reaches only the stand-in store.
async fn sync(site: &Site, from: &Path, to: &Path) {
    let mut aws = Command::new("aws");
    aws.env_clear().env("PATH", std::env::var_os("PATH").unwrap()).env("HOME", &site.private).envs([
        ("AWS_ACCESS_KEY_ID", "dummy"),
        ("AWS_SECRET_ACCESS_KEY", "dummy"),
        ("AWS_DEFAULT_REGION", "us-east-1"),
        ("AWS_EC2_METADATA_DISABLED", "true"),
    ]);
    run(aws
        .args(["--endpoint-url", &site.endpoint, "s3", "sync", "--delete", "--exact-timestamps"])
        .args([from, to]))
    .await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs rsync and logrotate"]
async fn logs_that_rsync_mirrors() {
    let (numbered, compressed) =
        (Origin::Rotated("create"), Origin::Rotated("create compress delaycompress"));
    assert_each_line_is_shown_once_and_alerts_once(&[
        Mirror("plain", numbered, Tool::Rsync(&[])),
        Mirror("plain-compressed", compressed, Tool::Rsync(&["--delete"])),
        Mirror("plain-dated", Origin::Rotated("create dateext compress"), Tool::Rsync(&[])),
        Mirror("plain-sliding", Origin::Sliding, Tool::Rsync(&[])),
        Mirror("inplace", numbered, Tool::Rsync(&["--inplace"])),
        Mirror("inplace-compressed", compressed, Tool::Rsync(&["--inplace", "--delete"])),
        Mirror("append", Origin::Daily, Tool::Rsync(&["--append"])),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the aws command and logrotate"]
async fn logs_that_aws_s3_sync_uploads_and_downloads() {
    assert_each_line_is_shown_once_and_alerts_once(&[
        Mirror("up", Origin::Rotated("create"), Tool::Upload),
        Mirror("up-compressed", Origin::Rotated("create compress delaycompress"), Tool::Upload),
        Mirror("up-appended", Origin::Daily, Tool::Upload),
        Mirror("down", Origin::Rotated("create compress delaycompress"), Tool::Download),
    ])
    .await;
}
