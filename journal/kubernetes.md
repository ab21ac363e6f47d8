# Testing the image and the StatefulSet

The manifest had passed schema validation, and its command had run as local processes with fixed addresses. That covers neither DNS, changing
addresses, `fsGroup`, the read-only root nor the order in which pods start.

`deploy/test/run kubernetes EXECUTABLE` builds the image with Buildah, and runs Kubernetes 1.34 with CoreDNS and five kubelets in one emulated machine without a network.
On a busy host it took about 35 minutes, 20 of them before the first pod. The manifest and the Dockerfile needed no change.

| Check | Result, one run |
|---|---|
| The manual's commands | Five pods on five hosts and three zones; it can lose any two hosts or one site |
| Scale to zero and back, with new addresses | Ready, fully replicated, and all 100 saved messages arrive |
| The same with the founder's volume erased | The same |
| A rolling restart | No send fails |

Not covered:

- The published base images and the compilation inside the build stage. A minimal Debian 12 stands in for both images, and its `cargo` copies a given executable.
- Separate kernels and networks, a CSI driver, and evictions under the disruption budget.
- Pods got their zone label through the feature gate `PodTopologyLabelsAdmission`. Without that label, all pods are in the site `default`.

The first attempt failed because containerd pulls its sandbox image from a registry. The test now builds one.
