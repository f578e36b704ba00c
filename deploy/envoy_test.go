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
