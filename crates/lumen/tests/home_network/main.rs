//! Real peer and relay processes behind NAT routers and under rate limits.
//!
//! The NAT tests need root, iproute2, util-linux and nftables, and print a notice without them.

#[cfg(target_os = "linux")]
mod namespace;
#[cfg(target_os = "linux")]
mod nat;
mod peers;
mod rate_limits;
mod relay_command;
#[cfg(target_os = "linux")]
mod setup_cost;
#[cfg(target_os = "linux")]
mod topology;
