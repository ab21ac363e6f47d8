# 1430: A restored backup of 0.5.0 told no MQTT session of the restore

**Found by** a tester, a model, on real nodes.

**How it showed.** A publication at QoS 2 was completed and never saved, and a subscriber of `$listcast/gap` got no notice.

**Cause.** The fixes of 1510 and 1511 need protocol version 6, and a restore kept the backup's version.

**Fix.** A restore activates the newest version. No process of the original is live then.

**Test.** `test_session_learns_of_the_restore_of_a_backup_of_the_previous_release` in tests/mqtt/test_mqtt_restores.py.

**Cost.** Every peer that joins needs the new release. To stay on 0.5.0, restore with its executable.
