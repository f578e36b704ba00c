//go:build !race

package agreement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
	"github.com/tallyhouse/tallyhouse/internal/lab/anylanes"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// epoch is where a history's time starts.
const epoch command.Time = 1_800_000_000 * command.Second

// world makes a random history. Its unit of time may be seconds, so that tombstones, graces, receipts and books end too.
type world struct {
	*rand.Rand
	config  quota.Config
	secrets keyed.Secrets
	inForce settings
	now     command.Time
	batch   txn.Timing
	unitMs  int64

	keys, ids, holds, plans [][]byte

	weights  []int // of the cases of bare
	extreme  bool  // amounts, rates and lives go to their limits
	closes   int   // one joint command in so many is a close
	planless int   // one source in so many names a plan
	scripted int   // one command in so many is a script
	splits   bool
	newest   format.Number

	// See broad_test.go.
	broad  bool
	crowd  int // so many times the usual number of commands, in the same time
	avoids func(command.Command) bool
	// See calls_test.go.
	customers []*customer
	serial    int
	// See large_test.go.
	large *large
	// See accounts_test.go.
	accounts *accountcheck.Generator
	crew     *anylanes.Crew

	depth    int
	clients  [2]client
	sent     []command.Command
	delayed  []command.Command // made for an earlier state
	shapes   map[string][]command.Op
	original *quota.Machine
	*tools
}

// tools are slow to make, so one history after another uses them.
type tools struct {
	runner script.Local
	draft  *draft.Draft
}

func among[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

func newWorld(seed uint64, t *tools) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 7)), now: epoch, batch: txn.Timing{Stamp: epoch}, shapes: map[string][]command.Op{}, tools: t}
	w.newest, w.crowd = format.Supported.Newest, 1
	w.unitMs = among[int64](w, 1, 1, 20, 300, 1500, 4000, 4000)
	w.config = quota.Config{Chunks: 2, FeedBytes: among[int64](w, 512, 1024, 4096, 1<<16), SessionHorizon: time.Duration(60*w.unitMs) * time.Millisecond}
	w.secrets = keyed.Secrets{}.Complete(keyed.Key{}.Derive(fmt.Sprint(seed)))
	w.inForce.format = among(w, format.Nine, format.Ten, w.newest, w.newest)
	w.extreme, w.splits = w.IntN(4) == 0, w.IntN(4) == 0
	w.planless, w.closes, w.scripted = among(w, 1, 2), among(w, 3, 40), among(w, 3, 12, 100)
	w.chooseWeights()
	w.chooseNames()
	for i := range w.clients {
		w.clients[i].id = command.NewSessionID(epoch, w.Uint64())
	}
	w.original = w.newMachine(w.config, w.inForce)
	return w
}

func (w *world) newMachine(config quota.Config, s settings) *quota.Machine {
	m := quota.NewMachine(config)
	m.SetSecrets(w.secrets)
	m.SetFormat(s.format)
	return m
}

func (w *world) chooseWeights() {
	if w.IntN(4) == 0 { // little but joint holds, so that some live long
		w.weights, w.unitMs = []int{1, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, among(w, 2, 6, 10)}, max(w.unitMs, among[int64](w, 1, 4000))
		return
	}
	w.weights = []int{0}
	for kind := range 12 {
		for range among(w, 0, 0, 1, 1, 2, 8) {
			w.weights = append(w.weights, kind)
		}
	}
}

func (w *world) chooseNames() {
	long := w.IntN(3) > 0
	pad := func(name string, mostBytes int) []byte {
		bytes := among(w, 0, 1+w.IntN(mostBytes), 1+w.IntN(mostBytes), mostBytes-w.IntN(2*command.MarkBytes), mostBytes)
		if !long {
			bytes = 0
		}
		return []byte(name + strings.Repeat("k", max(bytes-len(name), 0)))
	}
	for i := range 1 + w.IntN(among(w, 2, 2, 4, 4, 4, 4, 12, 12, 70)) {
		w.keys = append(w.keys, pad(fmt.Sprintf("%c:%d", 'a'+i%3, i), command.MaxKeyBytes))
	}
	if w.IntN(4) == 0 {
		w.keys[0] = pad("s", 3)
	}
	w.ids = [][]byte{pad("x", command.MaxKeyBytes), pad("y", command.MaxKeyBytes), []byte("z"), w.keys[0]}
	w.holds = [][]byte{pad("h", command.MaxKeyBytes), pad("i", command.MaxKeyBytes), []byte("j"), w.ids[0]}
	w.plans = [][]byte{pad("p", command.MaxPlanNameBytes), pad("q", command.MaxPlanNameBytes)}
}

func (w *world) unit() command.Time { return command.Time(w.unitMs) * command.Millisecond }

func (w *world) stamp() command.Time {
	return w.now + w.unit()*command.Time(among(w, 0, 0, 0, 0, 1, -1, 2, -2, -4)) + among(w, 0, 0, 1, -1, command.Microsecond, command.Millisecond/2)
}

func (w *world) lifeMs() int64 {
	if w.extreme && w.IntN(4) == 0 {
		return among[int64](w, 1, command.MaxPeriodMs, command.MaxPeriodMs/3, 86_400_000)
	}
	return w.unitMs * among[int64](w, 1, 2, 3, 5, 8, 13, 40, 200)
}

// orHuge mostly leaves an amount as it is.
func (w *world) orHuge(n int64) int64 {
	if w.extreme && w.IntN(3) == 0 {
		return among[int64](w, math.MaxInt64, math.MaxInt64-1, 1<<62, 1<<56, 1<<40, 1<<37)
	}
	return n
}

func (w *world) key() []byte { return among(w, w.keys...) }
func (w *world) id() []byte  { return among(w, w.ids...) }

func (w *world) someKeys(most int) (keys [][]byte) {
	for _, i := range w.Perm(len(w.keys))[:1+w.IntN(min(len(w.keys), most))] {
		keys = append(keys, w.keys[i])
	}
	return keys
}
