package standby

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/proxy"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
)

// count raises a counter through some voters until it is stopped. It then says how many raises were acknowledged, and how many sent.
func count(voters ...*host) (stop func() (acknowledged, sent int64)) {
	var acknowledged, sent atomic.Int64
	var stopped atomic.Bool
	var clients sync.WaitGroup
	for _, h := range voters {
		clients.Go(func() {
			for !stopped.Load() && h.Context().Err() == nil {
				if sent.Add(1); h.client.Incr(h.Context(), "n").Err() == nil {
					acknowledged.Add(1)
				} else {
					time.Sleep(50 * time.Millisecond)
				}
			}
		})
	}
	return func() (int64, int64) {
		stopped.Store(true)
		clients.Wait()
		return acknowledged.Load(), sent.Load()
	}
}

// fill writes some megabytes of history, over a thousand keys.
func (h *host) fill(megabytes int) {
	key := strings.Repeat("k", 200)
	for range 5 * megabytes {
		pipeline := h.client.Pipeline()
		for i := range 1000 {
			pipeline.Incr(h.Context(), fmt.Sprint(key, i))
		}
		pipeline.Exec(h.Context())
	}
}

// awaitAllOf waits until the follower has what a voter has settled now.
func (h *host) awaitAllOf(voter *host) {
	h.Helper()
	h.must(voter.client.Scan(h.Context(), 0, "", 1).Err()) // a listing begins with a barrier
	base := voter.number("base")
	h.await(h.name+" is level and ready", func() bool { return h.number("base") >= base && h.info("ready") == "1" })
}

func (h *host) number(field string) (n float64) {
	fmt.Sscan(h.info(field), &n)
	return n
}

func TestAStandbyTakesOverFromARegionThatIsGone(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	voters, followers := s.found("a", "b", "c"), s.hosts("x", "y", "z")
	stop := count(voters...)
	for i, h := range followers {
		h.start(h.following(peersOf(voters)), fmt.Sprint("follower", i))
	}
	awaitReady(followers...)
	s.run("backup old.backup --http %s --tls-ca certs/ca.crt --user ops --secret-file ops.secret", voters[0].http)

	// Whichever voter is a follower's donor dies in its turn.
	for id, h := range voters {
		h.kill()
		awaitReady(voters[(id+1)%3])
		for _, f := range followers {
			f.awaitAllOf(voters[(id+1)%3])
		}
		h.start(h.as(voters), fmt.Sprint("replica", id))
		awaitReady(h)
	}
	followers[2].kill()
	acknowledged, sent := stop()
	want, err := voters[0].client.Incr(t.Context(), "n").Result()
	if err != nil || want <= acknowledged || want > sent+1 {
		t.Fatalf("the counter is %d (%v), after %d raises of which %d were acknowledged", want-1, err, sent, acknowledged)
	}
	followers[0].awaitAllOf(voters[0])
	for _, h := range voters {
		h.kill()
	}
	best := followers[0]
	s.await("the follower's lag grows", func() bool { return best.info("not_ready_reason") == "no_majority" && best.number("lag_seconds") > 1.5 })

	s.refuses("in use", "promote old.backup --whole-store %s", best.as(followers))
	for _, h := range followers {
		h.kill()
	}
	s.run("backup last.backup --salvage %s", best.name)
	s.refuses("salvage this one instead", "promote old.backup --whole-store %s", best.as(followers))
	s.refuses("only a follower can be promoted", "promote last.backup --whole-store %s", voters[0].as(voters))
	best.start(best.as(followers), "replica0")
	best.exitsWith("belongs to a follower")
	for _, h := range followers {
		if said := s.run("promote last.backup --whole-store %s", h.as(followers)); !strings.Contains(said, "LOST: ") {
			t.Errorf("promote does not say what is lost:\n%s", said)
		}
	}
	best.start(best.as(followers), "follower0")
	best.exitsWith("cannot vote")
	startVoters(followers)
	awaitReady(followers...)
	if got, err := followers[2].client.Get(t.Context(), "n").Int64(); got != want || followers[2].info("role") != "voter" {
		t.Errorf("the new cluster has %d (%v), and the old had %d", got, err, want)
	}

	// The old region comes back, and stays fenced when the new one is out of reach.
	for range 2 {
		startVoters(voters)
		for _, h := range voters {
			h.exitsWith("have been promoted")
		}
		for _, h := range followers {
			h.kill()
		}
	}
}

