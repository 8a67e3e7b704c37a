//! TEMPORARY: the old interface, without effect, until its last caller is gone.
#![allow(missing_docs, unused)]

use lumen_completeness::*;
use lumen_core::*;
use tokio::sync::watch;

use super::{SliceManager, SliceVersion};

pub(crate) struct JudgmentPacer;
impl JudgmentPacer {
    pub fn defer_judgments(&self, _: std::time::Duration) {}
    pub async fn wait_for_judgment(&self) {}
}

impl crate::repair::Repair {
    pub fn report_saves(&self, _: impl IntoIterator<Item = (IdPrefix, usize)>) {}
}

impl SliceManager {
    pub fn inherit_announcements<T>(&self, _: T) {}
    pub fn handle_event(&self, _: Event) {}
    pub fn get_duties(&self) -> Duties {
        Duties::default()
    }
    pub fn get_retained_range(&self) -> AddressRange {
        self.get_slice().range()
    }
    pub fn find_compared_range(&self, range: AddressRange) -> AddressRange {
        range
    }
    pub fn is_view_intact_since(&self, _: SliceVersion) -> bool {
        false
    }
    pub fn get_log_extent(&self) -> Option<LogExtent> {
        None
    }
    pub fn get_claim_time(&self) -> Option<Timestamp> {
        None
    }
    pub fn list_announcements(&self, _: AddressRange) -> Vec<(PeerId, Announcement)> {
        Vec::new()
    }
    pub async fn answer_look_up<T>(
        &self,
        range: AddressRange,
        look_up: impl Future<Output = T>,
    ) -> (T, Answer) {
        let answer = self
            .lock_state()
            .completeness
            .get_answer(Default::default(), range);
        (look_up.await, answer)
    }
}
