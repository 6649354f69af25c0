//! Which kept versions stay owed through denials and changes of their source.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use object_store::ObjectStoreExt;
use spoor_lab::harness::wait_for;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::{LIST_VERSIONS, Site, site_with_a_rule};
use crate::clouds::{pass_on, serve};
use crate::user::User;

pub const LISTINGS: Option<&str> = Some("versions=");
pub const READS: Option<&str> = Some("versionId=");

/// A node behind a proxy, since MinIO lets whoever may list objects list their versions too.
pub struct Reader {
    pub(super) site: Site,
    pub user: User,
    /// Requests whose URLs have this text.
    pub denied: Arc<watch::Sender<Option<&'static str>>>,
    _proxy: AbortOnDropHandle<std::io::Result<()>>,
}

impl Reader {
    /// It has read `a.gz` with these lines.
    async fn of(numbers: Range<u32>) -> Self {
        let reader = Self::start(true).await;
        reader.site.put("a.gz", numbers).await;
        wait(&reader.user).await;
        reader
    }

    /// With a rule.
    pub async fn start(keeps_versions: bool) -> Self {
        let (site, denied) = (Site::new().await, Arc::new(watch::Sender::new(None)));
        if keeps_versions {
            site.turn_versioning_on().await;
        }
        site.let_anyone_read(LIST_VERSIONS).await;
        let (origin, now_denied) = (site.minio.endpoint.clone(), denied.clone());
        let deny = move |request: Request| async move {
            let denied = *now_denied.borrow();
            match denied.is_some_and(|text| request.uri().to_string().contains(text)) {
                true => (StatusCode::FORBIDDEN, "<Error><Code>AccessDenied</Code></Error>").into_response(),
                false => pass_on(&origin, request).await,
            }
        };
        let (proxy, _proxy) = serve(axum::Router::new().fallback(deny)).await;
        let (cluster, scratch) = site.anonymous_cluster(&proxy).await;
        let user = User { cluster, scratch };
        user.add_rules("id: all\nquery: event\n").await;
        wait(&user).await;
        Self { site, user, denied, _proxy }
    }

    /// No listing of its own shows these versions of `a.gz`, nor the deletion if it is `moved` to `b.gz`.
    async fn miss(&self, versions: &[Range<u32>], moved: bool) {
        self.user.ok(&["source", "set", "logs", "--exclude=*.gz"]).await;
        wait(&self.user).await;
        for lines in versions {
            self.site.put("a.gz", lines.clone()).await;
        }
        if let Some(lines) = versions.last().filter(|_| moved) {
            self.site.put("b.gz", lines.clone()).await;
            self.site.delete("a.gz").await;
        }
        self.user.ok(&["source", "set", "logs", "--exclude=nothing"]).await;
        wait(&self.user).await;
    }
}

/// It must end even if files have failed.
pub async fn wait(user: &User) {
    let _ = tokio::time::timeout(Duration::from_secs(100), user.cluster.wait_until_indexed()).await.unwrap();
}