func TestAClusterThatIsOnlyCutOffIsFencedOnceItIsReached(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	old, standby := s.found("a")[0], s.hosts("x")
	network := proxy.New(proxy.Config{Processes: 2, ReadAhead: 128})
	defer network.Close()
	way, err := network.Listen("127.0.0.1:0", 1, 0, old.peer)
	s.must(err)
	f := standby[0]
	f.start(f.following(way), "follower0")
	awaitReady(f)
	network.Change(func(_, _ int, l *proxy.Link) { l.Cut, l.Resets = true, true })
	f.process.Signal(syscall.SIGTERM)
	s.must(f.process.Wait())
	s.run("backup last.backup --salvage %s", f.name)
	s.run("promote last.backup --whole-store %s", f.as(standby))
	startVoters(standby)
	awaitReady(f)
	knownbug.Expect(t, "A7", "both clusters answer", func() error {
		if old.client.Incr(t.Context(), "n").Err() == nil {
			return errors.New("both clusters answer")
		}
		return nil
	})
	network.Change(func(_, _ int, l *proxy.Link) { l.Cut, l.Resets = false, false })
	old.exitsWith("have been promoted")
}

func TestAGroupsFollowersArePromotedBesideANewMachine(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	old, standby := s.hosts("a"), s.hosts("x", "y", "z")
	s.run("init %s --store eu --slots 0/3", old[0].as(old))
	startVoters(old)
	best, absent, fresh := standby[0], standby[1], standby[2]
	best.start(best.following(old[0].peer), "follower0")
	absent.start(absent.following(old[0].peer), "follower1")
	awaitReady(old[0], best, absent)
	s.await("the follower has a record", func() bool {
		_, err := os.Stat(s.path(absent.name + "/standby"))
		return err == nil
	})
	absent.kill()
	time.Sleep(3 * timeouts.RecordStandbyEvery)
	s.must(old[0].client.Set(t.Context(), "{b}", 70, 0).Err())
	best.awaitAllOf(old[0])
	old[0].kill()
	s.await("the follower's lag grows", func() bool { return best.number("lag_seconds") > 1.5 })
	best.kill()

	s.run("backup last.backup --salvage %s", best.name)
	s.run("promote last.backup --whole-store %s", best.as(standby))
	if said := s.run("promote last.backup --whole-store %s", absent.as(standby)); !strings.Contains(said, "lost touch") {
		t.Errorf("a follower that was away claims to know what is lost:\n%s", said)
	}
	s.refuses("--alone", "restore last.backup --whole-store %s", fresh.as(standby))
	s.run("restore last.backup --alone --whole-store %s", fresh.as(standby))
	startVoters(standby)
	awaitReady(standby...)
	for _, h := range standby {
		own, foreign := h.client.Get(t.Context(), "{b}"), h.client.Get(t.Context(), "{a}")
		if own.Val() != "70" || !strings.HasPrefix(fmt.Sprint(foreign.Err()), "WRONGGROUP") {
			t.Errorf("%s answers %v, and %v", h.name, own, foreign)
		}
	}
}

func TestTheFollowerOfAQuietClusterIsPromoted(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	old, standby := s.found("a")[0], s.hosts("x")
	s.must(old.client.Set(t.Context(), "n", 70, 0).Err())
	f := standby[0]
	f.start(f.following(old.peer), "follower0")
	awaitReady(f) // which takes a checkpoint, after the last command
	saved := f.number("base")
	s.await("only the time has moved on", func() bool { return f.number("base") > saved+3 })
	old.kill()
	f.kill()
	s.run("backup last.backup --salvage %s", f.name)
	s.run("promote last.backup --whole-store %s", f.as(standby))
	startVoters(standby)
	awaitReady(f)
	if got := f.client.Get(t.Context(), "n"); got.Val() != "70" {
		t.Error(got)
	}
}

