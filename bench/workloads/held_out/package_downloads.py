"""A registry's downloads of 60 days. One package has a tenth of them. Use `--threads` for bursts."""

from datetime import timedelta

from workload import (
    Context,
    Copy,
    Query,
    Template,
    Workload,
    format_literal,
    format_period,
    get_time_before_end,
)

PACKAGE = "zipf(i, 1, 200000, 0.5)"
CLIENT = "zipf(i // 8, 2, row_count // 50, 200)"

SELECT_LIST = f"""
    i AS download_id,
    arrival_time(i / row_count, 60) AS downloaded_at,
    choose({PACKAGE}, 3, ['core', 'web', 'data', 'test', 'cloud'])
        || '-' || hex_key({PACKAGE}, 4)[:7] AS package,
    (1 + uniform_integer({PACKAGE}, 5, 9)) || '.' || zipf(i, 6, 30, 1) || '.' || zipf(i, 7, 4, 1) AS version,
    concat_ws('.', 1 + uniform_integer({CLIENT}, 8, 220), uniform_integer({CLIENT}, 9, 256),
        uniform_integer({CLIENT}, 10, 256), uniform_integer({CLIENT}, 11, 256)) AS address,
    choose({CLIENT}, 12, ['US', 'CN', 'DE', 'IN', 'IE', 'JP', 'GB', 'SG', 'BR', 'FR']) AS country,
    choose({CLIENT}, 13, ['linux', 'macos', 'windows', 'freebsd']) AS system,
    uniform({CLIENT}, 14) < 0.6 AS is_automated,
    exp(11 + 1.8 * normal({PACKAGE}, 15))::BIGINT AS byte_count,
    CASE WHEN uniform(i, 16) < 0.98 THEN 200 ELSE choose(i, 17, [404, 429, 503]) END::SMALLINT AS status
"""


def query_download(context: Context) -> Query:
    return Query(
        f"SELECT * FROM {{table}} WHERE download_id = {context.sample_row()['download_id']}", "by_id"
    )


def query_latest_downloads(context: Context) -> Query:
    return Query(
        f"""SELECT download_id, downloaded_at, version, country FROM {{table}}
        WHERE package = {format_literal(context.sample_row()["package"])}
        ORDER BY download_id DESC LIMIT 5""",
        "by_package",
    )


def query_hourly_versions(context: Context) -> Query:
    start = get_time_before_end(context.draw_log_uniform(0.3, 20))
    period = format_period("downloaded_at", start, start + timedelta(hours=context.draw_log_uniform(1, 6)))
    return Query(
        f"""SELECT version, count(*) AS download_count FROM {{table}}
        WHERE package = {format_literal(context.sample_row()["package"])} AND {period}
        GROUP BY version ORDER BY download_count DESC, version LIMIT 3""",
        "by_package",
    )


def query_address_quota(context: Context) -> Query:
    start = format_literal(get_time_before_end(context.random.choice([1, 7])))
    return Query(
        f"""SELECT count(*), sum(byte_count) FROM {{table}}
        WHERE address = {format_literal(context.sample_row(0.02)["address"])} AND downloaded_at >= {start}""",
        "recent_by_address",
    )


WORKLOAD = Workload(
    SELECT_LIST,
    [
        Template(query_download, 1),
        Template(query_latest_downloads, 3),
        Template(query_hourly_versions, 2),
        Template(query_address_quota, 4),
    ],
    {
        "by_id": Copy("download_id"),
        "by_package": Copy("package, downloaded_at", "package, download_id, downloaded_at, version, country"),
        "recent_by_address": Copy(
            "address, downloaded_at",
            "address, downloaded_at, byte_count",
            f"downloaded_at >= {format_literal(get_time_before_end(7))}",
            8192,
        ),
    },
)
