//! The stages that work on a finished table.

use spoor_records::FieldPath;

use super::cell::Cell;
use super::delta::add_deltas;
use super::groups::Groups;
use super::memory::fits;
use super::row_reader::{self, RowReader};
use super::{MEMORY_LIMIT, Table, TooLarge};
use crate::compute::{self, Evaluator, Inputs, Room};
use crate::formula::place_among;
use crate::{
    Addition, Aggregate, Expr, Function, Input, Key, Leaf, LineContext, Matcher, RowOperator, Test,
    UnreadChunk, rehearse,
};

/// `hold` is asked for the bytes in use whenever they may have grown. Once it is cancelled, any table or error will do.
pub(super) fn apply(
    mut table: Table,
    step: RowOperator,
    hold: &mut impl FnMut(usize) -> bool,
    is_cancelled: &impl Fn() -> bool,
) -> Result<Table, TooLarge> {
    match step {
        RowOperator::Where(mut filter) => {
            let mut reader = RowReader::default();
            filter.for_each_leaf(&mut |leaf| {
                reader.lists_all |= leaf.field.is_none() && !matches!(leaf.test, Test::Indicators(_))
            });
            table.bind(&mut filter);
            let matcher =
                Matcher::new(&filter.or_as_written()).expect("the parser compiled every regular expression");
            table.rows.retain(|cells| !is_cancelled() && matcher.matches(&reader.read(cells)));
        }
        RowOperator::Sort(order) => {
            let order: Vec<_> =
                order.iter().filter_map(|key| Some((table.position(&key.by)?, key.descending))).collect();
            table.sort(order.into_iter());
        }
        RowOperator::Limit(most) => table.rows.truncate(most.try_into().unwrap_or(usize::MAX)),
        RowOperator::Fields(columns) => {
            let kept: Vec<usize> = columns.iter().filter_map(|name| table.position(name)).collect();
            for row in &mut table.rows {
                *row = kept.iter().map(|&column| std::mem::replace(&mut row[column], Cell::Null)).collect();
            }
            table.columns = columns;
        }
        RowOperator::Add(addition) => add_columns(&mut table, &addition, hold)?,
        RowOperator::Delta(delta) => add_deltas(&mut table, &delta, hold)?,
        RowOperator::Aggregate(aggregate) => return regroup(table, aggregate, hold),
    }
    Ok(table)
}

/// The chunks of a stored table that the step needs.
pub(super) fn lacking(Table { columns, rows }: &Table, step: &RowOperator) -> Vec<UnreadChunk> {
    let lookup = match step {
        RowOperator::Add(Addition::Lookup(lookup)) if lookup.stored_bytes() > 0 => lookup,
        _ => return Vec::new(),
    };
    rehearse(|| {
        for row in rows {
            let row = (&columns[..], &row[..]);
            let key = row.read(&lookup.key);
            key.elements().filter_map(compute::Value::text).for_each(|it| _ = lookup.rows_of(&it));
        }
    })
}

fn add_columns(
    Table { columns, rows }: &mut Table,
    addition: &Addition,
    hold: &mut impl FnMut(usize) -> bool,
) -> Result<(), TooLarge> {
    let evaluator = Evaluator::new(addition).expect("the parser checked every call");
    let places = place_among(addition.names(), columns);
    let bytes = |row: &[Cell]| row.iter().map(Cell::memory_bytes).sum::<usize>();
    let mut table_bytes = rows.iter().map(|row| bytes(row)).sum::<usize>();
    for row in rows {
        table_bytes -= bytes(row);
        let values = evaluator.values(&(&columns[..], &row[..]), &Room::for_line(bytes(row)))?;
        row.reserve_exact(columns.len() - row.len());
        row.resize(columns.len(), Cell::Null);
        places.iter().zip(&values).for_each(|(&place, value)| row[place] = Cell::in_step(value));
        table_bytes += bytes(row);
        fits(table_bytes, MEMORY_LIMIT)?;
        if !hold(table_bytes) {
            return Err(TooLarge::Budget);
        }
    }
    Ok(())
}

impl Inputs for (&[String], &[Cell]) {
    fn read(&self, input: &Input) -> compute::Value<'_> {
        let cell = self.0.iter().zip(self.1).find(|(column, _)| *column == input.name());
        cell.map_or(compute::Value::Null, |(_, cell)| cell.to_value())
    }
}

