//! Handoffs that outlast restarts, and those of own records.

use lumen_store::Origin;

use super::*;

/// Asserts for `duration` that `reader` reports none of the undelivered `records` as absent.
async fn assert_never_absent(
    simulation: &Simulation,
    reader: &SimulatedPeer,
    records: &[VerifiedRecord],
    duration: Duration,
) {
    let end_time = simulation.get_elapsed_time() + duration;
    let mut request_count = 0;
    while simulation.get_elapsed_time() < end_time {
        let peers = simulation.get_online_peers();
        let is_undelivered = |record: &&VerifiedRecord| {
            peers.iter().filter(|it| it.has_record(record.id())).count() == 1
        };
        let record = records.iter().rfind(is_undelivered).unwrap();
        let error = reader.peer().read_record(record.id()).await.err();
        assert_ne!(error, Some(ReadError::NotFound), "request {request_count}");
        request_count += 1;
        sleep(Duration::from_millis(100)).await;
    }
}

/// The source is no neighbor of the holders, so it does not see them restart.
fn restart_holders_during_handoff(restart_holders: impl AsyncFn(&Simulation, &[SimulatedPeer])) {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let mut peers = simulation.add_peers(100).await;
        let source = peers.pop().unwrap();
        sleep(Duration::from_secs(60)).await;
        let address = source.peer_id().position().wrapping_add(1 << 31);
        let range = lumen_core::AddressRange::new(address, 1 << 25);
        let records = std::iter::repeat_with(|| simulation.create_records(1, 30_000).remove(0));
        let records = Vec::from_iter(records.filter(|it| range.contains(it.address())).take(60));
        append_records(std::slice::from_ref(&source), &records);
        source.configure(|config| config.limits.upload_bytes_per_second = Some(10_000));
        source.start().await;
        sleep(Duration::from_secs(10)).await;

        let (holders, readers): (Vec<_>, Vec<_>) =
            (peers.into_iter()).partition(|peer| peer.peer().get_status().slice.overlaps(range));
        restart_holders(&simulation, &holders).await;
        assert_never_absent(&simulation, &readers[0], &records, Duration::from_secs(30)).await;
    });
}

#[test]
fn holders_that_restart_together_keep_their_announcements() {
    restart_holders_during_handoff(async |_, holders| {
        holders.iter().for_each(SimulatedPeer::kill);
        futures::future::join_all(holders.iter().map(SimulatedPeer::start)).await;
    });
}

#[test]
fn holders_that_lose_their_announcements_inherit_them_in_checks() {
    restart_holders_during_handoff(async |simulation, holders| {
        for holder in holders {
            holder.kill();
            let files = lumen_store::StateFiles::new(holder.disk().mount());
            files.write_value("handoffs", u16::MAX, &()).unwrap();
            holder.start().await;
            simulation.wait_until_complete().await;
        }
    });
}

#[test]
fn own_records_of_a_leaving_peer_stay_readable() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(7).await;
        let source = &peers[6];
        source.configure(|config| config.limits.upload_bytes_per_second = Some(100_000));
        let handle = source.start().await;
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(1000, 10_000);
        handle
            .store()
            .append_records(&records, Origin::Own)
            .unwrap();
        let read_records = async {
            while !handle.get_status().slice.is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
            assert_never_absent(&simulation, &peers[0], &records, Duration::from_secs(20)).await;
        };
        tokio::join!(biased; handle.leave_network(Duration::from_secs(60)), read_records);
    });
}
