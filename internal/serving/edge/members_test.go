package edge

import (
	"sync/atomic"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

// serveVoter is a replica of cluster 7 with a state of its own.
func serveVoter(t *testing.T) (*native.Server, string) {
	return serveVoterOf(t, func() uint64 { return 7 })
}

func serveVoterOf(t *testing.T, cluster func() uint64) (*native.Server, string) {
	store := submittest.New(submittest.Options{})
	s := &native.Server{Backend: store, Browser: store, Ready: always, Presence: func() *submit.Presence { return &submit.Presence{Cluster: cluster(), Serves: true} }, Buffers: share.NewPool(1 << 20)}
	return s, serve(t, store, always, resp.Config{Native: s.Serve})
}

func TestAReplicaThatHasMissedAChangeOfVotersIsNotUsed(t *testing.T) {
	current, first := serveVoter(t)
	old, second := serveVoter(t)
	list := &frame.VoterList{Cluster: 7, Epoch: 1, FromVoter: true, Present: []string{first, second}}
	current.TellVoters(list)
	e := start(t, Config{Replicas: []string{first}})
	await(t.Context(), func() bool {
		all := e.Stats().Replicas
		return len(all) == 2 && all[1].Health != "down"
	})
	countUnder(t, e, func(progress func()) { progress() })
	old.TellVoters(list)
	waitUntilUsable(t, e)
}

func TestARestoredClustersFirstPlanKeepsTheVotersThatWereLearned(t *testing.T) {
	retired, given := serveVoter(t)
	var name atomic.Uint64
	name.Store(7)
	voter, learned := serveVoterOf(t, name.Load)
	_, planned := serveVoterOf(t, name.Load)
	moved := &frame.VoterList{Cluster: 7, Epoch: 1, FromVoter: true, Present: []string{learned}}
	retired.TellVoters(moved)
	voter.TellVoters(moved)
	e := start(t, Config{Replicas: []string{given}})
	holds := func(condition func(*group) bool) func() bool {
		return func() bool {
			e.mu.Lock()
			defer e.mu.Unlock()
			return condition(e.groups[0])
		}
	}
	await(t.Context(), holds(func(g *group) bool { return len(g.links) == 2 && g.links[1].told != nil }))

	name.Store(8)
	await(t.Context(), holds(func(g *group) bool { return g.cluster == 8 }))
	voter.TellVoters(&frame.VoterList{Cluster: 8, FromVoter: true, Planned: []string{planned}})
	await(t.Context(), holds(func(g *group) bool { return len(g.links) == 3 }))
	if !holds(func(g *group) bool { return g.links[0].unlisted && !g.links[1].unlisted && g.links[2].unlisted })() {
		t.Error("it does not take the learned address alone for a voter's")
	}
}
