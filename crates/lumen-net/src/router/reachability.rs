//! The measurement of the own public address, and of whether it receives unsolicited datagrams.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::distance::Distance;
use super::links::is_local_address;
use super::packet::{RouterFrame, RouterToken, are_tokens_equal};
use super::routes::AttemptBackoff;
use super::{Link, RESPONSE_TIMEOUT, Route, Router, Trust};
use crate::{PeerAddress, align_deadline};

/// The bound on the own addresses that are advertised.
const MAX_OWN_ADDRESSES: usize = 4;
/// After this long without a report of the own address, the sender of the next packet is asked.
const ADDRESS_REPORT_INTERVAL: Duration = Duration::from_secs(15);
/// One observer suffices for a new IP address once the current one has been contradicted for this
/// long, and no report has confirmed it. An introducer that no longer reaches it reports twice in that time.
const CONTRADICTION_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_OBSERVERS: usize = 4;
/// Allows for one lost ping.
const MAX_FARTHER_PEER_COUNT: usize = 2;
/// A check fails once this many of its requests were received and caused no dial-back. The
/// repetition of a successful check needs twice as many.
const FAILED_REQUEST_COUNT: u32 = 3;
/// A check is abandoned after this many unconfirmed requests, whose intervals double.
const MAX_UNCONFIRMED_COUNT: u32 = 4;
/// The interval of checks doubles from this value, and is the maximum for a public peer.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// A peer without UDP asks this many times for a datagram to the IP address that is reported over TCP.
const MAX_DATAGRAM_REQUESTS: u32 = 3;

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
    /// The observer of the latest request.
    observer: Option<(PeerId, SocketAddr)>,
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
    /// Whether a dial-back has arrived at `observed_address` while the observers reported another port.
    is_port_forwarded: bool,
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
    /// The greatest distance of an observer of `observed_address`. A nearer peer may be inside the
    /// own firewall, so its dial-back proves nothing.
    distance: Distance,
    /// The latest observers at `distance`, newest first.
    observers: VecDeque<(PeerId, SocketAddr)>,
    next_report_at: Option<Instant>,
    /// The requests for a report since the latest one. Their intervals double.
    report_request_count: u32,
    /// Spaces the extra requests for a report to sources that could improve the measurement.
    extra_report_backoff: AttemptBackoff,
    /// The own IP address that was last reported over TCP, and the requests for a datagram to it.
    tcp_report: Option<(IpAddr, AttemptBackoff)>,
    /// The result of the latest check.
    pub is_public: Option<bool>,
    /// Whether that check was for `observed_address` and `distance`.
    is_verified: bool,
    /// Whether a dial-back over TCP has arrived for `observed_address` and `distance`.
    has_tcp_dial_back: bool,
    /// The greatest distance from which an IP address that was not contacted has sent a datagram.
    unsolicited_distance: Distance,
    pub has_configured_relay: bool,
    check: ReachabilityCheck,
    /// The token of the latest dial-back over UDP, until a check ends without one.
    udp_dial_back_token: Option<RouterToken>,
    check_interval: Duration,
    /// `None` while a check waits for an observer.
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
            // A configured relay suggests a firewall.
            None => self.observed_address.is_some_and(|address| {
                self.is_translated(address)
                    || (self.has_configured_relay && !is_local_address(address))
            }),
        }
    }

    fn get_listen_port(&self) -> Option<u16> {
        self.local_addresses.first().map(SocketAddr::port)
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
        (self.is_current, self.next_report_at, self.tcp_report) = (false, None, None);
        (self.is_mapping_shared, self.punched_hole_count) = Default::default();
        self.observers.clear();
    }

    /// Lets the next packet cause a request for a report, unless one is unanswered.
    pub fn expire_report(&mut self) {
        self.next_report_at
            .take_if(|_| self.report_request_count == 0);
    }

    /// Whether a dial-back from a greater distance could change the reachability.
    fn may_be_public(&self) -> bool {
        self.is_public != Some(false) || self.has_udp_dial_back()
    }

    /// Requires a new proof, from `distance`.
    fn set_distance(&mut self, distance: Distance) {
        (self.distance, self.is_verified, self.has_tcp_dial_back) = (distance, false, false);
        self.extra_report_backoff = AttemptBackoff::default();
        self.observers.clear();
    }

    /// Forgets the observers, which are silent. They may have been the only peers at `distance`, so nearer
    /// ones may then prove a peer public that has no introducer. One without NAT asks those soon.
    fn drop_observers(&mut self, has_introducer: bool) {
        self.observers.clear();
        let lacks_route = self
            .is_public
            .is_none_or(|is_public| !is_public && !has_introducer);
        if lacks_route && self.distance > Distance::ZERO {
            self.set_distance(Distance::ZERO);
            if self
                .observed_address
                .is_some_and(|own| !self.is_translated(own))
            {
                self.check_interval = Duration::ZERO;
            }
        }
    }

    /// A NAT can give outgoing flows other ports than the one that it forwards. Returns the forwarded
    /// address in place of the `report` of such a flow.
    fn resolve_forwarded_port(&self, report: SocketAddr) -> SocketAddr {
        let is_forwarded = |own: &SocketAddr| {
            own.ip() == report.ip()
                && self.is_port_forwarded
                && self.has_udp_dial_back()
                && self.is_translated(report)
        };
        self.observed_address.filter(is_forwarded).unwrap_or(report)
    }

    /// The port of the next dial-back to `own_address`. Behind NAT, the listen port and the
    /// observed one alternate until a dial-back arrives.
    fn select_dial_back_port(&self, own_address: SocketAddr) -> u16 {
        let has_arrived = self.udp_dial_back_token == Some(self.check.token)
            || (self.is_verified && self.has_udp_dial_back());
        (self.get_listen_port())
            .filter(|_| self.is_translated(own_address))
            .filter(|_| !has_arrived && self.check.request_count.is_multiple_of(2))
            .unwrap_or(own_address.port())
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
            // A NAT that has passed the check shows all observers one port.
            true if latest.ip() == current.ip() => {
                latest != report || (self.is_public == Some(true) && self.is_translated(current))
            }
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
            Some(true) if self.is_verified => MAX_CHECK_INTERVAL,
            _ => (2 * self.check_interval).clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL),
        };
        self.next_request_at = Some(align_deadline(now + self.check_interval));
        // The token stays valid for a late dial-back.
        self.check = ReachabilityCheck {
            token: self.check.token,
            observer: self.check.observer,
            ..ReachabilityCheck::default()
        };
    }

    pub fn has_udp_dial_back(&self) -> bool {
        self.udp_dial_back_token.is_some()
    }

    fn admits_unsolicited_datagrams(&self) -> bool {
        self.unsolicited_distance > Distance::ZERO && self.unsolicited_distance >= self.distance
    }

    /// An address-restricted NAT or firewall admits a datagram from any IP address that this or an
    /// earlier process has contacted, but no TCP connection. A port forward can end without a change
    /// of `address`, so a translated one needs the proof in each check.
    fn needs_tcp_dial_back(&self, address: SocketAddr) -> bool {
        let may_be_filtered = !is_local_address(address) || self.check.is_undelegated;
        !self.admits_unsolicited_datagrams()
            && (self.is_translated(address) || (may_be_filtered && !self.has_tcp_dial_back))
    }

    /// Records a datagram from an IP address that was not contacted.
    pub fn record_unsolicited_datagram(&mut self, now: Instant, source: SocketAddr) {
        let Some(own_address) = self.observed_address.filter(|_| self.is_current) else {
            return;
        };
        let was_admitted = self.admits_unsolicited_datagrams();
        self.unsolicited_distance =
            (self.unsolicited_distance).max(Distance::between(own_address, source));
        if !was_admitted
            && self.admits_unsolicited_datagrams()
            && self.is_public == Some(false)
            && self.has_udp_dial_back()
            && self.check.request_count == 0
        {
            self.next_request_at = Some(now);
        }
    }
}

