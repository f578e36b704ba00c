package auth

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/process/settings/form"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// To spend under a plan is to draw on its allowance and its overdraft. So a spender needs leave for each
// plan, and has none by default. That goes for the keys that it owns too, since the overdraft is that of a SPEND's last key.

// AllowPlan returns a *Denied if the user may spend from the source's key, but not under its plan.
func (u *User) AllowPlan(source command.Source) error { return u.allowPlan(u.current(), source) }

func (u *User) allowPlan(r *rights, source command.Source) error {
	if source.Plan == nil || r.role != Spend { // any other role spends only where it could top up
		return nil
	}
	for name := range bytes.SplitSeq(source.Plan, []byte("@")) {
		if !r.listsPlan(name) && r.over(source.Key) >= Spend {
			return u.denied("has no permissions to spend under the plan '%s': add it to the user's plans in the users file", string(name))
		}
	}
	return nil
}

func (r *rights) listsPlan(name []byte) bool {
	return slices.ContainsFunc(r.plans, func(listed string) bool {
		start, isPattern := strings.CutSuffix(listed, "*")
		return string(name) == listed || isPattern && hasAnyPrefix(name, []string{start})
	})
}

func readPlans(field form.Field) ([]string, error) {
	plans, err := field.Texts()
	for _, name := range plans {
		if name == "" || strings.ContainsAny(strings.TrimSuffix(name, "*"), "*@") {
			return nil, field.Errorf(`takes names of plans, which may end in *: write "*" for every plan, and list a calendar as a plan of its own`)
		}
	}
	return plans, err
}
