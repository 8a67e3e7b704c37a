//! The coordinator's side of a write: it runs the fan-out for the author, and relays the acknowledgements.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::join;
use futures::{FutureExt, StreamExt};
use lumen_core::PeerId;
use lumen_net::FrameSender;
use rand::seq::SliceRandom;
use tokio::time::timeout;

use super::Writes;
use super::fan_out::DeliveryState;
use super::message::{Acknowledgement, ReceiverResponse, RequestHeader, WriteBatch, WriteContent};
use super::sender::BatchSender;
use super::timing::SHORT_REQUEST_TIMEOUT;

/// The response to an exchange is then sent with the acknowledgements so far, and later ones are of no use.
const EXCHANGE_FAN_OUT_TIMEOUT: Duration = SHORT_REQUEST_TIMEOUT.checked_div(2).unwrap();

/// Sends `batch` to the other holders while `storing` makes it durable here.
pub(super) async fn coordinate_write(
    writes: &Arc<Writes>,
    (author_id, author_machine_id): (PeerId, Arc<str>),
    header: &RequestHeader,
    batch: WriteBatch,
    storing: impl Future<Output = Acknowledgement> + Send,
    frame_sender: FrameSender,
) {
    let mut holders = writes
        .services
        .membership
        .get_neighborhood()
        .neighbors
        .clone();
    holders.retain(|peer| {
        let range = peer.slice.range();
        peer.peer_id() != author_id && batch.ids.iter().any(|id| range.contains(id.address()))
    });
    writes
        .services
        .environment
        .with_rng(|rng| holders.shuffle(rng));
    let indices = Vec::from_iter(0..batch.ids.len());
    let (relay, acknowledgements) = mpsc::unbounded();
    let mut sender = BatchSender::new(writes, author_machine_id, header.nonce, holders, batch);
    sender.relay = Some(relay.clone());
    sender.is_exchange_coordinator = matches!(header.content, WriteContent::Inline(_));
    sender.starts_minimal = sender.is_exchange_coordinator && writes.is_busy();
    let (sender, indices) = (&sender, &indices);

    // The fan-out waits for the own acknowledgement like for any other, but cannot cancel its work.
    let storing = storing.map(|it| sender.add_acknowledgement(it, indices));
    let storing = storing.shared();
    let sending = async {
        let own_work = Some(storing.clone().boxed());
        let fan_out = sender.run_fan_out(indices, DeliveryState::First, own_work);
        match sender.is_exchange_coordinator {
            true => drop(timeout(EXCHANGE_FAN_OUT_TIMEOUT, fan_out).await),
            false => fan_out.await,
        }
        relay.close_channel();
    };
    let relaying = relay_acknowledgements(sender, header, acknowledgements, frame_sender);
    join(join(storing.clone(), sending), relaying).await;
}

/// Sends each acknowledgement as it arrives. An exchange has only one response, which is sent once the
/// records are saved. The fan-out continues if the author has stopped reading.
async fn relay_acknowledgements(
    sender: &BatchSender,
    header: &RequestHeader,
    mut acknowledgements: mpsc::UnboundedReceiver<Acknowledgement>,
    mut frame_sender: FrameSender,
) {
    let mut known = header.known.clone();
    let mut create_response = |mut list: Vec<Acknowledgement>| {
        let votes = &sender.tally.lock().votes;
        (list.iter_mut()).for_each(|it| votes.attach_histories(&mut it.ballot, &mut known));
        ReceiverResponse::Acknowledged(list)
    };
    if !sender.is_exchange_coordinator {
        while let Some(acknowledgement) = acknowledgements.next().await
            && let response = create_response(vec![acknowledgement])
            && frame_sender.send_message(&response).await.is_ok()
        {}
        return;
    }
    let mut collected = Vec::new();
    while let Some(acknowledgement) = acknowledgements.next().await {
        collected.push(acknowledgement);
        if sender.tally.lock().is_batch_saved() {
            acknowledgements.close();
        }
    }
    drop(frame_sender.send_message(&create_response(collected)).await);
}
