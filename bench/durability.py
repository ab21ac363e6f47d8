"""Extrapolates the reference fleet's outages, losses and repair traffic. See journal/backlog-tier.md.

Lifetimes are exponential, and departures are independent except in the loss of a site. The repairs of a segment are
simulated with a fixed seed, and the rest is calculated.
"""

import argparse
import heapq
import math
import random
import statistics
from dataclasses import dataclass, replace

MIB, HOUR, DAY, YEAR = 1 << 20, 3600, 86_400, 365 * 86_400
PEER_COUNT, SHARD_COUNT, SITE_COUNT = 150_000, 512, 3
# A day of 500,000 sends a second, each stored in 365 bytes.
BACKLOG_BYTES = 500_000 * 365 * DAY
# The product's defaults.
REPLICA_COUNT, SEAL_BYTES, SEGMENT_BYTES, EXTRA_COPY_COUNT = 5, 512 * MIB, 32 * MIB, 3
SEGMENT_COUNT = BACKLOG_BYTES / SEGMENT_BYTES
# A shard's location rows for a day, and the messages that it saves while it seals one run.
BASE_ROW_BYTES = 33e6 + SEAL_BYTES / 3
# Assumption: a peer that keeps its disk returns after one of these times, each with equal probability.
ABSENCE_SECONDS = (60, HOUR, 23 * HOUR)
SAMPLE_COUNT = 2000


@dataclass(frozen=True)
class Scenario:
    detection_seconds: float
    replica_bytes_per_second: float
    repair_seconds: float
    departures_per_second: float = 25
    disk_loss_probability: float = 0.1
    copy_count: int = 5

    @property
    def lifetime_seconds(self) -> float:
        return PEER_COUNT / self.departures_per_second


@dataclass(frozen=True)
class Cost:
    yearly_outage_count: float
    yearly_loss_count: float
    repair_bytes_per_second: float


def evaluate_shard(row_bytes: float, scenario: Scenario) -> Cost:
    """Charges a whole copy for every departure. The log's tail is lost if a write quorum departs before a failover."""
    lifetime, write_quorum = scenario.lifetime_seconds, REPLICA_COUNT - 1
    copy_lifetimes = row_bytes / scenario.replica_bytes_per_second / lifetime
    copy_seconds, cycle_seconds = -math.expm1(-copy_lifetimes) * lifetime, scenario.detection_seconds + lifetime
    departure_rate = REPLICA_COUNT / cycle_seconds
    incomplete_fraction = (scenario.detection_seconds + copy_seconds) / cycle_seconds
    outage_rate = departure_rate * math.exp(-copy_lifetimes) * incomplete_fraction**write_quorum
    quorum_rate = departure_rate * write_quorum * (scenario.detection_seconds / cycle_seconds) ** (write_quorum - 1)
    probability = scenario.disk_loss_probability
    loss_rate = (outage_rate * probability + quorum_rate) * probability**write_quorum
    return Cost(outage_rate * YEAR, loss_rate * YEAR, departure_rate * copy_seconds * scenario.replica_bytes_per_second)


def count_daily_repairs(scenario: Scenario, generator: random.Random) -> int:
    """Simulates one segment. A returning copy counts again while the segment has room in its list."""
    now, live_count, repair_count, event_times = 0.0, scenario.copy_count, 0, [float(DAY)]
    while now < DAY:
        departure_time = now + generator.expovariate(live_count / scenario.lifetime_seconds)
        if event_times[0] <= departure_time:
            now = heapq.heappop(event_times)
            live_count = min(live_count + 1, scenario.copy_count + EXTRA_COPY_COUNT)
            continue
        now, live_count = departure_time, live_count - 1
        if generator.random() >= scenario.disk_loss_probability:
            heapq.heappush(event_times, now + generator.choice(ABSENCE_SECONDS))
        if live_count < scenario.copy_count:
            live_count, repair_count = scenario.copy_count, repair_count + 1
    return repair_count


def evaluate_segments(scenario: Scenario) -> Cost:
    """An outage is a repair during which all other holders depart."""
    generator = random.Random(1)
    repair_rate = SEGMENT_COUNT * statistics.fmean(
        count_daily_repairs(scenario, generator) for _ in range(SAMPLE_COUNT)
    )
    probability = (scenario.detection_seconds + scenario.repair_seconds) / scenario.lifetime_seconds
    outage_count = repair_rate * YEAR / DAY * probability ** (scenario.copy_count - 1)
    loss_count = outage_count * scenario.disk_loss_probability**scenario.copy_count
    return Cost(outage_count, loss_count, repair_rate / DAY * SEGMENT_BYTES)


def estimate_site_outages(scenario: Scenario, window_seconds: float) -> float:
    """Returns the segments that are unreadable `window_seconds` after a site's loss, if none has been repaired."""
    probability = -math.expm1(-window_seconds / scenario.lifetime_seconds)
    lost_counts = ((scenario.copy_count + site) // SITE_COUNT for site in range(SITE_COUNT))
    return SEGMENT_COUNT * statistics.fmean(probability ** (scenario.copy_count - count) for count in lost_counts)


def print_scenario(name: str, scenario: Scenario) -> None:
    """The shards are at evenly spaced points of their sealing cycles."""
    sizes = (BASE_ROW_BYTES + SEAL_BYTES * (index + 0.5) / SHARD_COUNT for index in range(SHARD_COUNT))
    costs = [evaluate_segments(scenario), *(evaluate_shard(size, scenario) for size in sizes)]
    figures = [
        sum(cost.yearly_outage_count for cost in costs),
        sum(cost.yearly_loss_count for cost in costs),
        *(estimate_site_outages(scenario, seconds) for seconds in (60, 300)),
    ]
    kilobits = sum(cost.repair_bytes_per_second for cost in costs) * 8e-3 / PEER_COUNT
    print(f"| {name} | {' | '.join(f'{figure:.2g}' for figure in figures)} | {kilobits:,.0f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--detection-seconds", type=float, default=8.4, help="from a departure until it is marked down")
    parser.add_argument("--replica-rate", type=float, default=10.8e6, help="bytes per second of a replica's copy")
    parser.add_argument("--repair-seconds", type=float, default=5.0, help="from then until a segment has a new copy")
    arguments = parser.parse_args()
    base = Scenario(arguments.detection_seconds, arguments.replica_rate, arguments.repair_seconds)
    print("| Scenario | Outages a year | Losses a year | Site loss, 60 s | 300 s | Repair, kbit/s per peer |")
    print("|---|--:|--:|--:|--:|--:|")
    for copy_count in (5, 6):
        for rate in (25, 50):
            for probability in (0.1, 1):
                scenario = replace(
                    base, departures_per_second=rate, disk_loss_probability=probability, copy_count=copy_count
                )
                print_scenario(
                    f"{copy_count} copies, {rate} departures/s, {probability:.0%} destroy the disk", scenario
                )


if __name__ == "__main__":
    main()
