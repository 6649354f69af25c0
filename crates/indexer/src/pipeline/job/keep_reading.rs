//! Turns a file that its new reading would make less of into one that is read [as it was indexed](as_indexed).

use std::sync::Arc;

use spoor_catalog::{Kept, Snapshot};

use crate::pipeline::admit::Admitted;
use crate::pipeline::fetch::index_copy::IndexCopy;
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::prepare::earlier_settings;

/// False if it is read from no copy or old version, or in this way already.
pub fn begin(snapshot: &Snapshot, file: &mut Admitted, cause: &str) -> bool {
    match (&file.origin, &file.item.kept) {
        (Origin::Copy(copy), None) => {
            let rows = IndexCopy { blocks: file.item.rows_of_copy.to_vec(), ..copy.of_asides() };
            file.origin = Origin::Copy(rows.into());
        }
        (Origin::OldVersion(_), None) => {
            if !earlier_settings::revert(snapshot, file) {
                return false;
            }
        }
        _ => return false,
    }
    let item = Arc::make_mut(&mut file.item);
    (item.fewest_records, item.text_of_file) = (None, None);
    item.kept = Some(Kept { cause: cause.into(), may_pass: false });
    true
}
