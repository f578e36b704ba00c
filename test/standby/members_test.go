package standby

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// With -rate, the first two also judge the waits. That needs a calm machine:
//
//	go test -v ./test/standby -run 'Moves|Spares' -parallel 1 -rate 300000

func TestAClusterGrowsMovesAndShrinks(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 7, "")
	m := f.machines
	f.underLoad(nil,
		func() { f.set(m[0], m[:5]) },
		func() {
			f.set(m[4], m[5:])
			f.cutPower(m[:5]...)
		},
		func() { f.set(m[5], m[7:]) },
	)
}

func TestSparesReplaceTwoOfFiveThatDieForGood(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5, 2, "--spare-after 3s")
	m := f.machines
	living := slices.Concat(m[1:4], m[5:])
	f.underLoad(nil,
		func() { f.cutPower(m[0], m[4]) },
		func() {
			f.await("the spares vote", func() bool { return m[5].info("role") == "voter" && m[6].info("role") == "voter" })
		},
		func() {
			for _, h := range living {
				f.cutPower(h)
				f.start(h)
				f.run("status --wait 60s --http %s,%s"+asOps, m[1].http, m[2].http)
			}
		},
	)
}

func TestAConnectionToAVoterThatStaysKeepsItsOrder(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 2, "")
	m := f.machines
	var steps []func()
	for _, voters := range slices.Repeat([][]*host{m, m[2:], m[2:3], m[:3]}, 3) {
		steps = append(steps, func() { f.set(m[0], voters) })
	}
	f.underLoad(m[2:3:3], steps...)
}

func TestEveryProcessKeepsItsOldFlags(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 4, "")
	old, next, absent := f.machines[:3], f.machines[3:6], f.machines[6]
	f.must(old[0].client.Set(t.Context(), "n", 70, 0).Err())
	f.cutPower(absent, old[2])
	f.set(old[0], next)
	holds := func(hosts ...*host) {
		t.Helper()
		for _, h := range hosts {
			f.await(h.name+" answers", func() bool { return h.client.Get(t.Context(), "n").Val() == "70" })
		}
	}
	follows := func(hosts ...*host) {
		t.Helper()
		for _, h := range hosts {
			f.await(h.name+" follows", func() bool { return h.info("role") == "follower" && h.info("epoch") == "1" && h.info("ready") == "1" })
		}
	}

	// These have missed the change, or forgotten it.
	f.cutPower(old[1])
	f.must(os.RemoveAll(f.path(old[1].name)))
	f.start(absent, old[1], old[2])
	follows(absent, old[0], old[1], old[2])
	if list := f.run("members --http %s"+asOps, old[0].http); !strings.Contains(list, next[2].peer+"  replica") {
		t.Errorf("a retired voter lists:\n%s", list)
	}

	// Nobody whom any flag names is left.
	f.cutPower(f.machines...)
	f.start(f.machines[3:]...)
	holds(next...)
	follows(absent)
	f.cutPower(next[0])
	f.must(os.RemoveAll(f.path(next[0].name)))
	f.start(next[0])
	holds(next[0], f.edges[0])
	f.run("status --wait 60s --http %s"+asOps, next[1].http)
	if view := f.edges[0].get("/status"); !strings.Contains(view, next[2].http) {
		t.Errorf("the edge shows %s", view)
	}

	// Flags that have been brought up to date do too, but a folder keeps its address.
	next[1].kill()
	next[1].start(absent.following(next[0].peer)+" --peer-listen "+old[0].peer+" --data "+next[1].name, "replica0")
	next[1].exitsWith("belongs to the process at " + next[1].peer)
	next[1].start(next[1].as(next), "replica0")
	holds(next[1])
}

func TestAnUnsafeOrUnreadyChangeIsRefusedWithItsReason(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	f := newFleet(t, 3, 0, "")
	voters, others := f.machines, f.hosts("x", "y")
	barred, small := others[0], others[1]
	for _, suffix := range []string{".crt", ".key"} {
		f.must(os.Link(f.path("certs/follower0"+suffix), f.path("certs/x"+suffix)))
	}
	barred.start(barred.following(voters[0].peer), "x")
	small.start(small.following(voters[0].peer)+" --max-memory 512MiB", "replica0")
	awaitReady(barred)
	with := func(third string) string {
		return fmt.Sprintf("members set %s,%s --http %s"+asOps, peersOf(voters[:2]), third, voters[0].http)
	}
	for third, reason := range map[string]string{
		peersOf(others): "1, 3, 5 or 7",
		voters[0].peer:  "listed twice",
		"nowhere":       "not a host:port",
		f.edges[0].peer: "neither a voter nor a follower",
		small.peer:      "too_small",
		barred.peer:     "a follower's certificate",
	} {
		f.refuses(reason, "%s", with(third))
	}
	f.refuses("401", "%s --user nobody", with(voters[2].peer))
	small.kill()
	small.start(small.following(voters[0].peer)+" --spare-after 1m", "follower1")
	small.exitsWith("cannot vote")
	if epoch := voters[0].info("epoch"); epoch != "0" {
		t.Fatalf("the epoch is %s", epoch)
	}

	for _, suffix := range []string{".crt", ".key"} {
		f.must(os.Rename(f.path("certs/replica1"+suffix), f.path("certs/x"+suffix)))
	}
	f.await("the new certificate lets it vote", func() bool { return f.command(with(barred.peer)).Run() == nil })
	f.must(barred.client.Incr(t.Context(), "n").Err())
}

