package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
)

// fakeReplica answers 1,000 commands between any two looks at it.
type fakeReplica struct {
	status      replica.Status
	looks       atomic.Uint64
	backupBytes int // negative for no write at all
	backupErr   error
}

func (f *fakeReplica) Status() replica.Status {
	s, n := f.status, f.looks.Add(1)
	s.CommandsFast, s.CommandsClassic, s.CommandsApplied = 900*n, 100*n, 1000*n
	s.Latency[2], s.Latency[len(s.Latency)-1] = 995*n, 5*n
	return s
}

func (f *fakeReplica) Checkpoint(context.Context) error { return nil }

func (f *fakeReplica) SetMembers(context.Context, []string, func(roster.Roster) error) error {
	return nil
}
func (f *fakeReplica) Vouch() (bool, error)                          { return false, nil }
func (f *fakeReplica) Activate(context.Context, format.Number) error { return nil }

func (f *fakeReplica) Backup(_ context.Context, w io.Writer) error {
	if f.backupBytes >= 0 {
		w.Write(make([]byte, f.backupBytes))
	}
	return f.backupErr
}

func newVoter(id int, hotKeys ...string) *fakeReplica {
	f := &fakeReplica{status: replica.Status{ID: id, Role: replica.RoleVoter, Ready: true}}
	for _, key := range hotKeys {
		f.status.HotKeys = append(f.status.HotKeys, localcopy.HotKey{Key: key, Share: 0.1})
	}
	return f
}

func alwaysReady() health.Reason { return health.None }

