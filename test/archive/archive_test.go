// Package archive tries backups in S3-compatible storage, with real processes on both sides.
package archive

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/base/durable"
	"github.com/tallyhouse/tallyhouse/internal/lab/launch"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

var small = []string{"--max-disk=256MiB"}

func TestArchives(t *testing.T) {
	s := startStorage(t)
	for name, test := range map[string]func(*testing.T){
		"the newest are kept, and each can be read back":  s.keepsTheNewest,
		"a store has a file for each group":               s.takesGroups,
		"a schedule outlasts an outage":                   s.outlastsAnOutage,
		"a mistake is named, and removes nothing":         s.namesMistakes,
		"backups that begin together get their own names": s.givesEachItsOwnName,
		"one group's backup is not the store's":           s.keepsOneGroupApart,
		"a new cluster removes none of the old one's":     s.keepsAnotherClusters,
		"AWS's variables name the storage":                s.readsTheEndpointsVariables,
		"a name in the future makes no backup due":        s.outlastsAFastClock,
		"an unreadable backup is in nobody's way":         s.passesAnUnreadableOneBy,
		"a salvage is as old as its state":                s.datesASalvageByItsState,
		"a schedule counts only its own cluster's":        s.schedulesBesideAnotherCluster,
		"a schedule follows its secrets":                  s.followsItsSecrets,
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t) })
	}
}

func set(t *testing.T, p *local.Process, key string, value int) {
	client := redis.NewClient(&redis.Options{Addr: p.Addr})
	defer client.Close()
	eventually(t, "a write", func() bool { return client.Set(t.Context(), key, value, 0).Err() == nil })
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for ctx := localtest.Context(t); !holds(); time.Sleep(100 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("never happened:", what)
		}
	}
}

func (s *storage) keepsTheNewest(t *testing.T) {
	const archive = "s3://backups/kept"
	replica := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: small}).Replicas[0]
	const abandoned, fromAFastClock = "kept/20010101T000000Z/cluster.backup", "kept/20990101T000000Z/cluster.backup"
	others := []string{"kept/notes.txt", "kept/20010101T000000Z/notes.txt", "kept-too/20010101T000000Z/cluster.backup", fromAFastClock}
	for _, key := range append(others, abandoned) {
		s.put(t, key, "half")
	}
	var saved []string
	for balance := range 3 {
		set(t, replica, "budget", 100+balance)
		saved = append(saved, strings.Fields(s.run(t, "backup", archive+"/", "--http", replica.HTTP, "--keep", "2"))[0])
	}
	if got := s.list(t, archive); !slices.Equal(got, saved[1:]) {
		t.Fatalf("of %v it kept %v", saved, got)
	}
	if s.has(t, abandoned) || slices.ContainsFunc(others, func(key string) bool { return !s.has(t, key) }) {
		t.Error("it should remove an abandoned upload, and nothing else")
	}
	for place, want := range map[string]string{archive: "budget,counter,102", saved[1]: "budget,counter,101"} {
		if got := s.run(t, "export", place); !strings.Contains(got, want) {
			t.Errorf("%s holds %s", place, got)
		}
	}

	owner := redis.NewClient(&redis.Options{Addr: replica.Addr})
	defer owner.Close()
	must(t, owner.Do(t.Context(), "TH.ACCOUNT", "SET", "acme").Err())
	s.run(t, "backup", archive, "--http", replica.HTTP)
	if got := s.run(t, "backup", archive, "--list"); strings.Count(got, " 1 customers") != 1 {
		t.Errorf("the list is\n%s", got)
	}

	restored := localtest.New(t, local.Config{Replicas: 1, ServeFlags: small})
	must(t, os.RemoveAll(restored.Replicas[0].Dir))
	s.run(t, "restore", "--whole-store", saved[1], "--id", "0", "--peers", "127.0.0.1:1", "--data", restored.Replicas[0].Dir)
	must(t, restored.Start(localtest.Context(t)))
	client := redis.NewClient(&redis.Options{Addr: restored.Replicas[0].Addr})
	defer client.Close()
	eventually(t, "the restored balance", func() bool { return client.Get(t.Context(), "budget").Val() == "101" })
}

func (s *storage) takesGroups(t *testing.T) {
	const archive, keys = "s3://backups/groups", 20
	edge := localtest.Start(t, local.Config{Replicas: 1, Groups: 2, Edges: 1, ServeFlags: small}).Edges[0]
	for i := range keys {
		set(t, edge, fmt.Sprint("key", i), 7)
	}
	saved := s.run(t, "backup", archive, "--http", edge.HTTP)
	if verified := s.run(t, "backup", archive, "--verify"); strings.Count(saved, "with slots") != 2 || strings.Count(verified, archive) != 2 {
		t.Errorf("it saved\n%sand verified\n%s", saved, verified)
	}
	if got := s.run(t, "export", archive); strings.Count(got, ",counter,7") != keys {
		t.Errorf("it holds %s", got)
	}
}

