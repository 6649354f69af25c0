//! Binary interpolative coding of rising numbers: the middle one within the room that the others leave it,
//! then each half. A file's blocks are neighbours and share most terms, and a full run costs no bits.
//!
//! Some choices get codes a bit shorter than the others. In format 1 those are the lowest. Since then they
//! are the likeliest, which saves a hundredth.
//!
//! Recursion to the leaves would mispredict a branch for every number or two. So a short list is one loop
//! over a table that spells the recursion out.

use std::hint::select_unpredictable;

use fearless_simd::{Level, dispatch};

use super::bits::{BitReader, BitWriter, short_codes};

const SHORT: usize = 30;
/// A short list between its bounds. Indices are taken modulo this, which spares the checks.
const SLOTS: usize = SHORT + 2;

/// A number's slot, and the slots of the nearest numbers on either side that come before it in the code.
#[derive(Clone, Copy)]
struct Visit {
    slot: u8,
    below: u8,
    above: u8,
    favour: Favour,
}

/// Which choices have the short codes: the first of them comes after so many halves of the count of long
/// codes and of short ones.
#[derive(Clone, Copy)]
struct Favour([u8; 2]);

impl Favour {
    /// For the number that is coded first of so many.
    const fn among(numbers: usize) -> Self {
        match numbers {
            // Like blocks stand together, so it is often next to a neighbour. Its short codes wrap around.
            1 => Self([2, 1]),
            // It is the greater.
            2 => Self([2, 0]),
            _ => Self([1, 0]),
        }
    }

    #[inline(always)]
    fn first(self, choices: u32) -> u32 {
        let short = short_codes(choices);
        ((u64::from(self.0[0]) * (u64::from(choices) - short) + u64::from(self.0[1]) * short) / 2) as u32
    }

    #[inline(always)]
    fn put(self, out: &mut BitWriter, choice: u32, choices: u32) {
        let first = self.first(choices);
        out.put_below(
            choice.wrapping_sub(first).wrapping_add(select_unpredictable(choice < first, choices, 0)),
            choices,
        );
    }

    #[inline(always)]
    fn take<const FAVOURS: bool>(self, bits: &mut BitReader<'_>, choices: u32) -> u32 {
        let (code, first) = (bits.take_below(choices), if FAVOURS { self.first(choices) } else { 0 });
        code.wrapping_add(first).wrapping_sub(select_unpredictable(code >= choices - first, choices, 0))
    }
}

/// For each length.
static STEPS: [[Visit; SHORT]; SHORT + 1] = {
    const fn fill(steps: &mut [Visit; SHORT], next: usize, below: u8, above: u8) -> usize {
        if above - below < 2 {
            return next;
        }
        let slot = below + 1 + (above - below - 1) / 2;
        steps[next] = Visit { slot, below, above, favour: Favour::among((above - below - 1) as usize) };
        let next = fill(steps, next + 1, below, slot);
        fill(steps, next, slot, above)
    }
    let (mut all, mut length) =
        ([[Visit { slot: 0, below: 0, above: 0, favour: Favour([0; 2]) }; SHORT]; SHORT + 1], 0);
    while length <= SHORT {
        fill(&mut all[length], 0, 0, length as u8 + 1);
        length += 1;
    }
    all
};

/// Each slot holds its number less its place in the list. Those never fall, and the choices for one are
/// just the values between its neighbours'.
struct Slots([u32; SLOTS]);

impl Slots {
    #[inline(always)]
    fn new(length: usize, low: u32, end: u32) -> Self {
        let mut slots = [low; SLOTS];
        slots[(length + 1) % SLOTS] = end - length as u32;
        Self(slots)
    }

    #[inline(always)]
    fn at(&mut self, slot: u8) -> &mut u32 {
        &mut self.0[usize::from(slot) % SLOTS]
    }

    /// The least that the step's slot can hold, and how many choices there are.
    #[inline(always)]
    fn room(&mut self, step: Visit) -> (u32, u32) {
        let least = *self.at(step.below);
        (least, *self.at(step.above) - least + 1)
    }
}

/// The numbers are from `low` to just before `end`.
#[inline(always)]
pub fn write(out: &mut BitWriter, numbers: &[u32], low: u32, end: u32) {
    if let &[first, second] = numbers {
        // The commonest length, for which the loop and its table compile away.
        write_short(out, &[first, second], low, end)
    } else if numbers.len() <= SHORT {
        write_short(out, numbers, low, end)
    } else {
        write_long(out, numbers, low, end)
    }
}

