# Apply this once, to found the cluster, and then apply ../base over it. Left in
# place, it would format lost volumes as founders', and a majority of those
# would found a new cluster with no keys.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../base]
patches:
  - patch: |
      apiVersion: apps/v1
      kind: StatefulSet
      metadata: {name: tallyhouse}
      spec:
        template:
          spec:
            initContainers:
              - name: found
                image: copied-from-the-replica
                args: [init, --if-empty, --config, /settings/settings.yaml]
                env:
                  - name: TALLYHOUSE_ID
                    valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
                securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
                volumeMounts:
                  - {name: data, mountPath: /data}
                  - {name: memory, mountPath: /memory}
                  - {name: settings, mountPath: /settings}
replacements:
  - source: {kind: StatefulSet, name: tallyhouse, fieldPath: spec.template.spec.containers.0.image}
    targets:
      - select: {kind: StatefulSet, name: tallyhouse}
        fieldPaths: [spec.template.spec.initContainers.0.image]
