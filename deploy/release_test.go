package deploy

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// The Makefile builds this release first, so that no test runs beside the compiler.
func TestThePackageAndTheArchiveWorkOutsideTheCheckout(t *testing.T) {
	release := filepath.Dir(longtest.Need(t, "../out/release-0.0.0-test/SHA256SUMS", "make test-release"))
	t.Chdir(release)
	if sums := check(t, "coreutils", "", "sha256sum", "--check", "SHA256SUMS"); strings.Count(sums, ": OK") != 2 {
		t.Errorf("the checksums cover %s", sums)
	}
	root := t.TempDir()
	check(t, "dpkg", "", "dpkg-deb", "--extract", "tallyhouse_0.0.0~test_"+runtime.GOARCH+".deb", root)
	check(t, "tar", "", "tar", "-C", root, "--strip-components=1", "-xf", "tallyhouse-0.0.0-test-linux-"+runtime.GOARCH+".tar.gz")
	t.Chdir(root)
	for _, binary := range []string{"usr/bin/tallyhouse", "./tallyhouse"} {
		if got := check(t, "tallyhouse", "", binary, "--version"); got != "tallyhouse version 0.0.0-test\n" {
			t.Errorf("%s says %q", binary, got)
		}
	}
	for _, file := range []string{"usr/lib/systemd/system/tallyhouse-replica.service", "usr/lib/udev/rules.d/90-tallyhouse-vmclock.rules", "usr/share/tallyhouse/replica.yaml", "systemd/edge.yaml"} {
		if _, err := os.Stat(file); err != nil {
			t.Error(err)
		}
	}
	if licences := read(t, "THIRD-PARTY-LICENSES"); !strings.Contains(licences, "spf13/cobra") || strings.Contains(licences, "=====\n\n\n=====") {
		t.Error("a module's licence is missing")
	}
}
