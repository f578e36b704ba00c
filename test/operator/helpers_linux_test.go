package operator

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/volume"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

func TestMain(m *testing.M) { volume.Main(m) }

// small has no race detector, since these tests start very many processes. Its deadline lets a crowded machine fail nothing.
func small(t *testing.T, replicas int) local.Config {
	return local.Config{Binary: localtest.PlainBinary(t), Replicas: replicas, ServeFlags: []string{"--max-disk=16MiB", "--max-memory=256MiB", "--deadline=5s"}}
}

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for ctx := localtest.Context(t); !holds(); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("waited in vain until", what)
		}
	}
}

func run(program string, args ...string) (string, error) {
	out, err := exec.Command(program, args...).CombinedOutput()
	return string(out), err
}

func tallyhouse(t *testing.T, args ...string) string {
	t.Helper()
	out, err := run(localtest.PlainBinary(t), args...)
	if err != nil {
		t.Fatalf("%v: %v\n%s", args, err, out)
	}
	return out
}

func send(t *testing.T, p *local.Process, args ...any) *redis.Cmd {
	client := redis.NewClient(&redis.Options{Addr: p.Addr, MaxRetries: -1, ReadTimeout: localtest.Timeout})
	defer client.Close()
	return client.Do(t.Context(), args...)
}

func set(t *testing.T, p *local.Process, key, value string) {
	eventually(t, key+" is set", func() bool { return send(t, p, "SET", key, value).Err() == nil })
}

// requireValue takes no text for a key that is missing.
func requireValue(t *testing.T, p *local.Process, key, want string) {
	t.Helper()
	eventually(t, key+" is read", func() bool {
		got, err := send(t, p, "GET", key).Text()
		if (err == nil || err == redis.Nil) && got != want {
			t.Fatalf("%s is %q at %s, and not %q", key, got, p.Name, want)
		}
		return err == nil || err == redis.Nil
	})
}

// addFollowers returns once each could be promoted.
func addFollowers(t *testing.T, c *local.Cluster, count int) []*local.Process {
	followers, err := c.AddFollowers(c.Replicas, count)
	must(t, err)
	must(t, c.Start(localtest.Context(t)))
	for _, f := range followers {
		eventually(t, "it has a record", func() bool { return exists(f.Dir, "standby") })
	}
	return followers
}

func exists(path ...string) bool {
	_, err := os.Stat(filepath.Join(path...))
	return err == nil
}

func copyFolder(t *testing.T, to, from string) {
	must(t, os.RemoveAll(to))
	must(t, os.CopyFS(to, os.DirFS(from)))
}

func previousRelease(t *testing.T) (binary string) {
	return localtest.Previous().Source(t).Build(t, "./cmd/tallyhouse")
}

func formatAt(t *testing.T, p *local.Process) format.Number { return statusOf(t, p).Format }

// statusOf asks again, since one question has little time.
func statusOf(t *testing.T, p *local.Process) (s replica.Status) {
	eventually(t, p.Name+" gives its status", func() bool {
		var err error
		s, err = p.Status(t.Context())
		return err == nil
	})
	return s
}
