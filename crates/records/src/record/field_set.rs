//! Finds many fields of a record in one pass, instead of a lookup for each.

use crate::table::nodes::signature_of;
use crate::table::view::View;
use crate::{FieldPath, Record, Value};

/// Numbers its fields from zero.
pub struct FieldSet {
    paths: Vec<FieldPath>,
    /// Positions in `groups`, the first of which is empty. Half of all signatures never occur, so they fit.
    by_signature: Box<[u16; 1 << 16]>,
    groups: Vec<Vec<Spelling>>,
    /// The paths that start with [`FieldPath::IN_USER_DATA`], without that, and their numbers in this set.
    in_user_data: Option<Box<(Self, Vec<u32>)>>,
}

struct Spelling {
    path: Box<[u8]>,
    field: u32,
    /// The field answers to this only in the message of a CloudWatch event.
    is_inner: bool,
}

/// Each wrapper adds this to a rank.
const RANKS_A_LEVEL: u8 = 4;

/// A value that [`Record::get`] or [`Record::decoded`] may give for a field. Which do follows from their ranks, and from
/// [`Self::is_of_whole_line`].
#[derive(Clone, Copy)]
pub struct Sighted {
    pub field: u32,
    /// Zero for the path exactly as it is spelt. As a rule, a field's values are those of the lowest rank.
    pub rank: u8,
    node: u32,
}

impl Sighted {
    /// Given the record that it was found in.
    #[inline]
    pub fn value<'a>(&self, record: &Record<'a>) -> Value<'a> {
        record.view().value(self.node as usize)
    }

    pub fn is_in_wrapper(&self) -> bool {
        self.rank >= RANKS_A_LEVEL
    }

    /// It is in a wrapper, and not of something that its prose quotes.
    #[inline]
    pub fn is_of_whole_line(&self, record: &Record<'_>) -> bool {
        let depth = (self.rank / RANKS_A_LEVEL).checked_sub(1);
        depth.is_some_and(|depth| record.view().is_of_whole_line(depth.into(), self.node as usize))
    }
}

impl Default for FieldSet {
    fn default() -> Self {
        let by_signature = vec![0; 1 << 16].try_into().expect("the length is right");
        Self { paths: Vec::new(), by_signature, groups: vec![Vec::new()], in_user_data: None }
    }
}

impl FieldSet {
    /// Gives the field's number.
    pub fn add(&mut self, path: &FieldPath) -> usize {
        if let Some(known) = self.paths.iter().position(|known| known == path) {
            return known;
        }
        let (field, whole) = (self.paths.len(), path.as_str().as_bytes());
        self.paths.push(path.clone());
        if let Some(rest) = path.as_str().strip_prefix(FieldPath::IN_USER_DATA) {
            let (set, numbers) = &mut **self.in_user_data.get_or_insert_default();
            set.add(&FieldPath::new(rest));
            numbers.push(field as u32);
        }
        let inner = whole.strip_prefix(b"message.").map(|inner| (inner, true));
        for (path, is_inner) in [(whole, false)].into_iter().chain(inner) {
            let group = &mut self.by_signature[usize::from(signature_of(path))];
            if *group == 0 {
                *group = self.groups.len() as u16;
                self.groups.push(Vec::new());
            }
            self.groups[*group as usize].push(Spelling { path: path.into(), field: field as u32, is_inner });
        }
        field
    }

    /// Visits the values in the record's order.
    #[inline]
    pub fn find(&self, record: &Record<'_>, mut visit: impl FnMut(Sighted)) {
        self.find_in(record.view(), 0, &mut visit);
        self.find_in_user_data(record.view(), 0, &mut visit);
        for (inner, depth) in record.view().unwrapped().zip(1..) {
            self.find_in(inner, RANKS_A_LEVEL * depth, &mut visit);
            self.find_in_user_data(inner, RANKS_A_LEVEL * depth, &mut visit);
        }
    }

    #[inline]
    fn find_in_user_data(&self, view: View<'_>, least_rank: u8, visit: &mut impl FnMut(Sighted)) {
        if let Some((set, numbers)) = self.in_user_data.as_deref()
            && let Some(view) = view.user_data()
        {
            set.find_in(view, least_rank, &mut |it| {
                visit(Sighted { field: numbers[it.field as usize], ..it })
            });
        }
    }

    #[inline(always)]
    fn find_in(&self, view: View<'_>, least_rank: u8, visit: &mut impl FnMut(Sighted)) {
        for (index, &signature) in view.table.nodes.signatures().iter().enumerate() {
            let group = self.by_signature[usize::from(signature.wrapping_sub(view.root_signature))];
            if group == 0 {
                continue;
            }
            let key = view.key(&view.table.nodes.all()[index]);
            for Spelling { path, field, is_inner } in &self.groups[group as usize] {
                // Most that share a signature differ already in the first letter of their own key.
                let own = path.get(path.len().wrapping_sub(key.len()));
                if key.first().map(|byte| byte | 0x20) != own.map(|byte| byte | 0x20)
                    || *is_inner && (!view.table.has_inner_record || view.root != 0)
                {
                    continue;
                }
                let is_exact = view.is_at(index, path, true);
                if is_exact || view.is_at(index, path, false) {
                    let rank = least_rank + 2 * u8::from(*is_inner) + u8::from(!is_exact);
                    visit(Sighted { field: *field, rank, node: index as u32 });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Parser, loose_file, read_file};

    #[test]
    fn the_values_of_the_lowest_rank_are_those_of_a_lookup() {
        let paths = [
            "a.b",
            "EVENTID",
            "eventid",
            "list",
            "x.y.z",
            "x.y",
            "absent",
            "a.bc",
            "x.",
            "message.user",
            "user",
        ];
        let mut set = FieldSet::default();
        let fields = paths.map(|path| (set.add(&FieldPath::new(path)), FieldPath::new(path)));
        let (mut parser, mut values) = (Parser::default(), 0);
        let mut check = |record: Record<'_>| {
            let mut found = Vec::new();
            set.find(&record, |sighted| found.push(sighted));
            for (field, path) in &fields {
                let own = || found.iter().filter(|sighted| sighted.field as usize == *field);
                let lowest = own().map(|sighted| sighted.rank).min();
                let best: Vec<_> =
                    own().filter(|it| Some(it.rank) == lowest).map(|it| it.value(&record)).collect();
                assert_eq!(best, record.get(path).collect::<Vec<_>>(), "{path:?}");
                values += best.len();
            }
        };
        for file in [
            r#"{"a":{"b":1},"A.B":5,"EventID":2,"eventid":7,"list":[3,4],"lost":1,"x.y":{"z":null},"x":{"":1}}"#,
            r#"{"user":"ann","Message":{"user":"bob"}}"#,
            r#"{"messageType":"DATA_MESSAGE","logEvents":[{"id":"1","timestamp":1,"message":"{\"User\":\"ann\"}"}]}"#,
            r#"{"log":"{\"User\":\"cy\",\"a\":{\"b\":2},\"list\":5}","list":6}"#,
            "user=ann list=1 List=2",
        ] {
            let (name, settings) = (loose_file("a", Default::default()), Default::default());
            read_file(file.as_bytes(), name, &settings, Default::default(), |block| {
                check(parser.parse(block, block.record(0)));
                std::ops::ControlFlow::Continue(())
            })
            .unwrap();
        }
        assert_eq!(values, 18);
    }
}
