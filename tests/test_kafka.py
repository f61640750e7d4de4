"""The Kafka consumer, against the mock cluster of librdkafka, and the source offsets that it relies on."""

import datetime
import json
import subprocess
import sys

import confluent_kafka
import pyarrow as pa
import pytest
import restow
from cluster import wait_until
from restow.kafka import ingest

PARTITION_COUNT = 4
CONSUMER_SCRIPT = """
import json, sys, restow, restow.kafka
client = restow.connect(sys.argv[1], organize=False)
config = json.loads(sys.argv[3])
restow.kafka.ingest(client, sys.argv[2], "readings", config, batch_seconds=float(sys.argv[4]))
"""


class Kafka:
    """The brokers run on loopback, in threads of the producer."""

    def __init__(self):
        self.producer = confluent_kafka.Producer({"test.mock.num.brokers": 1, "log_level": 0})
        broker = next(iter(self.producer.list_topics("readings", timeout=30).brokers.values()))
        self.servers = f"{broker.host}:{broker.port}"
        self.group_count = 0

    def send_messages(self, values, partition=None):
        for index, value in enumerate(values):
            self.producer.produce(
                "readings", value, partition=index % PARTITION_COUNT if partition is None else partition
            )
        assert self.producer.flush(30) == 0

    def create_config(self):
        """A consumer in its own group reads all partitions, as one does that has missed a rebalance."""
        self.group_count += 1
        return {
            "bootstrap.servers": self.servers,
            "group.id": f"group-{self.group_count}",
            "fetch.wait.max.ms": 20,
        }


@pytest.fixture
def kafka():
    return Kafka()


def read_column(client, query):
    return client.sql(query).to_arrow().column(0).to_pylist()


def test_an_append_must_continue_its_source(client, table_name):
    def append_range(start, end, **options):
        rows = pa.table({"n": pa.array(range(start, end), pa.int64())})
        return client.append(
            table_name, rows, source="orders/3", offsets=(start, end), create=True, **options
        )

    first = append_range(5, 10, id="first")
    for start, end in [(5, 10), (9, 12), (11, 12)]:
        with pytest.raises(restow.ConflictError, match="up to 10"):
            append_range(start, end)
    append_range(10, 12)
    assert append_range(5, 10, id="first").version == first.version
    client.append(table_name, pa.table({"n": pa.array([], pa.int64())}), source="other", offsets=(0, 7))
    assert client.get_offsets(table_name) == {"orders/3": 12, "other": 7}
    assert read_column(client, f"SELECT n FROM {table_name} ORDER BY _row_id") == list(range(5, 12))


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"source": "a"}, "both or neither"),
        ({"offsets": (0, 1)}, "both or neither"),
        ({"source": "a", "offsets": (1, 1)}, "greater than the start"),
        ({"source": "a", "offsets": (-1, 1)}, "start of offsets"),
        ({"source": "a", "offsets": (0, 1, 2)}, "2 values"),
        ({"source": "", "offsets": (0, 1)}, "source has 0 bytes"),
        ({"source": "a", "offsets": (0, 1), "routing_key": "b"}, "routing_key"),
    ],
)
def test_invalid_offsets_are_rejected(client, options, expected):
    with pytest.raises(restow.InvalidInputError, match=expected):
        client.append("absent", pa.table({"n": [1]}), **options)


def test_messages_that_the_table_cannot_hold_go_to_the_rejected_table(client, kafka, table_name):
    client.sql(f"CREATE TABLE {table_name} (n BIGINT, ts TIMESTAMPTZ)")
    bad_values = [
        b'{"n": "x"}',
        b"n\n1",
        b"[1]",
        None,
        b'{"n": 1}{"n": 2}',
        b'{"other": 1}',
        b'{"n": 1.5}',
        b"\xff",
    ]
    values = [b'{"n": 0,\n"ts": "2026-01-31T08:00:00Z"}', *bad_values, b'{"n": 1}', b'{"n": "y"}']
    kafka.send_messages(values, partition=0)
    totals = ingest(client, table_name, "readings", kafka.create_config(), stop_at_end=True)
    assert (totals.row_count, totals.rejected_count) == (2, len(bad_values) + 1)
    assert client.sql(f"SELECT * FROM {table_name}").to_arrow().to_pydict() == {
        "n": [0, 1],
        "ts": [datetime.datetime(2026, 1, 31, 8, tzinfo=datetime.UTC), None],
    }
    query = f"SELECT message_value FROM {table_name}_rejected WHERE error <> '' ORDER BY kafka_offset"
    assert read_column(client, query) == [*bad_values, b'{"n": "y"}']
    assert client.get_offsets(table_name) == {"readings/0": len(values)}

    kafka.send_messages([b"7", b"seven"], partition=0)

    def decode(message):
        return {"n": int(message.value()), "ts": datetime.datetime(2026, 2, 1, tzinfo=datetime.UTC)}

    totals = ingest(client, table_name, ["readings"], kafka.create_config(), decode=decode, stop_at_end=True)
    assert (totals.row_count, totals.rejected_count) == (1, 1)
    assert read_column(client, f"SELECT n FROM {table_name}") == [0, 1, 7]


def test_killed_and_competing_consumers_store_each_message_once(cluster, client, kafka, table_name):
    client.sql(f"CREATE TABLE {table_name} (n BIGINT) WITH (container_rows = 3000)")
    numbers = []

    def start_consumer(batch_seconds):
        arguments = [cluster.cluster_file, table_name, json.dumps(kafka.create_config()), str(batch_seconds)]
        return subprocess.Popen(
            [sys.executable, "-c", CONSUMER_SCRIPT, *arguments], stderr=subprocess.DEVNULL
        )

    def send_until_stored(message_count):
        batch = range(len(numbers), len(numbers) + 100)
        numbers.extend(batch)
        kafka.send_messages([b"broken %d" % n if n % 37 == 0 else b'{"n": %d}' % n for n in batch])
        return sum(client.get_offsets(table_name).values()) >= message_count

    for _ in range(2):
        consumers = [start_consumer(batch_seconds) for batch_seconds in (0.01, 0.03, 0.1)]
        try:
            message_count = len(numbers) + 2000
            wait_until(lambda count=message_count: send_until_stored(count))
            assert all(consumer.poll() is None for consumer in consumers)
        finally:
            for consumer in consumers:
                consumer.kill()
                consumer.wait()
        kafka.send_messages(
            [
                b'{"n": %d}' % n if n % 37 else b"broken %d" % n
                for n in range(len(numbers), len(numbers) + 1000)
            ]
        )
        numbers.extend(range(len(numbers), len(numbers) + 1000))
    ingest(client, table_name, "readings", kafka.create_config(), stop_at_end=True)
    assert read_column(client, f"SELECT n FROM {table_name} ORDER BY n") == [n for n in numbers if n % 37]
    rejected = read_column(client, f"SELECT message_value FROM {table_name}_rejected")
    assert sorted(rejected) == sorted(b"broken %d" % n for n in numbers if n % 37 == 0)


def test_offsets_that_kafka_lacks_stop_the_consumer(client, kafka, table_name):
    client.append(table_name, pa.table({"n": [1]}), source="readings/0", offsets=(0, 1000), create=True)
    kafka.send_messages([b'{"n": 2}'], partition=0)
    with pytest.raises(confluent_kafka.KafkaException, match="out of range"):
        ingest(client, table_name, "readings", kafka.create_config(), stop_at_end=True)
    assert read_column(client, f"SELECT n FROM {table_name}") == [1]
