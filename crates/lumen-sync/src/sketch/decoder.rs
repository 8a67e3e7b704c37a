//! Recovers a set from its odd power sums: Berlekamp-Massey, then the Berlekamp trace algorithm.

use super::field::{FieldComputation, FiniteField, reduce_product};

/// Coefficients from the constant term up. The last is not zero.
type Polynomial = Vec<u32>;

pub(super) struct Decoding<'a>(pub &'a [u32]);

impl FieldComputation for Decoding<'_> {
    type Output = Option<Vec<u32>>;

    #[inline(always)]
    fn run_with(self, field: impl FiniteField) -> Self::Output {
        find_roots(field, find_locator(field, self.0)?)
    }
}

/// The monic polynomial whose roots are the tags, if its degree is below the number of sums.
#[inline(always)]
fn find_locator(field: impl FiniteField, odd_sums: &[u32]) -> Option<Polynomial> {
    let mut sums = Vec::with_capacity(2 * odd_sums.len());
    for (index, sum) in odd_sums.iter().enumerate() {
        sums.push(*sum);
        sums.push(field.multiply(sums[index], sums[index]));
    }
    let (mut current, mut previous) = (vec![1], vec![1]);
    let (mut previous_discrepancy, mut shift) = (1, 1);
    // In characteristic 2, the discrepancy of every even power is zero.
    for step in (0..sums.len()).step_by(2) {
        let mut product = 0;
        for (coefficient, sum) in current.iter().zip(sums[..=step].iter().rev()) {
            product ^= field.multiply_unreduced(*coefficient, *sum);
        }
        let discrepancy = reduce_product(product);
        if discrepancy != 0 {
            // Scaling `current` avoids an inversion and does not change its roots.
            let mut next = current.clone();
            scale_polynomial(field, &mut next, previous_discrepancy);
            next.resize(next.len().max(shift + previous.len()), 0);
            for (target, coefficient) in next[shift..].iter_mut().zip(&previous) {
                *target ^= field.multiply(discrepancy, *coefficient);
            }
            if next.len() > current.len() {
                (previous, previous_discrepancy, shift) = (current, discrepancy, 0);
            }
            current = next;
        }
        shift += 2;
    }
    current.reverse();
    if current.len() > odd_sums.len() || current[0] == 0 {
        return None;
    }
    Some(make_monic(field, current))
}

/// The roots of the monic `locator`, if it is a product of distinct linear factors.
#[inline(always)]
fn find_roots(field: impl FiniteField, locator: Polynomial) -> Option<Vec<u32>> {
    let degree = locator.len() - 1;
    if degree <= 1 {
        return Some(locator[..degree].to_vec());
    }
    // x^(2^index) modulo the locator.
    let mut powers = vec![vec![0, 1]];
    for index in 0..u32::BITS as usize {
        let mut square = vec![0; 2 * degree - 1];
        for (exponent, coefficient) in powers[index].iter().enumerate() {
            square[2 * exponent] = field.multiply_unreduced(*coefficient, *coefficient);
        }
        powers.push(divide_polynomial(field, square, &locator).1);
    }
    if powers.pop()? != [0, 1] {
        return None;
    }
    let (mut factors, mut roots) = (vec![locator], Vec::with_capacity(degree));
    // The multipliers form a basis, so the trace of some multiple separates any two roots.
    let mut multiplier = 0x9e37_79b9;
    while !factors.is_empty() {
        let trace = compute_trace(field, &powers, multiplier, degree);
        multiplier = field.multiply(multiplier, 2);
        for factor in std::mem::take(&mut factors) {
            let remainder = divide_polynomial(field, trace.clone(), &factor).1;
            let divisor = compute_gcd(field, factor.clone(), remainder);
            let quotient =
                divide_polynomial(field, factor.into_iter().map(u64::from).collect(), &divisor).0;
            for part in [divisor, quotient] {
                match part[..] {
                    [_] => {}
                    [root, _] => roots.push(root),
                    _ => factors.push(part),
                }
            }
        }
    }
    Some(roots)
}

/// The unreduced coefficients of the sum of (`multiplier` * x)^(2^index) modulo the locator.
#[inline(always)]
fn compute_trace(
    field: impl FiniteField,
    powers: &[Polynomial],
    mut multiplier: u32,
    degree: usize,
) -> Vec<u64> {
    let mut trace = vec![0; degree];
    for power in powers {
        add_multiple(field, &mut trace, power, multiplier);
        multiplier = field.multiply(multiplier, multiplier);
    }
    trace
}

/// Divides unreduced coefficients by the monic `divisor`. Returns the quotient and the remainder.
#[inline(always)]
fn divide_polynomial(
    field: impl FiniteField,
    mut dividend: Vec<u64>,
    divisor: &[u32],
) -> (Polynomial, Polynomial) {
    let degree = divisor.len() - 1;
    let mut quotient = vec![0; dividend.len().saturating_sub(degree)];
    for (index, coefficient) in quotient.iter_mut().enumerate().rev() {
        *coefficient = reduce_product(dividend[index + degree]);
        add_multiple(
            field,
            &mut dividend[index..],
            &divisor[..degree],
            *coefficient,
        );
    }
    let mut remainder = dividend
        .into_iter()
        .take(degree)
        .map(reduce_product)
        .collect();
    trim_polynomial(&mut remainder);
    (quotient, remainder)
}

/// The monic greatest common divisor. `left` is not zero.
#[inline(always)]
fn compute_gcd(field: impl FiniteField, mut left: Polynomial, mut right: Polynomial) -> Polynomial {
    while let Some(&right_leading) = right.last() {
        while let Some(shift) = left.len().checked_sub(right.len()) {
            let left_leading = left[left.len() - 1];
            scale_polynomial(field, &mut left[..shift], right_leading);
            for (target, coefficient) in left[shift..].iter_mut().zip(&right) {
                *target = reduce_product(
                    field.multiply_unreduced(*target, right_leading)
                        ^ field.multiply_unreduced(*coefficient, left_leading),
                );
            }
            trim_polynomial(&mut left);
        }
        (left, right) = (right, left);
    }
    make_monic(field, left)
}

#[inline(always)]
fn add_multiple(field: impl FiniteField, targets: &mut [u64], coefficients: &[u32], factor: u32) {
    for (target, coefficient) in targets.iter_mut().zip(coefficients) {
        *target ^= field.multiply_unreduced(factor, *coefficient);
    }
}

#[inline(always)]
fn scale_polynomial(field: impl FiniteField, coefficients: &mut [u32], factor: u32) {
    for coefficient in coefficients {
        *coefficient = field.multiply(*coefficient, factor);
    }
}

#[inline(always)]
fn make_monic(field: impl FiniteField, mut polynomial: Polynomial) -> Polynomial {
    if let Some(&leading @ 2..) = polynomial.last() {
        scale_polynomial(field, &mut polynomial, field.invert(leading));
    }
    polynomial
}

fn trim_polynomial(polynomial: &mut Polynomial) {
    while polynomial.pop_if(|coefficient| *coefficient == 0).is_some() {}
}
