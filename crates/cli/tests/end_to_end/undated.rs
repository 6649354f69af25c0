//! A line that states no time keeps the one that it was first given, in every later version of its log.

use std::fs;
use std::io::Write;
use std::time::{Duration, SystemTime};

use spoor_model::Timestamp;

use crate::user::User;

const HOUR: Duration = Duration::from_hours(1);

struct Log {
    user: User,
    /// A whole second, a hundred hours ago.
    start: Duration,
}

impl Log {
    async fn new() -> Self {
        let now = Duration::from_secs(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs());
        Self { user: User::new().await, start: now - 100 * HOUR }
    }

    /// Gives the key a new version, which is dated so many hours after the start.
    async fn land(&self, key: &str, content: &[u8], hour: u32) {
        let draft = fs::File::create(self.user.path("draft")).unwrap();
        (&draft).write_all(content).unwrap();
        draft.set_modified(SystemTime::UNIX_EPOCH + self.start + hour * HOUR).unwrap();
        fs::rename(self.user.path("draft"), self.user.path(&format!("logs/{key}"))).unwrap();
        self.user.cluster.wait_until_indexed().await.unwrap();
    }

    fn time(&self, hour: u32) -> String {
        Timestamp(0).plus(self.start + hour * HOUR).to_string()
    }

    /// The hour of each word's only line. A search of that instant alone must find it too.
    async fn assert_hours(&self, expected: &[(&str, u32)]) {
        for &(word, hour) in expected {
            let (from, to) = (self.time(hour), self.time(hour + 1));
            for range in [&[][..], &["--from", &from, "--to", &to]] {
                let found = self.user.json(&[&["search", word], range].concat()).await;
                let times =
                    Vec::from_iter(found.iter().filter(|it| it["type"] == "line").map(|it| &it["time"]));
                assert_eq!(times, [&from], "{word} {range:?}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn it_does_as_its_log_grows_is_compressed_and_is_indexed_again() {
    let (log, mut text) = (Log::new().await, String::from("\u{feff}"));
    log.user.ok(&["source", "set", "logs", "--retention", "3d"]).await;
    // The first has expired by its own time at the end, but stays as long as its file.
    let hours = [("first", 27), ("second", 60), ("third", 61), ("fourth", 99)];
    for (word, hour) in hours {
        text += &format!("{}worker admitted {word}\n", "worker is idle\n".repeat(50_000));
        log.land("app.log", text.as_bytes(), hour).await;
    }
    log.assert_hours(&hours[1..]).await;
    assert_eq!(log.user.search(&["first"]).await, ["worker admitted first"]);

    let mut packed = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    packed.write_all(text.as_bytes()).unwrap();
    fs::remove_file(log.user.path("logs/app.log")).unwrap();
    log.land("app.log.1.gz", &packed.finish().unwrap(), 100).await;
    log.assert_hours(&hours[1..]).await;

    log.user.ok(&["source", "reindex", "logs"]).await;
    log.user.cluster.wait_until_indexed().await.unwrap();
    log.assert_hours(&hours[1..]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_does_in_a_list_that_grows_inside_its_brackets() {
    let (log, mut records) = (Log::new().await, Vec::new());
    let hours = [("first", 90), ("second", 91), ("third", 92)];
    for (word, hour) in hours {
        records.push(format!(r#"{{"user":"{word}"}}"#));
        log.land("users.json", format!("[{}]", records.join(",")).as_bytes(), hour).await;
    }
    log.assert_hours(&hours).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_does_when_it_moves_in_a_file_whose_versions_are_merged() {
    let log = Log::new().await;
    log.user.ok(&["source", "set", "logs", "--overwrites=merge"]).await;
    for (text, hour) in
        [("first\n", 90), ("first\nsecond\n", 91), ("third\nsecond\n", 92), ("second\nthird\nfourth\n", 93)]
    {
        log.land("state", text.as_bytes(), hour).await;
    }
    log.assert_hours(&[("first", 90), ("second", 91), ("third", 92), ("fourth", 93)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_does_in_the_copy_of_a_log_that_is_emptied_under_replace() {
    let log = Log::new().await;
    log.user.ok(&["source", "set", "logs", "--overwrites=replace"]).await;
    log.land("app.log", b"first\n", 90).await;
    log.land("app.log", b"first\nsecond\n", 91).await;
    log.land("app.log.1", b"first\nsecond\n", 92).await;
    fs::write(log.user.path("logs/app.log"), "").unwrap();
    for _ in 0..2 {
        log.user.cluster.wait_until_indexed().await.unwrap();
    }
    log.assert_hours(&[("first", 90), ("second", 91)]).await;
}
