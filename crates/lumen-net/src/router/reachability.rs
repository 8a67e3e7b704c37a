//! The measurement of the own public address, and of whether it receives unsolicited datagrams.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::links::is_local_address;
use super::packet::{RouterFrame, RouterToken, are_tokens_equal};
use super::{Link, RESPONSE_TIMEOUT, Route, Router, Transmit, Trust};
use crate::align_deadline;

/// The bound on the own addresses that are advertised.
const MAX_OWN_ADDRESSES: usize = 4;
/// After this long without a report of the own address, the sender of the next packet is asked.
const ADDRESS_REPORT_INTERVAL: Duration = Duration::from_secs(15);
/// One observer suffices for a new IP address once the current one has been contradicted for this
/// long, and no report has confirmed it. An introducer that no longer reaches it reports twice in that time.
const CONTRADICTION_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_OBSERVERS: usize = 4;
/// A check fails once this many of its requests were received and caused no dial-back. A public
/// peer needs twice as many.
const FAILED_REQUEST_COUNT: u32 = 3;
/// A check is abandoned after this many unconfirmed requests, whose intervals double.
const MAX_UNCONFIRMED_COUNT: u32 = 4;
/// The interval of checks doubles from this value, and is the maximum for a public peer.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// A dial-back is delegated to one of this many most recently active peers.
const MAX_DELEGATES: usize = 8;
/// Each dial-back opens a socket, so their rate is limited.
const DIAL_BACK_INTERVAL: Duration = Duration::from_millis(5);
const DIAL_BACK_BURST: Duration = Duration::from_secs(1);

/// Whether some peers that can reach `address` cannot reach `other`: a local address is limited to its
/// site, and many peers lack IPv6.
pub(super) fn has_wider_scope(address: SocketAddr, other: SocketAddr) -> bool {
    !is_local_address(address)
        && (is_local_address(other) || (address.is_ipv4() && other.is_ipv6()))
}

#[derive(Default)]
struct ReachabilityCheck {
    token: RouterToken,
    request_count: u32,
    /// How many requests the observers have confirmed with a pong.
    confirmed_count: u32,
    /// The observer of the latest request, until it confirms.
    pending_observer: Option<SocketAddr>,
    /// Whether an observer was asked to dial back by itself, which an address-restricted firewall admits.
    is_undelegated: bool,
}

#[derive(Default)]
pub(super) struct AddressMeasurement {
    pub local_addresses: Vec<SocketAddr>,
    /// The own address as other peers see it, in the widest scope.
    observed_address: Option<SocketAddr>,
    /// Whether `observed_address` is from the current network.
    is_current: bool,
    /// The latest observer in the scope of `observed_address`, and its report.
    latest_report: Option<(SocketAddr, SocketAddr)>,
    /// Whether observers at different IP addresses see `observed_address`, unlike behind a symmetric NAT.
    pub is_mapping_shared: Option<bool>,
    /// How many pings have passed the own NAT and another one since a direct reply was last in doubt.
    pub punched_hole_count: u8,
    /// Since when all such reports have had another IP address than `observed_address`.
    contradicted_since: Option<Instant>,
    /// The latest such observers, newest first.
    observers: VecDeque<(PeerId, SocketAddr)>,
    next_report_at: Option<Instant>,
    /// The requests for a report since the latest one. Their intervals double.
    report_request_count: u32,
    /// The result of the latest check.
    pub is_public: Option<bool>,
    pub has_configured_relay: bool,
    check: ReachabilityCheck,
    /// The token of the latest dial-back over UDP, until a check ends without one.
    udp_dial_back_token: Option<RouterToken>,
    check_interval: Duration,
    /// When the dial-backs for other peers are back within their rate.
    dial_backs_until: Option<Instant>,
    pub next_request_at: Option<Instant>,
}

impl AddressMeasurement {
    pub fn get_observed_address(&self) -> Option<SocketAddr> {
        self.observed_address
    }

