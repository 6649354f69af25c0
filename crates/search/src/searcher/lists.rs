//! Looks up the stored lists that a query names, in the snapshot that the query itself then takes.

use spoor_catalog::{Pin, SIXTH};
use spoor_lists::{List, ListsError};
use spoor_query::{ListUse, NEEDS_UPGRADE, Query};

use crate::position::Cursor;
use crate::{SearchError, SearchRequest, Searcher};

impl From<ListsError> for SearchError {
    fn from(error: ListsError) -> Self {
        match error {
            ListsError::Invalid(message) | ListsError::Doubtful(message) => Self::Invalid(message),
            ListsError::NotFound(_) | ListsError::NoEntry(_) => Self::NotFound(error.to_string()),
            ListsError::TooLarge(message) => Self::TooLarge(message),
            ListsError::Unavailable(_) | ListsError::Damaged(_) => Self::Unavailable(error.to_string()),
        }
    }
}

impl Searcher {
    /// Fills in the request's lists and snapshot, if it names any. Gives the pin of that.
    pub(super) async fn bind_lists(&self, request: &mut SearchRequest) -> Result<Option<Pin>, SearchError> {
        if !spoor_query::may_have_lists(&request.query) {
            return Ok(None);
        }
        let uses = self.read_query(request, spoor_query::parse).await??.lists();
        let (catalog, Some((first, _))) = (&self.local.catalog, uses.first()) else { return Ok(None) };
        if catalog.format() < SIXTH {
            return Err(SearchError::Invalid(NEEDS_UPGRADE.into()));
        }
        let lists = self.local.config.lists.as_ref().ok_or_else(|| ListsError::NotFound(first.clone()))?;
        let snapshot = match request.snapshot.take() {
            Some(snapshot) => snapshot,
            None => catalog.confirmed().await?,
        };
        let cursor = request
            .cursor
            .as_ref()
            .map(|it| Cursor::decode(it, &request.query, &self.local.config.cursor_key));
        let (pin, first_page) =
            (catalog.pin(&snapshot), cursor.transpose()?.map_or(snapshot.seq(), |it| it.snapshot));
        for (name, usage) in uses {
            let list = List::named(&snapshot, &name)?;
            // The snapshot of an earlier page has today's registers.
            if list.version > Some(first_page) {
                return Err(SearchError::CursorExpired);
            }
            let members = lists.members_for_a_search(&list, &usage).await?;
            request.lists.insert(name, members);
        }
        request.snapshot = Some(snapshot);
        Ok(Some(pin))
    }

    /// For an answer that holds nothing, since a table's keys may be in another column than its user thinks.
    pub fn hints_on_lists(&self, query: &Query) -> Vec<String> {
        let snapshot = self.local.catalog.latest();
        let hint = |(name, usage): (String, ListUse)| {
            let list = List::named(&snapshot, &name).ok().filter(|_| usage != ListUse::Indicators)?;
            let columns = Some(list.likeness.key_columns.join("`, `")).filter(|it| !it.is_empty())?;
            Some(format!(
                "`in list({name})` and `lookup {name}` compare with its column `{columns}`. To compare with another, add the list with `--column`."
            ))
        };
        let mut hints = Vec::from_iter(query.lists().into_iter().filter_map(hint));
        hints.dedup();
        hints
    }
}
