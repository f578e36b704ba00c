package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

func TestAChangeOfAPlanIsAuditedOnTheNativePort(t *testing.T) {
	t.Parallel()
	for _, p := range startTenants(t).Processes() {
		send := rawClient(t, p, "root")
		send(command.SetPlan([]byte(p.Name), &command.Plan{Calendar: command.Calendar{Unit: command.Fixed, LengthMs: 1000}}).Append(nil))
		send(command.DeletePlan([]byte(p.Name)).Append(nil))
		for _, verb := range []string{"SET", "DEL"} {
			wantAudited(t, p, fmt.Sprintf(`event=admin action=th.plan user=root via=native FROM detail="%s %s"`, verb, p.Name))
		}
	}
}

func TestAScriptHasOnlyItsUsersPlansOnEveryPort(t *testing.T) {
	t.Parallel()
	const spend = "return redis.call('TH.SPEND', KEYS[1], 1, 'PLAN', ARGV[1])[1]"
	c := startTenants(t)
	for _, plan := range []string{"free", "max"} {
		respAs(t, c.Replicas[0], "root", "TH.PLAN", "SET", plan, "ALLOWANCE", 1000)
	}
	for user, plans := range map[string]string{"acme": "[free]", "edge": "[free, max]"} {
		editUsers(t, c.Edges[0], "name: "+user+",", "name: "+user+", owns: ['own:'], plans: "+plans+",")
		for _, p := range c.Processes() {
			wantAudited(t, p, `event=reloaded action=users detail="changed user `+user)
		}
	}
	for _, p := range c.Processes() {
		for plan, want := range map[string]string{"free": "<nil>", "max": "NOPERM", "free@max": "NOPERM"} {
			if got := fmt.Sprint(respAs(t, p, "acme", "EVAL", spend, 1, "own:k", plan)); !strings.HasPrefix(got, want) {
				t.Errorf("%s: under %s the script gave %s", p.Name, plan, got)
			}
		}
		for _, calls := range []script.Builder{{}, {ListsPlans: true, Plans: command.NewPlanList("free", "max")}} {
			for _, plan := range []string{"free", "max"} {
				call := calls.Eval([]byte(spend), [][]byte{[]byte("own:k")}, [][]byte{[]byte(plan)}, false)
				inTransaction := append(command.AppendGroup(nil, command.KindMulti, 1), call...)
				for granted, cmd := range map[string]command.Command{"[1]": call, "[[1]]": inTransaction} {
					if got := fmt.Sprint(rawClient(t, p, "acme")(cmd)); plan == "free" && got != granted || plan == "max" && !strings.Contains(got, "NOPERM") {
						t.Errorf("%s: under %s, a call that claims %q gave %s", p.Name, plan, calls.Plans, got)
					}
				}
			}
		}
	}
}
