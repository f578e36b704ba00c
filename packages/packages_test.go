// These tests install the packages for Python and Node in both ways that their READMEs give, and run
// each one's own tests on what was installed, against a cluster of real processes.
package packages

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
)

func TestPython(t *testing.T) {
	t.Parallel()
	p := newPython(t, newWorkshop(t))
	p.test(p.installWheel(), "-m", "unittest", "discover", "-s", ".")
	fromGit := p.install("git+file://" + p.repository + "#subdirectory=packages/python")
	p.test(fromGit, "-m", "unittest", "-k", "stays_exact", "test_plain")
}

func TestNode(t *testing.T) {
	t.Parallel()
	n := newNode(t, newWorkshop(t))
	n.run(n.install(n.pack()), n.env, "node", "--test", "--test-concurrency=1", "dist/client.test.js", "dist/express.test.mjs", "dist/readme.test.mjs")
	n.run(n.install("git+file://"+n.repository), n.env, "node", "--test", "--test-name-pattern=stays exact", "dist/client.test.js")
}

// These time one call after another, by turns through the package and through its Redis client alone.

func BenchmarkPython(b *testing.B) {
	p := newPython(b, newWorkshop(b))
	report(b, p.test(p.installWheel(), "timing.py"))
}

func BenchmarkNode(b *testing.B) {
	n := newNode(b, newWorkshop(b))
	report(b, n.run(n.install(n.pack()), n.env, "node", "dist/timing.mjs"))
}

func report(b *testing.B, output string) {
	b.ReportMetric(0, "ns/op")
	for line := range strings.Lines(output) {
		unit, number, _ := strings.Cut(strings.TrimSpace(line), " ")
		n, err := strconv.ParseFloat(number, 64)
		must(b, err)
		b.ReportMetric(n, unit)
	}
}

// workshop has a cluster, and a repository with the packages as they are in this folder.
type workshop struct {
	t          testing.TB
	repository string
	env        []string
}

// newRepository starts no cluster.
func newRepository(t testing.TB) workshop {
	longtest.Need(t, "git", "apt-get install git")
	w := workshop{t: t, repository: t.TempDir()}
	for _, name := range []string{"package.json", ".gitignore", "LICENSE"} {
		text, err := os.ReadFile("../" + name)
		must(t, errors.Join(err, os.WriteFile(filepath.Join(w.repository, name), text, 0o644)))
	}
	must(t, os.CopyFS(filepath.Join(w.repository, "packages"), os.DirFS(".")))
	w.run(w.repository, nil, "git", "init", "--quiet")
	w.run(w.repository, nil, "git", "add", ".")
	w.run(w.repository, nil, "git", "-c", "user.name=test", "-c", "user.email=test@example.com", "-c", "commit.gpgsign=false", "commit", "--quiet", "-m", "test")
	return w
}

func newWorkshop(t testing.TB) workshop {
	w := newRepository(t)
	cluster := localtest.Start(t, local.Config{Replicas: 3, Edges: 1})
	outage := httptest.NewServer(outageSwitch(t, cluster))
	t.Cleanup(outage.Close)
	w.env = []string{"TALLYHOUSE_EDGE=" + cluster.Edges[0].Addr, "TALLYHOUSE_SWITCH=" + outage.URL}
	w.env = append(w.env, startGuarded(t)...)
	return w
}

// startGuarded starts another store, whose edge has TLS, and the users ops and gateway. Both have the tests' secret.
func startGuarded(t testing.TB) (env []string) {
	dir, certificate := t.TempDir(), authtest.NewCertificate(t)
	users := filepath.Join(dir, "users.yaml")
	must(t, errors.Join(
		os.WriteFile(filepath.Join(dir, "secret"), []byte("the/secret+of/these+tests"), 0o600),
		os.WriteFile(users, []byte("users: [{name: ops, role: admin, secret_file: secret}, {name: gateway, role: spend, secret_file: secret, prefixes: ['acme']}]"), 0o600)))
	cluster := localtest.New(t, local.Config{Replicas: 1, Edges: 1, EdgeFlags: []string{"--users", users, "--tls-cert", certificate.Cert, "--tls-key", certificate.Key}})
	cluster.Edges[0].Client = status.NewClient(certificate.Client)
	must(t, cluster.Start(localtest.Context(t)))
	return []string{"TALLYHOUSE_GUARDED_EDGE=" + cluster.Edges[0].Addr, "TALLYHOUSE_CA=" + certificate.CA}
}

