//! Restricts an import or a withdrawal to the plan that its dry run has shown.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::import::PlanSummary;

pub(super) struct Confirmation {
    /// `None` confirms any plan.
    plan_digest: Option<String>,
    has_plan_changed: AtomicBool,
}

impl Confirmation {
    pub fn new(plan_digest: Option<String>) -> Self {
        Self {
            plan_digest,
            has_plan_changed: AtomicBool::new(false),
        }
    }

    pub fn confirm_plan(&self, plan: &PlanSummary) -> bool {
        let is_confirmed = (self.plan_digest.as_ref()).is_none_or(|digest| digest == plan.digest);
        (self.has_plan_changed).store(!is_confirmed, Ordering::Relaxed);
        is_confirmed
    }

    pub fn has_plan_changed(&self) -> bool {
        self.has_plan_changed.load(Ordering::Relaxed)
    }
}