/// How many lines the first complete answer has after all that is owed has been looked for.
async fn lines_once_whole(user: &User) -> usize {
    let is_whole = async || {
        wait(user).await;
        wait(user).await;
        let answer = user.cluster.client(0).search("event").await?;
        Ok(answer.summary.uncovered.is_empty().then_some(answer.lines.len()))
    };
    wait_for("a complete answer", Duration::from_secs(120), is_whole).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_version_that_could_not_be_listed_stays_owed_through_changes_of_its_source_on_minio() {
    let reader = Reader::of(0..10).await;
    reader.denied.send_replace(LISTINGS);
    reader.miss(&[10..20, 20..30], false).await;
    reader.user.ok(&["source", "reindex", "logs"]).await;
    // A node knows its bucket's time only to a second or two.
    tokio::time::sleep(Duration::from_secs(3)).await;
    for retention in ["--retention=1000d", "--retention=2000d"] {
        reader.user.ok(&["source", "set", "logs", retention]).await;
    }
    assert_eq!(lines_once_whole(&reader.user).await, 20);
    reader.denied.send_replace(None);
    assert_eq!(lines_once_whole(&reader.user).await, 30);
    assert_eq!(reader.user.alerts("all", 30).await.len(), 30);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: docs/known-issues.md describes it"]
async fn known_issue_a_version_that_could_not_be_listed_stays_owed_when_a_folder_gets_a_source() {
    let reader = Reader::of(0..10).await;
    reader.denied.send_replace(LISTINGS);
    reader.miss(&[10..20, 20..30], false).await;
    // A node knows its bucket's time only to a second or two.
    tokio::time::sleep(Duration::from_secs(3)).await;
    reader.user.ok(&["source", "set", "logs", "--exclude=inner/*"]).await;
    reader.user.ok(&["source", "add", "inner", "s3://logs/app/inner"]).await;
    reader.denied.send_replace(None);
    assert_eq!(lines_once_whole(&reader.user).await, 30);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_version_that_is_found_late_does_not_double_an_undated_present_one_on_minio() {
    let reader = Reader::of(0..10).await;
    reader.denied.send_replace(LISTINGS);
    reader.user.ok(&["source", "set", "logs", "--exclude=*.gz"]).await;
    reader.site.put("a.gz", 10..20).await;
    reader.site.logs.put(&"app/a.gz".into(), "an event with no time\n".into()).await.unwrap();
    reader.miss(&[], false).await;
    reader.denied.send_replace(None);
    assert_eq!(lines_once_whole(&reader.user).await, 21);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_version_that_was_replaced_on_purpose_is_not_owed_under_later_settings_on_minio() {
    let reader = Reader::of(0..10).await;
    reader.user.ok(&["source", "set", "logs", "--overwrites=replace"]).await;
    reader.miss(&[10..20, 20..30], false).await;
    // A node knows its bucket's time only to a second or two, and owes what may have landed after the change.
    tokio::time::sleep(Duration::from_secs(3)).await;
    reader.user.ok(&["source", "set", "logs", "--overwrites=keep"]).await;
    assert_eq!(lines_once_whole(&reader.user).await, 10);
}

/// Gives how many lines are shown in the end, and how many were while the denial lasted. Each must have alerted.
async fn lines_after_a_move(denied: Option<&'static str>, end: u32) -> [usize; 2] {
    let reader = Reader::of(0..3).await;
    reader.denied.send_replace(denied);
    reader.miss(&[0..10, 0..15, 0..20, 0..25, 0..30], true).await;
    reader.site.put("b.gz", 0..end).await;
    wait(&reader.user).await;
    let before = reader.user.cluster.client(0).search("event").await.unwrap().lines.len();
    reader.denied.send_replace(None);
    let lines = lines_once_whole(&reader.user).await;
    assert_eq!(reader.user.alerts("all", lines).await.len(), lines);
    [lines, before]
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn versions_that_are_read_after_the_object_which_they_became_add_no_line_on_minio() {
    for end in [30, 40] {
        assert_eq!(lines_after_a_move(READS, end).await, [end as usize; 2]);
        let [lines, before] = lines_after_a_move(LISTINGS, end).await;
        assert_eq!(lines, before);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_log_that_is_rotated_while_all_reads_are_denied_is_shown_once_on_minio() {
    let reader = Reader::of(0..4).await;
    reader.denied.send_replace(Some("/logs/app/"));
    reader.site.put("a.gz", 4..7).await;
    reader.site.put("archive/a-2026-03-01.gz", 4..7).await;
    reader.site.delete("a.gz").await;
    reader.site.put("a.gz", 7..9).await;
    wait(&reader.user).await;
    reader.denied.send_replace(None);
    assert_eq!(lines_once_whole(&reader.user).await, 9);
    assert_eq!(reader.user.alerts("all", 9).await.len(), 9);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_denied_version_is_not_taken_for_the_start_of_the_log_after_its_deletion_on_minio() {
    let reader = Reader::of(0..4).await;
    let put = async |text: &'static str| reader.site.logs.put(&"app/b.gz".into(), text.into()).await.unwrap();
    reader.denied.send_replace(READS);
    reader.user.ok(&["source", "set", "logs", "--exclude=*.gz"]).await;
    wait(&reader.user).await;
    put("an event\n").await;
    reader.site.delete("b.gz").await;
    put("an event\nanother event\n").await;
    reader.miss(&[], false).await;
    // It looks for the lines of failed files first.
    wait(&reader.user).await;
    assert_eq!(reader.user.json(&["files", "--state=failed"]).await.len(), 1);
    reader.denied.send_replace(None);
    assert_eq!(lines_once_whole(&reader.user).await, 7);
    assert_eq!(reader.user.alerts("all", 7).await.len(), 7);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_compressed_log_that_grows_and_is_moved_while_all_reads_are_denied_leaves_no_gap_on_minio() {
    let reader = Reader::of(0..2).await;
    reader.denied.send_replace(Some("/logs/app/"));
    reader.user.ok(&["source", "set", "logs", "--exclude=*.gz"]).await;
    for (key, numbers) in [("a.gz", 2..6), ("a.gz", 2..8), ("archive/a-2026-03-01.gz", 2..8)] {
        reader.site.put(key, numbers).await;
    }
    reader.site.delete("a.gz").await;
    reader.miss(&[], false).await;
    reader.denied.send_replace(None);
    assert_eq!(lines_once_whole(&reader.user).await, 8);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_denied_version_is_owed_again_once_its_key_is_no_longer_excluded_on_minio() {
    for denied in [READS, Some("/logs/app/")] {
        let reader = Reader::of(0..10).await;
        reader.denied.send_replace(denied);
        reader.miss(&[10..20, 20..30], false).await;
        reader.miss(&[30..40, 40..50], false).await;
        reader.denied.send_replace(None);
        assert_eq!(lines_once_whole(&reader.user).await, 50, "{denied:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn a_new_log_that_was_a_failed_file_does_not_go_on_from_the_deleted_one_on_minio() {
    let reader = Reader::of(0..4).await;
    for (text, denied) in [("an event\n", None), ("an event\nanother event\n", Some("/logs/app/"))] {
        reader.denied.send_replace(denied);
        reader.site.logs.put(&"app/b.log".into(), text.into()).await.unwrap();
        wait(&reader.user).await;
        reader.site.delete("b.log").await;
        wait(&reader.user).await;
    }
    reader.denied.send_replace(None);
    assert_eq!(lines_once_whole(&reader.user).await, 7);
}

/// Without its delete marker, nothing shows that the key's first text was moved.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: docs/known-issues.md describes it"]
async fn known_issue_an_object_that_is_moved_while_versions_cannot_be_listed_is_shown_once() {
    assert_eq!(lines_after_a_move(LISTINGS, 30).await, [30; 2]);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_MINIO"]
async fn an_erased_object_stays_erased_when_its_source_is_folded_into_the_one_around_it_on_minio() {
    let site = site_with_a_rule().await;
    site.user.ok(&["source", "set", "logs", "--exclude=inner/*"]).await;
    site.user.ok(&["source", "add", "inner", "s3://logs/app/inner"]).await;
    site.write("inner/kept.gz", 0..10).await;
    site.write("inner/secret.gz", 10..15).await;
    site.write("inner/secret.gz", 15..20).await;
    site.delete("inner/secret.gz").await;
    site.user.ok(&["source", "dismiss", "inner", "secret.gz"]).await;
    site.user.ok(&["source", "remove", "inner", "--yes"]).await;
    site.user.ok(&["source", "set", "logs", "--exclude=nothing"]).await;
    assert_eq!(lines_once_whole(&site.user).await, 10);
}
