package check

import (
	"math"
	"strconv"
)

type verb uint8

const (
	verbAdd verb = iota
	verbIncr
	verbDebit
	verbReserve
	verbSettle
	verbTake
	verbThrottle
	verbWindow
	verbSlide
	verbGet
	verbMGet
	verbGetDel
	verbSet
	verbSetNX
	verbDel
	verbExists
	verbType
	verbExpire
	verbTTL
	verbPersist
	verbInspect
	verbSpend
	verbPlan
)

// action is what a command does to one key.
type action struct {
	verb verb
	// key indexes the command's keys.
	key int32
	n   int64
	// ms is a time to live, a deadline, a period, or the unit of TTL's reply.
	ms           float64
	limit, burst int64
	hold         string
	flags        flag
	reply        reply
	// The first action of a SPEND has spend, and a TH.PLAN SET has terms.
	spend *spend
	terms *terms
}

type flag uint32

const (
	flagNX flag = 1 << iota
	flagXX
	flagGT
	flagLT
	flagGet
	flagKeepTTL
	flagExpires
	flagAbsolute
	// flagUncharged marks a check of a TH.ALL that was refused as a whole.
	flagUncharged
	// flagVerdictOnly marks a check whose key is named twice in its TH.ALL.
	flagVerdictOnly
	// flagMixedRates marks a check on a key that other checks give another rate.
	flagMixedRates
	// flagReused marks a reserve or a settle of a name that is reserved more than once, and
	// flagMayRepeat every check of a TH.ALL with such a reserve. flagFormat7 goes with the first: see Op.
	flagReused
	flagMayRepeat
	flagFormat7
	// flagJoint marks a check of a TH.HOLD or a TH.CLOSE.
	flagJoint
	// flagFormat8 marks every action of an op with Format8.
	flagFormat8
	// flagFormat10 marks every action of a command that is tried by the rules of that format.
	flagFormat10
	// flagFirstRoom marks every action of a firstRoom.
	flagFirstRoom
)

func (a *action) has(f flag) bool { return a.flags&f != 0 }

// clause is a plain command: the whole of an op, or one part of a transaction.
type clause struct {
	actions []action
	form    form
	reply   reply
	// reservesElsewhere marks the part of a TH.ALL on one key, if it has a reserve on another.
	reservesElsewhere bool
	// joint is nil unless it is a TH.HOLD or a TH.CLOSE.
	joint *joint
}

// form says how a clause's reply is made from its actions.
type form uint8

const (
	formEach  form = iota // every action has its own reply
	formCount             // the reply counts the keys that existed
	formAll               // TH.ALL
)

// command is an op, parsed.
type command struct {
	// inFormat10 is the same command by that format's rules, if they may apply.
	inFormat10 *command
	// mayFindOldDebts means that earlier formats may have left debts without marks.
	mayFindOldDebts bool

	op      *Op
	keys    []string
	clauses []clause
	// onceMs is the time to live of a TH.ONCE id, which is then the last key.
	onceMs float64
	// call and ret are the op's, except that a lost command never returns.
	call, ret int64
	lost      bool
	conn      uint64
	// garbled marks a reply of the wrong shape, which no order explains.
	garbled bool

	// Set once the command is in a group.
	slots  []int32    // keys, as indexes into the group's
	after  []*command // what its connection sent just before on its keys
	index  int
	pinned bool     // see layRails
	twin   *command // if lost, the lost command before it with the same words
	plain  *posting // see narrow
}

const never = math.MaxInt64

// onceKey gives a TH.ONCE id a name that no sensible key has.
func onceKey(id string) string { return "\x00TH.ONCE " + id }

// Transaction is the Args of an op that stands for MULTI, the commands and
// EXEC. Its Reply is EXEC's.
func Transaction(commands ...[]string) []string {
	args := []string{"EXEC"}
	for _, c := range commands {
		args = append(append(args, strconv.Itoa(len(c))), c...)
	}
	return args
}

// inert reports that the command, by its reply, changed nothing.
func (c *command) inert() bool {
	for i := range c.clauses {
		for j := range c.clauses[i].actions {
			if !c.clauses[i].actions[j].inert() {
				return false
			}
		}
	}
	return c.onceMs == 0
}

func (a *action) inert() bool {
	if a.has(flagJoint) && !a.has(flagUncharged) {
		return false // even with nothing to charge, it changes its hold
	}
	if a.has(flagFirstRoom) {
		return true
	}
	switch a.verb {
	case verbGet, verbMGet, verbExists, verbType, verbTTL, verbInspect:
		return true
	case verbDebit, verbSpend, verbTake, verbWindow, verbSlide:
		return a.n == 0 || (a.reply.refused() || a.has(flagUncharged)) && !a.has(flagMixedRates) || a.reply.failed()
	case verbSettle:
		return a.reply.refused() && !a.has(flagReused) || a.reply.failed()
	case verbReserve:
		return a.reply.refused() || a.has(flagUncharged) || a.reply.failed()
	}
	return a.reply.failed()
}
