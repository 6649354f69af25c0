//! Whether the backups in a place are of this catalog's own past.
//!
//! A head remembers only its last few leaders. So before a manifest names a version of the head, a commit notes that version
//! in the place's register. Every later state of the catalog has the note, and no other history does.

use std::collections::BTreeSet;

use spoor_catalog::{Catalog, Command, Image, Ledger, RegisterUpdate, Snapshot};

use crate::Error;
use crate::manifest::{Backup, Manifest};
use crate::records::{LastBackup, Restored, decode, encode};

const REGISTERS: &str = "backup/images/";

fn noted(snapshot: &Snapshot, place: u64) -> BTreeSet<u64> {
    decode(snapshot, &format!("{REGISTERS}{place:016x}")).unwrap_or_default()
}

/// Call it before the manifest is saved. `stored` are the [`Manifest::last_images`] of the one that it is to replace.
pub(crate) async fn note(
    catalog: &Catalog,
    manifest: &Manifest,
    stored: &BTreeSet<u64>,
) -> Result<(), Error> {
    let (snapshot, images) = (catalog.confirmed().await?, stored | &manifest.last_images());
    if images.is_subset(&noted(&snapshot, manifest.place)) {
        return Ok(());
    }
    let name = format!("{REGISTERS}{:016x}", manifest.place);
    let expected = snapshot.register(&name).map(|it| it.version);
    let registers = vec![RegisterUpdate::set(name, expected, encode(&images))];
    match catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await {
        Ok(_) => Ok(()),
        Err(spoor_catalog::CommitError::Refused(spoor_catalog::Refusal::RegisterChanged(_))) => {
            Err(Error::Overtaken)
        }
        Err(error) => Err(Error::Unavailable(error.to_string())),
    }
}

pub(crate) struct Past<'a> {
    pub ledger: &'a Ledger,
    pub place: u64,
}

impl Past<'_> {
    pub fn has(&self, image: &Image) -> bool {
        let is_noted = noted(self.ledger.snapshot(), self.place).contains(&image.id());
        (is_noted || Image::of(self.ledger).descends_from(image)) && !self.is_of_original(image)
    }

    /// A restored index goes on from its backup. And all that a release before format 7 noted of one was its time.
    pub fn has_backup(&self, backup: &Backup) -> bool {
        let (snapshot, image) = (self.ledger.snapshot(), &backup.catalog);
        let was_restored =
            !snapshot.is_trial() && Restored::of(snapshot).is_some_and(|it| it.image == image.id());
        let was_last = Image::of(self.ledger).is_of_same_catalog(image)
            && LastBackup::of(snapshot).is_some_and(|it| it.taken_at == backup.taken_at);
        self.has(image) || was_restored || (was_last && !self.is_of_original(image))
    }

    /// What is older than a trial is its original's, which would be refused its own place.
    fn is_of_original(&self, image: &Image) -> bool {
        self.ledger.snapshot().register(Snapshot::TRIAL).is_some_and(|it| it.version > image.seq())
    }
}
