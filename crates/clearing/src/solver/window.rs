//! A narrow view of wide flows.
//!
//! Amounts have dozens of bits, but at any one time the solver moves them at one scale. A window
//! measures the room below and above each flow in units of that scale, up to a limit, so the inner
//! loops work on short numbers. The scale is a secret power of two.

use gridlock_circuit::{Bits, Int};

#[derive(Clone)]
pub struct Window {
    /// The units of room below the flow, less one. So it is negative at the bottom.
    pub position: Int,
    /// The highest position.
    pub top: Int,
}

impl Window {
    /// A window that reaches `2^(width - 1)` units each way. `unit` is a scalar exponent.
    ///
    /// The room above is rounded up, so that an account smaller than a unit can still take part.
    pub fn open(capacity: &Int, flow: &Int, unit: &Int, width: usize) -> Self {
        let unit = unit.fill(flow.span());
        let position = flow.shifted_right(&unit, width - 1).plus(-1);
        let range = -1..=(1 << width) - 1;
        let top = (&position - (flow - capacity).shifted_right(&unit, width)).within(range.clone());
        Self { position: position.within(range), top }
    }

    /// Moves by `request + carry`, as far as there is room. Returns where it is now at the top.
    pub fn nudge(&mut self, request: &Int, carry: &Bits) -> Bits {
        let wanted = self.position.add_with_carry(request, carry);
        let (at_top, below) = (!wanted.is_below(&self.top), wanted.is_negative());
        let moved = Int::choose(&at_top, &self.top, &wanted);
        self.position = Int::from_fn(self.position.range(), |i| moved.bit(i) | &below);
        at_top | self.top.is_negative()
    }

    /// The flow after the window has moved from where it was opened.
    pub fn apply(&self, opened_at: &Int, flow: &Int, unit: &Int) -> Int {
        let reach = self.top.range().end() / 2 + 1;
        let moved = (&self.position - opened_at).within(-reach..=reach);
        (flow + moved.shifted_left(&unit.fill(flow.span()))).within(flow.range())
    }
}
