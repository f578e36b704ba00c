package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog/tracelogtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// The tests' stores are a few dozen kilobytes. Names are random, and chunks too
// small to be compressed.
var (
	machineConfig = quota.Config{Chunks: 32}
	options       = Options{Chunks: machineConfig.SavedChunks(), Bytes: 64 << 10}
)

const (
	changesBytes = 6 << 10
	// So many keys take 60% of a store, as the most that a replica admits does.
	fullKeys  = 560
	nameBytes = 56
	epoch     = command.Time(1_800_000_000 * time.Second)
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// model is the state as a plain map.
type model map[string]counter

type counter struct {
	value int64
	// endsAt is the first cut at which it has expired, or zero.
	endsAt uint64
}

// history has a few commands and then a barrier each second. The nth barrier is cut n.
type history struct {
	*rand.Rand
	// scale multiplies the size of its stores and their number of chunks.
	scale int
	// threads is that of its stores, and each runs them.
	threads int
	each    func(int, func(int) error) error
	// config, unless it is nil, is that of its machines whatever the scale.
	config   *quota.Config
	commands [][]command.Command
	states   []model
	counts   map[uint64][]int
}

func newHistory(seed uint64) *history {
	return &history{Rand: rand.New(rand.NewPCG(seed, 0)), scale: 1, commands: [][]command.Command{nil}, states: []model{{}}, counts: map[uint64][]int{}}
}

func (h *history) last() uint64 { return uint64(len(h.states) - 1) }

func keyName(i int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(i))
	name := make([]byte, nameBytes)
	_, _ = rand.NewChaCha8(seed).Read(name)
	return name
}

// write adds a cut that has written the given keys. A few are deleted, and a few will expire.
func (h *history) write(keys ...int) *history {
	cut, state := h.last()+1, maps.Clone(h.states[h.last()])
	var commands []command.Command
	for _, i := range keys {
		op := command.Op{Kind: command.KindSet, Key: keyName(i), N: h.Int64N(1 << 20)}
		switch h.IntN(40) {
		case 0:
			op = command.Op{Kind: command.KindDel, Key: op.Key}
			delete(state, string(op.Key))
		case 1:
			life := 1 + h.Uint64N(8)
			op.TTLMs, state[string(op.Key)] = int64(life)*1000-500, counter{op.N, cut + life}
		default:
			state[string(op.Key)] = counter{value: op.N}
		}
		commands = append(commands, op.Append(nil))
	}
	maps.DeleteFunc(state, func(_ string, c counter) bool { return c.endsAt == cut })
	h.commands, h.states = append(h.commands, commands), append(h.states, state)
	return h
}

// fill writes each key in a range once, and churn adds so many cuts of keys at random.
func (h *history) fill(first, end int) *history {
	var keys []int
	for key := first; key < end; key++ {
		keys = append(keys, key)
	}
	for some := range slices.Chunk(keys, 30) {
		h.write(some...)
	}
	return h
}

func (h *history) churn(cuts, keys int) *history {
	for range cuts {
		some := h.Perm(keys)[:min(keys, 28)]
		h.write(append(some, some[:2]...)...)
	}
	return h
}

// node is a replica without the protocol. Its background work is done at once.
// The first failure of that ends it, and stays in err.
type node struct {
	t       testing.TB
	history *history
	disk    *disktest.Memory
	*Store
	machine *quota.Machine
	manager *Manager
	applied uint64
	now     time.Duration
	reached map[string]int
	err     error
}

func newNode(t testing.TB, h *history) *node {
	folder := disktest.NewMemory()
	folder.AbandonOnFailedSync()
	return mustOpen(t, h, folder)
}

func mustOpen(t testing.TB, h *history, folder *disktest.Memory) *node {
	t.Helper()
	n, err := open(t, h, folder)
	check(t, err)
	return n
}

