package script

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/admittest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

const epoch = command.Time(1_800_000_000 * time.Second)

// bench is a replica with no peers, which does one round of its work at each step.
type bench struct {
	machine *quota.Machine
	queue   *admit.Queue
	runner  *Runner
	jobs    []func()
	reads   int
	// replies are by user.
	replies map[string][]string
	// meddle, if set, is applied before each commit.
	meddle command.Command
	// refuses, if set, says which commits get OOM.
	refuses func(command.Command) bool
}

func newBench(maxBytes int) *bench {
	b := &bench{machine: quota.NewMachine(quota.Config{Chunks: 1}), replies: map[string][]string{}}
	b.queue = admit.New(admit.Config{Deadline: time.Second, Bytes: 1 << 20, Turn: 1, StartingCredit: 1})
	b.runner = NewRunner(b, b.queue, maxBytes, tracelog.Log{})
	return b
}

func (b *bench) Read(work func(*quota.Machine), done func()) { b.reads++; work(b.machine); done() }
func (b *bench) Work(_ int, work, done func())               { b.jobs = append(b.jobs, work, done) }
func (b *bench) Distance() time.Duration                     { return 0 }
func (b *bench) Contests() eval.Contests                     { return eval.Contests{} }
func (b *bench) Stamp() command.Time                         { return epoch }

func (b *bench) send(user, source string, keys ...string) {
	cmd := new(Builder).Eval([]byte(source), bytes.Fields([]byte(strings.Join(keys, " "))), nil, false)
	b.queue.Submit(0, &admit.Source{Owner: user}, submit.Pack{}.Append(0, cmd), submit.Terms{User: user})
}

func (b *bench) step() {
	b.takeQueued()
	b.runner.Turn(0, nil)
	for i := 0; i < len(b.jobs); i++ { // one may add another
		b.jobs[i]()
	}
	b.jobs = nil
	b.takeQueued()
	for range 2 {
		b.queue.Deliver(func(s *admit.Source, replies submit.Pack) {
			if user, ok := s.Owner.(string); ok {
				_, reply, _, _ := replies.Next()
				b.replies[user] = append(b.replies[user], command.Reply(reply).String())
			} else {
				b.runner.Deliver(replies)
			}
		})
		b.runner.Turn(0, nil)
	}
}

func (b *bench) takeQueued() {
	for c, ok := admittest.Take(b.queue, 0); ok; c, ok = admittest.Take(b.queue, 0) {
		if cmd := command.Command(c.Body); cmd.HasCall() {
			b.runner.Add(Request{Command: cmd, Source: c.Source, Tag: c.Tag, Deadline: c.Deadline})
		} else if b.refuses != nil && b.refuses(cmd) {
			b.queue.Reply(c.Source, c.Tag, command.AppendError(nil, command.CodeOOM, "full"))
		} else {
			if b.meddle != nil {
				b.machine.Apply([]command.Command{b.meddle}, epoch, nil)
			}
			b.machine.Apply([]command.Command{cmd}, epoch, func(_ int, r command.Reply) { b.queue.Reply(c.Source, c.Tag, r) })
		}
	}
}

const (
	count = "return redis.call('INCR', KEYS[#KEYS])"
	spin  = "while true do end"
)

func TestAllThatWaitForAKeyCommitInOneRound(t *testing.T) {
	b := newBench(1 << 20)
	var want []string
	for i := range 200 {
		b.send("ann", count, fmt.Sprint("own", i), "hot")
		want = append(want, fmt.Sprint(i+1))
	}
	if b.step(); !slices.Equal(b.replies["ann"], want) || !b.runner.Idle() || len(b.runner.waiting.queues)+len(b.runner.users) != 0 {
		t.Errorf("the replies are %v, and the runner keeps %d keys", b.replies, len(b.runner.waiting.queues))
	}
}

func TestOneTenantsReadsThroughAnEdgeLeaveRoomForAnothers(t *testing.T) {
	b := newBench(64 << 10)
	read := func(tenant string, i int) {
		source, get := &admit.Source{Owner: tenant}, command.Op{Kind: command.KindGet, Key: fmt.Append(nil, tenant, i)}.Append(nil)
		b.queue.Submit(0, source, submit.Pack{}.Append(0, get), submit.Terms{User: "edge"})
		admittest.Take(b.queue, 0)
		b.runner.Add(Request{Command: get, Source: source, Deadline: time.Second, Tenant: tenant})
	}
	for i := range 1000 {
		read("mallory", i)
	}
	read("ann", 0)
	if b.step(); len(b.replies["ann"]) != 1 || b.replies["ann"][0] == command.RunnerBusy.String() || b.replies["mallory"][0] != command.RunnerBusy.String() {
		t.Errorf("the other tenant has %v, and the flood's first reply is %s", b.replies["ann"], b.replies["mallory"][0])
	}
}

// To the replica they are all the edge.
func TestThoseBehindOneUserTakeTurnsAndLeaveEachOtherRoom(t *testing.T) {
	for name, keyOf := range map[string]func(i int) string{
		"on many keys": func(i int) string { return fmt.Sprint(i) },
		"on one key":   func(int) string { return "0" },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(64 << 10)
			call := func(caller, script, key string) {
				source, cmd := &admit.Source{Owner: caller}, new(Builder).Eval([]byte(script), [][]byte{[]byte(key)}, nil, false)
				b.queue.Submit(0, source, submit.Pack{}.Append(0, cmd), submit.Terms{User: "edge"})
				admittest.Take(b.queue, 0)
				b.runner.Add(Request{Command: cmd, Source: source, Deadline: time.Second, Caller: command.OwnerOf(caller)})
			}
			for i := range 1000 {
				call("mallory", spin, keyOf(i))
			}
			call("ann", count, "0")
			for range 4 {
				b.step()
			}
			if held := b.runner.held.tasks; !slices.Equal(b.replies["ann"], []string{"1"}) || held > 64<<10*2/3 {
				t.Errorf("the other caller has %v, and %d bytes are held", b.replies["ann"], held)
			}
		})
	}
}

