//! The addresses of the latest changes of one kind. They are kept only in memory.

use std::collections::VecDeque;

use lumen_core::{Address, AddressRange};

const MAX_ADDRESS_COUNT: usize = 1 << 14;

/// A position is the number of addresses that were added before it.
#[derive(Clone, Default)]
pub struct AddressLog {
    addresses: VecDeque<Address>,
    end_position: u64,
}

impl AddressLog {
    pub(crate) fn add_address(&mut self, address: Address) {
        if self.addresses.len() == MAX_ADDRESS_COUNT {
            self.addresses.pop_front();
        }
        self.addresses.push_back(address);
        self.end_position += 1;
    }

    /// The position of the next address.
    pub fn end_position(&self) -> u64 {
        self.end_position
    }

    /// The addresses in `range` from `position` on; `None` if the log no longer has all of them.
    pub fn list_addresses(&self, position: u64, range: AddressRange) -> Option<Vec<Address>> {
        let count = usize::try_from(self.end_position.checked_sub(position)?).ok()?;
        let addresses = (self.addresses).range(self.addresses.len().checked_sub(count)?..);
        Some(Vec::from_iter(
            addresses.copied().filter(|it| range.contains(*it)),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_lists_all_addresses_since_a_position_or_none() {
        let (mut log, count) = (AddressLog::default(), MAX_ADDRESS_COUNT as u32 + 2);
        (0..count).for_each(|address| log.add_address(address));
        let range = AddressRange::new(1, 4);
        assert_eq!(log.list_addresses(1, range), None);
        assert_eq!(log.list_addresses(2, range), Some(vec![2, 3, 4]));
        assert_eq!(log.list_addresses(4, range), Some(vec![4]));
        assert_eq!(log.list_addresses(log.end_position(), range), Some(vec![]));
        assert_eq!(log.list_addresses(log.end_position() + 1, range), None);
    }
}
