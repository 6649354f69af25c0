//! No kind of answer gives an all-clear while a source's old files are unread.

use std::fs::File;
use std::io::Write;
use std::time::{Duration, SystemTime};

use crate::user::User;

#[tokio::test(flavor = "multi_thread")]
async fn answers_are_partial_until_the_old_files_are_read_but_only_for_their_times() {
    let user = User::new().await;
    // Its last line waits for its writer, so the test decides when the backfill ends.
    let log = user.write("old/app.log", "2026-03-01T10:00:00Z login from 203.0.113.9");
    let mut log = File::options().append(true).open(log).unwrap();
    log.set_modified(SystemTime::now() - Duration::from_hours(20)).unwrap();
    user.ok(&["source", "add", "old", user.path("old").to_str().unwrap(), "--writer-patience=1h"]).await;

    let (list, rule) = (user.write("list", "203.0.113.9\n"), user.write("rule.yml", "id: r\nquery: login\n"));
    let questions: [&[&str]; 4] = [
        &["search", "203.0.113.9"],
        &["search", "203.0.113.9 | count"],
        &["sweep", &list],
        &["rule", "backtest", &rule, "--from=2026-01-01"],
    ];
    for question in questions {
        let ran = user.run(question).await;
        assert!(ran.code == 3 && ran.err.contains("old files"), "{question:?}: {} {}", ran.code, ran.err);
    }
    // The gap reaches to 26 hours after the file landed, whatever its date.
    for (hours, code) in [(25, 3), (26, 1)] {
        let from = jiff::Timestamp::now() + Duration::from_hours(hours) + Duration::from_secs(2);
        assert_eq!(
            user.run(&["search", "203.0.113.9", &format!("--from={from}")]).await.code,
            code,
            "{hours}"
        );
    }
    assert!(user.search(&["203.0.113.9", "--source=logs"]).await.is_empty());

    log.write_all(b"\n").unwrap();
    user.ok(&["status", "--wait"]).await;
    for question in questions {
        let ran = user.run(question).await;
        assert_eq!(ran.code, 0, "{question:?}: {}", ran.err);
    }
}
