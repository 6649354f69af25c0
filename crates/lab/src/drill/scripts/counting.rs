//! Counting rules of every kind, over matches that arrive in every way.
//!
//! A group's matches come in two parts. Each kind of rule counts the same lines, so each meets each way.

use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use serde_json::json;

use crate::drill::catch_up::catch_up;
use crate::drill::history::{Event, Match, Promise};
use crate::drill::site::{EVERY_NODE, put};
use crate::drill::stage::Stage;
use crate::drill::{LOGS, PATIENCE};

const SOURCE: &str = "counted";
const SPAN_SECONDS: u64 = 5;
/// The manual's wait of a window that does not slide, and what a restart may add to it.
const VERDICT_WAIT: Duration = Duration::from_secs(SPAN_SECONDS + 120 + 30);

/// A part and the second at which its lines are dated.
#[derive(Clone, Copy)]
enum Part {
    /// Two lines, with small amounts.
    First(i64),
    /// Three lines, with large ones.
    Second(i64),
}

use Part::{First, Second};

/// In which files the parts of a group are. Each is indexed before the next lands.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Arrival {
    BeforeTheSource,
    Prompt,
    /// In the file of the prompt ones, above them, when that is uploaded again.
    Rewritten,
    Next,
    AfterTheVerdicts,
}

use Arrival::{AfterTheVerdicts, BeforeTheSource, Next, Prompt, Rewritten};

const GROUPS: [(&str, &[(Arrival, Part)]); 11] = [
    ("whole", &[(Prompt, First(0)), (Prompt, Second(1))]),
    ("short", &[(Prompt, First(0))]),
    ("in-two-files", &[(Prompt, First(0)), (Next, Second(1))]),
    ("reversed", &[(Prompt, Second(1)), (Next, First(0))]),
    ("rewritten", &[(Prompt, First(0)), (Rewritten, Second(1))]),
    ("old", &[(BeforeTheSource, First(0)), (BeforeTheSource, Second(1))]),
    ("half-old", &[(BeforeTheSource, First(0)), (Prompt, Second(1))]),
    (
        "old-and-new",
        &[(BeforeTheSource, First(0)), (BeforeTheSource, Second(1)), (Next, First(2)), (Next, Second(3))],
    ),
    ("late", &[(Prompt, First(0)), (AfterTheVerdicts, Second(1))]),
    ("late-and-earlier", &[(Prompt, Second(1)), (AfterTheVerdicts, First(0))]),
    // Its verdicts come no sooner than any false one on the late lines.
    ("all-late", &[(AfterTheVerdicts, First(0)), (AfterTheVerdicts, Second(1))]),
];

struct Kind {
    id: &'static str,
    /// A native rule's pipeline, or a Sigma correlation.
    rule: &'static str,
    slides: bool,
    /// Given how many first and second parts a window has.
    holds: fn(usize, usize) -> bool,
}

const fn sliding(id: &'static str, rule: &'static str) -> Kind {
    Kind { id, rule, slides: true, holds: |firsts, seconds| firsts > 0 && seconds > 0 }
}

const fn waiting(id: &'static str, rule: &'static str, holds: fn(usize, usize) -> bool) -> Kind {
    Kind { id, rule, slides: false, holds }
}

fn has_second(_: usize, seconds: usize) -> bool {
    seconds > 0
}

fn has_one_of_each(firsts: usize, seconds: usize) -> bool {
    (firsts, seconds) == (1, 1)
}

const KINDS: [Kind; 18] = [
    sliding("count", "| count by user | where count >= 4"),
    sliding("distinct", "| stats distinct(item) as it by user | where it >= 4"),
    sliding("sum", "| stats sum(bytes) as it by user | where it >= 40"),
    sliding("event-count", "type: event_count, rules: [step], condition: {gt: 3}"),
    sliding("value-count", "type: value_count, rules: [step], condition: {field: item, gte: 4}"),
    sliding("value-sum", "type: value_sum, rules: [step], condition: {field: bytes, gte: 40}"),
    sliding("temporal", "type: temporal, rules: [second, first]"),
    sliding("ordered", "type: temporal_ordered, rules: [first, second]"),
    sliding("chained", "type: temporal, rules: [two-firsts, second]"),
    waiting("few", "| count by user | where count < 3", |firsts, seconds| (firsts, seconds) == (1, 0)),
    waiting("exactly", "| count by user | where count = 5", has_one_of_each),
    waiting("range", "type: event_count, rules: [step], condition: {gte: 4, lte: 5}", has_one_of_each),
    waiting("max", "| stats max(amount) as it by user | where it > 100", has_second),
    waiting("min", "| stats min(left) as it by user | where it < 100", has_second),
    waiting("avg", "| stats avg(amount) as it by user | where it > 100", has_second),
    waiting("value-avg", "type: value_avg, rules: [step], condition: {field: amount, gt: 100}", has_second),
    waiting("median", "type: value_median, rules: [step], condition: {field: amount, gt: 100}", has_second),
    waiting(
        "percentile",
        "type: value_percentile, rules: [step], condition: {field: amount, percentile: 95, gt: 100}",
        has_second,
    ),
];

