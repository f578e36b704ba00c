package envoy

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// checkBytes is for a descriptor's check, command, reply and status.
// Its key comes on top: in the check, in the command, and on the way to the backend.
const checkBytes, keyCopies = 1 << 10, 4

var (
	errNoSuchMethod = status.Error(codes.Unimplemented, "unknown method")
	errAbandoned    = status.Error(codes.DeadlineExceeded, "the call may have waited unread for too long; nothing was charged")
	errNoRoom       = &ask.Error{Code: command.CodeTryAgain, Text: "too many calls are in progress; this one did not run"}

	// A storm ends only if shedding a call costs far less than serving it.
	noRoom           = unjudged(errNoRoom)
	noRoomEncoded, _ = proto.Marshal(noRoom)
)

// handler serves the calls of one connection. Its Line does the Flush and
// Collect of rpc.Handler.
type handler struct {
	*ask.Line
	server *Server
	conn   *rpc.Conn
	// user is the last whose credential was shown. The connection counts as that one's.
	user *auth.User
	// reporting counts the reports of usage in the calls in progress. woken tells Close of their replies.
	reporting atomic.Int64
	woken     chan struct{}
}

func (s *Server) newHandler(conn *rpc.Conn) rpc.Handler {
	woken := make(chan struct{}, 1)
	line := ask.NewLine(s.config.Backend, func() { conn.Wake(); signal(woken) })
	line.Usage = s.config.Usage
	return &handler{Line: line, server: s, conn: conn, user: s.config.Users.Anonymous(), woken: woken}
}

// Close lets the line outlive its connection for as long as it has reports, whose usage is real though nobody waits.
func (h *handler) Close() {
	if h.reporting.Load() == 0 {
		h.Line.Close()
		return
	}
	go func() {
		defer h.Line.Close()
		h.Flush()
		for h.Collect(); h.reporting.Load() > 0; h.Collect() {
			<-h.woken
		}
	}()
}

func (h *handler) countReporting(domain *rules.Domain, reports int64) {
	if h.reporting.Add(reports); !domain.HasAccounts { // the backlog counts those
		h.server.reports.countInCalls(reports)
	}
}

// Screen checks every call's credential, so a revoked one stops working at once.
// Without one, a client may only ask about our health.
func (h *handler) Screen(call *rpc.Call, authorization string) error {
	user, err := h.server.config.Users.AuthenticateHeader(authorization)
	if err == nil && user != h.user {
		if refusal := h.conn.Trust(user); refusal != nil {
			h.server.config.Audit.LoginFailed(h.caller(user.Name()), status.Convert(refusal).Message())
			if call.Method != rls.RateLimitService_ShouldRateLimit_FullMethodName {
				return refusal
			}
			h.server.reports.unread(refusal) // unless Envoy tries another edge
			return rpc.ErrNotTaken
		}
		h.user = user
	}
	if err != nil && (auth.IsGuess(err) || !isHealthMethod(call.Method)) {
		auth.AuditLogin(h.server.config.Audit, h.caller(""), err)
	}
	switch {
	case isHealthMethod(call.Method):
		return nil
	case err != nil:
		return status.Error(codes.Unauthenticated, err.Error())
	case call.Method != rls.RateLimitService_ShouldRateLimit_FullMethodName:
		return errNoSuchMethod
	}
	call.Value, call.LargeBytes = user, largeRequestBytes
	return nil
}

func (h *handler) caller(user string) audit.Caller {
	return audit.Caller{FrontEnd: "grpc", From: audit.AddrOf(h.conn.RemoteAddr()), User: user}
}

func (h *handler) Handle(call *rpc.Call, message []byte) {
	if user, ok := call.Value.(*auth.User); ok {
		h.shouldRateLimit(call, user, message)
	} else {
		h.server.health.handle(call, message)
	}
}

