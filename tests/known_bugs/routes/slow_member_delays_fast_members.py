"""Two members with unlimited links must catch up after a SIGSTOP of 4 s, although a third in their site has only 3 Mbit/s.

All have a round trip of 200 ms. The group has 300 sends of 4 KiB per second. `--control` omits the third member's limit.
"""

import os
import sys
from pathlib import Path

parameters = {"DELAY_S": "0.1", "SEND_RATE": "300", "MEMBER_COUNT": "3", "PAUSE_S": "4", "UNCHECKED_MEMBER_COUNT": "1"}
parameters["LINK_KBIT"] = "0" if "--control" in sys.argv else "3000"
os.execve(sys.executable, [sys.executable, Path(__file__).parent / "distant_catch_up.py"], parameters | os.environ)
