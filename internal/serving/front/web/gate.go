package web

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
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
	q, err := readGate(r)
	// Traefik and Caddy send this header. Their HTTP client repeats a GET by itself if a connection that
	// it has used before breaks, as when an edge dies, and that would charge twice.
	if r.Header.Get("X-Forwarded-Method") != "" && r.URL.Query().Get("keep_alive") != "true" {
		w.Header().Set("Connection", "close")
	}
	var granted bool
	if err == nil && q.charge != nil {
		granted, err = a.chargeAtGate(w.Header(), r, callers, q.charge)
	} else if err == nil {
		granted, err = a.judge(w.Header(), r, callers, q.op)
	}
	if err != nil {
		fail(w, err)
		return
	}
	status := q.refusal
	if granted {
		status = http.StatusOK
	}
	respond(w, status, object{"granted": granted})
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

// runAtGate runs a command as the first caller who may.
func (a api) runAtGate(r *http.Request, callers []*auth.User, cmd command.Command) (command.Reply, *auth.User, error) {
	user := callers[0]
	if len(callers) > 1 {
		user = callers[max(0, slices.IndexFunc(callers, func(u *auth.User) bool { return ask.Vet(u, cmd) == nil }))]
	}
	if fromBrowser(r.Header) && !fromProxy(r.Header) {
		return nil, user, a.audited(r, user, &ask.Error{Code: command.CodeNoPerm, Text: "a browser may not ask the gate; a proxy must send X-Forwarded-For"})
	}
	reply, err := a.run(r, user, cmd)
	return reply, user, err
}

// chargeAtGate is judge for an account.
func (a api) chargeAtGate(header http.Header, r *http.Request, callers []*auth.User, c *account.Command) (granted bool, err error) {
	reply, _, err := a.runAtGate(r, callers, c.Append(nil))
	if err != nil {
		return false, err
	}
	verdict, err := ask.ReadAccountVerdict(reply)
	if err == nil {
		adviseOn(header, verdict)
	}
	return verdict.Granted, err
}

