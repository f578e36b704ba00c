package uplink

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

// serveVoterOf is a replica with a state of its own.
func serveVoterOf(t *testing.T, cluster func() uint64) (*native.Server, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	store := submittest.New(submittest.Options{})
	s := &native.Server{
		Backend: store, Browser: store, Ready: func() bool { return true }, Buffers: share.NewPool(1 << 20),
		Presence: func() *submit.Presence { return &submit.Presence{Cluster: cluster(), Serves: true} },
	}
	server := resp.NewServer(resp.Config{Backend: store, Browser: store, Native: s.Serve})
	go server.Serve(poll.Watch(listener))
	t.Cleanup(func() { server.Shutdown(t.Context()) }) // which has ended by then
	return s, listener.Addr().String()
}

func TestARestoredClustersFirstPlanKeepsTheVotersThatWereLearned(t *testing.T) {
	retired, given := serveVoterOf(t, func() uint64 { return 7 })
	var name atomic.Uint64
	name.Store(7)
	voter, learned := serveVoterOf(t, name.Load)
	_, planned := serveVoterOf(t, name.Load)
	moved := &frame.VoterList{Cluster: 7, Epoch: 1, FromVoter: true, Present: []string{learned}}
	retired.TellVoters(moved)
	voter.TellVoters(moved)
	u, err := New(Config{Replicas: []string{given}, Tuning: session.Config{Timeout: 20 * time.Second, Deadline: 20 * time.Second}})
	if err != nil {
		t.Fatal(err)
	}
	defer u.Close()
	holds := func(condition func(*Group) bool) func() bool {
		return func() bool {
			u.mu.Lock()
			defer u.mu.Unlock()
			return condition(u.state.Groups[0])
		}
	}
	Await(t.Context(), holds(func(g *Group) bool { return len(g.links) == 2 && g.links[1].told != nil }))

	name.Store(8)
	Await(t.Context(), holds(func(g *Group) bool { return g.Cluster == 8 }))
	voter.TellVoters(&frame.VoterList{Cluster: 8, FromVoter: true, Planned: []string{planned}})
	Await(t.Context(), holds(func(g *Group) bool { return len(g.links) == 3 }))
	if !holds(func(g *Group) bool { return g.links[0].unlisted && !g.links[1].unlisted && g.links[2].unlisted })() {
		t.Error("it does not take the learned address alone for a voter's")
	}
}
