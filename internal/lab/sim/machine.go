package sim

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/anylanes"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// machine is a disk, a clock, and at times a replica's process.
type machine struct {
	w    *world
	id   int
	disk *disktest.Memory
	// marker outlasts a kill, and not a power cut.
	marker marker.Memory
	// stopwatch is lost with it, and is nil until the next start.
	stopwatch *marker.Stopwatch
	skew      time.Duration
	process   *process
	// Both its clocks have gained so much by racing, and still do so from racesSince, unless that is zero.
	gained, racesSince time.Duration
	// home changes when its disk is copied to another machine. Zero is one that has nothing to tell a copy by.
	home uint64
	// generation counts the snapshots from which its hypervisor says that it was resumed.
	generation uint64
	// logBytes and maxDiskBytes, if set, override the shape's.
	logBytes, maxDiskBytes int64
	// outgrown is why it stopped, if that was for bounds of its own that are too small.
	outgrown error
	// diskStalledUntil holds back the log's writes, and snapshotsStalledUntil
	// those of checkpoints and transfers.
	diskStalledUntil, snapshotsStalledUntil time.Duration
	// readsStalledUntil holds back what it reads for its peers.
	readsStalledUntil time.Duration
	// executorStalledUntil holds back the state machine, while the protocol goes on.
	executorStalledUntil time.Duration
	// commandCost, if set, is in place of the shape's.
	commandCost time.Duration
	// loggedUntil is when the last log write that has finished was asked for.
	loggedUntil time.Duration
	// rebooted is set from when it loses its marker until it serves again.
	rebooted bool
	// attended means that an operator vouches for its disk after every reboot. A power cut may still be due when a storm ends.
	attended bool
	// damaged is set from when its disk is harmed until it serves again.
	damaged bool
	// spoiled means that this disk was once corrupted or rolled back.
	spoiled bool
	// original is a disk whose copy has run elsewhere, from when it comes back until the machine serves again.
	original *disktest.Memory
	// flipped means that a bit has once flipped in its memory.
	flipped bool
	// bug, if set, sees its trace, and may panic where the state machine writes that. Only halt_test.go sets it.
	bug func(message string, values []any)
	// loadTimePerByte is what it takes to load the saved state, if anything. walkTime is for going through all keys, as an update does too.
	loadTimePerByte, walkTime time.Duration
	// loadPanics has the next loads do so. Only halt_test.go sets it.
	loadPanics bool
	// rewound means that it was once resumed from a snapshot.
	rewound bool
	// rotten means that it was harmed while it served, so that serving shows nothing.
	rotten bool
	// forgetful is set from a start on an empty disk until it has a name again.
	forgetful bool
	// staleUnnoticed is set from a rollback that peers can prove until it says so.
	staleUnnoticed bool
	// hollow is set from when it gives up its state until it has installed another.
	hollow bool
	zombie bool
	// follows, if set, is in its flags in place of the first voters.
	follows []string
	// peers, if set, are the voters to which an operator has brought its --id and --peers up to date.
	peers []string
	// rivalled means that two machines have started with its id at once. Either
	// may then lose, and the other's disk counts as damaged for good.
	rivalled bool
	// knowsOneVoter means that a follower's flags name no more.
	knowsOneVoter bool
	// release is how many releases after this one it runs. Each has a format of its own, and the one before.
	release format.Number
	// lacksNewest means that it runs the release before this one.
	lacksNewest bool
	// recoversOnly means that it takes no command in an old format, as the product does. Until that is set, a cluster that
	// was founded in one stands in for the earlier releases, which fill the logs that this one must recover.
	recoversOnly bool
	// refusal is why its last process stopped, if that was for a format.
	refusal *format.Error
	// givenAway means that it is, or is about to be, of the child of a split.
	givenAway bool
}

func (m *machine) formats() format.Range {
	if m.lacksNewest {
		return format.Range{Oldest: format.Supported.Oldest, Newest: format.Supported.Newest - 1}
	}
	if m.w.foundingFormat() < format.Supported.Served && !m.recoversOnly {
		return format.Range{Oldest: format.Supported.Oldest, Newest: format.Supported.Newest}
	}
	if m.release == 0 {
		return format.Supported
	}
	newest := format.Supported.Newest + m.release
	return format.Range{Oldest: newest - 1, Newest: newest}
}

