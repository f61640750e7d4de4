"""Appends and reorganizations through the Python package."""

import itertools
import sqlite3
import sys
import time
import types
from contextlib import contextmanager

import numpy
import pandas
import polars
import pyarrow as pa
import pyarrow.parquet
import pytest
import restow
from cluster import wait_until
from comparison import assert_same_bits, assert_same_values

ROWS = pa.table({"n": [1, 2, None], "label": ["a", None, "é" * 20]})


def read_table(client, table_name):
    return client.sql(f"SELECT * FROM {table_name} ORDER BY _row_id").to_arrow()


@contextmanager
def expect_rejected_columns(client, table_name):
    """Makes an append fail once it has begun to read its source. The table is missing afterwards."""
    client.sql(f"CREATE TABLE {table_name} (unrelated BIGINT)")
    with pytest.raises(restow.InvalidInputError, match="column") as failure:
        yield failure
    client.sql(f"DROP TABLE {table_name}")


def test_every_column_type_round_trips(client, sample_rows, table_name):
    rows = sample_rows.slice(3, 5000)
    receipt = client.append(table_name, rows, id="first", create=True)
    assert (receipt.id, receipt.row_count) == ("first", 5000) and receipt.bytes_written > 0
    assert_same_bits(read_table(client, table_name), rows, table_name)


@pytest.mark.parametrize(
    "kind", ["batch", "reader", "iterable", "pandas", "polars", "categorical", "duckdb", "result", "parquet"]
)
def test_each_kind_of_input_gives_the_same_rows(client, engine, table_name, tmp_path, kind):
    pyarrow.parquet.write_table(ROWS, tmp_path / "rows.parquet")
    client.append("python_source", ROWS, id="once", create=True)
    frame = polars.from_arrow(ROWS)
    inputs = {
        "batch": lambda: ROWS.to_batches()[0],
        "reader": lambda: ROWS.to_reader(max_chunksize=1),
        "iterable": lambda: (part for part in [ROWS.slice(0, 1), frame[1:]]),
        "pandas": lambda: ROWS.to_pandas(types_mapper=pandas.ArrowDtype),
        "polars": lambda: frame,
        "categorical": lambda: frame.cast({"label": polars.Categorical}),
        "duckdb": lambda: engine.from_arrow(ROWS),
        "result": lambda: client.sql("SELECT * FROM python_source ORDER BY _row_id"),
        "parquet": lambda: tmp_path / "rows.parquet",
    }
    assert client.append(table_name, inputs[kind](), create=True).row_count == 3
    assert read_table(client, table_name) == ROWS


def test_a_polars_column_of_nulls_fits_any_type(client, table_name):
    client.append(table_name, ROWS.slice(0, 0), create=True)
    client.append(table_name, polars.DataFrame({"n": [1], "label": [None]}))
    assert read_table(client, table_name).to_pylist() == [{"n": 1, "label": None}]


def test_only_a_named_pandas_index_is_a_column(client, table_name):
    frame = pandas.DataFrame({"n": [5, 1, 7, 8], "label": list("abcd")})
    client.append(table_name, frame[frame.n > 2], create=True)
    client.append(table_name, frame[frame.n < 2].set_index("n"))
    assert read_table(client, table_name).to_pydict() == {"n": [5, 7, 8, 1], "label": list("acdb")}


@pytest.mark.parametrize(
    "index",
    [
        pandas.date_range("2026-01-01", periods=2),
        pandas.Index(["a", "b"]),
        pandas.Index([0.5, 1.5]),
        pandas.MultiIndex.from_tuples([(0, "a"), (1, "b")]),
    ],
    ids=["timestamps", "text", "floats", "levels"],
)
def test_an_unnamed_pandas_index_of_data_is_rejected(client, table_name, index):
    frame = pandas.DataFrame({"n": [4, 5]}, index=index)
    with pytest.raises(restow.InvalidInputError, match="unnamed index"):
        client.append(table_name, frame, create=True)
    assert table_name not in client.list_tables()
    client.append(table_name, frame.assign(key=index.get_level_values(-1)), create=True)
    client.append(table_name, frame.assign(key=index.get_level_values(-1)).iloc[:0])
    assert read_table(client, table_name).shape == (2, 2)


