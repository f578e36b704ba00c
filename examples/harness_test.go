// These tests run every example as its own comment says to, against a cluster
// of real processes. Only the ports differ.
package examples

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// example is a running example, and the way to send it requests.
type example struct {
	t    *testing.T
	addr string
}

// The examples' ports lie below those that the kernel hands out, and below the
// local clusters'. Any other could be given to a second listener before the
// example has started.
const firstPort, portCount = 10_000, 2000

var portsTaken atomic.Int64

func newExample(t *testing.T) example {
	for range portCount {
		// Two runs of these tests at once begin far apart.
		next := (int64(os.Getpid())*101 + portsTaken.Add(1)) % portCount
		addr := net.JoinHostPort("127.0.0.1", strconv.FormatInt(firstPort+next, 10))
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			return example{t, addr}
		}
		conn.Close()
	}
	t.Fatal("no port is free")
	return example{}
}

func port(addr string) string { return addr[strings.LastIndex(addr, ":")+1:] }

// run starts the example's program, and waits until it listens.
func (e example) run(env []string, program string, args ...string) {
	e.t.Helper()
	cmd := exec.CommandContext(e.t.Context(), program, args...)
	cmd.Env = append(os.Environ(), env...)
	cmd.Stdout, cmd.Stderr = e.t.Output(), e.t.Output()
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // lets nginx end its workers
	cmd.WaitDelay = 10 * time.Second
	must(e.t, cmd.Start())
	exited := make(chan struct{})
	go func() { cmd.Wait(); close(exited) }()
	e.t.Cleanup(func() { <-exited })

	for patience := localtest.Context(e.t); ; {
		if conn, err := net.Dial("tcp", e.addr); err == nil {
			conn.Close()
			return
		}
		select {
		case <-exited:
			e.t.Fatalf("%s ended: %v", program, cmd.ProcessState)
		case <-patience.Done():
			e.t.Fatalf("%s never listened", program)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// runNode and runGo take the folder in .tools that has the program's packages.
func (e example) runNode(env []string, tools, path string) {
	modules := longtest.Need(e.t, "../.tools/"+tools+"/node_modules", "make tools")
	script := copyFile(e.t, path)
	must(e.t, os.Symlink(modules, filepath.Join(filepath.Dir(script), "node_modules")))
	e.run(env, longtest.Need(e.t, "node", "install Node.js 20 or later"), script)
}

func (e example) runGo(env []string, tools, folder string) {
	longtest.Need(e.t, "../.tools/"+tools+"/installed", "make tools")
	program := filepath.Join(e.t.TempDir(), "program")
	if output, err := exec.Command("go", "build", "-C", folder, "-o", program).CombinedOutput(); err != nil {
		e.t.Fatalf("%v: %s", err, output)
	}
	e.run(env, program)
}

func (e example) runJava(env []string, path string) {
	jars := longtest.Need(e.t, "../.tools/limiters-java", "install a JDK and Maven, and make tools")
	e.run(env, longtest.Need(e.t, "java", "install a JDK"), "-XX:TieredStopAtLevel=1", "-cp", jars+"/*", path)
}

// env points a script at an edge.
func (e example) env(edge *local.Process) []string {
	return []string{"PORT=" + port(e.addr), "TALLYHOUSE_URL=redis://" + edge.Addr}
}

// copyFile copies a file to a new folder, replacing each old text by its new one.
func copyFile(t *testing.T, path string, oldNew ...string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	for i := 0; i < len(oldNew); i += 2 {
		if !strings.Contains(string(text), oldNew[i]) {
			t.Fatalf("%s no longer holds %q", path, oldNew[i])
		}
	}
	copied := filepath.Join(t.TempDir(), filepath.Base(path))
	must(t, os.WriteFile(copied, []byte(strings.NewReplacer(oldNew...).Replace(string(text))), 0o644))
	return copied
}

// service stands behind a proxy, and counts the requests that reach it.
func service(t *testing.T) (addr string, reached *atomic.Int64) {
	reached = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		reached.Add(1)
		w.Header().Set("X-Tokens-Used", "70")
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), reached
}

type response struct {
	status int // zero if the request failed
	header http.Header
	body   string
}

var web = &http.Client{Timeout: localtest.Timeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// send is a GET, or a POST if there is a body. Headers are "Name: value".
func send(url, body string, headers ...string) response {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, _ := http.NewRequest(method, url, strings.NewReader(body))
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	reply, err := web.Do(request)
	if err != nil {
		return response{body: err.Error()}
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return response{reply.StatusCode, reply.Header, string(text)}
}

func (e example) get(headers ...string) response { return send("http://"+e.addr, "", headers...) }
func (e example) post(body string) response      { return send("http://"+e.addr, body) }

func (r response) expect(t *testing.T, status int, bodyPart string) response {
	t.Helper()
	if r.status != status || !strings.Contains(r.body, bodyPart) {
		t.Fatalf("got %d %q, want %d %q", r.status, r.body, status, bodyPart)
	}
	return r
}

func (r response) expectHeader(t *testing.T, name, prefix string) {
	t.Helper()
	if got := r.header.Get(name); !strings.HasPrefix(got, prefix) {
		t.Errorf("%s is %q, want %q", name, got, prefix)
	}
}

// expectSeconds wants a header that began counting down during this test.
func (r response) expectSeconds(t *testing.T, name string, from time.Duration) {
	t.Helper()
	seconds, err := strconv.Atoi(r.header.Get(name))
	if got := time.Duration(seconds) * time.Second; err != nil || got > from+time.Second || got < from-localtest.Timeout {
		t.Errorf("%s is %q, want just under %v", name, r.header.Get(name), from)
	}
}

// topUp goes through the JSON API.
func topUp(t *testing.T, edge *local.Process, key string, n int) {
	t.Helper()
	send("http://"+edge.HTTP+"/v1/add", `{"key": "`+key+`", "n": `+strconv.Itoa(n)+`}`).expect(t, 200, "")
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
