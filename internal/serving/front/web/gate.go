package web

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const gatePath = "/v1/gate"

// gate answers a proxy's forward-auth with 200 or 429.
//
// The URL comes from the proxy's configuration, and is trusted. The headers
// are those of the request being judged, and are not: an Idempotency-Key among
// them is ignored, or a client could replay one admission for ever.
func (a api) gate(w http.ResponseWriter, r *http.Request) {
	callers, err := a.authenticate(r)
	if err != nil {
		fail(w, err)
		return
	}
	op, refusal, err := readGate(r)
	// Traefik and Caddy send this header. Their HTTP client repeats a GET by itself if a connection that
	// it has used before breaks, as when an edge dies, and that would charge twice.
	if r.Header.Get("X-Forwarded-Method") != "" && r.URL.Query().Get("keep_alive") != "true" {
		w.Header().Set("Connection", "close")
	}
	var verdict ask.Verdict
	if err == nil {
		verdict, err = a.judge(r, callers, op)
	}
	if err != nil {
		fail(w, err)
		return
	}
	if op.Kind != command.KindDebit {
		describeLimit(w.Header(), op, verdict)
	}
	status := refusal
	if verdict.Granted {
		status = http.StatusOK
	}
	respond(w, status, object{"granted": verdict.Granted})
}

// Callers returns the users whose credentials a request shows, and why the others failed. It returns at least one of either.
//
// The gate takes either of two headers, since a proxy's own clients often use Authorization.
// It cannot know which one the proxy set, and the client may have set the other. So it takes
// whichever will do, and then the client's cannot fail the request.
func Callers(users *auth.Users, r *http.Request) (callers []*auth.User, failures []error) {
	credentials := []string{r.Header.Get("Authorization")}
	if r.URL.Path == gatePath {
		credentials = append(ends(r.Header.Values("Tallyhouse-Authorization")), ends(r.Header.Values("Authorization"))...)
	}
	if len(credentials) == 0 {
		credentials = []string{""}
	}
	for _, credential := range credentials {
		if user, err := users.AuthenticateHeader(credential); err == nil {
			callers = append(callers, user)
		} else {
			failures = append(failures, err)
		}
	}
	return callers, failures
}

// ends returns the first value and the last, where a proxy that adds to a header puts its
// own. Trying them all would let one request test hundreds of guesses.
func ends(values []string) []string {
	if len(values) <= 2 {
		return slices.Clone(values)
	}
	return []string{values[0], values[len(values)-1]}
}

func (a api) judge(r *http.Request, callers []*auth.User, op command.Op) (ask.Verdict, error) {
	cmd := op.Append(nil)
	user := callers[0]
	if len(callers) > 1 {
		user = callers[max(0, slices.IndexFunc(callers, func(u *auth.User) bool { return ask.Vet(u, cmd) == nil }))]
	}
	if fromBrowser(r.Header) && !fromProxy(r.Header) {
		return ask.Verdict{}, a.audited(r, user, &ask.Error{Code: command.CodeNoPerm, Text: "a browser may not ask the gate; a proxy must send X-Forwarded-For"})
	}
	reply, err := a.run(r, user, cmd)
	if err != nil {
		return ask.Verdict{}, err
	}
	verdict, err := ask.ReadVerdict(reply)
	if err == nil && op.Kind == command.KindSlide && verdict.Granted && verdict.Left == 0 && op.Limit > 1 {
		verdict.ResetAfterMs = cmp.Or(a.nextRoomMs(r, user, op), verdict.ResetAfterMs)
	}
	return verdict, err
}

// nextRoomMs is the time until a full sliding window's oldest hit leaves, or zero if that cannot be learnt.
// A look under a limit of one less has to wait just so long.
func (a api) nextRoomMs(r *http.Request, user *auth.User, op command.Op) int64 {
	op.N, op.Limit = 0, op.Limit-1
	replies, err := ask.Run(r.Context(), a.Backend, user, op.Append(nil))
	if err != nil {
		return 0
	}
	look, err := ask.ReadVerdict(replies[0])
	if err != nil {
		return 0
	}
	return max(look.RetryAfterMs, 1)
}