@pytest.mark.parametrize(
    "index",
    [
        pandas.Index([3, 1], dtype=object),
        pandas.Index([3, 1], dtype="Int64"),
        pandas.Index([3, 1], dtype="int64[pyarrow]"),
        pandas.MultiIndex.from_tuples([(0, 0), (1, 0)]),
    ],
    ids=["object", "nullable", "arrow", "levels"],
)
def test_an_unnamed_pandas_index_of_integers_is_left_out(client, table_name, index):
    client.append(table_name, pandas.DataFrame({"n": [4, 5]}, index=index), create=True)
    assert read_table(client, table_name).to_pydict() == {"n": [4, 5]}


@pytest.mark.parametrize("how", ["outer", "right"])
def test_the_row_numbers_of_a_merge_are_left_out(client, table_name, how):
    right = pandas.DataFrame({"w": [1, 2]}, index=["a", "z"])
    frame = pandas.DataFrame({"k": ["a", "b"]}).merge(right, left_on="k", right_index=True, how=how)
    client.append(table_name, frame, create=True)
    assert read_table(client, table_name).shape == frame.shape


def test_a_text_file_reads_as_on_the_command_line(cluster, client, table_name, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("Monthly report\nday;amount;code\n03/04/2026;1,5;N/A\n05/06/2026;2,5;x\n")
    with pytest.raises(restow.InvalidInputError, match="rows.csv"):
        client.append(table_name, path, create=True)
    options = restow.TextOptions(date_order="dmy", null_values=["N/A"])
    with pytest.warns(UserWarning, match="rows.csv"):
        client.append(table_name, str(path), create=True, text_options=options)
    cluster.run_command("append", table_name, path, "--date-order", "dmy", "--null-value", "N/A")
    rows = read_table(client, table_name)
    assert rows.slice(0, 2) == rows.slice(2) and rows["amount"].to_pylist() == [1.5, 2.5] * 2


def test_a_retry_with_the_same_id_adds_no_rows(client, table_name):
    first, retry = (client.append(table_name, ROWS, id="a", routing_key="k", create=True) for _ in range(2))
    assert first.version == retry.version and read_table(client, table_name) == ROWS
    with pytest.raises(restow.InvalidInputError) as failure:
        client.append(table_name, ROWS.slice(1), id="a", routing_key="k")
    assert failure.value.id == "a"


@pytest.mark.parametrize("exception", [ZeroDivisionError, KeyboardInterrupt])
def test_an_exception_in_the_input_appends_nothing(client, table_name, exception):
    def generate_batches():
        yield from ROWS.to_batches() * 20
        raise exception

    client.append(table_name, ROWS, create=True)
    for data in [generate_batches(), pa.RecordBatchReader.from_batches(ROWS.schema, generate_batches())]:
        with pytest.raises(exception):
            client.append(table_name, data)
    client.append(table_name, ROWS)
    assert len(read_table(client, table_name)) == 2 * len(ROWS)


def test_the_input_is_read_on_the_calling_thread(client, table_name):
    # SQLite rejects a cursor on another thread.
    cursor = sqlite3.connect(":memory:").execute("VALUES (1), (2), (3)")
    assert client.append(table_name, (pa.table({"n": row}) for row in cursor), create=True).row_count == 3


@pytest.mark.parametrize(
    ("data", "options", "exception", "message"),
    [
        (ROWS, {}, restow.InvalidInputError, "does not exist"),
        (ROWS, {"container_rows": 5}, restow.InvalidInputError, "create=True"),
        (ROWS, {"create": True, "write_streams": 0}, restow.InvalidInputError, "write_streams"),
        (ROWS, {"create": True, "timeout": -1}, restow.InvalidInputError, "timeout is -1"),
        (
            pa.table({"term": [pa.MonthDayNano([1, 0, 0])]}),
            {"create": True},
            restow.InvalidInputError,
            "term",
        ),
        (pandas.DataFrame({"mixed": [1, "a"]}), {"create": True}, restow.InvalidInputError, "mixed"),
        (ROWS["n"], {"create": True}, restow.InvalidInputError, "as a table"),
        ([], {"create": True}, restow.InvalidInputError, "no schema"),
        ("missing.csv", {"create": True}, restow.InvalidInputError, "missing.csv"),
        ({"n": [1]}, {"create": True}, TypeError, "pyarrow.table"),
        (None, {"create": True}, TypeError, "NoneType"),
    ],
)
def test_bad_input_is_rejected(client, data, options, exception, message):
    with pytest.raises(exception, match=message):
        client.append("python_rejected", data, **options)
    assert "python_rejected" not in client.list_tables()


def test_reorganizations_keep_the_rows(client, sample_rows, table_name):
    rows = sample_rows.select(["id", "lon", "lat", "i32"])
    for batch in rows.slice(0, 20000).to_batches(5000):
        client.append(table_name, batch, create=True)
    assert client.merge(table_name).row_count == 20000
    assert client.split(table_name, ("lon", "lat"), (-180, -90, 180, 90)).row_count == 20000
    client.append(table_name, rows.slice(20000))
    assert client.absorb(table_name, ["lon", "lat"]).row_count >= 10000
    added = client.index(table_name, "i32", include="id", id="covering")
    assert added.bytes_written > 0
    assert client.index(table_name, "i32", include="id", id="covering").version == added.version
    assert client.index(table_name, "i32", include=["id"], drop=True).version > added.version
    assert client.recluster(table_name, "i32", where="id < 0").items == ()
    assert client.recluster(table_name, ["lon", "lat"], curve=True).row_count == len(rows)
    assert_same_values(read_table(client, table_name), rows, table_name)
    with pytest.raises(restow.InvalidInputError, match="box"):
        client.split(table_name, ("lon", "lat"), (0, 1))


def test_a_stale_plan_is_a_conflict_with_a_report(client, sample_rows, table_name):
    base_version = client.append(table_name, sample_rows.select(["id", "i32"]), create=True).version
    client.recluster(table_name, "i32")
    with pytest.raises(restow.ConflictError) as failure:
        client.recluster(table_name, "id", base_version=base_version)
    (item,) = failure.value.report.items
    assert item.version is None and isinstance(item.error, restow.ConflictError)


def create_unordered_table(client, engine, table_name):
    rows = engine.sql("SELECT range * 7919 % 200000 AS key, range AS n FROM range(200000)")
    client.append(table_name, rows, create=True)


def count_scanned_rows(client, table_name, first_key=0):
    for key in range(first_key, 200000, 10000):
        result = client.sql(f"SELECT n FROM {table_name} WHERE key = {key}")
        assert len(result.to_arrow()) == 1
    return result.stats.rows_scanned


def test_organize_speeds_up_the_recorded_queries(client, engine, table_name):
    create_unordered_table(client, engine, table_name)
    initial_row_count = count_scanned_rows(client, table_name)
    plan = client.organize(table_name, dry_run=True)
    assert plan.items == () and any(advice.is_recommended for advice in plan.advice)
    assert client.organize(table_name).bytes_written > 0
    assert count_scanned_rows(client, table_name) < initial_row_count / 2
    assert client.get_organize_totals().review_count == 0


def test_a_default_client_organizes_in_the_background(cluster, engine, table_name):
    with restow.connect(cluster.cluster_file) as client:
        create_unordered_table(client, engine, table_name)
        # The filter cache reduces a repeated key to one zone, which leaves no waste to justify a change.
        first_keys = itertools.cycle(range(10000))

        def query_and_count_commits():
            count_scanned_rows(client, table_name, next(first_keys))
            return client.get_organize_totals().commit_count

        wait_until(query_and_count_commits)


@pytest.mark.parametrize("kind", ["reader", "generator", "iterator", "list of readers", "iterable"])
def test_an_input_that_a_failed_append_has_read_is_rejected(client, table_name, kind):
    class SharedIterable:
        def __iter__(self):
            return iterator

    parts = [pa.table({"n": [value]}) for value in range(100)]
    iterator = iter(parts)
    data = {
        "reader": pa.concat_tables(parts).to_reader(),
        "generator": (part for part in parts),
        "iterator": iterator,
        "list of readers": [part.to_reader() for part in parts],
        "iterable": SharedIterable(),
    }[kind]
    with expect_rejected_columns(client, table_name):
        client.append(table_name, data)
    with pytest.raises(restow.InvalidInputError, match="has already read"):
        client.append(table_name, data, create=True)
    with expect_rejected_columns(client, table_name):
        client.append(table_name, parts)
    assert client.append(table_name, parts, create=True).row_count == len(parts)


class BatchIterator:
    def __init__(self, batches):
        self.batches = batches

    def __iter__(self):
        return self

    def __next__(self):
        return next(self.batches)


@pytest.mark.parametrize("id", [None, "load"])
@pytest.mark.parametrize("source_kind", ["reader", "generator"])
@pytest.mark.parametrize("wrapper", ["expression", "argument", "map", "nested", "class"])
def test_a_new_iterator_around_a_used_source_is_rejected(client, table_name, wrapper, source_kind, id):
    def copy_batches(batches):
        yield from batches

    reader = pa.concat_tables(pa.table({"n": [value]}) for value in range(100)).to_reader()
    source = reader if source_kind == "reader" else (batch for batch in list(reader))
    create_input = {
        "expression": lambda: (batch for batch in source),
        "argument": lambda: copy_batches(source),
        "map": lambda: map(pa.record_batch, source),
        "class": lambda: BatchIterator(source),
        "nested": lambda: itertools.islice(copy_batches(filter(len, source)), 1000),
    }[wrapper]
    # A closed generator would close a generator that it delegates to.
    first_input = create_input()
    with expect_rejected_columns(client, table_name):
        client.append(table_name, first_input, id=id)
    with pytest.raises(restow.InvalidInputError, match="has already read"):
        client.append(table_name, create_input(), id=id, create=True)


@pytest.mark.parametrize("id", [None, "load"])
@pytest.mark.parametrize("batch_count", [2, 100])
def test_a_retry_by_id_needs_the_first_rows_in_any_order(client, table_name, id, batch_count):
    def append_batches(batches, **options):
        return client.append(table_name, pa.RecordBatchReader.from_batches(schema, batches), **options)

    def create_batches():
        numbers = (range(start, start + 300) for start in range(0, 300 * batch_count, 300))
        return [pa.record_batch({"n": part, "kind": ["a"] * 300}) for part in numbers]

    def fail_after_first_batch():
        yield next(source)
        raise restow.UnavailableError("the producer has failed")

    source, schema = iter(create_batches()), create_batches()[0].schema
    client.sql(f"CREATE TABLE {table_name} (n BIGINT, kind TEXT)")
    with pytest.raises(restow.UnavailableError) as failure:
        append_batches(fail_after_first_batch(), id=id)
    # The second retry finds the source exhausted.
    for _ in range(2):
        with pytest.raises(restow.InvalidInputError, match="has already read"):
            append_batches(source, id=failure.value.id)
    append_batches(reversed(create_batches()), id=failure.value.id)
    assert client.sql(f"SELECT * FROM {table_name}").to_arrow().num_rows == 300 * batch_count


def test_a_retry_by_id_may_correct_a_row_or_a_type(client, table_name):
    client.sql(f"CREATE TABLE {table_name} (n BIGINT)")
    for id, rejected, corrected in [("row", [1.5, 2, 3], [1.0, 2, 3]), ("type", [b"a", b"b"], [4, 5])]:
        with pytest.raises(restow.InvalidInputError):
            client.append(table_name, iter([pa.table({"n": rejected})]), id=id)
        assert client.append(table_name, iter([pa.table({"n": corrected})]), id=id).row_count == len(
            corrected
        )


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="without an id, it can be a new append")
def test_a_new_reader_around_a_used_source_is_rejected(client, table_name):
    source = pa.concat_tables(pa.table({"n": [value]}) for value in range(100)).to_reader()
    with expect_rejected_columns(client, table_name):
        client.append(table_name, pa.RecordBatchReader.from_batches(source.schema, source))
    with pytest.raises(restow.InvalidInputError, match="has already read"):
        client.append(table_name, pa.RecordBatchReader.from_batches(source.schema, source), create=True)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the sample shows no missing rows")
