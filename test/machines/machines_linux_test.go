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
	groups   = flag.Int("groups", 1, "groups of replicas")
	together = flag.Bool("together", false, "put all the groups on the same machines")
	edges    = flag.Int("edges", 2, "machines with an edge and its generator; a zone's cut needs three")
	delay    = flag.Duration("delay", 500*time.Microsecond, "what each packet takes")
	cutAfter = flag.Duration("cut-after", 5*time.Second, "how long a run has sent when the power fails, or the zone is cut off")
	cutFor   = flag.Duration("cut-for", 10*time.Second, "how long the zone stays cut off")
	results  = flag.String("results", "", "a `folder` in which to keep the results")
)

const groupSize, zones, repository = 5, 3, "../.."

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

// site says which host has which role.
type site struct {
	replicas, edges []*host
	// zone is every third of each, and is what a run of that kind cuts off.
	zone []*host
}

func newSite(t *testing.T) (s site) {
	machines := *groups * groupSize
	if *together {
		machines = groupSize
	}
	hosts := newNetwork(t, machines+*edges, *delay)
	s.replicas, s.edges = slices.Repeat(hosts[:machines], *groups*groupSize/machines), hosts[machines:]
	for _, list := range [][]*host{hosts[:machines], s.edges} {
		for i := zones - 1; i < len(list); i += zones {
			s.zone = append(s.zone, list[i])
		}
	}
	return s
}

func (s site) environment() []string {
	var byGroup []string
	for group := range slices.Chunk(s.replicas, groupSize) {
		byGroup = append(byGroup, addresses(group))
	}
	// Claims on cores are not seen across namespaces, so several processes would take the same ones.
	return append(os.Environ(), "TALLYHOUSE_PIN_THREADS=false",
		"REPLICAS="+strings.Join(byGroup, "/"), "EDGES="+addresses(s.edges), "ZONE="+addresses(s.zone))
}

func (s site) setCutOff(cutOff bool) {
	for _, h := range s.zone {
		h.cutOff.Store(cutOff)
	}
}

func addresses(hosts []*host) string {
	var list []string
	for _, h := range hosts {
		list = append(list, h.address)
	}
	return strings.Join(list, ",")
}

func TestRehearsal(t *testing.T) {
	if *runs == "" {
		t.Skip("run make rehearsal")
	}
	site, out := newSite(t), cmp.Or(*results, t.TempDir())
	env, plan := site.environment(), append([]string{fmt.Sprint(time.Now().Unix() + 5)}, strings.Fields(*runs)...)
	var parts []*part
	play := func(h *host, role string, number int, disk *volume.Volume) {
		folder := t.TempDir()
		if disk != nil {
			folder = disk.Dir
		}
		p := &part{t: t, host: h, volume: disk, args: append([]string{role, strconv.Itoa(number)}, plan...)}
		p.env = append(slices.Clone(env), "FOLDER="+folder, "RESULTS="+filepath.Join(out, h.address))
		p.start()
		t.Cleanup(func() { p.signal(syscall.SIGKILL) })
		parts = append(parts, p)
	}
	for number, h := range site.replicas {
		var disk *volume.Volume
		if strings.Contains(*runs, "+cut:") {
			disk = volume.New(t, 8<<10)
		}
		play(h, "replica", number, disk)
	}
	for number, h := range site.edges {
		play(h, "edge", number, nil)
		play(h, "generator", number, nil)
	}
	for line := range strings.Lines(script(t, env, "scripts/machines", append([]string{"timetable", "0"}, plan...)...)) {
		words := strings.Fields(line)
		sendsFrom, _ := strconv.ParseInt(words[3], 10, 64)
		due := time.Unix(sendsFrom, 0).Add(*cutAfter)
		switch kind := strings.Split(words[0], "-")[1]; kind {
		case "cut":
			time.Sleep(time.Until(due))
			cutPower(parts[:len(site.replicas)])
		case "zone":
			time.Sleep(time.Until(due))
			site.setCutOff(true)
			time.Sleep(*cutFor)
			site.setCutOff(false)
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
