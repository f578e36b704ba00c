package propose

import "github.com/tallyhouse/tallyhouse/internal/base/health"

// resizeFeed has the coordinator propose another size for the feed of events, if it should have one.
func (in *intake) resizeFeed(obstacle health.Reason) {
	if in.host.TurnTime() < in.feedReviewedAt+in.feedReviewEvery || obstacle != health.None || !in.mayPropose() {
		return
	}
	in.feedReviewedAt = in.host.TurnTime()
	if cmd := in.admission.ResizeFeed(in.executor.Summary()); cmd != nil && in.paxos.State().Coordinator {
		in.trace.Print("resized the feed")
		stamp := in.stamp()
		in.builder.Add(cmd)
		in.noteProposed(in.paxos.Propose(&in.builder, int64(stamp)))
	}
}
