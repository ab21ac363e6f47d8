"""A member must catch up after one SIGSTOP of 8 s, on a link of 12 Mbit/s with a round trip of 140 ms and a queue of 50 ms.

The group's payloads take 82% of the link. `--control` omits the pause.
"""

import os
import sys
from pathlib import Path

parameters = {"LINK_KBIT": "12000", "SEND_RATE": "300", "DELAY_S": "0.07", "QUEUE_MS": "50"}
parameters["PAUSE_S"] = "0" if "--control" in sys.argv else "8"
os.execve(sys.executable, [sys.executable, Path(__file__).parent / "distant_catch_up.py"], parameters | os.environ)