func open(t testing.TB, h *history, folder *disktest.Memory) (n *node, err error) {
	config := quota.Config{Chunks: h.scale * machineConfig.Chunks}
	if h.config != nil {
		config = *h.config
	}
	n = &node{t: t, history: h, disk: folder, machine: quota.NewMachine(config), reached: map[string]int{}}
	if config.OffHeap {
		t.Cleanup(n.machine.Close)
	}
	o := Options{Chunks: config.SavedChunks(), Bytes: int64(h.scale) * options.Bytes, Threads: h.threads, RunBytes: 8 << 10, Each: h.each}
	if n.Store, err = Open(folder, o); err != nil {
		return nil, err
	}
	if n.View().hasState() {
		err = n.Load(n.machine, inOrder)
	}
	n.applied = n.View().Head.ID
	n.manager = NewManager(Config{
		ChangesBytes: changesBytes, DeltaLogBytes: 1, LeastCheckpointBytes: 1 << 30, BytesPerSecond: 1 << 10, ScrubPeriod: 1e6 * time.Hour,
		Go: func(_ bool, work func() error, done func()) {
			if n.err = work(); n.err == nil {
				done()
			}
			n.requireBound()
		},
		Saved: func(*View) {}, Trace: tracelogtest.Counter(n.reached), Log: slog.New(slog.DiscardHandler), Totals: &Totals{},
	}, n.Store, atOnce{n.machine}, 0)
	if config.OffHeap { // such a store is too large for that pace
		n.manager.BytesPerSecond = 1 << 20
	}
	return n, err
}

// atOnce is a Machine that never lags.
type atOnce struct{ *quota.Machine }

func (m atOnce) Do(work func(*quota.Machine), done func()) {
	if work(m.Machine); done != nil {
		done()
	}
}

func inOrder(n int, work func(int) error) (err error) {
	for i := 0; i < n && err == nil; i++ {
		err = work(i)
	}
	return err
}

// reopened is the node after a power cut.
func (n *node) reopened() *node {
	n.disk.Crash(n.history.Rand)
	return mustOpen(n.t, n.history, n.disk)
}

func (n *node) requireBound() {
	catalogBytes := n.Bytes / 10
	if file, catalog := n.fileBytes.Load(), n.catalogBytes.Load(); file > n.Bytes || catalog > catalogBytes {
		n.t.Fatalf("the state file has %d of %d bytes, and the catalog %d of %d", file, n.Bytes, catalog, catalogBytes)
	}
}

func (n *node) working() bool { return n.err == nil && n.manager.Trouble() == nil }

// step gives the manager one turn, in which a second passes.
func (n *node) step() {
	n.now += time.Second
	n.manager.Advance(n.now, LogState{End: 2, Durable: 2}, true)
}

func (n *node) stepWhile(unfinished func() bool) {
	for steps := 0; unfinished() && n.working(); steps++ {
		if n.step(); steps > 10_000 {
			n.t.Fatalf("the manager makes no progress: %+v", n.manager.Status())
		}
	}
}

func (n *node) apply() {
	n.applied++
	stamp := epoch + command.Time(n.applied)*command.Time(time.Second)
	n.machine.Apply(n.history.commands[n.applied], stamp, nil)
	n.machine.Barrier(stamp)
}

// cut saves what has been applied.
func (n *node) cut(checkpoint bool) {
	n.manager.Cut(n.applied, []byte("cover"), checkpoint, 1, 2)
	n.stepWhile(n.manager.Saving)
}

// follow saves each cut up to the given one. Merges get a step only when a delta waits for them.
func (n *node) follow(until uint64) *node {
	for n.applied < until && n.working() {
		n.apply()
		n.cut(false)
	}
	return n
}

// merge makes the given cut a checkpoint, and merges up to there.
func (n *node) merge(at uint64) *node {
	if n.follow(at - 1); n.applied < at && n.working() {
		n.apply()
		n.cut(true)
	}
	n.stepWhile(n.manager.merging)
	return n
}

