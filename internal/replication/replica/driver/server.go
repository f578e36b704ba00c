package driver

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/peer"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/members"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script/library"
)

// Server runs a replica's Nodes, one after another, on real sockets and disks.
type Server struct {
	settings shared.Settings
	lock     io.Closer // of the folder
	env      *realEnv
	crew     crew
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
	node     *replica.Node
	draining bool
	// browsing is held by the one scan that may wait for mu.
	browsing chan struct{}
	fences   sharedFences

	// notReady holds the Node's health.Reason as of its last turn.
	notReady atomic.Value
	ties     atomic.Pointer[shared.Ties]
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
	if err := datadir.GiveUpFounding(s.settings.Folder); err != nil {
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
	s.ties.Store(&shared.Ties{ID: id, Voters: found.Roster()})
	s.crew = startCrew(c, settings.Bounds.Machine)
	s.settings.Bounds.Machine.Lanes, s.settings.Bounds.Machine.Crew = s.crew.Lanes, s.crew
	s.env = newRealEnv(transport, s.mailbox, c.System.WallClock)
	s.env.tied = func(t *shared.Ties) {
		s.ties.Store(t)
		select {
		case s.retied <- struct{}{}:
		default:
		}
	}

	// The heap is small, so letting it grow well beyond its live size makes collections rare.
	b := settings.Bounds
	debug.SetMemoryLimit(b.HeapBytes())
	debug.SetGCPercent(400)
	settings.Log.Info("starting", "id", id, "replicas", cmp.Or(len(found.Roster().Members), len(c.Peers)),
		"room_for_keys_of_32_bytes", b.Machine.Capacity(32), "max_unsaved_log_bytes", b.MaxUnsavedLogBytes(), "apply_threads", s.crew.threads)
	s.notReady.Store(health.Loading)
	members.RecallFences(&s.settings)
	s.raiseFences()
	go s.run()
	return s, nil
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

// hearPeer runs where the frame was read: on the loop, unless the link is busy.
func (s *Server) hearPeer(from int, data []byte) {
	if from >= roster.FirstSeat && !frames.IsFollowers(data) {
		return
	}
	decoder := s.decoders.Get().(*paxos.Decoder)
	frame, err := frames.Parse(data, decoder, s.settings.Formats)
	s.decoders.Put(decoder)
	if err != nil {
		s.settings.Log.Warn("dropped a frame", "peer", from, "cause", err)
		return
	}
	if m, ok := frame.Body.(*frames.ScriptMessage); ok {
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
		s.env.Send(to, s.scriptFrame(frames.ScriptMessage{Number: number, News: news}), true)
		return true
	})
}

func (s *Server) run() {
	err := shared.ErrReopen
	for err == shared.ErrReopen {
		var node *replica.Node
		if s.meanwhile(func() { node, err = replica.Open(s.settings, s.env) }); err == nil {
			s.serve(node)
			s.meanwhile(node.Close)
			err = node.Err()
		}
	}
	if err != shared.ErrClosed {
		s.err = err
	}
	s.notReady.Store(health.Stopping)
	s.settings.Handover.Path.GiveUpLoaders()
	s.settings.Handover.Path.TendWithoutPath(new(mail), s.env.Now())
	s.mailbox.close()
	s.env.close()
	s.crew.Close()
	s.unlock()
	close(s.done)
}

// meanwhile refuses commands and drops frames while there is no Node to take them.
// Only the commands of loaders are kept, and history, within the read-ahead.
func (s *Server) meanwhile(work func()) {
	var finished atomic.Bool
	history := s.settings.Handover.History
	room := s.settings.Bounds.Machine.Room()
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
		s.settings.Handover.Path.TendWithoutPath(&mail, s.env.Now())
		mail.noteOffers(&s.settings.Handover.Outrun, room)
		mail.keepHistory(history, s.settings.Handover.Format.Get(), s.env.Now())
		return timeouts.DefaultDeadline, true // a loader's wait may end meanwhile
	})
}

// serve returns when the Node has ended. Everything that touches it happens in
// these turns, or under mu.
func (s *Server) serve(node *replica.Node) {
	node.Shared().SlotsChanged = func() { s.publishSlots(node) }
	var mail mail
	s.mailbox.loop.Drive(func() (time.Duration, bool) {
		s.mailbox.loop.Quicken()
		s.mailbox.collect(&mail)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.node = node
		if s.closing.Load() {
			node.Shared().Stop(shared.ErrClosed)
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

// raiseFences follows each turn. A follower's certificate may not make such calls.
func (s *Server) raiseFences() {
	for fences := s.settings.Handover.Fences; s.raisedFences < len(fences) && s.ties.Load().ID != roster.Nobody; s.raisedFences++ {
		s.env.transport.Depose(fences[s.raisedFences].Name, fences[s.raisedFences].Voters)
	}
}

// heedSuccessor stops a voter that has been called. A follower forgets the call, since the promotion may have been
// undone by the time that it votes. If it has not, the next call stops it.
func (s *Server) heedSuccessor(n *replica.Node) {
	switch {
	case !s.deposed.Load():
	case n.Shared().Membership.Votes():
		n.Depose()
	case n.Shared().Standing == shared.Whole && !n.Shared().MembershipUnder(s.settings.Handover.Newest).Votes():
		s.deposed.Store(false)
	}
}
