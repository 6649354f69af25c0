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
