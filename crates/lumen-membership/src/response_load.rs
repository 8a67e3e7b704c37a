//! Decides whether this peer can afford to send a view, which costs as much as 20 referrals. No I/O.
//!
//! In a small ring, a ticket's contact knows the position of every joining peer.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::timing::{SLOW_ROUND_TRIP, TYPICAL_ROUND_TRIP};

/// Each view postpones the next by this many backlogs. A single one, as for a returning peer, is sent anyway.
const BACKLOGS_PER_VIEW: u32 = 10;

/// Counts a response as unsent until it is dropped.
pub(super) type ResponseGuard = Arc<()>;

#[derive(Default)]
pub(super) struct ResponseLoad {
    /// How long datagrams have recently waited for this peer.
    pub receive_delay: Duration,
    /// When the views sent so far are paid for, at one per typical round trip without a backlog.
    views_settled_at: Option<Instant>,
    /// Each response that waits for the upload limit holds a reference to one of these.
    unsent_views: ResponseGuard,
    unsent_others: ResponseGuard,
}

impl ResponseLoad {
    pub fn add_response(&self, is_view: bool) -> ResponseGuard {
        match is_view {
            true => self.unsent_views.clone(),
            false => self.unsent_others.clone(),
        }
    }

    /// Whether a response waits for the upload limit. Other peers should then send what they can.
    pub fn has_unsent_response(&self) -> bool {
        Arc::strong_count(&self.unsent_views) > 1 || Arc::strong_count(&self.unsent_others) > 1
    }

    /// Returns whether to send a view instead of a referral, and if so counts it. A peer that
    /// `is_among_nearest` to the target sends it under any load, or all peers could refer to each other.
    pub fn try_admit_view(&mut self, is_among_nearest: bool, now: Instant) -> bool {
        let settled_at = self.views_settled_at.map_or(now, |time| time.max(now));
        let has_spare_capacity =
            settled_at <= now + SLOW_ROUND_TRIP / 2 && !self.has_unsent_response();
        // Views that share the upload limit all end after their timeouts.
        let is_admitted =
            Arc::strong_count(&self.unsent_views) == 1 && (has_spare_capacity || is_among_nearest);
        if is_admitted {
            let paid_at = (settled_at + TYPICAL_ROUND_TRIP).min(now + SLOW_ROUND_TRIP);
            self.views_settled_at = Some(paid_at + BACKLOGS_PER_VIEW * self.receive_delay);
        }
        is_admitted
    }
}

#[test]
fn backlog_and_unsent_responses_leave_views_to_the_nearest_peers() {
    let (mut load, now) = (ResponseLoad::default(), Instant::now());
    let admit_views =
        |load: &mut ResponseLoad| [false, true].map(|it| load.try_admit_view(it, now));
    let view = load.add_response(true);
    assert_eq!(admit_views(&mut load), [false, false]);
    drop(view);
    let referral = load.add_response(false);
    assert_eq!(admit_views(&mut load), [false, true]);
    drop(referral);
    assert_eq!(admit_views(&mut load), [true, true]);
    load.receive_delay = TYPICAL_ROUND_TRIP;
    assert_eq!(admit_views(&mut load), [true, true]);
    assert_eq!(admit_views(&mut load), [false, true]);
}
