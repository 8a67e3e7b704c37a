//! The peers of the catch-up benchmark, and the week of churn that the returning peers miss.
//!
//! The replication parameter exceeds the number of peers, so each source covers the whole ring, which
//! stands for one slice of a large network. Bystanders stand for the rest of that network. Their disk
//! quota is the minimum, so they hold almost nothing, but the public ones can forward.

use std::collections::BTreeSet;
use std::path::Path;

use futures::future::try_join_all;
use lumen::cluster::{ClusterSpec, PeerProcess, PeerSpec, start_peers};
use lumen_core::ChunkState;
use rustix::thread::{CpuSet, sched_getaffinity};
use tokio::time::sleep;

use super::Arguments;
use super::fixture::{SETTLING_TIME, TIMEOUT, copy_files, get_state_template, is_store_file};
use crate::network::{Host, HostKind, Network};

pub const MAX_HOST_COUNT: usize = 256;
/// One in this many of the peers that a returning peer remembers is still online.
const SURVIVOR_PERIOD: usize = 5;
/// The first four return together. The common kinds have more peers, which take turns.
pub const RETURNING_KINDS: [HostKind; 8] = [
    HostKind::Public,
    HostKind::PortRestricted,
    HostKind::Symmetric,
    HostKind::NoUdp,
    HostKind::Public,
    HostKind::PortRestricted,
    HostKind::PortRestricted,
    HostKind::PortRestricted,
];
const CONCURRENT_JOIN_COUNT: usize = 8;

/// A peer process and its host, which it lacks on loopback.
pub struct Member {
    pub process: PeerProcess,
    pub host: Option<Host>,
}

pub struct Population {
    /// One more than are online at any time.
    pub sources: Vec<Member>,
    /// Stopped, in the order of [`RETURNING_KINDS`].
    pub returning_peers: Vec<Member>,
    pub bystanders: Vec<Member>,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Source,
    Bystander,
    Returning,
}

impl Population {
    /// Forms a network, stops the returning peers, replaces four in five of the others, and gives the
    /// rest new addresses if they are behind NAT. The contact in the ticket is gone. One remembered
    /// bystander is always public, as a real peer also remembers public peers beyond its neighbors.
    ///
    /// Every peer but the bystanders starts with a copy of the store in `corpus_directory`.
    pub async fn build(
        arguments: &Arguments,
        network: Option<&Network>,
        directory: &Path,
        corpus_directory: &Path,
    ) -> anyhow::Result<Self> {
        let source_count = usize::from(arguments.source_count) + 1;
        let bystander_count = usize::from(arguments.bystander_count);
        let mut builder = Builder::new(arguments, network, directory, corpus_directory)?;
        let founder = (builder.start_members([(Role::Source, HostKind::Public)])).await?;
        builder.ticket = Some(founder[0].process.client().create_ticket().await?);
        let mut sources = builder
            .start_mixed_members(Role::Source, source_count - 1)
            .await?;
        sources.extend(founder);
        let mut bystanders = (builder.start_members([(Role::Bystander, HostKind::Public)])).await?;
        bystanders.extend(
            builder
                .start_mixed_members(Role::Bystander, bystander_count - 1)
                .await?,
        );
        let roles = RETURNING_KINDS.map(|kind| (Role::Returning, kind));
        let mut returning_peers = builder.start_members(roles).await?;
        wait_for_neighbors(sources.iter().chain(&bystanders).chain(&returning_peers)).await?;
        // The copy is what SIGKILL leaves. The clean exit keeps the others from suspecting a
        // partition, which they would have forgotten after a week.
        for member in &mut returning_peers {
            let process = &member.process;
            process.suspend()?;
            let template = get_state_template(process);
            copy_files(&process.spec.data_directory, &template, |name| {
                !is_store_file(name)
            })?;
            process.resume()?;
            member.remove_peer().await?;
        }

        builder.ticket = Some(bystanders[0].process.client().create_ticket().await?);
        for (role, members) in [
            (Role::Source, &mut sources),
            (Role::Bystander, &mut bystanders),
        ] {
            let mut departing = members.split_off(members.len().div_ceil(SURVIVOR_PERIOD));
            try_join_all(members.iter_mut().map(Member::change_nat_address)).await?;
            for departing in departing.chunks_mut(CONCURRENT_JOIN_COUNT) {
                members.extend(builder.start_mixed_members(role, departing.len()).await?);
                try_join_all(departing.iter_mut().map(Member::remove_peer)).await?;
            }
        }
        wait_for_neighbors(sources.iter().chain(&bystanders)).await?;
        print_members("sources", &sources).await?;
        print_members("bystanders", &bystanders).await?;
        Ok(Self {
            sources,
            returning_peers,
            bystanders,
        })
    }
}