// process runs Nodes one after another, as driver.Server does, and is their Env.
type process struct {
	*machine
	diskBusyUntil time.Duration
	node          *replica.Node
	settings      shared.Settings
	ties          shared.Ties
	folder        countingFolder
	decoder       *paxos.Decoder
	learner       *learner
	// observer is the learner, unless a story has put something in its place.
	observer observer
	dead     bool
	// lastReached is the last rare path that it took.
	lastReached string

	// A paused process keeps what happens to it in backlog.
	paused  bool
	backlog []func()
	// One that is loading drops its frames.
	loading bool

	nextTurn alarm
	// applied counts the commands whose cost the executor has been charged.
	applied uint64
	// queues holds each worker's jobs, of which the first is under way.
	queues [shared.Workers][]job
	worked [shared.Workers]time.Duration
	// hangUps tell its clients that it has died.
	hangUps []func()
}

type job struct {
	work, done    func()
	askedAt, cost time.Duration
}

func (w *world) foundMachine(id int) *machine {
	m := &machine{w: w, id: id, disk: disktest.NewMemory()}
	if err := datadir.Found(m.disk, id, w.replicas, format.Supported.Oldest, w.rand.Uint64(), m.bounds().LogFileBytes); err != nil {
		w.failf("formatting replica %d: %w", id, err)
	}
	must(0, datadir.MarkFounded(m.disk, &m.marker))
	return m
}

func (m *machine) bounds() bounds.Bounds {
	s := m.w.shape
	if s.maxDiskBytes = cmp.Or(m.maxDiskBytes, s.maxDiskBytes); s.maxDiskBytes > 0 {
		return s.realBounds()
	}
	s.logBytes = cmp.Or(m.logBytes, s.logBytes)
	return s.bounds()
}

func (m *machine) start() {
	if m.process != nil {
		return
	}
	w := m.w
	w.tracef("start %d", m.id)
	if m.disk.Bytes() == 0 {
		m.spoiled, m.rotten, m.hollow, m.forgetful = false, false, false, true
	}
	firstGeneration := m.generation
	if m.stopwatch == nil {
		m.stopwatch = marker.NewStopwatch(m.uptime)
	}
	p := &process{machine: m, folder: countingFolder{Folder: m.disk}, decoder: propose.NewDecoder(keyed.Key{})}
	seed := w.rand.Uint64()
	p.settings = shared.Settings{
		Protocol: paxos.Config{
			ID: m.id, Replicas: w.replicas,
			Timeouts:      timeouts.Protocol{Heartbeat: heartbeat, Dead: w.electionTimeout, CoordinatorSilent: cmp.Or(w.leastSilence, w.electionTimeout/12)},
			ExtensionPace: w.pace, StrictStart: w.strictStart, ResumeEarly: w.resumeEarly, FoundingFormat: w.foundedIn, RecentTerms: cmp.Or(w.recentTerms, fewTerms),
			Rand: rand.New(rand.NewPCG(seed, 0)),
		},
		Bounds: m.bounds(), Folder: &p.folder, Marker: &m.marker, Home: m.home, Formats: m.formats(),
		BatchPace: w.pace, BarrierEvery: w.barrierEvery, CheckpointBytes: w.checkpointBytes, ScrubPeriod: w.scrubPeriod,
		Timeout: cmp.Or(w.deadline, 100*ms), GiveUp: 4 * cmp.Or(w.deadline, 100*ms),
		Totals: &shared.Totals{}, Handover: &shared.Handover{}, Calendar: &clock.Calendar{}, Stopwatch: m.stopwatch, Log: p.logger(),
		Generation: func() uint64 { return m.generation - firstGeneration },
		Tenants:    func() *tenant.Set { return w.tenants },
	}
	if w.realTimeouts {
		p.settings.Protocol.Timeouts = timeouts.Defaults(0)
	}
	if w.hasLanes {
		anylanes.New(seed, func(int) { w.reached["ran a lane ahead"]++ }).Equip(&p.settings.Bounds.Machine)
	}
	p.giveFlags()
	m.process, m.refusal = p, nil
	if w.beforeOpen != nil {
		w.beforeOpen(p)
	}
	p.open()
}

