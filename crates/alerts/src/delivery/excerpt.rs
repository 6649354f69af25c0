//! What a turn keeps of its alerts: their IDs, and no more of the rest than its messages can show. No I/O.

use spoor_model::AlertId;

use super::news::News;
use super::webhook::{self, Draft};
use crate::ListedAlert;

pub(super) enum Excerpt {
    /// A program is sent every alert, and can group them itself.
    ForProgram {
        drafts: Vec<Draft>,
        may_leave_out_text: bool,
    },
    ForPeople(Box<News>),
}

impl Excerpt {
    /// The most that it takes once it has so many alerts, with the requests that are made of it.
    pub fn bytes_for(&self, alerts: usize) -> usize {
        match self {
            Self::ForProgram { .. } => alerts.div_ceil(webhook::IDS_PER_MESSAGE) * Draft::MOST_BYTES,
            Self::ForPeople(_) => News::bytes_for(alerts),
        }
    }

    pub fn add(&mut self, id: AlertId, alert: ListedAlert) {
        match self {
            Self::ForProgram { drafts, may_leave_out_text } => {
                if drafts.last().is_none_or(Draft::is_full) {
                    drafts.push(Draft::starting_at(&alert, *may_leave_out_text));
                }
                drafts.last_mut().expect("there is one").add(id, alert);
            }
            Self::ForPeople(news) => news.add(alert),
        }
    }

    /// This and the rest need an alert to have been added.
    pub fn first(&self) -> &ListedAlert {
        match self {
            Self::ForProgram { drafts, .. } => &drafts[0].first,
            Self::ForPeople(news) => news.first(),
        }
    }

    pub fn stands_in(&self) -> bool {
        self.first().unreadable
    }

    pub fn messages(&self) -> usize {
        match self {
            Self::ForProgram { drafts, .. } => drafts.len(),
            Self::ForPeople(_) => 1,
        }
    }
}

/// A firewall before the receiver may take a logged exploit for an attack on itself.
pub(super) fn without_log_text(alert: &ListedAlert) -> ListedAlert {
    let mut bare =
        ListedAlert { raw: String::new(), file: String::new(), indicator: None, row: None, ..alert.clone() };
    bare.first_seen.iter_mut().for_each(serde_json::Map::clear);
    // It may name a file.
    bare.unconfirmed.iter_mut().for_each(String::clear);
    bare.window.iter_mut().for_each(|window| window.group.clear());
    bare
}

/// A copy with as much of each text as a message for people can show, since a line or a rule may take megabytes.
pub(super) fn abridged(alert: &ListedAlert) -> ListedAlert {
    let cut = |text: &str| String::from_iter(text.chars().take(super::digest::LINE_CHARS + 1));
    let mut copy = ListedAlert {
        title: cut(&alert.title).into(),
        tags: [cut(&alert.tags.join(" "))].into(),
        author: alert.author.as_deref().map(|author| cut(author).into()),
        counted_sources: vec![cut(&alert.counted_sources.join(", "))],
        row: None,
        ..alert.clone()
    };
    let groups = copy.window.iter_mut().flat_map(|window| &mut window.group).map(|(_, value)| value);
    let sighted = copy.first_seen.iter_mut().flat_map(|values| values.values_mut());
    let sighted =
        sighted.filter_map(|it| if let serde_json::Value::String(text) = it { Some(text) } else { None });
    let texts =
        [&mut copy.raw, &mut copy.file].into_iter().chain(&mut copy.indicator).chain(&mut copy.unconfirmed);
    texts.chain(groups).chain(sighted).for_each(|text| *text = cut(text));
    copy
}
