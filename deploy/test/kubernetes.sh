# Builds the image, and runs the manifest on a real control plane with five kubelets, each with its own containerd.
#
# The machine reaches no registry, so the base images are a minimal Debian 12. Emulation is too slow to compile, so the
# build stage's `cargo` only copies the given executable.
TIMEOUT_SECONDS=400
. deploy/test/common.sh

MACHINES=(0 1 2 3 4)
export KUBECONFIG=/cluster/kubeconfig HOME=/root

print_diagnostics() {
  for unit in kube-apiserver kube-controller-manager coredns containerd-0 kubelet-0; do journalctl -o cat -u "$unit" -n 10; done
  kubectl get pods --output wide
  kubectl get events --field-selector type=Warning
  kubectl logs --selector app=listcast --prefix --tail 20
}

start_unit() { systemd-run --quiet --property Restart=always --property Delegate=yes --unit "$@"; }
run_listcast() { kubectl exec --stdin listcast-1 -- listcast "$@" --timeout 60s; }
has_no_pods() { kubectl get pods --output json | jq -e '.items == []'; }

is_cluster_settled() {
  run_listcast status --json | jq -en 'input.cluster | .unavailable_shard_count == 0 and .replica_target == 5 and
    .under_replicated_shard_count == 0 and .moving_shard_count == 0 and ([.controllers[] | select(.is_voter)] | length) == 5'
}

# Sends messages, stops all pods, runs the given command, and starts the pods, each of which gets a new address.
assert_restart_keeps_messages() {
  seq 100 | run_listcast send room --lines >/dev/null
  kubectl scale statefulset/listcast --replicas 0
  wait_until has_no_pods
  "$@"
  kubectl scale statefulset/listcast --replicas 5
  kubectl wait statefulset/listcast --for 'jsonpath={.status.readyReplicas}=5' --timeout "${TIMEOUT_SECONDS}s"
  wait_until is_cluster_settled
  run_listcast listen --json --count 100 | jq -r 'select(.type == "message").payload | @base64d' | diff - <(seq 100)
}

check_image() {
  local container
  container=$(buildah from scratch)
  buildah add --quiet "$container" /base.tar /
  buildah commit --quiet "$container" debian:bookworm-slim
  container=$(buildah from debian:bookworm-slim)
  printf '#!/bin/sh\nexec install -D /listcast target/release/listcast\n' >/tmp/cargo
  buildah copy --quiet --chmod 755 "$container" /tmp/cargo /usr/bin/cargo
  buildah copy --quiet "$container" target/pgo/listcast /listcast
  buildah commit --quiet "$container" rust:1.95-bookworm
  buildah build --quiet --pull-never --network host --format docker --file deploy/Dockerfile --tag listcast .
  buildah push --quiet listcast docker-archive:/image.tar:listcast:test
  container=$(buildah from debian:bookworm-slim)
  buildah config --entrypoint '["/bin/sleep", "infinity"]' "$container"
  buildah commit --quiet "$container" docker-archive:/pause.tar:pause:test
  printf 'version = 2\n[plugins."io.containerd.grpc.v1.cri"]\nsandbox_image = "pause:test"\n' >/etc/containerd/config.toml
  mkdir /opt/cni && ln -s /usr/lib/cni /opt/cni/bin
  sed -i 's/image: listcast$/&:test/' deploy/kubernetes.yml
}

