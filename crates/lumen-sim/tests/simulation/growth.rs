//! Many peers that join one founder at once.

use lumen_sim::checker::RECOVERY_DEADLINE;
use lumen_sim::scenario::GrowthTest;

#[test]
fn founder_hands_over_its_votes_beyond_its_view() {
    let test = GrowthTest {
        peers: 150,
        join_seconds: 2,
        jobs: 1,
        seed: 1,
    };
    let (times, report) = test.run_and_check();
    assert_eq!(report.violations, []);
    for time in [times.complete, times.nearby_quorums] {
        assert!(time.is_some_and(|it| it <= RECOVERY_DEADLINE), "{times:?}");
    }
    assert!(times.nearby_voters.is_some(), "{times:?}");
}