// judge runs an op, and writes the headers of a rate limit.
func (a api) judge(header http.Header, r *http.Request, callers []*auth.User, op command.Op) (granted bool, err error) {
	reply, user, err := a.runAtGate(r, callers, op.Append(nil))
	if err != nil {
		return false, err
	}
	verdict, err := ask.ReadVerdict(reply)
	if err == nil && op.Kind == command.KindSlide && verdict.Granted && verdict.Left == 0 && op.Limit > 1 {
		verdict.ResetAfterMs = cmp.Or(a.nextRoomMs(r, user, op), verdict.ResetAfterMs)
	}
	if err == nil && op.Kind != command.KindDebit {
		describeLimit(header, op, verdict)
	}
	return verdict.Granted, err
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

// question is what a proxy asks.
type question struct {
	// op is to be run, unless there is a charge.
	op     command.Op
	charge *account.Command
	// refusal is the status with which to refuse.
	refusal int
}

func readGate(r *http.Request) (q question, err error) {
	query, err := parseQuery(r)
	if err != nil {
		return q, err
	}
	take := func(name, otherwise string) string {
		defer query.Del(name)
		return cmp.Or(query.Get(name), otherwise)
	}
	name, header := take("op", "take"), take("header", "")
	isRate := operations[name].kind.IsLimit()
	if name != "debit" && name != "charge" && !isRate {
		return q, badRequest(`"op" must be take, window, slide, debit or charge`)
	}
	// This spares Traefik a connection for each request. It is off because a request can then be charged twice when an
	// edge dies; turn it on for limits where that does no harm. The gain was not measured (journal/bugs/3313).
	if keep := take("keep_alive", "false"); keep != "true" && keep != "false" {
		return q, badRequest(`"keep_alive" must be true or false`)
	}
	value, err := soleValue(r, header)
	if err != nil {
		return q, err
	}
	isNameless := isRate || name == "charge" && strings.HasSuffix(query.Get("path"), "/")
	hash := take("hash", strconv.FormatBool(isNameless && namesASecret.MatchString(header)))
	if hash != "true" && hash != "false" {
		return q, badRequest(`"hash" must be true or false`)
	}
	// nginx's auth_request turns anything but 401 and 403 into a 500.
	q.refusal = map[string]int{"429": http.StatusTooManyRequests, "403": http.StatusForbidden}[take("refuse_with", "429")]
	if q.refusal == 0 {
		return q, badRequest(`"refuse_with" must be 429 or 403`)
	}
	if name == "charge" {
		q.charge, err = readGateCharge(gatePathOf(take("path", ""), value, hash == "true"), query)
		return q, err
	}
	key, args := take("key", ""), arguments{"key": json.RawMessage(`""`), "n": json.RawMessage("1")}
	maps.Copy(args, numbersIn(query))
	q.op, err = operations[name].op(args)
	q.op.Key = gateKey(key, value, hash == "true")
	return q, err
}

// numbersIn takes what is left of a query, which is numbers. JSON spells those the same way.
func numbersIn(query url.Values) arguments {
	args := arguments{}
	for field := range query {
		args[field] = json.RawMessage(query.Get(field))
	}
	return args
}

// soleValue returns that of a header, or nothing if none is named.
func soleValue(r *http.Request, header string) (string, error) {
	if http.CanonicalHeaderKey(header) == "Host" {
		r.Header.Set(header, r.Host) // the parser has moved it there
	}
	if header != "" && r.Header.Get(header) == "" {
		return "", badRequest("the request needs the header %s", header)
	}
	if len(r.Header.Values(header)) > 1 {
		// We might charge one, and the service behind the proxy believe another.
		return "", badRequest("the request must have the header %s only once", header)
	}
	return r.Header.Get(header), nil
}

func readGateCharge(path string, query url.Values) (*account.Command, error) {
	f := fields{args: numbersIn(query)}
	c := &account.Command{Op: account.OpCharge, Path: []byte(path), Amounts: f.amounts(), Left: true}
	if err := c.Validate(); err != nil {
		f.fail(badRequest("%v", err))
	}
	return c, f.end()
}

// gatePathOf completes a path with a header's value: its own levels, or as one level the 64 digits of its hash.
// A level of the value that is too long, or could pass for the hash of one, gets hashMark and as many digits as fit.
func gatePathOf(start, value string, hash bool) string {
	if hash && value != "" {
		return fmt.Sprintf("%s%x", start, sha256.Sum256([]byte(value)))
	}
	const leastDigits = 32
	room := account.MaxLevelBytes - (len(start) - strings.LastIndexByte(start, '/') - 1)
	levels := strings.SplitN(value, "/", account.MaxLevels+1)
	for i, level := range levels {
		if (len(level) > room || strings.HasPrefix(level, hashMark)) && room >= len(hashMark)+leastDigits {
			levels[i] = fmt.Sprintf("%s%x", hashMark, sha256.Sum256([]byte(level)))[:room]
		}
		room = account.MaxLevelBytes
	}
	return start + strings.Join(levels, "/")
}

const hashMark = "#h"

// namesASecret finds the headers whose values must not show in listings, events and backups.
// A budget's key or a customer keeps its value all the same, since somebody has to top it up by that name.
var namesASecret = regexp.MustCompile(`(?i)auth|cookie|key|token|secret|session|password|jwt`)

// gateKey completes a key with a header's value, or with its hash. A value that is too
// long gets that too, and so does one that could pass for the hash of another.
func gateKey(start, value string, hash bool) []byte {
	if value != "" && (hash || len(start)+len(value) > command.MaxKeyBytes || strings.HasPrefix(value, hashMark)) {
		return fmt.Appendf(nil, "%s%s%x", start, hashMark, sha256.Sum256([]byte(value)))
	}
	return []byte(start + value)
}

// maxFieldInteger is the largest in a structured field of HTTP.
const maxFieldInteger = 999_999_999_999_999

func describeLimit(header http.Header, op command.Op, verdict ask.Verdict) {
	if op.Kind == command.KindTake {
		verdict.ResetAfterMs = nextTokenMs(op, verdict)
	}
	writeRateLimit(header, op.Limit, op.PeriodMs, verdict)
}

// writeRateLimit writes the fields of draft-ietf-httpapi-ratelimit-headers-12. Up to draft 11, a and w were called
// r and t. Clients ignore the parameters that they do not know, so each finds its own. What is negative is unknown, and left out.
func writeRateLimit(header http.Header, limit, periodMs int64, verdict ask.Verdict) {
	if policy := fmt.Sprintf(`"default";q=%d`, min(limit, maxFieldInteger)); limit >= 0 && periodMs > 0 && periodMs%1000 == 0 {
		header.Set("RateLimit-Policy", fmt.Sprintf("%s;w=%d", policy, periodMs/1000))
	} else if limit >= 0 {
		header.Set("RateLimit-Policy", policy)
	}
	seconds, left := int64(verdict.Wait().Seconds()), min(verdict.Left, maxFieldInteger)
	if verdict.ResetAfterMs < 0 {
		header.Set("RateLimit", fmt.Sprintf(`"default";r=%[1]d;a=%[1]d`, left))
	} else {
		header.Set("RateLimit", fmt.Sprintf(`"default";r=%[1]d;t=%[2]d;a=%[1]d;w=%[2]d`, left, seconds))
	}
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
