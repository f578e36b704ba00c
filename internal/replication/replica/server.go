package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock/sleep"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/peer"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script/library"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// Config is what an operator decides about a replica.
type Config struct {
	ID    int
	Peers []string
	// Follow makes it a follower of the Peers. It then has no ID, and needs PeerListen.
	Follow bool
	// PeerListen is where to listen for peers, if not at Peers[ID].
	PeerListen string
	// Listen and HTTP are its other ports, of which edges and operators are told after a change of members.
	Listen, HTTP string
	// SpareAfter and Barred are as in Settings.
	SpareAfter time.Duration
	Barred     func() bool
	// CheckPeerPort, if set, may refuse the address that has been bound, before anybody is heard there.
	CheckPeerPort func(bound string) error
	Dir           string

	MaxDiskBytes, MaxMemoryBytes int64
	// The longest ttl of a TH.ONCE id and of a hold. Zero means any.
	MaxIDLife, MaxHoldLife time.Duration
	// StrictStart makes a quorum that relies on this disk need all the others, unless its marker vouches for it.
	StrictStart bool
	// ResumeEarly lowers that to one more than a majority.
	ResumeEarly bool
	// MarkerDir holds that marker. Empty means marker.DefaultDir.
	MarkerDir string
	// ElectionTimeout is the least silence before an election. Zero means 8 ms
	// while commands are waiting, and otherwise 100 ms.
	ElectionTimeout time.Duration
	// Deadline is how long a caller that names none is taken to wait. Zero means a second.
	Deadline time.Duration
	// CheckpointBytes is how much log is written between checkpoints. Zero is automatic.
	CheckpointBytes int64
	// ScrubPeriod is how often all keys are checked, in memory and on disk. Zero means timeouts.DefaultScrubPeriod.
	ScrubPeriod time.Duration

	System System

	// Tenants returns those that are configured now. It may be nil.
	Tenants func() *tenant.Set
	// Usage, if set, counts the tenants' verdicts.
	Usage *usage.Meter

	// HearScript, if set, is told what a peer has passed to SpreadScript. It must not block, nor keep the source.
	HearScript func(submit.ScriptNews)

	// Loop is shared with the front ends.
	Loop                 *poll.Loop
	ServerTLS, ClientTLS *tls.Config
	// MayVote refuses a certificate that ServerTLS accepts, but only a follower's.
	MayVote func(tls.ConnectionState) error
	// Audit is told of failed handshakes on the peer port.
	Audit *audit.Log
	Log   *slog.Logger
}

// System is what a Server needs from the operating system, besides sockets and threads.
type System struct {
	// WallClock tells the time of day, and may be wrong or jump.
	WallClock func() time.Time
	// OpenFolder locks a folder against other processes, until the lock is closed. onlyCopy reports that the replica is now a lone one.
	OpenFolder func(dir string, onlyCopy func() bool) (folder disk.Folder, lock io.Closer, err error)
}

// OS is the System of the machine that the process runs on.
var OS = System{
	WallClock: time.Now,
	OpenFolder: func(dir string, onlyCopy func() bool) (disk.Folder, io.Closer, error) {
		folder, err := disk.OpenOS(dir)
		if err == nil {
			folder.OnlyCopy = onlyCopy
		}
		return folder, folder, err
	},
}

var errClosed = errors.New("the replica is closed")

// Server runs a replica's Nodes, one after another, on real sockets and disks.
type Server struct {
	settings Settings
	lock     io.Closer // of the folder
	env      *realEnv
	mailbox  *mailbox
	decoders sync.Pool
	scripts  *library.Exchange
	election time.Duration // Config.ElectionTimeout
	// takeScript is Config.HearScript.
	takeScript func(submit.ScriptNews)
	// transport is env's, for hearPeer, which may run before env is set.
	transport atomic.Pointer[peer.Transport]

	// mu is held for each turn. node is nil while the next one is being opened.
	mu       sync.Mutex
	node     *Node
	draining bool
	// browsing is held by the one scan that may wait for mu.
	browsing chan struct{}
	fences   sharedFences

	// notReady holds the Node's health.Reason as of its last turn.
	notReady atomic.Value
	ties     atomic.Pointer[Ties]
	retied   chan struct{}
	presence atomic.Pointer[submit.Presence]
	closing  atomic.Bool
	surveyor atomic.Pointer[surveyor]
	deposed  atomic.Bool
	// raisedFences is how many of the Handover's it has begun to call.
	raisedFences int
	done         chan struct{}
	err          error
}

