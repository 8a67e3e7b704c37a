//! The peers of the catch-up benchmark, and the week of churn that the returning peers miss.
//!
//! The replication parameter exceeds the number of peers, so each source covers the whole ring, which
//! stands for one slice of a large network. Bystanders stand for the rest of that network. Their disk
//! quota is the minimum, so they hold almost nothing, but the public ones can forward.

use std::collections::BTreeSet;
use std::path::Path;

use clap::ValueEnum;
use futures::future::try_join_all;
use lumen::cluster::{ClusterSpec, PeerProcess, PeerSpec, start_peers};
use lumen_core::ChunkState;
use rustix::thread::{CpuSet, sched_getaffinity};
use tokio::time::sleep;

use super::Arguments;
use super::fixture::{
    SETTLING_TIME, TIMEOUT, copy_running_peer, get_state_template, is_store_file,
};
use crate::network::{Host, HostKind, Network};

pub const MAX_HOST_COUNT: usize = 256;
/// One in this many of the peers that a returning peer remembers is still online.
const SURVIVOR_PERIOD: usize = 5;
const CONCURRENT_JOIN_COUNT: usize = 8;

/// A peer process and its host, which it lacks on loopback.
pub struct Member {
    pub process: PeerProcess,
    pub host: Option<Host>,
}

pub struct Population<'a> {
    /// One more than are online at any time.
    pub sources: Vec<Member>,
    /// Stopped, one for each [`HostKind`], in its order.
    pub returning_peers: Vec<Member>,
    pub bystanders: Bystanders<'a>,
}

/// They are stopped while the corpus is loaded, which would fill their disks.
pub struct Bystanders<'a> {
    /// The first founded the network, and is the contact in the returning peers' ticket.
    survivors: Vec<Member>,
    builder: Builder<'a>,
}

#[derive(Clone, Copy)]
enum Role {
    Source,
    Bystander,
    Returning(HostKind),
}

impl<'a> Population<'a> {
    /// Forms a network, stops the returning peers, and replaces four in five of the others. The
    /// founder stays, as the only remembered peer that is certain to be public: a real peer also
    /// remembers public peers beyond its neighbors.
    pub async fn build(
        arguments: &'a Arguments,
        network: Option<&'a Network>,
        directory: &Path,
    ) -> anyhow::Result<Self> {
        let source_count = usize::from(arguments.source_count) + 1;
        let bystander_count = usize::from(arguments.bystander_count);
        let mut builder = Builder::new(arguments, network, directory)?;
        let mut survivors = builder.start_members([Role::Bystander]).await?;
        builder.ticket = Some(survivors[0].process.client().create_ticket().await?);
        let mut sources = builder
            .start_members(vec![Role::Source; source_count])
            .await?;
        let roles = vec![Role::Bystander; bystander_count - 1];
        survivors.extend(builder.start_members(roles).await?);
        let roles = HostKind::value_variants()
            .iter()
            .copied()
            .map(Role::Returning);
        let mut returning_peers = builder.start_members(roles).await?;
        wait_for_neighbors(sources.iter().chain(&survivors).chain(&returning_peers)).await?;
        // The copy is what SIGKILL leaves. The clean exit keeps the others from suspecting a
        // partition, which they would have forgotten after a week.
        for Member { process, .. } in &mut returning_peers {
            copy_running_peer(process, &get_state_template(process), |name| {
                !is_store_file(name)
            })?;
            process.terminate().await?;
        }

        let mut departing = sources.split_off(source_count.div_ceil(SURVIVOR_PERIOD));
        departing.extend(survivors.split_off(bystander_count.div_ceil(SURVIVOR_PERIOD)));
        for source in &mut sources {
            source.process.terminate().await?;
            source.restart_at_new_address().await?;
        }
        // The sources need a public peer while the bystanders are stopped.
        let new_count = source_count - sources.len();
        while !(builder.kind_index..builder.kind_index + new_count)
            .any(|index| HostKind::from_index(index) == HostKind::Public)
        {
            builder.kind_index += 1;
        }
        sources.extend(builder.start_members(vec![Role::Source; new_count]).await?);
        for member in departing.iter_mut().chain(survivors.iter_mut().rev()) {
            member.process.terminate().await?;
        }
        wait_for_neighbors(sources.iter()).await?;
        Ok(Self {
            sources,
            returning_peers,
            bystanders: Bystanders { survivors, builder },
        })
    }
}

impl Bystanders<'_> {
    /// Restarts the survivors, and adds new peers in place of the others.
    pub async fn start_members(mut self, sources: &[Member]) -> anyhow::Result<Vec<Member>> {
        let mut members = self.survivors;
        try_join_all(members.iter_mut().map(Member::restart_at_new_address)).await?;
        let new_count = usize::from(self.builder.arguments.bystander_count) - members.len();
        members.extend(
            self.builder
                .start_members(vec![Role::Bystander; new_count])
                .await?,
        );
        wait_for_neighbors(sources.iter().chain(&members)).await?;
        for (role, members) in [("sources", sources), ("bystanders", &members)] {
            let hosts = members.iter().filter_map(|member| member.host.as_ref());
            let kinds = Vec::from_iter(hosts.map(|host| host.kind));
            let mut problem_codes = BTreeSet::new();
            for Member { process, .. } in members {
                let problems = process.client().get_status().await?.problems;
                problem_codes.extend(problems.into_iter().map(|problem| problem.code));
            }
            eprintln!("{role}: {kinds:?}, with the problems {problem_codes:?}");
        }
        Ok(members)
    }
}