impl Member {
    async fn change_nat_address(&mut self) -> anyhow::Result<()> {
        if let Some(host) = (self.host.as_ref()).filter(|host| host.kind != HostKind::Public) {
            self.process.terminate().await?;
            host.change_address()?;
            self.process.restart().await?;
        }
        self.process.wait_until_complete(TIMEOUT).await.map(drop)
    }

    async fn remove_peer(&mut self) -> anyhow::Result<()> {
        self.process.terminate().await?;
        Ok(std::fs::remove_dir_all(&self.process.spec.data_directory)?)
    }
}

async fn print_members(title: &str, members: &[Member]) -> anyhow::Result<()> {
    let hosts = members.iter().filter_map(|member| member.host.as_ref());
    let kinds = Vec::from_iter(hosts.map(|host| host.kind));
    let mut problem_codes = BTreeSet::new();
    for Member { process, .. } in members {
        let problems = process.client().get_status().await?.problems;
        problem_codes.extend(problems.into_iter().map(|problem| problem.code));
    }
    eprintln!("{title}: {kinds:?}, with the problems {problem_codes:?}");
    Ok(())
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
    corpus_directory: &'a Path,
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
        corpus_directory: &'a Path,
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
                replication: 2 * online_count + RETURNING_KINDS.len() as u8,
                ..ClusterSpec::new(&arguments.binary, directory)
            },
            corpus_directory,
            ticket: None,
            next_host_index: 0,
            kind_index: arguments.corpus.seed as usize % 1000,
            returning_cores,
            other_cores,
        })
    }

    /// Starts `count` peers with the kinds of a home network.
    async fn start_mixed_members(
        &mut self,
        role: Role,
        count: usize,
    ) -> anyhow::Result<Vec<Member>> {
        let kinds = (self.kind_index..self.kind_index + count).map(HostKind::from_index);
        self.kind_index += count;
        self.start_members(kinds.map(|kind| (role, kind))).await
    }

    /// Starts a peer for each of `roles`, and waits until each is complete.
    async fn start_members(
        &mut self,
        roles: impl IntoIterator<Item = (Role, HostKind)>,
    ) -> anyhow::Result<Vec<Member>> {
        let mut members = Vec::new();
        for roles in Vec::from_iter(roles).chunks(CONCURRENT_JOIN_COUNT) {
            let hosts = roles
                .iter()
                .map(|(role, kind)| self.create_host(*role, *kind));
            let (specs, hosts): (_, Vec<_>) = hosts.collect::<anyhow::Result<_>>()?;
            for (process, host) in start_peers(specs).await?.into_iter().zip(hosts) {
                process.wait_until_complete(TIMEOUT).await?;
                members.push(Member { process, host });
            }
        }
        Ok(members)
    }

    fn create_host(
        &mut self,
        role: Role,
        kind: HostKind,
    ) -> anyhow::Result<(PeerSpec, Option<Host>)> {
        let index = self.next_host_index;
        self.next_host_index += 1;
        // Three peers in seven have no offset, so network time stays near the writer's clock.
        let clock_offset_ms = match role {
            Role::Returning => [240_000, -240_000][index % 2],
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
        if role != Role::Bystander {
            copy_files(self.corpus_directory, &spec.data_directory, is_store_file)?;
        }
        let cores = match role {
            Role::Returning => &self.returning_cores,
            _ => &self.other_cores,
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
