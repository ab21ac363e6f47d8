"""The clients of a run, by role."""

import itertools
import random

from harness import Node
from harness.messages import Item
from harness.polling import wait_until_async

from .clients import Client, CursorlessClient, LibraryClient, RawClient
from .options import Options
from .records import LIBRARY_KINDS, RAW_KINDS, History

CLIENT_CLASSES: dict[str, type[Client]] = {"raw": RawClient, "cursorless": CursorlessClient}


class Applications:
    def __init__(self, history: History) -> None:
        self.history = history
        # One per node that has an application. The managers are those of them that change groups.
        self.clients: list[Client] = []
        self.managers: list[Client] = []
        # The further shared subscribers on the node of the last client.
        self.workers: list[LibraryClient] = []
        # The subscribers on nodes that are in no group, so that the checker sees any misdirected message.
        self.observers: list[Client] = []
        # The answer to the creation of the raw clients' token, and their earlier tokens.
        self.team_token: Item | None = None
        self.revoked_tokens: list[str] = []

    async def start_clients(self, nodes: list[Node], options: Options) -> None:
        kinds = itertools.cycle(random.sample([*LIBRARY_KINDS, *RAW_KINDS], 5))
        for node, next_kind in zip(nodes, kinds, strict=False):
            is_shared = node is nodes[-1] and options.worker_count > 0
            kind = random.choice(LIBRARY_KINDS) if is_shared else next_kind
            self.clients.append(CLIENT_CLASSES.get(kind, LibraryClient)(self.history, node, kind, is_shared))
        self.managers = [client for client in self.clients if client.kind in LIBRARY_KINDS][: options.max_manager_count]
        for _ in range(options.worker_count):
            self.add_worker()
        await wait_until_async(lambda: all(client.is_subscribed for client in self.clients), "all subscriptions", 30)

    def add_worker(self) -> None:
        self.workers.append(LibraryClient(self.history, self.clients[-1].node, random.choice(LIBRARY_KINDS), True))

    def remove_worker(self) -> LibraryClient:
        return self.workers.pop(random.randrange(len(self.workers)))

    def add_observer(self, node: Node) -> None:
        self.observers.append(RawClient(self.history, node, "raw"))

    def check_revoked_tokens(self, nodes: list[Node]) -> None:
        for node, token in itertools.product(nodes, self.revoked_tokens):
            status, _ = node.send_http("GET", "/v1/status", headers={"Authorization": f"Bearer {token}"})
            if status != 401:
                self.history.record_violation("revoked token", f"{node} has answered with the status {status}")

    async def close(self) -> None:
        for client in [*self.clients, *self.workers, *self.observers]:
            await client.close()