def test_a_retry_by_id_rejects_a_used_source_of_repeated_rows(client, table_name):
    rows = pa.table({"n": [value % 50 for value in range(20_000)]})
    source = iter(rows.to_batches(max_chunksize=1000))
    with expect_rejected_columns(client, table_name):
        client.append(table_name, pa.RecordBatchReader.from_batches(rows.schema, source), id="load")
    reader = pa.RecordBatchReader.from_batches(rows.schema, source)
    with pytest.raises(restow.InvalidInputError, match="has already read"):
        client.append(table_name, reader, id="load", create=True)


def fail_append(client, table_name, batch):
    """Makes an append with the id `load` fail after it has read `batch`, and leaves no table."""

    def generate_batches():
        yield batch
        raise RuntimeError("the producer has failed")

    # Without a table, the append could fail before the producer does.
    client.append(table_name, batch, create=True)
    with pytest.raises(RuntimeError, match="producer"):
        client.append(table_name, generate_batches(), id="load")
    client.sql(f"DROP TABLE {table_name}")


@pytest.mark.parametrize(
    ("first_type", "retry_name", "retry_type"),
    [
        ("int64", "n", "int32"),
        ("int64", "m", "int64"),
        ("int64", "m", "string"),
        ("int64", "n", pa.decimal128(30, 2)),
        ("float64", "n", "float32"),
        ("string", "n", "int64"),
        ("string", "n", pa.dictionary(pa.int32(), pa.string())),
        (pa.string_view(), "n", "string"),
        ("timestamp[s]", "n", "timestamp[us]"),
    ],
    ids=str,
)
@pytest.mark.parametrize("has_constant", [False, True])
@pytest.mark.parametrize("failure", ["producer", "other columns"])
def test_a_retry_by_id_rejects_a_used_source_of_renamed_or_cast_rows(
    client, table_name, first_type, retry_name, retry_type, has_constant, failure
):
    def convert_batch(batch, name=retry_name, data_type=retry_type):
        constant = {"kind": ["a"] * len(batch)} if has_constant else {}
        return pa.record_batch({name: batch[0].cast(data_type)} | constant)

    def append_batches(batches, *column, create=True):
        reader = pa.RecordBatchReader.from_batches(
            convert_batch(all_batches[0], *column).schema,
            (convert_batch(batch, *column) for batch in batches),
        )
        return client.append(table_name, reader, id="load", create=create)

    numbers = pa.array([n / 7 for n in range(20_000)] if first_type == "float64" else range(20_000))
    if first_type == pa.string_view():
        numbers = numbers.cast("string")
    all_batches = pa.table({"n": numbers.cast(first_type)}).to_batches(max_chunksize=1000)
    source = iter(all_batches)
    if failure == "producer":
        fail_append(client, table_name, convert_batch(next(source), "n", first_type))
        with pytest.raises(restow.InvalidInputError, match="has already read"):
            append_batches(source)
    else:
        with expect_rejected_columns(client, table_name):
            append_batches(source, "n", first_type, create=False)
        # The retry may succeed only if that append has taken no batch from the source.
        try:
            assert append_batches(source).row_count == 20_000
        except restow.InvalidInputError as error:
            assert "has already read" in str(error)
    assert append_batches(all_batches).row_count == 20_000
    assert client.sql(f"SELECT count(*) FROM {table_name}").to_arrow()[0].to_pylist() == [20_000]


