package groups

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func all(processes []*local.Process, act func(*local.Process)) {
	for _, p := range processes {
		act(p)
	}
}

// One cluster would keep a command for 1 s, or 5 s once it was sent. So any of these rounds would pass the limit.
func TestAGroupThatIsDownFailsOnlyItsOwnKeysAndQuickly(t *testing.T) {
	for name, fault := range map[string]func(*local.Process){"killed": (*local.Process).Kill, "frozen": (*local.Process).Freeze} {
		t.Run(name, func(t *testing.T) {
			c := localtest.Start(t, threeGroups(1))
			edge, clients := connect(t, c.Edges[0]), []*client.Client{dial(t, c.Edges[0].Addr), dial(t, c.List(local.RESP))}
			edge.expect("SET {b}kept 70", "OK")
			fault(c.Replicas[0])
			time.Sleep(50 * time.Millisecond) // for the signal to land
			for round := 1; round <= 20; round++ {
				shareAConnection(t, edge, round)
			}
			for _, goClient := range clients {
				for round := range 20 {
					_, down := goClient.Incr(t.Context(), "{b}go", 1)
					began := time.Now()
					_, again := goClient.Incr(t.Context(), "{b}never", 1)
					if _, up := goClient.Incr(t.Context(), "{a}go", 1); down == nil || !errors.Is(again, client.ErrUnavailable) || up != nil || time.Since(began) > 900*time.Millisecond {
						t.Fatalf("round %d: the Go client got %v, %v and %v in %v", round, down, again, up, time.Since(began))
					}
				}
			}
			edge.expect("DBSIZE", "TRYAGAIN:", "TH.FORGET id", "TRYAGAIN:", "EVAL return(7) 0", "7")
			tool(t, false, "group 0 is unavailable", "status", "--http", c.Edges[0].HTTP)

			must(t, c.Edges[0].Stop())
			must(t, c.Edges[0].Start())
			must(t, c.Edges[0].WaitReady(localtest.Context(t)))
			edge = connect(t, c.Edges[0])
			shareAConnection(t, edge, 21)

			c.Replicas[0].Thaw()
			must(t, c.Start(localtest.Context(t)))
			edge.await("GET {b}kept", "70")
			edge.expect("EXISTS {b}never", "0")
		})
	}
}

func shareAConnection(t *testing.T, edge gateway, round int) {
	t.Helper()
	key, began, pipe := "{b}never", time.Now(), edge.Pipeline()
	if round == 1 {
		key = "{b}maybe"
	}
	replies := []*redis.Cmd{pipe.Do(t.Context(), "INCR", key), pipe.Do(t.Context(), "INCR", "{c}"), pipe.Do(t.Context(), "INCR", "{a}")}
	pipe.Exec(t.Context())
	refused := strings.HasPrefix(text(replies[0]), "TRYAGAIN") || round == 1 && strings.HasPrefix(text(replies[0]), "UNKNOWN")
	if took := time.Since(began); !refused || text(replies[1]) != fmt.Sprint(round) || text(replies[2]) != fmt.Sprint(round) || took > 900*time.Millisecond {
		t.Fatalf("round %d got %v in %v", round, replies, took)
	}
}

func TestANewEdgeOrGoClientWaitsForAGroupThatIsAMomentLate(t *testing.T) {
	c := localtest.Start(t, threeGroups(1))
	delay := func() {
		c.Replicas[2].Freeze()
		time.AfterFunc(2*timeouts.GroupDown, c.Replicas[2].Thaw)
	}
	must(t, c.Edges[0].Stop())
	delay()
	must(t, errors.Join(c.Edges[0].Start(), c.Edges[0].WaitReady(localtest.Context(t))))
	connect(t, c.Edges[0]).expect("INCR {a}", "1", "DBSIZE", "1")
	delay()
	_, err := dial(t, c.List(local.RESP)).Incr(t.Context(), "{a}", 1)
	must(t, err)
}

func TestALoaderIsOnlySlowedByAGroupThatStalls(t *testing.T) {
	c := localtest.Start(t, threeGroups(1))
	edge := connect(t, c.Edges[0])
	edge.expect("TH.DEADLINE 0", "OK")
	c.Replicas[1].Freeze()
	time.AfterFunc(2*timeouts.GroupDown, c.Replicas[1].Thaw)
	pipe := edge.Pipeline()
	for i := range 10_000 {
		pipe.Incr(t.Context(), fmt.Sprint(i%2000))
	}
	_, err := pipe.Exec(t.Context())
	must(t, err)
	edge.expect("DBSIZE", "2000", "GET 1999", "5")
}

func TestCountersStayExactWhileReplicasGroupsAndEdgesFail(t *testing.T) {
	longtest.Mark(t)
	config := threeGroups(3)
	config.Edges, config.Binary = 2, localtest.PlainBinary(t)
	c := localtest.Start(t, config)
	report := load{rate: 1500, seconds: 30}.run(t, c, func() { bringFaults(t, c) })
	if report.Overall.Failed == 0 || report.Overall.Failed > report.Overall.Requests/2 {
		t.Error("the run proves nothing")
	}
}

func bringFaults(t *testing.T, c *local.Cluster) {
	kill, freeze := (*local.Process).Kill, (*local.Process).Freeze
	for _, fault := range []func(){
		func() { all([]*local.Process{c.Group(0)[0], c.Group(1)[1], c.Group(2)[2]}, kill) },
		func() { all(c.Group(0), freeze) },
		func() { all(c.Group(1), kill) },
		func() { all(c.Group(2)[:2], freeze); c.Edges[0].Kill() },
		func() { c.Group(0)[1].Wipe(); c.Edges[1].Freeze() },
		func() { all(c.Replicas, kill) },
	} {
		fault()
		time.Sleep(1200 * time.Millisecond)
		all(c.Processes(), (*local.Process).Thaw)
		if err := c.Start(localtest.Context(t)); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second)
	}
}

// countWithIDs repeats each increment until it has an outcome, which must then be the very next number.
func countWithIDs(t *testing.T, c *client.Client, key string, over *atomic.Bool) {
	next := int64(1)
	for ; !over.Load(); time.Sleep(5 * time.Millisecond) {
		switch got, err := c.Once(fmt.Sprint(next, key), time.Minute).Incr(t.Context(), key, 1); {
		case err == nil && got == next:
			next++
		case !errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrUnavailable):
			t.Errorf("%s: got %d, %v, want %d", key, got, err, next)
			return
		}
	}
	if next < 20 {
		t.Errorf("%s got only to %d", key, next)
	}
}

// countPlainly allows each increment without an outcome to run once, and none that was refused.
func countPlainly(t *testing.T, c *client.Client, key string, over *atomic.Bool) {
	var last, open int64
	for ; !over.Load(); time.Sleep(5 * time.Millisecond) {
		switch got, err := c.Incr(t.Context(), key, 1); {
		case err == nil && got > last && got <= last+1+open:
			last, open = got, open-(got-last-1)
		case errors.Is(err, client.ErrUnknown):
			open++
		case !errors.Is(err, client.ErrUnavailable):
			t.Errorf("%s: got %d, %v after %d, with %d in doubt", key, got, err, last, open)
			return
		}
	}
	if last < 20 {
		t.Errorf("%s got only to %d", key, last)
	}
}
