# 1005: The last member of an overloaded large group waits 12 to 19 s

- **Found by** a tester (a model), with real nodes. The sends were acknowledged meanwhile.
- **Cause:** Not traced.
- **Fix:** **Open,** and not attempted.
- **Test:** An expected failure in tests/overload/test_busy_hosts.py.
