"""Where processes run: on this machine, or in namespaces that end with the test."""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

from expected_failures import SetupError

LIBC = ctypes.CDLL(None, use_errno=True)


class Host:
    """This machine. Its peers use loopback."""

    listen_ip = "127.0.0.1"
    root_directory = Path("/")
    command_prefix: tuple[str, ...] = ()

    def __init__(self, exit_stack: contextlib.ExitStack) -> None:
        self.exit_stack = exit_stack

    def start_process(self, *command: str | Path, **options: Any) -> subprocess.Popen[str]:
        """The process is killed at the end of the test, or if pytest is killed."""
        command = (*self.command_prefix, "setpriv", "--pdeathsig=KILL", *command)
        process = self.exit_stack.enter_context(subprocess.Popen(command, text=True, **options))
        self.exit_stack.callback(process.kill)
        return process

    @contextlib.contextmanager
    def enter_network(self) -> Iterator[None]:
        """Sockets that this thread creates in the context belong to the host."""
        yield


class Namespace(Host):
    """Anonymous network and mount namespaces, without a route to this machine's networks."""

    listen_ip = "0.0.0.0"

    def __init__(self, exit_stack: contextlib.ExitStack) -> None:
        super().__init__(exit_stack)
        command = ["unshare", "--net", "--mount", "sh", "-c", "echo ready; exec sleep infinity"]
        process = self.start_process(*command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if (line := process.stdout.readline()) != "ready\n":
            raise SetupError(f"namespaces need root: {line}")
        self.network_path = Path(f"/proc/{process.pid}/ns/net")
        self.root_directory = Path(f"/proc/{process.pid}/root")
        self.command_prefix = ("nsenter", f"--target={process.pid}", "--net", "--mount")
        self.run_script("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")

    def run_script(self, script: str) -> str:
        process = self.start_process(
            "sh", "-ec", script, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        output, error_text = process.communicate()
        if process.returncode != 0:
            raise SetupError(error_text)
        return output

    def limit_cores(self, core_count: int) -> None:
        """Applies to the processes that start afterward."""
        cores = sorted(os.sched_getaffinity(0))[:core_count]
        self.command_prefix += ("taskset", "--cpu-list", ",".join(map(str, cores)))

    def add_drop_rule(self, condition: str) -> None:
        """Drops the incoming packets that match the nftables expression `condition`."""
        self.run_script(f"""
            nft 'add table faults
            add chain faults input {{ type filter hook input priority 0; }}
            add rule faults input {condition} drop'""")

    def separate_subnets(self, *subnets: str) -> None:
        for subnet in subnets:
            others = ", ".join(other for other in subnets if other != subnet)
            self.add_drop_rule(f"ip saddr {subnet} ip daddr {{ {others} }}")

    def remove_drop_rules(self) -> None:
        self.run_script("nft delete table faults")

    @contextlib.contextmanager
    def enter_network(self) -> Iterator[None]:
        with open("/proc/thread-self/ns/net") as outer_file, open(self.network_path) as inner_file:
            try:
                set_namespace(inner_file)
                yield
            finally:
                set_namespace(outer_file)


def set_namespace(file: IO[str]) -> None:
    if LIBC.setns(file.fileno(), 0) != 0:
        raise SetupError(f"setns failed: {os.strerror(ctypes.get_errno())}")