impl Router {
    pub(super) fn handle_dial_back(
        &mut self,
        now: Instant,
        link: Link,
        token: RouterToken,
        socket_address: SocketAddr,
    ) {
        let measurement = &mut self.measurement;
        let is_requested = measurement.observed_address.is_some_and(|own| {
            own == socket_address
                || (own.ip() == socket_address.ip()
                    && Some(socket_address.port()) == measurement.get_listen_port())
        });
        if !are_tokens_equal(token, measurement.check.token) || !is_requested {
            return;
        }
        match link {
            Link::Udp(_) => {
                let is_first = measurement.udp_dial_back_token.replace(token) != Some(token);
                measurement.is_port_forwarded |=
                    measurement.observed_address.replace(socket_address) != Some(socket_address);
                if measurement.needs_tcp_dial_back(socket_address) {
                    if is_first && let Some((peer_id, observer)) = measurement.check.observer {
                        let port = socket_address.port();
                        let frames = [
                            RouterFrame::RequestTcpDialBack { token },
                            RouterFrame::DialBackPort { port },
                        ];
                        let route = Route::Direct(Link::Udp(observer));
                        self.send_frames(now, peer_id, route, Trust::Source, &frames);
                    }
                    return;
                }
            }
            Link::TcpIncoming(_) if measurement.udp_dial_back_token == Some(token) => {
                measurement.has_tcp_dial_back = true;
            }
            _ => return,
        }
        (measurement.is_public, measurement.is_verified) = (Some(true), true);
        measurement.finish_check(now);
    }