// shouldRateLimit charges a request's descriptors and says whether to admit it.
//
// A reset does not stop the charge. Envoy has then admitted the request, and usage
// that it reports has happened already. Either way the hits are real.
func (h *handler) shouldRateLimit(call *rpc.Call, user *auth.User, message []byte) {
	if s, ok := call.Skimmed.(*skimmer); ok && call.Shed && s.isPlainlyRefused() {
		call.Skimmed = nil
		s.release()
		h.crowdOut(call)
		return
	}
	now := h.server.config.Now()
	domain, checks, err := h.read(call, message, now)
	switch {
	case call.Shed && err == nil:
		h.server.reports.noteUnruled(user, checks)
		h.shed(call, user, domain, checks)
		return
	case (err == errTooLarge || err == rpc.ErrNoMemory) && h.server.config.Rules.Rules().IsTrial():
		h.server.reports.unread(err)
		h.finish(call, &rls.RateLimitResponse{OverallCode: rls.RateLimitResponse_OK, DynamicMetadata: withUncounted(nil, err)}, nil)
		return
	case err == errTooLarge:
		h.tooLarge(call, user, message)
		return
	case err == rpc.ErrNoMemory:
		h.server.reports.unread(err)
		h.crowdOut(call)
		return
	case err != nil:
		h.finish(call, nil, err)
		return
	}
	barredFor := barDenied(user, checks)
	if barredFor != "" {
		h.server.config.Audit.Denied(h.caller(user.Name()), barredFor)
	}
	h.server.noteMistakes(domain, checks)
	h.server.reports.noteUnruled(user, checks)
	h.server.reports.noteOwed(checks)
	if slices.ContainsFunc(checks, func(c *check) bool { return h.server.reports.mayHaveLapsed(call, c) }) {
		h.shed(call, user, domain, checks) // the backlog charges what still counts
		return
	}
	reports := countReports(checks)
	hasReports := reports > 0
	if !hasReports && mayBeAbandoned(call) && slices.ContainsFunc(checks, (*check).limited) {
		h.finish(call, nil, errAbandoned)
		return
	}
	if hasReports {
		h.countReporting(domain, reports)
	}
	caller := ask.Caller{User: user, Arrived: call.Arrived, Timeout: call.Timeout, Persistent: hasReports}
	c := &charging{server: h.server, line: h.Line, progress: &h.server.progress, caller: caller, arrived: call.Arrived, checks: checks}
	if hasReports {
		c.dater = &h.server.reports.dater
	}
	c.done = func(err error) {
		defer h.confirmEnds(call, checks)
		if hasReports {
			sender := user
			if err != nil {
				forgo(checks, err)
			} else if !user.Valid() { // its secret has been withdrawn since
				sender = auth.AlreadyVetted(user.Name())
			}
			h.server.reports.keep(domain, sender, call, checks)
			h.countReporting(domain, -reports)
		}
		if reason, denied := ask.Denial(err); denied {
			h.server.config.Audit.Denied(h.caller(user.Name()), reason)
		}
		if err != nil {
			h.finish(call, nil, failure(err))
			return
		}
		h.server.metrics.countChecks(domain, checks)
		response, err := answer(domain, checks)
		if domain != nil && domain.HasAccounts {
			noteNoHold(response, call, checks)
		}
		h.finish(call, response, err)
	}
	if domain != nil && domain.HasAccounts {
		c.lookAhead(func() { c.takeSteps(domain, call) })
	} else {
		c.prepare(now, c.start)
	}
}

// mayBeAbandoned is true if a call may have lain in its socket, through a pause, beyond its timeout or the receipt of its release.
func mayBeAbandoned(call *rpc.Call) bool {
	isPastTimeout := call.Timeout > 0 && call.Unread >= max(call.Timeout, timeouts.LateUsage)
	return isPastTimeout || call.Unread >= timeouts.RepeatOfEnd
}

// shed answers a call of which no check will be run, by what its rules make of that.
func (h *handler) shed(call *rpc.Call, user *auth.User, domain *rules.Domain, checks []*check) {
	defer h.confirmEnds(call, checks)
	forgo(checks, errNoRoom)
	kept := h.server.reports.keep(domain, user, call, checks)
	if refused(checks) || firstError(checks) != nil {
		if kept {
			h.crowdOutKept(call)
			return
		}
		h.crowdOut(call)
		return
	}
	h.admitUncounted(call, domain, checks)
}

// tooLarge is like shed, but refuses the call in an outage too, and if its rules cannot be told.
func (h *handler) tooLarge(call *rpc.Call, user *auth.User, message []byte) {
	if !call.Dropped {
		call.Skimmed = h.server.newSkimmer()
		call.Skimmed.Skim(message)
	}
	domain, checks, err := readShed(call)
	if err != nil {
		h.server.reports.unread(errTooLarge)
	}
	defer h.confirmEnds(call, checks)
	h.server.reports.noteUnruled(user, checks)
	forgo(checks, errTooLarge)
	refusal := &rls.RateLimitResponse{OverallCode: rls.RateLimitResponse_OVER_LIMIT}
	if h.server.reports.keep(domain, user, call, checks) {
		refusal = unjudged(keptAfter(errTooLarge))
	}
	if err != nil || refused(checks) || firstError(checks) != nil {
		h.server.metrics.tooLarge.Inc()
		h.finish(call, refusal, nil)
		return
	}
	h.admitUncounted(call, domain, checks)
}

