"""The parameters of a run. Each field is also an option of `python -m history record`."""

from dataclasses import dataclass


@dataclass
class Options:
    # Comma-separated names of `recorder.PROFILES`. The background faults overlap the others.
    faults: str = "process,network"
    background_faults: str = ""
    # It selects the calls and the faults, but does not fix their interleaving.
    seed: int = 1
    duration_s: float = 90

    storage_count: int = 6
    max_storage_count: int = 12
    member_count: int = 4
    site_count: int = 1
    shard_count: int = 8
    retention_ms: int = 86_400_000
    # For example "64MiB".
    disk_quota: str = ""
    # Further options of `listcast init`, of every node, and of the nodes without storage, each separated by spaces.
    init_arguments: str = ""
    node_arguments: str = ""
    member_arguments: str = ""
    # For example "0.4.0". The storage nodes without an application start with it, and the profile "upgrade" moves them.
    previous_release: str = ""
    # Comma-separated prefixes such as "group-1", which get the sites as their homes in turn.
    home_prefixes: str = ""
    # With 1, the cluster is backed up during the faults, and the last backup is restored and read.
    restore_count: int = 0
    # With "backup" or "disks", all applications move to a successor from such a copy at the end.
    successor: str = ""
    # If it is not 0, the payloads of deleted messages must leave all files within this time after the load.
    erasure_timeout_s: float = 0

    # The storage nodes that also run an application, as each member does.
    storage_client_count: int = 3
    # The further shared workers of the last member.
    worker_count: int = 2
    max_manager_count: int = 99
    senders_per_client: int = 2
    # MQTT clients, for which every node is an edge.
    device_count: int = 0

    group_count: int = 24
    send_interval_s: float = 0.08
    read_interval_s: float = 0.1
    change_interval_s: float = 1.0
    # The share of the groups that only have a history of an hour. At 1, groups are never purged or deleted.
    history_share: float = 0.0
    pipeline_length: int = 12
    # Comma-separated choices. The offline members belong to no node, and make a group large.
    payload_sizes: str = "0,20,200,200,1500,4000"
    offline_member_counts: str = "0"
    # Small messages that make the shards split. All are read back at the end.
    bulk_message_count: int = 0
