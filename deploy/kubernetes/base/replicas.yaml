apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tallyhouse
spec:
  # The size is fixed when the cluster is founded. Do not scale it.
  replicas: 5
  serviceName: replicas
  # No replica is ready without a majority, so they cannot start one by one.
  podManagementPolicy: Parallel
  # A rolling update would delete a pod while others are down, and ignores the
  # disruption budget. Evict the pods instead: see docs/operating/deploy.md.
  updateStrategy: {type: OnDelete}
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: tallyhouse, app.kubernetes.io/component: replica}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tallyhouse, app.kubernetes.io/component: replica}
    spec:
      # A service named tallyhouse would otherwise set TALLYHOUSE_* variables.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tallyhouse, app.kubernetes.io/component: replica}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tallyhouse, app.kubernetes.io/component: replica}
      containers:
        - name: replica
          image: tallyhouse
          args: [serve, --config, /settings/settings.yaml]
          env:
            - name: TALLYHOUSE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          ports:
            - {name: resp, containerPort: 7379}
            - {name: http, containerPort: 8379}
            - {name: peer, containerPort: 7000}
          # A replica that is catching up is alive: restarting it would only
          # make it start again.
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
          # No CPU limit: throttling stops the process for longer than a
          # gateway waits. The kernel charges socket buffers to us too, hence
          # the room above max-memory.
          resources:
            requests: {cpu: "4", memory: 5Gi}
            limits: {memory: 5Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: memory, mountPath: /memory}
            - {name: settings, mountPath: /settings}
            - {name: secrets, mountPath: /secrets}
      volumes:
        # This keeps the marker when the container restarts. A new pod counts as a reboot.
        - {name: memory, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: settings, configMap: {name: tallyhouse}}
        - {name: secrets, secret: {secretName: tallyhouse-replica}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 8Gi}}
---
apiVersion: v1
kind: Service
metadata:
  name: replicas
spec:
  clusterIP: None
  # Replicas must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tallyhouse, app.kubernetes.io/component: replica}
  ports:
    - {name: resp, port: 7379}
    - {name: http, port: 8379}
    - {name: peer, port: 7000}
---
# Two may be lost, but the fast ballot needs four, and one should be left for
# an accident.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tallyhouse-replicas
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tallyhouse, app.kubernetes.io/component: replica}