    /// Whether the sender of a packet from `source` should be pinged for a report.
    pub(super) fn request_address_report(&mut self, now: Instant, source: SocketAddr) -> bool {
        let measurement = &mut self.measurement;
        let is_due = (measurement.next_report_at).is_none_or(|time| now >= time);
        if is_due {
            let interval = RESPONSE_TIMEOUT.saturating_mul(1 << measurement.report_request_count);
            measurement.report_request_count += u32::from(interval < ADDRESS_REPORT_INTERVAL / 2);
            measurement.next_report_at = Some(now + interval);
        }
        let improves_measurement = measurement.observed_address.is_some_and(|own| {
            let distance = Distance::between(own, source);
            let is_wider = distance > measurement.distance
                || (is_local_address(own) && !is_local_address(source));
            (is_wider && measurement.may_be_public())
                || (distance >= measurement.distance && measurement.observers.is_empty())
        });
        let backoff = &mut measurement.extra_report_backoff;
        (is_due || (improves_measurement && backoff.try_start_attempt(now, RESPONSE_TIMEOUT)))
            && !self.is_relay
    }

    /// Asks public peers in `addresses` for a report if they are farther than all observers. A peer that
    /// is public only within its site gets no packet of theirs until it has sent one.
    pub(super) fn ping_farther_peers(&mut self, now: Instant, addresses: &[PeerAddress]) {
        let measurement = &self.measurement;
        let (Some(own), Some(true)) = (measurement.observed_address, measurement.is_public) else {
            return;
        };
        let distance = measurement.distance;
        let farther_peers = (addresses.iter().filter(|it| it.is_public))
            .filter_map(|it| Some((it.peer_id, *it.socket_addresses.first()?)))
            .filter(|(_, address)| Distance::between(own, *address) > distance);
        for (peer_id, address) in farther_peers.take(MAX_FARTHER_PEER_COUNT) {
            self.send_direct_ping(now, peer_id, Link::Udp(address));
        }
    }

