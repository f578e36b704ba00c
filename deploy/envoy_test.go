package deploy

import (
	"strings"
	"testing"
)

// Kubernetes would otherwise list no edge in an outage, and Envoy would drop its reports of usage.
func TestEnvoyFindsEdgesThatAreNotReady(t *testing.T) {
	for manifest := range strings.SplitSeq(read(t, "kubernetes/base/edges.yaml"), "\n---\n") {
		if strings.Contains(manifest, "name: tallyhouse-grpc\n") && strings.Contains(manifest, "\n  publishNotReadyAddresses: true\n") {
			return
		}
	}
	t.Error("the service tallyhouse-grpc lists only edges that are ready")
}

// Without these, a reboot or a new pod would lose the reports of usage that wait.
func TestEveryEdgeHasADiskForItsReports(t *testing.T) {
	for path, lines := range map[string][]string{
		"systemd/tallyhouse-edge.service": {"StateDirectory=tallyhouse-edge\n", "HOME=%S/tallyhouse-edge\n"},
		"kubernetes/base/settings.yaml":   {"reports-dir: /reports\n"},
		"kubernetes/base/edges.yaml":      {"{name: reports, mountPath: /reports}", "volumeClaimTemplates:\n    - metadata: {name: reports}"},
		"Dockerfile":                      {"ENV HOME=/\n", "/empty /.local/state/tallyhouse\n"},
	} {
		for _, line := range lines {
			if !strings.Contains(read(t, path), line) {
				t.Errorf("%s lacks %q", path, line)
			}
		}
	}
}
