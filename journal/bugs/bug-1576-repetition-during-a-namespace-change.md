# 1576: A repetition right after a change of the namespaces is saved twice

- **Found by** a tester (a model), with real nodes and Paho, as the rest of [1574](bug-1574-repetition-after-a-namespace-change.md).
- **How it showed:** A repetition at QoS 2 arrived within 1 s after `namespace create`, on an earlier connection, and was saved in both groups.
- **Cause:** The MQTT thread still gave it the earlier group, which the list of probes omits. The edge then moved the send, and kept that list.
- **Fix:** The edge lists the probes again whenever it splits the topic of a repetition again.
- **Test:** `test_repetition_right_after_a_namespace_change_is_saved_once`.
- **Cost:** 8 bytes per unanswered publication. A change of the namespaces repeats the probes of a waiting repetition.
