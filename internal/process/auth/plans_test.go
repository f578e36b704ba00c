package auth

import (
	"fmt"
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

func TestASpenderHasItsPlansOnlyInTheDatabasesThatAreListedForIt(t *testing.T) {
	for field, want := range map[string]string{"": "[0]", "plan_databases: [3, 15],": "[3 15]"} {
		user := must(must(LoadUsers(usersFile(t, "{name: a, role: spend, prefixes: [''], plans: ['*'], "+field+" secret_file: s}"))).Authenticate("a", secret))
		var allowed []int
		for database := range command.Databases {
			source := command.Source{Key: append(command.DatabasePrefix(database), 'k'), Plan: []byte("pro")}
			if user.Allow(command.Spend{N: 1, Sources: []command.Source{source}}.Append(nil)) == nil {
				allowed = append(allowed, database)
			}
		}
		if fmt.Sprint(allowed) != want {
			t.Errorf("with %q it may spend in %v", field, allowed)
		}
	}
	if _, err := LoadUsers(usersFile(t, "{name: a, role: spend, prefixes: [''], plan_databases: [16], secret_file: s}")); err == nil || !strings.Contains(err.Error(), "0 to 15") {
		t.Errorf("database 16: %v", err)
	}
}
