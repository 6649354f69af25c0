//! Lets tools move logs about while nodes are killed or behind, and then compares what is shown with what was written.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use jiff::Timestamp;
use serde_json::json;
use spoor_lab::harness::{Cluster, Node, Setup, Signal};
use spoor_lab::store::{self, Server};

const NODES: usize = 3;
const WINDOW_LINES: usize = 2_400;
/// logrotate's dated names have seconds at most, and a listing should fall into most rounds.
const ROUND_LASTS: Duration = Duration::from_millis(1_100);

/// What is done to the nodes before a round.
#[derive(Clone, Copy)]
enum Trouble {
    None,
    CatchUp,
    KillOne,
    Pause,
    Resume,
    KillAll,
    StartAll,
}

const ROUNDS: [Trouble; 11] = {
    use Trouble::*;
    [None, CatchUp, KillOne, Pause, None, Resume, CatchUp, KillAll, None, StartAll, None]
};

/// Makes distinct lines, each a second after the last, and remembers them.
#[derive(Default)]
pub struct Lines {
    written: Vec<String>,
}

impl Lines {
    /// The amount differs from call to call, as `aws s3 sync` goes by size.
    pub fn next_as(&mut self, format: impl Fn(Timestamp, &str) -> String) -> String {
        let first = self.written.len();
        for serial in first..first + 300 + first / 29 {
            let time = Timestamp::from_second(1_772_359_200 + serial as i64).unwrap();
            self.written
                .push(format(time, &format!("{} n{serial}", if serial % 50 == 0 { "evil" } else { "fine" })));
        }
        self.written[first..].join("\n") + "\n"
    }

    pub fn next(&mut self) -> String {
        self.next_as(|time, words| format!("{time} web-1 app[4711]: request was {words}"))
    }

    /// New lines after the latest of the old ones. Each stays for six rounds, and the nodes catch up within as many.
    pub fn window(&mut self) -> String {
        self.next();
        self.written[self.written.len().saturating_sub(WINDOW_LINES)..].join("\n") + "\n"
    }

    /// Gives the file, still open.
    pub fn append_to(&mut self, log: &Path) -> fs::File {
        let mut file = fs::File::options().create(true).append(true).open(log).unwrap();
        file.write_all(self.next().as_bytes()).unwrap();
        file
    }
}

/// One way to treat a log, with a source of its own.
pub trait Style {
    fn name(&self) -> &str;

    fn url(&self, site: &Site) -> String {
        site.logs.display().to_string()
    }

    async fn round(&self, site: &Site, lines: &mut Lines, round: usize);
}

/// A style's own folders.
pub struct Site {
    /// Where the source is, unless it is in the bucket `logs`.
    pub logs: PathBuf,
    /// For what the nodes do not see.
    pub private: PathBuf,
    pub endpoint: String,
}

pub async fn run(command: &mut tokio::process::Command) {
    let output =
        command.kill_on_drop(true).output().await.unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
}

