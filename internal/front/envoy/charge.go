package envoy

import (
	"context"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/auth"
	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// round is one trip to the backend.
type round struct {
	apart    []*check // a command each, so that they conflict with as little as possible
	together []*check // one TH.ALL
}

// charge fills in the checks' outcomes. An error means that nothing was charged.
func charge(ctx context.Context, backend call.Backend, user *auth.User, checks []*check) error {
	all := plan(checks)
	if len(all.together) == 0 || !slices.ContainsFunc(all.apart, (*check).binding) {
		return all.run(ctx, backend, user)
	}

	// Something outside the TH.ALL can refuse the request, so it goes first.
	if err := ask.Vet(user, all.commands()...); err != nil {
		return err
	}
	if err := (round{apart: all.apart}).run(ctx, backend, user); err != nil {
		return err
	}
	if refused(checks) || firstError(checks) != nil {
		for _, c := range all.together {
			if c.waitsForOthers() {
				c.hits = 0
			}
		}
	}
	return round{together: all.together}.run(ctx, backend, user)
}

// plan uses a TH.ALL only if some check must know the others' verdicts.
func plan(checks []*check) (r round) {
	allOrNothing := slices.ContainsFunc(checks, (*check).waitsForOthers)
	for _, c := range checks {
		switch {
		case allOrNothing && c.fitsInAll():
			r.together = append(r.together, c)
		case c.limited():
			r.apart = append(r.apart, c)
		}
	}
	return r
}

// fitsInAll reports whether the check refuses the request exactly when it
// would refuse a TH.ALL.
func (c *check) fitsInAll() bool { return c.binding() && !c.Rule.Quota && !c.looksAtBudget() }

// waitsForOthers reports whether the check is charged only if all have room.
func (c *check) waitsForOthers() bool {
	return c.fitsInAll() && c.Rule.Charge == rules.Admitted && c.hits > 0
}

func (r round) commands() []quota.Command {
	commands := make([]quota.Command, 0, len(r.apart)+1)
	for _, c := range r.apart {
		commands = append(commands, c.op().Append(nil))
	}
	if len(r.together) == 0 {
		return commands
	}
	all := quota.AppendGroup(nil, quota.KindAll, len(r.together))
	for _, c := range r.together {
		all = c.op().Append(all)
	}
	return append(commands, all)
}

func (r round) run(ctx context.Context, backend call.Backend, user *auth.User) error {
	replies, err := ask.Run(ctx, backend, user, r.commands()...)
	if err != nil {
		return err
	}
	for i, c := range r.apart {
		c.record(replies[i])
	}
	if len(r.together) == 0 {
		return nil
	}
	_, parts, err := ask.ReadAll(replies[len(r.apart)], len(r.together))
	for i, c := range r.together {
		if c.err = err; err == nil {
			c.record(parts[i])
		}
	}
	return nil
}
