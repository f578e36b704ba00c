package split

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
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
		if c, found := missing(answers[0].Report.Callers, a.Report.Callers); found {
			return fmt.Errorf("%s of user %q and release %q does not reach the follower at %s: check its --listen and --users, the firewalls and the certificates",
				describe(c), c.User, c.Version, members.Members[i-1].Clients)
		}
	}
	return nil
}

// missing allows for a tenth of a kind of client, since those come and go.
func missing(expected, connected []native.Caller) (native.Caller, bool) {
	for _, want := range expected {
		have := 0
		for _, c := range connected {
			if c.Compare(want) == 0 {
				have = c.Connections
			}
		}
		if have < want.Connections-want.Connections/10 {
			return want, true
		}
	}
	return native.Caller{}, false
}

func describe(c native.Caller) (who string) {
	if c.Edge != "" {
		who = "the edge " + strconv.Quote(c.Edge)
	}
	return cmp.Or(who, "a Go client")
}