    /// Records that `peer_id` has received a ping over TCP from `ip`. Returns a request for a datagram.
    ///
    /// After a router's address has changed, it keeps the former one in the flows that came in through
    /// a port forward, for as long as they are used. Only a new flow from outside passes it.
    pub(super) fn handle_tcp_report(
        &mut self,
        now: Instant,
        peer_id: PeerId,
        ip: IpAddr,
    ) -> Option<RouterFrame<'static>> {
        let is_known = (self.measurement.observed_address)
            .is_some_and(|own| own.ip() == ip || has_wider_scope(own, SocketAddr::new(ip, 0)));
        ((self.links.is_udp_blocked() || !is_known) && self.is_member(peer_id)).then_some(())?;
        let measurement = &mut self.measurement;
        let port = (measurement.observed_address)
            .filter(|_| measurement.has_udp_dial_back())
            .map(|own| own.port())
            .or(measurement.get_listen_port())?;
        let (former_ip, backoff) = (measurement.tcp_report).get_or_insert((ip, Default::default()));
        // Introducers can see different addresses, so a change does not reset the backoff.
        (backoff.attempt_count < MAX_DATAGRAM_REQUESTS
            || (*former_ip != ip && backoff.is_due(now)))
        .then_some(())?;
        (*former_ip, backoff.next_attempt_at) = (ip, None);
        backoff.try_start_attempt(now, MIN_CHECK_INTERVAL);
        // One report over UDP then suffices for the new address.
        measurement.is_current &= is_known;
        let socket_addresses = vec![SocketAddr::new(ip, port)];
        Some(RouterFrame::Punch { socket_addresses })
    }

    /// Records that `peer_id` at `observer` has received a ping from `source`.
    pub(super) fn handle_address_report(
        &mut self,
        now: Instant,
        (peer_id, observer): (PeerId, SocketAddr),
        source: SocketAddr,
    ) {
        let was_public = self.is_public();
        let measurement = &mut self.measurement;
        let report = measurement.resolve_forwarded_port(source);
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
            if measurement.observed_address != Some(report) {
                measurement.set_distance(Distance::ZERO);
                measurement.unsolicited_distance = Distance::ZERO;
                measurement.is_port_forwarded = false;
                self.links.tcp_fallbacks.own_address = Some(report);
            }
            if measurement.observed_address.map(|own| own.ip()) != Some(report.ip()) {
                measurement.tcp_report = None;
            }
            (measurement.observed_address, measurement.is_current) = (Some(report), true);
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
        if measurement.observed_address != Some(source) {
            measurement.is_mapping_shared = Some(false);
        } else if previous
            .is_some_and(|(other, address)| other.ip() != observer.ip() && address == report)
        {
            measurement.is_mapping_shared = Some(true);
        }
        let distance = Distance::between(report, observer);
        let is_farther = distance > measurement.distance;
        if is_farther {
            measurement.set_distance(distance);
        }
        if distance == measurement.distance {
            measurement.observers.retain(|(id, _)| *id != peer_id);
            measurement.observers.push_front((peer_id, observer));
            measurement.observers.truncate(MAX_OBSERVERS);
        }
        let check = &mut measurement.check;
        let confirmed_observer = check.pending_observer.take_if(|other| *other == observer);
        check.confirmed_count += u32::from(confirmed_observer.is_some());
        if is_new || (is_farther && measurement.may_be_public()) {
            (measurement.check, measurement.check_interval) = Default::default();
            self.continue_check(now);
        } else if measurement.next_request_at.is_none() && !measurement.observers.is_empty() {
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
        let is_repetition = measurement.is_public == Some(true) && measurement.is_verified;
        let required_count = FAILED_REQUEST_COUNT << u32::from(is_repetition);
        let port = (measurement.observed_address).map(|own| measurement.select_dial_back_port(own));
        let check = &mut measurement.check;
        if check.confirmed_count >= required_count {
            (measurement.udp_dial_back_token).take_if(|token| *token != check.token);
            (measurement.is_public, measurement.is_verified) = (Some(false), true);
            measurement.has_tcp_dial_back = false;
            measurement.finish_check(now);
            return self.introducers.schedule_maintenance(now);
        }
        let unconfirmed_count = check.request_count - check.confirmed_count;
        if unconfirmed_count >= MAX_UNCONFIRMED_COUNT {
            measurement.drop_observers(has_introducer);
            return measurement.finish_check(now);
        }
        let Some(port) = port.filter(|_| !measurement.observers.is_empty()) else {
            measurement.drop_observers(has_introducer);
            measurement.extra_report_backoff = AttemptBackoff::default();
            measurement.next_request_at = None;
            return;
        };
        // The delegates may be beyond a partition, on whose own side this is the only public peer.
        check.is_undelegated |= check.confirmed_count + 1 == required_count && !has_introducer;
        let allows_delegation = !check.is_undelegated;
        let index = check.request_count as usize % measurement.observers.len();
        let (peer_id, observer) = measurement.observers[index];
        (check.request_count, check.pending_observer) = (check.request_count + 1, Some(observer));
        check.observer = Some((peer_id, observer));
        measurement.next_request_at = Some(now + RESPONSE_TIMEOUT * (1 << unconfirmed_count));
        let (route, token) = (Route::Direct(Link::Udp(observer)), check.token);
        let ping = self.create_ping(now, peer_id, route);
        let mut frames = vec![
            ping,
            RouterFrame::RequestDialBack {
                token,
                allows_delegation,
            },
            RouterFrame::DialBackPort { port },
        ];
        let measurement = &self.measurement;
        if measurement.udp_dial_back_token == Some(token)
            && (measurement.observed_address)
                .is_some_and(|own| measurement.needs_tcp_dial_back(own))
        {
            frames.push(RouterFrame::RequestTcpDialBack { token });
        }
        self.send_frames(now, peer_id, route, Trust::Source, &frames);
    }
}
