# Five storage nodes on five machines. See docs/guides/kubernetes.md.
apiVersion: v1
kind: Service
metadata: { name: listcast }
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its seeds.
  publishNotReadyAddresses: true
  selector: { app: listcast }
  ports:
    - { name: peers, port: 7400, protocol: UDP }
    - { name: api, port: 7400, protocol: TCP }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: listcast }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: listcast } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: listcast }
spec:
  serviceName: listcast
  replicas: 5
  # After all pods have stopped, none is ready before most have started, so OrderedReady would deadlock.
  podManagementPolicy: Parallel
  # Time for a restarted node to catch up before a rolling update stops the next.
  minReadySeconds: 30
  selector: { matchLabels: { app: listcast } }
  template:
    metadata: { labels: { app: listcast } }
    spec:
      # Kubernetes would derive variables with the prefix LISTCAST_ from the names of services.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext: { runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: listcast } } }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: listcast } }
      containers:
        - name: listcast
          image: listcast
          command: [sh, -ec]
          args:
            - |
              # Exit code 3 says that the other pods have a cluster, which a founder with a new volume then joins.
              if [ "$POD_NAME" = "$FOUNDER" ]; then listcast init --wait-for-seeds || [ "$?" = 3 ]; fi
              # Kubernetes restarts a drained node, which must not take replicas again.
              if [ -e "$LISTCAST_DATA_DIR.no-storage" ]; then export LISTCAST_NO_STORAGE=true; fi
              case "$POD_IP" in *:*) address="[$POD_IP]:7400" ;; *) address="$POD_IP:7400" ;; esac
              exec listcast node --json --listen "$address" --api "$address" --site "${ZONE:-default}"
          env:
            - { name: LISTCAST_SEED, value: "listcast-0.listcast:7400,listcast-1.listcast:7400,listcast-2.listcast:7400,listcast-3.listcast:7400,listcast-4.listcast:7400" }
            - { name: LISTCAST_DISK_QUOTA, value: 60GiB }
            - { name: LISTCAST_HOST, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            # The ConfigMap is needed only for the first start.
            - { name: FOUNDER, valueFrom: { configMapKeyRef: { name: listcast-init, key: founder, optional: true } } }
          ports:
            - { name: peers, containerPort: 7400, protocol: UDP }
            - { name: api, containerPort: 7400, protocol: TCP }
          startupProbe: { httpGet: { path: /livez, port: api }, periodSeconds: 2, failureThreshold: 300 }
          livenessProbe: { httpGet: { path: /livez, port: api }, timeoutSeconds: 5, failureThreshold: 6 }
          readinessProbe: { httpGet: { path: /healthz, port: api }, periodSeconds: 2 }
          resources: { requests: { cpu: 500m, memory: 512Mi } }
          securityContext:
            { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: data, mountPath: /var/lib/listcast }
            - { name: secret, mountPath: /etc/listcast, readOnly: true }
      volumes:
        - { name: secret, secret: { secretName: listcast } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
