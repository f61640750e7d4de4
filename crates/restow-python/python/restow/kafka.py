"""Loads Kafka topics into a table, each message exactly once. It needs the package `confluent-kafka`.

The table stores each partition's offset with its rows, and rejects a batch that does not start there.
The consumer group only divides the partitions among processes, so neither a crash nor a process that has lost
its partitions unawares can repeat or skip a message.
"""

import json
import logging
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import confluent_kafka
import pyarrow as pa
from confluent_kafka import KafkaError, KafkaException, Message, TopicPartition

from restow import _native
from restow._client import Client
from restow._input import TextOptions
from restow.errors import (
    ConflictError,
    InvalidInputError,
    OutcomeUnknownError,
    OverloadedError,
    UnavailableError,
)

__all__ = ["IngestTotals", "ingest"]

REJECTED_SCHEMA = pa.schema(
    [
        ("topic", pa.string()),
        ("kafka_partition", pa.int32()),
        ("kafka_offset", pa.int64()),
        ("message_key", pa.binary()),
        ("message_value", pa.binary()),
        ("error", pa.string()),
    ]
)
MAX_BATCH_BYTES = 64 << 20
MAX_BATCH_MESSAGES = 500_000
POLL_SECONDS = 0.1
RETRY_SECONDS = 0.5
APPEND_THREAD_COUNT = 16
TRANSIENT_ERRORS = (OutcomeUnknownError, OverloadedError, UnavailableError)

Decoder = Callable[[Message], Mapping[str, object]]
logger = logging.getLogger(__name__)


@dataclass
class IngestTotals:
    """What one call of `ingest` is known to have appended."""

    row_count: int = 0
    rejected_count: int = 0


def ingest(
    client: Client,
    table: str,
    topics: str | Sequence[str],
    config: Mapping[str, Any],
    *,
    rejected_table: str | None = None,
    decode: Decoder | None = None,
    text_options: TextOptions | None = None,
    batch_seconds: float = 1.0,
    stop: threading.Event | None = None,
    stop_at_end: bool = False,
) -> IngestTotals:
    """Appends one row for each message of `topics` to the existing `table`, from where the table ends.

    `config` has the settings of librdkafka, at least `bootstrap.servers`. A message is a JSON object, whose
    values convert as in a JSON Lines file with `text_options`, unless `decode` turns it into a dictionary.
    A message that the table cannot hold, or for which `decode` raises `ValueError`, goes to `rejected_table`,
    which is `<table>_rejected` by default, and is created when needed.

    It appends every `batch_seconds`, and returns once `stop` is set, or with `stop_at_end` once it has read
    its partitions to their ends. It waits through outages of either cluster.
    """
    if not 0 < batch_seconds <= 60:
        raise InvalidInputError(f"batch_seconds is {batch_seconds}; pass a number above 0 and up to 60")
    rejected_table = rejected_table or f"{table}_rejected"
    if rejected_table.lower() == table.lower():
        raise InvalidInputError(f"rejected_table is {rejected_table!r}; pass another name than that of table")
    writer = PartitionWriter(client, table, rejected_table, decode, text_options or TextOptions())
    # A missing table is reported before the group rebalances for this process.
    client.get_offsets(table)
    # Messages that Kafka has deleted before they were read are an error, unless `config` accepts the gap.
    defaults = {"group.id": f"restow-{table.lower()}", "auto.offset.reset": "error"}
    required = {"enable.auto.offset.store": False, "enable.partition.eof": True}
    consumer = confluent_kafka.Consumer({**defaults, **config, **required})
    try:
        strategy = config.get("partition.assignment.strategy")
        is_cooperative = strategy == "cooperative-sticky" or config.get("group.protocol") == "consumer"
        reader = TopicReader(consumer, writer, stop or threading.Event(), is_cooperative)
        return reader.run([topics] if isinstance(topics, str) else list(topics), batch_seconds, stop_at_end)
    finally:
        consumer.close()