@pytest.mark.parametrize(
    ("first", "corrected"),
    [
        ({"n": [1.5, 2.5, 3.5]}, {"n": [2, 3, 4]}),
        ({"n": ["1,000", "2,000"]}, {"n": [1000, 2000]}),
        ({"n": [1.0, 2.0]}, {"n": ["1", "2"]}),
        ({"n": [1, 2]}, {"n": pa.array([1000, 2000], "timestamp[ms]")}),
        ({"n": pa.array([0, 1], "timestamp[s]")}, {"n": pa.array([7, 8], pa.timestamp("s", "UTC"))}),
        ({"id": [1, 2], "cents": [150, 250]}, {"id": [1, 2], "price": [1.5, 2.5]}),
    ],
)
@pytest.mark.parametrize("failure", ["producer", "other columns"])
def test_a_retry_by_id_may_correct_values_with_their_type(client, table_name, first, corrected, failure):
    if failure == "producer":
        fail_append(client, table_name, pa.record_batch(first))
    else:
        with expect_rejected_columns(client, table_name):
            client.append(table_name, iter([pa.table(first)]), id="load")
    rows = pa.table(corrected)
    assert client.append(table_name, iter([rows]), id="load", create=True).row_count == len(rows)


def test_a_retry_by_id_rejects_a_source_that_yielded_after_the_failure(client, table_name):
    def read_slowly():
        # The upload fails meanwhile. If it fails later, the retry is rejected as well.
        time.sleep(0.5)
        yield from rows.to_batches(max_chunksize=500)

    rows = pa.table({"n": range(50_000)})
    source = read_slowly()
    with expect_rejected_columns(client, table_name):
        client.append(table_name, pa.RecordBatchReader.from_batches(rows.schema, source), id="load")
    with pytest.raises(restow.InvalidInputError, match="has already read"):
        client.append(
            table_name, pa.RecordBatchReader.from_batches(rows.schema, source), id="load", create=True
        )


