//! An exception has values of its alert's line, so it goes when that is erased.

use std::collections::BTreeSet;

use spoor_model::AlertId;
use spoor_rules::{EXCEPTION_PREFIX, Rule};

use super::edition::Edition;
use super::{IfLost, RuleBook};
use crate::batch::ERASED;
use crate::error::Result;

impl RuleBook {
    /// Removes those that were made from these alerts, and takes the values out of all their earlier texts.
    pub(crate) async fn erase_exceptions(&self, alerts: &[AlertId]) -> Result<()> {
        let (_, edition) = self.edition(&*self.0.backend.catalog.confirmed().await?).await?;
        let ids = BTreeSet::from_iter(alerts.iter().flat_map(|alert| {
            let start = format!("{EXCEPTION_PREFIX}{alert}-");
            let later = edition.pages.range(start.clone()..).map(|(id, _)| id.clone());
            later.take_while(move |id| id.starts_with(&start))
        }));
        if ids.is_empty() {
            return Ok(());
        }
        tracing::warn!(?ids, "the lines of these exceptions are erased, so they end");
        let theirs = ids.clone();
        let remove = move |edition: &Edition| {
            let saved = BTreeSet::from_iter(
                edition.exceptions_of(|_| true).filter(|id| theirs.contains(*id)).cloned(),
            );
            Ok(((!saved.is_empty()).then(|| edition.without(&saved)).transpose()?, ()))
        };
        self.change(IfLost::Fail, remove).await?;
        // A save notes the texts that it replaces, so this takes another.
        self.change(IfLost::Fail, move |edition| Ok((Some(edition.without_values_of(&ids)), ()))).await
    }
}

impl Edition {
    /// Counting may still ask for such a text, so a filter stays that excepts nothing.
    fn without_values_of(&self, ids: &BTreeSet<String>) -> Self {
        let erase = |id: &str, text: &mut String| {
            if ids.contains(id)
                && let Ok(rule) = Rule::restore(text, 1)
                && let Some(target) = rule.excepted_rule()
            {
                let [id, rules, erased] = [id, target, ERASED].map(serde_json::Value::from);
                *text = format!(
                    "id: {id}\ntitle: {erased}\nfilter:\n  rules: [{rules}]\n  excepted: {{{erased}: {erased}}}\n  \
                     condition: excepted or not excepted\n"
                );
            }
        };
        let mut next = self.clone();
        next.earlier_texts.revise(erase);
        for (id, former) in next.saves.iter_mut().flat_map(|save| &mut save.rules) {
            former.iter_mut().for_each(|it| erase(id, &mut it.text));
        }
        next
    }
}
