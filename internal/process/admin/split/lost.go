package split

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// whyNotLost looks for any sign of life of the child. A process that is paused answers nothing, but its port still takes connections.
func (s *run) whyNotLost(ctx context.Context) error {
	child, members := s.child()
	report := s.parent.client.Gather(ctx, []string{s.parent.speaker}, 0)[0].Report
	if report != nil && s.parent.ownership.MayHaveOldChild(report.Format) { // the voter that takes the step checks this too
		return slot.ErrOldChild
	}
	if len(child.addrs) == 0 {
		return errors.New("this group has been restored, and no longer knows where the new group ran: name that one's replicas in --child-http")
	}
	if unnamed := s.unnamedFormer(); members.Members == nil && len(unnamed) > 0 {
		return fmt.Errorf("this group has been restored, and its backup knows of a new group at %s, which this would stop for good. "+
			"Unless this is a drill, add those addresses to --child-http", strings.Join(unnamed, ","))
	}
	if child.look(ctx) == nil && s.isChild(child) {
		return fmt.Errorf("the new group is not lost, since it serves at %s: run this without --child-lost, which would lose what it has answered", child.speaker)
	}
	const remedy = "bring the group back and run this without --child-lost, or else stop that process for good"
	parent := lineage.Name{Cluster: s.parent.state.Cluster}
	name := parent.OfChild(s.parent.ownership.Leaving().Born)
	for _, a := range child.client.Gather(ctx, child.addrs, 0) {
		switch {
		case a.Err == nil && a.Report.Cluster == name.String(),
			a.Err == nil && members.Members == nil && a.Report.Cluster != parent.String(): // a restored parent cannot work out its name
			return fmt.Errorf("a replica of the new group still runs at %s: %s", a.HTTP, remedy)
		case a.Err != nil && takesConnections(ctx, a.HTTP):
			return fmt.Errorf("the new group may only be paused, since %s takes connections: %s", a.HTTP, remedy)
		}
	}
	return ctx.Err()
}

// unnamedFormer returns the addresses of the last former child that --child-http lacks.
func (s *run) unnamedFormer() []string {
	former := s.parent.ownership.Former
	if len(former) == 0 {
		return nil
	}
	members, _ := roster.Parse([]byte(former[len(former)-1].Members))
	_, addresses := members.OtherPorts()
	return slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(s.ChildHTTP, address) })
}

func takesConnections(ctx context.Context, addr string) bool {
	conn, err := (&net.Dialer{Timeout: timeouts.Status}).DialContext(ctx, "tcp", addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}
