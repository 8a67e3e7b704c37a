//! Range arithmetic against a bit mask model, exhaustively on a ring of 16 units.

use lumen_core::AddressRange;

fn compute_mask(ranges: impl IntoIterator<Item = AddressRange>) -> u32 {
    let units = |range: AddressRange| (0..16).filter(move |unit| range.contains(unit << 28));
    ranges
        .into_iter()
        .flat_map(units)
        .map(|unit| 1 << unit)
        .sum()
}

#[test]
fn set_operations_match_the_bit_mask_model() {
    let ranges: Vec<_> = (0..16)
        .flat_map(|start| (0..=16).map(move |length| AddressRange::new(start << 28, length << 28)))
        .collect();
    for &left in &ranges {
        let left_mask = compute_mask([left]);
        assert_eq!(compute_mask(left.split_at_zero()), left_mask);
        for &right in &ranges {
            let right_mask = compute_mask([right]);
            assert_eq!(compute_mask(left.intersect(right)), left_mask & right_mask);
            assert_eq!(compute_mask(left.subtract(right)), left_mask & !right_mask);
            assert_eq!(left.contains_range(right), right_mask & !left_mask == 0);
        }
    }
}
