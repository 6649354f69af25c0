//! Binary interpolative coding of rising numbers: the middle one within the room that the others leave it,
//! then each half. A file's blocks are neighbours and share most terms, and a full run costs no bits.
//!
//! Recursion to the leaves would mispredict a branch for every number or two. So a short list is one loop
//! over a table that spells the recursion out.

use super::bits::{BitReader, BitWriter};

const SHORT: usize = 30;
/// A short list between its bounds. Indices are taken modulo this, which spares the checks.
const SLOTS: usize = SHORT + 2;

/// A number's slot, and the slots of the nearest numbers on either side that come before it in the code.
#[derive(Clone, Copy)]
struct Step {
    slot: u8,
    below: u8,
    above: u8,
}

/// For each length.
static STEPS: [[Step; SHORT]; SHORT + 1] = {
    const fn fill(steps: &mut [Step; SHORT], next: usize, below: u8, above: u8) -> usize {
        if above - below < 2 {
            return next;
        }
        let slot = below + 1 + (above - below - 1) / 2;
        steps[next] = Step { slot, below, above };
        let next = fill(steps, next + 1, below, slot);
        fill(steps, next, slot, above)
    }
    let (mut all, mut length) = ([[Step { slot: 0, below: 0, above: 0 }; SHORT]; SHORT + 1], 0);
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
    fn room(&mut self, step: Step) -> (u32, u32) {
        let least = *self.at(step.below);
        (least, *self.at(step.above) - least + 1)
    }
}

/// The numbers are from `low` to just before `end`.
pub fn write(out: &mut BitWriter, mut numbers: &[u32], mut low: u32, end: u32) {
    while end - low > numbers.len() as u32 {
        if numbers.len() <= SHORT {
            return write_short(out, numbers, low, end);
        }
        let middle = numbers.len() / 2;
        let number = numbers[middle];
        out.put_below(number - low - middle as u32, end - low - numbers.len() as u32 + 1);
        write(out, &numbers[..middle], low, number);
        (numbers, low) = (&numbers[middle + 1..], number + 1);
    }
}

#[inline(always)]
fn write_short(out: &mut BitWriter, numbers: &[u32], low: u32, end: u32) {
    let mut slots = Slots::new(numbers.len(), low, end);
    for &step in &STEPS[numbers.len()][..numbers.len()] {
        let ((least, choices), place) = (slots.room(step), step.slot - 1);
        let value = numbers[usize::from(place)] - u32::from(place);
        *slots.at(step.slot) = value;
        out.put_below(value - least, choices);
    }
}

/// Any bits give a valid list, if it has room.
pub fn read(bits: &mut BitReader<'_>, mut numbers: &mut [u32], mut low: u32, end: u32) {
    while end - low > numbers.len() as u32 {
        if numbers.len() <= SHORT {
            return read_short(bits, numbers, low, end);
        }
        let middle = numbers.len() / 2;
        let number = low + middle as u32 + bits.take_below(end - low - numbers.len() as u32 + 1);
        numbers[middle] = number;
        read(bits, &mut numbers[..middle], low, number);
        (numbers, low) = (&mut numbers[middle + 1..], number + 1);
    }
    numbers.iter_mut().zip(low..).for_each(|(slot, number)| *slot = number);
}

#[inline(always)]
fn read_short(bits: &mut BitReader<'_>, numbers: &mut [u32], low: u32, end: u32) {
    let mut slots = Slots::new(numbers.len(), low, end);
    for &step in &STEPS[numbers.len()][..numbers.len()] {
        let ((least, choices), place) = (slots.room(step), step.slot - 1);
        let value = least + bits.take_below(choices);
        *slots.at(step.slot) = value;
        numbers[usize::from(place)] = value + u32::from(place);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The code as it is defined, and as stored segments have it.
    fn write_plainly(out: &mut BitWriter, numbers: &[u32], low: u32, end: u32) {
        let middle = numbers.len() / 2;
        let Some(&number) = numbers.get(middle) else { return };
        out.put_below(number - low - middle as u32, end - low - numbers.len() as u32 + 1);
        write_plainly(out, &numbers[..middle], low, number);
        write_plainly(out, &numbers[middle + 1..], number + 1, end);
    }

    #[test]
    fn lists_of_any_length_and_density_have_the_plain_code_and_read_back() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..3000 {
            let (end, density) = (random.random_range(1..300), random.random_range(0.0..1.2f64).min(1.0));
            let numbers: Vec<u32> = (0..end).filter(|_| random.random_bool(density)).collect();
            let [mut out, mut plain] = <[BitWriter; 2]>::default();
            write(&mut out, &numbers, 0, end);
            write_plainly(&mut plain, &numbers, 0, end);
            assert_eq!((out.bytes(), out.bits()), (plain.bytes(), plain.bits()));
            let mut back = vec![0; numbers.len()];
            read(&mut BitReader::new(out.bytes(), 0), &mut back, 0, end);
            assert_eq!(back, numbers);
        }
    }
}
