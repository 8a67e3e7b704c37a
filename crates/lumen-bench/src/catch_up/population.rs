//! The peers of the catch-up benchmark, and the week of churn that the returning peers miss.
//!
//! The replication parameter exceeds the number of peers, so each source covers the whole ring, which
//! stands for one slice of a large network. Bystanders stand for the rest of that network. Their disk
//! quota is the minimum, so they hold almost nothing, but the public ones can forward. The ticket of a few
//! survivors has the lowest replication parameter, so they know only their part of the ring.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use futures::future::try_join_all;
use lumen::cluster::{ClusterSpec, PeerProcess, PeerSpec, start_peers};
use lumen::workload::WEEK;
use lumen_core::{Address, AddressRange, ChunkState, RING_LENGTH, SecretKey};
use lumen_net::Ticket;
use lumen_peer::NetworkChoice;
use lumen_store::{OsFileSystem, StateFiles};
use rustix::thread::{CpuSet, sched_getaffinity};
use tokio::time::sleep;

use super::CatchUpArguments;
use super::files::{copy_files, is_store_file, replace_store};
use super::fixture::{SETTLING_TIME, TIMEOUT, get_state_template};
use crate::network::{Host, HostKind, ShapedNetwork};

pub const MAX_HOST_COUNT: usize = 256;
/// One in this many of the peers that a returning peer remembers is still online.
const SURVIVOR_PERIOD: usize = 5;
/// A real peer also remembers many public peers beyond its neighbors.
const PUBLIC_SURVIVOR_COUNT: usize = 3;
/// The first returning peers, which return together in a mass return.
const ALL_KINDS: [HostKind; 4] = [
    HostKind::Public,
    HostKind::PortRestricted,
    HostKind::Symmetric,
    HostKind::NoUdp,
];
/// The returning peers take turns, because each has to stay offline until its NAT mappings expire.
const RETURNING_PEER_COUNT: usize = 14;
const CONCURRENT_JOIN_COUNT: usize = 16;
/// Positions are chosen within one of this many equal segments of the ring.
const SEGMENT_COUNT: u64 = 32;
/// Those of the public returning peers and of the others. A stopped public one remains a route of the
/// survivors, which must not be the nearest route in every run.
const RETURNING_SEGMENT_INDEXES: [u64; 2] = [30, 1];
const CLOCK_OPTION: &str = "--clock-offset-ms=";

/// A peer process and its host, which it lacks on loopback.
pub struct PopulationMember {
    pub process: PeerProcess,
    pub host: Option<Host>,
    /// In a home network.
    pub kind: HostKind,
}

/// The directories with the stores that the peers start from.
pub struct Templates {
    /// The records that had arrived when the returning peers went offline.
    pub week_old_store: PathBuf,
    pub current_store: PathBuf,
}

pub struct Population {
    /// One more than are online at any time.
    pub sources: Vec<PopulationMember>,
    /// Stopped. The first have [`ALL_KINDS`].
    pub returning_peers: Vec<PopulationMember>,
    pub bystanders: Vec<PopulationMember>,
}

#[derive(Clone, Copy, PartialEq)]
enum MemberRole {
    Source,
    Bystander,
    /// A bystander that the returning peers remember, and that does not know their part of the ring.
    Survivor,
    /// A public bystander in this segment, which a survivor names in its referrals.
    Neighbor(u64),
    Returning,
}

