package episodes

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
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
	{"storm", storm}, {"loaders", loaders}, {"unread-replies", unreadReplies}, {"time-walk", timeWalk},
	{"no-coordinator", noCoordinator}, {"fill-a-new-store", fillANewStore}, {"flush-a-database", flushADatabase},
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

// loaders send far more than the cluster takes in a second, each in one pipeline.
func loaders(s *Stage) {
	at := []int{s.r[0], s.r[1], edges[0], edges[1]}
	load.InParallel(len(at), len(at), func(i int) {
		const depth = 100_000
		failures := s.load.DeepPipeline(at[i], depth)
		s.ledger.Of(59).Expect(failures == 0, "process %d failed %d commands of a pipeline of %d", at[i], failures, depth)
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
// It takes several tries, since the cluster now and then orders a barrier, with which no command commutes.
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
		if s.addsWithoutCoordinator(key) {
			s.ledger.Of(41).Held()
			return
		}
		s.ledger.Count("freezes of the coordinator that held up additions", 1)
	}
	s.ledger.Of(41).Expect(false, "in five tries, additions always waited for a frozen coordinator")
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
		room -= 2 * cluster.Share / 32 // at most so many would fit in what is kept for the tenants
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
