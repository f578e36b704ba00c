package split

import (
	"context"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// whoLacksTheChild finds an edge or a Go client of the parent that a firewall, a certificate or a users file keeps from the planned child.
func (s *run) whoLacksTheChild(ctx context.Context) error {
	if s.parent.ownership.Stage() != slot.StagePlanned {
		return errRival
	}
	members, _ := roster.Parse([]byte(s.parent.ownership.Leaving().Members))
	addrs := []string{s.parent.speaker}
	for _, m := range members.Members {
		addrs = append(addrs, m.HTTP)
	}
	answers := s.parent.client.Gather(ctx, addrs, 0)
	for i, a := range answers {
		if a.Err != nil {
			return s.parent.client.Explain(fmt.Errorf("%s: %w", a.HTTP, a.Err))
		}
		for _, c := range answers[0].Report.Callers {
			if !a.Report.Serves(c) {
				return fmt.Errorf("%s does not reach the follower at %s: check its --listen and --users, the firewalls and the certificates",
					status.DescribeCaller(c), members.Members[i-1].Clients)
			}
		}
	}
	return nil
}

// whoIsUnpinned finds an edge or a Go client that would take a restored cluster for this one. A backup from before
// the first split looks like a whole store, so a caller that starts beside it would grant from the child's old keys.
func (s *run) whoIsUnpinned(ctx context.Context) error {
	if s.parent.ownership.IsGroup() || s.Unpinned {
		return nil
	}
	a := s.parent.client.Gather(ctx, []string{s.parent.speaker}, 0)[0]
	if a.Err != nil {
		return s.parent.client.Explain(fmt.Errorf("%s: %w", a.HTTP, a.Err))
	}
	for _, c := range a.Report.Callers {
		if !c.Pinned {
			return fmt.Errorf("%s could serve the new group's keys from a restored backup of this cluster: before a first split, upgrade all to 0.4, "+
				"and give edges --cluster, and Go clients WithCluster, with the cluster that 'tallyhouse status --json' shows", status.DescribeCaller(c))
		}
	}
	return nil
}
