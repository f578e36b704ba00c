package driver

import (
	"cmp"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/members"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/system"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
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
	// ApplyThreads is how many threads apply commands on accounts, with the executor. Zero means one.
	ApplyThreads int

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

// System is what a Server needs from the operating system, besides sockets and starting threads.
type System struct {
	// WallClock tells the time of day, and may be wrong or jump.
	WallClock func() time.Time
	// OpenFolder locks a folder against other processes, until the lock is closed. onlyCopy reports that the replica is now a lone one.
	OpenFolder func(dir string, onlyCopy func() bool) (folder disk.Folder, lock io.Closer, err error)
	// Divide says how so many of its threads are best used for accounts.
	Divide func(threads int, machine capacity.Config) Division
}

// OS is the System of the machine that the process runs on.
var OS = System{
	WallClock: time.Now,
	Divide:    divideWhatPays,
	OpenFolder: func(dir string, onlyCopy func() bool) (disk.Folder, io.Closer, error) {
		folder, err := disk.OpenOS(dir)
		if err == nil {
			folder.OnlyCopy = onlyCopy
		}
		return folder, folder, err
	},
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
		if _, port, _ := net.SplitHostPort(address); members.LacksHost(address) {
			return net.JoinHostPort(host, port)
		}
		return address
	}
	machine, _ := os.Hostname()
	address := on(machine, c.PeerAddress())
	host, _, _ := net.SplitHostPort(address)
	return roster.Contact{Address: address, Clients: on(host, c.Listen), HTTP: on(host, c.HTTP)}
}

// Bounds says how a replica with this configuration shares out its disk and memory.
func (c Config) Bounds() (bounds.Bounds, error) {
	if c.Follow {
		return bounds.PlanFollower(c.MaxDiskBytes, c.MaxMemoryBytes)
	}
	return bounds.Plan(c.MaxDiskBytes, c.MaxMemoryBytes, len(c.Peers))
}

func (c Config) settings() (shared.Settings, error) {
	if err := datadir.CheckMembership(c.ID, len(c.Peers)); err != nil && !c.Follow {
		return shared.Settings{}, err
	}
	plan, err := c.Bounds()
	plan.Machine.MaxIDLife, plan.Machine.MaxHoldLife = c.MaxIDLife, c.MaxHoldLife
	plan.Machine.Usage = c.Usage
	s := system.Settings(c.ID, c.Peers, plan, cmp.Or(c.Log, slog.Default()))
	s.Protocol.StrictStart, s.Protocol.ResumeEarly, s.Protocol.Timeouts = c.StrictStart, c.ResumeEarly, timeouts.Defaults(c.ElectionTimeout)
	s.Follow, s.Self, s.SpareAfter, s.Barred = c.Follow, c.contact(), c.SpareAfter, c.Barred
	s.CheckpointBytes, s.Tenants = c.CheckpointBytes, c.Tenants
	s.ScrubPeriod, s.Timeout = cmp.Or(c.ScrubPeriod, s.ScrubPeriod), cmp.Or(max(c.Deadline, 0), s.Timeout)
	return s, err
}