def test_a_retry_with_the_stated_id_rejects_a_used_source(client, table_name):
    reader = pa.concat_tables(pa.table({"n": [value]}) for value in range(100)).to_reader()
    with expect_rejected_columns(client, table_name) as failure:
        client.append(table_name, (batch for batch in reader))
    with pytest.raises(restow.InvalidInputError, match="has already read"):
        client.append(table_name, (batch for batch in reader), id=failure.value.id, create=True)


def test_an_append_with_another_id_continues_a_source(client, table_name):
    def read_part():
        yield next(reader)

    reader = pa.concat_tables(pa.table({"n": [value]}) for value in range(2)).to_reader()
    with expect_rejected_columns(client, table_name):
        client.append(table_name, read_part(), id="first")
    with pytest.raises(restow.InvalidInputError, match="has already read"):
        client.append(table_name, read_part(), id="first", create=True)
    assert client.append(table_name, read_part(), id="second", create=True).row_count == 1


@pytest.mark.filterwarnings("error")
def test_a_warning_that_is_an_error_appends_nothing(client, table_name, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("Weekly report\nid,name\n1,a\n")
    with pytest.raises(UserWarning):
        client.append(table_name, path, create=True)
    assert table_name not in client.list_tables()


@pytest.mark.parametrize(
    "wrap_buffer",
    [
        lambda buffer: pa.table({"n": buffer}),
        lambda buffer: pandas.DataFrame({"n": buffer}, copy=False),
        lambda buffer: polars.DataFrame({"n": buffer}),
        lambda buffer: pa.table({"n": pa.DictionaryArray.from_arrays(range(len(buffer)), buffer)}),
    ],
    ids=["pyarrow", "pandas", "polars", "dictionary"],
)
def test_a_producer_can_refill_its_buffer(client, table_name, wrap_buffer):
    def generate_tables():
        buffer = numpy.empty(1000, "int64")
        for start in range(0, 7000, len(buffer)):
            buffer[:] = range(start, start + len(buffer))
            yield wrap_buffer(buffer)

    client.append(table_name, generate_tables(), create=True)
    assert read_table(client, table_name)["n"].to_pylist() == list(range(7000))


def test_a_large_batch_keeps_its_rows_in_order(client, table_name):
    numbers = pa.array(numpy.arange(1_500_003))
    rows = pa.table({"n": numbers, "text": numbers.cast(pa.string()), "half": numbers.cast(pa.float64())})
    client.append(table_name, rows.slice(2), create=True)
    assert read_table(client, table_name).equals(rows.slice(2))


def test_a_failed_append_does_not_block_its_id_under_another_routing_key(client, table_name):
    def generate_failure():
        yield pa.table({"n": [1]})
        raise OSError("the source has failed")

    client.sql(f"CREATE TABLE {table_name} (n BIGINT)")
    with pytest.raises(OSError, match="the source has failed"):
        client.append(table_name, generate_failure(), id="day", routing_key="first")
    assert (
        client.append(table_name, iter([pa.table({"n": [2]})]), id="day", routing_key="second").row_count == 1
    )


@pytest.mark.parametrize("is_first_wrapped", [False, True])
def test_a_new_iterator_around_a_used_reader_of_pandas_is_rejected(
    client, table_name, tmp_path, is_first_wrapped
):
    path = tmp_path / "rows.csv"
    # The first field becomes an unnamed index, for which a chunk is rejected before it is sampled.
    path.write_text("n\n" + "".join(f"row{n},{n}\n" for n in range(100)))
    with pandas.read_csv(path, chunksize=10) as chunks:
        with pytest.raises(restow.InvalidInputError, match="reset_index"):
            client.append(
                table_name, (it for it in chunks) if is_first_wrapped else chunks, id="load", create=True
            )
        with pytest.raises(restow.InvalidInputError, match="has already read"):
            client.append(table_name, (it.reset_index(drop=True) for it in chunks), id="load", create=True)
    with pandas.read_csv(path, chunksize=10) as chunks:
        corrected = (it.reset_index(drop=True) for it in chunks)
        assert client.append(table_name, corrected, id="load", create=True).row_count == 100


@pytest.mark.parametrize("scope", ["closure", "global"])
@pytest.mark.parametrize("statement", ["yield from source", "for _, batch in enumerate(source): yield batch"])
def test_a_new_generator_that_names_a_used_generator_is_rejected(client, table_name, scope, statement):
    source = (pa.table({"n": [value]}) for value in range(100))
    definitions = {"source": source} if scope == "global" else {}
    parameter = "source" if scope == "closure" else "_"
    exec(f"def bind({parameter}):\n def read_source():\n  {statement}\n return read_source", definitions)
    read_source = definitions["bind"](source)
    with expect_rejected_columns(client, table_name):
        client.append(table_name, read_source())
    with pytest.raises(restow.InvalidInputError, match="has already read"):
        client.append(table_name, read_source(), create=True)


@pytest.mark.parametrize("form", ["next", "comprehension", "argument"])
def test_a_retry_may_share_a_generator_of_numbers(client, table_name, form):
    def take_number(source):
        return [next(source)]

    def create_batches():
        if form == "next":
            yield pa.table({"n": [next(numbers)]})
        elif form == "comprehension":
            yield pa.table({"n": [next(numbers) for _ in range(1)]})
        else:
            yield pa.table({"n": take_number(numbers)})

    numbers = (number for number in itertools.count())
    with expect_rejected_columns(client, table_name):
        client.append(table_name, create_batches())
    assert client.append(table_name, create_batches(), create=True).row_count == 1


def test_a_retry_by_id_rejects_a_used_stream_that_is_no_iterator(client, table_name):
    class Stream:
        def __init__(self):
            self.batches = iter(rows.to_batches(max_chunksize=500))

        def __arrow_c_stream__(self, requested_schema=None):
            return pa.RecordBatchReader.from_batches(rows.schema, self.batches).__arrow_c_stream__()

    rows = pa.table({"n": range(50_000)})
    stream = Stream()
    with expect_rejected_columns(client, table_name):
        client.append(table_name, stream, id="load")
    with pytest.raises(restow.InvalidInputError, match="has already read"):
        client.append(table_name, stream, id="load", create=True)
    assert client.append(table_name, Stream(), id="load", create=True).row_count == len(rows)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="such a source looks like a counter")
