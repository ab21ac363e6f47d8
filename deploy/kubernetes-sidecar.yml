# An autoscaled application with a node in each pod, beside the storage nodes of kubernetes.yml.
# See "Autoscaling" in docs/guides/kubernetes.md.
apiVersion: apps/v1
kind: Deployment
metadata: { name: gateway }
spec:
  selector: { matchLabels: { app: gateway } }
  template:
    metadata: { labels: { app: gateway } }
    spec:
      # Kubernetes would derive variables with the prefix LISTCAST_ from the names of services.
      enableServiceLinks: false
      # The application reads the node's token from the data directory, so both run as one user.
      securityContext: { runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001 }
      initContainers:
        # A sidecar starts before the application, and stops after it.
        - name: listcast
          image: listcast
          restartPolicy: Always
          command: [sh, -ec]
          args:
            - |
              case "$POD_IP" in *:*) address="[$POD_IP]:7400" ;; *) address="$POD_IP:7400" ;; esac
              exec listcast node --json --listen "$address" --api "$address" --site "${ZONE:-default}"
          env:
            - { name: LISTCAST_NO_STORAGE, value: "true" }
            # Longer than a restart of this container, which keeps the identity in the volume.
            - { name: LISTCAST_LEASE, value: 30s }
            - { name: LISTCAST_SEED, value: "listcast-0.listcast:7400,listcast-1.listcast:7400,listcast-2.listcast:7400" }
            - { name: LISTCAST_HOST, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          ports:
            - { name: peers, containerPort: 7400, protocol: UDP }
            - { name: api, containerPort: 7400, protocol: TCP }
          startupProbe: { httpGet: { path: /healthz, port: api }, periodSeconds: 1, failureThreshold: 300 }
          livenessProbe: { httpGet: { path: /livez, port: api }, timeoutSeconds: 5, failureThreshold: 6 }
          readinessProbe: { httpGet: { path: /healthz, port: api }, periodSeconds: 2 }
          resources: { requests: { cpu: 100m, memory: 128Mi } }
          securityContext:
            { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: data, mountPath: /var/lib/listcast }
            - { name: secret, mountPath: /etc/listcast, readOnly: true }
      containers:
        # Replace the image and the command with those of the application.
        - name: gateway
          image: listcast
          command: [bash, -ec]
          args:
            - |
              announce_pod() { listcast group join presence && listcast send presence online --key "$POD_NAME" --leased; }
              announce_pod
              # A pod whose lease has expired gets `long_absence`, and has no groups. After a failure, Kubernetes restarts it.
              listener_id=$BASHPID
              exec listcast listen --json > >(while read -r event; do
                printf '%s\n' "$event"
                case "$event" in *'"type":"long_absence"'*) announce_pod || kill "$listener_id" ;; esac
              done)
          env:
            - { name: LISTCAST_DATA_DIR, value: /var/lib/listcast/data }
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
          resources: { requests: { cpu: 250m, memory: 128Mi } }
          volumeMounts:
            - { name: data, mountPath: /var/lib/listcast, readOnly: true }
      volumes:
        # Each pod is a new peer.
        - { name: data, emptyDir: {} }
        - { name: secret, secret: { secretName: listcast } }
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: { name: gateway }
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: Deployment, name: gateway }
  minReplicas: 2
  maxReplicas: 100
  metrics:
    - type: Resource
      resource: { name: cpu, target: { type: Utilization, averageUtilization: 60 } }