// reach catches two things that do harm only after further accidents: a disk
// that votes when it has forgotten, and one that is given up after a mere crash.
func (m *machine) reach(path string) {
	if path == "voted from disk" && m.forgetful {
		m.w.failf("replica %d voted from a disk that had been wiped", m.id)
	}
	if (path == "found its memory changed" && !m.flipped || strings.HasPrefix(path, "repaired")) && !m.spoiled {
		m.w.failf("replica %d %s, and nothing had harmed it", m.id, path)
	}
	if (path == "saw a peer write something else" || path == "disputed a state" || path == "diverged") && !m.w.memoryFailed {
		m.w.failf("replica %d %s, and no memory had failed", m.id, path)
	}
	if path == "found itself rewound" && !m.rewound {
		m.w.failf("replica %d %s, and gave up a sound folder", m.id, path)
	}
	m.w.rehearsals.note(m, path)
	if m.w.trap != nil {
		m.w.trap(m, path)
	}
	m.staleUnnoticed = m.staleUnnoticed && path != "found its disk stale"
	if m.process != nil {
		m.process.lastReached = path
	}
	if m.w.reach(path); strings.HasPrefix(path, "found its disk") && !m.spoiled && !m.rivalled {
		m.w.failf("replica %d %s, and nothing had harmed it", m.id, path)
	}
}

func (p *process) open() {
	p.learner = p.w.oracle.newLearner(p.id)
	p.observer = p.learner
	var err error
	p.folder.readStateBytes = 0
	if p.node, err = replica.Open(p.settings, p); err != nil {
		p.exit(err)
		return
	}
	p.sitOutLoad(p.folder.readStateBytes)
	p.wake(0)
}

// exit handles a process that ends by itself.
func (p *process) exit(err error) {
	switch {
	case p.w.releasesDiffer && errors.As(err, &p.refusal):
		p.w.reach("refused a format")
		p.kill()
	case p.maxDiskBytes != 0 && strings.HasSuffix(err.Error(), ": raise it"):
		p.outgrown = err
		p.kill()
	case p.w.mayBeTooLow && errors.Is(err, localcopy.ErrLowered):
		p.w.reach("refused bounds that were too low")
		p.outgrown = err
		p.kill()
	case p.zombie && (p.disk.Failed() || errors.Is(err, paxos.ErrSuperseded)):
		p.kill()
	case p.rivalled && errors.Is(err, paxos.ErrSuperseded):
		p.w.reach("lost its id to the machine that it had replaced")
		p.kill()
		p.disk = disktest.NewMemory() // as the error tells the operator to
		p.w.after(p.w.upTo(50*ms), p.start)
	case (p.disk == p.original || p.spoiled && !p.w.unattended) && errors.Is(err, paxos.ErrTooOldToCompare):
		p.wipe() // as the operator does, who knows that this folder is the old one
		p.w.after(p.w.upTo(50*ms), p.start)
	case p.disk.Failed() && p.w.syncsFail:
		p.w.reach("exited after its disk failed")
		p.kill()
		p.w.after(p.w.upTo(50*ms), p.start)
	case p.disk.Failed():
		p.w.reach("lost power in the middle of disk work")
		p.crash()
		p.w.after(p.w.upTo(50*ms), p.start)
	default:
		p.w.failf("replica %d stopped: %w", p.id, err)
		p.kill()
	}
}

// kill ends the process. What it wrote stays in the page cache.
func (m *machine) kill() {
	if p := m.process; p != nil {
		m.w.tracef("stop %d", m.id)
		p.dead, m.process = true, nil
		for _, hangUp := range p.hangUps {
			m.w.after(m.w.delay, hangUp)
		}
		p.checkChanges()
		p.checkOpenFiles(len(must(p.folder.List())))
	}
	if peak, bound := m.disk.PeakBytes(), max(m.bounds().DiskBytes, m.w.formerDiskBytes); peak > bound {
		m.w.failf("replica %d used %d bytes of disk, and its bound is %d", m.id, peak, bound)
	}
	m.disk.Kill()
}

