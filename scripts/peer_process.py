"""Peers of any build on loopback, for the scripts that mix builds."""

import json
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

TIMEOUT_SECONDS = 120


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timeout: {description}"
        time.sleep(0.05)
    print("ok:", description)


class Peer:
    def __init__(self, cleanup: ExitStack, binary: Path, directory: Path, *options: str) -> None:
        self.command = [str(binary), "--data-dir", str(directory)]
        self.name = directory.name
        self.log_path = directory.with_suffix(".log")
        with self.log_path.open("w") as log:
            arguments = ["run", "--listen=127.0.0.1:0", f"--machine-id={self.name}", *options]
            self.process = cleanup.enter_context(subprocess.Popen(self.command + arguments, stderr=log))
        cleanup.callback(self.process.kill)
        self.wait_for_log("the peer is running")

    def run_command(self, *arguments: str, stdin: str = "") -> str:
        command = self.command + list(arguments)
        return subprocess.run(command, input=stdin, stdout=subprocess.PIPE, text=True, check=True).stdout

    def get_exit_code(self, *arguments: str) -> int:
        return subprocess.run(self.command + list(arguments), input=b"", capture_output=True).returncode

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json"))

    def wait_for_log(self, text: str) -> None:
        wait_until(f"{self.name}: {text}", lambda: text in self.log_path.read_text())
