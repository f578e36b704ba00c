package account

import (
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var (
	errOtherPayment   = errors.New("that id belongs to a different payment")
	errRefundTooLarge = errors.New("more would be refunded than was ever paid from the balance")
	errExpired        = errors.New("EXPIRES has passed: it is a date in Unix milliseconds, and neither seconds nor a length")
	errPromotions     = fmt.Errorf("a customer has at most %d live promotions", maxPromotions)
)

// payment is the record of a TH.GRANT or a TH.REFUND, by which a repeat is known.
type payment struct {
	end int64
	paymentTerms
}

type paymentTerms struct {
	refund, promotion bool
	n, expires        int64
}

func (p *payment) code(c *codec) {
	c.word(&p.end)
	c.flag(&p.refund)
	c.flag(&p.promotion)
	c.word(&p.n)
	c.word(&p.expires)
}

func (m *Machine) pay(dst []byte, c *Command, now int64) (command.Reply, error) {
	ch := &m.chain
	if err := ch.loadKnown(now); err != nil {
		return nil, err
	}
	p := payment{ch.served + ch.service.doubt(ch.now()) + paymentLife, paymentTerms{c.Op == OpRefund, c.Promotion, c.N, c.Expires}}
	if first := new(payment); m.store.read(PlaceOfID, ch.names.bytes, first) && first.end > ch.served {
		if first.paymentTerms != p.paymentTerms {
			return nil, errOtherPayment
		}
		ch.saveCustomer()
		return appendBool(dst, false), nil
	}
	if p.promotion && p.expires <= ch.now() && !ch.customer.inFormat10 {
		return nil, errExpired
	}
	if err := p.applyTo(&ch.customer.wallet, ch.now()); err != nil {
		return nil, err
	}
	if err := ch.save(); err != nil {
		return nil, err
	}
	m.store.write(PlaceOfID, KindPayment, ch.names.bytes, &p)
	return appendBool(dst, true), nil
}

func (p paymentTerms) applyTo(w *wallet, now int64) error {
	switch {
	case p.refund && w.totals[totalRefunded]+p.n > w.totals[totalFromBalance]:
		return errRefundTooLarge
	case p.refund:
		w.count(totalRefunded, p.n)
	case !p.promotion:
		w.count(totalToppedUp, p.n)
	case !w.promote(promotion{p.n, p.expires}, now):
		return errPromotions
	}
	return nil
}
