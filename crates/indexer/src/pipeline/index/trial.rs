//! Reads suspected files in a child process first, so that one which aborts or hangs it is found out
//! without costing another node, and files that were only beside it are cleared.

use std::ffi::OsString;
use std::io::{self, BufReader, Read, Write};
use std::ops::ControlFlow;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use spoor_alerts::{BatchWriter, RuleBook};
use spoor_model::{Environment, FileRef, ObjectId};
use spoor_records::{ReadOptions, read_file};
use spoor_segment::build_segment;
use spoor_store::ReadError;

use super::pass::Pass;
use crate::pipeline::admit::Item;
use crate::pipeline::fetch::input::FileInput;
use crate::pipeline::pending_blocks::PendingBlocks;
use crate::scheduler::STACK_BYTES;

const SURVIVED: u8 = 0x06;

#[derive(Serialize, Deserialize)]
pub(crate) struct Setup {
    pub rules: Bytes,
    pub block_bytes: usize,
    pub segment_memory_bytes: usize,
    pub stall_limit: Duration,
}

/// The file's bytes follow it.
#[derive(Serialize, Deserialize)]
struct Case {
    file: Arc<FileRef>,
    /// JSON, since its settings have optional fields.
    source: Vec<u8>,
}

pub(crate) enum Verdict {
    Survived,
    /// How the child ended.
    Died(String),
    Unread(ReadError),
}

pub(crate) struct Trial(Child);

impl Trial {
    /// Fails unless the child gets as far as asking for a file, so that a bad command blames no file.
    pub fn start(command: &[OsString], setup: &Setup) -> io::Result<Self> {
        let (program, arguments) = command.split_first().ok_or(io::ErrorKind::InvalidInput)?;
        let mut trial =
            Self(Command::new(program).args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        trial.exchange(setup, &mut io::empty())?;
        Ok(trial)
    }

    /// Only after `Survived` can it be used again.
    pub fn read(&mut self, item: &Item, mut input: FileInput) -> Verdict {
        // A copy's text is not as long as its file.
        let case =
            Case { file: input.file().clone(), source: serde_json::to_vec(&item.source).unwrap_or_default() };
        match (self.exchange(&case, &mut input), input.take_error()) {
            (Ok(()), _) => Verdict::Survived,
            (Err(_), Some(error)) => Verdict::Unread(error),
            (Err(_), None) => Verdict::Died(match self.0.wait() {
                Ok(status) if status.signal() == Some(libc::SIGALRM) => "it hangs".into(),
                Ok(status) => status.to_string(),
                Err(error) => error.to_string(),
            }),
        }
    }

    fn exchange(&mut self, message: &impl Serialize, body: &mut impl Read) -> io::Result<()> {
        let (stdin, stdout) =
            self.0.stdin.as_mut().zip(self.0.stdout.as_mut()).ok_or(io::ErrorKind::BrokenPipe)?;
        let message = postcard::to_stdvec(message).map_err(io::Error::other)?;
        stdin.write_all(&(message.len() as u64).to_le_bytes())?;
        stdin.write_all(&message)?;
        io::copy(body, stdin)?;
        let mut reply = [0];
        while reply != [SURVIVED] {
            stdout.read_exact(&mut reply)?;
        }
        Ok(())
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// The child process. It indexes what comes on standard input and throws the result away.
pub fn trial_main() -> io::Result<()> {
    // If a file exhausts memory, the kernel should pick this process and not the node.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    let serving =
        std::thread::Builder::new().stack_size(STACK_BYTES).spawn(|| serve(BufReader::new(io::stdin())))?;
    serving.join().map_err(|_| io::Error::other("panicked"))?
}

fn serve(mut input: impl Read) -> io::Result<()> {
    let survived = || io::stdout().write_all(&[SURVIVED]).and_then(|()| io::stdout().flush());
    let setup: Setup = receive(&mut input)?;
    let mut input = Watched { input, limit: setup.stall_limit };
    let (rules, environment) =
        (RuleBook::decode(&setup.rules).map_err(io::Error::other)?, Environment::system());
    let alerts = BatchWriter::in_format(spoor_catalog::latest_format());
    let outlet = |alerts: &mut BatchWriter| drop(alerts.finish(ObjectId { born: 0, random: 0 }));
    let mut pass = Pass::new(rules, alerts.with_outlet(std::sync::Arc::new(outlet)));
    let mut pending_blocks = PendingBlocks::default();
    let discard = |pass: &mut Pass, pending_blocks: &mut PendingBlocks| {
        std::mem::take(pending_blocks)
            .into_segments()
            .for_each(|(blocks, _)| drop(build_segment(blocks, &environment, 0)));
        pass.alerts.finish(ObjectId::new(&environment, 0));
    };
    loop {
        survived()?;
        let Case { file, source } = receive(&mut input)?;
        let item = Item::alone(file, serde_json::from_slice(&source)?);
        let mut bytes = input.by_ref().take(item.file.version.size);
        let options = ReadOptions { block_bytes: setup.block_bytes, ..Default::default() };
        // Damage is for the real pass to report.
        let _ = read_file(&mut bytes, item.file.clone(), &item.source.settings.read, options, |block| {
            pass.index(&item, block, 0, &|| die_after(setup.stall_limit))
                .0
                .into_iter()
                .for_each(|row| pending_blocks.add(row, &item.source, block.is_copied(), environment.now()));
            if pending_blocks.memory_bytes() + pass.alerts.memory_bytes() >= setup.segment_memory_bytes {
                discard(&mut pass, &mut pending_blocks);
            }
            ControlFlow::Continue(())
        });
        discard(&mut pass, &mut pending_blocks);
        io::copy(&mut bytes, &mut io::sink())?;
    }
}

/// Ends the process if it works for too long between two reads.
struct Watched<R> {
    input: R,
    limit: Duration,
}

impl<R: Read> Read for Watched<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        die_after(Duration::ZERO);
        self.input.read(buffer).inspect(|_| die_after(self.limit))
    }
}

/// Replaces the last limit. Zero means never.
fn die_after(limit: Duration) {
    // SAFETY: it takes no pointers.
    unsafe { libc::alarm(limit.as_secs_f64().ceil() as u32) };
}

fn receive<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let (mut length, mut message) = ([0; 8], Vec::new());
    input.read_exact(&mut length)?;
    input.take(u64::from_le_bytes(length)).read_to_end(&mut message)?;
    postcard::from_bytes(&message).map_err(io::Error::other)
}