impl Population {
    /// Forms a network whose clocks are a week behind, and stops the returning peers. Then it restarts
    /// the others with the current time and records, and with new addresses behind NAT, and replaces
    /// four in five of them.
    ///
    /// The contact in the ticket is gone, and so is every public source. The remembered peers that
    /// answer directly are thus the public survivors, which have to refer the returning peer.
    pub async fn build(
        arguments: &CatchUpArguments,
        network: Option<&ShapedNetwork>,
        directory: &Path,
        templates: &Templates,
    ) -> anyhow::Result<Self> {
        let source_count = usize::from(arguments.source_count) + 1;
        let bystander_count = usize::from(arguments.bystander_count);
        let [surviving_source_count, survivor_count] =
            [source_count, bystander_count].map(|count| count.div_ceil(SURVIVOR_PERIOD));
        let mut builder = Builder::new(arguments, network, directory, &templates.week_old_store)?;
        let founder = (builder.start_members([(MemberRole::Source, HostKind::Public)])).await?;
        builder.ticket = Some(founder[0].process.client().create_ticket().await?.parse()?);
        let mut roles = builder.draw_roles(MemberRole::Source, source_count - 1);
        for (_, kind) in &mut roles[..surviving_source_count] {
            if *kind == HostKind::Public {
                *kind = HostKind::PortRestricted;
            }
        }
        let mut sources = builder.start_members(roles).await?;
        sources.extend(founder);
        let mut roles = builder.draw_roles(MemberRole::Survivor, survivor_count);
        for (_, kind) in roles.iter_mut().take(PUBLIC_SURVIVOR_COUNT) {
            *kind = HostKind::Public;
        }
        roles.extend(builder.draw_roles(MemberRole::Bystander, bystander_count - survivor_count));
        let mut bystanders = builder.start_members(roles).await?;
        let further_kinds = (1..).map(|index| match &arguments.kinds[..] {
            [] => HostKind::from_index(index),
            kinds => kinds[index % kinds.len()],
        });
        let kinds = (ALL_KINDS.into_iter().chain(further_kinds)).take(RETURNING_PEER_COUNT);
        let roles = kinds.map(|kind| (MemberRole::Returning, kind));
        let mut returning_peers = builder.start_members(roles).await?;
        wait_for_neighbors(sources.iter().chain(&returning_peers), &bystanders).await?;
        eprintln!("the network of a week ago is ready");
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
        }
        for member in &mut returning_peers {
            member.remove_peer().await?;
            member.advance_clock();
        }
        wait_for_neighbors(sources.iter(), &bystanders).await?;

        (builder.is_week_ago, builder.store_template) = (false, &templates.current_store);
        for member in sources.iter_mut().chain(&mut bystanders) {
            member.process.kill();
            member.advance_clock();
            if let Some(host) = (member.host.as_ref()).filter(|it| it.kind != HostKind::Public) {
                host.change_address()?;
            }
        }
        for PopulationMember { process, .. } in &sources {
            replace_store(&templates.current_store, &process.spec.data_directory)?;
        }
        let members = sources.iter_mut().chain(&mut bystanders);
        try_join_all(members.map(|member| member.process.restart())).await?;
        for PopulationMember { process, .. } in &sources {
            process.wait_until_complete(TIMEOUT).await?;
        }
        eprintln!("a week has passed");
        builder.ticket = Some(
            bystanders[0]
                .process
                .client()
                .create_ticket()
                .await?
                .parse()?,
        );
        // Each source is a voter of most ranges, and has to hand its votes over before the next one stops.
        for (role, members, surviving_count, concurrent_count) in [
            (MemberRole::Source, &mut sources, surviving_source_count, 1),
            (MemberRole::Bystander, &mut bystanders, survivor_count, 8),
        ] {
            let mut departing = members.split_off(surviving_count);
            let mut roles = builder.draw_roles(role, departing.len());
            let bystander_roles = roles.iter_mut().filter(|it| it.0 == MemberRole::Bystander);
            for (role, segment_index) in bystander_roles.zip(RETURNING_SEGMENT_INDEXES) {
                *role = (MemberRole::Neighbor(segment_index), HostKind::Public);
            }
            members.extend(builder.start_members(roles).await?);
            for departing in departing.chunks_mut(concurrent_count) {
                try_join_all(departing.iter_mut().map(PopulationMember::remove_peer)).await?;
            }
        }
        // A week's departures took a minute, so nearly all routes of the survivors are outdated.
        for PopulationMember { process, .. } in bystanders.iter_mut().take(PUBLIC_SURVIVOR_COUNT) {
            process.terminate().await?;
            process.restart().await?;
        }
        wait_for_neighbors(sources.iter(), &bystanders).await?;
        print_members("sources", &sources).await?;
        print_members("bystanders", &bystanders).await?;
        Ok(Self {
            sources,
            returning_peers,
            bystanders,
        })
    }
}