// scrub goes round once from the first chunk, and on until any repair has ended.
func (n *node) scrub() {
	k := n.manager
	k.ScrubPeriod, k.scrub = 0, scrub{}
	before := n.reached["scrubbed every chunk"]
	n.stepWhile(func() bool {
		if k.Pressed() {
			n.cut(false)
		}
		return n.reached["scrubbed every chunk"] == before || k.scrub.hurryFor > 0
	})
	k.ScrubPeriod, k.scrub = 1e6*time.Hour, scrub{dueAt: 1e6 * time.Hour}
}

// fetchOne receives a bundle for the first chunks that are short of a cut, and reports whether there were any.
func (n *node) fetchOne(donor *node, until uint64) (fetched bool) {
	received := n.View().Received()
	first := slices.IndexFunc(received, func(at uint64) bool { return at < until })
	if first < 0 || n.err != nil {
		return false
	}
	want := Want{First: first, End: first + 1, Since: received[first], Until: until}
	for want.End < min(first+n.Chunks/8, n.Chunks) && received[want.End] == want.Since {
		want.End++
	}
	n.receive(donor, want)
	return true
}

func (n *node) receive(donor *node, want Want) {
	bundle, _, err := donor.NewReader().Bundle(want, 1<<20)
	check(n.t, err)
	if !n.manager.Suspend() {
		n.t.Fatal("the manager is still saving")
	}
	n.err = n.NewReader().Receive(bundle)
	n.requireBound()
}

func (n *node) fetch(donor *node, until uint64) {
	for n.fetchOne(donor, until) {
	}
}

func (n *node) install() {
	if n.err == nil && n.View().Fetching() {
		n.err = n.Install(1)
	}
}

// verify compares with the model every chunk that the store claims to have, of
// its own state and of the one that it is fetching.
func (n *node) verify() {
	n.t.Helper()
	check(n.t, errors.Join(n.err, n.manager.Trouble()))
	v := n.View()
	for chunk, fetched := range v.incoming.reached(n.Chunks) {
		if v.hasState() {
			check(n.t, n.compare(v.current, chunk, v.Head.ID))
		}
		if fetched != 0 {
			check(n.t, n.compare(v.incoming, chunk, fetched))
		}
	}
}

func (n *node) compare(list layers, chunk int, id uint64) error {
	cut, _ := list.cut(id)
	entries, err := n.NewReader().read(list, chunk, 0, id, entry.FilterForChunks(cut.Moment), nil)
	if err != nil {
		return err
	}
	left := n.keysByChunk(id)[chunk]
	err = entry.Read(entries, func(e *entry.Entry) error {
		if e.Kind == record.KindNothing {
			return nil
		}
		want, exists := n.history.states[id][string(e.Key)]
		if got, _ := e.Balance.Int64(); !exists || got != want.value {
			return fmt.Errorf("at cut %d, %x is %d; in the model it is %+v", id, e.Key, got, want)
		}
		left--
		return nil
	})
	if err == nil && left != 0 {
		err = fmt.Errorf("at cut %d, chunk %d lacks %d keys", id, chunk, left)
	}
	return err
}

func (n *node) keysByChunk(id uint64) []int {
	h := n.history
	if h.counts[id] == nil {
		h.counts[id] = make([]int, n.Chunks)
		for key := range h.states[id] {
			h.counts[id][n.machine.ChunkOf(&entry.Entry{Kind: record.KindCounter, Key: []byte(key)})]++
		}
	}
	return h.counts[id]
}

// rot flips a bit in the section of a chunk that the state at the head depends on.
func (n *node) rot(chunk int) {
	found, _ := n.View().current.between(nil, chunk, 0, n.View().Head.ID)
	for _, s := range slices.Backward(found) {
		if start := s.offset(chunk); s.section(chunk).end > 0 {
			var b [1]byte
			check(n.t, s.extents.read(n.file, b[:], start))
			b[0] ^= 4
			check(n.t, errors.Join(s.extents.write(n.file, b[:], start), n.file.Sync()))
			return
		}
	}
	n.t.Fatalf("chunk %d is empty", chunk)
}
