package standby

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/launch"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
)

const secret = "a secret of some length"

// site is a folder with certificates and a users file, in which the commands are run.
type site struct {
	*testing.T
	dir string
	tls *tls.Config
	// spare are the addresses that nobody has been given yet.
	spare []string
}

func newSite(t *testing.T) *site {
	s := &site{T: t, dir: t.TempDir(), tls: &tls.Config{RootCAs: x509.NewCertPool()}}
	s.must(os.WriteFile(s.path("ops.secret"), []byte(secret+"\n"), 0o600))
	s.must(os.WriteFile(s.path("users.yaml"), []byte("users:\n  - {name: ops, role: admin, secret_file: ops.secret}\n"), 0o600))
	s.run("certs --dir certs --replica-hosts a,b,c --follower-hosts x,y,z")
	authority, err := os.ReadFile(s.path("certs/ca.crt"))
	s.must(err)
	s.tls.RootCAs.AppendCertsFromPEM(authority)
	return s
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

func (s *site) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *site) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(localtest.Context(s), localtest.Binary(s), strings.Fields(line)...)
	cmd.Dir = s.dir
	return cmd
}

func (s *site) run(format string, args ...any) string {
	s.Helper()
	line := fmt.Sprintf(format, args...)
	out, err := s.command(line).CombinedOutput()
	if err != nil {
		s.Fatalf("%s: %v\n%s", line, err, out)
	}
	return string(out)
}

// refuses requires a command to fail, and to give a reason.
func (s *site) refuses(reason, format string, args ...any) {
	s.Helper()
	line := fmt.Sprintf(format, args...)
	if out, err := s.command(line).CombinedOutput(); err == nil || !strings.Contains(string(out), reason) {
		s.Fatalf("%s should fail with %q, and gave %v:\n%s", line, reason, err, out)
	}
}

func (s *site) await(what string, condition func() bool) {
	s.Helper()
	for end := time.Now().Add(localtest.Timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			s.Fatalf("waited in vain until %s", what)
		}
	}
}

// host has a folder and three ports, for a voter or a follower.
type host struct {
	*site
	name, peer, listen, http string
	process                  launch.Slot
	client                   *redis.Client
}

func (s *site) hosts(names ...string) (all []*host) {
	for _, name := range names {
		h := &host{site: s, name: name, peer: s.address(), listen: s.address(), http: s.address()}
		h.client = redis.NewClient(&redis.Options{Addr: h.listen, Username: "ops", Password: secret, TLSConfig: s.tls, MaxRetries: -1})
		s.Cleanup(h.clear)
		all = append(all, h)
	}
	return all
}

func (s *site) address() (addr string) {
	if len(s.spare) == 0 {
		spare, release, err := local.Reserve()
		s.must(err)
		s.spare = spare
		s.Cleanup(release)
	}
	addr, s.spare = s.spare[0], s.spare[1:]
	return addr
}

func (h *host) clear() {
	h.client.Close()
	h.kill()
	for id := range 3 {
		marker.Remove(marker.Place{Folder: h.path(h.name), Replica: id})
	}
	if log := h.log(); h.Failed() || strings.Contains(log, "panic") || strings.Contains(log, "DATA RACE") {
		h.Errorf("the log of %s:\n%s", h.name, log)
	}
}

func peersOf(hosts []*host) string {
	var peers []string
	for _, h := range hosts {
		peers = append(peers, h.peer)
	}
	return strings.Join(peers, ",")
}

// as returns the flags that make it one of some voters.
func (h *host) as(voters []*host) string {
	return fmt.Sprintf("--id %d --peers %s --data %s", slices.Index(voters, h), peersOf(voters), h.name)
}

func (h *host) following(peers string) string {
	return fmt.Sprintf("--follow %s --peer-listen %s --data %s", peers, h.peer, h.name)
}

func (h *host) serve(role, certificate string) string {
	return fmt.Sprintf("serve --listen %s --http %s --users users.yaml --max-disk 256MiB --max-memory 1GiB --exit-with-parent "+
		"--tls-ca certs/ca.crt --tls-cert certs/%[3]s.crt --tls-key certs/%[3]s.key %s", h.listen, h.http, certificate, role)
}

func (h *host) start(role, certificate string) {
	h.must(h.process.Start(h.command(h.serve(role, certificate)), h.path(h.name+".log"), nil))
}

// exitsWith requires the process to end by itself, and to give a reason.
func (h *host) exitsWith(reason string) {
	h.Helper()
	h.await(h.name+" exits", func() bool { return !h.process.Running() })
	log := h.log()
	if last := log[max(strings.LastIndex(log, "tallyhouse: "), 0):]; h.process.Wait() == nil || !strings.Contains(last, reason) {
		h.Fatalf("%s should fail with %q", h.name, reason)
	}
}

func (h *host) kill() {
	if h.process.Running() {
		h.process.Signal(syscall.SIGKILL)
		h.process.Wait()
	}
}

func (h *host) log() string {
	text, _ := os.ReadFile(h.path(h.name + ".log"))
	return string(text)
}

// info returns a field of INFO, or nothing if the process does not answer.
func (h *host) info(field string) string {
	_, rest, _ := strings.Cut(h.client.Info(h.Context()).Val(), "\n"+field+":")
	value, _, _ := strings.Cut(rest, "\r")
	return value
}

func (h *host) get(path string) string {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: h.tls, DisableKeepAlives: true}}
	request, _ := http.NewRequest(http.MethodGet, "https://"+h.http+path, nil)
	request.SetBasicAuth("ops", secret)
	response, err := client.Do(request)
	h.must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	h.must(err)
	return string(body)
}

func awaitReady(hosts ...*host) {
	for _, h := range hosts {
		h.Helper()
		h.await(h.name+" is ready", func() bool { return h.info("ready") == "1" })
	}
}

func startVoters(voters []*host) {
	for id, h := range voters {
		h.start(h.as(voters), fmt.Sprint("replica", id))
	}
}

func (s *site) found(names ...string) []*host {
	voters := s.hosts(names...)
	for _, h := range voters {
		s.run("init %s", h.as(voters))
	}
	startVoters(voters)
	awaitReady(voters...)
	return voters
}
