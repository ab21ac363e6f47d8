# 1819: The Kubernetes manifests miss an expired lease and a drain

- **Found by** a tester (a model), by reading.
- **How it showed:** The sidecar's application joined `presence` only at its start, so a pod that was cut off beyond its lease ran on without groups. A drained storage pod was restarted, and took replicas again.
- **Fix:** The application announces itself again at each `long_absence`. A file in the volume starts a pod without storage, and the guide has the steps of a scale-down.
- **Not chosen:** A drained pod that only sleeps would count as a lost host if its node crashed during the drain.
- **Test:** Two tests in deploy/test_deployment.py, which run the manifests' commands as processes. The steps were not run on a real Kubernetes.
