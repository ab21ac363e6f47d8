"""Checks the MQTT clients against what their groups have saved. Each has subscribed before the first message."""

from ..records import Record
from .model import Run


def check_devices(run: Run) -> None:
    records = run.device_records
    for resumption in records["resumption"]:
        if not resumption["is_present"]:
            run.report_violation("session lost", str(resumption))
    for gap in records["gap"]:
        run.report_violation("gap of a device", str(gap))
    for saved in records["saved"]:
        check_publications(run, saved, [each for each in records["publication"] if each["group"] == saved["group"]])
        deliveries = [each for each in records["delivery"] if each["group"] == saved["group"]]
        for device in {publication["device"] for publication in records["publication"]}:
            check_device_deliveries(run, saved, device, [each for each in deliveries if each["device"] == device])


def check_publications(run: Run, saved: Record, publications: list[Record]) -> None:
    indexes = {label: index for index, label in enumerate(saved["labels"])}
    if len(indexes) < len(saved["labels"]) or indexes.keys() - {each["label"] for each in publications}:
        run.report_violation("publication saved twice or never made", saved["group"])
    last_indexes: dict[str, int] = {}
    for publication in publications:
        if (index := indexes.get(publication["label"])) is None:
            if publication.get("code") == 0:
                run.report_violation("publication lost", str(publication))
            continue
        if publication.get("code", 0) != 0:
            run.report_violation("refused publication was saved", str(publication))
        if index < last_indexes.get(publication["device"], 0):
            run.report_violation("publication order", str(publication))
        last_indexes[publication["device"]] = index


def check_device_deliveries(run: Run, saved: Record, device: str, deliveries: list[Record]) -> None:
    """As the manual says, a device drops each message at QoS 1 whose position is not above the last one."""
    labels, position = [], -1
    for delivery in deliveries:
        if delivery["position"] > position:
            labels.append(delivery["label"])
            position = delivery["position"]
        elif delivery["qos"] == 2:
            run.report_violation("repeated or reordered delivery at QoS 2", str(delivery))
    pairs = enumerate(zip(labels, saved["labels"], strict=False))
    if mismatch := next(((index, pair) for index, pair in pairs if pair[0] != pair[1]), None):
        run.report_violation("wrong delivery to a device", f"{device} in {saved['group']}: got and expected {mismatch}")
    elif len(labels) != len(saved["labels"]):
        detail = f"{device} has {len(labels)} of {len(saved['labels'])} messages of {saved['group']}"
        run.report_violation("device's message missing at the end", detail)
