package script

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// Only the first commit finds no room, so the second run spares the settle's tombstone, and could then commit.
func TestAScriptThatHadNoRoomDoesNotReserveUnderANameThatItHasSettled(t *testing.T) {
	for reserved, want := range map[string]string{"p": "OOM", "another": "[1 4]"} {
		b, commits := newBench(1<<20), 0
		b.refuses = func(c command.Command) bool {
			if c.Kind() != command.KindCommit {
				return false
			}
			commits++
			return commits == 1
		}
		b.send("a", "redis.call('SET', KEYS[1], 9) redis.call('TH.SETTLE', KEYS[1], 'p', 0) return redis.call('TH.RESERVE', KEYS[1], '"+reserved+"', 5, 1000)", "k")
		for range 10 {
			b.step()
		}
		if got := b.replies["a"]; len(got) != 1 || !strings.HasPrefix(got[0], want) {
			t.Errorf("a reserve under %q gets %v", reserved, got)
		}
	}
}

// Its commit has that settle, and so makes the tombstone whatever the run has spared.
func TestAScriptThatHadNoRoomSeesTheTombstoneOfASettleUnderAnID(t *testing.T) {
	m, w := quota.NewMachine(quota.Config{Chunks: 1}), newWorker()
	new(Local).Run(m, onValues("set k 9"), epoch)
	settle := command.Op{Kind: command.KindSettle, Key: []byte("k"), Hold: []byte("h")}.Append(command.AppendOnce(nil, []byte("id"), 1000))
	reserve := command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte("h"), N: 5, TTLMs: 1000}.Append(nil)
	j := job{tasks: []*task{newTask(Request{Command: transaction(settle, reserve)})}}
	j.tasks[0].lackOfRoom = command.AppendError(nil, command.CodeOOM, "no room")
	j.load(w.draft, m, epoch)
	j.run(w)
	if reply := j.tasks[0].reply.String(); !strings.Contains(reply, "settled already") {
		t.Errorf("it gets %s", reply)
	}
}
