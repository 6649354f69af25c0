//! A restored index uses the places again that alerts had after its backup. So the cursor of a later alert starts with the
//! number of the restore, and one from the lost history is not taken for it.

use spoor_catalog::{AlertPosition, Snapshot};

use crate::error::{AlertsError, Result};

pub struct History(Vec<(String, AlertPosition)>);

/// Its fork, if it has one, and its place.
fn split(cursor: &str) -> (Option<&str>, &str) {
    cursor.split_once('-').map_or((None, cursor), |(fork, place)| (Some(fork), place))
}

impl History {
    pub fn of(snapshot: &Snapshot) -> Self {
        Self(snapshot.forks().into_iter().map(|(number, after)| (format!("{number:08x}"), after)).collect())
    }

    fn fork_of(&self, place: &str) -> Option<&str> {
        let batch: AlertPosition = place.split('.').next()?.parse().ok()?;
        self.0.iter().rfind(|(_, after)| *after < batch).map(|(fork, _)| fork.as_str())
    }

    /// As clients get it.
    pub fn cursor_of(&self, place: String) -> String {
        self.fork_of(&place).map(|fork| format!("{fork}-{place}")).unwrap_or(place)
    }

    /// Where a list goes on. After an alert of the lost history, that is where the two parted.
    pub fn place_of(&self, cursor: &str, newest_first: bool) -> Result<String> {
        let next_fork =
            self.0.iter().position(|(it, _)| Some(&**it) == split(cursor).0).map_or(0, |at| at + 1);
        match (self.own_place(cursor), self.0.get(next_fork)) {
            (Err(_), Some((_, shared))) if !newest_first => Ok(format!("{shared}.{}", u32::MAX)),
            (place, _) => place.map(Into::into),
        }
    }

    /// Its start says which history it is of.
    pub fn places_of(&self, range: &str) -> Result<String> {
        let (first, last) = range.split_once("..").unwrap_or((range, range));
        Ok(format!("{}..{}", self.own_place(first)?, split(last).1))
    }

    fn own_place<'a>(&self, cursor: &'a str) -> Result<&'a str> {
        match split(cursor) {
            (fork, place) if fork == self.fork_of(place) => Ok(place),
            _ => Err(AlertsError::Invalid(format!(
                "`{cursor}` is not the cursor of an alert here. If the index was restored, look alerts up by ID"
            ))),
        }
    }
}