@dataclass
class Partition:
    """An assigned partition, from one read of the stored offsets to the next."""

    topic: str
    index: int
    end: int | None = None
    """Where the table ends, if it has any of the partition."""
    rejected_count: int = 0
    """The source's offset in the rejected table. Kafka's offsets can reach that table in any order."""
    rejected_offsets: set[int] = field(default_factory=set)
    """Those from `end` on that the rejected table has already."""
    messages: list[Message] = field(default_factory=list)
    is_at_end: bool = False

    def get_source(self) -> str:
        return f"{self.topic}/{self.index}"

    def get_position(self) -> TopicPartition:
        offset = confluent_kafka.OFFSET_BEGINNING if self.end is None else self.end
        return TopicPartition(self.topic, self.index, offset)


def get_offset(message: Message) -> int:
    offset = message.offset()
    assert offset is not None
    return offset


@dataclass
class PartitionWriter:
    client: Client
    table: str
    rejected_table: str
    decode: Decoder | None
    text_options: TextOptions

    def read_partitions(self, keys: Sequence[tuple[str, int]]) -> list[Partition]:
        """The count is read before the rejected offsets, so a rejection in between causes a conflict."""
        ends = self.client.get_offsets(self.table)
        has_rejections = self.rejected_table.lower() in (name.lower() for name in self.client.list_tables())
        counts = self.client.get_offsets(self.rejected_table) if has_rejections else {}
        quoted_name = self.rejected_table.replace('"', '""')
        query = (
            f'SELECT kafka_offset FROM "{quoted_name}" '
            "WHERE topic = ? AND kafka_partition = ? AND kafka_offset >= ?"
        )
        partitions = [Partition(*key) for key in keys]
        for partition in partitions:
            partition.end = ends.get(partition.get_source())
            partition.rejected_count = counts.get(partition.get_source(), 0)
            if partition.rejected_count:
                result = self.client.sql(query, [partition.topic, partition.index, partition.end or 0])
                partition.rejected_offsets = set(result.to_arrow().column(0).to_pylist())
        return partitions

    def write_messages(self, partition: Partition) -> IngestTotals:
        """Stores the rejected messages first, since the append of the others moves the offset past them."""
        first_offset = get_offset(partition.messages[0])
        # Compaction and transaction markers leave offsets without a message.
        start = first_offset if partition.end is None else partition.end
        end = get_offset(partition.messages[-1]) + 1
        if first_offset < start:
            raise InvalidInputError(
                f"table {self.table!r} has {partition.get_source()!r} up to offset {start}, but Kafka "
                f"continues at {first_offset}; if the topic was created again, use another table"
            )
        messages = partition.messages
        if partition.rejected_offsets:
            messages = [it for it in messages if it.offset() not in partition.rejected_offsets]
        messages, values, rejections = self.decode_messages(messages)
        connection = self.client._connection
        batch = connection.parse_messages(self.table, values, self.text_options)
        rejections += [(messages[index], cause) for index, cause in batch.list_rejections()]
        if rejections:
            self.write_rejections(partition, rejections)
        commit = _native.Commit.for_source(None, partition.get_source(), start, end)
        _, row_count, _ = connection.append_messages(batch, commit)
        partition.end = end
        partition.messages = []
        partition.rejected_offsets = {offset for offset in partition.rejected_offsets if offset >= end}
        return IngestTotals(row_count, len(rejections))

    def decode_messages(
        self, messages: list[Message]
    ) -> tuple[list[Message], list[bytes], list[tuple[Message, str]]]:
        """Returns the decoded messages, their JSON, and the others."""
        if self.decode is None:
            return messages, [message.value() or b"" for message in messages], []
        decoded, values, rejections = [], [], []
        for message in messages:
            try:
                values.append(json.dumps(self.decode(message), default=format_value).encode())
                decoded.append(message)
            except ValueError as error:
                rejections.append((message, ascii(error)))
        return decoded, values, rejections

    def write_rejections(self, partition: Partition, rejections: list[tuple[Message, str]]) -> None:
        rows = [
            (partition.topic, partition.index, it.offset(), it.key(), it.value(), cause)
            for it, cause in rejections
        ]
        data = pa.Table.from_arrays(list(zip(*rows, strict=True)), schema=REJECTED_SCHEMA)
        counts = (partition.rejected_count, partition.rejected_count + len(rows))
        self.client.append(
            self.rejected_table, data, source=partition.get_source(), offsets=counts, create=True
        )
        partition.rejected_count = counts[1]


def format_value(value: object) -> str:
    """Returns the text from which a column reads a timestamp, a decimal or bytes."""
    return value.hex() if isinstance(value, bytes) else str(value)


