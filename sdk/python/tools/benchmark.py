"""Times the client. The arguments and the phases are described in sdk/benchmark.py."""

import asyncio
import json
import sys
from time import perf_counter

import listcast


async def measure_client(data_directory, group, payload_bytes, round_trip_count, batch_count, batch_size):
    payload = b"x" * payload_bytes
    client = await listcast.connect(data_directory=data_directory)
    await client.create_group(group, members=[client.peer_id])

    async def send_batches(count):
        for _ in range(count):
            for future in [client.send(group, payload) for _ in range(batch_size)]:
                await future

    async def receive_message(expected_sequence):
        while not isinstance(event := await subscription.receive(), listcast.Message):
            pass
        assert event.sequence == expected_sequence and event.payload == payload
        client.ack(event.group, event.sequence)

    start = perf_counter()
    await asyncio.gather(send_batches(batch_count // 2), send_batches(batch_count // 2))
    send_seconds = perf_counter() - start

    start = perf_counter()
    subscription = await client.subscribe()
    for sequence in range(1, batch_count * batch_size + 1):
        await receive_message(sequence)
    delivery_seconds = perf_counter() - start

    round_trip_seconds = []
    for _ in range(round_trip_count):
        start = perf_counter()
        await receive_message(await client.send(group, payload))
        round_trip_seconds.append(perf_counter() - start)
    await client.close()
    return {
        "send_seconds": send_seconds,
        "delivery_seconds": delivery_seconds,
        "round_trip_seconds": round_trip_seconds,
    }


print(json.dumps(asyncio.run(measure_client(*sys.argv[1:3], *map(int, sys.argv[3:])))))