fn rules() -> String {
    let correlation = |id: &str, rule: &str| {
        format!(
            "id: {id}\ntitle: {id}\ncorrelation: {{{rule}, group-by: [user], timespan: {SPAN_SECONDS}s}}\n"
        )
    };
    let inputs =
        [("step", "[first, second]"), ("first", "first"), ("second", "second")].map(|(id, steps)| {
            format!("id: {id}\ntitle: {id}\ndetection: {{s: {{step: {steps}}}, condition: s}}\n")
        });
    let inner = correlation("two-firsts", "type: event_count, rules: [first], condition: {gte: 2}");
    let kinds = KINDS.map(|Kind { id, rule, .. }| match rule.starts_with('|') {
        true => format!("id: {id}\nwindow: {SPAN_SECONDS}s\nquery: 'step=* {rule}'\n"),
        false => correlation(id, rule),
    });
    [&inputs[..], &[inner], &kinds].concat().join("---\n")
}

fn text_of(arrival: Arrival, epoch: Timestamp) -> String {
    let mut text = String::new();
    for (user, parts) in GROUPS {
        for &(_, part) in parts.iter().filter(|(its, _)| *its == arrival) {
            let (second, step, items, amount) = match part {
                First(second) => (second, "first", 0..2, 5),
                Second(second) => (second, "second", 2..5, 995),
            };
            for item in items {
                let time = epoch + SignedDuration::from_millis(second * 1000 + item);
                let line = json!({
                    "time": time, "user": user, "step": step, "item": item,
                    "bytes": 10, "amount": amount, "left": 1000 - amount,
                });
                text += &format!("{line}\n");
            }
        }
    }
    text
}

/// The alerts that `kind` owes once it has judged all that has come up to `arrival`.
fn alerts_of(kind: &Kind, arrival: Arrival) -> impl Iterator<Item = Match> {
    GROUPS.into_iter().filter_map(move |(user, parts)| {
        let parts: Vec<_> = parts.iter().filter(|(its, _)| *its <= arrival).collect();
        let firsts = parts.iter().filter(|(_, part)| matches!(part, First(_))).count();
        let historical = parts.iter().all(|(its, _)| *its == BeforeTheSource);
        let holds = (kind.holds)(firsts, parts.len() - firsts);
        holds.then(|| Match { rule: kind.id.into(), subject: user.into(), historical })
    })
}

struct Script<'a> {
    stage: &'a Stage,
    epoch: Timestamp,
    /// No alert can be withdrawn.
    owed: std::collections::BTreeSet<Match>,
}

impl Script<'_> {
    async fn land(&self, file: &str, arrivals: &[Arrival]) -> anyhow::Result<()> {
        let text: String = arrivals.iter().map(|&arrival| text_of(arrival, self.epoch)).collect();
        put(&self.stage.clients.site.logs, &format!("{SOURCE}/{file}.json"), text).await?;
        self.stage.clients.await_indexing().await
    }

    async fn demand(&mut self, slides: bool, arrival: Arrival) -> anyhow::Result<()> {
        let clients = &self.stage.clients;
        for owed in
            KINDS.iter().filter(|kind| kind.slides == slides).flat_map(|kind| alerts_of(kind, arrival))
        {
            if self.owed.insert(owed.clone()) {
                clients.history.note(Event::Owed(owed));
            }
        }
        let (what, patience) =
            if slides { ("sliding windows", PATIENCE) } else { ("verdicts", VERDICT_WAIT + PATIENCE) };
        self.stage.expect(Promise::OneAlertPerMatch, what, catch_up(clients, &EVERY_NODE, patience)).await
    }
}

pub async fn run(stage: &Stage) -> anyhow::Result<()> {
    // Not in the hour of the load's lines. One of those may be indexed before the rules are saved, and a historical
    // verdict of its hour then rightly waits for it to be indexed again.
    let epoch = Timestamp::from_second(Timestamp::now().as_second() - 7_200)?;
    let mut script = Script { stage, epoch, owed: Default::default() };
    stage.clients.save_rules(&rules()).await?;
    script.land("old", &[BeforeTheSource]).await?;
    stage.clients.add_source(SOURCE, &format!("s3://{LOGS}/{SOURCE}/")).await?;
    script.demand(true, BeforeTheSource).await?;
    script.land("prompt", &[Prompt]).await?;
    script.land("prompt", &[Rewritten, Prompt]).await?;
    script.land("next", &[Next]).await?;
    stage.crash(&EVERY_NODE).await?;
    script.demand(true, Next).await?;
    script.demand(false, Next).await?;
    script.land("late", &[AfterTheVerdicts]).await?;
    script.demand(true, AfterTheVerdicts).await?;
    script.demand(false, AfterTheVerdicts).await
}
