package faults

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

// Config describes a round.
type Config struct {
	// Binary is the executable under test. Dir must be empty.
	Binary, Dir string
	// PreviousBinary, if set, is the release before, which then founds the cluster. Upgrade needs it.
	PreviousBinary string
	Seed           uint64
	// Scenarios are played once each, in an order drawn from the seed.
	Scenarios []Scenario
	// Rate is in commands a second. Hold is about how long each fault lasts.
	Rate float64
	Hold time.Duration
	// Volumes gives each replica a file system of its own: see CanMount.
	Volumes bool
	// DefaultThreads lets each process choose its threads, as it does in service.
	DefaultThreads bool
	// Hostile gives the cluster users, of whom two mean harm, and adds EXPIRE, DEL
	// and MULTI to the load. All of scenarios_hostile.go needs it.
	Hostile bool
	// Scripts adds those commands too, mostly inside scripts, and commands on hashes.
	Scripts bool
	// Timeless leaves out of the load all that the checker would judge by our own
	// clock. ClockScenarios need it.
	Timeless bool
	// Shares gives a Hostile cluster tenants with shares. ShareScenarios need it.
	Shares bool
	// Books adds clerks to the load, who use every front end and name deadlines.
	Books bool
	// Backups adds a clerk to those, who takes one backup after another.
	Backups bool
	// TLS puts every port behind TLS, and makes the replicas check each other.
	TLS bool
	// Large gives the replicas their default bounds, and adds 20 million keys to the load.
	// Only LargeScenarios suit it.
	Large bool
}

type round struct {
	Config
	ctx    context.Context
	random *rand.Rand
	events *log.Logger

	cluster *local.Cluster
	// processes are the replicas, then the edge.
	processes []*local.Process
	network   *network
	volumes   []*volume
	load      *load
	witnesses witnesses
	monitor   monitor
	// The suite itself is the admin, and the load is the tenant's. Both are
	// nobody unless the round is Hostile.
	admin, tenant user
	// tls is what clients connect with, or nil.
	tls *tls.Config
	// authority is the one of two that signed the certificates in use.
	authority int
	// books is nil unless the round has Books.
	books *books
	// metering is nil unless the round has accounts.
	metering *metering
	// ballast counts the batches of keys that are there only to fill the store.
	ballast int

	now situation
	// mayExit have a disk that fails, and hung one that does not return.
	mayExit, hung set
	// warm replicas were answering when service was last judged, and have not been started since.
	warm set
	// undo ends the faults that now does not describe.
	undo []func()

	// mu guards scenario and tally.Broken. The rest is the scenario's alone.
	mu       sync.Mutex
	scenario string
	tally    *Tally
}

// Run plays a round. Broken promises are in the tally; an error means that the
// round could not be set up or judged.
func Run(ctx context.Context, config Config) (*Tally, error) {
	r := &round{Config: config, ctx: ctx, random: rand.New(rand.NewPCG(config.Seed, 0)), tally: NewTally(), scenario: "start"}
	if r.Hostile {
		r.admin, r.tenant = adminUser, tenantUser
	}
	if err := r.makeCertificates(); err != nil {
		return r.tally, err
	}
	r.monitor = monitor{broken: r.broken, admin: r.admin, usual: r.bounds(), digests: map[string]*sighting{}, raised: map[string]bounds{}}
	events, err := os.Create(filepath.Join(r.Dir, "events.log"))
	if err != nil {
		return r.tally, err
	}
	defer events.Close()
	r.events = log.New(events, "", log.Lmicroseconds|log.LUTC)

	parted := watchHostClock(ctx)
	defer func() { r.tally.blameHostClock(parted()) }()
	defer r.close()
	if err := r.found(); err != nil {
		return r.tally, err
	}
	if err := r.load.record("witnesses", r.playWatched); err != nil {
		return r.tally, err
	}
	return r.tally, r.judge()
}

func (r *round) found() error {
	rules, err := r.writeRules()
	if err != nil {
		return err
	}
	r.cluster, err = local.New(local.Config{
		Binary: cmp.Or(r.PreviousBinary, r.Binary), Dir: r.Dir, Replicas: replicas, Edges: 1, Rules: rules,
		ServeFlags: r.bounds().flags(),
		Env:        r.environment(),
	})
	if err != nil {
		return err
	}
	r.processes = r.cluster.Processes()
	r.requireTLS()
	if err := r.requireUsers(); err != nil {
		return err
	}
	var peers []string
	for _, p := range r.cluster.Replicas {
		peers = append(peers, p.Peer)
	}
	if r.network, err = newNetwork(peers); err != nil {
		return err
	}
	for id, p := range r.cluster.Replicas {
		p.Peers, p.Flags = r.network.via[id], append(p.Flags, "--clock-offset-file", r.clockFile(id))
		if r.hasAccounts() {
			p.Flags = append(p.Flags, "--any-lanes")
		}
		r.setClock(id, 0)
		if err := r.moveToVolume(p); err != nil {
			return err
		}
	}
	if r.load, err = newLoad(r); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, 3*timeout)
	defer cancel()
	return r.cluster.Start(ctx)
}

func (r *round) environment() []string {
	if r.DefaultThreads {
		return []string{"GOMAXPROCS="} // whatever this process was given
	}
	// More threads than a small server has would only spin.
	return []string{"GOMAXPROCS=2"}
}

