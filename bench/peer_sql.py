"""The main job's queries in the SQL that both peers accept."""

from collections.abc import Callable

from worker import Message

ROW_COLUMNS = "ts, shipment_id, lat, lon, temperature_c"
LOOKUP_COLUMNS = f"{ROW_COLUMNS}, status"
COPIED_COLUMNS = f"{LOOKUP_COLUMNS}, humidity_pct, battery_pct"
MICROSECONDS_PER_DAY = 86_400_000_000


def format_query(kind: str, parameters: Message, format_source: Callable[[Message], tuple[str, str]]) -> str:
    """`format_source` returns the table and the predicate of a window.

    The table `shipments` is a copy of COPIED_COLUMNS in the order of shipment_id. A float is written with an
    exponent, because DuckDB would otherwise read it as a decimal.
    """
    if kind == "lookup":
        return f"SELECT {LOOKUP_COLUMNS} FROM shipments WHERE shipment_id = {parameters['shipment_id']}"
    if kind == "table_scan":
        return (
            "SELECT count(*) FROM shipments WHERE temperature_c + humidity_pct * "
            f"{parameters['humidity_weight']}e0 - battery_pct > {parameters['threshold']}e0"
        )
    table, predicate = format_source(parameters.get("window", parameters))
    if kind == "aggregate":
        return (
            f"SELECT carrier, count(*), sum(temperature_c), max(temperature_c) FROM {table} "
            f"WHERE {predicate} GROUP BY carrier"
        )
    if kind == "program":
        # The arithmetic of examples/programs/cold_chain.wat, which keeps no row with a null argument.
        predicate += (
            " AND temperature_c IS NOT NULL AND humidity_pct IS NOT NULL "
            f"AND (abs(temperature_c - 5) > {parameters['tolerance_c']}e0 OR (100 - humidity_pct) / 5 < 2)"
        )
    return f"SELECT {ROW_COLUMNS} FROM {table} WHERE {predicate}"


def format_box(window: Message) -> str:
    return (
        f"lat BETWEEN {window['min_lat']}e0 AND {window['max_lat']}e0 "
        f"AND lon BETWEEN {window['min_lon']}e0 AND {window['max_lon']}e0"
    )
