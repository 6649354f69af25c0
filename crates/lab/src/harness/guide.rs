//! A page of the manual, as its test follows it.
//!
//! The commands come from the page's own code blocks and go through a shell, so a page and its test cannot drift apart.

use std::process::{Command, Output, Stdio};

use anyhow::ensure;

use super::{Cluster, Setup};

/// The text of the page.
#[derive(Clone, Copy)]
pub struct Guide(pub &'static str);

/// A line of an `sh` block.
pub struct Step {
    pub command: &'static str,
    /// What follows its ` # `.
    pub comment: &'static str,
    /// What the last command of a block prints, if a `text` block comes next.
    pub output: Option<&'static str>,
}

/// A reader's terminal, in the folder [`Setup::logs`].
pub struct Terminal<'a> {
    pub setup: &'a Setup,
    pub variables: Vec<(&'static str, String)>,
}

impl Guide {
    /// The language and the text of each code block.
    fn all_blocks(self) -> impl Iterator<Item = (&'static str, &'static str)> {
        self.0.split("```").skip(1).step_by(2).filter_map(|block| block.split_once('\n'))
    }

    pub fn blocks(self, language: &str) -> impl Iterator<Item = &'static str> {
        self.all_blocks().filter(move |(named, _)| *named == language).map(|(_, text)| text)
    }

    pub fn steps(self) -> Vec<Step> {
        let mut steps = Vec::<Step>::new();
        let mut blocks = self.all_blocks().peekable();
        while let Some((_, text)) = blocks.find(|(language, _)| *language == "sh") {
            steps.extend(text.trim().lines().map(|line| {
                let (command, comment) = line.split_once(" # ").unwrap_or((line, ""));
                Step { command: command.trim(), comment, output: None }
            }));
            if let Some(last) = steps.last_mut() {
                last.output = blocks.next_if(|(language, _)| *language == "text").map(|(_, text)| text);
            }
        }
        steps
    }
}

impl<'a> Terminal<'a> {
    pub fn new(setup: &'a Setup, server: &str) -> Self {
        Self { setup, variables: vec![("SPOOR_SERVER", server.into())] }
    }

    /// Talks to the cluster's first node.
    pub fn at(cluster: &'a Cluster) -> Self {
        Self::new(&cluster.setup, cluster.client(0).url())
    }

    /// The shell gives way to `spoor`, so that a signal to the process reaches that.
    pub fn command(&self, line: &str) -> Command {
        let mut shell = Setup { spoor: "sh".into(), ..self.setup.clone() }.command();
        shell.args(["-c", &format!("spoor() {{ exec \"$0\" \"$@\"; }}; {line}")]).arg(&self.setup.spoor);
        shell.current_dir(&self.setup.logs).envs(self.variables.iter().cloned()).stdin(Stdio::null());
        shell
    }

    /// Runs a line that must succeed, and gives what it printed.
    pub async fn run(&self, line: &str) -> anyhow::Result<String> {
        let mut shell = tokio::process::Command::from(self.command(line));
        let Output { status, stdout, stderr } = shell.kill_on_drop(true).output().await?;
        ensure!(status.success(), "{line}: {status}: {}", String::from_utf8_lossy(&stderr));
        Ok(String::from_utf8(stdout)?)
    }

    /// Takes the steps in order, and gives what each printed. That must be what the page shows, where it shows it.
    pub async fn follow(&self, steps: &[Step]) -> anyhow::Result<Vec<String>> {
        let mut outputs = Vec::new();
        for Step { command, output, .. } in steps {
            let printed = self.run(command).await?;
            let is_printed = |shown: &str| shown.lines().eq(printed.lines().map(str::trim_end));
            ensure!(
                output.is_none_or(is_printed),
                "the page shows other output for `{command}` than:\n{printed}"
            );
            outputs.push(printed);
        }
        Ok(outputs)
    }
}
