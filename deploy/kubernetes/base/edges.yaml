apiVersion: apps/v1
# Each edge has a disk, on which Envoy's reports of usage outlast its pod. Without Envoy, a Deployment will do.
kind: StatefulSet
metadata:
  name: tallyhouse-edge
spec:
  replicas: 3
  serviceName: tallyhouse-grpc
  # No edge is ready in an outage, and all must start nevertheless.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: tallyhouse, app.kubernetes.io/component: edge}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tallyhouse, app.kubernetes.io/component: edge}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: edge
          image: tallyhouse
          args: [edge, --config, /settings/settings.yaml]
          ports:
            - {name: resp, containerPort: 7379}
            - {name: http, containerPort: 8379}
            - {name: grpc, containerPort: 9379}
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
          # Keep answering until the service has stopped sending us connections.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          resources:
            requests: {cpu: "2", memory: 1Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: settings, mountPath: /settings}
            - {name: secrets, mountPath: /secrets}
            - {name: rules, mountPath: /rules}
            # The default of --reports-dir in the image. Version 0.4 would not start with that setting.
            - {name: reports, mountPath: /.local/state/tallyhouse}
      volumes:
        - {name: settings, configMap: {name: tallyhouse}}
        - {name: secrets, secret: {secretName: tallyhouse-edge}}
        - {name: rules, configMap: {name: tallyhouse-rules}}
  volumeClaimTemplates:
    - metadata: {name: reports}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
---
# What the gateways connect to.
apiVersion: v1
kind: Service
metadata:
  name: tallyhouse
spec:
  selector: {app.kubernetes.io/name: tallyhouse, app.kubernetes.io/component: edge}
  ports:
    - {name: resp, port: 7379}
    - {name: http, port: 8379}
---
# What Envoy connects to, as a STRICT_DNS cluster. It keeps its connections open,
# so behind one address it would use one edge. This name gives it them all.
apiVersion: v1
kind: Service
metadata:
  name: tallyhouse-grpc
spec:
  clusterIP: None
  # In an outage no edge is ready, but they must still get the reports of usage, which they keep.
  # With the health check of examples/envoy, Envoy sends its other calls to those that are ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tallyhouse, app.kubernetes.io/component: edge}
  ports:
    - {name: grpc, port: 9379, appProtocol: grpc}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tallyhouse-edges
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tallyhouse, app.kubernetes.io/component: edge}