def test_a_new_generator_that_calls_next_on_a_used_generator_is_rejected(client, table_name):
    def read_source():
        while (batch := next(source, None)) is not None:
            yield batch

    source = (pa.table({"n": [value]}) for value in range(100))
    with expect_rejected_columns(client, table_name):
        client.append(table_name, read_source())
    with pytest.raises(restow.InvalidInputError, match="has already read"):
        client.append(table_name, read_source(), create=True)


def test_a_new_iterator_around_a_used_json_reader_is_rejected(client, table_name, tmp_path):
    path = tmp_path / "rows.jsonl"
    path.write_text("".join(f'{{"n": {n}}}\n' for n in range(100)))
    with pandas.read_json(path, lines=True, chunksize=10) as chunks:
        with expect_rejected_columns(client, table_name):
            client.append(table_name, (it for it in chunks))
        with pytest.raises(restow.InvalidInputError, match="has already read"):
            client.append(table_name, (it for it in chunks), create=True)


def test_a_global_reader_with_the_name_of_an_attribute_is_no_source(client, table_name):
    definitions = {"ROWS": ROWS, "slice": ROWS.to_reader()}
    exec("def create_batches(): yield ROWS.slice(1)", definitions)
    with expect_rejected_columns(client, table_name):
        client.append(table_name, definitions["create_batches"]())
    assert client.append(table_name, definitions["create_batches"](), create=True).row_count == 2


