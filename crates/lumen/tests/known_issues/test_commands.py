"""Commands that do not end."""

import contextlib
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster
from expected_failures import expect_failure, poll_until, require_setup
from hosts import Host, Namespace
from peers import BINARY, get_status, run_lumen, start_cluster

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


@expect_failure("the peers wait for the deleted one, which was among the last holders")
def test_cluster_starts_without_the_directory_of_its_founder(
    tmp_path: Path, local_host: Host, is_control: bool
) -> None:
    """The directory is deleted after `cluster down`; the wait is 1 minute instead of 10."""
    with start_cluster(tmp_path, 6, "--replication=5") as directories:
        run_lumen(directories[1], "put", input=b"heron")
        run_lumen(tmp_path, "cluster", "down")
        if not is_control:
            shutil.rmtree(directories[0])

        process = local_host.start_process(BINARY, "--data-dir", tmp_path, "cluster", "up")

        has_started = poll_until(lambda: process.poll() == 0, 60)
        process.kill()
        assert has_started, [get_status(directory)["problems"] for directory in directories]