impl PopulationMember {
    /// Adds a week to the clock of the next start.
    fn advance_clock(&mut self) {
        for argument in &mut self.process.spec.extra_arguments {
            if let Some(offset_ms) = argument.strip_prefix(CLOCK_OPTION) {
                let offset_ms: i64 = offset_ms.parse().expect("`create_host` wrote an integer");
                *argument = format!("{CLOCK_OPTION}{}", offset_ms + WEEK.as_millis() as i64);
            }
        }
    }

    /// Stops the peer with SIGTERM, and deletes its data directory.
    pub async fn remove_peer(&mut self) -> anyhow::Result<()> {
        self.process.terminate().await?;
        Ok(std::fs::remove_dir_all(&self.process.spec.data_directory)?)
    }
}

async fn print_members(title: &str, members: &[PopulationMember]) -> anyhow::Result<()> {
    let hosts = members.iter().filter_map(|member| member.host.as_ref());
    let kinds = Vec::from_iter(hosts.map(|host| host.kind));
    let (mut problem_codes, mut neighbor_counts) = (BTreeSet::new(), Vec::new());
    for PopulationMember { process, .. } in members {
        let status = process.client().get_status().await?;
        neighbor_counts.push(status.neighbor_count);
        problem_codes.extend(status.problems.into_iter().map(|problem| problem.code));
    }
    eprintln!(
        "{title}: {kinds:?}, with {neighbor_counts:?} neighbors and the problems {problem_codes:?}"
    );
    Ok(())
}

/// Waits until each of `members` is complete, has the others and `bystanders` as its neighbors, and
/// has stored them.
async fn wait_for_neighbors(
    members: impl Iterator<Item = &PopulationMember> + Clone,
    bystanders: &[PopulationMember],
) -> anyhow::Result<()> {
    let neighbor_count = members.clone().count() + bystanders.len() - 1;
    for PopulationMember { process, .. } in members {
        let ready = process.wait_for_status(TIMEOUT, |status| {
            status.state == ChunkState::Complete && status.neighbor_count >= neighbor_count
        });
        ready.await?;
    }
    sleep(SETTLING_TIME).await;
    Ok(())
}

/// Gives a new peer a position in the segment `segment_index` of the ring.
fn write_peer_key(data_directory: &Path, segment_index: u64) -> anyhow::Result<()> {
    let length = RING_LENGTH / SEGMENT_COUNT;
    let range = AddressRange::new((segment_index * length) as Address, length);
    let seed = std::iter::repeat_with(rand::random::<[u8; 32]>)
        .find(|seed| range.contains(SecretKey::from_bytes(*seed).peer_id().position()));
    let files = StateFiles::new(OsFileSystem::open(data_directory)?);
    Ok(files.write_value("peer-key", 1, &seed.expect("the iterator is endless"))?)
}

struct Builder<'a> {
    arguments: &'a CatchUpArguments,
    network: Option<&'a ShapedNetwork>,
    spec: ClusterSpec,
    store_template: &'a Path,
    is_week_ago: bool,
    ticket: Option<Ticket>,
    next_host_index: usize,
    /// Selects the kind of the next host. The seed varies the kinds of the sources.
    kind_index: usize,
    returning_cores: Vec<usize>,
    /// The other peers stand for other machines, so they avoid the returning peer's cores.
    other_cores: Vec<usize>,
}

