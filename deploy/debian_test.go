package deploy

import (
	"os"
	"os/exec"
	"testing"
)

func TestThePackageRefusesAMachineThatWouldRunAnotherBinary(t *testing.T) {
	const oldUnit = "echo 'ExecStart=/usr/local/bin/tallyhouse serve' > etc/systemd/system/tallyhouse-replica.service"
	for machine, installs := range map[string]bool{
		"true":                           true,
		"touch usr/local/bin/tallyhouse": false,
		oldUnit:                          false,
		oldUnit + " && ln -s /usr/bin/tallyhouse usr/local/bin/tallyhouse": true,
	} {
		prepare := exec.Command("sh", "-c", "mkdir -p usr/local/bin etc/systemd/system && "+machine)
		prepare.Dir = t.TempDir()
		if err := prepare.Run(); err != nil {
			t.Fatal(err)
		}
		script := exec.Command("sh", "debian/preinst", "install")
		script.Env = append(os.Environ(), "DPKG_ROOT="+prepare.Dir)
		if out, err := script.CombinedOutput(); installs != (err == nil) {
			t.Errorf("after %s: %v: %s", machine, err, out)
		}
	}
}
