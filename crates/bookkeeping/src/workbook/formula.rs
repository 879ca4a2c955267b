//! Formulas that a program wrote without working them out. Their stored result is 0, or missing.
//!
//! This knows the arithmetic of a list of invoices: `+ - * /`, `SUM`, `MAX`, `MIN`, `ABS` and `ROUND`, within one sheet.

use std::collections::BTreeMap;
use std::rc::Rc;

use crate::bounds::Room;

/// A row and a column, counted from 0.
pub(super) type Position = (u32, u32);

/// Of brackets, and of cells that need a later cell's result.
const MAX_DEPTH: usize = 32;

#[derive(Clone)]
pub(super) enum Value {
    Number(f64),
    Text,
    /// A date, an error, or the result of a formula that is beyond this module.
    Unknown,
    /// As written for the cell at `origin`, which other cells may share.
    Formula {
        text: Rc<str>,
        origin: Position,
    },
}

pub(super) struct Calculator<'a> {
    /// Those that are not empty.
    pub cells: BTreeMap<Position, Value>,
    /// For the letters and cells that are read.
    pub work: &'a mut Room,
}

impl Calculator<'_> {
    pub fn result(&mut self, at: Position) -> Option<f64> {
        self.number(at, MAX_DEPTH)
    }

    fn number(&mut self, at: Position, depth: usize) -> Option<f64> {
        match self.cells.get(&at).cloned() {
            None => Some(0.0),
            Some(Value::Number(number)) => Some(number),
            Some(Value::Text | Value::Unknown) => None,
            Some(Value::Formula { text, origin }) => {
                // A circle finds this.
                self.cells.insert(at, Value::Unknown);
                self.work.take(text.len()).ok()?;
                let mut parser = Parser { calculator: self, rest: text.trim_start_matches('='), at, origin };
                let result =
                    parser.sum(depth).filter(|it| it.is_finite() && parser.rest.trim().is_empty())?;
                self.cells.insert(at, Value::Number(result));
                Some(result)
            }
        }
    }
}

struct Parser<'a, 'b> {
    calculator: &'a mut Calculator<'b>,
    rest: &'a str,
    at: Position,
    origin: Position,
}

impl Parser<'_, '_> {
    fn take(&mut self, token: char) -> bool {
        self.rest.trim_start().strip_prefix(token).map(|rest| self.rest = rest).is_some()
    }

    fn take_while(&mut self, accepts: impl Fn(char) -> bool) -> &str {
        let taken;
        (taken, self.rest) = self.rest.split_at(self.rest.find(|c| !accepts(c)).unwrap_or(self.rest.len()));
        taken
    }

    fn sum(&mut self, depth: usize) -> Option<f64> {
        let mut sum = self.product(depth)?;
        loop {
            if self.take('+') {
                sum += self.product(depth)?;
            } else if self.take('-') {
                sum -= self.product(depth)?;
            } else {
                return Some(sum);
            }
        }
    }

    fn product(&mut self, depth: usize) -> Option<f64> {
        let mut product = self.factor(depth)?;
        loop {
            if self.take('*') {
                product *= self.factor(depth)?;
            } else if self.take('/') {
                product /= self.factor(depth)?;
            } else {
                return Some(product);
            }
        }
    }

    fn factor(&mut self, depth: usize) -> Option<f64> {
        let depth = depth.checked_sub(1)?;
        self.rest = self.rest.trim_start();
        if self.take('-') {
            self.factor(depth).map(|it| -it)
        } else if self.take('+') {
            self.factor(depth)
        } else if self.take('(') {
            self.sum(depth).filter(|_| self.take(')'))
        } else if self.rest.starts_with(|c: char| c.is_ascii_digit()) {
            self.take_while(|c| c.is_ascii_digit() || c == '.').parse().ok()
        } else if let Some(cell) = self.attempt(Self::reference) {
            self.calculator.number(cell, depth)
        } else {
            self.function(depth)
        }
    }

    fn function(&mut self, depth: usize) -> Option<f64> {
        let name = self.take_while(|c| c.is_ascii_alphabetic()).to_ascii_uppercase();
        let mut arguments = Vec::new();
        let mut separator = '(';
        while self.take(std::mem::replace(&mut separator, ',')) {
            match self.attempt(Self::range) {
                Some(range) => arguments.extend(self.numbers_in(range, depth)?),
                None => arguments.push(self.sum(depth)?),
            }
        }
        match (name.as_str(), &arguments[..]) {
            _ if !self.take(')') => None,
            ("SUM", all) => Some(all.iter().sum()),
            ("MAX", all) => all.iter().copied().reduce(f64::max),
            ("MIN", all) => all.iter().copied().reduce(f64::min),
            ("ABS", [number]) => Some(number.abs()),
            // A spreadsheet rounds 1.005 up, although its binary fraction is just below.
            ("ROUND", &[number, digits]) => {
                let scale = 10f64.powf(digits.trunc());
                Some((number * scale * (1.0 + 4.0 * f64::EPSILON)).round() / scale)
            }
            _ => None,
        }
    }

    /// Text within a range is passed over.
    fn numbers_in(&mut self, [first, last]: [Position; 2], depth: usize) -> Option<Vec<f64>> {
        let mut inside = Vec::new();
        for (&(row, column), value) in self.calculator.cells.range(first..=last) {
            self.calculator.work.take(1).ok()?;
            if (first.1..=last.1).contains(&column) && !matches!(value, Value::Text) {
                inside.push((row, column));
            }
        }
        inside.into_iter().map(|cell| self.calculator.number(cell, depth)).collect()
    }

    fn attempt<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let before = self.rest;
        read(self).or_else(|| {
            self.rest = before;
            None
        })
    }

    fn range(&mut self) -> Option<[Position; 2]> {
        let first = self.reference().filter(|_| self.take(':'))?;
        let last = self.reference()?;
        (first.0 <= last.0 && first.1 <= last.1).then_some([first, last])
    }

    /// Such as `C2`, which moves with a shared formula, or `$C$2`, which does not.
    fn reference(&mut self) -> Option<Position> {
        self.rest = self.rest.trim_start();
        let is_column_fixed = self.take('$');
        let letters = self.take_while(|c| c.is_ascii_uppercase());
        let column = letters
            .bytes()
            .try_fold(0u32, |it, letter| it.checked_mul(26)?.checked_add(u32::from(letter - b'@')))?;
        let is_row_fixed = self.take('$');
        let row: u32 = self.take_while(|c| c.is_ascii_digit()).parse().ok()?;
        let moved = |written: u32, is_fixed, here, origin| {
            let written = written.checked_sub(1)?;
            if is_fixed { Some(written) } else { written.checked_add(here)?.checked_sub(origin) }
        };
        moved(row, is_row_fixed, self.at.0, self.origin.0).zip(moved(
            column,
            is_column_fixed,
            self.at.1,
            self.origin.1,
        ))
    }
}
