package episodes

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/load"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// These episodes need callers of their own.
var callers = []Episode{
	{"ids-stranded-in-a-replica", idsStrandedInAReplica}, {"ids-stranded-on-the-way", idsStrandedOnTheWay},
	{"storm", storm}, {"loaders", loaders}, {"undeclared-loaders", undeclaredLoaders}, {"unread-replies", unreadReplies}, {"time-walk", timeWalk},
	{"no-coordinator", noCoordinator}, {"fill-a-new-store", fillANewStore}, {"flush-a-database", flushADatabase},
	{"purge-holds", purgeHolds}, {"deadlines-in-an-outage", deadlinesInAnOutage}, {"stop-with-work-in-hand", stopWithWorkInHand},
}

func idsStrandedInAReplica(s *Stage) {
	s.strandIDs(s.r[0], s.r[2], func() { s.Cut(s.r[:1], s.r[1:]) })
}

func idsStrandedOnTheWay(s *Stage) {
	s.strandIDs(edges[0], edges[1], func() { s.CutOneWay(edges[:1], replicas) })
}

// strandIDs sends debits with short-lived ids to a process that is stuck, and repeats them at another while
// the ids live. It frees the first tries when the ids have ended.
func (s *Stage) strandIDs(stuck, other int, strand func()) {
	const life = 3 * time.Second
	keys, repeated := make([]string, 12), make([]bool, 12)
	for i := range keys {
		keys[i] = s.load.Key("stranded")
		if s.load.Insist([]int{other}, "SET", keys[i], "100", "NX", "EX", "3600") != "OK" {
			return
		}
	}
	debit := func(i, at int) string {
		command := []string{"TH.ONCE", keys[i], fmt.Sprint(life.Milliseconds()), "TH.DEBIT", keys[i], "30"}
		if i%2 == 1 {
			return s.HTTP(at).Post(command...)
		}
		return s.RESP(at).Ask(command...)
	}
	strand()
	since := ledger.Now()
	var firstTries sync.WaitGroup
	load.InParallel(len(keys), len(keys), func(i int) {
		firstTries.Go(func() { debit(i, stuck) })
		time.Sleep(300 * time.Millisecond)
		repeated[i] = debit(i, other) == "[ 1 70 ]" && ledger.Now()-since < life
	})
	time.Sleep(life + s.between(500*time.Millisecond, 20*time.Second))
	s.Mend(func() bool { return false })
	s.allServe()
	firstTries.Wait()
	time.Sleep(2 * time.Second)
	for i, key := range keys {
		if left := s.load.Insist(everybody, "GET", key); repeated[i] && talk.Answered(left) {
			s.ledger.Of(30+i%2).Expect(left == "70", "one debit of 30, whose first try went to process %d, leaves %s of 100", stuck, left)
		}
	}
}

func storm(s *Stage) {
	s.Kill(s.r[:s.few-1]...)
	s.load.Storm(3 * time.Second)
	time.Sleep(2 * time.Second)
	s.unnoticed(57, func() { s.mustServe(57, time.Second, edges...) })
}

// loaders declare their patience, and send far more than the cluster takes in a second, each in one pipeline. No rate is promised, so
// they are measured against the probes, which wait for each reply and slow down with the machine.
func loaders(s *Stage) {
	s.loadAt([]int{s.r[0], s.r[1], edges[0], edges[1]}, []string{"TH.DEADLINE", "0"})
}

// undeclaredLoaders are as redis-cli --pipe. Each must be its user's only deep pipeline at its process, so the others rest.
func undeclaredLoaders(s *Stage) {
	defer s.load.Hush()()
	time.Sleep(3 * time.Second)
	s.loadAt([]int{s.r[0], s.r[1], edges[0], edges[1]})
}

func (s *Stage) loadAt(at []int, setup ...[]string) {
	load.InParallel(len(at), len(at), func(i int) {
		const depth, leastPerProbe = 100_000, 10
		since := ledger.Now()
		failures := s.load.DeepPipeline(at[i], depth, setup...)
		s.ledger.Of(59).Expect(len(failures) == 0, "process %d failed commands of a pipeline of %d: %v", at[i], depth, failures)
		probes := s.load.Probes.AnswersSince(at[i], since)
		s.ledger.Of(59).Expect(probes*leastPerProbe <= depth, "process %d answered %d probes in turn during one pipeline of %d", at[i], probes, depth)
	})
}

// unreadReplies asks for gigabytes and reads nothing. The measuring of memory judges it.
func unreadReplies(s *Stage) {
	for range 60 {
		conn := s.RESP(s.r[0]).Dial()
		defer conn.Close()
		conn.Send(slices.Repeat([][]string{{"EVAL", "return string.rep('x', 45000)", "0"}}, 1000)...)
	}
	s.mustServe(35, 5*time.Second, slices.Concat(s.r[1:], edges)...)
	s.ledger.Of(62, 84).Expect(s.Running(s.r[0]), "clients that do not read have ended replica %d", s.r[0])
}

