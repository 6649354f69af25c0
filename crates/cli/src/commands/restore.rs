//! `spoor restore`, which needs no node.

use std::io::IsTerminal;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use spoor_backup::{Filling, Gap, Plan, Purpose, Restore, Restored};
use spoor_catalog::Snapshot;
use spoor_model::Timestamp;
use spoor_store::{Cloud, Location};

use super::backup::BackupAccess;
use crate::output::{EXIT_PARTIAL, Format, ProgressLine, bytes, duration, note, print_list, say};

const PROGRESS_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Where `spoor backup` wrote
    url: String,
    #[command(flatten)]
    access: BackupAccess,
    /// Where the new index is to be. It must have no catalog, unless this restore was interrupted there
    #[arg(long, env = "SPOOR_INDEX", value_name = "URL")]
    index: String,
    /// Restore this backup, and not the newest
    #[arg(long, value_name = "N")]
    number: Option<u64>,
    /// Let this token work again; may be repeated. Unless you choose, all are revoked
    #[arg(long, value_name = "NAME", conflicts_with_all = ["keep_tokens", "revoke", "revoke_all"])]
    keep_token: Vec<String>,
    /// Let every token work again, since none was revoked after the backup
    #[arg(long, conflicts_with = "revoke_all")]
    keep_tokens: bool,
    /// Let every token work again but this one; may be repeated
    #[arg(long, value_name = "NAME")]
    revoke: Vec<String>,
    /// Revoke every token, as by default. Only the nodes' own SPOOR_TOKEN will work
    #[arg(long, conflicts_with = "revoke")]
    revoke_all: bool,
    /// Let this group give its rights again; may be repeated. Unless you choose, all are revoked
    #[arg(long, value_name = "NAME", conflicts_with = "keep_groups")]
    keep_group: Vec<String>,
    /// Let every group give its rights again, since none lost any after the backup
    #[arg(long)]
    keep_groups: bool,
    /// Send alerts and read queues in the original's place. If there are any, give this or --trial
    #[arg(long, conflicts_with = "trial")]
    take_over: bool,
    /// Send no alerts and read no queue
    #[arg(long)]
    trial: bool,
    /// Only say what would be restored
    #[arg(long)]
    dry_run: bool,
    /// Do not ask first, even on a terminal
    #[arg(long)]
    yes: bool,
}

impl Args {
    fn keeps_group(&self, group: &String) -> bool {
        self.keep_groups || self.keep_group.contains(group)
    }

    fn keeps(&self, token: &String) -> bool {
        let keeps_others = self.keep_tokens || !self.revoke.is_empty();
        self.keep_token.contains(token) || (keeps_others && !self.revoke.contains(token))
    }
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let (backup, index) = (Location::of_index(&args.url)?, Location::of_index(&args.index)?);
    let (cloud, access) = (Cloud::of_this_process(), args.access.to_access());
    let is_on_another_server = !cloud.share_a_server(&args.url, [&access, &Default::default()]);
    let is_apart = is_on_another_server || backup.prefix_of(&index).or(index.prefix_of(&backup)).is_none();
    ensure!(is_apart, "the index must lie apart from its backup");
    let source = (backup.to_string(), cloud.open(&backup.to_string(), &access)?);
    let (index_url, store) = spoor_node::open_index(&args.index)?;
    let (target, environment) = ((index_url.clone(), store), spoor_node::environment_of(&index_url)?);
    let filling = match Restore::open(source, target, args.number, spoor_catalog::latest_format()).await? {
        Restore::New(mut plan) => {
            plan.restored.access = access;
            let revoked = revoke(&mut plan, &args)?;
            let revoked_groups = revoke_groups(&mut plan, &args)?;
            if args.trial {
                plan.set_purpose(Purpose::Trial);
            } else if args.take_over {
                plan.set_purpose(Purpose::TakeOver { index_url });
            }
            describe(&plan, &revoked, &revoked_groups, environment.now())?;
            if args.dry_run {
                return Ok(ExitCode::SUCCESS);
            }
            let reaches_out =
                plan.reads_a_queue() || !spoor_alerts::destination_names(plan.snapshot()).is_empty();
            ensure!(
                args.trial || args.take_over || !reaches_out,
                "nothing was restored: this index delivers to destinations or reads a queue. Give `--take-over` if it \
                 replaces the original, or `--trial` if it is to leave those alone"
            );
            ensure!(args.yes || !std::io::stdin().is_terminal() || is_confirmed()?, "nothing was restored");
            warn_unless_held(plan.hold(&environment).await?);
            spoor_node::begin_restore(*plan, &revoked, &revoked_groups, &environment).await?
        }
        Restore::Begun(filling, catalog) => {
            check_was_begun_so(&filling, &catalog, &args)?;
            say("This restore has made its catalog already, and has only copying left to do.")?;
            if args.dry_run {
                return Ok(ExitCode::SUCCESS);
            }
            warn_unless_held(filling.hold(&environment).await);
            *filling
        }
    };
    say(&format!("Nodes may now start on {index}. They read from the backup until this command ends."))?;
    finish(filling.checking(spoor_node::CHECKS)).await
}

