//! Follows the pages of docs/guides/ as a reader would, so that a page cannot drift from the program.
//!
//! A page that holds [`MARK`] is followed in an empty folder, block by block:
//!
//! - A block whose lead-in ends with "as `PATH`:" is saved under that path, which may start with `s3://`.
//! - Each line of an `sh` block goes to a shell and must succeed. `spoor up` and `spoor node` stay running, on a
//!   free port, and later commands reach the newest.
//! - A `text` block right after that is what its last command prints. `...` stands for any text within a line.
//! - Other blocks, such as `shell`, are passed over.
//!
//! `s3://` leads to the stand-in store, and `$HOOK_URL` to a webhook that accepts everything.

use std::fs;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use object_store::ObjectStoreExt;
use spoor_lab::harness::{Process, Setup, bucket};
use spoor_lab::store::{Args, Server};

const MARK: &str = "<!-- A test follows this page. -->";

#[tokio::test(flavor = "multi_thread")]
async fn every_marked_guide_can_be_followed() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/guides");
    let mut readers = Vec::new();
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        let page = fs::read_to_string(&path).unwrap();
        if page.contains(MARK) {
            readers.push(async move { follow(&page).await.with_context(|| path.display().to_string()) });
        }
    }
    assert!(readers.len() >= 3, "a guide has lost its mark");
    futures::future::try_join_all(readers).await.unwrap();
}

async fn follow(page: &str) -> anyhow::Result<()> {
    let mut reader = Reader::new().await?;
    let mut printed = None::<String>;
    for [lead_in, block] in Vec::from_iter(page.split("```")).as_chunks().0 {
        let (language, text) = block.split_once('\n').context("a block has no lines")?;
        let just_printed = printed.take().filter(|_| lead_in.trim().is_empty());
        if let Some((_, path)) = lead_in.trim_end().strip_suffix("`:").and_then(|it| it.rsplit_once(" as `"))
        {
            reader.save(path, text).await?;
        } else if language == "sh" {
            for line in text.trim().lines() {
                printed = Some(reader.run(line).await.with_context(|| line.to_owned())?);
            }
        } else if let ("text", Some(printed)) = (language, just_printed) {
            ensure!(shows(text, &printed), "the page shows\n{text}but the command prints\n{printed}");
        }
    }
    Ok(())
}

fn shows(shown: &str, printed: &str) -> bool {
    fn fits(shown: &str, line: &str) -> bool {
        let Some((start, rest)) = shown.split_once("...") else { return shown == line };
        let Some(line) = line.strip_prefix(start) else { return false };
        (0..=line.len()).filter_map(|skipped| line.get(skipped..)).any(|end| fits(rest, end))
    }
    // The width of a column may depend on what `...` stands for.
    let squeeze = |line: &str| Vec::from_iter(line.split_whitespace()).join(" ");
    shown.lines().count() == printed.lines().count()
        && shown.lines().zip(printed.lines()).all(|(shown, line)| fits(&squeeze(shown), &squeeze(line)))
}

/// Someone at a terminal, in the folder [`Setup::logs`].
struct Reader {
    /// Dropped before their folder is.
    nodes: Vec<Process>,
    setup: Setup,
    variables: Vec<(&'static str, String)>,
    store: Server,
    scratch: tempfile::TempDir,
}

impl Reader {
    async fn new() -> anyhow::Result<Self> {
        let scratch = tempfile::tempdir()?;
        let store = Server::start(Args::local(scratch.path().join("store"))).await?;
        let hook = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let variables = vec![
            ("HOOK_URL", format!("http://{}/", hook.local_addr()?)),
            ("SPOOR_LISTEN", "127.0.0.1:0".into()),
            // Until a node runs, a command must fail, and not reach whatever has the usual port.
            ("SPOOR_SERVER", "http://127.0.0.1:0".into()),
        ];
        tokio::spawn(axum::serve(hook, axum::Router::new().fallback(async || ())).into_future());
        let setup = Setup {
            spoor: "sh".into(),
            index: String::new(),
            s3_endpoint: Some(store.endpoint()),
            node_args: Vec::new(),
            logs: scratch.path().join("reader"),
        };
        fs::create_dir(&setup.logs)?;
        Ok(Self { nodes: Vec::new(), setup, variables, store, scratch })
    }

    /// The file appears whole.
    async fn save(&self, path: &str, text: &str) -> anyhow::Result<()> {
        if let Some((name, key)) = path.strip_prefix("s3://").and_then(|it| it.split_once('/')) {
            bucket(&self.store.endpoint(), name)?.put(&key.into(), text.to_owned().into()).await?;
            return Ok(());
        }
        let (draft, path) = (self.scratch.path().join("draft"), self.setup.logs.join(path));
        fs::create_dir_all(path.parent().context("a file has no name")?)?;
        fs::write(&draft, text)?;
        Ok(fs::rename(draft, path)?)
    }

    fn shell(&self, line: &str) -> Command {
        let mut shell = self.setup.command();
        shell.args(["-c", &format!("spoor() {{ \"$0\" \"$@\"; }}; {line}"), env!("CARGO_BIN_EXE_spoor")]);
        shell.current_dir(&self.setup.logs).envs(self.variables.iter().cloned()).stdin(Stdio::null());
        shell
    }

    /// Gives what the line printed.
    async fn run(&mut self, line: &str) -> anyhow::Result<String> {
        let mut shell = self.shell(line);
        if line.starts_with("spoor up") || line.starts_with("spoor node") {
            let log = self.scratch.path().join(format!("node-{}.log", self.nodes.len()));
            let node = Process::spawn(&mut shell, &log)?;
            self.variables.push(("SPOOR_SERVER", node.announced_url(Duration::from_secs(120)).await?));
            self.nodes.push(node);
            return Ok(String::new());
        }
        let Output { status, stdout, stderr } =
            tokio::process::Command::from(shell).kill_on_drop(true).output().await?;
        ensure!(status.success(), "{status}: {}", String::from_utf8_lossy(&stderr));
        Ok(String::from_utf8(stdout)?)
    }
}