pub async fn assert_each_line_is_shown_once_and_alerts_once(styles: &[impl Style]) {
    let scratch = tempfile::tempdir().unwrap();
    let store = Server::start(store::Args::local(scratch.path().join("store"))).await.unwrap();
    let setup = Setup {
        spoor: env!("CARGO_BIN_EXE_spoor").into(),
        index: "s3://index/spoor".into(),
        s3_endpoint: Some(store.endpoint()),
        node_args: vec!["--cores=2".into(), "--block-bytes=8000".into()],
        logs: scratch.path().into(),
    };
    let mut cluster = Cluster::start(setup, NODES).await.unwrap();
    let rule = scratch.path().join("rule.yml");
    fs::write(&rule, "id: evil\nquery: evil\n").unwrap();
    cluster.run(&["rule", "add", rule.to_str().unwrap()]).await.unwrap();
    let mut parts = Vec::new();
    for style in styles {
        let folder = scratch.path().join(style.name());
        let site =
            Site { logs: folder.join("logs"), private: folder.join("private"), endpoint: store.endpoint() };
        [&site.logs, &site.private].into_iter().try_for_each(fs::create_dir_all).unwrap();
        cluster.add_source(style.name(), &style.url(&site)).await.unwrap();
        parts.push((style, site, Lines::default()));
    }

    for (round, trouble) in ROUNDS.into_iter().enumerate() {
        let work = join_all(parts.iter_mut().map(|(style, site, lines)| style.round(site, lines, round)));
        cause(trouble, &mut cluster).await;
        tokio::join!(work, tokio::time::sleep(ROUND_LASTS));
        tokio::time::sleep(ROUND_LASTS / 2).await;
    }
    cluster.wait_until_indexed().await.unwrap();

    let mut faults = Vec::new();
    for (style, _, lines) in &parts {
        faults.extend(
            faults_of(&cluster, style.name(), &lines.written)
                .await
                .map(|it| format!("{}: {it}", style.name())),
        );
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

async fn cause(trouble: Trouble, cluster: &mut Cluster) {
    let signal = |signal| cluster.nodes.iter().for_each(|node| node.process.signal_family(signal));
    match trouble {
        Trouble::None => {}
        Trouble::CatchUp => cluster.wait_until_indexed().await.unwrap(),
        Trouble::KillOne => {
            drop(cluster.nodes.remove(0));
            cluster.nodes.push(Node::start(&cluster.setup).await.unwrap());
        }
        Trouble::Pause => signal(Signal::SIGSTOP),
        Trouble::Resume => signal(Signal::SIGCONT),
        Trouble::KillAll => cluster.nodes.clear(),
        Trouble::StartAll => *cluster = Cluster::start(cluster.setup.clone(), NODES).await.unwrap(),
    }
}

async fn faults_of(
    cluster: &Cluster,
    source: &str,
    written: &[String],
) -> impl Iterator<Item = String> + use<> {
    let ask = async |query| {
        cluster.client(0).search_with(&json!({ "query": query, "sources": [source] })).await.unwrap()
    };
    let (answer, count) = (ask("*").await, ask("* | count").await.count());
    let mut alerts = cluster.client(1).get("alerts").await.unwrap();
    alerts.retain(|alert| alert["source"] == source);
    let alerted =
        alerts.iter().map(|alert| (alert["raw"].as_str().unwrap(), alert["file"].as_str().unwrap()));
    let failed = cluster.client(0).get("files?state=failed").await.unwrap();
    let faults = [
        (answer.summary.status != "complete")
            .then(|| format!("partial: {:?} for {failed:?}", answer.summary.uncovered)),
        difference("lines", answer.lines.iter().map(|line| (&*line.raw, &*line.file)), written.iter()),
        (count.as_ref().ok() != Some(&(written.len() as u64)))
            .then(|| format!("counted {count:?} of {}", written.len())),
        difference("alerts", alerted, written.iter().filter(|line| line.contains("evil"))),
        alerts.iter().any(|alert| alert["historical"] == true).then(|| "an alert is historical".into()),
    ];
    faults.into_iter().flatten()
}

/// `found` has each line with its file.
fn difference<'a>(
    what: &str,
    found: impl Iterator<Item = (&'a str, &'a str)>,
    expected: impl Iterator<Item = &'a String>,
) -> Option<String> {
    let mut texts = BTreeMap::from_iter(expected.map(|line| (line.as_str(), (1, Vec::new()))));
    found.for_each(|(line, file)| texts.entry(line).or_default().1.push(file));
    let wrong = Vec::from_iter(texts.iter().filter(|(_, (wanted, files))| files.len() != *wanted));
    let (line, (wanted, files)) = wrong.first()?;
    Some(format!(
        "{} {what} are wrong, such as `{line}`, wanted {wanted} times and found in {files:?}",
        wrong.len()
    ))
}
