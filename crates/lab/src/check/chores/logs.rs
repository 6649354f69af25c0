//! Logs that are overwritten, and what answers about them must be.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde_json::{Value, json};

use crate::harness::Client;

pub const RULE: &str = "id: alarm\nquery: event=alarm\n";
pub const SHORT_RETENTION_DAYS: i64 = 30;
/// Its lines are past the short retention. It only grows, since an expired line that has left its file cannot come back.
const OLD_LOG: &str = "old.json";

pub type Saved = BTreeSet<String>;

/// Each line is known by a number, and is later than all of its log's before it.
#[derive(Default)]
pub struct Logs {
    files: BTreeMap<String, Vec<String>>,
    written: Saved,
}

impl Logs {
    /// Gives the keys to write, with their texts. Each comes once, since a version that is overwritten unread is lost.
    pub fn change(&mut self, random: &mut SmallRng, may_drop_lines: bool) -> Vec<(String, String)> {
        let keys = [
            OLD_LOG,
            "app.json",
            "dns.json",
            "vpn.json",
            "web.json",
            &format!("day{}/new.json", self.files.len()),
        ]
        .map(String::from);
        let change = |key: String| {
            let lines = self.files.entry(key.clone()).or_default();
            match if may_drop_lines && key != OLD_LOG && lines.len() > 4 {
                random.random_range(0..4)
            } else {
                0
            } {
                1 => drop(lines.drain(..2)),
                2 => drop(lines.remove(1)),
                3 => lines.clear(),
                _ => {}
            }
            let age =
                SignedDuration::from_hours(24 * if key == OLD_LOG { 3 * SHORT_RETENTION_DAYS } else { 1 });
            for _ in 0..if lines.is_empty() { 5 } else { random.random_range(1..4) } {
                let n = self.written.len();
                let time = Timestamp::now() - age + SignedDuration::from_secs(n as i64);
                let event = ["alarm", "login"][n % 2];
                lines.push(format!(r#"{{"time":"{time:.0}","site":"harbour","event":"{event}","n":{n}}}"#));
                self.written.extend(lines.last().cloned());
            }
            (key, lines.join("\n") + "\n")
        };
        keys.map(change).into()
    }

    /// Without those that may be past the retention for a while.
    pub fn saved(&self) -> Saved {
        &self.written - &Saved::from_iter(self.files[OLD_LOG].clone())
    }

    pub async fn check_exact(&self, client: &Client) -> Result<()> {
        let shown = Shown::by(client).await?;
        ensure!(
            shown.is_complete(),
            "the fault has passed, but an answer leaves out {}",
            shown.summary["uncovered"]
        );
        shown.check(&self.written)?;
        for line in &shown.lines {
            let is_there =
                self.files.get(&text(&line["file"])).is_some_and(|it| it.contains(&text(&line["raw"])));
            ensure!((line["gone"] == true) != is_there, "wrongly marked: {line}");
        }
        let (count, all) = (client.search("* | count").await?.count()?, self.written.len());
        ensure!(
            count == all as u64 && shown.lines.len() == all,
            "{count} of {all} lines are counted, and {} shown",
            shown.lines.len()
        );
        let alerts = client.get("alerts?limit=10000").await?;
        let mut alerted = Vec::from_iter(alerts.iter().filter_map(|it| it["raw"].as_str()));
        alerted.sort_unstable();
        let matches = Vec::from_iter(self.written.iter().filter(|line| line.contains("alarm")));
        ensure!(alerted == matches, "{} alerts for {} matches", alerted.len(), matches.len());
        let withheld = alerts.iter().find(|it| it["historical"] == true);
        ensure!(withheld.is_none(), "a new line has not paged: {withheld:?}");
        Ok(())
    }
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().to_owned()
}

/// The answer to a hunt for every line.
pub struct Shown {
    lines: Vec<Value>,
    summary: Value,
}

impl Shown {
    pub async fn by(client: &Client) -> Result<Self> {
        let body = client.post("search", &json!({ "query": "harbour", "limit": 10_000 })).await?;
        let mut lines: Vec<Value> =
            serde_json::Deserializer::from_slice(&body).into_iter().collect::<Result<_, _>>()?;
        let summary =
            lines.pop().filter(|it| it["type"] == "summary").context("the answer has no summary")?;
        lines.retain(|it| it["type"] == "line");
        Ok(Self { lines, summary })
    }

    fn is_complete(&self) -> bool {
        self.summary["status"] == "complete"
    }

    pub fn check(&self, saved: &Saved) -> Result<()> {
        let mut shown = Saved::new();
        for line in &self.lines {
            ensure!(shown.insert(text(&line["raw"])), "an answer has a line twice: {line}");
        }
        let missing = saved.difference(&shown).next().filter(|_| self.is_complete());
        ensure!(missing.is_none(), "a complete answer lacks {missing:?}");
        Ok(())
    }
}