// Start returns at once. Until the folder is loaded, commands get LOADING.
func Start(c Config) (*Server, error) {
	settings, err := c.settings()
	if err != nil {
		return nil, err
	}
	s := &Server{settings: settings, mailbox: &mailbox{loop: c.Loop}, retied: make(chan struct{}, 1), done: make(chan struct{})}
	s.browsing, s.scripts = make(chan struct{}, 1), library.NewExchange(paxos.MaxReplicas)
	s.takeScript, s.election = c.HearScript, c.ElectionTimeout
	s.presence.Store(new(submit.Presence))
	s.decoders.New = func() any { return propose.NewDecoder(settings.Protocol.HashKey) }
	found := c.peekAtLabel()
	id, _ := found.Role()
	if s.settings.Folder, s.lock, err = c.System.OpenFolder(c.Dir, func() bool { return settings.Handover.Duties().Lone() }); err != nil {
		return nil, err
	}
	s.settings.Home = disk.Home(c.Dir)
	if err := giveUpFounding(s.settings.Folder); err != nil {
		s.unlock()
		return nil, err
	}
	if err := s.openMarker(c, found); err != nil {
		s.unlock()
		return nil, err
	}
	transport, err := s.connect(c)
	if err != nil {
		s.unlock()
		return nil, err
	}
	s.transport.Store(transport)
	if id == label.FollowerID {
		id = roster.Nobody
	}
	s.ties.Store(&Ties{ID: id, Voters: found.Roster()})
	s.env = newRealEnv(transport, s.mailbox, c.System.WallClock)
	s.env.tied = func(t *Ties) {
		s.ties.Store(t)
		select {
		case s.retied <- struct{}{}:
		default:
		}
	}

	// The keys live outside Go's heap, which gets what is left. The heap is
	// small, so letting it grow well beyond its live size makes collections rare.
	b := settings.Bounds
	debug.SetMemoryLimit(b.MemoryBytes - b.Machine.MaxMemoryBytes - bounds.ProgramBytes/2)
	debug.SetGCPercent(400)
	settings.Log.Info("starting", "id", id, "replicas", cmp.Or(len(found.Roster().Members), len(c.Peers)),
		"room_for_keys_of_32_bytes", b.Machine.Capacity(32), "max_unsaved_log_bytes", b.MaxUnsavedLogBytes())
	s.notReady.Store(health.Loading)
	s.recallFences()
	s.raiseFences()
	go s.run()
	return s, nil
}

// peekAtLabel returns the folder's, or else as much as the flags would put in it. Open says what is wrong with it.
func (c Config) peekAtLabel() label.Label {
	if folder, err := disk.OpenReadOnly(c.Dir); err == nil {
		defer folder.Close()
		if l, err := label.Read(folder, format.Supported); err == nil {
			return l
		}
	}
	if c.Follow {
		return label.Label{ID: label.FollowerID}
	}
	return label.Label{ID: c.ID, Replicas: len(c.Peers)}
}

// openMarker does without one if the default place will not serve. That costs no safety.
func (s *Server) openMarker(c Config, l label.Label) error {
	// A folder keeps its place, whichever ids it has later.
	place := marker.Place{Dir: c.MarkerDir, Folder: c.Dir, Replica: l.ID}
	if l.ID == label.FollowerID {
		place.Replica += int(crc32.ChecksumIEEE([]byte(s.settings.Self.Address)) >> 2)
	}
	file, err := marker.Open(place)
	if err == nil {
		s.settings.Marker = file
		s.settings.Stopwatch, err = marker.OpenStopwatch(place)
	}
	switch {
	case err == nil:
	case c.MarkerDir != "":
		return fmt.Errorf("--marker-dir: %w", err)
	default:
		s.settings.Log.Warn("there is no place for a marker, so every restart counts as a reboot; set --marker-dir", "cause", err)
	}
	return nil
}