fn warn_unless_held(failure: Option<spoor_backup::Error>) {
    if let Some(error) = failure {
        note(&format!(
            "Later backups may delete this one, so make none there until the restore has ended: {error}"
        ));
    }
}

/// Nodes may be running on the catalog, so only they can change it.
fn check_was_begun_so(filling: &Filling, catalog: &Snapshot, args: &Args) -> Result<()> {
    ensure!(
        !args.trial || catalog.is_trial(),
        "this restore was not begun as a trial; restore to another place"
    );
    ensure!(
        !args.take_over || !catalog.is_trial(),
        "this restore was begun as a trial; run `spoor take-over` on a node and then this again"
    );
    let working = spoor_node::restored_tokens_that_work(filling, catalog);
    for name in spoor_node::token_names(filling.snapshot()) {
        ensure!(
            working.contains(&name) || !args.keeps(&name),
            "this restore has made its catalog already, in which token `{name}` is revoked. Restore to another place, \
             or run this again with no choice of tokens"
        );
    }
    let has_chosen = args.revoke_all || !args.revoke.is_empty() || !args.keep_token.is_empty();
    for name in working {
        ensure!(
            !has_chosen || args.keeps(&name),
            "this restore has made its catalog already, in which token `{name}` works. Restore to another place, or \
             run `spoor token revoke {name}` on a node and then this again"
        );
    }
    let working = spoor_node::restored_groups_that_work(filling, catalog);
    let has_chosen = args.keep_groups || !args.keep_group.is_empty();
    for name in spoor_node::group_names(filling.snapshot()) {
        ensure!(
            !has_chosen || working.contains(&name) == args.keeps_group(&name),
            "this restore has made its catalog already, with another choice for group `{name}`. Run this again with \
             no choice of groups, and change it with `spoor group`"
        );
    }
    Ok(())
}

fn revoke_groups(plan: &mut Plan, args: &Args) -> Result<Vec<String>> {
    let names = spoor_node::group_names(plan.snapshot());
    for name in &args.keep_group {
        ensure!(names.contains(name), "the backup has no group named `{name}` that gives rights");
    }
    let revoked = Vec::from_iter(names.into_iter().filter(|name| !args.keeps_group(name)));
    spoor_node::revoke_groups_before_restore(plan, &revoked);
    Ok(revoked)
}

fn revoke(plan: &mut Plan, args: &Args) -> Result<Vec<String>> {
    let mut names = spoor_node::token_names(plan.snapshot());
    for name in &args.keep_token {
        ensure!(names.contains(name), "the backup has no token named `{name}` that works");
    }
    names.retain(|name| !args.keeps(name));
    names.extend(args.revoke.iter().cloned());
    names.iter().try_for_each(|name| spoor_node::revoke_before_restore(plan, name))?;
    Ok(Vec::from_iter(names))
}