@pytest.mark.parametrize(
    "form",
    [
        "chain",
        "expression",
        pytest.param("attribute", marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)),
        pytest.param("arguments", marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)),
    ],
)
def test_a_new_iterator_that_reaches_a_used_source_indirectly_is_rejected(client, table_name, form):
    def read_attribute(owner):
        for batch in owner.batches:
            yield batch.select(["n"])

    def read_arguments(*sources):
        for source in sources:
            for batch in source:
                yield batch.select(["n"])

    sources = [(pa.table({"n": [value]}) for value in range(100))]
    create_input = {
        "chain": lambda: itertools.chain.from_iterable(sources),
        "expression": lambda: (batch for source in sources for batch in source),
        "attribute": lambda: read_attribute(types.SimpleNamespace(batches=sources[0])),
        "arguments": lambda: read_arguments(*sources),
    }[form]
    with expect_rejected_columns(client, table_name):
        client.append(table_name, create_input())
    with pytest.raises(restow.InvalidInputError, match="has already read"):
        client.append(table_name, create_input(), create=True)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a plain loop shows its source")
def test_a_new_generator_that_loops_over_an_alias_of_a_used_generator_is_rejected(client, table_name):
    def read_source():
        batches = source
        for batch in batches:
            yield batch.select(["n"])

    source = (pa.table({"n": [value]}) for value in range(100))
    with expect_rejected_columns(client, table_name):
        client.append(table_name, read_source())
    with pytest.raises(restow.InvalidInputError, match="has already read"):
        client.append(table_name, read_source(), create=True)


