//! Where the pages are kept: each in two blobs, since no log could bring it back, and named by a register of its own.

use bytes::Bytes;
use futures::future::try_join_all;
use spoor_catalog::{RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::{ObjectId, ObjectKind, Seq};

use super::page::{Page, StoredPage};
use crate::batch::Place;
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute, decode, encode, pack};

pub(crate) const PREFIX: &str = "triage/";
const COPIES: usize = 2;

/// A page that is stored, and not yet read. No two overlap.
pub(super) struct PageRef {
    pub first: Place,
    pub last: Place,
    pub bytes: usize,
    pub blobs: Vec<ObjectId>,
    version: Seq,
}

/// The names sort as the places do.
fn register_of(first: Place) -> String {
    format!("{PREFIX}{:016x}.{:08x}", first.batch, first.section)
}

impl PageRef {
    /// In order.
    pub fn all(snapshot: &Snapshot) -> Result<Vec<Self>> {
        let pages = snapshot.registers(PREFIX).map(|(_, register)| {
            let (first, last, bytes): (Place, Place, usize) = decode(&register.value)?;
            Ok(Self { first, last, bytes, version: register.version, blobs: register.blobs.clone() })
        });
        pages.collect()
    }

    /// The position of the one that holds the section, or could be extended to.
    pub fn at_or_before(all: &[Self], place: Place) -> Option<usize> {
        all.partition_point(|page| page.first <= place).checked_sub(1)
    }

    /// `Damaged` only if every copy is.
    pub async fn read(&self, backend: &Backend) -> Result<Page> {
        let mut failure = AlertsError::Damaged("a page of triage has no object".to_owned());
        for blob in &self.blobs {
            match backend.read_packed_once::<(ObjectId, StoredPage)>(ObjectKind::Blob, *blob, None).await {
                // It names itself, so that another page's bytes cannot pass for it.
                Ok((first_copy, page)) if first_copy == self.blobs[0] => return Ok(page.open()),
                Err(error) if matches!(failure, AlertsError::Damaged(_)) => failure = error,
                _ => {}
            }
        }
        Err(failure)
    }

    pub fn deletion(&self) -> RegisterUpdate {
        RegisterUpdate::delete(register_of(self.first), self.version)
    }
}

/// Uploads the page, in parts if it is large, and gives what puts it in the place of `old`.
pub(super) async fn write(
    backend: &Backend,
    old: Option<&PageRef>,
    page: Page,
) -> Result<Vec<RegisterUpdate>> {
    let write = async |((first, last), page): ((Place, Place), Page)| {
        let (value, blobs) =
            (encode(&(first, last, page.bytes())), [(); COPIES].map(|()| backend.new_object()));
        let bytes = Bytes::from(compute(move || pack(&(blobs[0], page.stored()))).await?);
        try_join_all(blobs.map(|blob| backend.upload(ObjectKind::Blob, blob, bytes.clone()))).await?;
        let expected = old.filter(|it| it.first == first).map(|it| it.version);
        let change = RegisterChange::Set { value: value.into(), blobs: blobs.into() };
        Result::Ok(RegisterUpdate { name: register_of(first), expected, change })
    };
    let parts = compute(move || page.split()).await?.into_iter().filter_map(|it| Some((it.bounds()?, it)));
    let mut updates = try_join_all(parts.map(write)).await?;
    updates.extend(old.filter(|_| updates.iter().all(|it| it.expected.is_none())).map(PageRef::deletion));
    Ok(updates)
}
