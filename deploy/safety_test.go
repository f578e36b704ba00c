package deploy

import (
	"strings"
	"testing"
)

func TestNoRollingUpdateDeletesAReplicaWhileOthersAreDown(t *testing.T) {
	if !strings.Contains(read(t, "kubernetes/base/replicas.yaml"), "\n  updateStrategy: {type: OnDelete}\n") {
		t.Error("a rolling update of parallel pods ignores the disruption budget")
	}
}

func TestTheImageHasWhatABackupToS3Needs(t *testing.T) {
	_, image, _ := strings.Cut(read(t, "Dockerfile"), "FROM scratch")
	for _, want := range []string{"--chown=65532:65532 /empty /tmp\n", "ca-certificates.crt /etc/ssl/certs/\n"} {
		if !strings.Contains(image, want) {
			t.Errorf("the image lacks %q", want)
		}
	}
}