// timeWalk drops a key's hold again and again in one transaction. Should each drop move the key's time on,
// that passes an expiry which the key has just been given. Only the last microsecond of a millisecond will do.
func timeWalk(s *Stage) {
	const script = `local now = redis.call('TIME')
if now[2] % 1000 < 999 then return 0 end
local key, ms = KEYS[1], now[1] * 1000 + (now[2] - 999) / 1000
for round = 1, 330 do
  redis.call('DEL', key)
  redis.call('TH.RESERVE', key, 'h', 0, 1000)
  redis.call('SET', key, 'text', 'PXAT', ms)
  if redis.call('EXISTS', key) == 0 then return round end
end
return 0`
	s.load.Lull(s.coin())
	end := ledger.Now() + 10*time.Second
	load.InParallel(16, 16, func(i int) {
		key, conn := fmt.Sprint("walker:", i), s.RESP(edges[i%2]).Dial()
		defer conn.Close()
		for ledger.Now() < end && !conn.Broken() {
			conn.Pipeline([]string{"MULTI"}, []string{"DEL", key}, []string{"TH.SETTLE", key, "h", "0"},
				[]string{"EVAL", script, "1", key}, []string{"GET", key}, []string{"EXEC"})
		}
	})
	for _, id := range everybody {
		s.ledger.Of(84).Expect(s.Running(id), "transactions have ended process %d", id)
	}
}

// noCoordinator freezes the coordinator where nobody will replace it for seconds. Additions must go on.
func noCoordinator(s *Stage) {
	s.killAll()
	defer s.killAll() // to be rid of the flag
	for _, id := range replicas {
		s.StartWith(id, "--election-timeout=3s")
	}
	key := s.load.Key("commuting")
	if !s.allServe() || s.load.Insist(replicas, "SET", key, "0", "NX", "EX", "3600") != "OK" {
		return
	}
	s.load.Lull(true)
	for range 5 {
		s.ledger.Of(41).Expect(s.addsWithoutCoordinator(key), "an addition waited for a frozen coordinator")
	}
}

func (s *Stage) addsWithoutCoordinator(key string) bool {
	time.Sleep(time.Second)
	if !cluster.Eventually(s.Patience, s.putCoordinatorFirst) {
		return false
	}
	s.Freeze(s.r[0])
	defer s.Thaw(s.r[0])
	others := s.r[1:]
	replies := make([]string, len(others))
	load.InParallel(len(others), len(others), func(i int) { replies[i] = s.RESP(others[i]).Within(time.Second).Ask("TH.ADD", key, "1") })
	replaced := slices.ContainsFunc(others, func(id int) bool { return s.Info(id)["coordinator"] == "1" })
	return !replaced && !slices.ContainsFunc(replies, talk.IsError)
}

var roomLine = regexp.MustCompile(`room_for_keys_of_32_bytes=(\d+)`)

// fillANewStore founds a lone replica beside the cluster, and gives it keys until it is full.
func fillANewStore(s *Stage) {
	id, alone := cluster.Spares[1], cluster.Spares[1:2]
	defer s.Wipe(id)
	s.load.Lull(true)
	s.Format(id, alone, "init")
	s.StartSpare(id, alone, "--max-disk", fmt.Sprint(16<<s.dice.IntN(3), "MiB"), "--max-memory", "256MiB")
	s.load.Insist(alone, "GET", "anything")
	lines := roomLine.FindAllSubmatch(s.Log(id), -1)
	if !s.ledger.Of(52).Expect(len(lines) > 0, "a replica does not log how many keys it holds") {
		return
	}
	room := history.Int(string(lines[len(lines)-1][1]))
	if s.Secure {
		room -= cluster.Shares * cluster.Share / 32 // at most so many would fit in what is kept for the tenants
	}
	conn := s.RESP(id).Dial()
	defer conn.Close()
	const each = 500
	for made := 0; made < room; made += each {
		var commands [][]string
		for i := made; i < min(room, made+each); i++ {
			commands = append(commands, []string{"SET", fmt.Sprintf("%032d", i), "1"})
		}
		if !cluster.Eventually(s.Patience, func() bool { _, clean := conn.Pipeline(commands...); return clean }) {
			s.ledger.Of(52).Expect(false, "a replica with room for %d keys took about %d", room, made)
			return
		}
	}
	s.ledger.Of(52).Held()
}

