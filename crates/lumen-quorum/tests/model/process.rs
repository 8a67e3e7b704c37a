//! One process and its disk. It calls `VoterState` as `lumen-peer` does, one step at a time.

use std::collections::BTreeMap;

use lumen_core::{Address, AddressRange, IdPrefix, PeerId};
use lumen_quorum::{HistoryMap, Incarnation, Ledger, Lineage, Rule, Tally, VoterState};

/// Two adjacent ranges of one address each.
pub const ADDRESSES: [Address; 2] = [10, 11];
pub const LEFT_RANGE: AddressRange = AddressRange::new(ADDRESSES[0], 1);
pub const RIGHT_RANGE: AddressRange = AddressRange::new(ADDRESSES[1], 1);
pub const WHOLE_RANGE: AddressRange = AddressRange::new(ADDRESSES[0], 2);

/// Bit `i` stands for record `i`. Even records have the left address, and odd ones the right.
pub type RecordSet = u64;

pub fn get_record_address(record: usize) -> Address {
    ADDRESSES[record % 2]
}

pub fn get_records_in(range: AddressRange) -> RecordSet {
    let indices = (0..2).filter(|index| range.contains(ADDRESSES[*index]));
    indices.map(|index| 0x5555_5555_5555_5555 << index).sum()
}

pub fn iter_addresses(range: AddressRange) -> impl Iterator<Item = Address> {
    ADDRESSES.into_iter().filter(move |it| range.contains(*it))
}

fn get_record_id(record: usize) -> IdPrefix {
    IdPrefix::from_u128(u128::from(get_record_address(record)) << 96 | record as u128)
}

pub fn get_peer_id(peer_index: usize) -> PeerId {
    PeerId([peer_index as u8; 32])
}

/// Damage that the store detects.
#[derive(Clone, Copy, Debug, Hash)]
pub enum Loss {
    /// All records of the range, with unknown IDs.
    Range(AddressRange),
    /// One record, whose ID is known.
    Record(usize),
}

/// For the checker: each lineage that a ledger has had at an address, and whether it has withdrawn since.
pub type KnownLineages = BTreeMap<(Address, Lineage), KnownLineage>;

#[derive(Clone, Copy, Default, Hash)]
pub struct KnownLineage {
    /// Whether the ledger has had an install of it.
    pub is_installed: bool,
    pub is_withdrawn: bool,
}

#[derive(Clone, Hash)]
pub struct Disk {
    pub ledger: Ledger,
    known_lineages: KnownLineages,
    pub records: RecordSet,
    /// The losses that `ledger` may lack. The store reports them again at each start.
    unacknowledged_losses: Vec<Loss>,
}

impl Disk {
    pub fn new(ledger: Ledger) -> Self {
        Self {
            ledger,
            known_lineages: KnownLineages::new(),
            records: 0,
            unacknowledged_losses: Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Hash)]
enum Deletion {
    /// Any growth cancels it.
    Planned(RecordSet),
    /// It prevents growth.
    Running(RecordSet),
}

#[derive(Clone, Hash)]
pub struct Process {
    pub state: VoterState,
    pub disk: Disk,
    known_lineages: KnownLineages,
    /// The ledger that is being written, and the number of losses that it includes.
    ledger_write: Option<(Ledger, KnownLineages, usize)>,
    deletion: Option<Deletion>,
}

impl Process {
    /// `held_range` is the stored slice, which may be older than the ledger.
    pub fn start(disk: Disk, incarnation: Incarnation, held_range: AddressRange) -> Self {
        let mut process = Self {
            state: VoterState::new(disk.ledger.clone(), incarnation),
            known_lineages: disk.known_lineages.clone(),
            disk,
            ledger_write: None,
            deletion: None,
        };
        for loss in process.disk.unacknowledged_losses.clone() {
            process.report_loss(loss);
        }
        process.store_records(0);
        let named_ranges = process.state.ledger().list_named_ranges();
        let is_covered = named_ranges.iter().all(|it| held_range.contains_range(*it));
        process.set_held_range(if is_covered { held_range } else { WHOLE_RANGE });
        process
    }

    pub fn peer_id(&self) -> PeerId {
        self.state.ledger().peer_id()
    }

    pub fn get_histories(&self, range: AddressRange) -> HistoryMap {
        self.state.ledger().histories().clip_to_ranges(&[range])
    }

