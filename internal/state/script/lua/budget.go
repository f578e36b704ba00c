package lua

import (
	"context"
	"fmt"

	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
)

// The limits on one run. A rate limiter takes a few hundred steps and a few KiB.
const (
	// MaxSteps is about 5 ms of work. A step is one instruction, or as much time.
	MaxSteps = 250_000
	// MaxBytes counts all that a script allocates, whether or not it keeps it.
	MaxBytes = 4 << 20
	// A script that reads a long log back must go through it. So each element of a reply of longReplyElements
	// or more raises both limits, up to MostSteps, which is also the limit on a whole command, and mostBytes.
	longReplyElements, stepsPerElement, bytesPerElement = 1000, 64, 256
	MostSteps, mostBytes                                = 1 << 20, 2 * MaxBytes
	// MaxReplyBytes leaves room for a value of the greatest size.
	MaxReplyBytes = 56 << 10

	// maxDepth bounds calls, and the nesting of syntax, patterns and JSON.
	maxDepth = 200
	// maxReplyDepth also ends the conversion of a table that contains itself.
	maxReplyDepth = 32
	// maxProtectedCalls bounds the nesting of pcall, since each level has its own stack.
	maxProtectedCalls = 8
	// maxResults is Lua's limit on the values of one unpack.
	maxResults = 8000
	// maxStackSlots holds the most results twice, as passing them on requires.
	maxStackSlots = 3 * maxResults
	// maxOpenUpvalues bounds a list that gopher-lua walks at every return.
	maxOpenUpvalues = 100
)

// Prices, from measurements of gopher-lua. TestHostileScripts holds them to the truth.
const (
	bytesCopiedPerStep  = 64
	bytesScannedPerStep = 16
	slotsScannedPerStep = 8
	stepsPerLibraryCall = 3
	stepsPerCommand     = 50
	stepsPerError       = 2500 // gopher-lua formats a stack trace for each
	stepsPerInterpreter = 2500

	bytesPerString   = 16
	bytesPerTable    = 128
	bytesPerClosure  = 128
	bytesPerUpvalue  = 64
	bytesPerSlot     = 48   // of an array, with the copies that growing it leaves behind
	bytesPerKey      = 256  // in two maps and a list
	bytesPerFirstKey = 2560 // the first map is made with room for 32
)

func init() {
	// Integer keys below this are stored in an array, which is filled up to them. No
	// loop can make a list this long within MaxSteps.
	glua.MaxArrayIndex = 1 << 16
	// One instruction follows up to this many __index tables.
	glua.MaxTableGetLoop = 8
	// Otherwise a call with many arguments copies them into a table named arg.
	glua.CompatVarArg = false
}

// budget is what a run has used. To pass a limit ends the run, whatever pcall it is in.
type budget struct {
	steps, bytes int
	// readBack counts the elements that have raised the limits.
	readBack int
	stopped  string // the error that ended the run
	// surcharge is added to each instruction once one could follow a chain of metatables.
	surcharge int
}

func (b *budget) spend(steps int) {
	if b.steps += steps; b.steps > MaxSteps {
		b.checkSteps()
	}
}

func (b *budget) checkSteps() {
	if most := min(MaxSteps+b.readBack*stepsPerElement, MostSteps); b.steps > most {
		b.stop("ERR script stopped: it took more than %d steps", most)
	}
}

// allowFor is told the length of each reply that is a list.
func (b *budget) allowFor(elements int) {
	if elements >= glua.MaxArrayIndex {
		b.stopLongList()
	}
	if elements >= longReplyElements {
		b.readBack += elements
	}
}

// stopLongList is for one that would not fit in a table's array, and so would have a wrong length.
func (b *budget) stopLongList() {
	b.stop("ERR script stopped: a list may have at most %d elements", glua.MaxArrayIndex-1)
}

// allocate pays for memory before it is taken.
func (b *budget) allocate(bytes int) {
	most := min(MaxBytes+b.readBack*bytesPerElement, mostBytes)
	if b.bytes += min(bytes, most+1); b.bytes > most {
		b.stop("ERR script stopped: it allocated more than %d MiB", most>>20)
	}
	b.spend(bytes / bytesCopiedPerStep)
}

// scan pays for reading through a value, if it is a string.
func (b *budget) scan(v glua.LValue) {
	if s, ok := v.(glua.LString); ok {
		b.spend(len(s) / bytesScannedPerStep)
	}
}

func (b *budget) stop(format string, args ...any) {
	b.stopped = fmt.Sprintf(format, args...)
	b.unwind()
}

// unwind panics with what gopher-lua takes for an error that has its stack trace already.
func (b *budget) unwind() { panic(&glua.ApiError{Object: glua.LNil, StackTrace: "stopped"}) }

// instructionCounter is a context, since gopher-lua calls its Done before each instruction.
type instructionCounter struct {
	context.Context
	*budget
}

func (c *instructionCounter) Done() <-chan struct{} {
	c.spend(1 + c.surcharge)
	return nil
}
