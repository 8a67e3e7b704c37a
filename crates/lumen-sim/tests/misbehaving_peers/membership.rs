//! Peer records that their subject did not sign.

use std::time::Duration;

use lumen_core::{RING_LENGTH, SecretKey};
use lumen_net::{Encoded, PeerAddress, Service};
use lumen_peer::membership::PeerRecord;
use lumen_sim::{MockPeer, run_simulation};
use tokio::time::sleep;

use crate::support::{create_complete_slice, get_address};
use crate::workload::{check_honest_peers, start_honest_peers};

#[derive(serde::Serialize)]
struct SignedContent {
    record: PeerRecord,
    has_departed: bool,
}

#[derive(serde::Serialize)]
struct SignedRecord {
    content: Encoded<SignedContent>,
    signature: lumen_core::Signature,
}

#[derive(serde::Serialize)]
struct Entry {
    signed: SignedRecord,
    is_suspected: bool,
    seconds_until_established: u8,
    clock: i64,
    uptime_seconds: u32,
}

#[test]
fn forged_peer_records_neither_add_nor_replace_nor_remove_a_neighbor() {
    run_simulation(1, async |simulation| {
        let records = start_honest_peers(&simulation).await;
        let (peers, mock) = (simulation.get_peers(), MockPeer::start(&simulation));
        let push_record = async |peer_id, signing_key: &SecretKey, has_departed: bool| {
            let record = PeerRecord {
                address: PeerAddress {
                    peer_id,
                    ..mock.network.transport().get_local_address()
                },
                machine_id: "mock".into(),
                version: u64::MAX,
                max_slice_length: RING_LENGTH,
                wire_revision: 0,
                allowance_bytes: None,
                target_range: lumen_core::AddressRange::EMPTY,
                incarnation: 0,
                started_at: lumen_core::Timestamp(0),
                slice: create_complete_slice(),
            };
            let content = Encoded::new(SignedContent {
                record,
                has_departed,
            })
            .unwrap();
            let signature = signing_key.sign_message(b"lumen-peer-record-v2", content.as_bytes());
            let signed = SignedRecord { content, signature };
            let entry = Entry {
                signed,
                is_suspected: false,
                seconds_until_established: 0,
                clock: 0,
                uptime_seconds: 0,
            };
            let push = (3u8, vec![entry]);
            let mut stream = mock
                .network
                .open_stream(&get_address(&peers[0]), Service::Membership)
                .await
                .unwrap();
            stream.sender.send_message(&push).await.unwrap();
            sleep(Duration::from_millis(100)).await;
            peers[0].peer().get_neighbors()
        };
        sleep(Duration::from_secs(30)).await;
        let (expected, new_key) = (peers[0].peer().get_neighbors(), simulation.create_key());
        for peer_id in [peers[0].peer_id(), peers[1].peer_id(), new_key.peer_id()] {
            for has_departed in [false, true] {
                assert_eq!(
                    push_record(peer_id, &mock.key, has_departed).await,
                    expected
                );
            }
        }
        // The same message takes effect with the subject's signature.
        assert_eq!(
            push_record(new_key.peer_id(), &new_key, false).await.len(),
            expected.len() + 1
        );
        mock.network.close().await;
        check_honest_peers(&simulation, records).await;
    });
}
