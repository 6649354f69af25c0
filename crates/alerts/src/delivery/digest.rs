//! Messages for people, through Slack and PagerDuty.
//!
//! One message covers all of a rule's waiting alerts. It gives their number, the first few, and the command
//! that lists exactly those alerts, so every ID is accounted for however many there are.

use std::time::Duration;

use serde_json::{Value, json};
use spoor_model::Level;

use super::Request;
use super::context::Context;
use super::news::News;
use super::shown::LINE_CHARS;
use crate::ListedAlert;
use crate::destination::Secrets;
use crate::destination::aside::Stretch;

const SLACK_SECTION_CHARS: usize = 3_000;
const PAGERDUTY_SUMMARY_CHARS: usize = 1_024;
const PROSE_CHARS: usize = 500;

pub(super) struct Digest<'a> {
    pub turn: Stretch,
    pub is_of_whole_sections: bool,
    /// False if the logs' text has been taken out of the alerts.
    pub has_text: bool,
    pub news: &'a News,
    /// Those of `news`, as they are to be shown. Never empty.
    pub samples: &'a [ListedAlert],
    pub context: &'a Context<'a>,
}

fn sighting_of(alert: &ListedAlert) -> Option<String> {
    let values = alert.first_seen.as_ref()?.iter();
    let values = values.map(|(field, value)| format!(" {field}={}", value.as_str().unwrap_or_default()));
    let doubt = alert.unconfirmed.as_ref().map(|why| format!(", unconfirmed: {}", inert(why, 200)));
    Some(format!("first seen{}{}", inert(&String::from_iter(values), 300), doubt.unwrap_or_default()))
}

fn indicator_of(alert: &ListedAlert) -> Option<String> {
    let flood = alert.flood.map_or(String::new(), |flood| format!(", in {} old lines", flood.count));
    Some(format!("{}{flood}", inert(alert.indicator.as_ref()?, 500)))
}

