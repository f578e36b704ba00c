package powercuts

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/volume"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
)

var rounds = flag.Int("rounds", 0, "rounds of power cuts, each of about half a minute; four aim at every kind of work")

func TestMain(m *testing.M) { volume.Main(m) }

// machine is one of the script's six. The last has the load, and no volume.
type machine struct {
	t               *testing.T
	number          int
	folder, results string
	volume          *volume.Volume
}

func TestPowerCuts(t *testing.T) {
	if *rounds == 0 {
		t.Skip("run make faults-power")
	}
	var machines []*machine
	for number := range 6 {
		machines = append(machines, newMachine(t, number))
	}
	everywhere := func(step ...string) {
		var steps sync.WaitGroup
		for _, m := range machines {
			steps.Go(func() { m.take(step) })
		}
		if steps.Wait(); t.Failed() {
			t.FailNow()
		}
	}
	everywhere("setup")
	for range *rounds {
		for _, numbers := range []string{"3", "012", "01234"} {
			everywhere("aim", numbers)
			var victims []*machine
			for _, digit := range numbers {
				victims = append(victims, machines[digit-'0'])
			}
			cutPower(victims)
		}
	}
	everywhere("verdict")
}

func newMachine(t *testing.T, number int) *machine {
	m := &machine{t: t, number: number, folder: t.TempDir(), results: t.TempDir()}
	if number < 5 {
		m.volume = volume.New(t, 64)
		m.folder = m.volume.Dir
	}
	t.Cleanup(func() {
		m.switchOff()
		if t.Failed() {
			tails, _ := exec.Command("tail", "-n", "30", filepath.Join(m.results, "events"), filepath.Join(m.results, "replica.log")).Output()
			t.Logf("machine %d:\n%s", number, tails)
		}
	})
	return m
}

func (m *machine) take(step []string) {
	cmd := exec.Command("../../scripts/power-cuts", append([]string{strconv.Itoa(m.number)}, step...)...)
	cmd.Env = append(os.Environ(), "REPLICAS=127.0.0.1"+strings.Repeat(",127.0.0.1", 4),
		"FOLDER="+m.folder, "RESULTS="+m.results, "TALLYHOUSE="+localtest.PlainBinary(m.t))
	if out, err := cmd.CombinedOutput(); err != nil {
		m.t.Errorf("%v on machine %d: %v\n%s", step, m.number, err, out)
	} else if len(out) > 0 {
		m.t.Logf("%s", out)
	}
}

// cutPower first freezes them all, so that none outlives its disk or sees another fail.
func cutPower(victims []*machine) {
	for _, m := range victims {
		m.signal("replica", syscall.SIGSTOP)
	}
	for _, m := range victims {
		m.volume.Cut()
	}
	for _, m := range victims {
		m.switchOff()
		m.volume.Boot()
	}
}

// switchOff ends what the script has started, and loses what was in memory.
func (m *machine) switchOff() {
	for _, name := range []string{"measure", "replica", "load", "edge"} {
		m.signal(name, syscall.SIGKILL)
		exec.Command("flock", m.lockOf(name), "true").Run()
	}
	if err := marker.Remove(marker.Place{Folder: filepath.Join(m.folder, "data"), Replica: m.number}); err != nil {
		m.t.Error(err)
	}
}

// lockOf returns the file that a process locks for as long as it lives.
func (m *machine) lockOf(name string) string { return filepath.Join(m.results, name+".lock") }

func (m *machine) signal(name string, signal syscall.Signal) {
	if hasEnded := exec.Command("flock", "-n", m.lockOf(name), "true").Run() == nil; hasEnded {
		return
	}
	text, _ := os.ReadFile(filepath.Join(m.results, name+".pid"))
	if pid, _ := strconv.Atoi(strings.TrimSpace(string(text))); pid > 0 {
		syscall.Kill(pid, signal)
	}
}