impl<'a> Builder<'a> {
    fn new(
        arguments: &'a CatchUpArguments,
        network: Option<&'a ShapedNetwork>,
        directory: &Path,
        store_template: &'a Path,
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
                replication: online_count
                    .saturating_mul(2)
                    .saturating_add(RETURNING_PEER_COUNT as u8),
                ..ClusterSpec::new(&arguments.binary, directory)
            },
            store_template,
            is_week_ago: true,
            ticket: None,
            next_host_index: 0,
            kind_index: arguments.corpus.seed as usize % 1000,
            returning_cores,
            other_cores,
        })
    }

    /// Returns `count` peers with the kinds of a home network.
    fn draw_roles(&mut self, role: MemberRole, count: usize) -> Vec<(MemberRole, HostKind)> {
        let kinds = (self.kind_index..self.kind_index + count).map(HostKind::from_index);
        self.kind_index += count;
        kinds.map(|kind| (role, kind)).collect()
    }

    /// Starts a peer for each of `roles`, and waits until each is complete.
    async fn start_members(
        &mut self,
        roles: impl IntoIterator<Item = (MemberRole, HostKind)>,
    ) -> anyhow::Result<Vec<PopulationMember>> {
        let mut members = Vec::new();
        for roles in Vec::from_iter(roles).chunks(CONCURRENT_JOIN_COUNT) {
            let hosts = roles
                .iter()
                .map(|(role, kind)| self.create_host(*role, *kind));
            let (specs, hosts): (_, Vec<_>) = hosts.collect::<anyhow::Result<_>>()?;
            let processes = start_peers(specs).await?.into_iter();
            for ((process, host), &(_, kind)) in processes.zip(hosts).zip(roles) {
                process.wait_until_complete(TIMEOUT).await?;
                members.push(PopulationMember {
                    process,
                    host,
                    kind,
                });
            }
        }
        Ok(members)
    }

    fn create_host(
        &mut self,
        role: MemberRole,
        kind: HostKind,
    ) -> anyhow::Result<(PeerSpec, Option<Host>)> {
        let index = self.next_host_index;
        self.next_host_index += 1;
        // Three peers in seven have no offset, so network time stays near the writer's clock.
        let clock_offset_ms = match role {
            MemberRole::Returning => [240_000, -240_000][index % 2],
            _ => [0, 0, 0, 240_000, -240_000, 120_000, -120_000][index % 7],
        };
        let clock_offset_ms =
            clock_offset_ms - WEEK.as_millis() as i64 * i64::from(self.is_week_ago);
        let is_holder = matches!(role, MemberRole::Source | MemberRole::Returning);
        let disk_quota = if is_holder { "1TB" } else { "1MB" };
        let replication = match role {
            MemberRole::Survivor => NetworkChoice::MIN_REPLICATION,
            _ => self.spec.replication,
        };
        let ticket = self.ticket.clone().map(|ticket| Ticket {
            replication,
            ..ticket
        });
        let mut spec = PeerSpec {
            ticket: ticket.as_ref().map(Ticket::to_string),
            new_network_replication: Some(replication),
            extra_arguments: vec![
                format!("{CLOCK_OPTION}{clock_offset_ms}"),
                format!("--disk-quota={disk_quota}"),
            ],
            ..self.spec.build_peer_spec(index)
        };
        // A peer refuses records without their network's ID, which the founder creates at its first
        // start. The founder therefore starts empty, and receives the records from the other sources.
        if is_holder && index > 0 {
            replace_store(self.store_template, &spec.data_directory)?;
            let founder_directory = self.spec.build_peer_spec(0).data_directory;
            copy_files(&founder_directory, &spec.data_directory, |name| {
                name == "network-id.state"
            })?;
        }
        // The others alternate between the two arcs that separate the survivors from the returning
        // peers, so that a survivor's view ends before it reaches them.
        let offset = index as u64 / 2 * 4 % 15;
        let segment_index = match role {
            MemberRole::Returning => {
                RETURNING_SEGMENT_INDEXES[usize::from(kind != HostKind::Public)]
            }
            MemberRole::Neighbor(segment_index) => segment_index,
            MemberRole::Source | MemberRole::Bystander => [1 + offset, 31 - offset][index % 2],
            MemberRole::Survivor => 16,
        };
        write_peer_key(&spec.data_directory, segment_index)?;
        let cores = match role {
            MemberRole::Returning => &self.returning_cores,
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
