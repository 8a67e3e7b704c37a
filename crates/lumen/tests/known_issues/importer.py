"""Imports through one peer, and what another peer then exports."""

import csv
import io
import json
from collections.abc import Iterable
from typing import Any

from cluster import Cluster
from expected_failures import require_setup

SKIP_SIMILAR = "--similar-rows=skip"


class Importer:
    def __init__(self, cluster: Cluster) -> None:
        self.directory = cluster.directory
        self.author, self.reader, *_ = cluster.add_peers(4)

    def try_import(self, content: str | bytes, *options: str, file_name: str = "input") -> int:
        """Returns the exit code, which is 1 for a question."""
        path = self.directory / file_name
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        result = self.author.run_command("import", path, *options)
        print(result.stdout, result.stderr)
        require_setup(result.returncode in (0, 1), f"the import ends or asks: {result.stderr}")
        return result.returncode

    def publish_file(self, content: str | bytes, *options: str, file_name: str = "input") -> None:
        exit_code = self.try_import(content, *options, file_name=file_name)
        require_setup(exit_code == 0, f"{file_name} is published without a question")

    def export_payloads(self) -> list[dict[str, Any]]:
        result = self.reader.run_command("export")
        result.check_returncode()
        return [json.loads(line)["payload"] for line in result.stdout.splitlines()]

    def count_records(self) -> int:
        return len(self.export_payloads())


def format_csv(rows: Iterable[Iterable[object]]) -> str:
    output = io.StringIO()
    csv.writer(output).writerows(rows)
    return output.getvalue()