// admitUncounted is for a call that was not run, and whose rules cannot refuse it.
func (h *handler) admitUncounted(call *rpc.Call, domain *rules.Domain, checks []*check) {
	response, err := answer(domain, checks)
	if s, ok := call.Skimmed.(*skimmer); ok && s.abridged && err == nil {
		response.Statuses = nil // they would be in the wrong descriptors' places
	}
	h.finish(call, response, err)
}

// forgo ends the checks without running them.
func forgo(checks []*check, reason error) {
	for _, c := range checks {
		if c.limited() && !c.barred {
			c.err, c.crowdedOut = reason, true
		}
	}
}

// crowdOut refuses a call that has been shed. In an outage it fails the call instead.
func (h *handler) crowdOut(call *rpc.Call) {
	if !h.server.progress.steady(call.Arrived, time.Now()) {
		h.finish(call, nil, rpc.ErrNoMemory)
		return
	}
	h.server.metrics.crowdedOut.Inc()
	h.server.metrics.countCall(noRoom, nil)
	call.Reply(noRoomEncoded)
}

// crowdOutKept is crowdOut for a call whose usage will be charged later, and which must not be told that nothing was.
func (h *handler) crowdOutKept(call *rpc.Call) {
	if !h.server.progress.steady(call.Arrived, time.Now()) {
		h.finish(call, nil, failure(keptAfter(errNoRoom)))
		return
	}
	h.server.metrics.crowdedOut.Inc()
	h.finish(call, unjudged(keptAfter(errNoRoom)), nil)
}

// readShed is read for a call that can pay for nothing. Its checks must be forgotten at once.
func readShed(call *rpc.Call) (*rules.Domain, []*check, error) {
	if s, ok := call.Skimmed.(*skimmer); ok {
		if checks, ok := s.checks(); ok {
			return s.domain, checks, nil
		}
	}
	return nil, nil, rpc.ErrNoMemory
}

// read turns a request into checks. The domain is nil if it has no rules.
func (h *handler) read(call *rpc.Call, message []byte, now time.Time) (*rules.Domain, []*check, error) {
	if call.Shed {
		return readShed(call)
	}
	if call.Dropped {
		return nil, nil, errTooLarge
	}
	var request rls.RateLimitRequest
	err := payFor(call, message, &request)
	if err == rpc.ErrNoMemory {
		return nil, nil, errTooLarge
	} else if err != nil {
		return nil, nil, err
	}
	if err := decodeRequest(message, &request); err != nil {
		return nil, nil, undecodable(err)
	}
	set := h.server.config.Rules.Rules()
	retired := set.Retired(request.Domain)
	domain := cmp.Or(retired, set.Domain(request.Domain))
	checks, err := makeChecks(domain, &request)
	if retired != nil {
		onlyEndOpenCalls(checks)
	}
	for _, c := range checks {
		if c.AwaitsHistory() && c.History.IsKnown(now) {
			c.FindFormers()
		}
	}
	h.server.noteUnknown(&request, set.Domain(request.Domain) != nil)
	switch {
	case err == errQuotaMode:
		h.server.unknownFields.once(h.server.config.Log, "calls fail because of a field that is not offered", "field", "quota_mode")
		return nil, nil, err
	case err == errTooLarge, err == nil && !call.Hold(bytesOf(checks)):
		return nil, nil, errTooLarge
	case err != nil:
		return nil, nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return domain, checks, nil
}

// bytesOf is what a call holds once its request is forgotten.
func bytesOf(checks []*check) (bytes int) {
	for _, c := range checks {
		bytes += (1 + opsOfMirror*len(c.Formers)) * (checkBytes + keyCopies*len(c.Key))
		bytes += c.StemBytes()
	}
	return bytes
}

func (h *handler) finish(call *rpc.Call, response *rls.RateLimitResponse, err error) {
	h.server.metrics.countCall(response, err)
	reply(call, response, err)
}

// spareResponses are large enough for a dozen descriptors.
var spareResponses = sync.Pool{New: func() any { return new([512]byte) }}

// reply ends a call with the error, or else with the response.
func reply(call *rpc.Call, response proto.Message, err error) {
	if err != nil {
		call.Fail(err)
		return
	}
	room := spareResponses.Get().(*[512]byte)
	defer spareResponses.Put(room)
	message, err := proto.MarshalOptions{}.MarshalAppend(room[:0], response)
	if verdict, ok := response.(*rls.RateLimitResponse); ok && err != nil {
		message, err = proto.Marshal(&rls.RateLimitResponse{OverallCode: verdict.OverallCode}) // Envoy would admit a request whose call failed
	}
	if err != nil {
		call.Fail(status.Error(codes.Internal, "the response cannot be encoded: "+err.Error()))
		return
	}
	call.Reply(message)
}
