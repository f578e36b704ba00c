package split

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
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

// requireCallers is for a child that has been restored or promoted. Its parent knows only where it began, and so leads nobody to it.
func (s *run) requireCallers(ctx context.Context, child *group) error {
	if s.Force || child.state.Cluster == slot.ChildName(s.parent.state.Cluster, child.ownership.Born) {
		return nil
	}
	err := s.parent.await(ctx, timeouts.SplitMuster, func() error { return s.whoLacks(ctx, child) })
	if err != nil {
		return fmt.Errorf("the new group has its slots for good, but %w: restart the edges with that group's --listen addresses in --replicas, after a slash, "+
			"do the same for Go clients that connect to replicas, and run this again", err)
	}
	return nil
}

// whoLacks finds an edge or a Go client of the parent that is connected to none of a child's replicas.
func (s *run) whoLacks(ctx context.Context, child *group) error {
	answers := s.parent.client.Gather(ctx, append([]string{s.parent.speaker}, child.knownAddrs()...), 0)
	if a := answers[0]; a.Err != nil {
		return s.parent.client.Explain(fmt.Errorf("%s: %w", a.HTTP, a.Err))
	}
	for _, c := range answers[0].Report.Callers {
		serves := func(a status.Answer) bool {
			return a.Err == nil && a.Report.Cluster == lineage.Name{Cluster: child.state.Cluster}.String() && a.Report.Serves(c)
		}
		if !slices.ContainsFunc(answers[1:], serves) {
			return fmt.Errorf("%s does not reach it", status.DescribeCaller(c))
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
