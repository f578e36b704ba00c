package server_test

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// says returns what a process tells an operator, in each of its ways.
func says(t *testing.T, p *local.Process) string {
	text := connect(t, p).Info(t.Context(), "tallyhouse").Val()
	for _, path := range []string{"/readyz", "/metrics"} {
		body, err := p.Client.Do(t.Context(), http.MethodGet, p.HTTP, path)
		if err != nil {
			text += err.Error() + "\n"
			continue
		}
		page, _ := io.ReadAll(body)
		body.Close()
		text += path + " passes\n" + string(page)
	}
	table, _ := exec.Command(p.Binary, "status", "--http", p.HTTP).CombinedOutput()
	return text + string(table)
}

func eventuallySays(t *testing.T, p *local.Process, phrases ...string) {
	t.Helper()
	text := says(t, p)
	for _, phrase := range phrases {
		eventually(t, p.Name+" says "+phrase, func() bool {
			if strings.Contains(text, phrase) {
				return true
			}
			time.Sleep(200 * time.Millisecond)
			text = says(t, p)
			return false
		})
	}
}

func TestAReplicaWithoutACoordinatorSaysSo(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	others, _ := withoutCoordinator(t, func(*local.Process) {})
	p := others[0]
	eventuallySays(t, p, "503 Service Unavailable: not ready: no_coordinator", "\nready:0", "not_ready_reason:no_coordinator",
		`tallyhouse_not_ready{reason="no_coordinator"} 1`, `tallyhouse_not_ready{reason="log_full"} 0`,
		": not ready: no_coordinator: no replica coordinates\n", "4 stalled")
}

func TestAnEdgeWithoutReplicasSaysSo(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 3, Edges: 1})
	c.Replicas[1].Kill()
	c.Replicas[2].Kill()
	eventuallySays(t, c.Replicas[0], "not ready: no_majority", "unavailable: ")
	eventuallySays(t, c.Edges[0], "not ready: no_replica", "not_ready_reason:no_replica", `tallyhouse_not_ready{reason="no_replica"} 1`)
}

func TestAFullStoreIsReadyAndSaysThatItIsFull(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: []string{"--max-disk=16MiB"}})
	p := c.Replicas[0]
	fill(t, connect(t, p), func(name string) []any { return []any{"SET", name, 1} })
	eventuallySays(t, p, "degraded: ", "new keys are refused", `tallyhouse_refusing{what="new_keys"} 1`, "/readyz passes", "\nready:1")
	_, err := p.Client.AwaitHealthy(localtest.Context(t), []string{p.HTTP})
	must(t, err)
}

func TestAWrongClockIsShown(t *testing.T) {
	t.Parallel()
	c, setClock := withClocks(t)
	setClock(2, -time.Hour-250*time.Millisecond)
	eventuallySays(t, c.Replicas[2], "\nclock_offset_seconds:3600.", "\ntallyhouse_clock_offset_seconds 3600.",
		"replica 2: its clock is 1h0m0s behind the cluster's time", "/readyz passes")
}

func TestAfterARebootABareMajoritySaysWhatItAwaitsAndGoesOnWhenVouchedFor(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 3})
	for _, p := range c.Replicas {
		must(t, p.Reboot())
	}
	a, b := c.Replicas[0], c.Replicas[1]
	must(t, a.Start())
	must(t, b.Start())
	eventuallySays(t, a, "503 Service Unavailable: not ready: unverified", "not_ready_reason:unverified",
		"\n0   waiting ", "replica 0: not ready: unverified", "tallyhouse vouch", "--strict-start=false")
	eventually(t, "the log says so", func() bool { return strings.Contains(a.LogTail(100), "tallyhouse vouch") })
	eventuallySays(t, b, "not ready: unverified")
	if out, err := exec.Command(a.Binary, "vouch", a.HTTP, b.HTTP).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	must(t, a.WaitReady(localtest.Context(t)))
}

func TestAfterARebootFourOfFiveResumeEarly(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 5, ServeFlags: []string{"--resume-early"}})
	for _, p := range c.Replicas {
		must(t, p.Reboot())
	}
	for _, p := range c.Replicas[:3] {
		must(t, p.Start())
	}
	eventuallySays(t, c.Replicas[0], "not ready: unverified")
	must(t, c.Replicas[3].Start())
	must(t, c.Replicas[0].WaitReady(localtest.Context(t)))
}

func TestACopiedFolderCannotBeVouchedFor(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 3})
	for _, p := range c.Replicas {
		must(t, p.Reboot())
	}
	moved, other, lost := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	must(t, os.Rename(moved.Dir, moved.Dir+"-original"))
	must(t, os.CopyFS(moved.Dir, os.DirFS(moved.Dir+"-original")))
	must(t, moved.Start())
	must(t, other.Start())
	eventuallySays(t, moved, "not ready: unverified")
	if out, err := exec.Command(moved.Binary, "vouch", moved.HTTP).CombinedOutput(); err == nil || !strings.Contains(string(out), "copied or moved") ||
		!strings.Contains(string(out), "--strict-start=false") {
		t.Fatalf("%v: %s", err, out)
	}
	must(t, os.RemoveAll(lost.Dir))
	must(t, lost.Start())
	eventually(t, "the other accepts the word", func() bool { return exec.Command(other.Binary, "vouch", other.HTTP).Run() == nil })
	eventuallySays(t, lost, "not ready: joining")
	if err := exec.Command(moved.Binary, "vouch", moved.HTTP).Run(); err == nil {
		t.Fatal("the copy is accepted beside an empty folder")
	}
	must(t, moved.Stop())
	moved.Flags = append(moved.Flags, "--strict-start=false")
	must(t, moved.Start())
	must(t, moved.WaitReady(localtest.Context(t)))
}

func TestABareMajorityCanFoundACluster(t *testing.T) {
	t.Parallel()
	c, err := local.New(local.Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Replicas: 3})
	must(t, err)
	defer c.Close()
	must(t, c.Replicas[0].Start())
	must(t, c.Replicas[1].Start())
	must(t, c.Replicas[0].WaitReady(localtest.Context(t)))
}
