# 1715: An embedded subscription's ack removes another prefix's `long_absence`

- **Found by** a tester (a model), with an embedded node.
- **Cause and fix:** Those of 1703: a notice's ack covers one notice of one prefix.
- **Test:** That of 1703, in tests/notices/test_prefix_notices.py. The tester's script was lost, so the embedded case was not rerun.