    /// `first_address`, then the local ones.
    pub fn list_addresses(&self, first_address: Option<SocketAddr>) -> Vec<SocketAddr> {
        let others = (self.local_addresses.iter().copied())
            .filter(|address| Some(*address) != first_address);
        (first_address.into_iter().chain(others))
            .take(MAX_OWN_ADDRESSES)
            .collect()
    }

    /// Whether this endpoint has an address of the IP version of `address`.
    pub fn has_family(&self, address: SocketAddr) -> bool {
        address.ip().is_loopback()
            || (self.local_addresses.iter()).any(|local| local.is_ipv4() == address.is_ipv4())
    }

    /// Whether other peers observe an IPv6 address, and the only IPv4 address is that of loopback.
    pub fn is_ipv6_only(&self) -> bool {
        self.observed_address.is_some_and(|own| own.is_ipv6())
            && (self.local_addresses.iter()).all(|own| own.is_ipv6() || own.ip().is_loopback())
    }

    /// Whether the peer is known or likely to need introducers.
    pub fn is_behind_nat(&self) -> bool {
        match self.is_public {
            Some(is_public) => !is_public,
            None => {
                (self.observed_address).is_some_and(|address| self.needs_tcp_dial_back(address))
            }
        }
    }

    fn is_translated(&self, address: SocketAddr) -> bool {
        !self.local_addresses.contains(&address) && !address.ip().is_loopback()
    }

    /// An address of a greater scope is of use to more peers.
    fn get_scope(&self, address: SocketAddr) -> impl Ord + use<> {
        (
            !address.ip().is_loopback(),
            self.is_translated(address) || !is_local_address(address),
            address.is_ipv4(),
        )
    }

    pub fn handle_network_change(&mut self) {
        (self.is_current, self.next_report_at) = (false, None);
        (self.is_mapping_shared, self.punched_hole_count) = Default::default();
        self.observers.clear();
    }

    /// Whether `observer`'s `report` replaces the observed address. A symmetric NAT shows each
    /// observer another port, so in the same scope a change needs a second report.
    fn is_new_address(&self, now: Instant, observer: SocketAddr, report: SocketAddr) -> bool {
        let (Some(current), Some((latest_observer, latest)), true) =
            (self.observed_address, self.latest_report, self.is_current)
        else {
            return true;
        };
        let is_confirmed = match latest_observer == observer {
            true if latest.ip() == current.ip() => latest != report,
            true => {
                latest.ip() == report.ip()
                    && (self.contradicted_since)
                        .is_some_and(|time| now - time >= CONTRADICTION_TIMEOUT)
            }
            false => {
                latest == report || (latest.ip() == report.ip() && report.ip() != current.ip())
            }
        };
        self.get_scope(report) > self.get_scope(current) || (report != current && is_confirmed)
    }

    fn finish_check(&mut self, now: Instant) {
        self.check_interval = match self.is_public {
            Some(true) => MAX_CHECK_INTERVAL,
            _ => (2 * self.check_interval).clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL),
        };
        self.next_request_at = Some(align_deadline(now + self.check_interval));
        // The token stays valid for a late dial-back.
        self.check = ReachabilityCheck {
            token: self.check.token,
            ..ReachabilityCheck::default()
        };
    }

    pub fn has_udp_dial_back(&self) -> bool {
        self.udp_dial_back_token.is_some()
    }

    /// An address-restricted NAT or firewall admits a datagram from any IP address that this or an
    /// earlier process has contacted, but no TCP connection. Only a configured relay suggests a firewall.
    fn needs_tcp_dial_back(&self, address: SocketAddr) -> bool {
        self.is_translated(address) || (self.has_configured_relay && !is_local_address(address))
    }

    pub fn handle_dial_back(
        &mut self,
        now: Instant,
        route: Route,
        token: RouterToken,
        socket_address: SocketAddr,
    ) {
        if !are_tokens_equal(token, self.check.token)
            || Some(socket_address) != self.observed_address
        {
            return;
        }
        let is_proven = match route {
            Route::Direct(Link::Udp(_)) => {
                self.udp_dial_back_token = Some(token);
                !self.needs_tcp_dial_back(socket_address) && !self.check.is_undelegated
            }
            Route::Direct(Link::TcpIncoming(_)) => self.udp_dial_back_token == Some(token),
            _ => false,
        };
        if is_proven {
            self.is_public = Some(true);
            self.finish_check(now);
        }
    }
}

