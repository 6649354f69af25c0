//! Takes a merged table through its later stages, and stops where one needs something from the store.

use std::collections::VecDeque;

use super::{FinishedRows, Partial, State, Table, TooLarge, steps, to_row};
use crate::{RowOperator, UnreadChunk};

pub struct Unfinished(Stage);

enum Stage {
    Merged(Box<State>),
    Before(Table, VecDeque<RowOperator>),
}

pub enum Finish {
    Done(FinishedRows),
    /// It goes on once these have been read.
    Lacks(Vec<UnreadChunk>, Unfinished),
    Cancelled,
}

impl From<Partial> for Unfinished {
    fn from(partial: Partial) -> Self {
        Self(Stage::Merged(partial.state.into()))
    }
}

impl Unfinished {
    /// `hold` is told the bytes that later stages have in use, and may refuse them. `is_cancelled` is asked for each row.
    pub fn advance(
        self,
        mut hold: impl FnMut(usize) -> bool,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<Finish, TooLarge> {
        let finish = self.go_on(|bytes| !is_cancelled() && hold(bytes), &is_cancelled);
        if is_cancelled() { Ok(Finish::Cancelled) } else { finish }
    }

    fn go_on(
        self,
        mut hold: impl FnMut(usize) -> bool,
        is_cancelled: &impl Fn() -> bool,
    ) -> Result<Finish, TooLarge> {
        let (mut table, mut steps) = match self.0 {
            Stage::Before(table, steps) => (table, steps),
            Stage::Merged(state) => match *state {
                State::Groups(groups, steps) => (groups.into_table(&mut hold)?, steps.into()),
                State::Sorted(lines) => (lines.into_table(), VecDeque::new()),
                State::Fields(fields, steps) => (fields.into_table(), steps.into()),
                State::Timeline(lines, steps) => (lines.into_table(), steps.into()),
            },
        };
        while let Some(step) = steps.pop_front().filter(|_| !is_cancelled()) {
            let lacking = steps::lacking(&table, &step);
            if !lacking.is_empty() {
                steps.push_front(step);
                return Ok(Finish::Lacks(lacking, Self(Stage::Before(table, steps))));
            }
            table = steps::apply(table, step, &mut hold, is_cancelled)?;
        }
        let Table { columns, rows } = table;
        Ok(Finish::Done(Box::new(rows.into_iter().map(move |cells| to_row(&columns, &cells)))))
    }
}