func TestOneUsersPoisonTakesNeitherAllWorkersNorAllRoom(t *testing.T) {
	b := newBench(64 << 10)
	for i := range 1000 {
		b.send("mallory", spin, fmt.Sprint("m", i))
	}
	b.step()
	b.send("ann", count, "a")
	if b.step(); !slices.Equal(b.replies["ann"], []string{"1"}) {
		t.Errorf("the other user has %v", b.replies["ann"])
	}
	if held := b.runner.held.tasks; held > 64<<10 || b.replies["mallory"][0] != command.RunnerBusy.String() {
		t.Errorf("%d bytes are held, and the first reply is %s", held, b.replies["mallory"][0])
	}
}

func TestACallWhoseKeyKeepsChangingIsRefused(t *testing.T) {
	b := newBench(1 << 20)
	b.meddle = command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(nil)
	b.send("ann", count, "k")
	for range maxRuns + 1 {
		b.step()
	}
	if totals := b.runner.TakeTotals(); !slices.Equal(b.replies["ann"], []string{command.RunnerBusy.String()}) || totals.Conflicts != maxRuns {
		t.Errorf("after %+v the replies are %v", totals, b.replies)
	}
}

func TestACallThatReadsTooMuchIsAborted(t *testing.T) {
	m, local := quota.NewMachine(quota.Config{Chunks: 1, OffHeap: true}), new(Local)
	defer m.Close()
	var keys [][]byte
	for i := range draft.MaxDraftBytes/command.MaxValueBytes + 1 {
		keys = append(keys, fmt.Append(nil, i))
		local.Run(m, new(Builder).Command(values.Lookup([]byte("set")), [][]byte{[]byte("set"), keys[i], make([]byte, command.MaxValueBytes)}), epoch)
	}
	for n, code := range map[int]command.Code{len(keys) - 1: 0, len(keys): command.CodeAborted} {
		if reply := local.Run(m, new(Builder).Eval([]byte("return 1"), keys[:n], nil, false), epoch); reply.Code() != code {
			t.Errorf("%d keys gave %v", n, reply)
		}
	}
}

func TestTheCacheKeepsWhatIsUsedWithinItsBound(t *testing.T) {
	var c Cache
	used, unused := c.Add("ann", []byte("return 1")), c.Add("ann", []byte("return 2"))
	for i := range 1000 {
		c.Add("ann", fmt.Append(make([]byte, 10<<10), i))
		c.Get("ann", used)
	}
	_, kept := c.Get("ann", used)
	if _, stale := c.Get("ann", unused); !kept || stale || c.bytes > cacheBytes {
		t.Errorf("it has %d bytes; the used script: %v; the unused: %v", c.bytes, kept, stale)
	}
}

// FuzzCalls sends whatever a client may.
func FuzzCalls(f *testing.F) {
	parts := []command.Command{
		new(Builder).Guard(words("h"), []command.Version{{Time: epoch}}),
		command.Op{Kind: command.KindWatch, Key: []byte("k"), N: 1}.Append(nil),
		new(Builder).Eval([]byte("return redis.pcall(unpack(ARGV))"), words("k id"), words("TH.ONCE id 9 TH.RESERVE k h 0 9"), false),
		new(Builder).Command(values.Lookup([]byte("rename")), words("rename h k")),
		command.Op{Kind: command.KindExpire, Key: []byte("h"), TTLMs: 5}.Append(nil),
	}
	for i, part := range parts {
		f.Add([]byte(part))
		multi := append(command.AppendGroup(nil, command.KindMulti, len(parts)-i), slices.Concat(parts[i:]...)...)
		f.Add([]byte(command.AppendNumbered(nil, multi, command.NewSessionID(epoch, 1), 1, 0)))
	}
	local := new(Local)
	f.Fuzz(func(t *testing.T, data []byte) {
		if cmd := command.Command(data); cmd.Validate() == nil {
			m := quota.NewMachine(quota.Config{Chunks: 1})
			local.Run(m, new(Builder).Command(values.Lookup([]byte("hset")), words("hset h f 1")), epoch)
			if reply := local.Run(m, cmd, epoch); !reply.Valid() || reply.NeedsRunner() || reply.IsAgain() || bytes.Contains(reply, []byte(textBroken)) {
				t.Errorf("%v gave %v", cmd, reply)
			}
		}
	})
}

func TestASettleClosesItsNameOrIsRefused(t *testing.T) {
	settle := command.Op{Kind: command.KindSettle, Key: []byte("k"), Hold: []byte("h")}
	reserve := command.Op{Kind: command.KindReserve, Key: settle.Key, Hold: settle.Hold, TTLMs: 9}
	for full, want := range map[bool]string{false: "[0 0]", true: "OOM full"} {
		b := newBench(1 << 20)
		b.refuses = func(commit command.Command) bool { return full && bytes.Contains(commit, settle.Append(nil)) }
		b.send("ann", "return redis.call('TH.SETTLE', KEYS[1], 'h', 0)", "k")
		for range 4 {
			b.step()
		}
		if late := apply(b.machine, reserve.Append(nil), epoch); !slices.Equal(b.replies["ann"], []string{want}) || (late.Code() == 0) != full {
			t.Errorf("with a full store (%v), the settle gets %v, and a later reserve %v", full, b.replies, late)
		}
	}
}

func (*bench) SharesGlance(_, _ eval.Reads) bool { return true }
