package sim

import (
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// strandedTrialShare of the seeds end with another cluster, in which tries of
// orders are stranded until their ids have ended, and perhaps been forgotten.
const strandedTrialShare = 0.05

// tryStranded runs such a cluster, and reports as this one.
func (w *world) tryStranded() {
	s := randomShape(w.rand)
	s.replicas, s.sessionHorizon = max(s.replicas, 3), time.Hour
	trial := w.newTrial(s)
	trial.reached, trial.scripted = w.reached, true
	trial.tracef("a new cluster, in which tries will be stranded: %+v", trial.shape)
	if trial.strandTries(); trial.err != nil {
		w.failf("in the cluster of stranded tries, %w", trial.err)
	}
}

// purchase adds one to its key, under an id that outlasts all its tries.
type purchase struct {
	key   string
	try   spoken
	tries []*request
}

const idLife = 600 * ms

func (w *world) newPurchase(number int) *purchase {
	key, id := fmt.Sprint("order", number), fmt.Sprint("id", number)
	inner := incrBy(key, 1)
	try := spoken{
		append([]string{"TH.ONCE", id, fmt.Sprint(idLife.Milliseconds())}, inner.args...),
		append(command.AppendOnce(nil, []byte(id), idLife.Milliseconds()), inner.command...),
	}
	if w.chance(0.3) {
		try.command = eval(check.RelayScript, []string{id, key}, try.args...)
	}
	return &purchase{key: key, try: try}
}

func (o *purchase) sendOn(c *conn) {
	if c != nil {
		o.tries = append(o.tries, c.send(o.try.args, o.try.command))
	}
}

// strandTries sends one try of each order to a replica that is then cut off, or through
// an edge whose links hold it. Another try goes elsewhere, earlier or later.
func (w *world) strandTries() {
	w.healAll()
	victim, stuck := pick(w.rand, w.machines...), w.newWitness("stuck")
	elsewhere := w.machines[(victim.id+1)%w.replicas]
	w.runFor(50 * ms)
	strandedFor := idLife + w.upTo(pick(w.rand, idLife, 7*time.Second))
	stuck.heldUntil = w.now + strandedFor
	strandAt := w.upTo(idLife * 2 / 3)
	var orders []*purchase
	for number := range 6 {
		o := w.newPurchase(number)
		orders = append(orders, o)
		w.after(w.upTo(idLife*2/3), func() { o.sendOn(w.dial(elsewhere)) })
		w.after(strandAt, func() { o.sendOn(pick(w.rand, w.dial(victim), stuck.dial())) })
	}
	w.runFor(strandAt)
	w.eachLink(func(from, to int) { w.links[from][to].cut = from == victim.id || to == victim.id })
	if w.runFor(strandedFor - strandAt); w.chance(0.3) {
		victim.kill()
	}
	w.healAll()
	for _, o := range orders {
		w.requireOneCharge(o)
	}
	w.finish()
	w.reach("stranded a try beyond its id's life")
}

func (w *world) requireOneCharge(o *purchase) {
	w.insist(pick(w.rand, w.machines...), func() spoken { return get(o.key) })
	answered := false
	for _, try := range o.tries {
		answered = answered || try.ran()
	}
	if got := w.requests[len(w.requests)-1].reply.String(); w.err == nil && got != `"1"` && (answered || got != "nil") {
		w.failf("the tries of %v have added %s", o.try.args, got)
	}
}