// outageSwitch kills a majority at /down, and starts it again at /up. It answers once the edge knows.
func outageSwitch(t testing.TB, cluster *local.Cluster) http.HandlerFunc {
	return func(_ http.ResponseWriter, r *http.Request) {
		isDown := r.URL.Path == "/down"
		for _, replica := range cluster.Replicas[:2] {
			if isDown {
				replica.Kill()
			} else if err := replica.Start(); err != nil {
				t.Error(err)
			}
		}
		for patience := localtest.Context(t); isDown != saysClusterDown(cluster.Edges[0]); time.Sleep(10 * time.Millisecond) {
			if patience.Err() != nil {
				t.Errorf("the edge never noticed %s", r.URL.Path)
				return
			}
		}
	}
}

func saysClusterDown(edge *local.Process) bool {
	reply, err := http.Get("http://" + edge.HTTP + "/v1/get?key=any")
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	return strings.Contains(string(body), "CLUSTERDOWN")
}

func (w workshop) run(dir string, env []string, program string, args ...string) string {
	w.t.Helper()
	cmd := exec.CommandContext(w.t.Context(), program, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), env...)
	output, err := cmd.CombinedOutput()
	if err != nil {
		w.t.Fatalf("%s: %v\n%s", cmd, err, output)
	}
	return string(output)
}

type python struct {
	workshop
	program string
}

func newPython(t testing.TB, w workshop) python {
	program := longtest.Need(t, "../.tools/package-python/bin/python", "make tools")
	return python{w, program}
}

func (p python) pip(verb string, args ...string) {
	p.run(p.repository, nil, p.program, append([]string{"-m", "pip", verb, "--quiet", "--no-index", "--no-deps", "--no-build-isolation", "--no-cache-dir"}, args...)...)
}

// install and installWheel return the folder that has the package.
func (p python) install(what string) string {
	site := p.t.TempDir()
	p.pip("install", "--target", site, what)
	_, err := os.Stat(filepath.Join(site, "tallyhouse/py.typed"))
	must(p.t, err)
	return site
}

func (p python) installWheel() string {
	dir := p.t.TempDir()
	p.pip("wheel", "--wheel-dir", dir, "./packages/python")
	return p.install(onlyFile(p.t, dir))
}

func (p python) test(site string, args ...string) string {
	return p.run(filepath.Join(p.repository, "packages/python/tests"), append(p.env, "PYTHONPATH="+site), p.program, args...)
}

type node struct {
	workshop
	tools string
}

func newNode(t testing.TB, w workshop) node {
	longtest.Need(t, "npm", "install Node.js 20 or later")
	tools := longtest.Need(t, "../.tools/package-node/node_modules", "make tools")
	return node{w, tools}
}

func (n node) pack() string {
	dir := n.t.TempDir()
	must(n.t, os.Symlink(n.tools, filepath.Join(n.repository, "node_modules")))
	n.run(n.repository, nil, "npm", "pack", "--pack-destination", dir)
	return onlyFile(n.t, dir)
}

// install returns a project that has the package, and the tests compiled against its types. `make tools` has filled npm's cache.
func (n node) install(what string) string {
	dir := n.t.TempDir()
	project := filepath.Join(dir, "test")
	must(n.t, errors.Join(
		os.CopyFS(dir, os.DirFS("node")),
		os.Symlink(n.tools, filepath.Join(dir, "node_modules")), // for what only the tests need
		os.WriteFile(filepath.Join(project, "package.json"), []byte("{}"), 0o644)))
	n.run(project, []string{"npm_config_prefer_offline=true"}, "npm", "install", "--no-audit", "--no-fund", what)
	n.run(project, nil, "node", filepath.Join(n.tools, "typescript/lib/tsc.js"))
	return project
}

func onlyFile(t testing.TB, dir string) string {
	files, err := os.ReadDir(dir)
	if err != nil || len(files) != 1 {
		t.Fatalf("the build made %v, %v", files, err)
	}
	return filepath.Join(dir, files[0].Name())
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
