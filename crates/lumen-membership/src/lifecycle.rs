//! The start and the departure of a peer.

use std::sync::Arc;

use futures::future::join_all;
use lumen_core::{AddressRange, Slice};
use lumen_net::Network;
use lumen_store::StoreError;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::timeout;

use crate::contacts::FIRST_TICKET_SEEDS;
use crate::environment::Environment;
use crate::record::{self, PeerRecord, create_connected_address};
use crate::state::MembershipState;
use crate::timing::SLOW_ROUND_TRIP;
use crate::{Membership, MembershipConfig, discovery, maintenance, persistence, route_refresh};

const MAX_CONCURRENT_SEARCHES: usize = 256;

impl Membership {
    /// Loads the contacts, starts dialling them in parallel and returns without waiting for them.
    pub async fn start(
        config: MembershipConfig,
        environment: Arc<Environment>,
        network: Arc<Network>,
    ) -> Result<Arc<Self>, StoreError> {
        let stored = if config.is_founder {
            Ok(Default::default())
        } else {
            persistence::read_contacts(&environment).await
        };
        // A failed read is no sign of damage, and the next write would replace the file.
        if let Err(StoreError::Io(error)) = stored {
            return Err(StoreError::Io(error));
        }
        let mut is_file_intact = stored.is_ok();
        let stored = stored
            .inspect_err(|error| tracing::warn!(%error, "the contacts file is damaged: waiting for a ticket or an incoming connection"))
            .unwrap_or_default();
        let mut contacts = stored.clone();
        for ticket in &config.tickets {
            contacts.add_ticket(ticket, config.peer_key.peer_id());
        }
        if is_file_intact
            && !config.is_founder
            && !config.may_form_ring_without_member
            && contacts.is_empty()
            && !config.is_sole_recorded_holder
        {
            tracing::warn!(
                "the contacts file is missing: waiting for a ticket or an incoming connection"
            );
            is_file_intact = false;
        }
        let has_had_contact = !is_file_intact || !contacts.is_empty();
        let has_new_ticket = contacts.from_tickets != stored.from_tickets;
        let may_join_other_ring =
            has_new_ticket && (config.tickets.len() > 1 || stored != Default::default());

        let wall_time = environment.clock.get_time();
        let record = PeerRecord {
            address: record::truncate_address(network.transport().get_local_address()),
            machine_id: config.machine_id.clone(),
            // Usually above every earlier version. If not, a neighbor returns the higher one.
            version: wall_time.0.max(0).unsigned_abs() / 1000,
            max_slice_length: 0,
            wire_revision: lumen_net::WIRE_REVISION,
            allowance_bytes: None,
            target_range: AddressRange::EMPTY,
            incarnation: environment.with_rng(|rng| rng.random()),
            started_at: wall_time,
            slice: Slice::default(),
        };
        let mut state = MembershipState::new(
            config.peer_key.clone(),
            record,
            config.replication,
            contacts,
            wall_time,
        );
        if is_file_intact {
            state.form_ring_without_contacts();
        }
        if may_join_other_ring {
            // Tickets and stored contacts can lead to different rings, of which discovery joins the
            // one that answers first.
            state.probes.request_burst();
            for address in state.contacts.from_tickets.iter().take(FIRST_TICKET_SEEDS) {
                state.probes.request_lookup(address.clone());
            }
        }
        let membership = Arc::new(Self {
            config,
            environment,
            network,
            neighborhood: watch::Sender::new(Arc::new(state.build_neighborhood())),
            state: Mutex::new(state),
            cache: Mutex::default(),
            has_had_contact,
            search_permits: Semaphore::new(MAX_CONCURRENT_SEARCHES),
            response_times: Mutex::default(),
            maintenance_signal: Notify::new(),
            request_signal: Notify::new(),
            refresh_signal: Notify::new(),
            contacts_file_lock: Arc::default(),
            clocks_probed_at: Default::default(),
            clocks_resampled_at: Default::default(),
            tasks: Mutex::default(),
        });
        persistence::offer_forwarders(&membership).await;
        let executor = &membership.environment.executor;
        *membership.tasks.lock() = vec![
            executor.spawn_task(discovery::run_discovery_loop(membership.clone())),
            executor.spawn_task(maintenance::run_maintenance_loop(membership.clone())),
            executor.spawn_task(route_refresh::run_refresh_loop(membership.clone())),
            executor.spawn_task(persistence::run_persistence_loop(
                membership.clone(),
                has_new_ticket,
            )),
        ];
        Ok(membership)
    }

    /// Stores the contacts and tells every neighbor that this peer goes offline, within 1 s.
    /// Links that shut down at the same time would forward nothing.
    pub async fn announce_departure(&self) {
        self.tasks.lock().clear();
        let (entry, link_ids, mut addresses) = self.update_state(|state| {
            state.has_departed = true;
            state.update_own_record(|_| {});
            let members = state.view.iter_online();
            (
                state.own.to_entry(state.now),
                state.links.list_peers(),
                Vec::from_iter(members.map(|member| member.signed.record.address.clone())),
            )
        });
        for peer_id in link_ids {
            if self.network.is_recent_peer(&peer_id)
                && addresses.iter().all(|address| address.peer_id != peer_id)
            {
                addresses.push(create_connected_address(peer_id));
            }
        }
        let pushes = join_all(
            addresses
                .iter()
                .map(|address| maintenance::push_entries(self, address, vec![entry.clone()])),
        );
        let _ = timeout(
            SLOW_ROUND_TRIP,
            futures::future::join(pushes, persistence::write_contacts(self)),
        )
        .await;
    }
}