impl Router {
    /// Whether the sender of a packet from `source` should be pinged for a report.
    pub(super) fn request_address_report(&mut self, now: Instant, source: SocketAddr) -> bool {
        let measurement = &mut self.measurement;
        let is_wider = !is_local_address(source)
            && measurement.observed_address.is_some_and(is_local_address)
            && measurement.is_public == Some(true);
        let lead_time = match is_wider {
            true => ADDRESS_REPORT_INTERVAL - RESPONSE_TIMEOUT,
            false => Duration::ZERO,
        };
        let is_due = (measurement.next_report_at).is_none_or(|time| now + lead_time >= time);
        if is_due {
            let interval = RESPONSE_TIMEOUT.saturating_mul(1 << measurement.report_request_count);
            measurement.report_request_count += u32::from(interval < ADDRESS_REPORT_INTERVAL / 2);
            measurement.next_report_at = Some(now + lead_time + interval);
        }
        is_due && !self.is_relay
    }

    /// Records that `peer_id` at `observer` has received a ping from `report`.
    pub(super) fn handle_address_report(
        &mut self,
        now: Instant,
        (peer_id, observer): (PeerId, SocketAddr),
        report: SocketAddr,
    ) {
        let was_public = self.is_public();
        let measurement = &mut self.measurement;
        measurement.next_report_at = Some(now + ADDRESS_REPORT_INTERVAL);
        measurement.report_request_count = 0;
        if self.is_relay
            || (measurement
                .observed_address
                .filter(|_| measurement.is_current))
            .is_some_and(|current| measurement.get_scope(report) < measurement.get_scope(current))
        {
            return;
        }
        let is_new = measurement.is_new_address(now, observer, report);
        let contradicted_since = measurement.contradicted_since.take();
        if is_new {
            (measurement.observed_address, measurement.is_current) = (Some(report), true);
            (measurement.check, measurement.check_interval) = Default::default();
            (
                measurement.is_mapping_shared,
                measurement.punched_hole_count,
            ) = Default::default();
            measurement.observers.clear();
            // The result for a narrower scope must not remove the introducers.
            measurement
                .is_public
                .take_if(|is_public| *is_public && !was_public);
            if measurement.is_public == Some(true) {
                self.introducers.schedule_maintenance(now);
            }
        } else if measurement.observed_address.map(|current| current.ip()) != Some(report.ip()) {
            measurement.contradicted_since = contradicted_since.or(Some(now));
            measurement.next_report_at = Some(now + RESPONSE_TIMEOUT);
        }
        let previous = measurement.latest_report.replace((observer, report));
        if measurement.observed_address != Some(report) {
            measurement.is_mapping_shared = Some(false);
        } else if previous
            .is_some_and(|(other, address)| other.ip() != observer.ip() && address == report)
        {
            measurement.is_mapping_shared = Some(true);
        }
        measurement.observers.retain(|(id, _)| *id != peer_id);
        measurement.observers.push_front((peer_id, observer));
        measurement.observers.truncate(MAX_OBSERVERS);
        let check = &mut measurement.check;
        let confirmed_observer = check.pending_observer.take_if(|other| *other == observer);
        check.confirmed_count += u32::from(confirmed_observer.is_some());
        if is_new {
            self.continue_check(now);
        } else if contradicted_since.is_none() && measurement.contradicted_since.is_some() {
            // The other introducer confirms a new address.
            self.verify_introducers(now);
        }
    }

