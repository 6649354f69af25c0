//! Compares each row of a table with the one before it in its group.

use foldhash::HashMap;

use super::cell::Cell;
use super::groups::encode_cell;
use super::memory::{SLACK, allocation};
use super::{MEMORY_LIMIT, Table, TooLarge};
use crate::compute::{Evaluator, Inputs, Room, Value};
use crate::formula::place_among;
use crate::{Addition, Delta, Formula, Input};

/// `hold` is asked for the bytes in use whenever they may have grown.
pub(super) fn add_deltas(
    table: &mut Table,
    delta: &Delta,
    hold: &mut impl FnMut(usize) -> bool,
) -> Result<(), TooLarge> {
    let bytes_of = |row: &Vec<Cell>| row.iter().map(Cell::memory_bytes).sum::<usize>();
    let mut table_bytes = table.rows.iter().map(|row| size_of_val(row) + bytes_of(row)).sum::<usize>();
    let mut take = |bytes: usize| match bytes {
        _ if bytes > MEMORY_LIMIT => Err(TooLarge::Lines { limit: MEMORY_LIMIT }),
        _ => hold(bytes).then_some(()).ok_or(TooLarge::Budget),
    };
    let previous = previous_rows(table, &delta.by, |bytes| take(table_bytes + bytes))?;
    table_bytes += size_of_val(&previous[..]);
    let read = Vec::from_iter(delta.of.iter().map(|(column, _)| table.column(column)));
    let (places, minus) = (place_among(delta.names(), &mut table.columns), minus());
    // From the end, so that a column which is replaced is still there for the row after it.
    for (at, previous) in previous.into_iter().enumerate().rev() {
        let difference = |&column: &usize| {
            let Some(previous) = previous else { return Ok(Cell::Null) };
            let pair = [&table.rows[at][column], &table.rows[previous][column]];
            let room = Room::for_line(pair[0].memory_bytes() + pair[1].memory_bytes());
            Ok(Cell::in_step(&minus.values(&pair, &room)?[0]))
        };
        let differences = read.iter().map(difference).collect::<Result<Vec<_>, TooLarge>>()?;
        let row = &mut table.rows[at];
        table_bytes -= bytes_of(row);
        row.reserve_exact(table.columns.len() - row.len());
        row.resize(table.columns.len(), Cell::Null);
        places.iter().zip(differences).for_each(|(&place, cell)| row[place] = cell);
        table_bytes += bytes_of(row);
        take(table_bytes)?;
    }
    Ok(())
}

/// For each row, the last one before it with the same keys. `take` is told the bytes that finding them needs.
fn previous_rows(
    table: &Table,
    by: &[String],
    mut take: impl FnMut(usize) -> Result<(), TooLarge>,
) -> Result<Vec<Option<usize>>, TooLarge> {
    let keys = Vec::from_iter(by.iter().map(|name| table.column(name)));
    let mut previous = Vec::with_capacity(table.rows.len());
    let mut bytes = table.rows.len() * size_of::<Option<usize>>();
    let (mut latest, mut key) = (HashMap::<Box<[u8]>, usize>::default(), Vec::new());
    for (at, row) in table.rows.iter().enumerate() {
        key.clear();
        keys.iter().for_each(|&column| encode_cell(&row[column], &mut key));
        if let Some(latest) = latest.get_mut(&key[..]) {
            previous.push(Some(std::mem::replace(latest, at)));
            continue;
        }
        bytes += allocation(key.len()) + SLACK * size_of::<(Box<[u8]>, usize)>();
        take(bytes)?;
        latest.insert(key[..].into(), at);
        previous.push(None);
    }
    Ok(previous)
}

/// `eval`'s own `-`, on a pair of cells.
fn minus() -> Evaluator {
    let operands = [0, 1].map(|slot| Formula::Read(Input::Computed { name: String::new(), slot }));
    let formula = Formula::Call("-".into(), operands.into());
    Evaluator::new(&Addition::Eval { name: String::new(), formula }).expect("`-` is an operator")
}

impl Inputs for [&Cell; 2] {
    fn read(&self, input: &Input) -> Value<'_> {
        if let Input::Computed { slot, .. } = input { self[*slot].to_value() } else { Value::Null }
    }
}
