"""One cluster serves all tests; each test uses its own tables, or only reads the shared ones."""

import shutil

import duckdb
import pyarrow as pa
import pytest

pytest.register_assert_rewrite("cluster", "comparison", "outcome_matrix")

from cluster import start_cluster  # noqa: E402
from python_package import stage_package  # noqa: E402
from sample_data import generate_rows  # noqa: E402

stage_package()

APPEND_COUNT = 6
APPEND_ROWS = 5000
REORGANIZATIONS = {
    "appended": [],
    "split": [("split", "--columns", "lon,lat", "--box=-180,-90,180,90")] * 3,
    "indexed": [
        *[("index", "--column", column) for column in ["i32", "f64", "label", "ts_us", "price"]],
        ("index", "--column", "i16", "--include", "id,f32,label"),
    ],
    "reclustered": [
        ("index", "--column", "i8"),
        ("recluster", "--by", "label,f64", "--where", "id >= 10000"),
        ("recluster", "--by", "ts_us", "--where", "id < 5000"),
    ],
}


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with start_cluster(directory) as running_cluster:
        yield running_cluster
    shutil.rmtree(directory)


@pytest.fixture(scope="session")
def client(cluster):
    """Does not organize, so that each table keeps its layout."""
    import restow

    with restow.connect(cluster.cluster_file, organize=False) as python_client:
        yield python_client


@pytest.fixture(scope="session")
def exchange_client(cluster):
    """Like `client`, and runs on the nodes every operator that can run there."""
    import restow

    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("RESTOW_EXCHANGES", "always")
        python_client = restow.connect(cluster.cluster_file, organize=False)
        python_client.sql("SELECT 1").to_arrow()
    with python_client:
        yield python_client


@pytest.fixture(scope="session")
def numbers(cluster):
    """Creates the table `numbers`, whose column `n` counts a million rows."""
    cluster.append_rows("numbers", pa.table({"n": range(1_000_000)}))


@pytest.fixture(scope="session")
def sample_rows():
    return generate_rows(APPEND_COUNT * APPEND_ROWS)


@pytest.fixture(scope="session")
def layouts(cluster, sample_rows):
    """The names of tables that hold `sample_rows` in one order of `_row_id` and in different layouts."""
    for table_name, commands in REORGANIZATIONS.items():
        for offset in range(0, len(sample_rows), APPEND_ROWS):
            rows = sample_rows.slice(offset, APPEND_ROWS)
            cluster.append_rows(table_name, rows, "--container-rows", 3 * APPEND_ROWS)
        for command, *options in commands:
            cluster.run_command(command, table_name, *options)
    return list(REORGANIZATIONS)


@pytest.fixture
def engine():
    """The independent engine."""
    with duckdb.connect(config={"threads": 2}) as connection:
        connection.execute("SET TimeZone = 'UTC'")
        # Restow sorts nulls as the greatest value, as PostgreSQL does.
        connection.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
        yield connection


@pytest.fixture
def oracle(engine, sample_rows):
    """The independent engine, with `sample_rows` as the table `sample`."""
    engine.register("arrow_rows", sample_rows)
    engine.execute("CREATE TABLE sample AS SELECT * FROM arrow_rows")
    return engine


@pytest.fixture
def table_name(request):
    return "".join(character if character.isalnum() else "_" for character in request.node.name).lower()


@pytest.fixture
def browser(tmp_path):
    from console import start_browser

    with start_browser(tmp_path) as driver:
        yield driver
