package resp

import (
	"slices"
	"time"
	"unsafe"

	"golang.org/x/time/rate"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/order"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/script/lua"
	keyslot "github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// A script roams unless its source shows that it uses only its KEYS. Nobody knows the keys of one that
// roams until it has run, so it is kept in order with every other command of its connection:
//
//   - The gate holds either commands that roam or commands that do not. One of the other sort
//     waits in the backlog until it is the oldest that is unanswered.
//   - Those that roam all wait for each other in the gate, and so go many at a time, as one transaction.
//   - Commands that follow closely on a script that roams are taken along, and treated as if they did too.
//     Otherwise a connection that many callers share would change sorts, and spend a round trip, at nearly every command.
//
// When a reply asks for keys, they are declared and the pipeline starts again: see script.Learner.

// newParsingBudget bounds the sources that a server parses on its loop, to a few percent of its time.
// A script that finds no room is taken to roam for that call, which is always safe.
func newParsingBudget() *rate.Limiter {
	return rate.NewLimiter(2*lua.MaxSourceBytes, lua.MaxSourceBytes)
}

// noteReach takes each script that the command or the transaction in hand calls.
func (r *request) noteReach(h script.Hash, source []byte) {
	scripts, user := r.server.scripts, r.user.Name()
	reach := scripts.Reach(user, h)
	if reach == script.UnknownReach && r.server.parsing.AllowN(time.Now(), len(source)) {
		reach = script.ReachOf(source)
		scripts.SetReach(user, h, reach)
	}
	r.roams = r.roams || reach != script.DeclaredKeys
}

// roamer goes with a command that roams. Its user and database are as of that command.
type roamer struct {
	user *auth.User
	script.Learner
	// command has the keys that have been learned. It is nil until there are some.
	command command.Command
	// certain are those that a run did use. The guessed ones are dropped once, if they leave no room for such a key.
	certain        []script.Want
	droppedGuesses bool
}

// roamers are a pipeline's, by tag.
type roamers struct {
	byTag map[uint64]*roamer
	bytes int
	// inGate says which sort of command the gate holds.
	inGate bool
	// triedUntil is the tag after the last that has gone for keys. Later commands stay out of the gate while several
	// before it are unanswered. They would join those in a transaction, and get it aborted again for keys of their own.
	triedUntil uint64
	// takenUntil is the first tag that is too far behind the latest script to be taken along.
	takenUntil uint64
}

// expectRoamer says that the command which is added next roams.
func (p *pipeline) expectRoamer(user *auth.User, prefix []byte) {
	all := &p.roamers
	if all.byTag == nil {
		all.byTag = map[uint64]*roamer{}
	}
	all.byTag[p.tail] = &roamer{user: user, Learner: script.Learner{Prefix: prefix}}
	all.bytes += int(unsafe.Sizeof(roamer{}))
	all.takenUntil = p.tail + 1 + mostTakenAlong
}

// mostTakenAlong is a few transactions' worth, which take about as many round trips as to change sorts and back.
const mostTakenAlong = 300

// goesRoaming reports whether the newest command roams, or is taken along by one that does.
func (p *pipeline) goesRoaming(tag uint64) bool {
	all := &p.roamers
	return tag < all.takenUntil && (all.byTag[tag] != nil || all.inGate && tag > p.head)
}

func (all *roamers) remove(tag uint64) {
	r := all.byTag[tag]
	if r == nil { // it was only taken along
		return
	}
	all.bytes -= int(unsafe.Sizeof(*r)) + cap(r.command)
	if delete(all.byTag, tag); len(all.byTag) == 0 {
		all.byTag = nil
	}
}

// mayEnter reports whether a command may go on to the gate. All before it have.
func (p *pipeline) mayEnter(tag uint64, s *slot) bool {
	if tried := p.roamers.triedUntil; tag >= tried && p.head+1 < tried {
		return false
	}
	return s.roams == p.roamers.inGate || tag == p.head
}

func (p *pipeline) withLearnedKeys(tag uint64) command.Command {
	if r := p.roamers.byTag[tag]; r != nil && r.command != nil {
		return r.command
	}
	return p.command(tag)
}

// learn takes the reply to a ticket of commands that roam. If it asks for keys that
// they may have, it returns nil, and they must go again. Otherwise it returns the reply to give.
func (p *pipeline) learn(t *order.Ticket, reply command.Reply) command.Reply {
	wanted, tags, shared := script.WantsOf(reply), t.Tags(), t.Copies()-1
	tag := tags[0]
	if wanted == nil || len(tags) == 1 && p.roamers.byTag[tag] == nil {
		return reply
	}
	p.roamers.triedUntil = max(p.roamers.triedUntil, tags[len(tags)-1]+1)
	if len(tags) == 1 {
		if refusal := p.declare(tag, wanted, true); refusal != nil {
			return refusal
		}
		return nil
	}
	// The gate has sent several as one. Each has parts of its own, but for those that share the first.
	learned, first := false, 0
	for i, tag := range tags {
		var own []script.Want
		width := order.Width(p.command(tag))
		for _, want := range wanted {
			if want.Part -= first; want.Part >= 0 && want.Part < width {
				own = append(own, want)
			}
		}
		lacksFirst := wanted[0].Part >= first
		if i >= shared {
			first += width
		}
		switch {
		case len(own) == 0 || p.roamers.byTag[tag] == nil:
		case lacksFirst:
			learned = p.declare(tag, own, false) == nil || learned
		default:
			learned = p.guess(tag, own) || learned
		}
	}
	if !learned {
		return reply // for which the gate sends the parts one by one
	}
	return nil
}

// declare adds wanted keys to a command, or returns why it cannot. Only a run that it has had alone counts as a round.
// All but the first are guesses, which must not get the command refused.
func (p *pipeline) declare(tag uint64, wanted []script.Want, alone bool) (refusal command.Reply) {
	r := p.roamers.byTag[tag]
	if r.isForeign(wanted[0]) {
		return refusalFor(errOtherDatabase)
	}
	if alone {
		if err := r.Again(); err != nil {
			return refusalFor(err)
		}
	}
	r.certain = append(r.certain, wanted[0])
	within := keyslot.Any
	if store := p.gate.Store.Get(); store != nil {
		within = store.OfKey(wanted[0].Name)
	}
	cmd := p.withLearnedKeys(tag)
	wanted = append(wanted[:1:1], p.usableGuesses(r, wanted[1:], within)...)
	err := p.redeclare(r, r.Learner, cmd, wanted[:max(min(len(wanted), r.Room()), 1)])
	if err != nil {
		err = p.redeclare(r, r.Learner, cmd, wanted[:1])
	}
	if err != nil && !r.droppedGuesses {
		r.droppedGuesses = true
		err = p.redeclare(r, r.WithoutKeys(), p.command(tag), r.certain)
	}
	if err != nil {
		return refusalFor(err)
	}
	return nil
}

// guess is declare for a command that ran behind one which lacked a key. It may use none of those that it asked for.
func (p *pipeline) guess(tag uint64, wanted []script.Want) (learned bool) {
	r, cmd, within := p.roamers.byTag[tag], p.withLearnedKeys(tag), keyslot.Any
	if store := p.gate.Store.Get(); store != nil {
		within = store.Of(cmd)
	}
	wanted = p.usableGuesses(r, wanted, within)
	return len(wanted) > 0 && p.redeclare(r, r.Learner, cmd, wanted) == nil
}

// usableGuesses keeps those that the user may name. If the store has slots, they must be within that one.
func (p *pipeline) usableGuesses(r *roamer, guesses []script.Want, within keyslot.Slot) []script.Want {
	store := p.gate.Store.Get()
	return slices.DeleteFunc(guesses, func(w script.Want) bool {
		key := slices.Concat(r.Prefix, w.Name)
		return store != nil && store.OfKey(w.Name) != within || r.isForeign(w) || !command.ValidName(key) || !r.user.Sees(key)
	})
}

func (r *roamer) isForeign(w script.Want) bool {
	return len(r.Prefix) == 0 && isOfAnotherDatabase(w.Name)
}

// redeclare gives a roamer that command with more keys, unless it returns an error.
func (p *pipeline) redeclare(r *roamer, learner script.Learner, cmd command.Command, wanted []script.Want) error {
	cmd, err := learner.Declare(cmd, wanted)
	if err == nil {
		err = r.user.Allow(cmd)
	}
	if err == nil {
		p.roamers.bytes += cap(cmd) - cap(r.command)
		r.Learner, r.command = learner, cmd
	}
	return err
}

func refusalFor(err error) command.Reply {
	return command.AppendError(nil, command.CodeAborted, err.Error())
}
