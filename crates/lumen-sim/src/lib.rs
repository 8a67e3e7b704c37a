//! Deterministic simulator and history checker.
//!
//! The unchanged peer and store code runs in virtual time over a simulated network, disks and
//! clocks. One seed replays one run exactly.
//!
//! ```no_run
//! lumen_sim::run_simulation(1, async |simulation| {
//!     let peers = simulation.add_peers(6).await;
//!     peers[5].kill();
//!     let records = simulation.create_records(100, 300);
//!     peers[0].save_records(&records).await;
//!     peers[5].start().await;
//!     simulation.wait_until_complete().await;
//!     assert_eq!(peers[5].count_missing_records(&records), 0);
//! });
//! ```

mod catch_up_tracker;
pub mod checker;
mod clock;
pub mod disk;
mod executor;
mod listing;
pub mod mock_messages;
mod mock_peer;
mod network;
mod peer;
mod process;
mod runtime;
pub mod scale;
pub mod scenario;
mod simulation;

pub use clock::{START_TIME, SimulatedClock};
pub use disk::{CrashKind, SimulatedDisk};
pub use executor::ProcessActivity;
pub use listing::{UNFILTERED_QUERY, list_all_pages};
pub use mock_peer::MockPeer;
pub use network::{
    Direction, HostKind, IDLE_TIMEOUT, LinkProfile, MAPPING_TIMEOUT, MachineIndex, MessageCounts,
    PACKET_ROLE_NAMES, PacketFaults, SimulatedNetwork, TRAFFIC_CLASS_NAMES,
};
pub use peer::{DirectoryBackup, SimulatedPeer, StartError, WRITE_TIMEOUT};
pub use process::Process;
pub use runtime::run_simulation;
pub use simulation::Simulation;
