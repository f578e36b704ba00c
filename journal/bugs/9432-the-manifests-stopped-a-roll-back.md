# The manifests for Kubernetes stopped a roll back

**Found by** an independent check of the mends behind Envoy.

**How it showed.** Version 0.4 exits on a setting that it does not know. With its image under the new manifests, neither replicas nor edges would start.

**Cause.** [The disk for waiting reports](9410-a-reboot-lost-the-ends-that-waited.md) was named by `reports-dir`, in the settings that all pods share.

**Mend.** The disk is mounted at the image's default folder, and no setting names it. It was not tried on Kubernetes.

**Test.** `deploy.TestKubernetesDoesNotNameTheFolderOfReports`.
