"""New observations that an import skips as published."""

import pytest

from cluster import Cluster
from expected_failures import expect_failure

SITES = [f"Plot {index},51.{index},4.{index}" for index in range(1, 6)]
SPECIES_NAMES = ["Owl", "Wren", "Robin", "Crow", "Heron", "Swift"]
OBSERVATIONS = [f"{site},2024-05-17,{name},2,Ann" for site in SITES for name in SPECIES_NAMES]
COUNTS_HEADER = "date,site,observer,robin,wren"


@expect_failure("a new row is paired with an unrelated record")
@pytest.mark.parametrize(
    ("published_lines", "new_lines"),
    [
        pytest.param(
            ["site,lat,lon", *SITES],
            ["site,lat,lon,date,species,count,observer", *OBSERVATIONS],
            id="site_list",
        ),
        pytest.param(
            [COUNTS_HEADER, "2024-05-01,Oak,Ann,2,", "2024-05-01,Elm,Ann,,1"],
            [COUNTS_HEADER, "2024-05-01,Oak,Ann,,3", "2024-05-01,Ash,Ann,1,"],
            id="other_species_column",
        ),
    ],
)
def test_unrelated_rows_are_not_similar(
    cluster: Cluster, is_control: bool, published_lines: list[str], new_lines: list[str]
) -> None:
    """The second file shares cells but no observation with the first."""
    author, *_ = cluster.add_peers(4)
    tables = [["plant,height", "Fern,3"] if is_control else published_lines, new_lines]

    for index, lines in enumerate(tables):
        path = cluster.directory / f"table-{index}.csv"
        path.write_text("\n".join(lines) + "\n")
        author.run_command("import", path, "--similar-rows=skip").check_returncode()

    row_count = sum(len(lines) - 1 for lines in tables)
    assert author.get_status()["store"]["own_record_count"] == row_count
