# The systemd unit

The unit had passed `systemd-analyze verify`, but systemd had never started it. A first run in an emulated Debian 12
machine, by the manual, showed that the sandbox, reload, SIGKILL, stop, drain and the start limit worked. These did not:

| measured | cause | change |
|---|---|---|
| `systemctl start` succeeded with an invalid configuration | `Type=exec` | `Type=notify` |
| After SIGHUP the node stayed stopped, with `Result=success` | systemd counts that signal as a clean exit | `RestartForceExitStatus` |
| The completions were not installed | A minimal system has no `/etc/bash_completion.d` | `mkdir` |
| A node that started 5 s before its interface had an address advertised 127.0.0.1. It reported `ready`, but was marked down after each admission, and was added to the controllers as a learner 16 times in about 30 s | Loopback was the default on a machine with no other address | That default now needs all seeds to be local |

`deploy/test/run systemd EXECUTABLE` repeats these checks in about 4 minutes. The present unit, which has no start limit, passes them with
the static executable, also with another `data-dir` and a seed that does not resolve.

## When to notify

A notification at admission would let `listcast status` succeed at once. But after a stop of the whole cluster, the first
`systemctl start` would wait for nodes that a sequential script starts only afterwards. So the node notifies once it serves its API.

## A late network

`network-online.target` waits only if the network manager's wait service is enabled, so the unit cannot prevent this.

- An immediate error would reach the start limit after about 25 s, and the node would stay stopped.
- An unlimited wait would block `Node::start` of an embedded node, and SIGTERM.
- Chosen: one more attempt after 5 s, then an error. With `RestartSec=2` that is at most 9 starts a minute, below the limit of 10.

Not solved: the address is chosen once per process. If only another interface, such as a container bridge, is up at that
time, the node advertises that one. An explicit `--listen` address that does not exist yet still reaches the start limit.
