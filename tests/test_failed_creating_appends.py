"""An append that creates its table and then fails says so."""

import json
from concurrent.futures import ThreadPoolExecutor

import adbc_driver_manager
import pyarrow as pa
import pytest
import restow
from cluster import INVALID_INPUT, wait_until
from gateway import get_root_token, start_gateway

# The column becomes a DATE, which cannot hold a time of day.
REJECTED_ROWS = pa.table({"day": pa.array([1], pa.date64())})
VALID_ROWS = pa.table({"day": pa.array([0], pa.date64())})
NOTE = "was created before this failure"


def write_file(cluster, rows):
    path = cluster.create_path(".arrow")
    with pa.ipc.new_file(path, rows.schema) as writer:
        writer.write_table(rows)
    return path


def run_failing_append(cluster, table, *row_sets):
    paths = [write_file(cluster, rows) for rows in row_sets]
    process = cluster.run_command("append", table, *paths, "--create", "--json", expected_code=INVALID_INPUT)
    return json.loads(process.stdout)["error"]["message"], process.stderr.decode()


def test_the_command_states_only_its_own_creation(cluster, table_name):
    assert all(NOTE in message for message in run_failing_append(cluster, table_name, REJECTED_ROWS))
    assert all(NOTE not in message for message in run_failing_append(cluster, table_name, REJECTED_ROWS))


def test_the_command_states_no_creation_beside_committed_files(cluster, table_name):
    _, stderr = run_failing_append(cluster, table_name, REJECTED_ROWS, VALID_ROWS)
    assert "other items have committed" in stderr and NOTE not in stderr


@pytest.mark.parametrize("is_file", [False, True])
def test_python_states_only_its_own_creation(cluster, client, table_name, is_file):
    data = write_file(cluster, REJECTED_ROWS) if is_file else REJECTED_ROWS
    for expects_note in [True, False]:
        with pytest.raises(restow.InvalidInputError, match="without loss") as raised:
            client.append(table_name, data, create=True)
        assert (NOTE in str(raised.value)) == expects_note


def test_one_of_several_first_appends_states_the_creation(client, table_name):
    def run_append(table):
        with pytest.raises(restow.InvalidInputError, match="without loss") as raised:
            client.append(table, REJECTED_ROWS, create=True)
        return NOTE in str(raised.value)

    with ThreadPoolExecutor(6) as executor:
        for number in range(5):
            assert sum(executor.map(run_append, [f"{table_name}_{number}"] * 6)) == 1


def test_an_exception_of_the_input_states_the_creation(client, table_name):
    def generate_batches():
        yield VALID_ROWS
        wait_until(lambda: table_name in client.list_tables())
        raise ValueError("the source has failed")

    with pytest.raises(ValueError) as raised:
        client.append(table_name, generate_batches(), create=True)
    assert any("created before this failure" in note for note in raised.value.__notes__)


def test_a_create_append_ingest_states_its_creation(cluster, table_name):
    with (
        start_gateway(cluster, "--no-organize") as gateway,
        gateway.connect(get_root_token(cluster)) as connection,
        connection.cursor() as cursor,
        pytest.raises(adbc_driver_manager.Error, match=NOTE),
    ):
        cursor.adbc_ingest(table_name, REJECTED_ROWS, mode="create_append")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the creation is a commit of its own")
def test_a_rejected_append_leaves_no_new_table(client, table_name):
    with pytest.raises(restow.InvalidInputError):
        client.append(table_name, REJECTED_ROWS, create=True)
    assert table_name not in client.list_tables()