func (s *Server) unlock() {
	if file, ok := s.settings.Marker.(*marker.File); ok {
		file.Close()
	}
	if s.settings.Stopwatch != nil {
		s.settings.Stopwatch.Close()
	}
	s.lock.Close()
}

func (s *Server) connect(c Config) (*peer.Transport, error) {
	listener, err := peer.Listen(c.PeerAddress(), c.listenAt())
	if err != nil {
		return nil, err
	}
	if c.CheckPeerPort != nil {
		if err := c.CheckPeerPort(listener.Addr().String()); err != nil {
			listener.Close()
			return nil, err
		}
	}
	config := peer.Config{
		ID: c.ID, Addrs: c.Peers, Listener: listener, ServerTLS: c.ServerTLS, ClientTLS: c.ClientTLS, MayVote: c.MayVote, Audit: c.Audit,
		QueueBytes: s.settings.Bounds.PeerQueueBytes, SliceBytes: 2 * s.settings.Bounds.ReadAheadBytes,
		Loop: c.Loop, Deliver: s.hearPeer, Log: s.settings.Log,
		Lost: func(peer int) { s.mailbox.postFrame(peer, nil) }, Foreign: s.mailbox.postRefusal, Notified: s.mailbox.postNotice,
		Seats: follow.Seats, VotersSeats: follow.VotersSeats, Deposed: func() { s.deposed.Store(true) },
	}
	if c.Follow {
		config.ID = peer.Follower
	}
	return peer.Start(config)
}

// PeerAddress is the one by which the others know this process.
func (c Config) PeerAddress() string {
	if c.Follow {
		return c.PeerListen
	}
	return c.Peers[c.ID]
}

// listenAt is empty if that follows from the PeerAddress.
func (c Config) listenAt() string {
	if c.Follow {
		return ""
	}
	return c.PeerListen
}

// contact gives a process that listens on every interface a host by which others can reach it.
func (c Config) contact() roster.Contact {
	on := func(host, address string) string {
		if _, port, _ := net.SplitHostPort(address); lacksHost(address) {
			return net.JoinHostPort(host, port)
		}
		return address
	}
	machine, _ := os.Hostname()
	address := on(machine, c.PeerAddress())
	host, _, _ := net.SplitHostPort(address)
	return roster.Contact{Address: address, Clients: on(host, c.Listen), HTTP: on(host, c.HTTP)}
}

func lacksHost(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && (host == "" || net.ParseIP(host).IsUnspecified())
}

// Bounds says how a replica with this configuration shares out its disk and memory.
func (c Config) Bounds() (bounds.Bounds, error) {
	if c.Follow {
		return bounds.PlanFollower(c.MaxDiskBytes, c.MaxMemoryBytes)
	}
	return bounds.Plan(c.MaxDiskBytes, c.MaxMemoryBytes, len(c.Peers))
}

func (c Config) settings() (Settings, error) {
	if err := checkMembership(c.ID, len(c.Peers)); err != nil && !c.Follow {
		return Settings{}, err
	}
	plan, err := c.Bounds()
	plan.Machine.MaxIDLife, plan.Machine.MaxHoldLife = c.MaxIDLife, c.MaxHoldLife
	plan.Machine.Usage = c.Usage
	return Settings{
		Protocol: paxos.Config{
			ID: c.ID, Replicas: len(c.Peers), StrictStart: c.StrictStart, ResumeEarly: c.ResumeEarly,
			Timeouts: timeouts.Defaults(c.ElectionTimeout), ExtensionPace: timeouts.ExtensionPace,
			HashKey: keyed.Random(), Secret: keyed.Random(), Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		},
		Peers: c.Peers, Follow: c.Follow, Self: c.contact(), SpareAfter: c.SpareAfter, Barred: c.Barred,
		Formats: format.Supported, Bounds: plan, BarrierEvery: timeouts.BarrierEvery, CheckpointBytes: c.CheckpointBytes, ScrubPeriod: cmp.Or(c.ScrubPeriod, timeouts.DefaultScrubPeriod),
		Timeout: cmp.Or(max(c.Deadline, 0), timeouts.DefaultDeadline), GiveUp: timeouts.GiveUp, BatchPace: timeouts.BatchPace,
		Marker: new(marker.Memory), Tenants: c.Tenants, Totals: &Totals{}, Handover: &Handover{generation: marker.Generation()}, Log: cmp.Or(c.Log, slog.Default()),
		CleanupThreads: runtime.GOMAXPROCS(0) / 2, Generation: marker.Generation, Calendar: &clock.Calendar{Slept: sleep.Total},
	}, err
}

