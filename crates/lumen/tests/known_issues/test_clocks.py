"""Wrong clocks on a minority of the machines."""

import time

import pytest

from cluster import Cluster
from expected_failures import expect_failure


@pytest.mark.timeout(200)
@expect_failure("the first 3 clock samples decide that the own machine was suspended")
def test_clock_steps_of_a_minority_start_no_epoch(
    cluster: Cluster, capfd: pytest.CaptureFixture[str], is_control: bool
) -> None:
    """3 of 12 peers restart three times, each time with their clocks another hour ahead."""
    peers = cluster.add_peers(12)[9:]
    time.sleep(12)

    for hour_count in range(1, 4):
        for peer in peers:
            peer.stop()
        for peer in peers:
            peer.spawn_process(f"--clock-offset-ms={0 if is_control else hour_count * 3_600_000}")
        time.sleep(12)

    assert "resuming after a suspend or a clock step" not in capfd.readouterr().err
