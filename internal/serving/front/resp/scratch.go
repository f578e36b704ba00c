package resp

import "github.com/tallyhouse/tallyhouse/internal/serving/syntax"

// These methods size a reader's buffers. They need mu.

func (r *reader) memory() int {
	return cap(r.in) + cap(r.args)*argBytes + cap(r.translator.Out) + r.calls.Bytes() + cap(r.reply.buf) + cap(r.transaction.parts)
}

// spareScratch comes before a wait. A few kilobytes of input can have left a hundred of scratch.
func (r *reader) spareScratch() {
	if cap(r.args)*argBytes+r.calls.Bytes()+cap(r.translator.Out) > allowanceBytes && r.starved() {
		r.trimScratch()
		r.recount()
	}
}

// growInput follows a read that filled the buffer.
func (r *reader) growInput() {
	needed := len(r.in) == cap(r.in)
	switch starved := r.starved(); {
	case starved && needed && len(r.in) >= smallFrameBytes:
		r.endWith(errNoMemory)
	case starved:
		r.trim()
	case needed || cap(r.in) < fullReadBytes && r.user != nil:
		r.resizeInput(2 * cap(r.in))
	}
}

func (r *reader) resizeInput(size int) {
	r.in = append(make([]byte, 0, size), r.in...)
	// These point into the old buffer.
	clear(r.args[:cap(r.args)])
	r.translator.Args = nil
	r.recount()
}

// trimScratch gives back what only the last command needed.
func (r *reader) trimScratch() {
	r.args, r.translator, r.reply.buf = nil, syntax.Translator{}, nil
	r.calls.Trim()
}

// trim gives back the buffers that are not in use.
func (r *reader) trim() {
	r.trimScratch()
	if !r.transaction.open {
		r.transaction = transaction{}
	}
	r.resizeInput(len(r.in) + firstInputBytes)
	if r.idle() {
		r.trimPipeline()
	}
}

// shrinkInput follows a read of n bytes that did not fill the buffer.
func (r *reader) shrinkInput(n int) {
	if size := len(r.in) + max(2*n, smallFrameBytes); size < cap(r.in) {
		r.trimScratch()
		r.resizeInput(size)
	}
	r.activity.inputOversized = false
}