// hearPeer runs where the frame was read: on the loop, unless the link is busy.
func (s *Server) hearPeer(from int, data []byte) {
	if from >= roster.FirstSeat && !isFollowers(data) {
		return
	}
	decoder := s.decoders.Get().(*paxos.Decoder)
	frame, err := ParseFrame(data, decoder, s.settings.Formats)
	s.decoders.Put(decoder)
	if err != nil {
		s.settings.Log.Warn("dropped a frame", "peer", from, "cause", err)
		return
	}
	if m, ok := frame.body.(*scriptMessage); ok {
		s.hearScript(from, m)
		return
	}
	s.mailbox.postFrame(from, frame)
}

// SpreadScript returns once the peers have the news, but for those that are down or whose links are busy.
func (s *Server) SpreadScript(ctx context.Context, news submit.ScriptNews) {
	s.scripts.Tell(ctx, news.User, func(to int, number uint64) bool {
		if !s.env.Linked(to) || s.env.BulkBytes(to) > command.MaxCommandBytes {
			return false
		}
		s.env.Send(to, s.scriptFrame(scriptMessage{number: number, news: news}), true)
		return true
	})
}

func (s *Server) run() {
	err := ErrReopen
	for err == ErrReopen {
		var node *Node
		if s.meanwhile(func() { node, err = Open(s.settings, s.env) }); err == nil {
			s.serve(node)
			s.meanwhile(node.Close)
			err = node.Err()
		}
	}
	if err != errClosed {
		s.err = err
	}
	s.notReady.Store(health.Stopping)
	s.settings.Handover.path.GiveUpLoaders()
	s.settings.Handover.path.TendWithoutPath(new(mail), s.env.Now())
	s.mailbox.close()
	s.env.close()
	s.unlock()
	close(s.done)
}

// meanwhile refuses commands and drops frames while there is no Node to take them.
// Only the commands of loaders are kept, and history, within the read-ahead.
func (s *Server) meanwhile(work func()) {
	var finished atomic.Bool
	history := s.settings.Handover.history
	go func() {
		work()
		finished.Store(true)
		s.mailbox.loop.Wake()
	}()
	var mail mail
	s.mailbox.loop.Drive(func() (time.Duration, bool) {
		if finished.Load() {
			return 0, false
		}
		s.mailbox.collectWithoutNode(&mail)
		s.settings.Handover.path.TendWithoutPath(&mail, s.env.Now())
		mail.keepHistory(history, s.settings.Handover.format.Get(), s.env.Now())
		return timeouts.DefaultDeadline, true // a loader's wait may end meanwhile
	})
}

// serve returns when the Node has ended. Everything that touches it happens in
// these turns, or under mu.
func (s *Server) serve(node *Node) {
	node.slotsChanged = func() { s.publishSlots(node) }
	var mail mail
	s.mailbox.loop.Drive(func() (time.Duration, bool) {
		s.mailbox.loop.Quicken()
		s.mailbox.collect(&mail)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.node = node
		if s.closing.Load() {
			node.stop(errClosed)
		}
		s.heedSuccessor(node)
		if s.draining {
			node.Drain()
		}
		mail.handTo(node)
		next := node.Turn()
		s.env.transport.SetName(node.Name())
		s.publishTurn(node)
		s.raiseFences()
		if node.Err() != nil && node.Idle() {
			node.Turn() // to answer whoever still waits
			s.node = nil
			return 0, false
		}
		return next - s.env.Now(), true
	})
}

// Close stops the replica. Commands that are still unanswered get UNKNOWN.
func (s *Server) Close() error {
	s.closing.Store(true)
	s.mailbox.loop.Wake()
	<-s.done
	return s.err
}

// Done is closed when the replica has stopped, by Close or by itself.
func (s *Server) Done() <-chan struct{} { return s.done }

// Err says why a replica stopped by itself.
func (s *Server) Err() error {
	select {
	case <-s.done:
		return s.err
	default:
		return nil
	}
}