#[inline(never)]
fn write_long(out: &mut BitWriter, numbers: &[u32], low: u32, end: u32) {
    dispatch!(Level::new(), _ => {
        let (middle, choices) = (numbers.len() / 2, end - low - numbers.len() as u32 + 1);
        if choices > 1 {
            let number = numbers[middle];
            Favour::among(numbers.len()).put(out, number - low - middle as u32, choices);
            write(out, &numbers[..middle], low, number);
            write(out, &numbers[middle + 1..], number + 1, end);
        }
    })
}

#[inline(always)]
fn write_short(out: &mut BitWriter, numbers: &[u32], low: u32, end: u32) {
    let mut slots = Slots::new(numbers.len(), low, end);
    for &step in &STEPS[numbers.len()][..numbers.len()] {
        let ((least, choices), place) = (slots.room(step), step.slot - 1);
        let value = numbers[usize::from(place)] - u32::from(place);
        *slots.at(step.slot) = value;
        step.favour.put(out, value - least, choices);
    }
}

/// Any bits give a valid list, if it has room. `FAVOURS` is false for format 1.
#[inline(always)]
pub fn read<const FAVOURS: bool>(bits: &mut BitReader<'_>, numbers: &mut [u32], low: u32, end: u32) {
    if numbers.len() <= SHORT {
        read_short::<FAVOURS>(bits, numbers, low, end)
    } else {
        // A copy, so that the caller's can stay in registers.
        let mut copy = *bits;
        read_long::<FAVOURS>(&mut copy, numbers, low, end);
        *bits = copy;
    }
}

#[inline(never)]
fn read_long<const FAVOURS: bool>(bits: &mut BitReader<'_>, numbers: &mut [u32], low: u32, end: u32) {
    dispatch!(Level::new(), _ => {
        let (middle, choices) = (numbers.len() / 2, end - low - numbers.len() as u32 + 1);
        if choices == 1 {
            return numbers.iter_mut().zip(low..).for_each(|(slot, number)| *slot = number);
        }
        let mut own = *bits;
        let number = low + middle as u32 + Favour::among(numbers.len()).take::<FAVOURS>(&mut own, choices);
        numbers[middle] = number;
        read::<FAVOURS>(&mut own, &mut numbers[..middle], low, number);
        read::<FAVOURS>(&mut own, &mut numbers[middle + 1..], number + 1, end);
        *bits = own;
    })
}

#[inline(always)]
fn read_short<const FAVOURS: bool>(bits: &mut BitReader<'_>, numbers: &mut [u32], low: u32, end: u32) {
    let mut slots = Slots::new(numbers.len(), low, end);
    for &step in &STEPS[numbers.len()][..numbers.len()] {
        let ((least, choices), place) = (slots.room(step), step.slot - 1);
        let value = least + step.favour.take::<FAVOURS>(bits, choices);
        *slots.at(step.slot) = value;
        numbers[usize::from(place)] = value + u32::from(place);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// As format 1 has it.
    fn write_plainly(out: &mut BitWriter, numbers: &[u32], low: u32, end: u32) {
        let middle = numbers.len() / 2;
        let Some(&number) = numbers.get(middle) else { return };
        out.put_below(number - low - middle as u32, end - low - numbers.len() as u32 + 1);
        write_plainly(out, &numbers[..middle], low, number);
        write_plainly(out, &numbers[middle + 1..], number + 1, end);
    }

    #[test]
    fn lists_of_any_length_and_density_read_back_in_both_formats() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..3000 {
            let (end, density) = (random.random_range(1..300), random.random_range(0.0..1.2f64).min(1.0));
            let numbers: Vec<u32> = (0..end).filter(|_| random.random_bool(density)).collect();
            let [mut out, mut plain] = <[BitWriter; 2]>::default();
            write(&mut out, &numbers, 0, end);
            write_plainly(&mut plain, &numbers, 0, end);
            let [mut back, mut plain_back] = [(); 2].map(|()| vec![0; numbers.len()]);
            read::<true>(&mut BitReader::new(out.bytes(), 0), &mut back, 0, end);
            read::<false>(&mut BitReader::new(plain.bytes(), 0), &mut plain_back, 0, end);
            assert_eq!([&back, &plain_back], [&numbers; 2]);
        }
    }
}
