package deploy

import (
	"crypto/tls"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

func tallyhouse(t *testing.T, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(localtest.Context(t), localtest.Binary(t), args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", args, err, out)
	}
}

func TestEdgeHostsJoinWithPlusOrComma(t *testing.T) {
	dir := t.TempDir()
	tallyhouse(t, "certs", "--dir", dir, "--edge-hosts", "a+b,c")
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "edge.crt"), filepath.Join(dir, "edge.key"))
	if err != nil {
		t.Fatal(err)
	}
	for _, host := range []string{"a", "b", "c"} {
		if err := pair.Leaf.VerifyHostname(host); err != nil {
			t.Error(err)
		}
	}
}

// The runbook's settings file lists all five replicas, and the first may be the one that died.
func TestBackupWorksWithTheRunbooksSettings(t *testing.T) {
	home := t.TempDir()
	secret := func(name string) string { return filepath.Join(home, "secrets", name) }
	tallyhouse(t, "certs", "--dir", secret(""), "--replica-hosts", "127.0.0.1")
	os.WriteFile(secret("operator.secret"), []byte("the operator's own secret"), 0o600)
	os.WriteFile(secret("users.yaml"), []byte("users: [{name: operator, role: admin, secret_file: operator.secret}]"), 0o600)
	c := localtest.New(t, local.Config{Replicas: 1, ServeFlags: []string{
		"--max-disk=256MiB", "--users", secret("users.yaml"),
		"--tls-cert", secret("replica0.crt"), "--tls-key", secret("replica0.key"), "--tls-ca", secret("ca.crt"),
	}})
	certs, err := auth.LoadCerts(auth.CertFiles{CA: secret("ca.crt")})
	if err != nil {
		t.Fatal(err)
	}
	c.Replicas[0].Client = status.NewClient(certs.Client())
	if err := c.Start(localtest.Context(t)); err != nil {
		t.Fatal(err)
	}

	documented := regexp.MustCompile(`(?s)tallyhouse.yaml <<END\n(.*?)END`).FindStringSubmatch(read(t, "../docs/operating/runbook.md"))
	if documented == nil {
		t.Fatal("the runbook no longer writes a settings file")
	}
	const nobodyListens = "127.0.0.1:1"
	settings, backup := filepath.Join(home, "tallyhouse.yaml"), filepath.Join(home, "today.backup")
	alive := c.Replicas[0].HTTP // which stands for a majority
	text := strings.NewReplacer("$HOME", home, "tally0:8379", nobodyListens, "tally1:8379", alive, "tally2:8379", alive, "tally3:8379", alive).Replace(documented[1])
	os.WriteFile(settings, []byte(text), 0o600)
	tallyhouse(t, "backup", backup, "--config", settings)
	tallyhouse(t, "backup", backup, "--verify")
}

// runRestoreSteps runs the runbook's steps on a folder that is in use, and reports whether they start the replica.
// restore is the command that stands in for tallyhouse restore.
func runRestoreSteps(t *testing.T, data, restore string) (started bool) {
	steps := regexp.MustCompile("(?s)give each replica the same file.*?```sh\n(.*?)```").FindStringSubmatch(read(t, "../docs/operating/runbook.md"))
	if steps == nil {
		t.Fatal("the runbook no longer has steps for a restore")
	}
	standIns := "systemctl() { echo systemctl $1; }; chown() { :; }; tallyhouse() { " + restore + "; }\n"
	out, _ := exec.Command(longtest.Need(t, "bash", "apt-get install bash"), "-c", standIns+strings.ReplaceAll(steps[1], "/var/lib/tallyhouse", data)).CombinedOutput()
	t.Logf("%s", out)
	return strings.Contains(string(out), "systemctl start")
}

func TestTheRunbooksRestoreWorksOnADiskOfItsOwn(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the runbook is for Linux")
	}
	data := filepath.Join(t.TempDir(), "data")
	founding := []string{"init", "--id=0", "--peers=127.0.0.1:1", "--data=" + data, "--marker-dir=" + t.TempDir()}
	tallyhouse(t, founding...)
	os.Mkdir(filepath.Join(data, "lost+found"), 0o700)
	before, _ := os.Stat(data)
	// init refuses the same folders as restore.
	if started := runRestoreSteps(t, data, localtest.Binary(t)+" "+strings.Join(founding, " ")); !started {
		t.Error("the replica is not started")
	}
	if after, _ := os.Stat(data); !os.SameFile(before, after) {
		t.Error("the folder was moved, which a mount point cannot be")
	}
	if kept, _ := filepath.Glob(data + ".old.*/label"); len(kept) != 1 {
		t.Error("the old files were not kept")
	}
	if started := runRestoreSteps(t, data, "false"); started {
		t.Error("the replica is started though the restore has failed")
	}
}
