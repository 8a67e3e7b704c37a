//! The options of `lumen run`. A flag overrides its variable, which overrides `config.toml`.

use std::cmp::Ordering;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::builder::BoolishValueParser;
use clap::parser::ValueSource;
use lumen_peer::{NetworkChoice, PeerConfig};
use serde::Deserialize;

use super::limits::{Limits, RateLimit};
use crate::platform::hide_arguments;
use crate::runtime::{derive_machine_id, get_core_count};

const CONFIG_FILE: &str = "config.toml";

#[derive(Default, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(in crate::commands) struct Arguments {
    /// Found a new network, unless the data directory already belongs to one. If this peer reaches no
    /// other member of that one, form a ring with the new peers
    #[arg(long, env = "LUMEN_NEW_NETWORK", value_parser = BoolishValueParser::new())]
    #[serde(alias = "new-network")]
    new_network: bool,
    /// Whether a flag or a variable has set `new_network`, to either value.
    #[arg(skip)]
    #[serde(skip)]
    is_new_network_explicit: bool,
    /// The target number of machines that cover each address of a new network [default: 12]
    #[arg(long, env = "LUMEN_REPLICATION", value_name = "N", requires = "new_network",
        value_parser = clap::value_parser!(u8).range(i64::from(NetworkChoice::MIN_REPLICATION)..))]
    replication: Option<u8>,
    /// Join the network of this ticket, or add its contacts; may be repeated
    #[arg(
        long,
        env = "LUMEN_JOIN",
        hide_env_values = true,
        value_name = "TICKET",
        value_delimiter = ','
    )]
    join: Vec<String>,
    /// Take part again after `lumen leave`
    #[arg(long)]
    #[serde(skip)]
    pub rejoin: bool,
    /// The UDP and TCP address for other peers [default: that of the previous run, at first 0.0.0.0:0]
    #[arg(long, env = "LUMEN_LISTEN", value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// The IP address of a router that forwards the listen port to this machine, for the first ticket
    #[arg(long, env = "LUMEN_PUBLIC_IP", value_name = "IP")]
    #[serde(alias = "public-ip")]
    pub public_ip: Option<IpAddr>,
    /// The address of the HTTP API; port 0 picks a free port [default: 127.0.0.1:0]
    #[arg(long, env = "LUMEN_API", value_name = "IP:PORT")]
    pub api: Option<SocketAddr>,
    /// Peers with equal machine IDs count as one replica [default: derived from the OS machine ID]
    #[arg(long, env = "LUMEN_MACHINE_ID", value_name = "TEXT")]
    #[serde(alias = "machine-id")]
    machine_id: Option<String>,
    /// The limit on the size of the data directory [default: that of the previous run, at first 10GB]
    #[arg(long, env = "LUMEN_DISK_QUOTA", value_name = "SIZE")]
    #[serde(alias = "disk-quota")]
    disk_quota: Option<ByteSize>,
    /// The limit on bytes sent per second, as in 2.5MB, or `none` [default: that of the previous run, at first none]
    #[arg(long, env = "LUMEN_UPLOAD_LIMIT", value_name = "RATE")]
    #[serde(alias = "upload-limit")]
    upload_limit: Option<RateLimit>,
    /// The limit on bytes received per second, or `none` [default: that of the previous run, at first none]
    #[arg(long, env = "LUMEN_DOWNLOAD_LIMIT", value_name = "RATE")]
    #[serde(alias = "download-limit")]
    download_limit: Option<RateLimit>,
    /// Size the thread pools for at most this many cores [default: all]
    #[arg(long, env = "LUMEN_CORES", value_name = "N")]
    cores: Option<NonZeroUsize>,
    /// A relay for connections through NAT; may be repeated
    #[arg(
        long,
        env = "LUMEN_RELAY",
        hide_env_values = true,
        value_name = "URL",
        value_delimiter = ','
    )]
    pub relay: Vec<String>,
    /// Milliseconds added to the system clock [default: 0]
    #[arg(
        long,
        env = "LUMEN_CLOCK_OFFSET_MS",
        value_name = "N",
        allow_negative_numbers = true
    )]
    #[serde(alias = "clock-offset-ms")]
    pub clock_offset_ms: Option<i64>,
    /// For tests: send a write only to the holders that must acknowledge it
    #[arg(long, hide = true)]
    #[serde(skip)]
    disable_push: bool,
    /// For supervising processes: exit at the end of stdin
    #[arg(long, hide = true)]
    #[serde(skip)]
    pub exit_on_stdin_close: bool,
}