impl Member {
    /// Only a host behind NAT gets a new address.
    async fn restart_at_new_address(&mut self) -> anyhow::Result<()> {
        self.host
            .as_ref()
            .map_or(Ok(()), Host::change_nat_address)?;
        self.process.restart().await?;
        self.process.wait_until_complete(TIMEOUT).await.map(drop)
    }
}

/// Waits until each of `members` is complete, has the others as its neighbors, and has stored them.
async fn wait_for_neighbors(members: impl Iterator<Item = &Member> + Clone) -> anyhow::Result<()> {
    let neighbor_count = members.clone().count() - 1;
    for Member { process, .. } in members {
        let ready = process.wait_for_status(TIMEOUT, |status| {
            status.state == ChunkState::Complete && status.neighbor_count >= neighbor_count
        });
        ready.await?;
    }
    sleep(SETTLING_TIME).await;
    Ok(())
}

struct Builder<'a> {
    arguments: &'a Arguments,
    network: Option<&'a Network>,
    spec: ClusterSpec,
    ticket: Option<String>,
    next_host_index: usize,
    /// Selects the kind of the next host. The seed varies the kinds of the sources.
    kind_index: usize,
    returning_cores: Vec<usize>,
    /// The other peers stand for other machines, so they avoid the returning peer's cores.
    other_cores: Vec<usize>,
}

impl<'a> Builder<'a> {
    fn new(
        arguments: &'a Arguments,
        network: Option<&'a Network>,
        directory: &Path,
    ) -> anyhow::Result<Self> {
        let returning_cores =
            Vec::from_iter(arguments.first_core..arguments.first_core + arguments.core_count);
        let allowed_cores = sched_getaffinity(None)?;
        let mut other_cores = Vec::from_iter(0..CpuSet::MAX_CPU);
        other_cores.retain(|core| allowed_cores.is_set(*core) && !returning_cores.contains(core));
        let online_count = arguments.source_count + 1 + arguments.bystander_count;
        Ok(Self {
            arguments,
            network,
            spec: ClusterSpec {
                replication: 2 * online_count + HostKind::value_variants().len() as u8,
                ..ClusterSpec::new(&arguments.binary, directory)
            },
            ticket: None,
            next_host_index: 0,
            kind_index: arguments.corpus.seed as usize % 1000,
            returning_cores,
            other_cores,
        })
    }

    /// Starts a peer for each of `roles`, and waits until each is complete.
    async fn start_members(
        &mut self,
        roles: impl IntoIterator<Item = Role>,
    ) -> anyhow::Result<Vec<Member>> {
        let mut members = Vec::new();
        for roles in Vec::from_iter(roles).chunks(CONCURRENT_JOIN_COUNT) {
            let hosts = roles.iter().map(|role| self.create_host(*role));
            let (specs, hosts): (_, Vec<_>) = hosts.collect::<anyhow::Result<_>>()?;
            for (process, host) in start_peers(specs).await?.into_iter().zip(hosts) {
                process.wait_until_complete(TIMEOUT).await?;
                members.push(Member { process, host });
            }
        }
        Ok(members)
    }

    fn create_host(&mut self, role: Role) -> anyhow::Result<(PeerSpec, Option<Host>)> {
        let index = self.next_host_index;
        self.next_host_index += 1;
        let (mut kind, mut cores) = (HostKind::Public, &self.other_cores);
        // The founder is public.
        if let Role::Returning(returning_kind) = role {
            (kind, cores) = (returning_kind, &self.returning_cores);
        } else if index > 0 {
            kind = HostKind::from_index(self.kind_index);
            self.kind_index += 1;
        }
        // Three peers in seven have no offset, so network time stays near the writer's clock.
        let clock_offset_ms = match role {
            Role::Returning(_) => [240_000, -240_000][index % 2],
            _ => [0, 0, 0, 240_000, -240_000, 120_000, -120_000][index % 7],
        };
        let disk_quota = match role {
            Role::Bystander => "1MB",
            _ => "1TB",
        };
        let mut spec = PeerSpec {
            ticket: self.ticket.clone(),
            new_network_replication: Some(self.spec.replication),
            extra_arguments: vec![
                format!("--clock-offset-ms={clock_offset_ms}"),
                format!("--disk-quota={disk_quota}"),
            ],
            ..self.spec.build_peer_spec(index)
        };
        if !cores.is_empty() {
            let list = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
            spec.command_prefix = ["taskset", "--cpu-list", &list].map(Into::into).into();
        }
        let Some(network) = self.network else {
            return Ok((spec, None));
        };
        let host = network.add_host(index, self.arguments.network.resolve_kind(kind), 0)?;
        host.configure_peer(&mut spec);
        if index == 0 {
            spec.extra_arguments.extend(network.list_relay_options());
        }
        Ok((spec, Some(host)))
    }
}
