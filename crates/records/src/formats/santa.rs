//! Santa, the binary authorisation of macOS: `[TIME] I santad: action=EXEC|key=value|...`

use super::{LineFormat, Needs};
use crate::edition::Change;
use crate::table::Fields;
use crate::text::split::split_once;
use crate::time;

pub(super) const FORMAT: LineFormat = LineFormat { name: "santa", needs: Needs::RareBytes, parse };

fn parse(line: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    if !fields.may_have_rare_bytes || fields.table.edition.lacks(Change::Santa) {
        return None;
    }
    let (stamp, rest) = split_once(line.strip_prefix(b"[")?, b']')?;
    let [b' ', _level, rest @ ..] = rest else { return None };
    let pairs = rest.strip_prefix(b" santad: ").filter(|pairs| pairs.starts_with(b"action="))?;
    fields.set_time(time::whole(stamp, fields.table.edition));
    // Values hold spaces and equals signs, but a bar is written as `<pipe>`.
    for (key, value) in pairs.split(|&byte| byte == b'|').filter_map(|pair| split_once(pair, b'=')) {
        fields.add_pair(key, value);
    }
    Some(())
}