impl Arguments {
    /// Lets `--new-network` or `--join` override the other's variable. Fails if both are flags, or both
    /// are variables.
    pub fn resolve_network_choice(
        &mut self,
        matches: &clap::ArgMatches,
    ) -> Result<(), clap::Error> {
        let new_network_source = matches.value_source("new_network");
        self.is_new_network_explicit = new_network_source > Some(ValueSource::DefaultValue);
        if self.new_network && !self.join.is_empty() {
            match new_network_source.cmp(&matches.value_source("join")) {
                Ordering::Greater => self.join.clear(),
                Ordering::Less => self.new_network = false,
                Ordering::Equal => {
                    let message =
                        "the argument '--new-network' cannot be used with '--join <TICKET>'\n";
                    return Err(clap::Error::raw(
                        clap::error::ErrorKind::ArgumentConflict,
                        message,
                    ));
                }
            }
        }
        Ok(())
    }

    /// Replaces this process by one that has its tickets and relay URLs in variables, if any is an
    /// argument. Other users can read the arguments of a process, but not its environment.
    pub fn move_secrets_to_environment(&self) -> anyhow::Result<()> {
        let secrets = [
            ("--join", "LUMEN_JOIN", &self.join),
            ("--relay", "LUMEN_RELAY", &self.relay),
        ];
        let mut command = Command::new(std::env::current_exe()?);
        let mut arguments = std::env::args_os().skip(1);
        while let Some(argument) = arguments.next() {
            let text = argument.to_string_lossy();
            match secrets
                .iter()
                .find(|(option, ..)| text.split('=').next() == Some(option))
            {
                Some((option, variable, values)) => {
                    if text == *option {
                        arguments.next();
                    }
                    command.env(variable, values.join(","))
                }
                None => command.arg(argument),
            };
        }
        if command.get_envs().len() == 0 {
            return Ok(());
        }
        if self.is_new_network_explicit {
            command.env("LUMEN_NEW_NETWORK", self.new_network.to_string());
        }
        hide_arguments(&mut command)
            .context("cannot restart without --join and --relay in the arguments")
    }

    pub fn get_core_count(&self) -> usize {
        get_core_count().min(self.cores.map_or(usize::MAX, usize::from))
    }

    /// Takes the options that are still unset from `config.toml` in `directory`, if it exists.
    pub fn merge_config_file(self, directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(CONFIG_FILE);
        let text = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(self),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let file: Self =
            toml::from_str(&text).with_context(|| format!("invalid {}", path.display()))?;
        let (new_network, join) = if self.new_network || !self.join.is_empty() {
            (self.new_network, self.join)
        } else {
            (file.new_network && !self.is_new_network_explicit, file.join)
        };
        Ok(Self {
            new_network,
            is_new_network_explicit: self.is_new_network_explicit,
            join,
            replication: self.replication.or(file.replication),
            listen: self.listen.or(file.listen),
            public_ip: self.public_ip.or(file.public_ip),
            api: self.api.or(file.api),
            machine_id: self.machine_id.or(file.machine_id),
            disk_quota: self.disk_quota.or(file.disk_quota),
            upload_limit: self.upload_limit.or(file.upload_limit),
            download_limit: self.download_limit.or(file.download_limit),
            relay: if self.relay.is_empty() {
                file.relay
            } else {
                self.relay
            },
            cores: self.cores.or(file.cores),
            clock_offset_ms: self.clock_offset_ms.or(file.clock_offset_ms),
            rejoin: self.rejoin,
            disable_push: self.disable_push,
            exit_on_stdin_close: self.exit_on_stdin_close,
        })
    }

    pub(super) fn parse_limits(&self) -> anyhow::Result<Limits> {
        Limits::from_options(self.disk_quota, self.upload_limit, self.download_limit)
    }

    /// The settings other than the limits, which also depend on the data directory.
    pub fn build_peer_config(&self) -> anyhow::Result<PeerConfig> {
        let machine_id = self.machine_id.clone().map_or_else(derive_machine_id, Ok)?;
        let mut config = PeerConfig::new(self.parse_network_choice()?, &machine_id);
        config.is_push_enabled = !self.disable_push;
        Ok(config)
    }

    fn parse_network_choice(&self) -> anyhow::Result<NetworkChoice> {
        if self.new_network {
            ensure!(
                self.join.is_empty(),
                "{CONFIG_FILE} sets both new_network and join"
            );
            let replication = self
                .replication
                .unwrap_or(NetworkChoice::DEFAULT_REPLICATION);
            return Ok(NetworkChoice::New { replication });
        }
        if self.join.is_empty() {
            return Ok(NetworkChoice::Stored);
        }
        let tickets: Result<_, _> = self
            .join
            .iter()
            .map(|ticket| ticket.trim().parse())
            .collect();
        Ok(NetworkChoice::Join(
            tickets.context("invalid ticket in --join")?,
        ))
    }
}