check_control_plane() {
  mkdir -p /cluster /etc/cni/net.d
  ip link add pods type bridge
  ip address add 10.244.0.1/24 dev pods
  ip link set pods up
  jq -n '{cniVersion: "0.4.0", name: "pods", type: "bridge", bridge: "pods", isDefaultGateway: true,
    ipam: {type: "host-local", subnet: "10.244.0.0/24"}}' >/etc/cni/net.d/pods.conf
  openssl genrsa -out /cluster/key
  echo test,admin,1,system:masters >/cluster/tokens
  jq -n '{"current-context": "test", contexts: [{name: "test", context: {cluster: "test", user: "test"}}],
    clusters: [{name: "test", cluster: {server: "https://127.0.0.1:6443", "insecure-skip-tls-verify": true}}],
    users: [{name: "test", user: {token: "test"}}]}' >"$KUBECONFIG"
  start_unit etcd etcd --data-dir /run/etcd --election-timeout 5000
  start_unit kube-apiserver kube-apiserver --etcd-servers http://127.0.0.1:2379 --advertise-address 10.244.0.1 \
    --token-auth-file /cluster/tokens --service-account-issuer test --service-account-{,signing-}key-file=/cluster/key \
    --kubelet-preferred-address-types InternalIP --watch-cache=false \
    --disable-admission-plugins ServiceAccount,TaintNodesByCondition --feature-gates PodTopologyLabelsAdmission=true
  wait_until kubectl get namespace default
  start_unit kube-scheduler kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0
  start_unit kube-controller-manager kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false \
    --secure-port 0 --controllers statefulset,endpoint,endpointslice,persistentvolume-binder,disruption
  printf '. {\nbind 10.244.0.1\ncache 30\nkubernetes cluster.local {\nkubeconfig %s test\n}\n}\n' "$KUBECONFIG" >/cluster/Corefile
  start_unit coredns coredns -conf /cluster/Corefile
}

check_machines() {
  for index in "${MACHINES[@]}"; do
    local name=machine-$index directory=/cluster/$index socket=/run/machine-$index.sock
    mkdir -p "$directory/volume"
    start_unit "containerd-$index" containerd --root "$directory/containerd" --state "/run/$name" --address "$socket"
    for archive in image pause; do wait_until ctr --address "$socket" --namespace k8s.io images import "/$archive.tar"; done
    jq -n --arg directory "$directory" --argjson index "$index" '{apiVersion: "kubelet.config.k8s.io/v1beta1",
      kind: "KubeletConfiguration", port: (11000 + $index), healthzPort: 0, podLogsDir: "\($directory)/logs",
      authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}, authorization: {mode: "AlwaysAllow"},
      cgroupsPerQOS: false, enforceNodeAllocatable: [], resolvConf: "", clusterDNS: ["10.244.0.1"],
      clusterDomain: "cluster.local"}' >"$directory/kubelet.json"
    start_unit "kubelet-$index" kubelet --config "$directory/kubelet.json" --kubeconfig "$KUBECONFIG" --node-ip 10.244.0.1 \
      --root-dir "$directory/kubelet" --cert-dir "$directory/certificates" --container-runtime-endpoint "unix://$socket" \
      --hostname-override "$name" --node-labels "topology.kubernetes.io/zone=zone-$((index % 3))" --housekeeping-interval 5m
    jq -n --arg name "$name" --arg path "$directory/volume" '{apiVersion: "v1", kind: "PersistentVolume",
      metadata: {$name}, spec: {capacity: {storage: "100Gi"}, accessModes: ["ReadWriteOnce"], local: {$path},
      nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [
        {key: "kubernetes.io/hostname", operator: "In", values: [$name]}]}]}}}}' | kubectl create --validate=false --filename -
  done
  wait_until kubectl wait --for condition=Ready "${MACHINES[@]/#/node/machine-}"
}

check_installation() {
  eval "$(get_code_block kubernetes.md 'Storage nodes' | sed "s/rollout status/& --timeout ${TIMEOUT_SECONDS}s/")"
  wait_until is_cluster_settled
  run_listcast peer list --json | jq -es 'map(.site) | unique | length == 3'
  run_listcast group create room --member self
}

check_restart_from_zero() { assert_restart_keeps_messages true; }

check_restart_without_the_founders_volume() {
  local volume
  volume=$(kubectl get pvc/data-listcast-0 --output 'jsonpath={.spec.volumeName}')
  assert_restart_keeps_messages rm -r "/cluster/${volume#machine-}/volume/data"
}

check_rolling_update() {
  kubectl rollout restart statefulset/listcast
  until kubectl rollout status statefulset/listcast --timeout 10s >/dev/null 2>&1; do
    run_listcast send room update >/dev/null
  done
  wait_until is_cluster_settled
}

run_checks image control_plane machines installation restart_from_zero restart_without_the_founders_volume rolling_update
