package rights

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/web"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

const (
	secret   = "one secret for everybody"
	patience = time.Minute
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeFile(t *testing.T, name, text string) (path string) {
	path = filepath.Join(t.TempDir(), name)
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func loadUsers(t *testing.T) *auth.Users {
	text := "users:\n"
	for _, user := range users {
		text += fmt.Sprintf("- {name: %s, %s, deadline: none, secret_sha256: ['%x']}\n", user.name, user.rights, sha256.Sum256([]byte(secret)))
	}
	loaded, err := auth.LoadUsers(writeFile(t, "users.yaml", text))
	must(t, err)
	return loaded
}

// process is the front ends over one state machine in memory. It serves few commands, since an audit log takes few lines of each user.
type process struct {
	t       *testing.T
	users   *auth.Users
	backend *submittest.Backend
	addr    string
	web     http.Handler

	audit     *audit.Log
	lines     chan line
	linesRead uint64
}

func start(t *testing.T, users *auth.Users) *process {
	p := &process{t: t, users: users, backend: submittest.New(submittest.Options{}), lines: make(chan line, 100)}
	p.audit = audit.Start(lineReader{slog.DiscardHandler, p.lines})
	t.Cleanup(p.audit.Close)
	p.web = web.New(web.Config{Backend: p.backend, Browser: p.backend, Users: users, Audit: p.audit})
	nativePort := &native.Server{Backend: p.backend, Browser: p.backend, Audit: p.audit, Ready: func() bool { return true }, Buffers: share.NewPool(32 << 20)}
	server := resp.NewServer(resp.Config{Backend: p.backend, Browser: p.backend, Users: users, Audit: p.audit, Native: nativePort.Serve})
	t.Cleanup(func() { server.Close() })
	port := listen(t)
	p.addr = port.Addr().String()
	go server.Serve(port)
	return p
}

func listen(t *testing.T) net.Listener {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	return port
}

func (p *process) redis(user string) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: p.addr, Username: user, Password: secret, MaxRetries: -1, ReadTimeout: patience, Protocol: 2, DisableIdentity: true})
	p.t.Cleanup(func() { client.Close() })
	return client
}

// try first puts back what some commands need to find.
func (p *process) try(r route, user, cmd string) error {
	for _, plan := range []string{"t:free", "t:gold"} {
		p.backend.Do(command.SetPlan([]byte(plan), &command.Plan{Calendar: command.Calendar{Unit: command.Daily}, Allowance: 100}).Append(nil))
	}
	p.backend.Do(new(script.Builder).Eval([]byte("redis.call('RPUSH', KEYS[1], 'e')"), [][]byte{[]byte("t:list")}, nil, false))
	p.backend.Do(translate("TH.ACCOUNT SET t:c"))
	return r.send(p, user, cmd)
}

// line is one of the audit log's.
type line struct{ event, action, user, via, detail string }

type lineReader struct {
	slog.Handler
	lines chan<- line
}

func (r lineReader) Handle(_ context.Context, record slog.Record) error {
	fields := map[string]string{}
	for field := range record.Attrs {
		fields[field.Key] = field.Value.String()
	}
	r.lines <- line{fields["event"], fields["action"], fields["user"], fields["via"], fields["detail"]}
	return nil
}

// newLines relies on an event being counted before its command is answered.
func (p *process) newLines() (lines []line) {
	var written uint64
	for _, event := range audit.Events {
		written += p.audit.Count(event).Events - p.audit.Count(event).Dropped
	}
	for ; p.linesRead < written; p.linesRead++ {
		if l := <-p.lines; l.event != string(audit.LoginFailed) { // another test's client may still dial the port
			lines = append(lines, l)
		}
	}
	return lines
}
