//! TEMPORARY: the old interface, without effect, until its last caller is gone.

impl crate::repair::Repair {
    pub fn report_saves(&self, _: impl IntoIterator<Item = (lumen_core::IdPrefix, usize)>) {}
}