fn describe(plan: &Plan, revoked: &[String], revoked_groups: &[String], now: Timestamp) -> Result<()> {
    let Restored { url, number, taken_at, .. } = &plan.restored;
    let age = duration(now.since(*taken_at).as_secs_f64());
    say(&format!("Backup {number} in {url} holds the index as of {taken_at}, {age} ago."))?;
    for (number, taken_at) in &plan.others {
        say(&format!("Backup {number}, of {taken_at}, is kept there too."))?;
    }
    say(&format!(
        "\nEvery change after {taken_at} is lost: to sources, rules, destinations, tokens and groups, and each dismissal and \
         erasure. Make those again. Alerts from after then are raised and sent again, usually under the same IDs."
    ))?;
    let destinations = spoor_alerts::destination_names(plan.snapshot());
    if !destinations.is_empty() && !plan.snapshot().is_trial() {
        say(&format!("With `--take-over`, alerts go to: {}.", destinations.join(", ")))?;
    }
    if !revoked.is_empty() {
        say(&format!(
            "\nThese tokens will be revoked: {}. The backup cannot tell which were revoked after it, so only those work \
             that you choose with `--keep-token NAME` or `--keep-tokens`, and the nodes' own SPOOR_TOKEN.",
            revoked.join(", ")
        ))?;
    }
    let tokens = spoor_node::tokens_to_restore(plan);
    if !tokens.is_empty() {
        say("\nThese tokens will work.")?;
        print_list(Format::Table, &["name", "role", "sources", "created_at"], &tokens)?;
    }
    if !revoked_groups.is_empty() {
        say(&format!(
            "\nThese groups will be revoked, unless you choose them with `--keep-group NAME` or `--keep-groups`: {}.",
            revoked_groups.join(", ")
        ))?;
    }
    let groups = spoor_node::groups_to_restore(plan);
    if !groups.is_empty() {
        say("\nThese groups will give rights, once their members have signed on again.")?;
        print_list(Format::Table, &["name", "role", "sources"], &groups)?;
    }
    let gap = |Gap { source, time }| json!({ "source": source, "from": time.from, "to": time.to });
    let gaps = Vec::from_iter(plan.gaps().into_iter().map(gap));
    if !gaps.is_empty() {
        say("\nThese times are not searchable until their log files have been indexed again, newest first.")?;
        print_list(Format::Table, &[], &gaps)?;
    }
    if !plan.missing.is_empty() {
        say("\nThese objects are missing or corrupt in the backup:")?;
        plan.missing.iter().try_for_each(|key| say(key))?;
    }
    Ok(say("\n")?)
}

fn is_confirmed() -> Result<bool> {
    note("Restore it? [y/N]");
    let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
    Ok(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()))
}

async fn finish(filling: Filling) -> Result<ExitCode> {
    let (counter, mut line) = (filling.counter(), ProgressLine::default());
    let copied = || format!("Copied {} objects ({})", counter.read().objects, bytes(counter.read().bytes));
    let mut finished = std::pin::pin!(filling.finish());
    let outcome = loop {
        match tokio::time::timeout(PROGRESS_EVERY, &mut finished).await {
            Ok(outcome) => break outcome,
            Err(_) => line.show(&copied()),
        }
    };
    line.clear();
    let lacking = outcome
        .map_err(|error| anyhow::anyhow!("{error}. Nodes can keep running; run this again to go on"))?;
    if lacking.is_empty() {
        say(&format!("{}. The index no longer needs the backup.", copied()))?;
        return Ok(ExitCode::SUCCESS);
    }
    say(&format!("{}. The restore has ended.", copied()))?;
    note("These objects are missing or corrupt in the backup. An older one may hold what they did.");
    lacking.iter().for_each(|key| note(key));
    Ok(ExitCode::from(EXIT_PARTIAL))
}
