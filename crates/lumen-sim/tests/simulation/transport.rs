//! The simulated transport and executor, without a peer.

use std::sync::Arc;
use std::time::Duration;

use lumen_net::{Connection, Transport};
use lumen_sim::{
    Direction, IDLE_TIMEOUT, LinkProfile, PacketFaults, Process, Simulation, run_simulation,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

struct Side {
    process: Process,
    transport: Arc<dyn Transport>,
    connection: Arc<dyn Connection>,
}

async fn connect_pair(simulation: &Simulation) -> [Side; 2] {
    let [client, server] = [0, 1].map(|machine| {
        let process = simulation.create_process("test", machine);
        let transport = process.bind_transport(simulation.create_key().peer_id());
        (process, transport)
    });
    let outgoing = client
        .1
        .connect(&server.1.get_local_address())
        .await
        .unwrap();
    let incoming = server.1.accept().await.unwrap();
    [(client, outgoing), (server, incoming)].map(|((process, transport), connection)| Side {
        process,
        transport,
        connection,
    })
}

async fn transfer_bytes(client: &Side, server: &Side, byte_count: usize) -> Duration {
    let data: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
    let (start, mut received) = (Instant::now(), Vec::new());
    tokio::join!(
        async {
            let (mut writer, _) = client.connection.open_stream().await.unwrap();
            writer.write_all(&data).await.unwrap();
        },
        async {
            let (_, mut reader) = server.connection.accept_stream().await.unwrap();
            reader.read_to_end(&mut received).await.unwrap();
        }
    );
    assert!(received == data, "the stream changed the data");
    start.elapsed()
}

async fn measure_time_until_closed(side: &Side) -> Duration {
    let start = Instant::now();
    assert!(side.connection.accept_stream().await.is_err());
    start.elapsed()
}

#[test]
fn capacity_of_either_machine_limits_a_transfer() {
    for machine in [0, 1] {
        run_simulation(0, async |simulation| {
            let [client, server] = connect_pair(&simulation).await;
            simulation.network().set_machine_capacity(machine, 500.0);
            // 1,000 packets and 500 acknowledgements.
            let duration = transfer_bytes(&client, &server, 1_200_000).await;
            assert!((3000..3200).contains(&duration.as_millis()), "{duration:?}");
        });
    }
}

#[test]
fn handshake_costs_a_round_trip_and_5_kilobytes() {
    run_simulation(0, async |simulation| {
        let [client, _server] = connect_pair(&simulation).await;
        assert_eq!(simulation.get_elapsed_time(), Duration::from_millis(120));
        let traffic = client.connection.get_traffic();
        assert!((5_000..5_200).contains(&(traffic.bytes_sent + traffic.bytes_received)));
    });
}

#[test]
fn upload_rate_bounds_a_transfer() {
    run_simulation(0, async |simulation| {
        simulation
            .network()
            .set_default_link_profile(LinkProfile::HOME);
        let [client, server] = connect_pair(&simulation).await;
        let seconds = transfer_bytes(&client, &server, 10_000_000)
            .await
            .as_secs_f64();
        assert!((4.0..4.3).contains(&seconds), "{seconds}");
    });
}

#[test]
fn writer_blocks_until_the_reader_consumes_and_fails_once_it_is_dropped() {
    run_simulation(0, async |simulation| {
        let [client, server] = connect_pair(&simulation).await;
        let (mut writer, _reader) = client.connection.open_stream().await.unwrap();
        let data = vec![0; 2_000_000];
        assert!(
            timeout(Duration::from_secs(60), writer.write_all(&data))
                .await
                .is_err()
        );
        drop(server.connection.accept_stream().await.unwrap());
        assert!(writer.write_all(&data).await.is_err());
    });
}

#[test]
fn stream_stays_ordered_through_packet_faults_and_a_short_partition() {
    run_simulation(0, async |simulation| {
        let [client, server] = connect_pair(&simulation).await;
        let network = simulation.network();
        network.set_packet_faults(PacketFaults {
            loss_probability: 0.1,
            duplication_probability: 0.1,
            jitter: Duration::from_millis(200),
        });
        let (elapsed, ()) = tokio::join!(transfer_bytes(&client, &server, 5_000_000), async {
            sleep(Duration::from_millis(300)).await;
            network.partition_machines([0], Direction::Both);
            sleep(Duration::from_secs(10)).await;
            network.heal_partitions();
        });
        assert!(elapsed > Duration::from_secs(10));
    });
}

#[test]
fn killed_process_is_silent_until_the_idle_timeout() {
    run_simulation(0, async |simulation| {
        let [client, server] = connect_pair(&simulation).await;
        server.process.kill();
        drop(server.connection);
        assert_eq!(measure_time_until_closed(&client).await, IDLE_TIMEOUT);
        assert!(
            client
                .transport
                .connect(&server.transport.get_local_address())
                .await
                .is_err()
        );
    });
}

#[test]
fn one_way_partition_delivers_in_the_open_direction_until_the_timeout() {
    run_simulation(0, async |simulation| {
        let [client, server] = connect_pair(&simulation).await;
        simulation
            .network()
            .partition_machines([0], Direction::Incoming);
        let elapsed = transfer_bytes(&client, &server, 100).await;
        assert_eq!(
            elapsed + measure_time_until_closed(&client).await,
            IDLE_TIMEOUT
        );
        assert_eq!(measure_time_until_closed(&server).await, IDLE_TIMEOUT);
    });
}

#[test]
fn old_address_is_unreachable_after_an_address_change() {
    run_simulation(0, async |simulation| {
        let [client, server] = connect_pair(&simulation).await;
        let old_address = server.transport.get_local_address();
        server
            .process
            .change_address(simulation.network().allocate_address());
        assert_eq!(measure_time_until_closed(&server).await, IDLE_TIMEOUT);
        assert!(client.transport.connect(&old_address).await.is_err());
        assert!(
            client
                .transport
                .connect(&server.transport.get_local_address())
                .await
                .is_ok()
        );
    });
}

#[test]
fn suspended_task_continues_after_resume_and_killed_task_never_does() {
    run_simulation(0, async |simulation| {
        let process = simulation.create_process("test", 0);
        let mut task = Box::pin(process.run_task(sleep(Duration::from_secs(1))));
        process.suspend();
        assert!(timeout(Duration::from_secs(60), &mut task).await.is_err());
        process.resume();
        assert_eq!(task.await, Some(()));
        let task = process.run_task(sleep(Duration::from_secs(1)));
        process.kill();
        assert_eq!(task.await, None);
    });
}

#[test]
#[should_panic(expected = "a task panicked")]
fn panic_in_a_task_that_nothing_awaits_fails_the_simulation() {
    run_simulation(0, async |simulation| {
        let executor = simulation.create_process("test", 0).executor();
        let _task = executor.spawn_task(async { panic!("deliberate panic") });
        sleep(Duration::from_secs(1)).await;
    });
}