func TestAMoveThatWouldCutAnEdgeOffNeedsForce(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	f := newFleet(t, 1, 1, "")
	old, next, edge := f.machines[0], f.machines[1], f.hosts("stranger")[0]
	users, err := os.ReadFile(f.path("users.yaml"))
	f.must(err)
	f.must(os.WriteFile(f.path("more.yaml"), append(users, "  - {name: edge, role: admin, secret_file: ops.secret}\n"...), 0o600))
	old.kill()
	f.flags[old] += " --users more.yaml"
	f.start(old)
	f.startEdge(edge, old.listen, "--user edge")
	awaitReady(old, next, edge)

	move := fmt.Sprintf("members set %s --http %s"+asOps, next.peer, old.http)
	f.await("the move is refused for the edge's sake", func() bool {
		out, err := f.command(move).CombinedOutput()
		if err == nil {
			t.Fatalf("the move was made: %s", out)
		}
		return strings.Contains(string(out), `of user "edge"`) && strings.Contains(string(out), "does not reach "+next.listen)
	})
	f.run("%s --force", move)
}

func TestAnOperatorSeesWhoVotesAfterAMove(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 1, "")
	old, next := f.machines[0], f.machines[1]
	f.set(old, f.machines[1:])
	f.await("a load balancer drops the old voter", func() bool { return strings.HasPrefix(old.get("/readyz"), "not ready: following") })
	f.await("it is ready as a follower", func() bool { return old.get("/readyz?follower=ok") == "ready\n" })
	f.await("a load balancer takes the new voter", func() bool { return next.get("/readyz") == "ready\n" })
	if table := f.run("status --wait 60s --http %s"+asOps, next.http); !strings.Contains(table, "\n0   "+next.peer) {
		t.Errorf("status does not say which machine replica 0 is:\n%s", table)
	}
}

func TestAClusterThatHasMovedIsBackedUpAndItsRetiredVotersArePromoted(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 3, "")
	old, next, fresh := f.machines[:3], f.machines[3:], f.hosts("x")
	f.set(old[0], next)
	f.must(next[0].client.Set(t.Context(), "n", 70, 0).Err())
	f.run("backup moved.backup --http %s,%s"+asOps, old[0].http, old[1].http)
	old[0].awaitAllOf(next[0])
	f.await("it has a record", func() bool {
		_, err := os.Stat(f.path(old[0].name + "/standby"))
		return err == nil
	})
	f.cutPower(f.machines...)

	f.run("restore moved.backup --whole-store %s", fresh[0].as(fresh))
	f.run("backup last.backup --salvage %s", old[0].name)
	f.refuses("only a follower can be promoted", "promote last.backup --whole-store %s", next[0].as(next))
	f.run("promote last.backup --whole-store %s", old[0].as(old[:1]))
	for _, cluster := range [][]*host{fresh, old[:1]} {
		startVoters(cluster)
		awaitReady(cluster...)
		if got := cluster[0].client.Get(t.Context(), "n"); got.Val() != "70" || cluster[0].info("epoch") != "0" {
			t.Errorf("%s answers %v", cluster[0].name, got)
		}
	}
	f.start(next[0])
	next[0].exitsWith("have been promoted")
}

func TestAMoveToAStandbyWithOtherSecretsIsRefused(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	f := newFleet(t, 1, 1, "")
	old, next := f.machines[0], f.machines[1]
	users, err := os.ReadFile(f.path("users.yaml"))
	f.must(err)
	f.must(os.WriteFile(f.path("stale.secret"), []byte("before-"+secret), 0o600))
	f.must(os.WriteFile(f.path("stale.yaml"), []byte(strings.ReplaceAll(string(users), "ops.secret", "stale.secret")), 0o600))
	next.kill()
	f.flags[next] += " --users stale.yaml"
	f.start(next)
	f.await("the move is refused for the edge's sake", func() bool {
		out, _ := f.command(fmt.Sprintf("members set %s --http %s"+asOps, next.peer, old.http)).CombinedOutput()
		if old.info("epoch") == "1" {
			t.Fatalf("the move was made: %s", out)
		}
		return strings.Contains(string(out), "does not reach "+next.listen) && strings.Contains(string(out), "401")
	})
}

func TestAFounderFollowsOnlyOnceItHasBeenReplaced(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	f := newFleet(t, 3, 1, "")
	away, next := f.machines[2], []*host{f.machines[0], f.machines[1], f.machines[3]}
	away.kill()
	away.start(away.following(next[0].peer+","+next[1].peer), "replica0")
	away.exitsWith("the voters have not changed")
	f.set(next[0], next)
	away.start(away.following(next[0].peer+","+next[1].peer), "replica0")
	f.await("it follows", func() bool { return away.info("role") == "follower" && away.info("ready") == "1" })
}