// checkKeys holds the state machine to its bounds after every batch: live, in a replay
// and in a catch-up. What has ended and is not swept yet counts too.
func (p *process) checkKeys(size price.Footprint) {
	if most := p.mostKeys(); size.MemoryBytes > most.MemoryBytes || size.SnapshotBytes > most.SnapshotBytes {
		p.w.failf("replica %d holds %+v, and may hold %+v", p.id, size, most)
	}
}

// mostKeys allows one whose bounds are smaller than its peers' the commands that are on their way when it notices.
func (p *process) mostKeys() price.Footprint {
	most := p.settings.Bounds.Machine.MaxFootprint()
	if p.maxDiskBytes != 0 {
		most.SnapshotBytes += p.settings.Bounds.ChangesBytes
	}
	return most
}

// checkChanges holds them to their memory, and the half that they may run over
// by. With bounds so tiny, one more command in each lane is not negligible.
func (p *process) checkChanges() {
	bound, commandBytes := p.settings.Bounds.ChangesBytes, int64(100)
	if bound == tinyChangesBytes {
		commandBytes = 700 // a whole pipeline as one transaction, which larger bounds have room for
	}
	if p.node != nil {
		if peak := p.node.Status().PeakChangesBytes; peak > bound+bound/2+int64(p.w.replicas)*commandBytes {
			p.w.failf("replica %d kept %d bytes of changes, and their bound is %d", p.id, peak, bound)
		}
	}
}

// checkStateFile does not let it borrow what the log and the small files leave unused.
func (p *process) checkStateFile() {
	if file, err := p.disk.Open("state-segments"); err == nil && p.w.maxDiskBytes == 0 {
		if size, _ := file.Size(); size > p.settings.Bounds.StateBytes {
			p.w.failf("replica %d has a state file of %d bytes, and its bound is %d", p.id, size, p.settings.Bounds.StateBytes)
		}
	}
}

// crash cuts the power.
func (m *machine) crash() {
	m.kill()
	m.disk.GarbleOnCrash(m.sectorBytes)
	m.disk.Crash(m.w.rand)
	m.loseMarker()
}

// sectorBytes is what the drive may garble as it loses power. A tiny saved state has sectors in proportion.
func (m *machine) sectorBytes(file string) int {
	if file == "state-segments" && m.w.maxDiskBytes == 0 {
		return disk.SectorBytes
	}
	return disk.PhysicalSectorBytes
}

// wipe cuts the power, and replaces the disk with an empty one.
func (m *machine) wipe() {
	m.crash()
	m.disk, m.damaged = disktest.NewMemory(), true
}

func (m *machine) ready() bool { return m.process != nil && m.process.node.Ready() }

// inbox returns the delivery of a frame to the process that is running now.
func (m *machine) inbox(from int, data []byte) func() {
	p := m.process
	if p == nil || p.loading {
		return func() {}
	}
	return func() {
		p.do(func() {
			link, data := p.unwrap(from, data)
			if link < 0 {
				return
			}
			frame, err := frames.Parse(data, p.decoder, p.settings.Formats)
			if err != nil {
				m.w.failf("replica %d cannot parse a frame from %d: %w", m.id, from, err)
				return
			}
			p.node.Receive(link, frame)
		})
	}
}

// do runs f in the process, as soon as it is not paused, and then a turn.
func (p *process) do(f func()) {
	switch {
	case p.dead:
	case p.paused:
		p.backlog = append(p.backlog, f)
	default:
		f()
		p.wake(0)
	}
}

func (p *process) resume() {
	backlog := p.backlog
	p.paused, p.backlog = false, nil
	for _, f := range backlog {
		p.do(f)
	}
	p.wake(0)
}

func (p *process) wake(delay time.Duration) { p.nextTurn.set(p.w, delay, p.turn) }

