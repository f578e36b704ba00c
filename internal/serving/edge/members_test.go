package edge

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
)

// serveVoter is a replica of cluster 7 with a state of its own.
func serveVoter(t *testing.T) (*native.Server, string) {
	store := submittest.New(submittest.Options{})
	s := &native.Server{Backend: store, Browser: store, Ready: always, Presence: func() *submit.Presence { return &submit.Presence{Cluster: 7, Serves: true} }, Buffers: share.NewPool(1 << 20)}
	return s, serve(t, store, always, resp.Config{Native: s.Serve})
}

func TestAReplicaThatHasMissedAChangeOfVotersIsNotUsed(t *testing.T) {
	current, first := serveVoter(t)
	old, second := serveVoter(t)
	list := &frame.VoterList{Cluster: 7, Epoch: 1, FromVoter: true, Present: []string{first, second}}
	current.TellVoters(list)
	e := start(t, uplink.Config{Replicas: []string{first}})
	uplink.Await(t.Context(), func() bool {
		all := e.Stats().Replicas
		return len(all) == 2 && all[1].Health != "down"
	})
	countUnder(t, e, func(progress func()) { progress() })
	old.TellVoters(list)
	waitUntilUsable(t, e)
}