func listen(t *testing.T, config Config) (addr string) {
	config.Log, config.Metrics = slog.New(slog.DiscardHandler), prometheus.NewRegistry()
	config.Buffers = share.NewPool(0) // pages must be served even so
	if config.NotReady = alwaysReady; config.Replica != nil {
		config.NotReady = func() health.Reason { return config.Replica.Status().NotReady }
	}
	server := httptest.NewServer(New(t.Context(), config))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// testUsers have their names as their secrets.
func testUsers(t *testing.T) *auth.Users {
	text := "tenants: [{name: acme, prefixes: ['acme:']}]\nusers:\n"
	for name, rights := range map[string]string{
		"root": "role: admin", "gateway": "role: spend", "acme": "role: admin, prefixes: ['acme:']",
	} {
		text += fmt.Sprintf("- {name: %s, %s, secret_sha256: ['%x']}\n", name, rights, sha256.Sum256([]byte(name)))
	}
	path := filepath.Join(t.TempDir(), "users.yaml")
	os.WriteFile(path, []byte(text), 0o600)
	users, err := auth.LoadUsers(path)
	if err != nil {
		t.Fatal(err)
	}
	return users
}

func ask(t *testing.T, addr, route string, header http.Header) (code int, body string) {
	method, path, _ := strings.Cut(route, " ")
	request, _ := http.NewRequest(method, "http://"+addr+path, nil)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func TestWhoMayAskWhat(t *testing.T) {
	addr := listen(t, Config{Replica: newVoter(0), Users: testUsers(t)})
	callers := []string{"", "Bearer root:wrong", "Bearer gateway:gateway", "Bearer acme:acme", "Bearer root:root"}
	anyone, users, admins := []int{200, 200, 200, 200, 200}, []int{401, 401, 200, 200, 200}, []int{401, 401, 403, 403, 200}
	for route, want := range map[string][]int{
		"GET /healthz": anyone, "GET /readyz": anyone,
		"GET /": users, "GET /main.js": users, "GET /status": users, "GET /status/self": users, "GET /metrics": users,
		"POST /admin/checkpoint": admins, "POST /admin/backup": admins, "POST /admin/activate?format=5": admins,
		"GET /debug/pprof/heap": admins, "GET /debug/pprof/trace?seconds=0.01": admins,
	} {
		for i, caller := range callers {
			if got, _ := ask(t, addr, route, http.Header{"Authorization": {caller}}); got != want[i] {
				t.Errorf("%s as %q: got %d, want %d", route, caller, got, want[i])
			}
		}
	}
	forged := http.Header{"Authorization": {"Bearer root:root"}, "Sec-Fetch-Site": {"cross-site"}}
	if got, _ := ask(t, addr, "POST /admin/checkpoint", forged); got != http.StatusForbidden {
		t.Errorf("a form on another site got %d", got)
	}
}

func TestAReplicaThatCatchesUpIsAliveButNotReady(t *testing.T) {
	addr := listen(t, Config{Replica: &fakeReplica{status: replica.Status{NotReady: health.Behind}}})
	alive, _ := ask(t, addr, "GET /healthz", nil)
	ready, why := ask(t, addr, "GET /readyz", nil)
	if alive != http.StatusOK || ready != http.StatusServiceUnavailable || !strings.HasPrefix(why, "not ready: behind: ") {
		t.Errorf("healthz %d, readyz %d: %s", alive, ready, why)
	}
}

func TestHotKeysStayInsideTheViewersPrefix(t *testing.T) {
	users := testUsers(t)
	direct := listen(t, Config{Replica: newVoter(0, "globex:budget", "acme:budget"), Users: users})
	edge := listen(t, Config{ReplicasHTTP: []string{direct}, Users: users})
	for _, addr := range []string{direct, edge} {
		for user, want := range map[string]int{"acme": 1, "root": 2} {
			view, err := status.Client{Authorization: "Bearer " + user + ":" + user}.View(t.Context(), addr, 0)
			if err != nil {
				t.Fatal(err)
			}
			if hot := view.Replicas[0].Report.HotKeys; len(hot) != want || hot[want-1].Key != "acme:budget" {
				t.Errorf("%s sees %v", user, hot)
			}
		}
	}
}

func TestAGroupNamesOnlyTheViewersPrefixes(t *testing.T) {
	voter := newVoter(0)
	voter.status.Group = &replica.Group{Store: "eu", Slots: "0-16383", Prefixes: []string{"acme:", "globex:"}}
	addr := listen(t, Config{Replica: voter, Users: testUsers(t)})
	for _, user := range []string{"acme", "root"} {
		for _, route := range []string{"GET /status", "GET /status/self"} {
			_, body := ask(t, addr, route, http.Header{"Authorization": {"Bearer " + user + ":" + user}})
			if !strings.Contains(body, `"acme:"`) || strings.Contains(body, "globex") != (user == "root") {
				t.Errorf("%s gives %s: %s", route, user, body)
			}
		}
	}
}

func TestAFailedBackupNeverLooksWhole(t *testing.T) {
	for _, sent := range []int{-1, 0, 1 << 20} {
		addr := listen(t, Config{Replica: &fakeReplica{backupBytes: sent, backupErr: errors.New("disk on fire")}})
		body, err := status.Client{}.Do(t.Context(), http.MethodPost, addr, "/admin/backup")
		if err == nil {
			_, err = io.Copy(io.Discard, body)
			body.Close()
		}
		if err == nil {
			t.Errorf("a backup that failed after %d bytes ended cleanly", sent)
		}
	}
}

func TestLatencyBucketsAreCumulative(t *testing.T) {
	_, text := ask(t, listen(t, Config{Replica: newVoter(0)}), "GET /metrics", nil)
	value := func(series string) (n float64) {
		_, after, found := strings.Cut(text, "\ntallyhouse_command_duration_seconds_"+series+" ")
		if fmt.Sscan(after, &n); !found {
			t.Fatalf("no %s in\n%s", series, text)
		}
		return n
	}
	all := value("count")
	for bound, want := range map[string]float64{"0.0005": 0, "0.001": 0.995, "1": 0.995, "+Inf": 1} {
		if got := value(`bucket{le="`+bound+`"}`) / all; got != want {
			t.Errorf("share within %s s: got %v, want %v", bound, got, want)
		}
	}
}

func TestOnlyAnAdminSeesOtherUsersCallers(t *testing.T) {
	addr := listen(t, Config{Replica: newVoter(0), Users: testUsers(t), Callers: func() []native.Caller {
		return []native.Caller{{User: "acme", Program: frame.Program{Version: "v1"}}, {User: "root", Program: frame.Program{Version: "v2"}}}
	}})
	for user, want := range map[string]int{"root": 2, "acme": 1, "gateway": 0} {
		view, err := status.Client{Authorization: "Bearer " + user + ":" + user}.View(t.Context(), addr, 0)
		if err != nil || len(view.Versions.Callers) != want {
			t.Errorf("%s sees %v, %v", user, view.Versions.Callers, err)
		}
	}
}

// Only a caller that has every chunk can tell that just the peers' word is missing, and try again.
func TestABackupThatIsCutShortSendsAllThatItHas(t *testing.T) {
	r := newVoter(0)
	r.backupBytes, r.backupErr = 100, localcopy.ErrUnmatched
	body, err := status.Client{}.Do(t.Context(), http.MethodPost, listen(t, Config{Replica: r}), "/admin/backup")
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	if got, err := io.ReadAll(body); len(got) != r.backupBytes || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("%d bytes came, and then %v", len(got), err)
	}
}