func (p *process) turn() {
	if p.dead || p.paused {
		return
	}
	next := p.node.Turn()
	p.w.checkName(p.id, p.node.Name(), p.node.Shared().Protocol.Disk != 0)
	p.damaged = p.damaged && (p.rivalled || p.rotten || !p.node.Ready())
	if p.original != nil && p.node.Ready() {
		p.original = nil
	}
	if p.checkDoubt(); p.attended && p.rebooted || p.needsAnOperator() {
		p.vouch()
	}
	p.forgetful = p.forgetful && p.node.Status().Incarnation == 0 && !p.node.Ready() // as a follower, which a Stop may name
	switch err := p.node.Err(); {
	case err == nil || !p.node.Idle():
		p.wake(max(next-p.Now(), 20*us))
	case errors.Is(err, shared.ErrReopen) && (!p.zombie || p.rivalled):
		p.node.Turn()
		p.node.Close()
		p.checkOpenFiles(0)
		p.open()
	case errors.Is(err, shared.ErrReopen):
		p.kill() // it would now take the id back from its replacement
	default:
		p.exit(err)
	}
}

// Now implements shared.Env.
func (p *process) Now() time.Duration { return p.uptime() }

func (m *machine) uptime() time.Duration { return m.w.uptime + m.w.now + m.gain() }

// Wall implements shared.Env.

func (p *process) Wall() command.Time {
	p.w.leeway.note(p.machine)
	return epoch + command.Time(p.w.now+p.skew+p.gain())
}

// BulkBytes implements shared.Env.
func (p *process) BulkBytes(to int) int { return p.w.unsentBytes(p.id, to) }

func (p *process) AtLowPriority(work func() error) error { return work() }

func (p *process) GiveWay() {}

// Worked implements shared.Env.
func (p *process) Worked(worker shared.Worker) time.Duration { return p.worked[worker] }

// Each implements shared.Env.
func (p *process) Each(n int, work func(int) error) error {
	p.folder.readsPanic = p.loadPanics
	defer func() { p.folder.readsPanic = false }()
	for _, i := range p.w.rand.Perm(n) {
		if err := work(i); err != nil {
			return err
		}
	}
	return nil
}

// Go implements shared.Env.
func (p *process) Go(worker shared.Worker, work, done func()) {
	j := job{work: work, done: done, askedAt: p.w.now}
	if worker == shared.MachineWorker && p.w.commandCost > 0 {
		applied := p.node.Status().CommandsApplied
		j.cost, p.applied = time.Duration(applied-p.applied)*cmp.Or(p.commandCost, p.w.commandCost), applied
	}
	if p.queues[worker] = append(p.queues[worker], j); len(p.queues[worker]) == 1 {
		p.beginJob(worker)
	}
}

func (p *process) occupyDisk(bytes int64) {
	if pace := p.w.diskBytesPerSecond; pace > 0 {
		p.diskBusyUntil = max(p.diskBusyUntil, p.w.now) + time.Duration(bytes)*time.Second/time.Duration(pace)
	}
}

func (p *process) beginJob(worker shared.Worker) {
	takes := p.w.upTo(p.w.diskTime)
	switch worker {
	case shared.MachineWorker:
		takes = p.w.upTo(p.w.executorLag) + p.queues[worker][0].cost + max(0, p.executorStalledUntil-p.w.now)
	case shared.LogWorker:
		takes += max(0, p.diskStalledUntil-p.w.now)
	case shared.StateWorker:
		takes += max(0, p.snapshotsStalledUntil-p.w.now)
	case shared.DonorWorker:
		takes += max(0, p.readsStalledUntil-p.w.now)
	}
	if worker != shared.MachineWorker {
		takes += max(0, p.diskBusyUntil-p.w.now)
	}
	p.w.after(takes, func() {
		p.do(func() {
			j, written := p.queues[worker][0], p.folder.writtenBytes
			if j.work(); worker == shared.LogWorker {
				p.loggedUntil = j.askedAt
			} else if worker == shared.StateWorker {
				p.checkStateFile()
			}
			p.worked[worker] += j.cost
			p.occupyDisk(p.folder.writtenBytes - written)
			if p.queues[worker] = p.queues[worker][1:]; len(p.queues[worker]) > 0 {
				p.beginJob(worker)
			}
			j.done()
		})
	})
}
