//! What a message says beside its alerts: what the rule's author wants known, and where to look.

use spoor_rules::Guidance;

use crate::ListedAlert;
use crate::destination::Destination;

pub(super) struct Context<'a> {
    pub destination: &'a Destination,
    pub page_url: Option<&'a str>,
    /// Of the rule as it is now.
    pub guidance: Guidance,
}

impl Context<'_> {
    pub fn link_to(&self, alert: &ListedAlert) -> Option<String> {
        Some(format!("{}/#/alerts?id={}", self.page_url?.trim_end_matches('/'), alert.id))
    }

    /// If it is a web address.
    pub fn runbook_url(&self) -> Option<String> {
        let text = self
            .guidance
            .runbook
            .as_ref()
            .filter(|it| it.len() <= 900 && !it.contains(char::is_whitespace))?;
        reqwest::Url::parse(text)
            .ok()
            .filter(|url| matches!(url.scheme(), "http" | "https"))
            .map(String::from)
    }

    /// The name to list a message's range by, if that may hold alerts that were not for this destination.
    pub fn routed_name(&self) -> Option<&str> {
        (!self.destination.route.0.takes_all()).then_some(&self.destination.name)
    }
}
