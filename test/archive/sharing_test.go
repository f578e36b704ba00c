package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/launch"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// A name from a fast clock makes all want the next second, whenever they begin.
func (s *storage) givesEachItsOwnName(t *testing.T) {
	const archive = "s3://backups/together"
	replica := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: small}).Replicas[0]
	s.put(t, "together/20990101T000000Z/cluster.backup", "half")
	older := filepath.Join(t.TempDir(), "older")
	s.run(t, "backup", older, "--http", replica.HTTP)

	said := make([]strings.Builder, 4)
	var waits []func() error
	for i := range said {
		cmd := s.command(t, "backup", archive, "--http", replica.HTTP)
		cmd.Stdout = &said[i]
		must(t, cmd.Start())
		waits = append(waits, cmd.Wait)
	}
	for _, wait := range waits {
		must(t, wait())
	}
	for i := range said {
		if got := s.run(t, "backup", "--verify", strings.Fields(said[i].String())[0]); got != said[i].String() {
			t.Errorf("a backup said\n%sand now\n%s", &said[i], got)
		}
	}

	bytes, err := os.ReadFile(older)
	must(t, err)
	replaced := strings.Fields(said[0].String())[0]
	s.put(t, strings.TrimPrefix(replaced, "s3://backups/")+"/cluster.backup", string(bytes))
	if out, err := s.command(t, "backup", "--verify", replaced).CombinedOutput(); err == nil || !strings.Contains(string(out), "has been replaced") {
		t.Errorf("with an older file in its place: %v: %s", err, out)
	}
}

func (s *storage) keepsOneGroupApart(t *testing.T) {
	const archive, keys = "s3://backups/apart", 20
	c := localtest.Start(t, local.Config{Replicas: 1, Groups: 2, Edges: 1, ServeFlags: small})
	for i := range keys {
		set(t, c.Edges[0], fmt.Sprint("key", i), 7)
	}
	save := func(flags ...string) string {
		return strings.Fields(s.run(t, append([]string{"backup", archive, "--keep", "1", "--http"}, flags...)...))[0]
	}
	ofStore := save(c.Edges[0].HTTP)
	save(c.Replicas[0].HTTP, "--alone")
	want := []string{ofStore, save(c.Replicas[1].HTTP, "--alone"), save(c.Replicas[0].HTTP, "--alone")}
	if got := s.list(t, archive); !slices.Equal(got, want) {
		t.Errorf("it kept %v, and not %v", got, want)
	}
	if got := s.run(t, "export", archive); strings.Count(got, ",counter,7") != keys {
		t.Errorf("the newest holds %s", got)
	}
}

func (s *storage) datesASalvageByItsState(t *testing.T) {
	const archive = "s3://backups/salvaged"
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: small})
	p, oldCopy := c.Replicas[0], t.TempDir()
	requireNewest := func(balance int) {
		t.Helper()
		if got := s.run(t, "export", archive); !strings.Contains(got, fmt.Sprint("budget,counter,", balance)) {
			t.Errorf("the newest has %s, and not %d", got, balance)
		}
	}
	set(t, p, "budget", 900)
	p.Kill()
	must(t, os.CopyFS(oldCopy, os.DirFS(p.Dir)))
	must(t, c.Start(localtest.Context(t)))
	set(t, p, "budget", 500)
	first := strings.Fields(s.run(t, "backup", archive, "--http", p.HTTP))[0]
	s.run(t, "backup", archive, "--salvage", oldCopy)
	requireNewest(500)

	s.run(t, "backup", archive, "--http", p.HTTP, "--keep", "2")
	if got := s.list(t, archive); len(got) != 3 || got[0] != first {
		t.Errorf("it kept %v", got)
	}
	set(t, p, "budget", 300)
	p.Kill()
	s.run(t, "backup", archive, "--salvage", p.Dir)
	s.run(t, "backup", archive, "--salvage", oldCopy)
	requireNewest(300)

	successor := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: small}).Replicas[0]
	set(t, successor, "budget", 40)
	s.run(t, "backup", archive, "--http", successor.HTTP)
	s.run(t, "backup", archive, "--salvage", oldCopy)
	if out, err := s.command(t, "export", archive).CombinedOutput(); err == nil || !strings.Contains(string(out), "so name one") {
		t.Errorf("it has compared the times of two clusters: %v, %s", err, out)
	}
	s.run(t, "backup", archive, "--http", successor.HTTP)
	requireNewest(40)
}

