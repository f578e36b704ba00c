// Package deploy holds no code. Its tests keep the files here true of the binary.
package deploy

import (
	"bytes"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/archive"
	"github.com/tallyhouse/tallyhouse/internal/process/settings"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
)

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// check runs a tool that should have no complaint.
func check(t *testing.T, debianPackage, input string, command ...string) (output string) {
	t.Helper()
	longtest.Need(t, command[0], "apt-get install "+debianPackage)
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Errorf("%v: %v\n%s", command, err, out)
	}
	return string(out)
}

func TestAlertsFireWhenTheyShould(t *testing.T) {
	check(t, "prometheus", "", "promtool", "check", "config", "--syntax-only", "monitoring/prometheus.yaml")
	check(t, "prometheus", "", "promtool", "test", "rules", "monitoring/alerts_test.yaml")
}

func TestEveryAlertHasATest(t *testing.T) {
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read(t, "monitoring/alerts.yaml"), -1) {
		if !regexp.MustCompile(`\b` + alert[1] + `\b`).MatchString(read(t, "monitoring/alerts_test.yaml")) {
			t.Errorf("alerts_test.yaml does not make %s fire", alert[1])
		}
	}
}

func TestMetrics(t *testing.T) {
	// Some metrics exist only with a tenant, or with peers.
	dir := t.TempDir()
	users, secret := filepath.Join(dir, "users.yaml"), filepath.Join(dir, "secret")
	os.WriteFile(users, []byte("users: [{name: default, role: admin, secret_file: secret}]\ntenants: [{name: acme, prefixes: ['acme:'], share: 1MiB}]"), 0o600)
	os.WriteFile(secret, []byte("a-long-enough-secret"), 0o600)
	c := localtest.Start(t, local.Config{
		Replicas: 3, Edges: 1, Rules: "../examples/envoy/rules",
		ServeFlags: []string{"--max-disk=256MiB", "--users", users}, EdgeFlags: []string{"--users", users, "--secret-file", secret},
	})
	scheduled := httptest.NewRecorder()
	new(archive.Schedule).Metrics().ServeHTTP(scheduled, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	all := scheduled.Body.String()
	for _, p := range c.Processes() {
		p.Client.Authorization = "Bearer a-long-enough-secret"
		body, err := p.Client.Do(t.Context(), http.MethodGet, p.HTTP, "/metrics")
		if err != nil {
			t.Fatal(err)
		}
		metrics, _ := io.ReadAll(body)
		body.Close()
		all += string(metrics)
		t.Run(p.Name+" satisfies promtool", func(t *testing.T) {
			check(t, "prometheus", string(metrics), "promtool", "check", "metrics")
		})
	}
	for _, path := range []string{"monitoring/alerts.yaml", "monitoring/dashboard.json", "../docs/operating/runbook.md"} {
		for _, name := range regexp.MustCompile(`\btallyhouse_[a-z_]+`).FindAllString(read(t, path), -1) {
			if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(all) {
				t.Errorf("%s uses %s, which no process exports", path, name)
			}
		}
	}
}

func TestEachAlertLinksToItsOwnEntryInTheRunbook(t *testing.T) {
	runbook := read(t, "../docs/operating/runbook.md")
	alerts := strings.Split(read(t, "monitoring/alerts.yaml"), "- alert: ")[1:]
	for _, alert := range alerts {
		name := strings.Fields(alert)[0]
		if !strings.Contains(runbook, "\n### "+name+"\n") {
			t.Errorf("the runbook has no entry for %s", name)
		}
		if !strings.Contains(alert, "runbook: docs/operating/runbook.md#"+strings.ToLower(name)+"\n") {
			t.Errorf("%s does not link to its entry", name)
		}
	}
	if entries := strings.Count(runbook, "\n### Tallyhouse"); entries != len(alerts) {
		t.Errorf("the runbook has %d entries for %d alerts", entries, len(alerts))
	}
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	for _, name := range []string{"tallyhouse-replica.service", "tallyhouse-edge.service", "tallyhouse-backup.service"} {
		path := filepath.Join(t.TempDir(), name)
		unit := strings.Replace(read(t, "systemd/"+name), "ExecStart=tallyhouse", "ExecStart="+localtest.Binary(t), 1)
		os.WriteFile(path, []byte(unit), 0o644)
		if out := check(t, "systemd", "", "systemd-analyze", "verify", path); strings.Contains(out, name) {
			t.Error(out) // a misspelt key is only a warning
		}
	}
}

// Each file must get the binary past its flags, as far as a secret that is not
// on this machine.
func TestSettingsFilesNameRealFlags(t *testing.T) {
	for _, args := range [][]string{
		{"serve", "--config=systemd/replica.yaml"},
		{"edge", "--config=systemd/edge.yaml"},
		{"serve", "--config=kubernetes/base/settings.yaml", "--id=0"},
		{"edge", "--config=kubernetes/base/settings.yaml"},
		{"backup", "s3://backups", "--config=systemd/backup.yaml", "--s3-endpoint=http://127.0.0.1:1"},
	} {
		cmd := exec.Command(localtest.Binary(t), args...)
		cmd.Env = []string{"TALLYHOUSE_USERS=/missing"}
		out, _ := cmd.CombinedOutput()
		if !bytes.Contains(out, []byte("users file: open")) && !bytes.Contains(out, []byte("open /etc/tallyhouse/")) && !bytes.Contains(out, []byte("secret file: open")) {
			t.Errorf("%v: %s", args, out)
		}
	}
}

func TestComposeNamesRealFlags(t *testing.T) {
	known := map[string]bool{}
	for _, verb := range []string{"serve", "edge"} {
		help, _ := exec.Command(localtest.Binary(t), verb, "--help").Output()
		for _, flag := range regexp.MustCompile(`--([a-z-]+)`).FindAllStringSubmatch(string(help), -1) {
			known[settings.Variable(flag[1])] = true
		}
	}
	for _, name := range regexp.MustCompile(`TALLYHOUSE_[A-Z_]+`).FindAllString(read(t, "compose/compose.yaml"), -1) {
		if !known[name] {
			t.Errorf("%s sets no flag", name)
		}
	}
}

// Kubernetes mounts each file of a ConfigMap as a link into a hidden folder.
func TestTheRulesLoadAsKubernetesMountsThem(t *testing.T) {
	mount := t.TempDir()
	source, _ := filepath.Abs("kubernetes/base/rules")
	os.Symlink(source, filepath.Join(mount, "..data"))
	os.Symlink("..data/example.yaml", filepath.Join(mount, "example.yaml"))
	if _, err := rules.Open(mount); err != nil {
		t.Error(err)
	}
}

func TestAPortNumberHasOneMeaning(t *testing.T) {
	// Each pattern finds the lines that give a port for that purpose.
	purposes := map[string]*regexp.Regexp{
		"7379": regexp.MustCompile(`(?i)(^|[ _])(listen|replicas): |name: resp,|redis://`),
		"8379": regexp.MustCompile(`(?i)http: |name: http,|targets: `),
		"9379": regexp.MustCompile(`(?i)grpc: |name: grpc,|port_value: [79]\d{3}`),
		"7000": regexp.MustCompile(`(?i)(peers|peer.listen): |name: peer,`),
	}
	ourPort, seen := regexp.MustCompile(`[: ](7000|[789]379)\b`), map[string]bool{}
	for _, root := range []string{".", "../examples"} {
		filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
			if filepath.Ext(path) != ".yaml" {
				return nil
			}
			for line := range strings.Lines(read(t, path)) {
				for _, match := range ourPort.FindAllStringSubmatch(line, -1) {
					for port, purpose := range purposes {
						if purpose.MatchString(line) && !purposes[match[1]].MatchString(line) {
							t.Errorf("%s has %s where others have %s: %s", path, match[1], port, line)
						}
					}
					seen[match[1]] = true
				}
			}
			return nil
		})
	}
	if len(seen) != len(purposes) {
		t.Errorf("only these ports are in use: %v", seen)
	}
}

// Without these, every restart of a process would count as a reboot.
func TestEveryDeploymentKeepsTheMarker(t *testing.T) {
	for path, lines := range map[string][]string{
		"systemd/replica.yaml":                {"marker-dir: /run/tallyhouse\n"},
		"systemd/tallyhouse-replica.service":  {"RuntimeDirectory=tallyhouse\n", "RuntimeDirectoryPreserve=yes\n"},
		"compose/compose.yaml":                {"TALLYHOUSE_MARKER_DIR: /host-shm/", `"/dev/shm:/host-shm"`},
		"kubernetes/base/settings.yaml":       {"marker-dir: /memory/"},
		"kubernetes/base/replicas.yaml":       {"{name: memory, mountPath: /memory}", "{name: memory, emptyDir: {medium: Memory"},
		"kubernetes/found/kustomization.yaml": {"{name: memory, mountPath: /memory}"},
	} {
		for _, line := range lines {
			if !strings.Contains(read(t, path), line) {
				t.Errorf("%s lacks %q", path, line)
			}
		}
	}
}
