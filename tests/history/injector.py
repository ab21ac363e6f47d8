"""What all faults of a run share."""

import asyncio
import random
from collections.abc import Sequence
from typing import Any

from harness import Node, print_line

from .applications import Applications
from .nodes import NodeControl
from .records import History


async def sleep_randomly() -> None:
    await asyncio.sleep(random.choice([0.1, 0.5, 2, 4, 8]) * random.uniform(0.5, 1.2))


class Injector:
    def __init__(self, control: NodeControl, applications: Applications, history: History) -> None:
        self.control, self.applications, self.history, self.options = control, applications, history, control.options
        # The nodes that one fault keeps down, and that the others leave alone.
        self.absent_nodes: set[Node] = set()
        self.nodes_with_image: list[Node] = []
        self.background_tasks: list[asyncio.Task[None]] = []
        self.is_waiting_for_health = False

    def record_fault(self, action: str, nodes: Sequence[Node] = (), **fields: Any) -> None:
        self.history.append_record("fault", action=action, peers=[node.peer_id for node in nodes], **fields)
        print_line(f"t={self.history.get_time():.1f}", action, list(nodes), fields or "")

    def list_present_nodes(self) -> list[Node]:
        return [node for node in self.control.active if node not in self.absent_nodes]

    def list_storage_nodes(self) -> list[Node]:
        return [node for node in self.list_present_nodes() if node.is_storage]

    def list_removable_nodes(self) -> list[Node]:
        application_nodes = [client.node for client in self.applications.clients]
        return [node for node in self.list_storage_nodes() if node not in application_nodes]

    def choose_nodes(self, max_count: int = 3) -> list[Node]:
        return random.sample(self.list_present_nodes(), random.randint(1, max_count))

    async def poll_health(self, timeout_s: float, nodes: Sequence[Node] | None = None) -> bool:
        """Returns whether the cluster becomes healthy, with `nodes` or else with all that are present."""
        deadline = self.history.get_time() + timeout_s
        while self.history.get_time() < deadline:
            if await self.control.is_healthy(nodes or self.list_present_nodes()):
                return True
            await asyncio.sleep(0.3)
        return False

    async def require_health(self) -> bool:
        self.is_waiting_for_health = True
        is_healthy = await self.poll_health(90)
        self.is_waiting_for_health = False
        if not is_healthy:
            self.history.record_violation("no recovery", await asyncio.to_thread(self.control.describe_state))
        return is_healthy

    def check_exits(self) -> None:
        """Reports and restarts each node that has exited by itself."""
        for node in self.list_present_nodes():
            if not node.is_running() and node not in self.control.stopped_nodes:
                self.history.record_violation("node exited", f"{node} has exited with {node.process.returncode}")
                self.control.start_nodes([node])
