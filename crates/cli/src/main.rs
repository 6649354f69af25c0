//! The `spoor` command: a node, its child processes, and the client.

mod client;
mod commands;
mod json_lines;
mod memory_limit;
mod output;
mod state;

use std::io::ErrorKind;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use commands::{
    alerts, backup, catalog, cold_storage, demo, destination, group, list, node, query, restore, rule, saved,
    search, session, source, status, sweep, token, up,
};

use crate::client::Connection;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXIT_ERROR: u8 = 2;

/// Search over security logs in object storage, and detection rules on new ones.
#[derive(Parser)]
#[command(name = "spoor", version)]
struct Cli {
    #[command(flatten)]
    connection: Connection,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Try Spoor: sample logs, a small cluster, a hunt and the page
    Demo(demo::Args),
    /// Run nodes on this machine
    Up(up::Args),
    /// Run one node; nodes that share an index find each other
    Node(node::Args),
    /// Add, preview, list, change or remove places that hold log files
    #[command(subcommand)]
    Source(source::Command),
    /// Find lines. Exit codes: 0 matches, 1 none, 2 error, 3 partial
    Search(search::Args),
    /// Show how a query is read, what it will prune and what it will cost
    Explain(search::ExplainArgs),
    /// Show the lines around a line
    Context(search::ContextArgs),
    /// Count, first seen, last seen and sources for each indicator in a file
    Sweep(sweep::Args),
    /// List or cancel running queries, and get the answers of detached ones
    #[command(subcommand)]
    Query(query::Command),
    /// Save, list, run or remove the searches that the team keeps
    #[command(subcommand)]
    Saved(saved::Command),
    /// Give a language model read-only tools, by MCP on standard input and output
    Mcp,
    /// Show lag, files, nodes and delivery
    Status(status::Args),
    /// List log files and their state
    Files(status::FilesArgs),
    /// Add, list, remove, test or backtest detection rules
    #[command(subcommand)]
    Rule(rule::Command),
    /// Store lists of indicators and tables, and watch them
    #[command(subcommand)]
    List(list::Command),
    /// List recorded alerts
    Alerts(alerts::Args),
    /// Say where alerts are sent
    #[command(subcommand)]
    Destination(destination::Command),
    /// Create, list or revoke access tokens
    #[command(subcommand)]
    Token(token::Command),
    /// Sign on through your organisation's identity provider
    Login(session::LoginArgs),
    /// End the session that `login` began
    Logout,
    /// Show your name, role and sources
    Whoami(commands::ListArgs),
    /// Give rights to the groups of the identity provider
    #[command(subcommand)]
    Group(group::Command),
    /// List or end the sessions of people who have signed on
    #[command(subcommand)]
    Session(session::Command),
    /// Copy all that the logs cannot give back to another bucket, while the nodes run
    Backup(backup::Args),
    /// Move the old part of the index to a cheaper storage class, or show how much is in each
    ColdStorage(cold_storage::Args),
    /// Make an index from a backup, with no node
    Restore(restore::Args),
    /// Let a trial copy of an index send its alerts and read its queues
    TakeOver,
    /// Work on an index directly, with no node
    #[command(subcommand)]
    Catalog(catalog::Command),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
    /// A search worker, started by a node
    #[command(hide = true)]
    Worker,
    /// Reads a file that may crash its reader, started by a node
    #[command(hide = true)]
    Trial,
}

/// A node starts its children through `/proc`, so `ps` would call them `exe`.
fn as_child<T>(run: impl FnOnce() -> T) -> T {
    let _ = std::fs::write("/proc/self/comm", "spoor");
    run()
}

fn main() -> ExitCode {
    match run(Cli::parse()) {
        Ok(code) => code,
        Err(error)
            if error.downcast_ref().is_some_and(|io: &std::io::Error| io.kind() == ErrorKind::BrokenPipe) =>
        {
            ExitCode::SUCCESS
        }
        Err(error) => {
            output::note(&format!("spoor: {error:#}"));
            ExitCode::from(EXIT_ERROR)
        }
    }
}

fn run(Cli { mut connection, command }: Cli) -> Result<ExitCode> {
    // `SPOOR_TOKEN=` is how scripts unset it.
    connection.token.take_if(|it| it.trim().is_empty());
    let client = || connection.client();
    match command {
        Command::Worker => as_child(spoor_search::worker_main)?,
        Command::Trial => as_child(spoor_indexer::trial_main)?,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "spoor", &mut script);
            std::io::Write::write_all(&mut std::io::stdout(), &script)?;
        }
        Command::Node(args) => node::run(args, connection.token.clone())?,
        Command::Up(args) => block_on(up::run(args, &connection))?,
        Command::Demo(args) => block_on(demo::run(args, &connection))?,
        Command::Catalog(command) => block_on(catalog::run(command))?,
        Command::Restore(args) => return block_on(restore::run(args)),
        Command::ColdStorage(args) => block_on(cold_storage::run(args, client()?))?,
        Command::TakeOver => block_on(backup::take_over(client()?))?,
        Command::Source(command) => block_on(source::run(command, client()?))?,
        Command::Mcp => {
            let client = client()?;
            block_on(spoor_node::serve_mcp_on_stdio(move |message| client.mcp(&message).json()))?
        }
        Command::Explain(args) => block_on(search::explain(args, client()?))?,
        Command::Status(args) => block_on(status::run(args, client()?))?,
        Command::Files(args) => block_on(status::files(args, client()?))?,
        Command::Alerts(args) => block_on(alerts::run(args, client()?))?,
        Command::Destination(command) => block_on(destination::run(command, client()?))?,
        Command::Token(command) => block_on(token::run(command, client()?))?,
        Command::Login(args) => block_on(session::login(args, &connection))?,
        Command::Logout => block_on(session::logout(&connection))?,
        Command::Whoami(list) => block_on(session::whoami(list, client()?))?,
        Command::Group(command) => block_on(group::run(command, client()?))?,
        Command::Session(command) => block_on(session::run(command, client()?))?,
        Command::Backup(args) => return block_on(backup::run(args, client()?)),
        Command::Search(args) => return block_on(search::run(args, client()?)),
        Command::Context(args) => return block_on(search::context(args, client()?)),
        Command::Sweep(args) => return block_on(sweep::run(args, client()?)),
        Command::Query(command) => return block_on(query::run(command, client()?)),
        Command::Saved(command) => return block_on(saved::run(command, client()?)),
        Command::List(command) => return block_on(list::run(command, client()?)),
        Command::Rule(command) => return block_on(rule::run(command, client()?)),
    }
    Ok(ExitCode::SUCCESS)
}

fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

#[test]
fn the_command_line_is_well_formed() {
    Cli::command().debug_assert();
}
