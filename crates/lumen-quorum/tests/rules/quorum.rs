//! Quorum intersection, for every number of voters and every pair of quorums.

use lumen_quorum::{Configuration, MAX_VOTER_COUNT};

use crate::create_configuration;

/// Bit `i` of `voted` and of `restarted` stands for voter `i`.
fn is_quorum(configuration: &Configuration, voted: u16, restarted: u16) -> bool {
    configuration.has_quorum(|voter| {
        let bit = 1 << voter.peer_id.0[0];
        (voted & bit != 0).then_some(voter.incarnation - u64::from(restarted & bit != 0))
    })
}

/// Whether two quorums can share no voter but the first `diverged_count`. Each of those is another
/// process than the named one in at least one of the quorums.
fn can_quorums_miss_each_other(voter_count: u8, diverged_count: usize) -> bool {
    let configuration = create_configuration(2, 0..voter_count);
    let (all, diverged) = ((1 << voter_count) - 1, (1 << diverged_count) - 1);
    (0..=all).any(|first: u16| {
        let second = all & !first | diverged;
        (0..=diverged).any(|restarted| {
            is_quorum(&configuration, first, restarted)
                && is_quorum(&configuration, second, diverged & !restarted)
        })
    })
}

#[test]
fn two_quorums_share_a_voter_that_has_not_diverged() {
    for voter_count in 1..=MAX_VOTER_COUNT as u8 {
        let bound = create_configuration(2, 0..voter_count).get_divergence_bound();
        assert_eq!(
            bound,
            [0, 1, 1, 1, 1, 1, 1, 1, 1, 2][usize::from(voter_count)]
        );
        for diverged_count in 0..=bound {
            assert!(
                !can_quorums_miss_each_other(voter_count, diverged_count),
                "{voter_count} voters"
            );
        }
        assert!(
            voter_count == 1 || can_quorums_miss_each_other(voter_count, bound + 1),
            "{voter_count} voters"
        );
    }
}

#[test]
fn quorum_sizes_without_and_with_restarts() {
    let list_sizes = |restarted| {
        Vec::from_iter((1..=MAX_VOTER_COUNT as u8).map(|voter_count| {
            let configuration = create_configuration(2, 0..voter_count);
            let mut sizes = 0..=voter_count;
            sizes.find(|size| is_quorum(&configuration, (1 << size) - 1, restarted))
        }))
    };
    assert_eq!(list_sizes(0), [1, 2, 2, 3, 3, 4, 4, 5, 5].map(Some));
    assert_eq!(list_sizes(u16::MAX)[0], None);
    assert_eq!(
        list_sizes(u16::MAX)[1..],
        [2, 3, 3, 4, 4, 5, 5, 7].map(Some)
    );
    assert!(
        is_quorum(&create_configuration(1, [0]), 1, 1),
        "a founder may restart"
    );
}

#[test]
fn a_store_and_its_clone_have_one_vote() {
    let configuration = create_configuration(1, 0..3);
    assert!(!configuration.has_quorum(|voter| match voter.peer_id.0[0] {
        0 => vec![voter.incarnation, 1, 2],
        _ => vec![],
    }));
}
