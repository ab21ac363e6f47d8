"""Selects the operations."""

import time
from typing import ClassVar

from .changes import Changes
from .deliveries import Deliveries
from .devices import Devices
from .messages import Messages
from .reads import Reads


class Scenario(Changes, Messages, Deliveries, Devices, Reads):
    WEIGHTS: ClassVar = {
        "create": 1, "delete": 1.5, "join": 8, "leave": 7, "update": 3, "set_admin": 1, "replace_admins": 1, "send": 34,
        "purge": 1.3, "delete_message": 2.5, "expiry": 1.5, "history_expiry": 0.8, "ack": 4, "subscription": 6,
        "pages": 6, "state": 2, "unread_count": 3, "show": 3, "members": 1.5, "receipts": 2, "list": 1,
        "crowd_change": 2.5, "bulk_send": 0.5, "bulk_deletion": 1, "device": 4, "device_removal": 0.5,
        "decommission": 0.5,
    }  # fmt: skip

    def run_operation(self):
        group = self.random.choice([*self.groups, self.groups[0]])
        [name] = self.random.choices(list(self.WEIGHTS), list(self.WEIGHTS.values()))
        name = "create" if not group.is_live and self.random.random() < 0.3 else name
        if name in ("purge", "expiry", "delete_message", "bulk_deletion"):
            self.receive_all_events()
        # A group with hundreds of recipients drops messages lazily, and `show` makes it do so.
        if self.crowds and name in ("pages", "unread_count", "show", "list", "delete_message"):
            for other in self.groups:
                self.call(None, "show", is_logged=False, group=other.name)
        getattr(self, f"run_{name}")(group)
        for other in self.groups:
            self.follow_eviction(other)
        if name in ("purge", "expiry"):
            self.last_recall_time = time.monotonic()
