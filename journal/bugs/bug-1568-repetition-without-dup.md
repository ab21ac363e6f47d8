# 1568: After a reboot, a repetition without the DUP flag is saved twice

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1561.
- **How it showed:** mqtt.js 5.14.1 repeats a PUBLISH at QoS 2 without that flag. After a lost PUBREC and a reboot, its publication was saved twice.
- **Cause:** After a possible restore, a PUBLISH without the flag counted as new. The standard identifies a repetition by its identifier alone.
- **Fix:** That part of 1561's fix is undone, because a reboot is far more common than a start from disk images.
- **Test:** `test_publication_with_an_open_identifier_of_the_image_is_saved_once[False-False]` in tests/mqtt/test_mqtt_disk_images.py.
- **Cost:** After such a start, a new publication with the identifier and the content of an open one is dropped again, also without the flag.
