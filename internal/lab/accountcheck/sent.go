package accountcheck

import (
	"errors"
	"fmt"
	"slices"
)

// A deed is something that must count at most once, however often it was tried.
type deed struct {
	kind     string // "call", "receipt" or "payment"
	path, id string
}

// tries are what the replies say about one deed. Each amounts is what one try would add to the totals.
type tries struct {
	did   []amounts // these said that they took effect
	might []amounts
	done  bool // some reply shows that one of the tries took effect
}

// Sent notes a command and its reply, in any order. The reply is [Lost] if none came. Any other error means that it did not run.
func (a *Audit) Sent(words []string, reply any) {
	o, ok := parse(words)
	if _, failed := reply.(Error); !ok || failed && reply != Lost {
		return
	}
	switch o.verb {
	case "TIER SET":
		a.tiers[o.path] = a.tiers[o.path].with(o.options)
	case "CHARGE", "BEGIN":
		a.sentRequest(o, reply)
	case "END":
		if reply != int64(0) || o.word != "IFOPEN" {
			a.tries(deed{"receipt", o.path, o.id}).add(o.amounts, reply)
		}
	case "GRANT", "REFUND":
		a.tries(deed{"payment", o.path, o.id}).add(amounts{o.paymentTerms().total: o.n}, reply)
	}
}

// sentRequest knows that a repeat is granted just like the first try.
func (a *Audit) sentRequest(o order, reply any) {
	verdict, _ := reply.([]any)
	if len(verdict) > 0 && verdict[0] == int64(0) {
		return
	}
	d, effect := deed{"receipt", o.path, o.id}, o.amounts
	if o.verb == "BEGIN" {
		d.kind, effect = "call", amounts{"held": o.amounts["cost"]}
	} else if o.id == "" {
		d.kind = fmt.Sprint("charge ", len(a.deeds))
	}
	effect["requests"] = 1
	t := a.tries(d)
	t.might, t.done = append(t.might, effect), t.done || reply != Lost
}

func (a *Audit) tries(d deed) *tries {
	if a.deeds[d] == nil {
		a.deeds[d] = new(tries)
	}
	return a.deeds[d]
}

// add is for a command that answers 0 to a repeat.
func (t *tries) add(effect amounts, reply any) {
	switch reply {
	case Lost:
		t.might = append(t.might, effect)
	case int64(0):
		t.done = true
	default:
		t.did, t.done = append(t.did, effect), true
	}
}

// effects returns those of which exactly one is the deed's.
func (t *tries) effects() ([]amounts, error) {
	switch {
	case len(t.did) > 1:
		return nil, errors.New("it counted twice")
	case len(t.did) == 1:
		return t.did, nil
	case !t.done:
		return slices.Concat(t.might, []amounts{{}}), nil
	case len(t.might) == 0:
		return nil, errors.New("it was taken for a repeat, but no try can have counted")
	}
	return t.might, nil
}

// bounds returns the least and the most that a customer can have of each total, of cost, and of calls and held.
func (a *Audit) bounds(customer string) (least, most amounts, err error) {
	least, most = amounts{}, amounts{}
	for d, t := range a.deeds {
		if !covers(customer, d.path) {
			continue
		}
		effects, err := t.effects()
		if err != nil {
			return nil, nil, fmt.Errorf("invariant 2: the %s %q of %s: %w", d.kind, d.id, d.path, err)
		}
		for _, name := range sentTotals {
			low, high := extremes(effects, name)
			least[name], most[name] = least[name]+low, most[name]+high
		}
		if end := a.deeds[deed{"receipt", d.path, d.id}]; d.kind == "call" && (end == nil || !end.done) {
			_, high := extremes(effects, "held")
			most["calls"], most["held"] = most["calls"]+1, most["held"]+high
		}
	}
	return least, most, nil
}

// sentTotals are those that follow from what was sent.
var sentTotals = []string{"cost", "requests", "tokens", "units", "topped_up", "promoted", "refunded"}

func extremes(effects []amounts, name string) (low, high int64) {
	low, high = effects[0][name], effects[0][name]
	for _, effect := range effects {
		low, high = min(low, effect[name]), max(high, effect[name])
	}
	return low, high
}
