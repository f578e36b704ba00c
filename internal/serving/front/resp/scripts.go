package resp

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/script/lua"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

//lint:file-ignore ST1005 The texts are Redis's, full stops included.

var errNoScript = errors.New("NOSCRIPT No matching script. Please use EVAL.")

// mostMissed bounds the scripts that a connection remembers as missing, and that one SCRIPT EXISTS asks for in vain.
const mostMissed = 16

// builder returns what makes this connection's calls.
func (r *request) builder() *script.Builder {
	r.calls.Owner = command.OwnerOf(r.user.Name())
	return &r.calls
}

// scriptBuilder is builder for a script, which carries its user's plans.
func (r *request) scriptBuilder() *script.Builder {
	b := r.builder()
	b.Plans, b.ListsPlans = r.user.PlansOfScripts(r.database)
	return b
}

// callOn encodes a command of package values.
func callOn(cmd *values.Command) encoder {
	return func(r *request, args [][]byte) (command.Command, error) { return valid(r.builder().Command(cmd, args)) }
}

func valid(call command.Command) (command.Command, error) {
	if err := call.Validate(); err != nil {
		return nil, fmt.Errorf("ERR %w", err)
	}
	return call, nil
}

// eval encodes EVAL or one of its variants. A call carries its script's source, so
// whichever replica gets it needs no cache.
func eval(byHash, readOnly bool) encoder {
	return func(r *request, args [][]byte) (command.Command, error) {
		source, rest := args[1], args[3:]
		keys, ok := syntax.ParseInt(args[2])
		switch {
		case !ok:
			return nil, syntax.ErrNotInteger
		case keys > int64(len(rest)):
			return nil, errors.New("ERR Number of keys can't be greater than number of args")
		case keys < 0:
			return nil, errors.New("ERR Number of keys can't be negative")
		}
		var h script.Hash
		if byHash {
			if h, source, ok = scriptFor(r, source); !ok {
				return nil, errNoScript
			}
		}
		call, err := valid(r.scriptBuilder().Eval(source, rest[:keys], rest[keys:], readOnly))
		if err != nil {
			return nil, err
		}
		if !byHash {
			h = r.server.scripts.Add(r.user.Name(), source)
		}
		r.noteReach(h, source)
		return call, nil
	}
}

// scriptFor is for EVALSHA, which runs on the loop unless it must ask a replica.
func scriptFor(r *request, hash []byte) (h script.Hash, source []byte, ok bool) {
	if h, ok = script.ParseHash(hash); !ok {
		return h, nil, false
	}
	if source, ok = r.server.scripts.Get(r.user.Name(), h); ok || r.server.scripts.Fetch == nil {
		return h, source, ok
	}
	if slices.Contains(r.missing, h) {
		return h, nil, false
	}
	wanted, began := userScript{r.user.Name(), h}, time.Now()
	_ = r.aside(nil, r.server.loading, func() error { // without a turn, the script is as good as missing
		if r.server.misses[wanted].After(began) {
			return nil
		}
		asked := time.Now()
		r.useScripts(func(ctx context.Context, user string) { source, ok = r.server.scripts.Find(ctx, user, hash) })
		if !ok {
			r.server.misses.note(wanted, asked)
		}
		return nil
	})
	if !ok && len(r.missing) < mostMissed {
		r.missing = append(r.missing, h)
	}
	return h, source, ok
}

// misses says when the replicas were last asked in vain for a script. That answer
// serves all who were waiting by then, since a silent replica makes each one slow.
type misses map[userScript]time.Time

type userScript struct {
	user string
	hash script.Hash
}

func (m *misses) note(wanted userScript, asked time.Time) {
	const most = 64
	if *m == nil || len(*m) == most {
		*m = misses{}
	}
	(*m)[wanted] = asked
}

// useScripts runs what may wait for other processes.
func (r *request) useScripts(use func(ctx context.Context, user string)) {
	ctx, cancel := context.WithTimeout(r.server.closed, timeouts.AskAboutScript)
	defer cancel()
	user := r.user.Name()
	r.unlocked(func() { use(ctx, user) })
}

func announceScript(r *request, news submit.ScriptNews) {
	r.useScripts(func(ctx context.Context, user string) {
		news.User = user
		r.server.scripts.Announce(ctx, news)
	})
}

// hearScript is announceScript for this process alone.
func hearScript(r *request, news submit.ScriptNews) {
	news.User = r.user.Name()
	r.server.scripts.Hear(news)
}

// scriptsExist asks the replicas for only so many that are missing here, since others wait for the turn.
func scriptsExist(r *request, hashes [][]byte) error {
	found := make([]int64, len(hashes))
	r.useScripts(func(ctx context.Context, user string) {
		missed := 0
		for i, hash := range hashes {
			h, ok := script.ParseHash(hash)
			if ok && missed < mostMissed {
				_, ok = r.server.scripts.Find(ctx, user, hash)
			} else if ok {
				_, ok = r.server.scripts.Get(user, h)
			}
			if ok {
				found[i] = 1
			} else {
				missed++
			}
		}
	})
	r.reply.array(len(found))
	for _, n := range found {
		r.reply.integer(n)
	}
	return nil
}

func answerScript(r *request, args [][]byte) error {
	switch sub, rest := args[0], args[1:]; {
	case isLoad(args):
		return loadScript(r, rest[0], announceScript)
	case syntax.Is(sub, "EXISTS") && len(rest) > 0:
		return scriptsExist(r, rest)
	case syntax.Is(sub, "FLUSH") && isFlushMode(rest):
		if err := r.user.AllowEverywhere("script|flush"); err != nil {
			return err
		}
		if err := r.begin(); err != nil {
			return err
		}
		r.auditAction("script flush", "")
		announceScript(r, submit.ScriptNews{Flush: true})
		return r.ok()
	}
	return errSubcommand("SCRIPT", args[0], "LOAD, EXISTS and FLUSH")
}

// isFlushMode accepts Redis's options, which make no difference here.
func isFlushMode(args [][]byte) bool {
	return len(args) == 0 || len(args) == 1 && (syntax.Is(args[0], "SYNC") || syntax.Is(args[0], "ASYNC"))
}

// isLoad takes the arguments of SCRIPT.
func isLoad(args [][]byte) bool { return len(args) == 2 && syntax.Is(args[0], "LOAD") }

func loadScript(r *request, source []byte, announce func(*request, submit.ScriptNews)) error {
	if _, err := valid(r.scriptBuilder().Eval(source, nil, nil, false)); err != nil {
		return err
	}
	var mistake command.Reply
	if r.unlocked(func() { mistake = lua.Check(source) }); mistake != nil {
		return errors.New(mistake.String())
	}
	announce(r, submit.ScriptNews{Source: source})
	r.reply.text(script.HashOf(source).String())
	return nil
}