fn regroup(
    table: Table,
    mut aggregate: Aggregate,
    hold: &mut impl FnMut(usize) -> bool,
) -> Result<Table, TooLarge> {
    let (columns, times) = (aggregate.columns(), table.time_columns_after(&aggregate));
    let keys =
        aggregate.by.iter_mut().filter_map(|key| if let Key::Value(it) = key { Some(it) } else { None });
    for input in keys.chain(aggregate.measures.iter_mut().filter_map(|it| it.function.input_mut())) {
        *input = Input::Field(table.path_of(input.name()));
    }
    let mut reader = RowReader::default();
    reader.times_sort_as_text = true;
    let bytes_of = |cells: &Vec<Cell>| cells.iter().map(Cell::memory_bytes).sum::<usize>();
    let (mut groups, mut unread_bytes) =
        (Groups::new(aggregate), table.rows.iter().map(bytes_of).sum::<usize>());
    for cells in table.rows {
        groups.add(&reader.read(&cells), LineContext::default(), MEMORY_LIMIT)?;
        unread_bytes -= bytes_of(&cells);
        if !hold(unread_bytes + groups.memory_bytes()) {
            return Err(TooLarge::Budget);
        }
    }
    let mut rows = groups.into_table(hold)?.rows;
    for row in &mut rows {
        times.iter().for_each(|&column| restore_time(&mut row[column]));
    }
    Ok(Table { columns, rows })
}

fn restore_time(cell: &mut Cell) {
    if let Cell::List(cells) = cell {
        cells.iter_mut().for_each(restore_time);
    }
    if let Cell::Text { text, .. } = cell
        && let Ok(time) = text.parse()
    {
        *cell = Cell::Time(time);
    }
}

impl Table {
    /// The exact spelling wins, as with fields.
    fn position(&self, name: &str) -> Option<usize> {
        let alike = || self.columns.iter().position(|column| column.eq_ignore_ascii_case(name));
        self.columns.iter().position(|column| column == name).or_else(alike)
    }

    pub(super) fn column(&self, name: &str) -> usize {
        self.position(name).expect("the parser checked every column's name")
    }

    fn path_of(&self, name: &str) -> FieldPath {
        row_reader::path_of(self.column(name))
    }

    /// Makes the condition name its columns as a [`RowReader`] does.
    fn bind(&self, condition: &mut Expr) {
        match condition {
            Expr::And(terms) | Expr::Or(terms) => terms.iter_mut().for_each(|term| self.bind(term)),
            Expr::Not(inner) => self.bind(inner),
            // Every row has every column. Null is how it lacks a field.
            Expr::Leaf(Leaf { field: Some(name), test: Test::Exists }) => {
                *condition = Expr::field(self.path_of(name.as_str()), Test::Null).negated()
            }
            Expr::Leaf(Leaf { test: Test::Indicators(_), .. }) => {}
            Expr::Leaf(leaf) => {
                let column = leaf.field.as_ref().map(|name| self.path_of(name.as_str()));
                leaf.field = Some(column.unwrap_or_else(|| row_reader::ALL.into()));
                if let Test::FieldRef { other, .. } = &mut leaf.test {
                    *other = self.path_of(other.as_str());
                }
            }
        }
    }

    /// The columns of the aggregate's table that will hold times of this one.
    fn time_columns_after(&self, aggregate: &Aggregate) -> Vec<usize> {
        let is_time = |value: &compute::Value<'_>| matches!(value, compute::Value::Time(_));
        let holds_times = |input: &Input| {
            let column = self.position(input.name());
            column.is_some_and(|column| {
                self.rows.iter().any(|row| row[column].to_value().elements().any(is_time))
            })
        };
        let keys = aggregate.by.iter().map(|key| matches!(key, Key::Value(input) if holds_times(input)));
        let measures = (aggregate.measures.iter()).map(
            |it| matches!(&it.function, Function::Min(input) | Function::Max(input) | Function::Values(input) if holds_times(input)),
        );
        keys.chain(measures).enumerate().filter_map(|(column, is_time)| is_time.then_some(column)).collect()
    }

    /// Sorts by each (column, descending) in turn. Rows that tie keep their order.
    pub(super) fn sort(&mut self, order: impl DoubleEndedIterator<Item = (usize, bool)>) {
        for (column, descending) in order.rev() {
            let mut places: Vec<usize> = (0..self.rows.len()).collect();
            places.sort_by_cached_key(|&row| self.rows[row][column].sort_key(descending));
            self.rows = places.into_iter().map(|row| std::mem::take(&mut self.rows[row])).collect();
        }
    }
}
