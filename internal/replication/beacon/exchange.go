package beacon

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/digest"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Config is what an Exchange works with.
type Config struct {
	ID, Replicas int
	Timeouts     timeouts.Protocol
	Clocks       clock.Source
	// Calendar is for all Exchanges of one process. Nil means a new one.
	Calendar *clock.Calendar
	Rand     *rand.Rand
	Log      *slog.Logger
}

// Exchange is one replica's end of the beacons. It is not safe for concurrent use.
type Exchange struct {
	// These judge what the beacons bring. None knows of another, or of the Exchange.
	Time    clock.Keeper
	Names   lineage.Census
	Digests digest.Jury
	Rooms   Rooms

	cfg Config
	// peers is by replica id. The replica's own entry stays empty.
	peers []peer
	dueAt time.Duration
	// name is in each sending. It is zero until the first.
	name uint64
}

// peer is a peer's last beacon.
type peer struct {
	Beacon
	heardAt   time.Duration
	heardWall command.Time
	trips     trips
	// former is the process that was heard before the last beacon's. returned means that
	// the two have changed places, at changedAt, so that one of them is gone and only late.
	former    uint64
	returned  bool
	changedAt time.Duration
	// rejected names its last beacon, if that told of another history. It came at rejectedWall.
	rejected     sending
	rejectedWall command.Time
}

// NewExchange returns an Exchange that has heard from nobody.
func NewExchange(cfg Config) *Exchange {
	log := cmp.Or(cfg.Log, slog.Default())
	return &Exchange{
		Time:    clock.NewKeeper(cfg.Replicas, cfg.Timeouts.Beacon(), cfg.Clocks, cfg.Calendar, log),
		Names:   lineage.NewCensus(cfg.Replicas, cfg.Timeouts.DeadWhenNoisy(), log),
		Digests: digest.NewJury(cfg.ID, cfg.Replicas, cfg.Timeouts.Stuck()),
		Rooms:   Rooms{id: cfg.ID, peers: make([]room, cfg.Replicas)},
		cfg:     cfg,
		peers:   make([]peer, cfg.Replicas),
	}
}

// Among starts the Exchange again among other replicas. It keeps only the cluster's name, and returns the Lag that the disk has.
func (e *Exchange) Among(id, replicas int) (saved clock.Lag) {
	cfg, cluster, saved := e.cfg, e.Names.Own(), e.Time.LagOnDisk()
	cfg.ID, cfg.Replicas = id, replicas
	*e = *NewExchange(cfg)
	e.Names.SetOwn(cluster)
	return saved
}

// Due reports whether it is time to Send.
func (e *Exchange) Due(now time.Duration) bool { return now >= e.dueAt }

// Hurry makes the next beacons due at once.
func (e *Exchange) Hurry() { e.dueAt = 0 }

// Send makes a beacon for each peer. agreed is the state machine's clock.
func (e *Exchange) Send(now time.Duration, news News, agreed command.Time, send func(to int, b Beacon)) {
	e.dueAt = now + e.cfg.Timeouts.Beacon()
	if e.name == 0 {
		e.name = e.cfg.Rand.Uint64() | 1
	}
	b := Beacon{News: news, time: e.Time.Advance(agreed, e.mostVote(now, news.Voting), e.mostVote(now, false))}
	b.sent = sending{e.name, e.cfg.Clocks.Now()}
	for to := range e.peers {
		if p := &e.peers[to]; to != e.cfg.ID {
			b.echo, b.echoWall = p.sent, p.heardWall
			if p.rejected.name != 0 {
				b.echo, b.echoWall = p.rejected, p.rejectedWall
			}
			b.echoWall += e.Time.Peers().Doubt(b.sent.at)
			send(to, b)
		}
	}
}

// mostVote reports whether a majority of the replicas does, among those whose clocks are read.
// Otherwise time would be conceded to a replica that has just started, and may not have it yet.
func (e *Exchange) mostVote(now time.Duration, thisOne bool) bool {
	voting := 0
	if thisOne {
		voting++
	}
	for id := range e.peers {
		if e.peers[id].Voting && e.Time.Peers().Reads(id, now) {
			voting++
		}
	}
	return voting >= quorum.Majority(len(e.peers))
}

// Reject takes nothing from a beacon but what is needed to echo it. Its sender can then tell that a verdict is meant for it.
func (e *Exchange) Reject(from int, b *Beacon) {
	e.peers[from].rejected, e.peers[from].rejectedWall = b.sent, e.Time.Wall()
}

// Echoes reports that a beacon answers this process, and not another that has had its id.
func (e *Exchange) Echoes(b *Beacon) bool { return b.echo.name != 0 && b.echo.name == e.name }

// Hear takes in a beacon that bears this replica's own name. It reports whether the least room may have changed.
func (e *Exchange) Hear(now time.Duration, from int, b *Beacon) (roomChanged bool) {
	p := &e.peers[from]
	p.rejected = sending{}
	e.hearClock(now, from, b)
	sameProcess := b.sent.name == p.sent.name
	if !sameProcess {
		p.former, p.returned, p.changedAt = p.sent.name, b.sent.name == p.former, now
	}
	p.Beacon, p.heardAt, p.heardWall = *b, now, e.Time.Wall()
	e.Digests.Hear(now, from, b.sent.name, b.Testimony)
	echoedSince := b.echo.name == e.name && b.echo.at >= p.changedAt
	return e.Rooms.hear(from, &b.News, sameProcess && (!p.returned || echoedSince))
}

func (e *Exchange) hearClock(now time.Duration, from int, b *Beacon) {
	if last := e.peers[from].sent; b.sent.name == last.name && b.sent.at > last.at {
		e.Time.Peers().HeardNewer(from, b.time, now)
	} else {
		e.Time.Peers().Heard(from, b.time, now)
	}
	if e.Echoes(b) {
		e.Time.Peers().Echoed(from, b.echoWall, b.echo.at, now)
		e.peers[from].trips.add(b.roundTrip(now), now)
		e.Time.Consider()
	}
	if b.sent.name != e.peers[from].sent.name {
		e.Hurry() // the peer has just started, and cannot serve until it has an echo
	}
}

// Lost withdraws the offer of a peer whose connections have closed.
func (e *Exchange) Lost(peer int) { e.peers[peer].Offer = catchup.Offer{} }

// News returns what a peer said last. The caller must not change it.
func (e *Exchange) News(peer int) *News { return &e.peers[peer].News }

// Silence returns the time since a peer's last beacon.
func (e *Exchange) Silence(now time.Duration, peer int) time.Duration {
	return now - e.peers[peer].heardAt
}