    /// Sends the next request for a dial-back, or ends the check.
    pub(super) fn continue_check(&mut self, now: Instant) {
        if self.measurement.check.request_count == 0 {
            self.measurement.check.token = self.generate_random();
        }
        let has_introducer = self.has_required_introducer();
        let measurement = &mut self.measurement;
        let required_count = FAILED_REQUEST_COUNT << u32::from(measurement.is_public == Some(true));
        let check = &mut measurement.check;
        if check.confirmed_count >= required_count {
            (measurement.udp_dial_back_token).take_if(|token| *token != check.token);
            measurement.is_public = Some(false);
            measurement.finish_check(now);
            return self.introducers.schedule_maintenance(now);
        }
        let unconfirmed_count = check.request_count - check.confirmed_count;
        if unconfirmed_count >= MAX_UNCONFIRMED_COUNT || measurement.observers.is_empty() {
            return measurement.finish_check(now);
        }
        // The delegates may be beyond a partition, on whose own side this is the only public peer.
        check.is_undelegated |= check.confirmed_count + 1 == required_count && !has_introducer;
        let allows_delegation = !check.is_undelegated;
        let index = check.request_count as usize % measurement.observers.len();
        let (peer_id, observer) = measurement.observers[index];
        (check.request_count, check.pending_observer) = (check.request_count + 1, Some(observer));
        measurement.next_request_at = Some(now + RESPONSE_TIMEOUT * (1 << unconfirmed_count));
        let (route, token) = (Route::Direct(Link::Udp(observer)), check.token);
        let ping = self.create_ping(now, peer_id, route);
        let mut frames = vec![
            ping,
            RouterFrame::RequestDialBack {
                token,
                allows_delegation,
            },
        ];
        let measurement = &self.measurement;
        if measurement.has_udp_dial_back()
            && (measurement.observed_address)
                .is_some_and(|own| measurement.needs_tcp_dial_back(own))
        {
            frames.push(RouterFrame::RequestTcpDialBack { token });
        }
        self.send_frames(now, peer_id, route, Trust::Source, &frames);
    }

    /// Prefers a third machine for the dial-back, because some NATs admit every port of an address
    /// that was contacted.
    pub(super) fn handle_dial_back_request(
        &mut self,
        now: Instant,
        (peer_id, socket_address): (PeerId, SocketAddr),
        token: RouterToken,
        allows_delegation: bool,
    ) {
        let is_delegate = |(link, delegate_id): &(Link, PeerId)| {
            let address = link.remote_address();
            link.is_udp()
                && address.ip() != socket_address.ip()
                && address.is_ipv4() == socket_address.is_ipv4()
                && is_local_address(address) == is_local_address(socket_address)
                && !address.ip().is_loopback()
                && *delegate_id != peer_id
                && self.get_route(now, *delegate_id) == Some(Route::Direct(*link))
                && self.relays.get_secret(*delegate_id).is_none()
        };
        let delegates = self.links.iter_validated().filter(is_delegate);
        let delegates = Vec::from_iter(delegates.take(MAX_DELEGATES));
        // A relay's clients do not share its secret with each other.
        if delegates.is_empty() || self.is_relay || !allows_delegation {
            return self.send_dial_back(now, peer_id, Link::SecondaryUdp(socket_address), token);
        }
        let index = usize::from(self.generate_random::<1>()[0]) % delegates.len();
        let (link, delegate_id) = delegates[index];
        let frame = RouterFrame::DelegateDialBack {
            token,
            peer_id,
            socket_address,
        };
        self.send_frames(
            now,
            delegate_id,
            Route::Direct(link),
            Trust::Source,
            &[frame],
        );
    }

    pub(super) fn send_dial_back(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        link: Link,
        token: RouterToken,
    ) {
        let busy_until = (self.measurement.dial_backs_until).map_or(now, |time| time.max(now));
        if busy_until - now >= DIAL_BACK_BURST {
            return;
        }
        self.measurement.dial_backs_until = Some(busy_until + DIAL_BACK_INTERVAL);
        let frame = RouterFrame::DialBack {
            token,
            socket_address: link.remote_address(),
        };
        if let Some(packet) = self.seal_frames(peer_id, frame.encode()) {
            self.queue_transmit(Transmit { link, packet });
        }
    }
}
