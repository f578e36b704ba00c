package envoy

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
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
	// AwaitStore waits until that is known.
	AwaitStore func(context.Context) (*slot.Store, error)
}

// Open implements submit.Backend.
func (b ByDomain) Open(deliver func(replies submit.Pack)) submit.Source {
	var delivering sync.Mutex
	s := &domainSource{backend: b, deliver: func(replies submit.Pack) {
		delivering.Lock()
		defer delivering.Unlock()
		deliver(replies)
	}}
	s.life, s.end = context.WithCancel(context.Background())
	s.Source = b.Backend.Open(s.deliver)
	return s
}

// asSent returns a command with the names that its keys have in the store, as far as that is known.
func asSent(backend submit.Backend, cmd command.Command) command.Command {
	b, isByDomain := backend.(ByDomain)
	if !isByDomain {
		return cmd
	}
	if store, known := b.Store(); known && hasTags(store) {
		return inOneSlot(store, cmd)
	}
	return cmd
}

func hasTags(store *slot.Store) bool { return store != nil && store.Origin == 0 }

type domainSource struct {
	submit.Source
	backend ByDomain
	deliver func(submit.Pack)
	life    context.Context
	end     context.CancelFunc
	// mu keeps the calls on Source from overlapping.
	mu sync.Mutex
}

func (s *domainSource) Submit(commands submit.Pack, terms submit.Terms) {
	if store, known := s.backend.Store(); known {
		s.submitTo(store, commands, terms)
	} else {
		go s.submitOnceKnown(slices.Clone(commands), terms, time.Now())
	}
}

// submitOnceKnown is for an edge that has just started, and cannot yet tell what the keys are called.
func (s *domainSource) submitOnceKnown(commands submit.Pack, terms submit.Terms, began time.Time) {
	patience := admit.MayWait(cmp.Or(terms.Timeout, timeouts.DefaultDeadline)) - terms.Age
	ctx, cancel := context.WithDeadline(s.life, began.Add(min(patience, timeouts.LongestDeadline)))
	defer cancel()
	store, err := s.backend.AwaitStore(ctx)
	if err != nil {
		s.deliver(commands.Rewritten(func(uint64, []byte) []byte { return command.GroupDown }))
		return
	}
	if terms.Timeout > 0 { // the backend would take a greater Age for a backlog
		terms.Timeout = max(terms.Timeout-time.Since(began), time.Nanosecond)
	}
	s.submitTo(store, commands, terms)
}

func (s *domainSource) submitTo(store *slot.Store, commands submit.Pack, terms submit.Terms) {
	if hasTags(store) {
		commands = s.keepInSlots(store, commands)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() == nil && (len(commands) > 0 || terms.Refused > 0) {
		s.Source.Submit(commands, terms)
	}
}

var replyHiddenDomain = command.AppendError(nil, command.CodeNoPerm, "the edge's own user has no right to this domain's keys")

// keepInSlots refuses a domain whose keys' names it cannot know. The replicas might take a wrong name, if the user has just got the right to it.
func (s *domainSource) keepInSlots(store *slot.Store, commands submit.Pack) submit.Pack {
	var refusals submit.Pack
	commands = commands.Rewritten(func(tag uint64, cmd []byte) []byte {
		for op := range command.Command(cmd).Ops() {
			if len(op.Key) > 0 && op.Kind != command.KindAccount && !store.Knows(string(domainPrefix(op.Key))) {
				refusals = refusals.Append(tag, replyHiddenDomain)
				return nil
			}
		}
		return inOneSlot(store, cmd)
	})
	if len(refusals) > 0 {
		s.deliver(refusals)
	}
	return commands
}

func (s *domainSource) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end()
	s.Source.Close()
}

func inOneSlot(store *slot.Store, cmd command.Command) command.Command {
	if cmd.Kind() == command.KindAccount { // its customer decides its slot
		return cmd
	}
	return rewriteOps(cmd, func(op command.Op) command.Op {
		switch {
		case store.KeepsTogether(domainPrefix(op.Key)):
		case op.UsesBooks():
			op.Key = rules.TaggedWithin(op.Key, command.MaxAccountBytes)
		default:
			op.Key = rules.Tagged(op.Key)
		}
		return op
	})
}
