"""Commands that do not end."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster
from expected_failures import expect_failure, poll_until, require_setup
from hosts import Namespace

pytestmark = pytest.mark.timeout(200)


@contextlib.contextmanager
def freeze_file_system(namespace: Namespace, mount_point: Path) -> Iterator[None]:
    """The shell unfreezes it when its input closes, so also if pytest is killed."""
    script = 'mountpoint -q "$0" && fsfreeze -f "$0" && { echo; cat; fsfreeze -u "$0"; }'
    command = [*namespace.command_prefix, "sh", "-c", script, mount_point]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, start_new_session=True, **pipes) as process:
        require_setup(process.stdout.readline(), "the file system is frozen")
        yield


@expect_failure("the round's stall timeout waits for the stalled write")
def test_sync_ends_when_the_own_disk_stalls(
    cluster: Cluster, namespace: Namespace, is_control: bool
) -> None:
    """The disk stalls 2 s into a round; in the control, it is the responder's disk."""
    source, *_ = cluster.add_peers_on([namespace] * 5)
    mount_point = cluster.directory / "peer-5"
    namespace.run_script(f"""
        mkfs.ext4 -q '{mount_point}.image' 400M
        mount --mkdir -o loop '{mount_point}.image' '{mount_point}'""")
    [peer] = cluster.add_peers_on([namespace], "--download-limit=300kB")
    source.save_records(5000, 2000)
    time.sleep(1)
    initiator, responder = (source, peer) if is_control else (peer, source)
    process = initiator.start_command("sync", responder.get_status()["peer_id"])
    time.sleep(2)

    with freeze_file_system(namespace, mount_point):
        assert poll_until(lambda: process.poll() is not None, 90), peer
