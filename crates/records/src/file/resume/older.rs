//! The resume points of earlier releases. They are written too, since a part of an old block keeps its edition.

use std::ops::Range;

use postcard::{from_bytes, to_extend};
use spoor_model::Timestamp;

use super::{Cut, Head, Resume};
use crate::edition::Edition;
use crate::shape::LineHabits;
use crate::time::{Habits, InForce, Inherited};

/// Has only the head, and so one section.
const FIRST_UNCUT: u8 = 1;
const FIRST: u8 = 2;
/// Only format 4 and later write it, for what stays of an old copy.
const FIRST_PART_FORMAT: u8 = 11;
const SECOND_FORMAT: u8 = 3;
const SECOND_PART_FORMAT: u8 = 4;
/// Formats 5 and 6 were never released, and would be misread as these.
const THIRD_FORMAT: u8 = 7;
const THIRD_PART_FORMAT: u8 = 8;
const FOURTH_FORMAT: u8 = 9;
const FOURTH_PART_FORMAT: u8 = 10;
const FIFTH_FORMAT: u8 = 12;
const FIFTH_PART_FORMAT: u8 = 13;
const SIXTH_FORMAT: u8 = 14;
const SIXTH_PART_FORMAT: u8 = 15;

pub(super) fn is_of_a_part(format: u8) -> bool {
    matches!(
        format,
        FIRST_PART_FORMAT
            | SECOND_PART_FORMAT
            | THIRD_PART_FORMAT
            | FOURTH_PART_FORMAT
            | FIFTH_PART_FORMAT
            | SIXTH_PART_FORMAT
    )
}

/// None for today's edition.
pub(super) fn encode(resume: &Resume) -> Option<postcard::Result<Vec<u8>>> {
    let Resume { edition, head, cuts, inherited, habits, shape, owned, .. } = resume;
    let all = (head, cuts, inherited, habits, shape, owned);
    let times = || Vec::from_iter(inherited.iter().map(|(start, it)| (start, it.time.value())));
    Some(match (edition, owned.is_empty()) {
        (Edition::First, true) => to_extend(&(head, cuts), vec![FIRST]),
        (Edition::First, false) => to_extend(&(head, cuts, owned), vec![FIRST_PART_FORMAT]),
        (Edition::Second, true) => to_extend(&(head, cuts, times()), vec![SECOND_FORMAT]),
        (Edition::Second, false) => to_extend(&(head, cuts, times(), owned), vec![SECOND_PART_FORMAT]),
        (Edition::Third, true) => to_extend(&(head, cuts, inherited, habits), vec![THIRD_FORMAT]),
        (Edition::Third, false) => {
            to_extend(&(head, cuts, inherited, habits, owned), vec![THIRD_PART_FORMAT])
        }
        (Edition::Fourth, true) => to_extend(&all, vec![FOURTH_FORMAT]),
        (Edition::Fourth, false) => to_extend(&all, vec![FOURTH_PART_FORMAT]),
        (Edition::Fifth, true) => to_extend(&all, vec![FIFTH_FORMAT]),
        (Edition::Fifth, false) => to_extend(&all, vec![FIFTH_PART_FORMAT]),
        (Edition::Sixth, true) => to_extend(&all, vec![SIXTH_FORMAT]),
        (Edition::Sixth, false) => to_extend(&all, vec![SIXTH_PART_FORMAT]),
        (Edition::Seventh, _) => return None,
    })
}

/// None if no release wrote this format.
pub(super) fn decode(format: u8, bytes: &[u8]) -> Option<postcard::Result<Resume>> {
    Some(match format {
        FIRST_UNCUT => from_bytes(bytes).map(|head| first((head, Vec::new(), Vec::new()))),
        FIRST => from_bytes(bytes).map(|(head, cuts)| first((head, cuts, Vec::new()))),
        FIRST_PART_FORMAT => from_bytes(bytes).map(first),
        SECOND_FORMAT => from_bytes(bytes).map(|(head, cuts, times)| second((head, cuts, times, Vec::new()))),
        SECOND_PART_FORMAT => from_bytes(bytes).map(second),
        THIRD_FORMAT => from_bytes(bytes)
            .map(|(head, cuts, inherited, habits)| third((head, cuts, inherited, habits, Vec::new()))),
        THIRD_PART_FORMAT => from_bytes(bytes).map(third),
        FOURTH_FORMAT | FOURTH_PART_FORMAT => Resume::with_all_parts(Edition::Fourth, bytes),
        FIFTH_FORMAT | FIFTH_PART_FORMAT => Resume::with_all_parts(Edition::Fifth, bytes),
        SIXTH_FORMAT | SIXTH_PART_FORMAT => Resume::with_all_parts(Edition::Sixth, bytes),
        _ => return None,
    })
}

type Owned = Vec<Range<u64>>;
type Times = Vec<(u64, Option<Timestamp>)>;

fn first((head, cuts, owned): (Head, Vec<Cut>, Owned)) -> Resume {
    let (inherited, habits, shape, first_times) = Default::default();
    Resume { edition: Edition::First, head, cuts, inherited, habits, shape, owned, first_times }
}

fn second((head, cuts, times, owned): (Head, Vec<Cut>, Times, Owned)) -> Resume {
    let inherited = times.into_iter().map(|(start, time)| (start, InForce::at(time))).collect();
    Resume { edition: Edition::Second, inherited, ..first((head, cuts, owned)) }
}

fn third(
    (head, cuts, inherited, habits, owned): (Head, Vec<Cut>, Inherited, (LineHabits, Habits), Owned),
) -> Resume {
    Resume { edition: Edition::Third, inherited, habits, ..first((head, cuts, owned)) }
}
