package envoy

import (
	"bytes"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// ByDomain is the backend for a Server whose store may have groups. A request's limits are charged together,
// so it keeps each domain's keys in one slot: it tags them, unless the store keeps them together as they are.
// A store that has grown from one cluster gets no tags, since its keys would lose their values with their names.
type ByDomain struct {
	submit.Backend
	// Store is nil for a cluster that is no group.
	Store func() (store *slot.Store, known bool)
}

// Open implements submit.Backend.
func (b ByDomain) Open(deliver func(replies submit.Pack)) submit.Source {
	var delivering sync.Mutex
	s := &domainSource{store: b.Store, deliver: func(replies submit.Pack) {
		delivering.Lock()
		defer delivering.Unlock()
		deliver(replies)
	}}
	s.Source = b.Backend.Open(s.deliver)
	return s
}

type domainSource struct {
	submit.Source
	store   func() (*slot.Store, bool)
	deliver func(submit.Pack)
}

func (s *domainSource) Submit(commands submit.Pack, terms submit.Terms) {
	switch store, known := s.store(); {
	case !known:
		s.deliver(commands.Rewritten(func(uint64, []byte) []byte { return command.GroupDown }))
	case store == nil, store.Origin != 0:
		s.Source.Submit(commands, terms)
	default:
		s.Source.Submit(commands.Rewritten(func(_ uint64, cmd []byte) []byte { return inOneSlot(store, cmd) }), terms)
	}
}

// inOneSlot takes an op, a TH.SPEND or a TH.ALL.
func inOneSlot(store *slot.Store, cmd command.Command) (out command.Command) {
	if r := cmd.Body(); r.Kind().IsGroup() {
		kind, parts := r.Group()
		out = command.AppendGroup(nil, kind, parts)
	}
	for op := range cmd.Ops() {
		if store.KeepsTogether(op.Key[:bytes.IndexByte(op.Key, ':')+1]) {
			return cmd
		}
		if op.UsesBooks() {
			op.Key = rules.TaggedWithin(op.Key, command.MaxAccountBytes)
		} else {
			op.Key = rules.Tagged(op.Key)
		}
		out = op.Append(out)
	}
	return out
}