// readGate returns the op to run, and the status with which to refuse.
func readGate(r *http.Request) (op command.Op, refusal int, err error) {
	query, err := parseQuery(r)
	if err != nil {
		return op, 0, err
	}
	take := func(name, otherwise string) string {
		defer query.Del(name)
		return cmp.Or(query.Get(name), otherwise)
	}
	name, key, header := take("op", "take"), take("key", ""), take("header", "")
	if name != "debit" && !operations[name].kind.IsLimit() {
		return op, 0, badRequest(`"op" must be take, window, slide or debit`)
	}
	// This spares Traefik a connection for each request. It is off because a request can then be charged twice when an
	// edge dies; turn it on for limits where that does no harm. The gain was not measured (journal/bugs/3313).
	if keep := take("keep_alive", "false"); keep != "true" && keep != "false" {
		return op, 0, badRequest(`"keep_alive" must be true or false`)
	}
	if http.CanonicalHeaderKey(header) == "Host" {
		r.Header.Set(header, r.Host) // the parser has moved it there
	}
	if header != "" && r.Header.Get(header) == "" {
		return op, 0, badRequest("the request needs the header %s", header)
	}
	if len(r.Header.Values(header)) > 1 {
		// We might charge one, and the service behind the proxy believe another.
		return op, 0, badRequest("the request must have the header %s only once", header)
	}
	hash := take("hash", strconv.FormatBool(name != "debit" && namesASecret.MatchString(header)))
	if hash != "true" && hash != "false" {
		return op, 0, badRequest(`"hash" must be true or false`)
	}
	// nginx's auth_request turns anything but 401 and 403 into a 500.
	refusal = map[string]int{"429": http.StatusTooManyRequests, "403": http.StatusForbidden}[take("refuse_with", "429")]
	if refusal == 0 {
		return op, 0, badRequest(`"refuse_with" must be 429 or 403`)
	}

	// What is left of the query is numbers, which JSON spells the same way.
	args := arguments{"key": json.RawMessage(`""`), "n": json.RawMessage("1")}
	for field := range query {
		args[field] = json.RawMessage(query.Get(field))
	}
	op, err = operations[name].op(args)
	op.Key = gateKey(key, r.Header.Get(header), hash == "true")
	return op, refusal, err
}

// namesASecret finds the headers whose values must not show in listings, events and backups.
// A budget's key keeps its value all the same, since somebody has to top it up by that name.
var namesASecret = regexp.MustCompile(`(?i)auth|cookie|key|token|secret|session|password|jwt`)

// gateKey completes a key with a header's value, or with its hash. A value that is too
// long gets that too, and so does one that could pass for the hash of another.
func gateKey(start, value string, hash bool) []byte {
	const mark = "#h"
	if value != "" && (hash || len(start)+len(value) > command.MaxKeyBytes || strings.HasPrefix(value, mark)) {
		return fmt.Appendf(nil, "%s%s%x", start, mark, sha256.Sum256([]byte(value)))
	}
	return []byte(start + value)
}

// maxFieldInteger is the largest in a structured field of HTTP.
const maxFieldInteger = 999_999_999_999_999

// describeLimit writes the fields of draft-ietf-httpapi-ratelimit-headers-12. Up to draft 11, a and w were called
// r and t. Clients ignore the parameters that they do not know, so each finds its own.
func describeLimit(header http.Header, op command.Op, verdict ask.Verdict) {
	policy := fmt.Sprintf(`"default";q=%d`, min(op.Limit, maxFieldInteger))
	if op.PeriodMs%1000 == 0 {
		policy += fmt.Sprintf(";w=%d", op.PeriodMs/1000)
	}
	if op.Kind == command.KindTake {
		verdict.ResetAfterMs = nextTokenMs(op, verdict)
	}
	seconds := int64(verdict.Wait().Seconds())
	header.Set("RateLimit-Policy", policy)
	header.Set("RateLimit", fmt.Sprintf(`"default";r=%[1]d;t=%[2]d;a=%[1]d;w=%[2]d`, min(verdict.Left, maxFieldInteger), seconds))
	if verdict.RetryAfterMs > 0 {
		header.Set("Retry-After", fmt.Sprint(seconds))
	}
}

// nextTokenMs is the time until a bucket is full, less that for all of its missing tokens but one.
func nextTokenMs(op command.Op, verdict ask.Verdict) int64 {
	later := cmp.Or(op.Burst, op.Limit) - max(verdict.Left, 0) - 1
	if later <= 0 || op.Limit == 0 {
		return verdict.ResetAfterMs
	}
	return max(verdict.ResetAfterMs-int64(float64(later)*float64(op.PeriodMs)/float64(op.Limit)), 1)
}