    pub fn create_tally(&self, rule: Rule, range: AddressRange) -> Tally {
        Tally::from_ledger(rule, &[range], self.state.ledger(), HistoryMap::default())
    }

    pub fn list_known_lineages(&self) -> KnownLineages {
        let (ledger, mut known_lineages) = (self.state.ledger(), self.known_lineages.clone());
        (known_lineages.values_mut()).for_each(|it| it.is_withdrawn = true);
        for address in ADDRESSES {
            let histories =
                [ledger.histories(), ledger.dormant_histories()].map(|it| it.get(address));
            for (lineage, branch) in histories.iter().flat_map(|it| it.branches()) {
                let known = known_lineages.entry((address, *lineage)).or_default();
                known.is_withdrawn = false;
                known.is_installed |= (branch.installed.as_ref())
                    .is_some_and(|it| it.epoch() > 1 || it.voters().len() > 1);
            }
        }
        known_lineages
    }

    /// Starts a write of the ledger, or completes the one that is running.
    pub fn advance_ledger_write(&mut self) {
        match self.ledger_write.take() {
            Some((ledger, known_lineages, loss_count)) => {
                self.disk.known_lineages = known_lineages;
                self.disk.ledger = ledger.clone();
                self.disk.unacknowledged_losses.drain(..loss_count);
                self.state.mark_as_stored(ledger);
            }
            None => {
                let loss_count = self.disk.unacknowledged_losses.len();
                self.ledger_write = Some((
                    self.state.ledger().clone(),
                    self.list_known_lineages(),
                    loss_count,
                ));
            }
        }
    }

    pub fn store_ledger(&mut self) {
        if self.ledger_write.is_some() {
            self.advance_ledger_write();
        }
        if !self.state.is_stored() || !self.disk.unacknowledged_losses.is_empty() {
            self.advance_ledger_write();
            self.advance_ledger_write();
        }
    }

    pub fn store_records(&mut self, records: RecordSet) {
        self.disk.records |= records;
        for id in Vec::from_iter(self.state.ledger().iter_lost_ids()) {
            if self.disk.records >> (id.to_u128() as u32) & 1 == 1 {
                self.state.record_return(id);
            }
        }
    }

    pub fn refetch_lost_records(&mut self) {
        let ids = self.state.ledger().iter_lost_ids();
        let records = ids.map(|id| 1 << (id.to_u128() as u32)).sum();
        self.store_records(records);
    }

    pub fn lose_records(&mut self, loss: Loss) {
        let records = match loss {
            Loss::Range(range) => get_records_in(range),
            Loss::Record(record) if self.disk.records >> record & 1 == 1 => 1 << record,
            Loss::Record(_) => return,
        };
        self.disk.records &= !records;
        self.disk.unacknowledged_losses.push(loss);
        self.report_loss(loss);
    }

    fn report_loss(&mut self, loss: Loss) {
        match loss {
            Loss::Range(range) => self.state.record_loss(range),
            Loss::Record(record) => self.state.record_lost_record(get_record_id(record)),
        }
    }

    pub fn set_held_range(&mut self, range: AddressRange) {
        let is_growth = !self.state.held_range().contains_range(range);
        if is_growth && matches!(self.deletion, Some(Deletion::Running(_))) {
            return;
        }
        self.known_lineages = self.list_known_lineages();
        if self.state.try_set_held_range(range) && is_growth {
            self.deletion
                .take_if(|it| matches!(it, Deletion::Planned(_)));
        }
    }

    /// Plans, starts or completes a deletion of the records outside the held range.
    pub fn advance_deletion(&mut self) {
        self.deletion = match self.deletion {
            None => {
                let records = self.disk.records & !get_records_in(self.state.held_range());
                (records != 0).then_some(Deletion::Planned(records))
            }
            Some(Deletion::Planned(records)) => {
                self.store_ledger();
                Some(Deletion::Running(records))
            }
            Some(Deletion::Running(records)) => {
                self.disk.records &= !records;
                None
            }
        };
    }

    /// Withdraws from `address` if it may, and then deletes.
    pub fn delete_records_at(&mut self, address: Address) {
        let held_range = self.state.held_range();
        let remainder = held_range.subtract(AddressRange::new(address, 1)).next();
        self.set_held_range(remainder.unwrap_or(AddressRange::EMPTY));
        self.finish_deletion();
        self.advance_deletion();
        self.finish_deletion();
    }

    pub fn finish_deletion(&mut self) {
        while self.deletion.is_some() {
            self.advance_deletion();
        }
    }
}