impl Digest<'_> {
    fn headline(&self) -> String {
        let (ListedAlert { title, historical, .. }, level) = (self.news.first(), self.turn.level);
        let (kind, plural) =
            (if *historical { "historical " } else { "" }, if self.turn.alerts == 1 { "" } else { "s" });
        let groups = match self.news.new_groups {
            0 | 1 => String::new(),
            new => format!(", of at least {new} new groups"),
        };
        format!("{level:?}: {} ({} {kind}alert{plural}{groups})", inert(title, 500), self.turn.alerts)
    }

    fn command(&self) -> String {
        let historical = self.news.first().historical;
        let destination =
            self.context.routed_name().map_or(String::new(), |name| format!(" --destination {name}"));
        let level = match self.context.destination.min_level {
            Level::Informational => String::new(),
            level => format!(" --min-level {level:?}").to_lowercase(),
        };
        let (first, (place, entry)) = (&self.news.first().cursor, self.turn.last);
        let range = match first.rsplit_once('.').filter(|_| self.is_of_whole_sections) {
            Some((first_place, _)) => format!("{first_place}..{place}"),
            None => format!("{first}..{place}.{entry}"),
        };
        format!("{} --historical {historical}{level}{destination} --range {range}", self.command_for_rule())
    }

    /// It is there to be pasted into a shell.
    fn command_for_rule(&self) -> String {
        format!("spoor alerts --rule='{}'", inert(&self.news.first().rule, 300).replace('\'', r"'\''"))
    }

    /// Says that this message stands for later alerts too.
    fn repeats_of(&self, alert: &ListedAlert) -> Option<String> {
        let until = alert.recorded_at.plus(Duration::from_secs(alert.group_seconds?.into()));
        let (command, group) = (self.command_for_rule(), alert.group.as_ref()?);
        Some(format!("Alerts like it bring no new message until {until}: {command} --group {group}"))
    }

    /// Their texts and addresses. No log has a say in either.
    fn links(&self) -> impl Iterator<Item = (&str, String)> {
        let alert = self.samples.first().and_then(|alert| self.context.link_to(alert));
        [("Open the alert", alert), ("Runbook", self.context.runbook_url())]
            .into_iter()
            .filter_map(|(text, url)| Some((text, url?)))
    }

    fn line(&self, alert: &ListedAlert) -> String {
        inert(if self.has_text { &alert.raw } else { "(A message with the line was rejected.)" }, LINE_CHARS)
    }

    /// All but the links are plain-text blocks, in which Slack makes no link, mention or markup of anything.
    pub fn for_slack(&self, secrets: &Secrets) -> Request {
        let section = |text: String| {
            json!({
                "type": "section",
                "text": { "type": "plain_text", "text": escaped(&text), "emoji": false },
            })
        };
        let sample = |alert: &ListedAlert| {
            let place = match alert.period.filter(|_| alert.file.is_empty()) {
                Some(period) => {
                    format!("{} since {}", inert(&alert.counted_sources.join(", "), 300), period.from)
                }
                None => format!(
                    "{} record {}",
                    inert(&format!("{} {}", alert.source, alert.file), 300),
                    alert.record
                ),
            };
            let finding = alert.window.as_ref().map_or(String::new(), |window| {
                let group: String =
                    window.group.iter().map(|(field, value)| format!(" {field}={value}")).collect();
                inert(&format!(" (value {}{group})", window.value), 500)
            });
            let listed = indicator_of(alert)
                .or_else(|| sighting_of(alert))
                .map_or(String::new(), |text| format!(" ({text})"));
            let repeats = self.repeats_of(alert).map_or(String::new(), |text| format!("{text}\n"));
            section(format!("{} {place}{finding}{listed}\n{repeats}{}", alert.time, self.line(alert)))
        };
        let ListedAlert { rule, rule_version, author, .. } = self.news.first();
        let author = author.as_ref().map_or(String::new(), |author| format!(", by {}", inert(author, 300)));
        let ids = &self.news.ids;
        let others = if self.turn.alerts > ids.len() as u64 {
            format!(" and {} more", self.turn.alerts - ids.len() as u64)
        } else {
            String::new()
        };
        let mut blocks = vec![section(format!(
            "{}\nRule {} version {rule_version}{author}",
            self.headline(),
            inert(rule, 300)
        ))];
        let steps = self.context.guidance.runbook.as_ref().filter(|_| self.context.runbook_url().is_none());
        blocks.extend(self.context.guidance.description.iter().map(|text| section(prose(text))));
        blocks.extend(steps.map(|steps| section(format!("Runbook: {}", prose(steps)))));
        blocks.extend(self.samples.iter().map(sample));
        let link = |(text, url): (_, String)| format!("<{}|{text}>", escaped(&url.replace('|', "%7C")));
        // One block for each, since a block's length is limited.
        for link in self.links().map(link).filter(|link| link.len() <= SLACK_SECTION_CHARS) {
            blocks.push(
                json!({ "type": "section", "text": { "type": "mrkdwn", "text": link, "verbatim": true } }),
            );
        }
        blocks.push(section(format!("IDs: {}{others}", ids.join(" "))));
        blocks.push(section(self.command()));
        let text = escaped(&self.headline());
        let body = json!({
            "text": text,
            "mrkdwn": false,
            "unfurl_links": false,
            "unfurl_media": false,
            "blocks": blocks,
        });
        request(secrets, &body)
    }

    /// PagerDuty files an event under any open incident with its key, and tells nobody. So the key is that of
    /// exactly these alerts, and only a repeat of this message shares it.
    pub fn for_pagerduty(&self, secrets: &Secrets) -> Request {
        let first = self.news.first();
        let sample = |alert: &ListedAlert| {
            let mut window = alert.window.clone();
            for (field, value) in window.iter_mut().flat_map(|window| &mut window.group) {
                (*field, *value) = (inert(field, 255), inert(value, 1_024));
            }
            let mut sample = json!({
                "id": alert.id, "source": alert.source, "file": inert(&alert.file, 1_024), "record": alert.record,
                "time": alert.time, "window": window, "raw": self.line(alert), "repeats": self.repeats_of(alert),
            });
            if let Some(indicator) = indicator_of(alert) {
                sample["indicator"] = indicator.into();
            }
            if let Some(sighting) = sighting_of(alert) {
                sample["first_seen"] = sighting.into();
            }
            sample
        };
        let body = json!({
            "routing_key": String::from_utf8_lossy(&secrets.key),
            "event_action": "trigger",
            "dedup_key": format!("spoor-{}-{}{}", first.id, self.turn.alerts, if first.unreadable { "-unreadable" } else { "" }),
            "client": "Spoor",
            "links": Vec::from_iter(self.links().map(|(text, href)| json!({ "text": text, "href": href }))),
            "payload": {
                "summary": inert(&self.headline(), PAGERDUTY_SUMMARY_CHARS),
                "source": first.source,
                "severity": severity(self.turn.level),
                "timestamp": first.recorded_at,
                "class": inert(&first.rule, 255),
                "custom_details": {
                    "rule": inert(&first.rule, 1_024),
                    "rule_version": first.rule_version,
                    "author": first.author.as_ref().map(|author| inert(author, 1_024)),
                    "tags": inert(&first.tags.join(" "), 1_024),
                    "description": self.context.guidance.description.as_deref().map(prose),
                    "runbook": self.context.guidance.runbook.as_deref().map(prose),
                    "count": self.turn.alerts,
                    "ids": &self.news.ids,
                    "all_alerts": self.command(),
                    "alerts": self.samples.iter().map(sample).collect::<Vec<_>>(),
                },
            },
        });
        request(secrets, &body)
    }
}

fn request(secrets: &Secrets, body: &Value) -> Request {
    Request { url: secrets.url.clone(), headers: Vec::new(), body: body.to_string().into_bytes() }
}

fn severity(level: Level) -> &'static str {
    match level {
        Level::Critical => "critical",
        Level::High => "error",
        Level::Medium => "warning",
        Level::Low | Level::Informational => "info",
    }
}

/// A rule's description or runbook, as one short paragraph.
pub(super) fn prose(text: &str) -> String {
    inert(&Vec::from_iter(text.split_whitespace().take(PROSE_CHARS)).join(" "), PROSE_CHARS)
}

/// One line of at most `most` characters, with nothing that moves a cursor or turns the text round.
pub(super) fn inert(text: &str, most: usize) -> String {
    let is_unsafe = |c: char| {
        c.is_control()
            || matches!(c, '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    let mut chars: Vec<char> =
        text.chars().take(most + 1).map(|c| if is_unsafe(c) { '\u{fffd}' } else { c }).collect();
    if chars.len() > most {
        chars.splice(most - 1.., ['…']);
    }
    chars.into_iter().collect()
}

/// Escapes Slack's three special characters, and cuts the result to what a section may hold.
fn escaped(text: &str) -> String {
    let mut out = String::new();
    for c in text.chars() {
        // Counting bytes is safe in whichever unit Slack counts.
        if out.len() + "&amp;…".len() > SLACK_SECTION_CHARS {
            out.push('…');
            break;
        }
        match c {
            '&' => out.push_str("&amp;"),
            '<' => out.push_str("&lt;"),
            '>' => out.push_str("&gt;"),
            c => out.push(c),
        }
    }
    out
}
