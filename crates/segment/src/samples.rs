//! Finds the shapes of a page whose events all have one outcome, so that one event can stand for each.

use crate::decode::types::Padding;
use crate::events::Page;
use crate::{Decoder, lanes};
use fearless_simd::{Level, dispatch};

const NONE: u32 = u32::MAX;

/// A page lists its commonest shapes first. The numbers of so many are checked in bulk, at a pass over the page for each.
const COMMON_SHAPES: usize = 16;

#[derive(Clone)]
pub struct Samples {
    /// For each shape, its first event if that stands for all.
    pub firsts: Vec<u32>,
    /// Those, and the events of all other shapes, in order.
    pub numbers: Vec<u32>,
}

impl Samples {
    /// Every event stands for itself.
    pub fn each(page: &Page) -> Self {
        Self { firsts: vec![NONE; page.layouts.len()], numbers: Vec::from_iter(0..page.cut.events) }
    }

    pub fn of_all(rules: &Decoder, page: &Page) -> Self {
        let candidates = [&page.transfers()[..page.transfers().len().min(1)], page.others()];
        let firsts = firsts(rules, page, candidates, COMMON_SHAPES);
        let of_each = lanes::look_up(&firsts, &page.shapes);
        Self { numbers: lanes::places(of_each.iter().enumerate().map(|(nth, &first)| first >= nth as u32)), firsts }
    }

    /// Takes the numbers of `some` events, which must rise.
    pub fn of_some(rules: &Decoder, page: &Page, some: &[u32]) -> Self {
        let firsts = firsts(rules, page, [some, &[]], 0);
        let is_sample = |number: u32| firsts[page.shapes[number as usize] as usize] >= number;
        Self { numbers: page.pick(some.iter().copied(), is_sample), firsts }
    }
}

/// Of the shapes after the `common` ones, only those count that need no look at any number.
fn firsts(rules: &Decoder, page: &Page, candidates: [&[u32]; 2], common: usize) -> Vec<u32> {
    let (shapes, mut firsts) = (&page.shapes[..], vec![NONE; page.layouts.len()]);
    for numbers in candidates {
        numbers.iter().rev().for_each(|&number| firsts[shapes[number as usize] as usize] = number);
    }
    for (place, first) in firsts.iter_mut().enumerate().filter(|(_, first)| **first != NONE) {
        let are_met = |paddings: Vec<_>| paddings.is_empty() || (place < common && all_have(page, place, &paddings));
        if !rules.paddings(&page.layouts[place].shape).is_some_and(are_met) {
            *first = NONE;
        }
    }
    firsts
}

/// Whether all events of the shape at this `place` have these paddings.
fn all_have(page: &Page, place: usize, paddings: &[(usize, &Padding)]) -> bool {
    let mut starts = lanes::places(page.shapes.iter().map(move |&shape| shape == place as u32));
    starts.iter_mut().for_each(|number| *number = page.start(*number).1 as u32);
    dispatch!(Level::new(), _ => {
        let (numbers, mut all) = (page.numbers.view(), true);
        for &(nth, padding) in paddings {
            for &start in &starts {
                all &= padding.is_in(&numbers.get(nth.wrapping_add(start as usize)));
            }
        }
        all
    })
}