@pytest.mark.xfail(strict=True, raises=restow.InvalidInputError, reason="each listed source counts as read")
def test_a_retry_accepts_the_unread_sources_of_a_chain(client, table_name):
    def generate_batches(is_failing):
        if is_failing:
            raise RuntimeError("the producer has failed")
        yield ROWS

    sources = [generate_batches(True), generate_batches(False)]
    with pytest.raises(RuntimeError, match="producer"):
        client.append(table_name, itertools.chain.from_iterable(sources), create=True)
    sources[0] = generate_batches(False)
    receipt = client.append(table_name, itertools.chain.from_iterable(sources), create=True)
    assert receipt.row_count == 2 * len(ROWS)


@pytest.mark.parametrize("options", [{}, {"create": True, "container_rows": 0}])
def test_an_append_that_cannot_start_leaves_its_source_unread(client, table_name, options):
    holder = types.SimpleNamespace(tables=(pa.table({"n": [n]}) for n in range(5)))

    def iter_tables():
        while (table := next(holder.tables, None)) is not None:
            yield table

    with pytest.raises(restow.InvalidInputError):
        client.append(table_name, iter_tables(), **options)
    client.append(table_name, iter_tables(), create=True)
    assert read_table(client, table_name)["n"].to_pylist() == list(range(5))


def test_an_append_ignores_a_library_that_is_being_imported(client, table_name, monkeypatch):
    for name in ("pandas", "polars"):
        monkeypatch.setitem(sys.modules, name, types.ModuleType(name))
    client.append(table_name, [ROWS], create=True)
    assert read_table(client, table_name).num_rows == len(ROWS)
