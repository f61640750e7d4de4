"""A help desk's ticket events of a year. Tenants are skewed, keys are strings, and results are small."""

from workload import (
    Context,
    Copy,
    Query,
    Template,
    Workload,
    format_list,
    format_literal,
    get_time_before_end,
)

TICKET = "(i // 6)"
TENANT = f"zipf({TICKET}, 1, 40000, 2)"
REQUESTER = f"({TENANT} * 100000 + zipf({TICKET}, 2, 3000, 5))"
AGENT = f"({TENANT} * 1000 + zipf({TICKET}, 3, 60, 2))"

SELECT_LIST = f"""
    'TCK-' || upper(hex_key({TICKET}, 4)[:10]) AS ticket_id,
    (i % 6)::TINYINT AS step,
    arrival_time(i / row_count, 365) AS happened_at,
    hex_key({TENANT}, 5)[:8] || '.helpdesk.example' AS tenant,
    'user' || hex_key({REQUESTER}, 6)[:9] || '@' || hex_key({TENANT}, 5)[:8] || '.example' AS requester,
    'agent/' || hex_key({AGENT}, 7)[:12] AS agent,
    choose(i, 8, ['reply', 'note', 'assign', 'solve', 'reopen', 'escalate', 'merge']) AS action,
    choose({TICKET}, 9, ['normal', 'low', 'high', 'urgent']) AS priority,
    choose({TICKET}, 10, ['email', 'chat', 'web', 'phone', 'api']) AS channel,
    'topic_' || zipf({TICKET}, 11, 900, 4) AS topic,
    exp(5 + 1.5 * normal(i, 12))::INTEGER AS wait_seconds,
    CASE WHEN uniform(i, 13) < 0.08 THEN (1 + uniform_integer(i, 14, 5))::TINYINT END AS rating
"""


def format_start(context: Context, max_days: float) -> str:
    return f"happened_at >= {format_literal(get_time_before_end(context.draw_log_uniform(1, max_days)))}"


def query_ticket(context: Context) -> Query:
    ticket_id = format_literal(context.sample_row(0.1)["ticket_id"])
    return Query(f"SELECT * FROM {{table}} WHERE ticket_id = {ticket_id} ORDER BY step", "by_ticket")


def query_missing_ticket(context: Context) -> Query:
    ticket_id = f"TCK-{context.random.getrandbits(40):010X}"
    return Query(f"SELECT count(*) FROM {{table}} WHERE ticket_id = '{ticket_id}'", "by_ticket")


def query_requester_history(context: Context) -> Query:
    return Query(
        f"""SELECT happened_at, ticket_id, step, action FROM {{table}}
        WHERE requester = {format_literal(context.sample_row(0.2)["requester"])}
        ORDER BY happened_at DESC, ticket_id, step LIMIT 10""",
        "by_requester",
    )


def query_tenant_backlog(context: Context) -> Query:
    return Query(
        f"""SELECT priority, count(*), avg(wait_seconds) FROM {{table}}
        WHERE tenant = {format_literal(context.sample_row()["tenant"])} AND {format_start(context, 30)}
        GROUP BY priority""",
        "recent_by_tenant",
    )


def query_agent_ratings(context: Context) -> Query:
    agents = format_list(context.sample_values("agent", int(context.draw_log_uniform(1, 12)), 0.05))
    return Query(
        f"""SELECT agent, count(rating), avg(rating) FROM {{table}}
        WHERE agent IN {agents} AND {format_start(context, 30)} GROUP BY agent""",
        "recent_by_agent",
    )


RECENT = f"happened_at >= {format_literal(get_time_before_end(30))}"
WORKLOAD = Workload(
    SELECT_LIST,
    [
        Template(query_ticket, 5),
        Template(query_missing_ticket, 0.5),
        Template(query_requester_history, 3),
        Template(query_tenant_backlog, 2),
        Template(query_agent_ratings, 1),
    ],
    {
        "by_ticket": Copy("ticket_id", row_group_rows=65_536),
        "by_requester": Copy("requester, happened_at", "requester, happened_at, ticket_id, step, action"),
        "recent_by_tenant": Copy(
            "tenant, happened_at", "tenant, happened_at, priority, wait_seconds", RECENT, 8192
        ),
        "recent_by_agent": Copy("agent, happened_at", "agent, happened_at, rating", RECENT, 8192),
    },
)
