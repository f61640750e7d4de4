"""Simulates how many clients choose between two copies. See journal/query-tail.md. Times are in ms."""

import heapq
import itertools
import random
from collections import deque
from dataclasses import dataclass

NODE_COUNT = 12
CLIENT_COUNT = 100
THREAD_COUNT = 6
DURATION = 4000
WARM_UP = 1000
REPORT_HALF_VALUE_AGE = 100


@dataclass
class NodeLoad:
    read_count: int = 0
    queue_delay: float = 0
    report_time: float = -1e9
    response_delay: float = 0

    def decay_delay(self, delay: float, now: float) -> float:
        return delay / (1 + (now - self.report_time) / REPORT_HALF_VALUE_AGE)


def simulate_p99(seed: int, shares_cores: bool, is_additive: bool, has_redirects: bool) -> int:
    """Shared cores get 600 concurrent queries, and separate machines 11 queries in each millisecond."""
    generator = random.Random(seed)
    partitions = [
        (index % NODE_COUNT, (index % NODE_COUNT + 1 + generator.randrange(NODE_COUNT - 1)) % NODE_COUNT)
        for index in range(72)
    ]
    weights = list(itertools.accumulate(generator.lognormvariate(0, 0.6) for _ in partitions))
    queues: list[deque[tuple[int, int, float]]] = [deque() for _ in range(NODE_COUNT)]
    speeds = [1.0] * NODE_COUNT
    credits = [0.0] * NODE_COUNT
    mean_durations = [1.0] * NODE_COUNT
    loads = [[NodeLoad() for _ in range(NODE_COUNT)] for _ in range(CLIENT_COUNT)]
    usual_durations = [1.0] * CLIENT_COUNT
    arrivals: list[tuple[float, int, int, int]] = []
    latencies = []

    def estimate_delay(node: int) -> float:
        return max(len(queues[node]) - THREAD_COUNT, 0) * mean_durations[node]

    def send_query(client: int, now: int) -> None:
        def estimate_latency(node: int) -> float:
            load = loads[client][node]
            delay = load.decay_delay(load.queue_delay, now)
            if is_additive:
                cost = delay + max(1, usual_durations[client] / 2) * (load.read_count + 1)
            else:
                cost = max((delay + 1) * (load.read_count + 1), load.decay_delay(load.response_delay, now))
            return cost * (1 + generator.random() * 1e-6)

        node, spare = sorted(generator.choices(partitions, cum_weights=weights)[0], key=estimate_latency)
        spare_load = loads[client][spare]
        limit = max(usual_durations[client], spare_load.decay_delay(spare_load.queue_delay, now)) + 10
        if has_redirects and estimate_delay(node) > limit:
            loads[client][node].queue_delay = estimate_delay(node)
            loads[client][node].report_time = now
            node = spare
        loads[client][node].read_count += 1
        heapq.heappush(arrivals, (now + generator.uniform(2, 10), client, node, now))

    for index in range(600 if shares_cores else 0):
        send_query(index % CLIENT_COUNT, 0)
    for now in range(DURATION):
        for _ in range(0 if shares_cores else 11):
            send_query(generator.randrange(CLIENT_COUNT), now)
        while arrivals and arrivals[0][0] <= now:
            arrival_time, client, node, send_time = heapq.heappop(arrivals)
            queues[node].append((client, send_time, arrival_time))
        for node in range(NODE_COUNT):
            if generator.random() < 0.01:
                speeds[node] = generator.lognormvariate(0, 0.35)
        total = sum(
            speed * min(len(queue), THREAD_COUNT) for speed, queue in zip(speeds, queues, strict=True)
        )
        for node, queue in enumerate(queues):
            if not queue:
                credits[node] = 0
                continue
            share = speeds[node] * min(len(queue), THREAD_COUNT) / total
            rate = min(12.5 * share, 12) if shares_cores else speeds[node]
            credits[node] += rate
            while credits[node] >= 1 and queue:
                credits[node] -= 1
                client, send_time, arrival_time = queue.popleft()
                mean_durations[node] += (1 / rate - mean_durations[node]) / 64
                read_count = loads[client][node].read_count - 1
                loads[client][node] = NodeLoad(read_count, estimate_delay(node), now, now - arrival_time)
                usual_durations[client] += (now - send_time - usual_durations[client]) / 4
                if now > WARM_UP:
                    latencies.append(now - send_time)
                if shares_cores:
                    send_query(client, now)
    return sorted(latencies)[len(latencies) * 99 // 100]


for has_redirects, is_additive in itertools.product([False, True], repeat=2):
    results = [
        [simulate_p99(seed, shares_cores, is_additive, has_redirects) for seed in range(3)]
        for shares_cores in [True, False]
    ]
    print(f"{has_redirects=} {is_additive=}: {results}")
