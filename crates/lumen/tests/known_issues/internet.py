"""An internet of namespaces: public hosts and LANs, around one backbone router."""

import contextlib
import itertools
import socket
import struct
from typing import Literal

from expected_failures import require_setup
from hosts import Namespace

SiteKind = Literal["public", "routed", "port_restricted", "symmetric"]
GATEWAY_IP = "198.51.100.1"
NETLINK_NETFILTER = 12
# A netlink request for IPCTNL_MSG_CT_DELETE without a tuple, with an acknowledgement.
CONNTRACK_FLUSH_REQUEST = struct.pack("IHHIIBBH", 20, 0x102, 5, 1, 0, socket.AF_INET, 0, 0)


class Internet:
    def __init__(self, exit_stack: contextlib.ExitStack) -> None:
        self.backbone = Namespace(exit_stack)
        self.host_numbers = itertools.count(2)

    def add_site(self, kind: SiteKind = "port_restricted", mtu: int = 1500) -> "Site":
        return Site(self, kind, mtu)


class Site:
    """One access link with the address `public_ip`. In a LAN, `host` has `lan_ip`.

    The LAN of a `routed` site has global addresses and no NAT.
    """

    def __init__(self, internet: Internet, kind: SiteKind, mtu: int) -> None:
        self.internet = internet
        self.number = next(internet.host_numbers)
        self.link_name = f"site{self.number}"
        self.lan_prefix = f"{'198.18' if kind == 'routed' else '192.168'}.{self.number}"
        self.host = self.router = Namespace(internet.backbone.exit_stack)
        internet.backbone.run_script(f"""
            ip link add {self.link_name} type veth peer name wan netns {self.router.network_path}
            ip link set {self.link_name} mtu {mtu} up
            ip address add {GATEWAY_IP}/32 dev {self.link_name}""")
        self.router.run_script(f"ip link set wan mtu {mtu} up")
        self.assign_new_ip()
        if kind != "public":
            self.router.run_script(f"""
                ip link add lan up address 02:00:00:00:00:01 type bridge
                ip address add {self.lan_prefix}.1/24 dev lan
                nft 'add table home
                add chain home pre {{ type nat hook prerouting priority -100; }}
                add chain home post {{ type nat hook postrouting priority 100; }}
                add chain home input {{ type filter hook input priority 0; }}
                add chain home forward {{ type filter hook forward priority 0; }}
                add rule home forward oifname wan ip saddr != {self.lan_prefix}.0/24 drop
                add rule home input iifname wan ct state new drop'""")
            self.host, self.lan_ip = self.add_lan_host()
        if kind == "routed":
            internet.backbone.run_script(
                f"ip route add {self.lan_prefix}.0/24 via {self.public_ip}"
                f" dev {self.link_name} onlink"
            )
        elif kind != "public":
            flags = "fully-random" if kind == "symmetric" else ""
            self.add_router_rule("post", f"oifname wan masquerade {flags}")

    def add_router_rule(self, chain: str, rule: str) -> None:
        self.router.run_script(f"nft 'add rule home {chain} {rule}'")

    def forward_port(self, port: int) -> None:
        """Forwards `port` to `host`, for UDP and TCP."""
        condition = f"iifname wan meta l4proto {{ tcp, udp }} th dport {port}"
        self.add_router_rule("pre", f"{condition} dnat to {self.lan_ip}")

    def flush_connection_tracking(self) -> None:
        with self.router.enter_network():
            netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
        with netlink:
            netlink.send(CONNTRACK_FLUSH_REQUEST)
            [error_number] = struct.unpack_from("i", netlink.recv(4096), 16)
        require_setup(error_number == 0, f"the conntrack flush returns 0, not {error_number}")

    def enable_ipv6(self) -> None:
        """Gives `router` a global IPv6 address."""
        prefix = f"2001:db8:{self.number}:"
        self.internet.backbone.run_script(f"""
            echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
            ip address add {prefix}:1/64 dev {self.link_name} nodad""")
        self.router.run_script(f"""
            ip address add {prefix}:2/64 dev wan nodad
            ip route add default via {prefix}:1""")

    def assign_new_ip(self) -> None:
        self.public_ip = f"198.51.100.{next(self.internet.host_numbers)}"
        self.internet.backbone.run_script(f"""
            ip -4 route flush dev {self.link_name} scope link
            ip route add {self.public_ip} dev {self.link_name}""")
        self.router.run_script(f"""
            ip -4 address flush dev wan
            ip address add {self.public_ip}/32 dev wan
            ip route add default via {GATEWAY_IP} dev wan onlink""")

    def add_lan_host(self) -> tuple[Namespace, str]:
        """Returns the host and its IP address."""
        host = Namespace(self.router.exit_stack)
        return host, self.connect_host(host)

    def connect_host(self, host: Namespace) -> str:
        """Gives `host` an interface in the LAN with its default route, and returns its address."""
        number = next(self.internet.host_numbers)
        self.router.run_script(f"""
            ip link add lan{number} up master lan type veth \
                peer eth{number} netns {host.network_path}""")
        host.run_script(f"""
            ip link set eth{number} up
            ip address add {self.lan_prefix}.{number}/24 dev eth{number}
            ip route replace default via {self.lan_prefix}.1""")
        return f"{self.lan_prefix}.{number}"
