package envoy

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc/metadata"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// attemptEnd ends the call a with 7 tokens, as an Envoy does that counts its attempts.
func (s selling) attemptEnd(attempt string) {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(s.t.Context(), "x-envoy-attempt-count", attempt), 5*time.Second)
	defer cancel()
	rls.NewRateLimitServiceClient(s.conn).ShouldRateLimit(ctx, makeRequest("shop", "step=end,level=acme,level=ann,call=a hits=7"))
}

func TestOnlyARefusalThatIsSureOfItSaysThatNothingIsHeld(t *testing.T) {
	s := startSelling(t, Config{})
	const tooDear, cheap = "step=begin,level=acme,call=a hits=5000", "step=begin,level=acme,call=b hits=1"
	for _, c := range []struct {
		attempt     string
		descriptors []string
		held        string
	}{
		{"1", []string{tooDear}, "nothing"},
		{"1", []string{"step=other,level=acme,call=a", cheap}, "nothing"},
		{"2", []string{tooDear}, ""},
		{"", []string{tooDear}, ""},
		{"1", []string{tooDear, cheap}, ""},
		{"1", []string{cheap}, ""},
	} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "x-envoy-attempt-count", c.attempt)
		response, err := rls.NewRateLimitServiceClient(s.conn).ShouldRateLimit(ctx, makeRequest("shop", c.descriptors...))
		if held := response.GetDynamicMetadata().GetFields()["held"].GetStringValue(); err != nil || held != c.held {
			t.Errorf("attempt %q at %s got %v, %v", c.attempt, c.descriptors, response, err)
		}
	}
}

func (s selling) awaitConfirmation() {
	b := s.server.reports.backlog
	eventually(s.t, "the edge knows that its answer has come", func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.bySerial[1] != nil && !b.bySerial[1].End.MayBeRepeated
	})
}

func TestAnEndThatEnvoyRepeatsIsChargedOnceHoweverLongItWaits(t *testing.T) {
	for _, anotherHasCharged := range []bool{false, true} {
		s := startSelling(t, Config{})
		s.take("begin", "a", "100")
		if anotherHasCharged {
			s.onAccount(t, "TH.END acme/ann a tokens 7 cost 14")
		}
		s.backend.change(func(b *faulty) { b.broken[acmesKey] = command.CodeClusterDown })
		s.attemptEnd("2")
		s.awaitConfirmation()
		s.successor(40 * time.Second).expectAvailable(1000 - 2*7)
	}
}

func TestAnEndWhoseAnswerEnvoyMayHaveMissedIsChargedOnce(t *testing.T) {
	s := startSelling(t, Config{})
	s.take("begin", "a", "100")
	s.backend.change(func(b *faulty) { b.broken[acmesKey] = command.CodeClusterDown })
	domain := s.server.config.Rules.Rules().Domain("shop")
	checks, _ := makeChecks(domain, makeRequest("shop", "step=end,level=acme,level=ann,call=a hits=7"))
	forgo(checks, errNoRoom)
	s.server.reports.keep(domain, s.server.config.Users.Anonymous(), &rpc.Call{Arrived: time.Now(), IsRepeatable: true}, checks)
	s.onAccount(t, "TH.END acme/ann a tokens 7 cost 14") // by the edge that Envoy tries next
	s.successor(40 * time.Second).expectAvailable(1000 - 2*7)
}

func TestAnEndWhoseAnswerEnvoyHasGotOutlastsItsHold(t *testing.T) {
	s := startSelling(t, Config{})
	s.take("begin", "a", "100")
	s.backend.change(func(b *faulty) { b.broken[acmesKey] = command.CodeClusterDown })
	s.attemptEnd("1")
	s.awaitConfirmation()
	s.successor(10 * time.Minute).expectAvailable(1000 - 2*7)
}

func TestATryThatCountsOnAReceiptDoesNotWaitOutAnOutage(t *testing.T) {
	s := startSelling(t, Config{})
	var waits atomic.Bool
	s.backend.observe = func(terms submit.Terms) { waits.Store(terms.Persistent) }
	s.attemptEnd("2")
	if s.expectAvailable(1000 - 2*7); waits.Load() {
		t.Error("it could run after the receipt of the first attempt has ended")
	}
}