// flushADatabase uses one that the load leaves alone, while a minority fails.
func flushADatabase(s *Stage) {
	in := func(at []int, text string) (last string) {
		cluster.Eventually(2*s.Patience+s.load.Full, func() bool {
			conn := s.RESP(load.Pick(at...)).Dial()
			defer conn.Close()
			replies, clean := conn.Pipeline(talk.Commands("SELECT 3|"+text, "")...)
			last = replies[len(replies)-1]
			return clean
		})
		return last
	}
	var keys []string
	for range 200 {
		keys = append(keys, s.load.Key("flushed"))
	}
	s.Cut(s.minority(), s.majority())
	written := in(s.majority(), "MSET "+strings.Join(keys, " 1 ")+" 1")
	s.mend()
	if flushed := in(s.minority(), "FLUSHDB"); written == "OK" && flushed == "OK" { // by a replica that may not have the keys yet
		left := in(everybody, "EXISTS "+strings.Join(keys, " "))
		s.ledger.Of(25).Expect(left == "0", "FLUSHDB left %s of %d keys", left, len(keys))
	}
}

func purgeHolds(s *Stage) {
	key := s.load.Key("purged")
	if s.load.Insist(everybody, "SET", key, "100", "NX", "EX", "3600") != "OK" {
		return
	}
	for i := range 20 {
		s.load.Insist(everybody, "TH.ONCE", fmt.Sprint(key, "-", i), "60000", "TH.RESERVE", key, fmt.Sprint("h", i), "1", "60000")
	}
	s.Kill(s.minority()...)
	s.mustServe(35, time.Second, s.majority()...) // so that whichever is asked has the holds
	for cursor := "0"; ; {
		page := strings.Fields(s.load.Insist(edges, "TH.PURGE", "HOLDS", key, cursor))
		if !s.ledger.Of(25).Expect(len(page) == 4, "TH.PURGE says %v", page) {
			return
		}
		if cursor = page[1]; cursor == "0" {
			break
		}
	}
	left := s.load.Insist(edges, "GET", key)
	s.ledger.Of(19, 25).Expect(left == "100", "after a purge of its holds, a budget of 100 has %s", left)
}

// deadlinesInAnOutage names deadlines to processes that can do nothing. Whatever they refuse, they must
// refuse in time and never run. What they have sent on may take longer, and must then end as UNKNOWN.
func deadlinesInAnOutage(s *Stage) {
	const deadline = 300 * time.Millisecond
	key, left := s.load.Key("hurried"), slices.Concat(s.r[3:], edges)
	if s.load.Insist(everybody, "SET", key, "0", "NX", "EX", "3600") != "OK" {
		return
	}
	s.Kill(s.r[:3]...)
	time.Sleep(2 * time.Second)
	var mayRun atomic.Int64
	load.InParallel(len(left), 5*len(left), func(i int) {
		conn := s.RESP(left[i%len(left)]).Dial()
		defer conn.Close()
		conn.Do("TH.DEADLINE", fmt.Sprint(deadline.Milliseconds()))
		sent := ledger.Now()
		reply := conn.Do("INCR", key)
		if took := ledger.Now() - sent; history.OutcomeOf(reply) != history.Refused {
			mayRun.Add(1)
		} else if s.load.Timed {
			s.ledger.Of(58).Expect(took < deadline+s.load.Tolerance, "process %d took %v to say %s", conn.Process, took, conn.Text)
		}
	})
	s.Heal()
	ran := s.load.Insist(everybody, "GET", key)
	s.ledger.Of(27, 58).Expect(history.IsInt(ran) && history.Int(ran) <= int(mayRun.Load()), "%s commands ran, and all but %d were refused", ran, mayRun.Load())
}

// stopWithWorkInHand stops a process under a stream of additions. What it did not answer, it must not have read.
func stopWithWorkInHand(s *Stage) {
	id, key := s.some(1)[0], s.load.Key("drained")
	if s.load.Insist(everybody, "SET", key, "0", "NX", "EX", "3600") != "OK" {
		return
	}
	var acknowledged, inDoubt atomic.Int64
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for conn := s.RESP(id).Dial(); !conn.Broken(); {
				switch reply := conn.Do("TH.ADD", key, "1"); reply {
				case "OK":
					acknowledged.Add(1)
				case "-UNKNOWN":
					inDoubt.Add(1)
				}
			}
		})
	}
	time.Sleep(200*time.Millisecond + s.aWhile()/4)
	s.ledger.Of(43).Expect(s.Stop(id), "process %d did not stop cleanly", id)
	callers.Wait()
	s.Heal()
	ran := history.Int(s.load.Insist(everybody, "GET", key))
	s.ledger.Of(43).Expect(ran <= int(acknowledged.Load()+inDoubt.Load()), "process %d ran %d additions, and answered %d", id, ran, acknowledged.Load()+inDoubt.Load())
}
