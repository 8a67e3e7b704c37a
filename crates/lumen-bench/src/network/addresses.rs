//! The public addresses of the hosts. An address determines its machine and host, so that machines
//! need no routing protocol.

use std::net::Ipv4Addr;

use anyhow::ensure;

/// RFC 2544 reserves 198.18.0.0/15 for benchmarks.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const ADDRESS_COUNT: usize = (1 << 17) - 2;

/// `machine_count` and `max_host_count` must be equal on all machines.
#[derive(Clone, Copy)]
pub struct AddressPlan {
    pub(super) machine_index: usize,
    machine_count: usize,
    max_host_count: usize,
}

impl AddressPlan {
    pub fn new(
        machine_index: usize,
        machine_count: usize,
        max_host_count: usize,
    ) -> anyhow::Result<Self> {
        ensure!(
            2 * machine_count * max_host_count <= ADDRESS_COUNT,
            "{machine_count} machines of {max_host_count} hosts need over {ADDRESS_COUNT} addresses"
        );
        Ok(Self {
            machine_index,
            machine_count,
            max_host_count,
        })
    }

    /// Consecutive values of `generation` give a host different addresses.
    pub(super) fn get_address(&self, host_index: usize, generation: usize) -> Ipv4Addr {
        assert!(host_index < self.max_host_count);
        let generation_size = self.machine_count * self.max_host_count;
        let offset = generation % (ADDRESS_COUNT / generation_size) * generation_size
            + self.machine_index * self.max_host_count
            + host_index;
        Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + offset as u32)
    }

    /// Returns the machine index and the host index of `address`.
    pub(super) fn find_host(&self, address: Ipv4Addr) -> Option<(usize, usize)> {
        let offset = address.to_bits().wrapping_sub(FIRST_ADDRESS.to_bits()) as usize;
        (offset < ADDRESS_COUNT).then_some((
            offset / self.max_host_count % self.machine_count,
            offset % self.max_host_count,
        ))
    }
}

#[test]
fn every_generation_of_an_address_names_its_host() -> anyhow::Result<()> {
    let plan = AddressPlan::new(999, 1000, 44)?;
    for generation in 0..10 {
        let address = plan.get_address(43, generation);
        assert_eq!(plan.find_host(address), Some((999, 43)));
        assert_ne!(address, plan.get_address(43, generation + 1));
    }
    assert_eq!(plan.find_host(Ipv4Addr::new(192, 168, 0, 2)), None);
    Ok(())
}
