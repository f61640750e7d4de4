"""Runs the statements of `restow-bench second-schema` on DuckDB."""

import argparse
import time
import warnings

import duckdb
from worker import Message, Payload, encode_table, serve_requests


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", required=True)
    warnings.filterwarnings("ignore", "Arrow output on a DB-API result")
    connection = duckdb.connect()

    def handle_request(request: Message, _payload: bytes) -> tuple[Message, Payload]:
        """The reported times leave out the transfer to the benchmark."""
        start, cpu_start = time.perf_counter(), time.process_time()
        table = connection.execute(request["sql"]).to_arrow_table()
        times = {"seconds": time.perf_counter() - start, "cpu_seconds": time.process_time() - cpu_start}
        return times, encode_table(table)

    serve_requests(parser.parse_args().socket, handle_request)


if __name__ == "__main__":
    main()
