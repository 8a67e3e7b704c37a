//! A peer that holds no range any more, and has the only claim that exposes an old image.

use super::*;

#[test]
fn withdrawn_witness_exposes_a_founder_image_also_after_its_departure() {
    run_simulation(3, async |simulation| {
        let founder = simulation.add_peers(1).await.remove(0);
        sleep(Duration::from_mins(6)).await;
        let image = founder.disk().clone_image();
        let mut holders = simulation.add_peers(5).await;
        let witness = holders.remove(0);
        sleep(Duration::from_mins(20)).await;
        let progress = witness.peer().leave_network(Duration::from_mins(1)).await;
        assert_eq!(progress, LeaveProgress::default());
        founder.kill();
        founder.restore_disk(image);
        let records = simulation.create_records(1, 100);
        holders[0].save_records(&records).await;
        for holder in &holders {
            holder.shut_down().await;
        }
        sleep(Duration::from_mins(11)).await;

        founder.start().await;
        let readers =
            Vec::from_iter((0..3).map(|_| simulation.create_peer(simulation.allocate_machine())));
        start_peers(&readers).await;
        sleep(Duration::from_mins(5)).await;
        witness.shut_down().await;
        sleep(Duration::from_mins(1)).await;
        assert_read_error(&readers, records[0].id(), ReadError::Unavailable).await;
        assert_recovery(&readers, &holders, &records[0]).await;
    });
}
