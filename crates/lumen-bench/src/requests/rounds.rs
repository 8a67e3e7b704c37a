//! The bytes of a round in agreement between each two kinds of peer, counted at their links.

use std::time::Duration;

use clap::ValueEnum;
use lumen::cluster::PeerProcess;
use lumen_peer::PeerStatus;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

use crate::network::{Host, HostKind, ShapedNetwork};
use crate::statistics::compute_quantile;

/// Packets that follow a round's result within this time still count.
const TRAILING_TIME: Duration = Duration::from_millis(200);
const LOSS_PROBABILITY: f64 = 0.15;
const STALL_DURATION: Duration = Duration::from_secs(7);

/// The state of the responder's link.
#[derive(Clone, Copy, Debug, PartialEq)]
enum LinkCondition {
    Undisturbed,
    PacketLoss,
    Stall,
}

struct RoundPeer<'a> {
    process: &'a PeerProcess,
    host: &'a Host,
    status: PeerStatus,
}

struct RoundCost {
    /// What the peer's API reports.
    reported_bytes: f64,
    /// All packets from or to either peer during the round, including those of other work.
    link_bytes: f64,
    /// The same in an equal time after an undisturbed round.
    background_bytes: f64,
}

/// Runs `round_count` undisturbed rounds per pair of kinds, a quarter as many with packet loss and
/// one with a stall, and prints a Markdown table.
pub(super) async fn measure_rounds<'a>(
    network: &ShapedNetwork,
    peers: impl Iterator<Item = (&'a PeerProcess, &'a Host)>,
    round_count: usize,
    rng: &mut ChaCha8Rng,
) -> anyhow::Result<()> {
    let mut members = Vec::new();
    for (process, host) in peers {
        let status = process.client().get_status().await?;
        members.push(RoundPeer {
            process,
            host,
            status,
        });
    }
    println!(
        "| condition | initiator | responder | rounds | failed or differing | max reported B | max link B | median link B | median background B |"
    );
    println!("|{}", "---|".repeat(9));
    let kinds = HostKind::value_variants();
    for (condition, round_count) in [
        (LinkCondition::Undisturbed, round_count),
        (LinkCondition::PacketLoss, round_count.div_ceil(4)),
        (LinkCondition::Stall, 1),
    ] {
        for (&initiator_kind, &responder_kind) in iter_pairs(kinds) {
            let pairs = Vec::from_iter(iter_pairs(&members).filter(|(initiator, responder)| {
                (initiator.host.kind, responder.host.kind) == (initiator_kind, responder_kind)
                    && initiator.status.peer_id != responder.status.peer_id
                    && initiator.status.slice.overlaps(responder.status.slice)
            }));
            let (mut costs, mut failure_count) = (Vec::new(), 0);
            for (initiator, responder) in pairs.sample(rng, round_count) {
                match measure_round(network, initiator, responder, condition).await {
                    Some(cost) => costs.push(cost),
                    None => failure_count += 1,
                }
            }
            let quantile = |fraction, get_value: fn(&RoundCost) -> f64| {
                compute_quantile(costs.iter().map(get_value), fraction)
            };
            if !pairs.is_empty() {
                println!(
                    "| {condition:?} | {initiator_kind:?} | {responder_kind:?} | {} | {failure_count} | {} | {} | {} | {} |",
                    costs.len(),
                    quantile(1.0, |cost| cost.reported_bytes),
                    quantile(1.0, |cost| cost.link_bytes),
                    quantile(0.5, |cost| cost.link_bytes),
                    quantile(0.5, |cost| cost.background_bytes),
                );
            }
        }
    }
    Ok(())
}

fn iter_pairs<T>(items: &[T]) -> impl Iterator<Item = (&T, &T)> {
    items
        .iter()
        .flat_map(move |first| items.iter().map(move |second| (first, second)))
}

/// Returns `None` if the round fails or moves a record.
async fn measure_round(
    network: &ShapedNetwork,
    initiator: &RoundPeer<'_>,
    responder: &RoundPeer<'_>,
    condition: LinkCondition,
) -> Option<RoundCost> {
    let set_loss = |value| {
        responder
            .host
            .with_link(|link| link.loss_probability = value)
    };
    let started_at = Instant::now();
    network.start_capture(&[initiator.host, responder.host]);
    let disturb_link = async {
        match condition {
            LinkCondition::Undisturbed => {}
            LinkCondition::PacketLoss => set_loss(LOSS_PROBABILITY),
            LinkCondition::Stall => {
                set_loss(1.0);
                sleep(STALL_DURATION).await;
                set_loss(0.0);
            }
        }
    };
    let round = (initiator.process.client()).sync_with_peer(Some(responder.status.peer_id));
    let ((), result) = tokio::join!(disturb_link, round);
    sleep(TRAILING_TIME).await;
    set_loss(0.0);
    let link_bytes = network.take_captured_bytes() as f64;
    let mut background_bytes = f64::NAN;
    if condition == LinkCondition::Undisturbed {
        sleep(started_at.elapsed()).await;
        background_bytes = network.take_captured_bytes() as f64;
    }
    let report = result.inspect_err(|error| eprintln!("{error}")).ok()?;
    (report.records_sent + report.records_received == 0).then_some(RoundCost {
        reported_bytes: (report.bytes_sent + report.bytes_received) as f64,
        link_bytes,
        background_bytes,
    })
}
