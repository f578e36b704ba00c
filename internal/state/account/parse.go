package account

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// syntaxes has each command as the reference writes it.
var syntaxes = [...]struct{ name, verb, arguments string }{
	OpCharge:    {"TH.CHARGE", "", "path [ID id] [meter n ..] [LEFT]"},
	OpBegin:     {"TH.BEGIN", "", "path id [AGAIN] [meter n ..] [LEFT]"},
	OpEnd:       {"TH.END", "", "path id [IFOPEN] [meter n ..]"},
	OpGrant:     {"TH.GRANT", "", "customer id n [EXPIRES ms]"},
	OpRefund:    {"TH.REFUND", "", "customer id n"},
	OpSet:       {"TH.ACCOUNT", "SET", "path [option value ..]"},
	OpGet:       {"TH.ACCOUNT", "GET", "path"},
	OpDelete:    {"TH.ACCOUNT", "DEL", "path"},
	OpList:      {"TH.ACCOUNT", "LIST", "prefix cursor [CUSTOMERS | SPENT percent | BELOW n]"},
	OpSetTier:   {"TH.TIER", "SET", "name [option value ..]"},
	OpGetTier:   {"TH.TIER", "GET", "name"},
	OpListTiers: {"TH.TIER", "LIST", ""},
}

var errNoCommand = errors.New("the commands are TH.CHARGE, TH.BEGIN, TH.END, TH.GRANT, TH.REFUND, TH.ACCOUNT SET, GET, DEL or LIST, and TH.TIER SET, GET or LIST")

// Parse makes a valid command of Redis's arguments, which begin with its name. The command points into them.
func Parse(c *Command, args [][]byte) error {
	for _, s := range syntaxes[OpCharge:] {
		if len(args) > 0 && isWord(args[0], s.name) {
			return ParseNamed(c, s.name, args[1:])
		}
	}
	return errNoCommand
}

// ParseNamed is Parse for a caller that has found the name, and gives it in upper case.
func ParseNamed(c *Command, name string, args [][]byte) error {
	p := parser{args: args}
	if *c = (Command{Op: p.op(name)}); c.Op == 0 {
		return errNoCommand
	}
	if c.Op != OpListTiers {
		c.Path = p.next()
	}
	p.rest(c)
	if c.Op.takesWindow() && p.takes("WITHIN") {
		p.window(c)
	}
	switch {
	case p.lacking || p.err == nil && len(p.args) > 0:
		return errSyntax(c.Op)
	case p.err != nil:
		return p.err
	}
	return c.Validate()
}

func errSyntax(op Op) error {
	s := syntaxes[op]
	words := strings.Fields(s.name + " " + s.verb + " " + s.arguments)
	if op.takesWindow() {
		words = append(words, "[WITHIN from before]")
	}
	return fmt.Errorf("the syntax is %s", strings.Join(words, " "))
}

// parser takes arguments off a list, and keeps its first error.
type parser struct {
	args    [][]byte
	lacking bool
	err     error
}

func (p *parser) fail(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *parser) next() (arg []byte) {
	if len(p.args) == 0 {
		p.lacking = p.lacking || p.err == nil
		return nil
	}
	arg, p.args = p.args[0], p.args[1:]
	return arg
}

// takes consumes the next argument if it is that word.
func (p *parser) takes(word string) bool {
	if len(p.args) == 0 || !isWord(p.args[0], word) {
		return false
	}
	p.args = p.args[1:]
	return true
}

// endsAt reports whether nothing but a window follows so many more arguments.
func (p *parser) endsAt(i int) bool { return len(p.args) == i || isWord(p.args[i], "WITHIN") }

func (p *parser) window(c *Command) {
	from := p.number("WITHIN")
	before := p.number("WITHIN")
	var err error
	c.Window, err = NewWindow(from, before)
	p.fail(err)
}

func (p *parser) number(what string) int64 {
	n, ok := command.ParseInt(p.next())
	if !ok {
		p.fail(fmt.Errorf("%s must be a whole number", what))
	}
	return n
}

func (p *parser) op(name string) Op {
	for op := OpCharge; op <= OpListTiers; op++ {
		if s := &syntaxes[op]; s.name == name && (s.verb == "" || p.takes(s.verb)) {
			return op
		}
	}
	return 0
}

// rest reads what follows the path.
func (p *parser) rest(c *Command) {
	switch c.Op {
	case OpCharge:
		if p.takes("ID") {
			if c.ID = p.next(); len(c.ID) == 0 {
				p.fail(errID)
			}
		}
		p.amounts(c)
	case OpBegin, OpEnd:
		c.ID = p.next()
		c.IfOpen = c.Op == OpEnd && p.takes("IFOPEN")
		c.Again = c.Op == OpBegin && p.takes("AGAIN")
		p.amounts(c)
	case OpGrant, OpRefund:
		c.ID, c.N = p.next(), p.number("the amount")
		if c.Promotion = c.Op == OpGrant && p.takes("EXPIRES"); c.Promotion {
			c.Expires = p.number("EXPIRES")
		}
	case OpList:
		p.listing(c)
	case OpSet, OpSetTier:
		for c.Change = new(Change); !p.endsAt(0); {
			name, value := p.next(), p.next()
			p.fail(c.Change.Set(name, value))
		}
	}
}

func (p *parser) amounts(c *Command) {
	var given [meters]bool
	for !p.endsAt(0) && p.err == nil {
		if c.Op != OpEnd && p.endsAt(1) && p.takes("LEFT") {
			c.Left = true
			return
		}
		name := p.next()
		switch m := slices.IndexFunc(meterNames[:], func(known string) bool { return isWord(name, known) }); {
		case m < 0 || Meter(m) == Requests:
			p.fail(fmt.Errorf("the meters are cost, tokens and units, and not %.70q", name))
		case given[m]:
			p.fail(fmt.Errorf("%s is given twice", meterNames[m]))
		default:
			c.Amounts[m], given[m] = p.number(meterNames[m]), true
		}
	}
}

func (p *parser) listing(c *Command) {
	var err error
	if c.Cursor, err = strconv.ParseUint(string(p.next()), 10, 64); err != nil {
		p.fail(errors.New("invalid cursor"))
	}
	switch {
	case p.takes("CUSTOMERS"):
		c.Filter = ListCustomers
	case p.takes("SPENT"):
		c.Filter, c.N = ListSpent, p.number("SPENT")
	case p.takes("BELOW"):
		c.Filter, c.N = ListBelow, p.number("BELOW")
	}
}

// isWord ignores case. The lengths must agree, or letters beyond ASCII could fold to those of the word.
func isWord(arg []byte, word string) bool {
	return len(arg) == len(word) && strings.EqualFold(string(arg), word)
}
