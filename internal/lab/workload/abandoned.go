package workload

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// An abandoned hold or call is never ended, as when its gateway has died. It is booked as free,
// so the audit shows whether its lapse gave everything back.

func (s *Stream) validateAbandoned() error {
	if s.Abandoned < 0 || s.Abandoned > 1 || s.Abandoned > 0 && !s.has("reserve") && !s.isOfAccounts() && len(s.Checks) == 0 {
		return errors.New("abandoned must be from 0 to 1, and is for reserve, request, call and account")
	}
	return nil
}

// abandons goes by the high bits of the id, since the low ones decide what is charged.
func (s *Stream) abandons(r *Request) bool { return float64(r.id>>32) < s.Abandoned*(1<<32) }

// lapsesWithin is how long any of the streams' abandoned holds may stay open.
func (s *Spec) lapsesWithin() (longest time.Duration) {
	for _, stream := range s.Streams {
		lifeMs := stream.ttlMs()
		if stream.isOfAccounts() {
			lifeMs = 2 * stream.leaseMs()
		}
		if stream.Abandoned > 0 {
			longest = max(longest, time.Duration(lifeMs*1e6+holdMargin))
		}
	}
	return longest
}

// countAtRest reads the counters and customers once nothing is held.
func (r *run) countAtRest(ctx context.Context, stage string) ([]Tally, error) {
	if wait := r.Spec.lapsesWithin(); wait > 0 {
		r.setStage("waiting for lapses", 0)
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return r.sweep(ctx, sweep{stage: stage, covers: (*Stream).audited, encode: (*plan).encodeCount, take: (*plan).takeAtRest})
}

func (p *plan) takeAtRest(index uint32, reply *frame, raw []byte, tally *Tally) bool {
	if p.ofAccounts && p.Abandoned > 0 && reply.kind != '-' {
		numbers := map[string]int64{}
		flatten(raw, "", numbers)
		if calls, held := numbers["/calls"], numbers["/held"]; calls != 0 || held != 0 {
			tally.note(fmt.Sprintf("%s still has %d calls, which hold %d", p.appendKey(nil, 0, index), calls, held))
		}
	}
	return p.takeCount(index, reply, raw, tally)
}
