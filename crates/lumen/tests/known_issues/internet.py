"""An internet of namespaces: public hosts and LANs behind NAT, around one backbone router."""

import contextlib
import itertools
from typing import Literal

from hosts import Namespace

SiteKind = Literal["public", "port_restricted", "symmetric"]
GATEWAY_IP = "198.51.100.1"


class Internet:
    def __init__(self, exit_stack: contextlib.ExitStack) -> None:
        self.backbone = Namespace(exit_stack)
        self.host_numbers = itertools.count(2)

    def add_site(self, kind: SiteKind = "port_restricted", mtu: int = 1500) -> "Site":
        return Site(self, kind, mtu)


class Site:
    """One access link with the address `public_ip`. Behind a NAT, `host` has `lan_ip`."""

    def __init__(self, internet: Internet, kind: SiteKind, mtu: int) -> None:
        self.internet = internet
        self.link_name = f"site{next(internet.host_numbers)}"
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
                ip address add 192.168.1.1/24 dev lan
                nft 'add table home
                add chain home pre {{ type nat hook prerouting priority -100; }}
                add chain home post {{ type nat hook postrouting priority 100; }}
                add chain home input {{ type filter hook input priority 0; }}
                add chain home forward {{ type filter hook forward priority 0; }}
                add rule home post oifname wan masquerade {"fully-random" * (kind == "symmetric")}
                add rule home input iifname wan ct state new drop'""")
            self.host, self.lan_ip = self.add_lan_host()

    def assign_new_ip(self) -> None:
        self.public_ip = f"198.51.100.{next(self.internet.host_numbers)}"
        self.internet.backbone.run_script(f"ip route add {self.public_ip} dev {self.link_name}")
        self.router.run_script(f"""
            ip -4 address flush dev wan
            ip address add {self.public_ip}/32 dev wan
            ip route add default via {GATEWAY_IP} dev wan onlink""")

    def add_lan_host(self) -> tuple[Namespace, str]:
        """Returns the host and its IP address."""
        host, number = Namespace(self.router.exit_stack), next(self.internet.host_numbers)
        self.router.run_script(f"""
            ip link add lan{number} up master lan type veth peer eth0 netns {host.network_path}""")
        host.run_script(f"""
            ip link set eth0 up
            ip address add 192.168.1.{number}/24 dev eth0
            ip route add default via 192.168.1.1""")
        return host, f"192.168.1.{number}"
