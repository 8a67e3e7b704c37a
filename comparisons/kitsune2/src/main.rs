//! Times a Kitsune2 peer that fetches the newer half of another peer's ops.
//!
//! Every choice favors Kitsune2: its in-memory transport, no disk, no signatures, and storage times
//! that put its gossip bookmark exactly before the first missing op.

mod op_store;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use kitsune2_api::*;
use kitsune2_gossip::{K2GossipConfig, K2GossipFactory, K2GossipModConfig};
use op_store::{IndexedOpStore, OP_BYTES};

const HOUR_US: i64 = 3_600_000_000;
const TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Parser)]
#[command(about)]
struct Arguments {
    /// The source's ops, of 400 B each
    #[arg(long = "records", default_value_t = 1_000_000)]
    record_count: i64,
    /// Kitsune2's limit on op bytes per round
    #[arg(long, default_value_t = 400_000)]
    round_bytes: u32,
    /// The interval between rounds
    #[arg(long, default_value_t = 50)]
    interval_ms: u32,
}

#[derive(Debug)]
struct Handler;

impl SpaceHandler for Handler {}

impl KitsuneHandler for Handler {
    fn create_space(
        &self,
        _: SpaceId,
        _: Option<&Config>,
    ) -> BoxFut<'_, K2Result<DynSpaceHandler>> {
        Box::pin(async { Ok(Arc::new(Handler) as DynSpaceHandler) })
    }
}

async fn start_peer(
    store: &IndexedOpStore,
    round_bytes: u32,
    interval_ms: u32,
) -> anyhow::Result<(DynKitsune, DynSpace)> {
    let builder = Builder {
        gossip: K2GossipFactory::create(),
        op_store: Arc::new(store.clone()),
        ..kitsune2_core::default_test_builder()
    }
    .with_default_config()?;
    let k2_gossip = K2GossipConfig {
        max_gossip_op_bytes: round_bytes,
        initial_initiate_interval_ms: interval_ms,
        initiate_interval_ms: interval_ms,
        initiate_jitter_ms: 0,
        min_initiate_interval_ms: 0,
        initiate_burst_factor: 100_000,
        round_timeout_ms: 500,
        ..Default::default()
    };
    builder
        .config
        .set_module_config(&K2GossipModConfig { k2_gossip })?;
    let kitsune = builder.build().await?;
    kitsune.register_handler(Arc::new(Handler)).await?;
    let space = kitsune
        .space(SpaceId::from(Bytes::from_static(b"comparison")), None)
        .await?;
    report_stored_ops(store, &space).await?;
    Ok((kitsune, space))
}

async fn report_stored_ops(store: &IndexedOpStore, space: &DynSpace) -> K2Result<()> {
    space
        .inform_ops_stored(store.with_tables(|tables| std::mem::take(&mut tables.unreported)))
        .await
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments {
        record_count,
        round_bytes,
        interval_ms,
    } = Arguments::parse();
    let (source_store, target_store) = (IndexedOpStore::default(), IndexedOpStore::default());
    let (now_us, shared_count) = (Timestamp::now().as_micros(), record_count / 2);
    for index in 0..record_count {
        let created_at_us =
            now_us - HOUR_US - (record_count - index) * (14 * 24 * HOUR_US / record_count);
        let data = Bytes::from(created_at_us.to_be_bytes().repeat(OP_BYTES as usize / 8));
        // The first bookmark between two peers lies 30 minutes back.
        let stored_at = Timestamp::from_micros(if index < shared_count {
            created_at_us
        } else {
            now_us - HOUR_US / 4 + index
        });
        if index < shared_count {
            target_store.with_tables(|tables| tables.insert_op(data.clone(), stored_at));
        }
        source_store.with_tables(|tables| tables.insert_op(data, stored_at));
    }
    // Only the target initiates rounds.
    let (_source, source_space) = start_peer(&source_store, round_bytes, 3_600_000).await?;
    let (_target, target_space) = start_peer(&target_store, round_bytes, interval_ms).await?;
    for space in [&source_space, &target_space] {
        let agent = Arc::new(kitsune2_core::Ed25519LocalAgent::default());
        agent.set_tgt_storage_arc_hint(DhtArc::FULL);
        space.local_agent_join(agent).await?;
    }
    let (joined_at, mut started_at) = (Instant::now(), Instant::now());
    loop {
        tokio::time::sleep(Duration::from_millis(10)).await;
        report_stored_ops(&target_store, &target_space).await?;
        let count = target_store.with_tables(|tables| tables.ops.len() as i64);
        anyhow::ensure!(
            joined_at.elapsed() < TIMEOUT,
            "timed out with {count} of {record_count} ops"
        );
        if count == shared_count {
            started_at = Instant::now();
        } else if count == record_count {
            break;
        }
    }
    let seconds = started_at.elapsed().as_secs_f64();
    anyhow::ensure!(
        source_store
            .with_tables(|source| target_store.with_tables(|target| source.ops == target.ops)),
        "the stores differ"
    );
    let missing_count = record_count - shared_count;
    println!(
        "Kitsune2: {missing_count} records in {seconds:.2} s: {:.0} records/s",
        missing_count as f64 / seconds
    );
    Ok(())
}
