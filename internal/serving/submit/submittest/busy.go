package submittest

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Busy is a Backend whose runner is full at first. That refusal makes front ends and
// edges send a command again, so it shows whether they send the right one.
type Busy struct {
	*Backend
	word []byte

	mu      sync.Mutex
	refused bool
	ran     []string
}

// NewBusy returns a backend that refuses the first command with the word in it.
func NewBusy(word string) *Busy {
	return &Busy{Backend: New(Options{OrdersWrites: true}), word: []byte(word)}
}

// Ran lists the keys of the commands that have run, once for each use. It is nil until one has been refused.
func (b *Busy) Ran() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.refused {
		return nil
	}
	return slices.Clone(b.ran)
}

func (b *Busy) Open(deliver func(submit.Pack)) submit.Source {
	return busySource{&source{backend: b.Backend, deliver: deliver}, b}
}

func (b *Busy) answer(cmd command.Command) command.Reply {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.refused && bytes.Contains(cmd, b.word) {
		b.refused = true
		return command.RunnerBusy
	}
	reply := b.Do(cmd)
	if !cmd.IsAcknowledgement() {
		for op := range cmd.Ops() {
			b.ran = append(b.ran, string(op.Key))
		}
	}
	return reply
}

type busySource struct {
	*source
	busy *Busy
}

func (p busySource) Submit(commands submit.Pack, _ submit.Terms) {
	var replies submit.Pack
	for tag, cmd, rest, ok := commands.Next(); ok; tag, cmd, rest, ok = rest.Next() {
		replies = replies.Append(tag, p.busy.answer(cmd))
	}
	p.send(replies)
}
