package auth

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestASpenderHasOnlyThePlansThatAreListedForIt(t *testing.T) {
	users := must(LoadUsers(usersFile(t,
		"{name: plain, role: spend, prefixes: ['a:'], secret_file: s}",
		"{name: pro, role: spend, prefixes: ['a:'], plans: [pro, tokyo-*], secret_file: s}",
		"{name: any, role: spend, prefixes: ['a:'], plans: ['*'], secret_file: s}",
		"{name: owner, role: read, prefixes: [], owns: ['a:'], secret_file: s}",
		"{name: reader, role: read, prefixes: ['a:'], plans: ['*'], secret_file: s}")))
	const every = "pro pro-max pro@tokyo-3 pro@oslo max@pro"
	for name, want := range map[string]string{"plain": "", "pro": "pro pro@tokyo-3", "any": every, "owner": every, "reader": ""} {
		user := must(users.Authenticate(name, secret))
		var allowed []string
		for plan := range strings.FieldsSeq(every) {
			spend := command.Spend{Sources: []command.Source{{Key: []byte("a:promo")}, {Key: []byte("a:month"), Plan: []byte(plan)}}}
			if err := user.Allow(spend.Append(nil)); err != nil {
				t.Errorf("a look: %v", err)
			}
			if spend.N = 1; user.Allow(spend.Append(nil)) == nil {
				allowed = append(allowed, plan)
			}
		}
		if got := strings.Join(allowed, " "); got != want {
			t.Errorf("%s may spend under %q, want %q", name, got, want)
		}
	}
}

func TestAListOfPlansThatCannotMatchIsRefused(t *testing.T) {
	for _, plan := range []string{"", "pro@tokyo", "*-max"} {
		if _, err := LoadUsers(usersFile(t, "{name: a, role: spend, plans: ['"+plan+"'], secret_file: s}")); err == nil || !strings.Contains(err.Error(), "names of plans") {
			t.Errorf("%q: %v", plan, err)
		}
	}
}
