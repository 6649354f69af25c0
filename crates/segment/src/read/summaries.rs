//! Gives the summaries that a query can use, and the blocks that it must read besides.

use spoor_model::{SourceId, TimeRange};
use spoor_query::{CountedField, FieldCounts};
use spoor_records::FieldPath;

use super::{Scope, SegmentReader};
use crate::key::{Keys, SUMMARY_KEY_MAX, Table};
use crate::summary::{Bucket, Group, key_of};
use crate::terms::file_key;
use crate::{BlockSet, SegmentError};

/// Each line in scope is in one of the groups or in one of the blocks.
struct Cover {
    groups: Vec<(Group, Vec<Bucket>)>,
    unread: Vec<BlockSet>,
}

impl SegmentReader {
    /// Gives `visit` lines by their values of the field, or as all lacking it if there is none. Returns the blocks that
    /// may hold the other lines in scope. It takes one or two round trips if the scope cuts no source.
    ///
    /// `takes` says whether all of a source's lines in a time are wanted, and can be taken as one.
    /// The field must be one that [`spoor_records::FieldNames::covers`].
    pub async fn count_values(
        &self,
        field: Option<&FieldPath>,
        scope: &Scope,
        takes: impl Fn(SourceId, TimeRange) -> bool,
        mut visit: impl FnMut(SourceId, &FieldCounts<'_>),
    ) -> Result<BlockSet, SegmentError> {
        let name = field.map_or(&[][..], |field| field.as_str().as_bytes());
        let suffices =
            |bucket: &Bucket| bucket.field(name).map_or(!bucket.has_others, |it| it.counts.is_some());
        let keys = field.map(|_| key_of(name)..=key_of(name));
        let Cover { groups, mut unread } = self.cover(keys, scope, takes, suffices).await?;
        for (Group { source, count, .. }, buckets) in groups {
            match buckets.iter().find_map(|bucket| bucket.field(name)?.counts.as_ref()) {
                Some(counts) => {
                    visit(source, &counts.unpack().map_err(|it| it.of(self.tables.meta.id))?);
                    unread.push(counts.uncounted.iter().copied().collect());
                }
                None => visit(source, &FieldCounts { all: count, lacking: count, values: Vec::new() }),
            }
        }
        Ok(BlockSet::union_of(unread))
    }

    /// The same for every field.
    pub async fn count_fields(
        &self,
        scope: &Scope,
        takes: impl Fn(SourceId, TimeRange) -> bool,
        mut visit: impl FnMut(CountedField<'_>),
    ) -> Result<BlockSet, SegmentError> {
        let names_all = |bucket: &Bucket| !bucket.has_others;
        let Cover { groups, unread } = self.cover(Some(1..=SUMMARY_KEY_MAX), scope, takes, names_all).await?;
        for (_, buckets) in groups {
            for field in buckets.iter().flat_map(|bucket| &bucket.fields) {
                let whole = field.counts.as_ref().filter(|counts| counts.uncounted.is_empty());
                let counts =
                    whole.map(|it| it.unpack()).transpose().map_err(|it| it.of(self.tables.meta.id))?;
                let values = counts.map(|counts| counts.values);
                visit(CountedField {
                    name: &field.name,
                    lines: field.lines,
                    is_listed: field.is_listed,
                    values,
                });
            }
        }
        Ok(BlockSet::union_of(unread))
    }

    /// By whole sources if each in scope is usable, and else by groups.
    async fn cover(
        &self,
        keys: Option<Keys>,
        scope: &Scope,
        takes: impl Fn(SourceId, TimeRange) -> bool,
        suffices: impl Fn(&Bucket) -> bool,
    ) -> Result<Cover, SegmentError> {
        let is_usable = |(Group { source, count, .. }, buckets): &(Group, Vec<Bucket>)| {
            scope.time.covers(count.time) && takes(*source, count.time) && buckets.iter().all(&suffices)
        };
        if scope.hidden.is_empty() && !self.tables.layout.table(Table::SourceSummaries).is_empty() {
            let cover = self.in_scope(Table::SourceSummaries, keys.clone(), scope).await?;
            if cover.groups.iter().all(is_usable) {
                return Ok(cover);
            }
        }
        let hidden = self.owned_by(Vec::from_iter(scope.hidden.iter().copied().map(file_key)).into_iter());
        let (mut cover, hidden) =
            futures::try_join!(self.in_scope(Table::GroupSummaries, keys, scope), hidden)?;
        let cut =
            cover.groups.extract_if(.., |it| !is_usable(it) || !it.0.blocks.intersection(&hidden).is_empty());
        cover.unread.extend(cut.map(|(group, _)| group.blocks.difference(&hidden)));
        Ok(cover)
    }

    /// The table's groups that have any line in scope, and the blocks that are in no group.
    async fn in_scope(&self, table: Table, keys: Option<Keys>, scope: &Scope) -> Result<Cover, SegmentError> {
        let (directory, entries) = self.tables.summaries(table, keys).await?;
        let mut groups = Vec::from_iter(directory.groups.into_iter().map(|group| (group, Vec::new())));
        entries.into_iter().flatten().for_each(|(at, bucket)| groups[at as usize].1.push(bucket));
        groups.retain(|(group, _)| scope.has_source(group.source) && group.may_have_lines_in(scope.time));
        let mut unread = vec![directory.ungrouped];
        self.narrow_if_large(&mut unread, scope).await?;
        Ok(Cover { groups, unread })
    }
}
