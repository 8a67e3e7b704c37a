//! Membership without stores, for networks too large to simulate whole. docs/performance.md has the results.

mod membership_run;
mod peer;
mod return_run;
mod ring;

pub use peer::{MembershipPeer, PeerSetup};
pub use return_run::{ReturnOptions, ReturnTimes, measure_returns};
pub use ring::{MembershipRing, TrueRing, wait_until_exact};

/// An experiment on a large network.
#[derive(clap::Subcommand)]
pub enum Experiment {
    /// Run the real membership code through a mass join, churn, look-ups and a partition.
    Membership(membership_run::MembershipRunOptions),
    /// Run the real membership code through returns to a home network of mostly new peers.
    Returns(ReturnOptions),
}

impl Experiment {
    /// Runs the experiment and prints its results.
    pub fn run(self) {
        match self {
            Self::Membership(options) => membership_run::run_experiment(&options),
            Self::Returns(options) => return_run::run_experiment(&options),
        }
    }
}

fn print_distribution(name: &str, values: impl IntoIterator<Item = f64>) {
    let mut values: Vec<_> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    let (count, Some(maximum)) = (values.len(), values.last()) else {
        return println!("{name}: no samples");
    };
    let mean = values.iter().sum::<f64>() / count as f64;
    let [p50, p99] = [50, 99].map(|percent| values[count * percent / 100]);
    println!(
        "{name}: mean {mean:.2}, p50 {p50:.2}, p99 {p99:.2}, maximum {maximum:.2} ({count} samples)"
    );
}