func (s *storage) outlastsAnOutage(t *testing.T) {
	const archive = "s3://backups/scheduled"
	replica := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: small}).Replicas[0]
	metrics := net.JoinHostPort(s.EndpointURL().Hostname(), "8479")
	var schedule launch.Slot
	start := func(every string) {
		cmd := s.command(t, "backup", archive, "--http", replica.HTTP, "--every", every, "--keep", "2", "--metrics", metrics)
		must(t, schedule.Start(cmd, filepath.Join(t.TempDir(), "log"), func(error) {}))
	}
	stop := func() { schedule.Signal(syscall.SIGTERM); must(t, schedule.Wait()) }
	newest := func() float64 { return metric(metrics, "newest_timestamp_seconds") }

	start("1s")
	eventually(t, "two backups", func() bool { return len(s.list(t, archive)) >= 2 })
	replica.Kill()
	failed := metric(metrics, "failures_total")
	eventually(t, "three failures", func() bool { return metric(metrics, "failures_total") >= failed+3 })
	kept, last := s.list(t, archive), newest()
	if len(kept) != 2 {
		t.Fatalf("the outage left %v", kept)
	}
	must(t, replica.Start())
	eventually(t, "the oldest makes way", func() bool { return newest() > last && !slices.Contains(s.list(t, archive), kept[0]) })
	stop()

	kept = s.list(t, archive)
	start("1d")
	eventually(t, "it finds the newest", func() bool { return newest() > 0 })
	if stop(); !slices.Equal(s.list(t, archive), kept) {
		t.Error("a restart saved a backup that was not due")
	}
}

// metric is zero if it cannot be had.
func metric(addr, name string) (value float64) {
	response, err := http.Get("http://" + addr + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	page, _ := io.ReadAll(response.Body)
	if found := regexp.MustCompile(`(?m)^tallyhouse_backup_` + name + ` (.*)`).FindSubmatch(page); found != nil {
		value, _ = strconv.ParseFloat(string(found[1]), 64)
	}
	return value
}

func (s *storage) namesMistakes(t *testing.T) {
	const archive = "s3://backups/mistakes"
	replica := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: small}).Replicas[0]
	damaged := strings.Fields(s.run(t, "backup", archive, "--http", replica.HTTP))[0]
	s.run(t, "backup", archive, "--http", replica.HTTP)
	s.put(t, strings.TrimPrefix(damaged, "s3://backups/")+"/cluster.backup", "rot")
	s.put(t, "forged/20010101T000000Z/contents.json", `{"../outside.backup":{}}`)
	replica.Kill()
	for _, c := range []struct{ args, env, want string }{
		{args: "backup " + archive + " --keep 1", want: "no replica gave a backup"},
		{args: "backup " + archive + " --keep -1", want: "negative"},
		{args: "backup " + archive, env: "AWS_SECRET_ACCESS_KEY=wrong", want: "signature"},
		{args: "backup " + archive, env: "AWS_SECRET_ACCESS_KEY=", want: "there is no key"},
		{args: "backup " + archive, env: "TALLYHOUSE_S3_ENDPOINT=" + s.EndpointURL().String() + "/backups", want: "no user or path"},
		{args: "backup s3://elsewhere/x", want: "bucket does not exist"},
		{args: "backup s3://", want: "is not like s3://bucket/prefix"},
		{args: "backup " + damaged, want: "named for its own time"},
		{args: "backup today.backup --every 1h", want: "is a file"},
		{args: "backup --verify " + damaged, want: "not a Tallyhouse backup"},
		{args: "export s3://backups/empty", want: "holds no whole backup"},
		{args: "export " + archive + "/20010101T000000Z", want: "missing or unfinished"},
		{args: "export s3://backups/forged", want: "names a file that is no backup"},
	} {
		cmd := s.command(t, strings.Fields(c.args)...)
		cmd.Env = append(cmd.Env, "TALLYHOUSE_HTTP="+replica.HTTP, c.env)
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), c.want) {
			t.Errorf("%s %s: %v: %s", c.env, c.args, err, out)
		}
	}
	if got := s.list(t, archive); len(got) != 2 {
		t.Errorf("that left %v", got)
	}
}

func (s *storage) followsItsSecrets(t *testing.T) {
	const archive = "s3://backups/rotated"
	dir := t.TempDir()
	write := func(name, text string) string {
		must(t, durable.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	writeKey := func(secret string) string {
		return write("credentials", fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", keyID, secret))
	}
	write("ops", "the secret of today")
	users := write("users.yaml", "users:\n  - {name: ops, role: admin, secret_file: ops}\n")
	replica := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: append([]string{"--users", users}, small...)}).Replicas[0]
	cmd := s.command(t, "backup", archive, "--http", replica.HTTP, "--every", "1s", "--user", "ops", "--secret-file", write("secret", "the secret of last year"))
	cmd.Env = append(cmd.Env, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_SHARED_CREDENTIALS_FILE="+writeKey("an old key"))
	var schedule launch.Slot
	must(t, schedule.Start(cmd, filepath.Join(dir, "log"), func(error) {}))
	defer func() { schedule.Signal(syscall.SIGTERM); schedule.Wait() }()
	eventually(t, "a failure", func() bool {
		log, _ := os.ReadFile(filepath.Join(dir, "log"))
		return strings.Contains(string(log), "no backup was saved")
	})
	write("secret", "the secret of today")
	writeKey(secretKey)
	eventually(t, "a backup", func() bool { return len(s.list(t, archive)) > 0 })
}

func (s *storage) outlastsAFastClock(t *testing.T) {
	const archive = "s3://backups/ahead"
	replica, path := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: small}).Replicas[0], filepath.Join(t.TempDir(), "log")
	s.put(t, "ahead/20990101T000000Z/cluster.backup", "half")
	s.run(t, "backup", archive, "--http", replica.HTTP)
	var schedule launch.Slot
	must(t, schedule.Start(s.command(t, "backup", archive, "--http", replica.HTTP, "--every", "1d"), path, func(error) {}))
	defer func() { schedule.Signal(syscall.SIGTERM); schedule.Wait() }()
	eventually(t, "its first turn", func() bool {
		log, _ := os.ReadFile(path)
		return regexp.MustCompile("no backup is due|saved a backup").Match(log)
	})
	if got := s.list(t, archive); len(got) != 1 {
		t.Errorf("its start has left %v", got)
	}
}
