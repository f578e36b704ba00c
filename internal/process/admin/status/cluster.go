package status

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// errForeign is given for an address that does not lead to the same cluster as most of its list.
var errForeign = errors.New("it is not in the cluster that most of the addresses lead to")

// commonCluster returns the cluster that more than half of the addresses lead to, or "".
func commonCluster(answers []Answer) (name string, named int) {
	holders := map[string]int{}
	for _, a := range answers {
		if a.Report != nil && a.Report.Cluster != "" {
			holders[a.Report.Cluster]++
		}
	}
	for name, count := range holders {
		if 2*count > len(answers) {
			return name, len(holders)
		}
	}
	return "", len(holders)
}

// withoutForeigners puts an error in place of each report that would mix two clusters in one view.
func withoutForeigners(answers []Answer) []Answer {
	common, named := commonCluster(answers)
	kept := make([]Answer, len(answers))
	for i, a := range answers {
		if r := a.Report; named > 1 && r != nil && r.Cluster != "" && r.Cluster != common {
			a = Answer{HTTP: a.HTTP, Err: fmt.Errorf("%w, but in %s", errForeign, r.Cluster)}
		}
		kept[i] = a
	}
	return kept
}

// IsForeignTo reports that some of its replicas have named their cluster, and none says what that one does.
// A voter without a name finds at least itself in its own cluster's view. Such a follower cannot tell.
func (v View) IsForeignTo(own replica.Status) (foreign bool) {
	for _, group := range v.Clusters() {
		for _, m := range group.Replicas {
			if m.Report != nil && m.Report.Cluster == own.Cluster {
				return false
			}
			foreign = foreign || m.Report != nil && m.Report.Cluster != ""
		}
	}
	return foreign && (own.Cluster != "" || own.Role != replica.RoleFollower)
}

// OfOneCluster returns those of some replicas' addresses that lead to the cluster which most
// of them do. It is for whoever is about to act on any one of them. skipped says why each other was left out.
func (c Client) OfOneCluster(ctx context.Context, addrs []string) (kept []string, skipped []error) {
	if len(addrs) == 1 && !isFollowers(c.Gather(ctx, addrs, 0)[0]) {
		return addrs, nil
	}
	answers := c.gatherVoters(ctx, addrs, 0)
	common, _ := commonCluster(answers)
	for _, a := range answers {
		switch {
		case a.Err != nil:
			skipped = append(skipped, c.Explain(fmt.Errorf("%s: %w", a.HTTP, a.Err)))
		case a.Report.Cluster == "" && a.Report.NotReady == health.Unverified:
			skipped = append(skipped, fmt.Errorf("%s: it is waiting for the others or for an operator", a.HTTP))
		case a.Report.Cluster == "":
			skipped = append(skipped, fmt.Errorf("%s: it is catching up", a.HTTP))
		case common == "":
			skipped = append(skipped, fmt.Errorf("%s: too few of the addresses lead to its cluster, %s; to use it all the same, give it alone", a.HTTP, a.Report.Cluster))
		case a.Report.Cluster != common:
			skipped = append(skipped, fmt.Errorf("%s: %w", a.HTTP, errForeign))
		default:
			kept = append(kept, a.HTTP)
		}
	}
	return kept, skipped
}
