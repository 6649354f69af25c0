//! Rules with `first_seen`, whose values land in several files at once, and the judgement of their alerts.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use spoor_alerts::ListedAlert;

use crate::history::Versions;
use crate::logs::{FileName, Version};
use crate::world::World;

/// A crew is in six files of any sources, and a user in one that grows.
pub const RULES: &str = "
id: new-crew
first_seen: [site, crew]
query: event=probe
---
id: new-user
first_seen: [user]
query: '*'
";

pub fn is_ours(alert: &ListedAlert) -> bool {
    alert.rule.starts_with("new-")
}

fn values_of((name, version): (FileName, Version)) -> [String; 2] {
    [name.crew(), name.user(version.generation)]
}

/// Each visible value has an alert. It has another only if that says that its search failed, or a text with the value has
/// left the index, so that it may have been new again.
pub fn check(
    world: &World,
    alerts: &[ListedAlert],
    visible: &Versions,
    was_delivered: impl Fn(&str) -> bool,
) -> Result<()> {
    let published = {
        let history = world.history.lock();
        let attempts = history.attempts.iter().filter(|(id, _)| !history.refused.contains(id));
        BTreeSet::from_iter(attempts.map(|(_, (name, version))| (*name, version.generation)))
    };
    let mut texts_gone = BTreeMap::<_, usize>::new();
    for &(name, generation) in &published {
        let is_gone = visible.get(&name).is_none_or(|it| it.generation != generation);
        for value in values_of((name, Version { generation, ..Version::FIRST })) {
            *texts_gone.entry(value).or_default() += usize::from(is_gone);
        }
    }
    let (mut alerted, mut ids) = (BTreeMap::<_, usize>::new(), BTreeSet::new());
    for alert in alerts {
        let values = alert.first_seen.as_ref().context("an alert names no values")?;
        ensure!(ids.insert(&alert.id), "recorded twice: {}", alert.raw);
        ensure!(was_delivered(&alert.id), "never delivered: {}", alert.raw);
        let Some(value) = values.values().next_back().and_then(|it| it.as_str()) else {
            ensure!(alert.unconfirmed.is_some(), "an alert has no values: {}", alert.raw);
            continue;
        };
        let spare =
            texts_gone.get(value).with_context(|| format!("{value} alerted, and was not published"))?;
        ensure!(alert.raw.contains(&format!("\"{value}\"")), "{value} alerted on {}", alert.raw);
        let earlier = alerted.entry(value.to_owned()).or_default();
        // Most runs have such a file, and it hides no line that has alerted.
        let is_excused = alert.unconfirmed.as_ref().is_some_and(|it| !it.ends_with("could not be indexed"));
        ensure!(*earlier <= *spare || is_excused, "{value} was first seen twice");
        *earlier += 1;
    }
    for value in visible.clone().into_iter().flat_map(values_of) {
        ensure!(alerted.contains_key(&value), "{value} was never first seen");
    }
    for alert in alerts {
        let kind = if alert.unconfirmed.is_some() { "unconfirmed sightings" } else { "first sightings" };
        world.note(kind, format_args!("{:?} {:?}", alert.first_seen, alert.unconfirmed));
    }
    Ok(())
}
