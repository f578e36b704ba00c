package lua

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// maxProgramBytes bounds the cache of compiled scripts. It holds about a hundred limiters.
	maxProgramBytes = 4 << 20
	// maxInterpreters bounds those that wait for their next run. Each takes about 100 KiB.
	maxInterpreters = 16
)

// Engine runs the scripts of all users, one at a time.
//
// An interpreter only ever runs one script for one caller. The script counts as well as
// the caller, since many services may log in as one user.
type Engine struct {
	programs     map[string]*program // by source
	programBytes int
	seats        []seat // the most recently used first
}

// Caller is the user of a connection, and what its call says of the user behind that one, if it is an edge.
type Caller struct {
	User  string
	Owner command.Owner
	Trail uint64
}

// seat is an interpreter, and the only caller and script that may use it.
type seat struct {
	caller  Caller
	program *program
	*interpreter
}

// CallFunc runs one redis.call. The arguments and the reply last only until the next.
// A fatal reply is an error that ends the script.
type CallFunc func(args [][]byte) (reply command.Reply, fatal bool)

// New returns an Engine.
func New() *Engine { return &Engine{programs: map[string]*program{}} }

// Run runs a script.
func (e *Engine) Run(caller Caller, source []byte, keys, args [][]byte, call CallFunc) Result {
	p, compiling := e.programs[string(source)], 0
	if p == nil {
		p = compile(source)
		if compiling = p.cost.steps; p.failure != nil {
			return Result{Reply: p.failure, Aborted: p.tooLarge, Steps: compiling}
		}
		e.remember(source, p)
	}
	in, preparing := e.interpreterFor(caller, p)
	result := in.execute(p, source, keys, args, run{call: call})
	result.Steps += compiling + preparing
	return result
}

func (e *Engine) remember(source []byte, p *program) {
	if e.programBytes += p.cost.bytes; e.programBytes > maxProgramBytes {
		clear(e.programs)
		e.programBytes, e.seats = p.cost.bytes, nil
	}
	e.programs[string(source)] = p
}

// interpreterFor also returns the work of making the interpreter, if there was none.
func (e *Engine) interpreterFor(caller Caller, p *program) (_ *interpreter, steps int) {
	i := slices.IndexFunc(e.seats, func(s seat) bool { return s.program == p && s.caller == caller })
	if i < 0 {
		i, steps = min(len(e.seats), maxInterpreters-1), stepsPerInterpreter
		e.seats = append(e.seats[:i], seat{caller, p, newInterpreter()})
	}
	found := e.seats[i]
	copy(e.seats[1:], e.seats[:i])
	e.seats[0] = found
	return found.interpreter, steps
}
