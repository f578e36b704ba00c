package machines

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/volume"
)

var (
	runs     = flag.String("runs", "", "the runs of scripts/machines, with spaces between; its settings come from the environment")
	edges    = flag.Int("edges", 2, "machines with an edge and its generator")
	delay    = flag.Duration("delay", 500*time.Microsecond, "what each packet takes")
	cutAfter = flag.Duration("cut-after", 5*time.Second, "how long a cut has sent when the power fails")
	results  = flag.String("results", "", "a `folder` in which to keep the results")
)

const replicas, repository = 5, "../.."

func TestMain(m *testing.M) { volume.Main(m) }

// part is one command of the script, with all that it starts.
type part struct {
	t      *testing.T
	host   *host
	args   []string
	env    []string
	volume *volume.Volume
	cmd    *exec.Cmd
}

func TestRehearsal(t *testing.T) {
	if *runs == "" {
		t.Skip("run make rehearsal")
	}
	hosts, out := newNetwork(t, replicas+*edges, *delay), cmp.Or(*results, t.TempDir())
	var addresses []string
	for _, h := range hosts {
		addresses = append(addresses, h.address)
	}
	// Claims on cores are not seen across namespaces, so several processes would take the same ones.
	env := append(os.Environ(), "TALLYHOUSE_PIN_THREADS=false",
		"REPLICAS="+strings.Join(addresses[:replicas], ","), "EDGES="+strings.Join(addresses[replicas:], ","))
	plan := append([]string{fmt.Sprint(time.Now().Unix() + 5)}, strings.Fields(*runs)...)
	var parts []*part
	for i, h := range hosts {
		folder, roles, number := t.TempDir(), []string{"edge", "generator"}, i-replicas
		var disk *volume.Volume
		if i < replicas {
			disk = volume.New(t, 8<<10)
			folder, roles, number = disk.Dir, []string{"replica"}, i
		}
		for _, role := range roles {
			p := &part{t: t, host: h, volume: disk, args: append([]string{role, strconv.Itoa(number)}, plan...)}
			p.env = append(slices.Clone(env), "FOLDER="+folder, "RESULTS="+filepath.Join(out, strconv.Itoa(i)))
			p.start()
			t.Cleanup(func() { p.signal(syscall.SIGKILL) })
			parts = append(parts, p)
		}
	}
	for line := range strings.Lines(script(t, env, "scripts/machines", append([]string{"timetable", "0"}, plan...)...)) {
		if words := strings.Fields(line); strings.Contains(words[0], "-cut-") {
			sendsFrom, _ := strconv.ParseInt(words[3], 10, 64)
			time.Sleep(time.Until(time.Unix(sendsFrom, 0).Add(*cutAfter)))
			cutPower(parts[:replicas])
		}
	}
	for _, p := range parts {
		if err := p.cmd.Wait(); err != nil {
			t.Errorf("%v: %v", p.args[:2], err)
		}
		p.cmd = nil
	}
	fmt.Print(script(t, env, "scripts/machines-report", out))
}

func script(t *testing.T, env []string, name string, args ...string) string {
	cmd := exec.Command(name, args...)
	cmd.Dir, cmd.Env, cmd.Stderr = repository, env, os.Stderr
	output, err := cmd.Output()
	if err != nil {
		t.Errorf("%s: %v", name, err)
	}
	return string(output)
}

func (p *part) start() {
	p.cmd = exec.Command("scripts/machines", p.args...)
	p.cmd.Dir, p.cmd.Env, p.cmd.Stderr, p.cmd.SysProcAttr = repository, p.env, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if err := p.host.do(p.cmd.Start); err != nil {
		p.t.Fatal(err)
	}
}

func (p *part) signal(signal syscall.Signal) {
	if p.cmd != nil && p.cmd.Process != nil {
		syscall.Kill(-p.cmd.Process.Pid, signal)
	}
}

// cutPower first freezes them all, so that none outlives its disk or sees another fail.
func cutPower(victims []*part) {
	for _, p := range victims {
		p.signal(syscall.SIGSTOP)
	}
	for _, p := range victims {
		p.volume.Cut()
	}
	for _, p := range victims {
		p.signal(syscall.SIGKILL)
		p.cmd.Wait()
	}
	for _, p := range victims {
		p.volume.Boot()
		p.start()
	}
}
