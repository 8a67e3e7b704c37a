//! An indexed in-memory op store. Kitsune2's own test store scans every op for each query.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kitsune2_api::*;

pub const OP_BYTES: u32 = 400;
const SECTOR_MASK: u32 = !0 << 23;

#[derive(Debug, Default)]
pub struct Tables {
    pub ops: HashMap<OpId, Bytes>,
    /// Ops of which the space has yet to be informed.
    pub unreported: Vec<StoredOp>,
    /// Keyed by the first address of a sector. Kitsune2 queries whole sectors.
    by_creation_time: BTreeMap<u32, BTreeSet<(Timestamp, OpId)>>,
    by_storage_time: Vec<(Timestamp, OpId)>,
    slice_hashes: HashMap<DhtArc, BTreeMap<u64, Bytes>>,
}

impl Tables {
    fn iter_sectors(&self, arc: DhtArc) -> impl Iterator<Item = &BTreeSet<(Timestamp, OpId)>> {
        self.by_creation_time
            .iter()
            .filter(move |(start, _)| arc.contains(**start))
            .map(|(_, ops)| ops)
    }

    /// Inserts an op whose first 8 bytes are its creation time. `stored_at` must not decrease.
    pub fn insert_op(&mut self, data: Bytes, stored_at: Timestamp) -> OpId {
        let op_id = OpId::from(Bytes::copy_from_slice(blake3::hash(&data).as_bytes()));
        let created_at = Timestamp::from_micros(i64::from_be_bytes(
            *data.first_chunk().expect("an op has 400 bytes"),
        ));
        if self.ops.insert(op_id.clone(), data).is_none() {
            self.by_creation_time
                .entry(op_id.loc() & SECTOR_MASK)
                .or_default()
                .insert((created_at, op_id.clone()));
            self.by_storage_time.push((stored_at, op_id.clone()));
            self.unreported.push(StoredOp {
                op_id: op_id.clone(),
                created_at,
            });
        }
        op_id
    }
}

#[derive(Clone, Debug, Default)]
pub struct IndexedOpStore(Arc<Mutex<Tables>>);

type Response<'a, T> = BoxFut<'a, K2Result<T>>;

impl IndexedOpStore {
    pub fn with_tables<T>(&self, access: impl FnOnce(&mut Tables) -> T) -> T {
        access(&mut self.0.lock().expect("no holder panics"))
    }

    fn run_query<T: Send + 'static>(
        &self,
        query: impl FnOnce(&mut Tables) -> T,
    ) -> Response<'static, T> {
        Box::pin(std::future::ready(Ok(self.with_tables(query))))
    }
}

impl OpStoreFactory for IndexedOpStore {
    fn default_config(&self, _: &mut Config) -> K2Result<()> {
        Ok(())
    }

    fn validate_config(&self, _: &Config) -> K2Result<()> {
        Ok(())
    }

    fn create(&self, _: Arc<Builder>, _: SpaceId) -> Response<'static, DynOpStore> {
        self.run_query(|_| Arc::new(self.clone()) as DynOpStore)
    }
}

impl OpStore for IndexedOpStore {
    fn process_incoming_ops(&self, ops: Vec<IncomingOp>) -> Response<'_, Vec<OpId>> {
        self.run_query(|tables| {
            ops.into_iter()
                .map(|op| tables.insert_op(op.op_data, Timestamp::now()))
                .collect()
        })
    }

    fn retrieve_op_hashes_in_time_slice(
        &self,
        arc: DhtArc,
        start: Timestamp,
        end: Timestamp,
    ) -> Response<'_, (Vec<OpId>, u32)> {
        self.run_query(|tables| {
            let lower_bound = (start, OpId::from(Bytes::new()));
            let mut ops: Vec<_> = tables
                .iter_sectors(arc)
                .flat_map(|ops| {
                    ops.range(&lower_bound..)
                        .take_while(|(time, _)| *time < end)
                })
                .collect();
            ops.sort_by_key(|(time, _)| *time);
            let ids: Vec<_> = ops.into_iter().map(|(_, id)| id.clone()).collect();
            let total_bytes = ids.len() as u32 * OP_BYTES;
            (ids, total_bytes)
        })
    }

    fn retrieve_ops(&self, ids: Vec<OpId>) -> Response<'_, Vec<MetaOp>> {
        self.run_query(|tables| {
            ids.into_iter()
                .filter_map(|op_id| {
                    Some(MetaOp {
                        op_data: tables.ops.get(&op_id)?.clone(),
                        op_id,
                    })
                })
                .collect()
        })
    }

    fn filter_out_existing_ops(&self, ids: Vec<OpId>) -> Response<'_, Vec<OpId>> {
        self.run_query(|tables| {
            ids.into_iter()
                .filter(|id| !tables.ops.contains_key(id))
                .collect()
        })
    }

    fn retrieve_op_ids_bounded(
        &self,
        arc: DhtArc,
        start: Timestamp,
        limit_bytes: u32,
    ) -> Response<'_, (Vec<OpId>, u32, Timestamp)> {
        self.run_query(|tables| {
            let first_index = tables
                .by_storage_time
                .partition_point(|(time, _)| *time < start);
            let mut ops = tables.by_storage_time[first_index..]
                .iter()
                .filter(|(_, id)| arc.contains(id.loc()));
            let ids: Vec<_> = ops
                .by_ref()
                .take((limit_bytes / OP_BYTES) as usize)
                .map(|(_, id)| id.clone())
                .collect();
            let total_bytes = ids.len() as u32 * OP_BYTES;
            (
                ids,
                total_bytes,
                ops.next().map_or_else(Timestamp::now, |(time, _)| *time),
            )
        })
    }

    fn earliest_timestamp_in_arc(&self, arc: DhtArc) -> Response<'_, Option<Timestamp>> {
        self.run_query(|tables| {
            tables
                .iter_sectors(arc)
                .filter_map(|ops| Some(ops.first()?.0))
                .min()
        })
    }

    fn store_slice_hash(&self, arc: DhtArc, index: u64, hash: Bytes) -> Response<'_, ()> {
        self.run_query(|tables| {
            drop(
                tables
                    .slice_hashes
                    .entry(arc)
                    .or_default()
                    .insert(index, hash),
            )
        })
    }

    fn slice_hash_count(&self, arc: DhtArc) -> Response<'_, u64> {
        self.run_query(|tables| {
            tables
                .slice_hashes
                .entry(arc)
                .or_default()
                .last_key_value()
                .map_or(0, |(index, _)| index + 1)
        })
    }

    fn retrieve_slice_hash(&self, arc: DhtArc, index: u64) -> Response<'_, Option<Bytes>> {
        self.run_query(|tables| tables.slice_hashes.get(&arc)?.get(&index).cloned())
    }

    fn retrieve_slice_hashes(&self, arc: DhtArc) -> Response<'_, Vec<(u64, Bytes)>> {
        self.run_query(|tables| {
            tables
                .slice_hashes
                .entry(arc)
                .or_default()
                .clone()
                .into_iter()
                .collect()
        })
    }

    fn query_total_op_count(&self) -> Response<'_, u64> {
        self.run_query(|tables| tables.ops.len() as u64)
    }
}
