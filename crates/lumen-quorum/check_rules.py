#!/usr/bin/env python3
"""Disables each rule of mutations.toml in a copy of the crate, and fails unless a test then fails.

A failure proves nothing unless the crate itself passes with the same LUMEN_MODEL_SEED_FACTOR.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypedDict

CRATE_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = CRATE_DIRECTORY.parent.parent


class Mutation(TypedDict):
    """`edits` are (file, text, replacement). `test` is the test that must fail, or `rules`."""

    test: str
    edits: list[tuple[str, str, str]]


def create_mutant(workspace: Path, name: str, mutation: Mutation) -> None:
    """Adds a mutated copy of the crate to `workspace`. Whitespace in an edit matches any whitespace."""
    directory = workspace / "crates" / name
    shutil.copytree(CRATE_DIRECTORY, directory)
    for file_name, text, replacement in [("Cargo.toml", "lumen-quorum", name), *mutation["edits"]]:
        path = directory / file_name
        pattern = r"\s*".join(map(re.escape, text.split()))
        source, count = re.subn(pattern, replacement, path.read_text())
        if count != 1:
            sys.exit(f"{name}: {file_name} has {count} matches of: {text}")
        path.write_text(source)
    with (directory / "Cargo.toml").open("a") as manifest:
        manifest.write('\n[lib]\nname = "lumen_quorum"\n')


def build_tests(workspace: Path, mutations: dict[str, Mutation], target: str) -> dict[str, str]:
    """Returns the executable of the test `target` for each mutant that it must detect."""
    names = [
        name for name, it in mutations.items() if (it["test"] == "rules") == (target == "rules")
    ]
    if not names:
        return {}
    command = ["cargo", "test", "--no-run", "--message-format=json-render-diagnostics", "--quiet"]
    command += ["--config=profile.dev.opt-level=0", "--config=profile.dev.debug=false"]
    command += ["--config=build.incremental=false", "--test", target]
    command += [f"--package={name}" for name in names]
    for name in names:
        if mutations[name]["test"] not in ["directed", "rules"]:
            command.append(f"--config=profile.dev.package.{name}.opt-level=1")
    output = subprocess.run(command, cwd=workspace, stdout=subprocess.PIPE, check=True).stdout
    artifacts = [json.loads(line) for line in output.splitlines()]
    return {
        Path(artifact["manifest_path"]).parent.name: artifact["executable"]
        for artifact in artifacts
        if artifact.get("executable")
    }


def run_mutant(name: str, mutation: Mutation, executable: str, options: argparse.Namespace) -> bool:
    """Prints the counterexample, and returns whether there is one."""
    test_filter = "" if mutation["test"] == "rules" else mutation["test"]
    environment = os.environ | {"LUMEN_MODEL_SEED_FACTOR": str(options.seed_factor)}
    result = subprocess.run(
        [executable, test_filter], env=environment, capture_output=True, text=True, check=False
    )
    pattern = r"^test (\S+) \.\.\. FAILED" if mutation["test"] == "rules" else r"^violation: (.*)"
    failures = re.findall(pattern, result.stdout, re.MULTILINE)
    details = f"\n{result.stdout}" if options.verbose else ""
    print(f"{name}: {', '.join(failures) or 'NOT DETECTED'}{details}", flush=True)
    return bool(failures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutations to apply; all by default")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--seed-factor", type=int, default=20, help="see LUMEN_MODEL_SEED_FACTOR")
    parser.add_argument("--verbose", action="store_true", help="print the schedules")
    options = parser.parse_args()
    mutations: dict[str, Mutation] = tomllib.loads((CRATE_DIRECTORY / "mutations.toml").read_text())
    mutations = {name: mutations[name] for name in options.names or mutations}
    with tempfile.TemporaryDirectory() as temporary_directory:
        workspace = Path(temporary_directory)
        for file_name in ["Cargo.toml", "Cargo.lock"]:
            shutil.copy(REPOSITORY / file_name, workspace)
        for directory_name in [".cargo", "crates"]:
            shutil.copytree(REPOSITORY / directory_name, workspace / directory_name)
        for name, mutation in mutations.items():
            create_mutant(workspace, name, mutation)
        executables = build_tests(workspace, mutations, "model")
        executables |= build_tests(workspace, mutations, "rules")
        with ThreadPoolExecutor(options.jobs) as pool:
            results = [
                pool.submit(run_mutant, name, mutation, executables[name], options)
                for name, mutation in mutations.items()
            ]
    sys.exit(not all(result.result() for result in results))


if __name__ == "__main__":
    main()
