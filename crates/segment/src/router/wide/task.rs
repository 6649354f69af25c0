//! Writes one object of a router, from other routers' fingerprints and from segments' keys.

use futures::future::try_join;
use serde::{Deserialize, Serialize};
use spoor_model::{Environment, ObjectId, ObjectKind, SegmentMeta, Seq};
use spoor_store::{Reader, object_path, put_immutable};

use super::input::{Gathered, Input, InputCursor};
use super::page::ObjectWriter;
use super::{Band, Pair, Span};
use crate::SegmentError;
use crate::key::{Keys, Table};
use crate::router::RouterPart;
use crate::router::keys::{KeyCursor, READ_BYTES_TOTAL, fill_all, read_bytes};
use crate::router::position::{Position, Stretch, WIDE_TABLES, is_scattered};
use crate::table::{Fetcher, Tables};

/// A part is sorted in stretches of about this much of its members' tables: enough keys to size its pages by, and a few
/// milliseconds of work.
const STRETCH_BYTES: u64 = 2 << 20;
/// The read may be at fault, and an object that is taken for damaged is built again from all its members.
const TRIES_OF_A_DAMAGED_INPUT: usize = 3;

/// It may run on any machine, and more than once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WideTask {
    pub(super) bands: Vec<Band>,
    pub(super) part: u32,
    pub(super) parts: u32,
    /// The size of its keys in their segments.
    pub(super) key_bytes: u64,
    pub(super) routers: Vec<Input>,
    pub(super) segments: Vec<Source>,
    /// Consecutive names take little room in the catalog.
    pub(super) object: ObjectId,
}

/// Some keys of a member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Source {
    pub meta: SegmentMeta,
    pub band: usize,
    pub member: u32,
    pub keys: Vec<(Table, Keys)>,
}

/// What a [`WideTask`] wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WidePart {
    pub(super) part: RouterPart,
    pub(super) bytes: u64,
}

impl WidePart {
    pub fn object(&self) -> ObjectId {
        self.part.object
    }
}

struct SourceCursor<'a> {
    keys: KeyCursor<'a>,
    stretch: Stretch,
    source: &'a Source,
}

impl WideTask {
    /// For an attempt beside one that may still be writing.
    pub fn rename(&mut self, environment: &Environment) {
        self.object = ObjectId::new(environment, self.object.born);
    }

    /// The catalog takes no object that was born long ago.
    pub fn born_at(self, born: Seq) -> Self {
        Self { object: ObjectId { born, ..self.object }, ..self }
    }

    /// Uploads one object to the reader's store. It computes on the calling task and yields every few milliseconds.
    pub async fn upload(&self, reader: &Reader) -> Result<WidePart, SegmentError> {
        let mut tries = 1..;
        let (object, pages) = loop {
            match self.write(reader).await {
                Err(SegmentError::Corrupt { segment, .. })
                    if self.routers.iter().flat_map(|it| &it.parts).any(|it| it.object == segment)
                        && tries.next() < Some(TRIES_OF_A_DAMAGED_INPUT) => {}
                outcome => break outcome?,
            }
        };
        let written =
            WidePart { part: RouterPart { object: self.object, pages }, bytes: object.len() as u64 };
        let path = object_path(&self.object.key(ObjectKind::Blob));
        let uploaded = put_immutable(reader.store(), &path, object.into()).await;
        uploaded.map(|()| written).map_err(|error| SegmentError::Write(error.to_string()))
    }

    fn span(&self) -> Span {
        Span::ALL.share(self.part, self.parts)
    }

