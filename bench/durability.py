"""Extrapolates the reference fleet's shard count, loss rate and repair traffic. See journal/long-running-cluster.md."""

import math
import random
from collections.abc import Callable, Iterator

PEER_COUNT, GROUP_COUNT, RECORD_BYTES = 150_000, 3_000_000, 500
# The rates `min(MAX_GROUP_RATE, ZIPF_SCALE / rank)` add up to 500,000 sends per second.
ZIPF_SCALE, MAX_GROUP_RATE = 43_700, 500
MEAN_LIFETIME_SECONDS, DISK_LOSS_PROBABILITY = 6000, 0.1
SECONDS_PER_DAY = 86_400
# From `listcast-sim fleet durability`.
DETECTION_SECONDS, COPY_BYTES_PER_SECOND = 8.4, 10.8e6
# The product's thresholds. The depth gives 512 shards, about one for each of 500 hosts.
MIN_SHARD_DEPTH, SPLIT_MESSAGE_COUNT, EXTRA_REPLICA_MESSAGE_COUNT = 9, 500_000, 1 << 20
DEFERRAL_BYTES, DEFERRAL_SECONDS = 1 << 30, 300

# Maps a time to the probability that a replica's peer stays longer, that probability's integral up to the time, and
# its whole integral. All times are in mean lifetimes.
SurvivalFunction = Callable[[float], tuple[float, float, float]]


def get_exponential_survival(time: float) -> tuple[float, float, float]:
    return math.exp(-time), -math.expm1(-time), 1


def get_weibull_survival(time: float) -> tuple[float, float, float]:
    """For the shape 0.5, and a peer that has just joined."""
    root = math.sqrt(2 * time)
    return math.exp(-root), 1 - (1 + root) * math.exp(-root), 1


def get_residual_weibull_survival(time: float) -> tuple[float, float, float]:
    """For the shape 0.5, and a random live peer."""
    root = math.sqrt(2 * time)
    return (1 + root) * math.exp(-root), 3 - (3 + 3 * root + root**2) * math.exp(-root), 3


SURVIVAL_FUNCTIONS = {
    "uniform": get_exponential_survival,
    "heavy-tailed, new peers": get_weibull_survival,
    "heavy-tailed, random peers": get_residual_weibull_survival,
}


def split_shard(message_counts: list[float], generator: random.Random, depth: int = 0) -> Iterator[float]:
    """Yields the message count of each shard that results from groups with `message_counts`."""
    total_count = sum(message_counts)
    if depth >= MIN_SHARD_DEPTH and total_count - max(message_counts, default=0) <= SPLIT_MESSAGE_COUNT:
        yield total_count
        return
    halves: list[list[float]] = [[], []]
    for message_count in message_counts:
        halves[generator.getrandbits(1)].append(message_count)
    for half in halves:
        yield from split_shard(half, generator, depth + 1)


def evaluate_shard(message_count: float, get_survival: SurvivalFunction, has_log: bool) -> tuple[float, float, float]:
    """Returns the losses, backlog outages and repair bytes per second of a shard, or of a sealed segment."""
    backlog_bytes = message_count * RECORD_BYTES
    replica_count = 5 + (message_count >= EXTRA_REPLICA_MESSAGE_COUNT)
    delay_seconds = DETECTION_SECONDS + DEFERRAL_SECONDS * (backlog_bytes > DEFERRAL_BYTES)
    copy_probability, copy_time, stay_time = get_survival(backlog_bytes / COPY_BYTES_PER_SECOND / MEAN_LIFETIME_SECONDS)
    copy_seconds, cycle_seconds = copy_time * MEAN_LIFETIME_SECONDS, delay_seconds + stay_time * MEAN_LIFETIME_SECONDS
    departure_rate = replica_count / cycle_seconds
    incomplete_fraction = (delay_seconds + copy_seconds) / cycle_seconds
    outage_rate = departure_rate * copy_probability * incomplete_fraction ** (replica_count - 1)
    write_quorum = replica_count - 1
    quorum_departure_rate = departure_rate * write_quorum * (DETECTION_SECONDS / cycle_seconds) ** (write_quorum - 1)
    loss_rate = (
        outage_rate * DISK_LOSS_PROBABILITY + has_log * quorum_departure_rate
    ) * DISK_LOSS_PROBABILITY**write_quorum
    return loss_rate, outage_rate, departure_rate * copy_seconds * COPY_BYTES_PER_SECOND


def main() -> None:
    print("| Days retained | Layout | Lifetimes | Losses a year | Backlog outages a year | Repair, kbit/s per peer |")
    print("|--:|---|---|--:|--:|--:|")
    send_rates = [min(MAX_GROUP_RATE, ZIPF_SCALE / rank) for rank in range(1, GROUP_COUNT + 1)]
    for retained_days in (0.01, 0.2, 1):
        message_counts = [rate * SECONDS_PER_DAY * retained_days for rate in send_rates]
        shards = [(count, True) for count in split_shard(message_counts, random.Random(1))]
        # The alternative that is not built: few shards, which leave their backlogs behind in sealed segments.
        segment_count = round(sum(message_counts) / SPLIT_MESSAGE_COUNT)
        segments = [(SPLIT_MESSAGE_COUNT / 2, True)] * 2**MIN_SHARD_DEPTH + [
            (SPLIT_MESSAGE_COUNT, False)
        ] * segment_count
        for layout, units in {
            f"{len(shards):,} shards": shards,
            f"{segment_count:,} sealed segments": segments,
        }.items():
            for name, get_survival in SURVIVAL_FUNCTIONS.items():
                rates = (evaluate_shard(count, get_survival, has_log) for count, has_log in units)
                loss_rate, outage_rate, repair_rate = map(sum, zip(*rates, strict=True))
                yearly_counts = " | ".join(f"{365 * SECONDS_PER_DAY * rate:.2g}" for rate in (loss_rate, outage_rate))
                repair_kilobits = 8 * repair_rate / 1000 / PEER_COUNT
                print(f"| {retained_days} | {layout} | {name} | {yearly_counts} | {repair_kilobits:,.0f} |")


if __name__ == "__main__":
    main()
