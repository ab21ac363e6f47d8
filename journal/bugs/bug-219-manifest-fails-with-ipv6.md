# Bug 219: The Kubernetes manifest failed with IPv6 pod addresses

**Found by.** Two models, which tested the specifications and the public documents.

**How it showed.** Each pod exited with 2, because `--listen` was invalid.

**Cause.** The manifest appended the port to the address without brackets.

**Fix.** The pod's command adds them to an IPv6 address.

**Cost.** None.

**Test.** `test_pod_listens_on_its_address_of_either_family` in deploy.
