apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [replicas.yaml, edges.yaml]
configMapGenerator:
  - name: tallyhouse
    files: [settings.yaml]
images:
  # Point this at your registry.
  - {name: tallyhouse, newName: tallyhouse, newTag: latest}
