package envoy

import (
	"cmp"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// fixture is a server over a state machine in memory, with a clock that stands still.
type fixture struct {
	server    *Server
	backend   *faulty
	clock     atomic.Int64
	rulesFile string
	log       logged
}

// logged keeps a server's warnings and errors.
type logged struct {
	mu   sync.Mutex
	text []byte
}

func (l *logged) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = append(l.text, line...)
	return len(line), nil
}

func (l *logged) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return string(l.text)
}

func start(t testing.TB, rulesText string, config Config) *fixture {
	t.Helper()
	f := &fixture{rulesFile: filepath.Join(t.TempDir(), "rules.yaml")}
	f.clock.Store(time.Date(2027, 1, 1, 0, 0, 10, 0, time.UTC).UnixNano())
	f.writeRules(t, rulesText)
	folder, err := rules.Open(filepath.Dir(f.rulesFile))
	if err != nil {
		t.Fatal(err)
	}
	now := func() time.Time { return time.Unix(0, f.clock.Load()) }
	f.backend = &faulty{Backend: submittest.New(submittest.Options{Now: now, Usage: config.Usage}), broken: map[string]command.Code{}}
	config.Backend, config.Rules, config.Log = f.backend, folder, slog.New(slog.NewTextHandler(&f.log, &slog.HandlerOptions{Level: slog.LevelWarn}))
	config.Now = now
	config.Buffers = cmp.Or(config.Buffers, share.NewPool(256<<20))
	config.StrangersBuffers = share.NewRoom(0, 32<<20)
	f.server = New(config)
	return f
}

func (f *fixture) writeRules(t testing.TB, text string) {
	t.Helper()
	if err := os.WriteFile(f.rulesFile, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

// knowUnedited spares the shop's rules for those keys the reading of their records, for a test that counts trips to the backend.
func (f *fixture) knowUnedited(keys ...string) {
	for _, key := range keys {
		match, _ := f.server.config.Rules.Rules().Domain("shop").Match([]rules.Entry{{Key: key}})
		match.History.Learn(rules.Record{}, time.Time{})
		match.History.Confirm(time.Now().AddDate(100, 0, 0))
	}
}

// faulty fails the commands that touch a broken key.
type faulty struct {
	*submittest.Backend
	// mu guards the faults against the sender of reports. See change.
	mu     sync.Mutex
	broken map[string]command.Code
	// new are keys for which there is no room. They can be read.
	new []string
	// shed are keys whose commands are refused as in a flood.
	shed []string
	// stalled are keys whose charges wait until the backend is mended.
	stalled []string
	resume  []func()
	// refusesDates, if set, is the reply to a command that lapses.
	refusesDates command.Reply
	// noRoom, if set, is the refusal of a new key in place of OOM.
	noRoom command.Reply
	// refusesAmount, if set, has the commands that ask for just so much refused as in a flood.
	refusesAmount int64
	// refusesAll, if set, is the reply to every command.
	refusesAll command.Reply
	// longestIDLife, if set, is the cluster's --max-id-life.
	longestIDLife time.Duration
	// slots, if set, keeps each command to one.
	slots *slot.Store
	// observe, if set, sees the terms of each submission.
	observe func(submit.Terms)
}

// change is the way to set faults once a report may be waiting.
func (b *faulty) change(faults func(*faulty)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	faults(b)
}

func (b *faulty) mend() {
	for _, run := range b.resume {
		run()
	}
	b.broken, b.new, b.shed, b.stalled, b.resume, b.refusesAmount = map[string]command.Code{}, nil, nil, nil, nil, 0
}

func (b *faulty) awaitStall(t *testing.T) {
	t.Helper()
	eventually(t, "a charge stalls", func() (stalls bool) {
		b.change(func(b *faulty) { stalls = len(b.resume) > 0 })
		return stalls
	})
}

type faultySource struct {
	submit.Source
	backend *faulty
	deliver func(submit.Pack)
}

func (b *faulty) Open(deliver func(submit.Pack)) submit.Source {
	return faultySource{b.Backend.Open(deliver), b, deliver}
}

func (p faultySource) Submit(commands submit.Pack, terms submit.Terms) {
	if p.backend.observe != nil {
		p.backend.observe(terms)
	}
	p.backend.mu.Lock()
	defer p.backend.mu.Unlock()
	var sound submit.Pack
	for tag, cmd, rest, ok := commands.Next(); ok; tag, cmd, rest, ok = rest.Next() {
		var code command.Code
		var shed, stalled bool
		for op := range command.Command(cmd).Ops() {
			shed = shed || slices.Contains(p.backend.shed, string(op.Key)) || op.N > 0 && op.N == p.backend.refusesAmount
			stalled = stalled || op.N > 0 && slices.Contains(p.backend.stalled, string(op.Key))
			code = max(code, p.backend.broken[string(op.Key)])
			if op.N > 0 && slices.Contains(p.backend.new, string(op.Key)) {
				code = command.CodeOOM
			}
		}
		if p.backend.slots != nil && p.backend.slots.Of(cmd) == slot.Crossed {
			p.deliver(submit.Pack(nil).Append(tag, command.CrossSlot))
		} else if p.backend.refusesDates != nil && lapses(cmd) {
			p.deliver(submit.Pack(nil).Append(tag, p.backend.refusesDates))
		} else if most := p.backend.longestIDLife; most > 0 && idLife(cmd) > most {
			p.deliver(submit.Pack(nil).Append(tag, command.KeptTooLong(most)))
		} else if p.backend.refusesAll != nil {
			p.deliver(submit.Pack(nil).Append(tag, p.backend.refusesAll))
		} else if stalled {
			late := submit.Pack(nil).Append(tag, cmd)
			p.backend.resume = append(p.backend.resume, func() { p.Source.Submit(late, terms) })
		} else if shed {
			p.deliver(submit.Pack(nil).Append(tag, admit.Overloaded))
		} else if code == 0 {
			sound = sound.Append(tag, cmd)
		} else if code == command.CodeOOM && p.backend.noRoom != nil {
			p.deliver(submit.Pack(nil).Append(tag, p.backend.noRoom))
		} else {
			p.deliver(submit.Pack(nil).Append(tag, command.AppendError(nil, code, "broken")))
		}
	}
	p.Source.Submit(sound, terms)
}

func idLife(cmd command.Command) time.Duration {
	r := cmd.Body()
	if r.Kind() != command.KindOnce {
		return 0
	}
	_, lifeMs := r.Once()
	return time.Duration(lifeMs) * time.Millisecond
}

// lapses reports a command with an op that has a time at which it lapses.
func lapses(c command.Command) bool {
	return slices.ContainsFunc(slices.Collect(c.Ops()), func(op command.Op) bool { return op.HasLapsed(command.Never) })
}