class TopicReader:
    def __init__(
        self,
        consumer: confluent_kafka.Consumer,
        writer: PartitionWriter,
        stop: threading.Event,
        is_cooperative: bool,
    ) -> None:
        self.is_cooperative = is_cooperative
        self.consumer = consumer
        self.writer = writer
        self.stop = stop
        self.partitions: dict[tuple[str | None, int | None], Partition] = {}
        self.is_assigned = False

    def run(self, topics: list[str], batch_seconds: float, stop_at_end: bool) -> IngestTotals:
        self.consumer.subscribe(topics, on_assign=self.assign_partitions, on_revoke=self.revoke_partitions)
        totals = IngestTotals()
        with ThreadPoolExecutor(APPEND_THREAD_COUNT) as executor:
            while not self.stop.is_set() and not (stop_at_end and self.is_at_end()):
                self.collect_messages(time.monotonic() + batch_seconds, stop_at_end)
                partitions = [partition for partition in self.partitions.values() if partition.messages]
                writes = [executor.submit(self.writer.write_messages, partition) for partition in partitions]
                failed_partitions = []
                for partition, write in zip(partitions, writes, strict=True):
                    try:
                        written = write.result()
                    except (ConflictError, *TRANSIENT_ERRORS) as error:
                        logger.warning("reading %s again: %s", partition.get_source(), error)
                        failed_partitions.append((partition.topic, partition.index))
                        continue
                    totals.row_count += written.row_count
                    totals.rejected_count += written.rejected_count
                    # Only Kafka's monitoring reads these.
                    with suppress(KafkaException):
                        self.consumer.store_offsets(offsets=[partition.get_position()])
                if failed_partitions:
                    self.stop.wait(RETRY_SECONDS)
                    self.rewind_partitions(failed_partitions)
        return totals

    def rewind_partitions(self, keys: list[tuple[str, int]]) -> None:
        for position in self.load_positions(keys):
            self.consumer.seek(position)

    def is_at_end(self) -> bool:
        return self.is_assigned and all(partition.is_at_end for partition in self.partitions.values())

    def collect_messages(self, deadline: float, stop_at_end: bool) -> None:
        message_count = byte_count = 0
        while (
            time.monotonic() < deadline
            and message_count < MAX_BATCH_MESSAGES
            and byte_count < MAX_BATCH_BYTES
            and not self.stop.is_set()
            and not (stop_at_end and self.is_at_end())
        ):
            # `consume` could return messages from before and after a rebalance together.
            message = self.consumer.poll(POLL_SECONDS)
            if message is None:
                continue
            partition = self.partitions.get((message.topic(), message.partition()))
            error = message.error()
            if error is not None and error.code() != KafkaError._PARTITION_EOF:
                # After a long outage of the table, the consumer joins its group again.
                if not error.retriable() and error.code() != KafkaError._MAX_POLL_EXCEEDED:
                    raise KafkaException(error)
                logger.warning("Kafka reports %s", error)
            elif partition is not None:
                partition.is_at_end = error is not None
                if error is None:
                    partition.messages.append(message)
                    message_count += 1
                    byte_count += len(message)

    def assign_partitions(self, consumer: confluent_kafka.Consumer, assigned: list[TopicPartition]) -> None:
        positions = self.load_positions([(it.topic, it.partition) for it in assigned])
        if self.is_cooperative:
            consumer.incremental_assign(positions)
        else:
            consumer.assign(positions)
        self.is_assigned = True

    def revoke_partitions(self, _: confluent_kafka.Consumer, revoked: list[TopicPartition]) -> None:
        self.is_assigned = False
        for partition in revoked:
            self.partitions.pop((partition.topic, partition.partition), None)

    def load_positions(self, keys: list[tuple[str, int]]) -> list[TopicPartition]:
        """Discards what was read of the partitions, and returns where to read them, unless it is stopped."""
        while not self.stop.is_set():
            try:
                partitions = self.writer.read_partitions(keys)
            except TRANSIENT_ERRORS as error:
                logger.warning("cannot read the offsets of table %r: %s", self.writer.table, error)
                self.stop.wait(RETRY_SECONDS)
            else:
                self.partitions.update(zip(keys, partitions, strict=True))
                return [partition.get_position() for partition in partitions]
        return []
