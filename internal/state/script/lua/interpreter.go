package lua

import (
	"context"
	"crypto/sha1"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Result is the outcome of a script.
type Result struct {
	Reply command.Reply
	// Aborted says that a limit or a fatal call ended the script, whose writes must be
	// dropped. After an ordinary error they stay, as in Redis.
	Aborted bool
	Steps   int // the work done, compiling included
}

// interpreter runs scripts, one at a time. Between runs it holds no value that a script has made.
type interpreter struct {
	run

	globals *glua.LTable
	// guard stands in for the globals of a script that assigns to one. It is empty, so
	// each assignment meets its __newindex.
	guard     *glua.LTable
	operators []glua.LValue
	// stringMetatable is the real one. A script that asks is shown shownMetatable.
	stringMetatable, shownMetatable *glua.LTable

	// threads has one for the script and one for each level of pcall. An error closes all
	// the upvalues of its thread, which would cut the caller's closures off from its locals.
	threads []*glua.LState

	// Most commands fit in these, and then need no memory of their own.
	commandArgs  [16][]byte
	commandBytes [512]byte
}

// run is everything that a script can change.
type run struct {
	budget
	call       CallFunc
	depth      int    // of pcall
	raisedAt   string // the position of the error in flight, unless gopher-lua raised it
	raised     bool
	resp3      bool
	longestKey int                 // of any table
	random     *rand.Rand          // after math.randomseed
	addresses  map[glua.LValue]int // what tostring shows in place of real ones
}

func newInterpreter() *interpreter {
	in := new(interpreter)
	in.openLibraries()
	return in
}

// execute runs a script that has compiled.
func (in *interpreter) execute(p *program, source []byte, keys, args [][]byte, fresh run) (result Result) {
	in.run = fresh
	defer func() {
		if cause := recover(); cause != nil {
			if in.stopped == "" {
				in.stopped = fmt.Sprint("ERR script stopped: the interpreter failed: ", cause)
			}
			result.Reply, result.Aborted = errorReply(in.stopped), true
		}
		result.Steps = in.steps
		in.forget()
	}()
	keyList, argList := in.stringList(keys), in.stringList(args)
	in.setGlobal("KEYS", keyList)
	in.setGlobal("ARGV", argList)

	thread := in.thread()
	thread.Push(in.link(thread, p))
	if failure := in.protect(thread, 0, 1); failure != nil {
		result.Reply = errorReply(fmt.Sprintf("%s script: %x, on @%s.", in.describe(failure), sha1.Sum(source), strings.TrimSuffix(in.raisedAt, ":")))
		return result
	}
	result.Reply = in.appendReply(make([]byte, 0, 32), thread.Get(1), 0)
	return result
}

// keptThreads serve a script with one level of pcall. Deeper ones are rare, and each takes 25 KiB.
const keptThreads = 2

// forget drops every reference to what a run has made. A frame that has returned still
// points at its function, and so at all that the function has captured.
func (in *interpreter) forget() {
	in.run = run{}
	in.setGlobal("KEYS", glua.LNil)
	in.setGlobal("ARGV", glua.LNil)
	clear(in.commandArgs[:])
	in.threads = slices.Delete(in.threads, min(keptThreads, len(in.threads)), len(in.threads))
	for _, thread := range in.threads {
		thread.Reset()
	}
}

// link gives a compiled script its operators, and returns the function that is the script.
// Each run has its own, since the operators are variables that wrong code could assign to.
func (in *interpreter) link(thread *glua.LState, p *program) glua.LValue {
	paid, env := in.budget, in.globals
	if p.assignsGlobals {
		env = in.guard
	}
	thread.Push(&glua.LFunction{Env: env, Proto: p.proto})
	for _, operator := range in.operators {
		thread.Push(operator)
	}
	thread.Call(len(in.operators), 1)
	main := thread.Get(1)
	thread.SetTop(0)
	in.budget = paid // this was not the script's work
	return main
}

// thread returns the one for the present level of pcall.
func (in *interpreter) thread() *glua.LState {
	if in.depth == len(in.threads) {
		const firstSlots, slotsPerGrowth = 256, 4096
		thread := glua.NewState(glua.Options{
			CallStackSize: maxDepth, RegistrySize: firstSlots, RegistryGrowStep: slotsPerGrowth, RegistryMaxSize: maxStackSlots,
		})
		thread.SetContext(&instructionCounter{context.Background(), &in.budget})
		thread.SetMetatable(glua.LString(""), in.stringMetatable)
		in.threads = append(in.threads, thread)
	}
	return in.threads[in.depth]
}

// protect calls the function on a thread's stack, and returns its error, or Go's nil.
func (in *interpreter) protect(thread *glua.LState, args, results int) (failure glua.LValue) {
	err, _ := thread.PCall(args, results, nil).(*glua.ApiError)
	switch {
	case err == nil:
		return nil
	case in.stopped != "":
		in.unwind()
	case err.Type == glua.ApiErrorPanic:
		in.stop("ERR script stopped: the interpreter failed: %s", err.Object)
	}
	in.spend(stepsPerError)
	if in.raised {
		in.raised = false
		return err.Object
	}
	position, message, _ := strings.Cut(err.Object.String(), " ")
	if in.raisedAt = position; message == "stack overflow" || message == "registry overflow" {
		in.stopTooDeep()
	} else if message == "too many recursions in gettable" {
		in.stopLongChain()
	}
	return in.text(strings.TrimSpace(position + " " + inLuasWords(message)))
}

func (b *budget) stopTooDeep() { b.stop("ERR script stopped: stack overflow") }

func (b *budget) stopLongChain() {
	b.stop("ERR script stopped: a chain of __index or __newindex has more than %d tables", glua.MaxTableGetLoop)
}

// inLuasWords rewords an error of gopher-lua's. Lua would also name the variable.
func inLuasWords(message string) string {
	var operation, left, right string
	scans := func(format string, words ...any) bool {
		_, err := fmt.Sscanf(message, format, words...)
		return err == nil
	}
	if kind, ok := strings.CutPrefix(message, "attempt to index a non-table object("); ok {
		kind, _, _ = strings.Cut(kind, ")")
		return "attempt to index a " + kind + " value"
	}
	switch {
	case scans("cannot perform %s operation between %s and %s", &operation, &left, &right):
		if left == "number" {
			left = right
		}
		return "attempt to perform arithmetic on a " + left + " value"
	case scans("attempt to compare %s with %s", &left, &right) && left == right:
		return "attempt to compare two " + left + " values"
	case message == "__unm undefined":
		return "attempt to perform arithmetic on a value that is not a number"
	case message == "attempt to call a non-function object":
		return "attempt to call a value that is not a function"
	}
	return message
}

// describe is the text of an error that ended a script.
func (in *interpreter) describe(failure glua.LValue) string {
	if t, ok := failure.(*glua.LTable); ok {
		if text, ok := toString(t.RawGetString("err")); ok {
			return text
		}
		return "ERR unknown error"
	}
	return "ERR " + in.show(failure)
}

// maxErrorBytes cuts short an error that quotes a long string.
const maxErrorBytes = 4 << 10

func errorReply(text string) command.Reply { return appendError(nil, text) }

func appendError(dst []byte, text string) command.Reply {
	return command.AppendError(dst, command.CodeVerbatim, oneLine(text[:min(len(text), maxErrorBytes)]))
}

var lineBreaks = strings.NewReplacer("\r", " ", "\n", " ")

// oneLine keeps a status or an error from ending early, and so forging the next reply.
func oneLine(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return lineBreaks.Replace(text)
}
