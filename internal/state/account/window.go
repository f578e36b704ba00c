package account

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Window says when one try of a command may run: from From on, and before Before, by its customer's time. The zero value is always.
//
// A sender that has given a try up lets the next one's window begin where that one's ends. A customer's time
// never goes back, so once the later try has been answered, the earlier one can no longer run.
type Window struct{ From, Before int64 }

var errWindow = fmt.Errorf("WITHIN takes a time and a later one, in Unix milliseconds up to %d", MaxDate)

// NewWindow fails unless a command can have it.
func NewWindow(from, before int64) (Window, error) {
	if from < 0 || before <= from || before > MaxDate {
		return Window{}, errWindow
	}
	return Window{from, before}, nil
}

func (w Window) isGiven() bool { return w != Window{} }

var errTakesNoWindow = errors.New("only a command that changes something takes WITHIN")

func (op Op) takesWindow() bool { return op <= OpSet || op == OpDelete || op == OpSetTier }

func (w Window) validateFor(op Op) error {
	if !op.takesWindow() {
		return errTakesNoWindow
	}
	_, err := NewWindow(w.From, w.Before)
	return err
}

// A window is encoded behind all other arguments, where format 10 finds the command malformed.

func (w Window) append(dst []byte) []byte {
	if !w.isGiven() {
		return dst
	}
	dst = binary.AppendVarint(dst, w.From)
	return binary.AppendVarint(dst, w.Before)
}

func decodeWindow(encoded []byte) (Window, error) {
	r := command.NewReader(encoded)
	from := r.Varint()
	before := r.Varint()
	w, err := NewWindow(from, before)
	if err != nil || r.Broken() || !r.Done() {
		return Window{}, errMalformed
	}
	return w, nil
}

// HasWindow takes a valid op on an account or a tier.
func HasWindow(op *command.Op) bool {
	var c Command
	if op.Kind == command.KindAccount {
		return c.decodeArguments(op, format.Eleven) == nil && c.Window.isGiven()
	}
	return !op.CopiesPlan() && c.DecodeTier(op, format.Eleven) == nil && c.Window.isGiven()
}

// check returns a Miss unless the time is within a window that is given.
func (w Window) check(now int64) error {
	if now < w.From || now >= w.Before {
		return Miss{TimeMs: now, IsLate: now >= w.Before}
	}
	return nil
}

// checkTraceless is for a try whose answer would leave no record of its time. An earlier
// try could then still run at an earlier time, until the agreed clock has passed its window.
func (w Window) checkTraceless(now, agreed int64) error {
	if agreed < w.From {
		return Miss{TimeMs: now}
	}
	return nil
}

// CheckForTier returns a Miss unless a change of a tier may run. A tier keeps no time of its own.
func (w Window) CheckForTier(at Moment) error {
	if !w.isGiven() {
		return nil
	}
	if err := w.check(at.Now); err != nil {
		return err
	}
	return w.checkTraceless(at.Now, at.Agreed)
}

// Miss is the error of a try that has come outside its window, and has not run.
type Miss struct {
	// TimeMs is the customer's time, by which the sender can set its next window.
	TimeMs int64
	IsLate bool
}

const textOfMiss = ": the time is "

func (m Miss) Error() string {
	if m.IsLate {
		return "late" + textOfMiss + strconv.FormatInt(m.TimeMs, 10)
	}
	return "early" + textOfMiss + strconv.FormatInt(m.TimeMs, 10)
}

// MissOf recognises one in the text of an ERR.
func MissOf(text string) (timeMs int64, isLate, ok bool) {
	side, number, _ := strings.Cut(text, textOfMiss)
	timeMs, err := strconv.ParseInt(number, 10, 64)
	return timeMs, side == "late", err == nil && (side == "late" || side == "early")
}

// runWithin runs a request that has a window.
func (m *Machine) runWithin(dst []byte, r *Request) (command.Reply, error) {
	now := m.chain.timeAt(m.moment.Now)
	if err := r.Window.check(now); err != nil {
		return nil, err
	}
	m.chain.hasSaved = false
	reply, err := m.runOp(dst, r)
	if !m.chain.hasSaved {
		if miss := r.Window.checkTraceless(now, m.moment.Agreed); miss != nil {
			return nil, miss
		}
	}
	return reply, err
}