func TestAFollowerAnswersNothingAndShowsItsLag(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	voter, f := s.found("a")[0], s.hosts("x")[0]
	s.must(voter.client.Set(t.Context(), "n", 5, 0).Err())
	f.start(f.following(voter.peer), "follower0")
	f.awaitAllOf(voter)
	if f.info("role") != "follower" || f.info("keys") != "1" || f.info("checkpoint_digest") == "" {
		t.Errorf("INFO is\n%s", f.client.Info(t.Context()).Val())
	}
	for _, args := range [][]any{{"GET", "n"}, {"INCR", "n"}, {"SCAN", 0}, {"SCAN", 0, "STALE"}, {"DBSIZE"}, {"FLUSHALL"}, {"EVAL", "return redis.call('GET', KEYS[1])", 1, "n"}} {
		if reply, err := f.client.Do(t.Context(), args...).Result(); err == nil || !strings.Contains(err.Error(), "follower") {
			t.Errorf("%v gives %v, %v", args, reply, err)
		}
	}
	s.await("the voter knows that it is ready", func() bool { return strings.Contains(voter.info("follower0"), f.peer+",ready=1") })
	for where, shown := range map[string][2]string{
		"status":                 {s.run("status --http %s --tls-ca certs/ca.crt --user ops --secret-file ops.secret", voter.http), f.peer},
		"the voter's view":       {voter.get("/status"), `"followers":[{"address":"` + f.peer},
		"the follower's view":    {f.get("/status"), `"followers":[{"address":"` + f.peer},
		"the voter's metrics":    {voter.get("/metrics"), "\ntallyhouse_follower_lag_seconds "},
		"the follower's metrics": {f.get("/metrics"), `kind="follower"`},
	} {
		if !strings.Contains(shown[0], shown[1]) {
			t.Errorf("%s lacks %s:\n%s", where, shown[1], shown[0])
		}
	}

	f.kill()
	f.start(f.following(voter.peer)+" --max-disk 128MiB", "follower0")
	s.await("it says that it is too small", func() bool { return f.info("not_ready_reason") == "too_small" })
}

func TestADistantFollowerThatIsFrozenCostsTheVotersNoHistory(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	s := newSite(t)
	voter, f := s.hosts("a")[0], s.hosts("x")[0]
	alone := voter.as([]*host{voter})
	s.run("init %s", alone)
	voter.start(alone+" --max-disk 64MiB", "replica0")
	f.start(f.following(s.faraway(voter)), "follower0")
	awaitReady(voter, f)

	fetched := f.number("state_fetched_bytes")
	f.process.Signal(syscall.SIGSTOP)
	if voter.fill(100); voter.number("commands_applied") < 400_000 || voter.number("disk_bytes") > 64<<20 {
		t.Errorf("the voter has applied %s commands, and uses %s bytes", voter.info("commands_applied"), voter.info("disk_bytes"))
	}
	s.await("the voter gives its seat up", func() bool { return voter.info("followers") == "0" })
	f.process.Signal(syscall.SIGCONT)
	f.awaitAllOf(voter)
	if f.number("state_fetched_bytes") <= fetched || f.info("keys") != "1000" {
		t.Errorf("the follower has %s keys, and has fetched %s bytes of state", f.info("keys"), f.info("state_fetched_bytes"))
	}
}

func TestOneFollowerTooManyWaitsForASeat(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	s := newSite(t)
	voter := s.found("a")[0]
	var followers []*host
	for i := range follow.Seats + 1 {
		awaitReady(followers...)
		f := s.hosts(fmt.Sprint("x", i))[0]
		f.start(f.following(voter.peer), "follower0")
		followers = append(followers, f)
	}
	last := followers[follow.Seats]
	s.await("it is refused", func() bool { return strings.Contains(last.log(), "as many followers as it serves") })
	if last.info("ready") != "0" || voter.number("followers") != follow.Seats {
		t.Errorf("the voter has %s followers", voter.info("followers"))
	}
	followers[0].kill()
	awaitReady(last)
}

func TestWrongFlagsAreRefused(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	for flags, reason := range map[string]string{
		"":                     "--id and --peers are required",
		"--follow 127.0.0.1:1": "needs --peer-listen",
		"--follow 127.0.0.1:1 --peer-listen 127.0.0.1:2 --id 0": "has no --id",
		"--follow 127.0.0.1:1 --peer-listen 127.0.0.1:1":        "not the follower's own",
		"--follow 127.0.0.1:1,voter --peer-listen 127.0.0.1:2":  "not a host:port",
	} {
		own := strings.NewReplacer("127.0.0.1:1", s.address(), "127.0.0.1:2", s.address(), "127.0.0.1:3", s.address())
		s.refuses(reason, "serve --data x %s", own.Replace(flags))
	}
}

func TestAFollowerNamesTheAddressThatItCannotReach(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	f, nobody := s.hosts("x")[0], s.address()
	f.start(f.following(nobody), "follower0")
	s.await("it logs that address", func() bool { return strings.Contains(f.log(), "addr="+nobody) })
}