    async fn write(&self, reader: &Reader) -> Result<(Vec<u8>, u32), SegmentError> {
        let (span, tables, fetcher) =
            (self.span(), self.open(reader).await?, Fetcher::of_blobs(reader.clone()));
        let empty = || vec![Vec::new(); self.bands.len()];
        let mut gathered = Gathered { rare: empty(), common: empty() };
        let mut networks = self.cursors(&tables, true);
        self.gather(&mut networks, &mut [], None, &mut gathered).await?;
        drop(networks);
        let mut scattered = std::mem::replace(&mut gathered.rare, empty());
        // Backwards, so that each stretch takes its own off the end.
        scattered.iter_mut().for_each(|pairs| pairs.sort_unstable_by(|a, b| b.cmp(a)));

        let mut segments = self.cursors(&tables, false);
        let mut routers =
            Vec::from_iter(self.routers.iter().map(|it| InputCursor::new(it, &fetcher, &self.bands, span)));
        let (stretches, mut writer) = (self.key_bytes.div_ceil(STRETCH_BYTES).max(1) as u32, None);
        for index in 0..stretches {
            let last = span.share(index, stretches).last;
            self.gather(&mut segments, &mut routers, Some(last), &mut gathered).await?;
            for (at, (pairs, scattered)) in gathered.rare.iter_mut().zip(&mut scattered).enumerate() {
                let band = self.bands[at];
                let is_due = |pair: &mut Pair| band.fingerprint(*pair) <= band.fingerprint(last);
                pairs.extend(std::iter::from_fn(|| scattered.pop_if(is_due)));
                pairs.append(&mut gathered.common[at]);
                pairs.sort();
                pairs.dedup();
            }
            writer
                .get_or_insert_with(|| {
                    ObjectWriter::new(self.object, &self.bands, span, &gathered.rare, stretches)
                })
                .write_through(last, &mut gathered.rare);
            tokio::task::yield_now().await;
        }
        Ok(writer.expect("there is a stretch").finish())
    }

    /// A small segment takes one request.
    async fn open(&self, reader: &Reader) -> Result<Vec<Tables>, SegmentError> {
        let open = |source: &Source| Tables::new(reader.clone(), &source.meta);
        let mut tables: Vec<Tables> = self.segments.iter().map(open).collect::<Result<_, _>>()?;
        if self.parts == 1 {
            let bytes = (READ_BYTES_TOTAL / tables.len().max(1) as u64).min(4 << 20);
            fill_all(tables.iter_mut().map(|it| it.hold_streams_if_within(&WIDE_TABLES, bytes)).collect())
                .await?;
        }
        Ok(tables)
    }

    fn cursors<'a>(&'a self, tables: &'a [Tables], scattered: bool) -> Vec<SourceCursor<'a>> {
        let wanted = || {
            let of_each = tables.iter().zip(&self.segments).flat_map(|(tables, source)| {
                source.keys.iter().map(move |(table, keys)| (tables, source, *table, keys))
            });
            of_each.filter(move |&(_, _, table, _)| is_scattered(table) == scattered)
        };
        let all_bytes = wanted().map(|(tables, _, table, _)| tables.layout.stream_bytes(table)).sum();
        let cursor = |(tables, source, table, keys): (&'a Tables, &'a Source, Table, &Keys)| {
            let stretch = Stretch::with_tails(&tables.layout, table);
            let keys = if scattered { keys.clone() } else { stretch.keys(self.part, self.parts) };
            SourceCursor { keys: KeyCursor::new(tables, table, keys, all_bytes), stretch, source }
        };
        wanted().map(cursor).collect()
    }

    /// Adds the pairs of this part up to the position `last`, or with none all of them, in whatever order they come.
    async fn gather(
        &self,
        segments: &mut [SourceCursor<'_>],
        routers: &mut [InputCursor<'_>],
        last: Option<Position>,
        into: &mut Gathered,
    ) -> Result<(), SegmentError> {
        let (span, last) = (self.span(), last.unwrap_or(Position::MAX));
        loop {
            let mut is_done = true;
            for SourceCursor { keys, stretch, source } in &mut *segments {
                let (band, pairs) = (self.bands[source.band], &mut into.rare[source.band]);
                is_done &= keys.take_while(|key| {
                    let position = stretch.position(key);
                    // A short key may lie before the part, and be asked for with a tail that lies in it.
                    let reaches_part = band.fingerprint(position) >= band.fingerprint(span.first);
                    if position <= last.min(span.last) && reaches_part {
                        pairs.push(band.pair(band.fingerprint(position), source.member));
                    }
                    position <= last
                })?;
            }
            for router in &mut *routers {
                is_done &= router.take(last, into)?;
            }
            if is_done {
                return Ok(());
            }
            // Keys are spread evenly, so those that are not dry yet soon will be.
            let all_bytes = routers.iter().map(InputCursor::unread_bytes).sum();
            let of_routers = routers.iter_mut().map(|it| it.fill(read_bytes(it.unread_bytes(), all_bytes)));
            let of_segments = segments.iter_mut().map(|it| it.keys.fill());
            try_join(fill_all(of_routers.collect()), fill_all(of_segments.collect())).await?;
        }
    }
}
