package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// roll runs steps on one machine at a time, and has each pass a value on to the next.
// On the first they break off after their first command, and are run again.
func (m machines) roll(steps string, processes []*local.Process) {
	first, _, _ := strings.Cut(steps, "&&")
	m.mustRun(processes[0], first)
	for _, p := range processes {
		before := p.PID()
		set(m.t, p, "budget", fmt.Sprint(before))
		if m.mustRun(p, steps); p.PID() == before {
			m.t.Fatal("the steps have not restarted", p.Name)
		}
		m.atTheDesk(stepsWith(m.t, "tallyhouse status --wait 10m"))
		requireValue(m.t, p, "budget", fmt.Sprint(before))
	}
}

// atTheDesk runs steps on the operator's own machine, which has this release.
func (m machines) atTheDesk(steps string) string {
	home := filepath.Dir(m.Replicas[0].Dir)
	must(m.t, os.WriteFile(filepath.Join(home, "tallyhouse.yaml"), fmt.Appendf(nil, "http: [%s]\n", strings.Join(m.HTTPAddrs(), ", ")), 0o600))
	standIns := fmt.Sprintf(`HOME=%q; export TALLYHOUSE_CONFIG=~/tallyhouse.yaml; tallyhouse() { %q "$@"; }`, home, localtest.PlainBinary(m.t))
	out, err := run("bash", "-ec", standIns+"\n"+steps)
	if err != nil {
		m.t.Fatalf("%s\n%v: %s", steps, err, out)
	}
	return out
}

func (m machines) install(binary, version string) {
	for _, p := range m.Processes() {
		os.Remove(downloadOn(p))
		must(m.t, os.Symlink(binary, downloadOn(p)))
	}
	m.roll(stepsWith(m.t, "# on one replica\ninstall"), m.Replicas)
	m.roll(stepsWith(m.t, "# on one edge\ninstall"), m.Edges)
	for _, p := range m.Processes() {
		if got := lastLogged(m.t, p, "version"); got != version {
			m.t.Fatalf("%s runs %s, and not %s", p.Name, got, version)
		}
	}
}

func lastLogged(t *testing.T, p *local.Process, field string) string {
	log, err := os.ReadFile(p.LogPath)
	must(t, err)
	values := regexp.MustCompile(" "+field+`=(\S+)`).FindAllSubmatch(log, -1)
	if len(values) == 0 {
		t.Fatalf("%s has logged no %s", p.Name, field)
	}
	return string(values[len(values)-1][1])
}

func TestTheRunbooksUpgrade(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	config := small(t, 3)
	this, previous := config.Binary, previousRelease(t)
	config.Binary, config.Edges = previous, 1
	m := machines{localtest.Start(t, config), t}
	previousVersion := lastLogged(t, m.Edges[0], "version")
	for _, p := range m.Processes() {
		p.Binary = programOn(p)
	}

	m.install(this, "devel")
	m.install(previous, previousVersion)
	m.install(this, "devel")
	const unfinished = "the upgrade is not finished"
	if said := m.atTheDesk("tallyhouse status --wait 10m"); !strings.Contains(said, unfinished) {
		t.Fatal("before the activation:", said)
	}
	set(t, m.Edges[0], "budget", "300")
	m.atTheDesk(stepsWith(t, "tallyhouse activate "))
	for _, p := range m.Replicas {
		eventually(t, p.Name+" has the new format", func() bool { return formatAt(t, p) == format.Supported.Newest })
	}
	requireValue(t, m.Edges[0], "budget", "300")
}

func TestTheRunbookRaisesAndLowersTheBounds(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	config := small(t, 3)
	config.ServeFlags = []string{"--deadline=5s"}
	m := machines{localtest.New(t, config), t}
	for _, p := range m.Replicas {
		must(t, os.WriteFile(settingsOn(p), []byte("max-disk: 16MiB\nmax-memory: 256MiB\n"), 0o600))
		p.Flags = append([]string{"--config", settingsOn(p)}, p.Flags...)
	}
	must(t, m.Start(localtest.Context(t)))
	roomAt := func(p *local.Process) int {
		room, err := strconv.Atoi(lastLogged(t, p, "room_for_keys_of_32_bytes"))
		must(t, err)
		return room
	}
	first, raise := roomAt(m.Replicas[0]), stepsWith(t, "s/^max-disk:")
	set(t, m.Replicas[0], "kept", "1")

	m.roll(raise, m.Replicas)
	for _, p := range m.Replicas {
		if roomAt(p) < 100*first { // which neither bound gives alone
			t.Fatalf("%s had room for %d keys, and now for %d", p.Name, first, roomAt(p))
		}
	}
	m.roll(strings.NewReplacer("disk: 8GiB", "disk: 16MiB", "memory: 8GiB", "memory: 256MiB").Replace(raise), m.Replicas)
	for _, p := range m.Replicas {
		if requireValue(t, p, "kept", "1"); roomAt(p) != first {
			t.Errorf("%s had room for %d keys, and now for %d", p.Name, first, roomAt(p))
		}
		eventually(t, "its files have shrunk", func() bool { return p.DiskBytes() <= 16<<20 })
	}
}
