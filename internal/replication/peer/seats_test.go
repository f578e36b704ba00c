package peer

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// startHost starts replica 0 of two, whose peer never answers.
func startHost(t *testing.T, c Config) *node {
	absent, absentAddr := listen()
	t.Cleanup(func() { absent.Close() })
	listener, addr := listen()
	c.Listener, c.Addrs = listener, []string{addr, absentAddr}
	return start(t, c)
}

func (n *node) reachesFrom(t *testing.T, host *node, seat int) {
	t.Helper()
	before := len(host.received(seat))
	eventually(t, "a frame comes from the seat", func() bool {
		n.Send(roster.FirstSource, []byte("report"))
		return len(host.received(seat)) > before
	})
	eventually(t, "bulk reaches the follower", func() bool {
		host.SendBulk(seat, make([]byte, 1<<20))
		return len(n.received(roster.FirstSource)) > 0
	})
}

func TestASeatGoesToTheNextFollowerOnceItIsFree(t *testing.T) {
	t.Parallel()
	var lost atomic.Int64
	host := startHost(t, Config{Seats: 1, Lost: func(peer int) { lost.Store(int64(peer)) }})
	first := start(t, Config{ID: Follower, Addrs: host.config.Addrs})
	first.reachesFrom(t, host, roster.FirstSeat)
	second := start(t, Config{ID: Follower, Addrs: host.config.Addrs})
	eventually(t, "the second is told why", func() bool { return second.logged(errNoSeat.Error()) > 0 })
	first.Close()
	if second.reachesFrom(t, host, roster.FirstSeat); lost.Load() != roster.FirstSeat {
		t.Error("the owner was not told that the seat had been left")
	}
}

func TestAFollowersCertificateOnlyGetsASeat(t *testing.T) {
	t.Parallel()
	authority := must(auth.OpenAuthority(t.TempDir()))
	secure := func(s auth.Subject, c Config) Config {
		s.Lifetime = time.Hour
		certs := must(auth.LoadCerts(must(authority.Issue(s))))
		c.ServerTLS, c.ClientTLS, c.MayVote = certs.PeerPort(), certs.Peer(), certs.VerifyReplica
		return c
	}
	replicas, followers := auth.Subject{Name: "replica", Replica: true}, auth.Subject{Name: "follower", Follower: true}
	name := lineage.Name{Founding: 1, Cluster: 1}
	var deposed atomic.Bool
	newHost := func() *node {
		host := startHost(t, secure(replicas, Config{Seats: 1, Deposed: func() { deposed.Store(true) }}))
		host.SetName(name)
		return host
	}
	refuses := func(host *node) func() bool {
		return func() bool { return host.logged("not a replica of this cluster") > 0 }
	}

	host := newHost()
	start(t, secure(followers, Config{ID: 1, Addrs: host.config.Addrs}))
	if eventually(t, "it is refused as a voter", refuses(host)); host.links(1) != 0 {
		t.Error("it has a voter's link")
	}

	host = newHost()
	follower := start(t, secure(followers, Config{ID: Follower, Addrs: host.config.Addrs}))
	follower.reachesFrom(t, host, roster.FirstSeat)
	follower.Depose(name, host.config.Addrs[:1])
	if eventually(t, "it is refused as a successor", refuses(host)); deposed.Load() {
		t.Error("it has deposed a replica")
	}
}

func TestOnlyTheClusterThatIsNamedIsDeposed(t *testing.T) {
	t.Parallel()
	var calls [2]atomic.Int64
	var addrs []string
	for i := range calls {
		host := startHost(t, Config{Deposed: func() { calls[i].Add(1) }})
		host.SetName(lineage.Name{Founding: 1, Cluster: uint64(i + 1)})
		addrs = append(addrs, host.config.Addrs[0])
	}
	startHost(t, Config{}).Depose(lineage.Name{Founding: 1, Cluster: 2}, addrs)
	if eventually(t, "the old replica is told again and again", func() bool { return calls[1].Load() >= 3 }); calls[0].Load() != 0 {
		t.Error("a replica of another cluster has been deposed")
	}
}

func TestFollowersCannotKeepAVoterFromASeat(t *testing.T) {
	t.Parallel()
	host := startHost(t, Config{Seats: 1, VotersSeats: 1})
	start(t, Config{ID: Follower, Addrs: host.config.Addrs}).reachesFrom(t, host, roster.FirstSeat)
	late := start(t, Config{ID: Follower, Addrs: host.config.Addrs})
	eventually(t, "a second follower is refused", func() bool { return late.logged(errNoSeat.Error()) > 0 })
	late.SetVoter(true)
	late.reachesFrom(t, host, roster.FirstSeat+1)
}