func (s *storage) passesAnUnreadableOneBy(t *testing.T) {
	const archive = "s3://backups/unreadable"
	replica := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: small}).Replicas[0]
	first := strings.Fields(s.run(t, "backup", archive, "--http", replica.HTTP))[0]
	behind := httputil.NewSingleHostReverseProxy(s.EndpointURL())
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, filepath.Base(first)) {
			w.WriteHeader(http.StatusForbidden)
		} else {
			behind.ServeHTTP(w, r)
		}
	}))
	defer front.Close()
	if s.command(t, "export", archive, "--s3-endpoint", front.URL).Run() == nil {
		t.Error("it has exported a backup that it cannot read")
	}
	s.run(t, "backup", archive, "--http", replica.HTTP, "--keep", "1", "--s3-endpoint", front.URL)
	s.run(t, "export", archive, "--s3-endpoint", front.URL)
}

func (s *storage) keepsAnotherClusters(t *testing.T) {
	const archive = "s3://backups/refounded"
	var saved []string
	for _, key := range []string{"of-the-lost", "of-the-new"} {
		replica := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: small}).Replicas[0]
		set(t, replica, key, 7)
		for range 2 {
			saved = append(saved, strings.Fields(s.run(t, "backup", archive, "--http", replica.HTTP, "--keep", "1"))[0])
		}
	}
	if got, want := s.list(t, archive), []string{saved[1], saved[3]}; !slices.Equal(got, want) {
		t.Errorf("it kept %v, and not %v", got, want)
	}
}

// The proxy is a closed port of this machine, so a program that ignored the variables would reach nobody.
func (s *storage) readsTheEndpointsVariables(t *testing.T) {
	const closed = "http://127.0.0.1:1"
	ours := s.EndpointURL().String()
	for _, env := range [][]string{
		{"AWS_ENDPOINT_URL=" + ours},
		{"AWS_ENDPOINT_URL=" + closed, "AWS_ENDPOINT_URL_S3=" + ours},
		{"AWS_ENDPOINT_URL_S3=" + closed, "TALLYHOUSE_S3_ENDPOINT=" + ours},
	} {
		cmd := s.command(t, "backup", "s3://backups/none", "--list")
		cmd.Env = slices.DeleteFunc(cmd.Env, func(entry string) bool { return strings.HasPrefix(entry, "TALLYHOUSE_S3_ENDPOINT=") })
		cmd.Env = append(append(cmd.Env, env...), "HTTPS_PROXY="+closed)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("with %v: %v: %s", env, err, out)
		}
	}
}

func (s *storage) schedulesBesideAnotherCluster(t *testing.T) {
	const archive = "s3://backups/shared"
	other := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: small}).Replicas[0]
	ours := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: small}).Replicas[0]
	s.run(t, "backup", archive, "--http", other.HTTP)
	for _, want := range []string{"saved a backup", "no backup is due"} {
		path := filepath.Join(t.TempDir(), "log")
		var schedule launch.Slot
		must(t, schedule.Start(s.command(t, "backup", archive, "--http", ours.HTTP, "--every", "1d"), path, func(error) {}))
		var said []byte
		eventually(t, "its first turn", func() bool {
			log, _ := os.ReadFile(path)
			said = regexp.MustCompile("no backup is due|saved a backup").Find(log)
			return said != nil
		})
		schedule.Signal(syscall.SIGTERM)
		must(t, schedule.Wait())
		if string(said) != want {
			t.Fatalf("it said %q, and not %q", said, want)
		}
	}
}
