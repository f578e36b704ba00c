package load

import (
	"context"
	crypto "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

const tallyCount = 20_000

// A tally must lie between the additions that were acknowledged, and those that were sent and not refused.
// Those with even numbers are raised only through edges, so an excess there is an edge's second charge.
type tallies struct {
	least, most [tallyCount]atomic.Int64
}

// A reading is what all tallies' least or most were at about one moment.
type reading [tallyCount]int64

func read(bounds *[tallyCount]atomic.Int64) *reading {
	var r reading
	for i := range bounds {
		r[i] = bounds[i].Load()
	}
	return &r
}

func tallyKey(i int) string { return fmt.Sprint("tally:", i) }

// createTallies uses SET NX, which is harmless however late it runs.
func (ld *Load) createTallies() error {
	var failed atomic.Bool
	InParallel(4, tallyCount/500, func(job int) {
		var commands [][]string
		for i := range 500 {
			commands = append(commands, []string{"SET", tallyKey(500*job + i), "0", "NX"})
		}
		if failed.Load() || !cluster.Eventually(3*ld.cluster.Patience, func() bool {
			conn := ld.cluster.RESP(Pick(cluster.Replicas...)).Dial()
			defer conn.Close()
			_, clean := conn.Pipeline(commands...)
			return clean
		}) {
			failed.Store(true)
		}
	})
	if failed.Load() {
		return fmt.Errorf("the new cluster does not answer: see the logs in %s", ld.cluster.Dir)
	}
	return nil
}

// judgeTally judges a value that must be at least so much. One that is too low breaks these promises.
func (ld *Load) judgeTally(i int, reply string, least int64, ifLow ...int) {
	ld.ledger.Of(ifLow...).Expect(isAtLeast(reply, least), "%s is %s, but %d additions were acknowledged", tallyKey(i), reply, least)
	ifHigh := []int{18, 27, 28}
	if i%2 == 0 {
		ifHigh = append(ifHigh, 29)
	}
	most := ld.tallies.most[i].Load()
	ld.ledger.Of(ifHigh...).Expect(!isAtLeast(reply, most+1), "%s is %s, but at most %d additions can have run", tallyKey(i), reply, most)
}

// raiseTallies sends one pipeline of additions and reads.
func (ld *Load) raiseTallies(conn *talk.Conn) {
	if !ld.lull.Load() {
		ld.pipelineTallies(conn, 50)
	}
}

// pipelineTallies counts the commands that were not answered, by their errors.
func (ld *Load) pipelineTallies(conn *talk.Conn, depth int) (failures map[string]int) {
	type step struct {
		tally        int
		adds, before int64
	}
	steps, commands := make([]step, depth), make([][]string, depth)
	for j := range steps {
		i := rand.N(Pick(4, 200, tallyCount, tallyCount))
		if slices.Contains(cluster.Replicas, conn.Process) {
			i |= 1
		}
		steps[j], commands[j] = step{i, 0, ld.tallies.least[i].Load()}, []string{"GET", tallyKey(i)}
		if rand.N(10) > 0 {
			steps[j].adds, commands[j] = 1, []string{Pick("TH.ADD", "TH.ADD", "TH.ADD", "INCRBY"), tallyKey(i), "1"}
			ld.tallies.most[i].Add(1)
		}
	}
	conn.Send(commands...)
	failures = map[string]int{}
	answered, sawOOM := 0, false
	for j, s := range steps {
		if j%100 == 99 {
			conn.Wait() // a deep pipeline may take as long as it moves
		}
		reply := conn.Read()
		sawOOM = sawOOM || reply == "-OOM"
		switch history.OutcomeOf(reply) {
		case history.Answered:
			if reply != "OK" {
				ld.judgeTally(s.tally, reply, s.before+s.adds, 7, 18)
			}
			ld.tallies.least[s.tally].Add(s.adds)
			answered++
		case history.Refused:
			ld.tallies.most[s.tally].Add(-s.adds)
			failures[conn.Text]++
		case history.Unknown:
			failures[conn.Text]++
		}
	}
	ld.ledger.Of(50).Expect(!sawOOM, "a counter that exists got OOM at process %d", conn.Process)
	ld.ledger.Count("commands on tallies answered", answered)
	ld.ledger.Count("commands on tallies not answered", depth-answered)
	return failures
}

// Storm has 400 gateways with a deadline of 20 ms send more as soon as they are refused.
func (ld *Load) Storm(length time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), length)
	defer cancel()
	InParallel(400, 400, func(int) {
		id := Pick(cluster.Edges...)
		if rand.N(10) == 0 {
			id = Pick(cluster.Replicas...)
		}
		ld.repeat(ctx, id, 0, func(conn *talk.Conn) {
			if conn.Do("TH.DEADLINE", "20") == "OK" {
				ld.pipelineTallies(conn, 40)
			}
		})
	})
}

// DeepPipeline sends so many commands at once, behind any others that set the connection up, and counts the errors.
func (ld *Load) DeepPipeline(id, depth int, setup ...[]string) (failures map[string]int) {
	conn := ld.cluster.RESP(id).Dial()
	defer conn.Close()
	conn.Pipeline(setup...)
	return ld.pipelineTallies(conn, depth)
}

// readLongReplies pipelines many reads of a long string among writes of it. Each must see the write before it.
func (ld *Load) readLongReplies(conn *talk.Conn) {
	if ld.hush.Load() {
		return
	}
	key, began := ld.Key("long"), ledger.Now()
	commands := slices.Repeat([][]string{{"GET", key}}, 64)
	for i := 0; i < len(commands); i += 16 {
		commands[i] = []string{"SET", key, strings.Repeat(fmt.Sprint(i, "x"), 12_000), "PX", "60000"}
	}
	replies, _ := conn.Pipeline(append(commands, []string{"DEL", key})...)
	if ledger.Now()-began > 30*time.Second {
		return // the string may have expired
	}
	want := "nil"
	for i, command := range commands {
		switch reply := replies[i]; {
		case history.OutcomeOf(reply) == history.Unknown:
			return
		case reply == "OK":
			want = history.Word(command[2])
		case talk.Answered(reply):
			ld.ledger.Of(16, 60).Expect(reply == want, "a long reply at process %d is %s, and not %s", conn.Process, reply, want)
		}
	}
}

// fill makes keys that soon end. In the last part of each minute they last to its end, and so fill the store.
func (ld *Load) fill(conn *talk.Conn) {
	if ld.lull.Load() {
		return
	}
	life := time.Second
	if left := time.Minute - ledger.Now()%time.Minute; left < ld.Full {
		life = left + time.Millisecond
	}
	commands := make([][]string, 20)
	for i := range commands {
		noise := make([]byte, 20+rand.N(1600))
		crypto.Read(noise)
		commands[i] = []string{"SET", ld.Key("filler"), string(noise), "PX", fmt.Sprint(life.Milliseconds())}
	}
	if replies, _ := conn.Pipeline(commands...); slices.Contains(replies, "-OOM") {
		ld.ledger.Count("pipelines that met a full store", 1)
	}
}
