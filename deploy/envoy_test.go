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
		"kubernetes/base/edges.yaml":      {"{name: reports, mountPath: /.local/state/tallyhouse}", "volumeClaimTemplates:\n    - metadata: {name: reports}"},
		"Dockerfile":                      {"ENV HOME=/\n", "/empty /.local/state/tallyhouse\n"},
	} {
		for _, line := range lines {
			if !strings.Contains(read(t, path), line) {
				t.Errorf("%s lacks %q", path, line)
			}
		}
	}
}

// The last release exits on a setting that it does not know, and a roll back changes only the image.
func TestKubernetesDoesNotNameTheFolderOfReports(t *testing.T) {
	for _, path := range []string{"kubernetes/base/settings.yaml", "kubernetes/base/edges.yaml"} {
		for line := range strings.Lines(read(t, path)) {
			if setting, _, _ := strings.Cut(line, "#"); strings.Contains(setting, "reports-dir") {
				t.Errorf("%s has %q", path, line)
			}
		}
	}
}
