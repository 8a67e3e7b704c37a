//! Gives each signed payload its own timestamp. Equal payloads would otherwise become one record.

use std::time::Duration;

use lumen_core::Timestamp;

/// After a longer step back of network time, the timestamps follow it.
const MAX_LEAD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct SigningClock(Option<Timestamp>);

impl SigningClock {
    pub fn allocate_timestamp(&mut self, network_time: Timestamp) -> Timestamp {
        let recent_times = network_time..network_time.saturating_add(MAX_LEAD);
        let previous = self.0.filter(|time| recent_times.contains(time));
        *self
            .0
            .insert(previous.map_or(network_time, |time| Timestamp(time.0 + 1)))
    }
}

#[test]
fn timestamps_ascend_unless_network_time_steps_far_back() {
    let mut clock = SigningClock::default();
    let times = [5, 5, 4, 9_000_000, 20].map(|time| clock.allocate_timestamp(Timestamp(time)).0);
    assert_eq!(times, [5, 6, 7, 9_000_000, 20]);
}