func (r *round) moveToVolume(p *local.Process) error {
	if !r.Volumes {
		return nil
	}
	var reserveBytes int64
	if r.Hostile {
		reserveBytes = raisedBounds.diskBytes - maxDiskBytes
	}
	v, err := newVolume(p.Dir+"-volume", r.bounds().diskBytes+volumeSpareBytes, reserveBytes)
	if err != nil {
		return err
	}
	r.volumes = append(r.volumes, v)
	founded := p.Dir
	p.Dir = filepath.Join(v.dir, "data")
	return errors.Join(os.CopyFS(p.Dir, os.DirFS(founded)), v.sync(), os.RemoveAll(founded))
}

// playWatched plays the round while the witnesses and the monitor look on.
func (r *round) playWatched(recorder *check.Recorder) error {
	ctx, stop := context.WithCancel(r.ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stop()
	for id, p := range r.processes {
		w := &r.witnesses[id]
		w.writer.address, w.writer.commands = p.Addr, witnessWrites
		w.reader.address, w.reader.commands = p.Addr, witnessReads
		w.writer.user, w.reader.user = r.tenant, r.tenant
		watchers.Go(func() { w.writer.run(ctx, recorder) })
		watchers.Go(func() { w.reader.run(ctx, recorder) })
		if id != edge {
			watchers.Go(func() { r.monitor.measure(ctx, p) })
			watchers.Go(func() { r.monitor.compare(ctx, id, p) })
		}
	}
	r.observeFor(0)
	if err := r.load.step(r.ctx, "load", workload.StepLoad); err != nil {
		return err
	}
	if r.Hostile {
		r.settleIn()
	}
	if r.Hostile || r.Scripts {
		defer r.startErrands(recorder)()
	}
	if r.Books {
		r.books = r.openBooks()
		defer r.books.close()
	}
	if r.hasAccounts() {
		var err error
		if r.metering, err = r.startMetering(); err != nil {
			return err
		}
		defer r.metering.stop()
	}
	return r.playUnderLoad()
}

func (r *round) playUnderLoad() error {
	ctx, stop := context.WithCancel(r.ctx)
	sent := make(chan error)
	go func() { sent <- r.load.step(ctx, "traffic", workload.StepSend) }()
	r.observeFor(time.Second)
	for _, i := range r.random.Perm(len(r.Scenarios)) {
		r.play(r.Scenarios[i])
	}
	if r.Large {
		r.play(Scenario{Name: "last checkpoint", play: (*round).checkpoint}) // they are rare, and digests must be compared
	}
	stop()
	err := <-sent
	// Whatever is read back after this was on disk.
	r.play(Scenario{Name: "last crash", play: func(r *round) { r.crash(allReplicas | setOf(edge)) }})
	return err
}

func (r *round) play(s Scenario) {
	if !r.going() {
		return
	}
	r.mu.Lock()
	r.scenario = s.Name
	r.mu.Unlock()
	r.note("--- %s", s.Name)
	s.play(r)
	r.mend()
	r.observeFor(r.upTo(r.Hold / 2))
}

func (r *round) judge() error {
	audited := r.going()
	r.scenario = "verdict"
	if audited {
		if err := r.load.step(r.ctx, "audit", workload.StepAudit); err != nil {
			return err
		}
	}
	if audited && r.Books {
		r.books.audit()
	}
	if audited && r.metering != nil {
		r.metering.readBack()
	}
	r.cluster.Kill()
	if r.metering != nil {
		r.metering.judge()
	}
	for _, p := range r.processes {
		text, _ := os.ReadFile(p.LogPath)
		if bytes.Contains(text, []byte(secretSuffix)) {
			r.broken("no secret is logged: %s logged one", p.Name)
		}
	}
	t, m := r.tally, &r.monitor
	t.Rounds, t.Checkpoints, t.Compared = 1, len(m.digests), m.compared
	t.Reached["a replica had run lanes"] += int(m.sawLanes.Load())
	t.bounds, t.PeakDiskBytes, t.PeakMemoryBytes = m.usual, m.peakDiskBytes, m.peakMemoryBytes
	return r.judgeRecords(audited)
}

func (r *round) close() {
	r.release(r.hung)
	if r.cluster != nil {
		r.cluster.Close()
		if err := r.cluster.Alarms(); err != nil {
			r.broken("no process panics or diverges: %v", err)
		}
	}
	if r.network != nil {
		r.network.Close()
	}
	for _, v := range r.volumes {
		r.must(v.unmount())
	}
}

// going is false once a promise is broken, since what follows would hide the cause.
func (r *round) going() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.tally.Broken) == 0 && r.ctx.Err() == nil
}

// broken takes the promise, a colon, and what happened.
func (r *round) broken(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	text := fmt.Sprintf("in %q, ", r.scenario) + fmt.Sprintf(format, args...)
	r.tally.Broken = append(r.tally.Broken, text)
	r.note("BROKEN %s", text)
}

// must fails the round if an act did not work, since it would then prove nothing.
func (r *round) must(err error) {
	if err != nil {
		r.broken("the suite itself failed: %v", err)
	}
}

func (r *round) note(format string, args ...any) { r.events.Printf(format, args...) }
