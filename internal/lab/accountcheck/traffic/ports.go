package traffic

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
)

// Unsent is the reply in RESP to a command that found no connection.
const Unsent = "-UNSENT\r\n"

// passing are the errors that a correct command may get when it has not run.
var passing = []any{accountcheck.Error("UNSENT"), accountcheck.Error("TRYAGAIN"), accountcheck.Error("LOADING"), accountcheck.Error("CLUSTERDOWN"), errFull}

// RESP makes a port of a function that pipelines commands. That returns each reply as it came, and empty ones for those that were lost.
func RESP(at string, exchange func(commands [][]string) []string) Port {
	return Port{Name: "RESP " + at, Pipelines: true, Send: func(commands ...[]string) (replies []any) {
		for i, wire := range exchange(commands) {
			replies = append(replies, accountcheck.Decode(commands[i], wire))
		}
		return replies
	}}
}

// A Conn is a connection that speaks RESP. The timeout is for the commands and all their replies.
type Conn interface {
	Send(commands []byte, timeout time.Duration) error
	Receive() (reply []byte, err error)
	Close() error
}

// Redialing returns a port with one connection at a time, which it makes when it needs one.
func Redialing(at string, timeout time.Duration, dial func() (Conn, error)) (port Port, hangUp func()) {
	var conn Conn
	hangUp = func() {
		if conn != nil {
			conn.Close()
			conn = nil
		}
	}
	return RESP(at, func(commands [][]string) []string {
		if conn == nil {
			dialed, err := dial()
			if err != nil {
				return slices.Repeat([]string{Unsent}, len(commands))
			}
			conn = dialed
		}
		replies, err := make([]string, len(commands)), conn.Send(encode(commands), timeout)
		for i := 0; i < len(replies) && err == nil; i++ {
			var reply []byte
			if reply, err = conn.Receive(); err == nil {
				replies[i] = string(reply)
			}
		}
		if err != nil {
			hangUp()
		}
		return replies
	}), hangUp
}

func encode(commands [][]string) (out []byte) {
	for _, words := range commands {
		out = fmt.Appendf(out, "*%d\r\n", len(words))
		for _, word := range words {
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	return out
}

// A request is one of this package's commands, taken apart for the ports that name their arguments.
type request struct {
	verb, path, id string
	n              int64
	numbers        map[string]int64 // the amounts, and EXPIRES
	options        map[string]string
	left, ifOpen   bool
}

func requestOf(words []string) request {
	r := request{verb: strings.TrimPrefix(words[0], "TH."), numbers: map[string]int64{}, options: map[string]string{}}
	if words = words[1:]; r.verb == "TIER" || r.verb == "ACCOUNT" {
		r.verb, words = r.verb+" "+words[0], words[1:]
	}
	r.left, r.ifOpen = slices.Contains(words, "LEFT"), slices.Contains(words, "IFOPEN")
	r.path, words = words[0], slices.DeleteFunc(slices.Clone(words[1:]), func(word string) bool { return word == "LEFT" || word == "IFOPEN" })
	switch {
	case r.verb == "BEGIN" || r.verb == "END":
		r.id, words = words[0], words[1:]
	case r.verb == "CHARGE" && words[0] == "ID":
		r.id, words = words[1], words[2:]
	case r.verb == "GRANT" || r.verb == "REFUND":
		r.n, _ = strconv.ParseInt(words[1], 10, 64)
		r.id, words = words[0], words[2:]
	}
	for pair := range slices.Chunk(words, 2) {
		r.options[pair[0]] = pair[1]
		r.numbers[pair[0]], _ = strconv.ParseInt(pair[1], 10, 64)
	}
	return r
}

func (r request) verdict(granted bool, limit any, level, wait, available any, left []any) any {
	verdict := []any{bit(granted), limit, level, wait, available}
	if r.left {
		return append(verdict, append([]any{}, left...))
	}
	return verdict
}

func bit(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

// The statuses of HTTP requests that got none.
const (
	StatusUnsent = -1
	StatusLost   = -2
)

var errorOfStatus = map[int]accountcheck.Error{
	StatusUnsent: "UNSENT", StatusLost: accountcheck.Lost, http.StatusRequestTimeout: accountcheck.Lost, http.StatusGatewayTimeout: accountcheck.Lost,
	http.StatusBadRequest: accountcheck.Err, http.StatusServiceUnavailable: "TRYAGAIN", http.StatusInsufficientStorage: errFull,
}

// HTTP makes a port of a function that sends one request to the JSON API.
func HTTP(at string, fetch func(method, target, body string) (status int, answer string)) Port {
	return Port{Name: "HTTP " + at, Send: func(commands ...[]string) []any {
		r := requestOf(commands[0])
		method, target, fields := r.overHTTP()
		var body []byte
		if fields != nil {
			body, _ = json.Marshal(fields)
		}
		status, answer := fetch(method, target, string(body))
		if failure, failed := errorOfStatus[status]; failed {
			return []any{failure}
		}
		decoder := json.NewDecoder(strings.NewReader(answer))
		decoder.UseNumber()
		var object map[string]any
		if status != http.StatusOK || decoder.Decode(&object) != nil {
			return []any{accountcheck.Error(fmt.Sprintf("%d:%.100q", status, answer))}
		}
		return []any{r.replyOfJSON(plain(object).(map[string]any))}
	}}
}

func (r request) overHTTP() (method, target string, body any) {
	fields, account := map[string]any{}, "/v1/account?path="+url.QueryEscape(r.path)
	switch r.verb {
	case "ACCOUNT GET":
		return http.MethodGet, account, nil
	case "ACCOUNT DEL":
		return http.MethodDelete, account, nil
	case "ACCOUNT SET":
		return http.MethodPost, account, r.options
	case "TIER SET":
		return http.MethodPost, "/v1/tier?name=" + url.QueryEscape(r.path), r.options
	case "GRANT", "REFUND":
		if fields["customer"], fields["n"] = r.path, r.n; len(r.numbers) > 0 {
			fields["expires_ms"] = r.numbers["EXPIRES"]
		}
	default:
		fields["path"] = r.path
		for meter, n := range r.numbers {
			fields[meter] = n
		}
	}
	if r.id != "" {
		fields["id"] = r.id
	}
	if r.ifOpen {
		fields["if_open"] = true
	}
	return http.MethodPost, "/v1/" + strings.ToLower(r.verb), fields
}

// plain gives the numbers of JSON the type that replies have.
func plain(value any) any {
	switch value := value.(type) {
	case json.Number:
		n, _ := value.Int64()
		return n
	case []any:
		for i := range value {
			value[i] = plain(value[i])
		}
	case map[string]any:
		for name := range value {
			value[name] = plain(value[name])
		}
	}
	return value
}

func (r request) replyOfJSON(object map[string]any) any {
	is := func(field string) bool { return object[field] == true }
	switch r.verb {
	case "ACCOUNT GET":
		report, _ := object["account"].(map[string]any)
		promotions, _ := report["promotions"].([]any)
		for i, p := range promotions {
			promotions[i] = valuesOf(p, "left", "expires_ms")
		}
		return object["account"]
	case "ACCOUNT DEL":
		return bit(is("found"))
	case "GRANT", "REFUND":
		return bit(is("applied"))
	case "END":
		return bit(is("charged")) * (2 - bit(is("found")))
	case "CHARGE", "BEGIN":
		return r.verdict(is("granted"), object["limit"], object["level"], object["retry_after_ms"], object["available"],
			valuesOf(object["requests"], "size", "remaining", "reset_after_ms"))
	}
	return "OK"
}

func valuesOf(object any, names ...string) (values []any) {
	if fields, ok := object.(map[string]any); ok {
		for _, name := range names {
			values = append(values, fields[name])
		}
	}
	return values
}

// EnvoyRules are what an edge needs for the port that [Envoy] makes.
const EnvoyRules = `
domain: accounts
descriptors:
  - {key: rule, value: charge-cost, rate_limit: {algorithm: account, step: charge, meter: cost}}
  - {key: rule, value: charge-units, rate_limit: {algorithm: account, step: charge, meter: units}}
  - {key: rule, value: begin-cost, rate_limit: {algorithm: account, step: begin, meter: cost}}
  - {key: rule, value: begin-tokens, rate_limit: {algorithm: account, step: begin, meter: tokens}}
  - {key: rule, value: end-cost, rate_limit: {algorithm: account, step: end, meter: cost}}
  - {key: rule, value: end-tokens, rate_limit: {algorithm: account, step: end, meter: tokens}}
  - {key: rule, value: estimate-cost, rate_limit: {algorithm: account, step: end_if_open, meter: cost}}
`

// A Descriptor has names and values in turn.
type Descriptor struct {
	Entries []string
	Hits    uint64
}

// Envoy makes a port of a function that asks Envoy's service in the domain of [EnvoyRules]. That returns
// whether the request is admitted, or else the error for which it was not counted.
func Envoy(at string, ask func([]Descriptor) (admitted bool, failure accountcheck.Error)) Port {
	return Port{Name: "Envoy " + at, Envoy: true, Send: func(commands ...[]string) []any {
		r := requestOf(commands[0])
		var descriptors []Descriptor
		for meter, n := range r.numbers {
			entries := []string{"rule", strings.ToLower(r.verb) + "-" + meter}
			for level := range strings.SplitSeq(r.path, "/") {
				entries = append(entries, "level", level)
			}
			descriptors = append(descriptors, Descriptor{append(entries, "call", r.id), uint64(n)})
		}
		switch admitted, failure := ask(descriptors); {
		case failure != "" && r.verb == "END": // the edge may have kept it
			return []any{accountcheck.Lost}
		case failure != "":
			return []any{failure}
		case r.verb == "END":
			return []any{int64(1)}
		default:
			return []any{[]any{bit(admitted)}}
		}
	}}
}

// GoClient makes a port of a Go client. It takes the client at its word: only after ErrUnknown can a call have run.
func GoClient(ctx context.Context, at string, c *client.Client, patience time.Duration) Port {
	return Port{Name: "Go " + at, Send: func(commands ...[]string) []any {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		switch reply, err := requestOf(commands[0]).inGo(ctx, c.Accounts()); {
		case err == nil:
			return []any{reply}
		case errors.Is(err, client.ErrUnknown):
			return []any{accountcheck.Lost}
		case errors.Is(err, client.ErrInvalid):
			return []any{accountcheck.Err}
		case errors.Is(err, client.ErrFull):
			return []any{errFull}
		case errors.Is(err, client.ErrUnavailable), ctx.Err() != nil:
			return []any{accountcheck.Error("TRYAGAIN")}
		default:
			return []any{accountcheck.Error(err.Error())}
		}
	}}
}

func (r request) inGo(ctx context.Context, accounts client.Accounts) (any, error) {
	amounts := client.Amounts{Cost: r.numbers["cost"], Tokens: r.numbers["tokens"], Units: r.numbers["units"]}
	number := func(yes bool, err error) (any, error) { return bit(yes), err }
	ending := func(e client.Ending, err error) (any, error) {
		return map[client.Ending]int64{client.NotCharged: 0, client.Charged: 1, client.ChargedNotOpen: 2}[e], err
	}
	switch {
	case r.verb == "ACCOUNT GET":
		return reportOf(accounts.Get(ctx, r.path))
	case r.verb == "ACCOUNT DEL":
		return number(accounts.Delete(ctx, r.path))
	case r.verb == "ACCOUNT SET":
		return "OK", accounts.Set(ctx, r.path, r.options)
	case r.verb == "TIER SET":
		return "OK", accounts.SetTier(ctx, r.path, r.options)
	case r.verb == "REFUND":
		return number(accounts.Refund(ctx, r.path, r.id, r.n))
	case r.verb == "GRANT" && len(r.numbers) > 0:
		return number(accounts.Promote(ctx, r.path, r.id, r.n, time.UnixMilli(r.numbers["EXPIRES"])))
	case r.verb == "GRANT":
		return number(accounts.Grant(ctx, r.path, r.id, r.n))
	case r.ifOpen:
		return ending(accounts.EndIfOpen(ctx, r.path, r.id, amounts))
	case r.verb == "END":
		return ending(accounts.End(ctx, r.path, r.id, amounts))
	case r.verb == "BEGIN":
		return r.admission(accounts.Begin(ctx, r.path, r.id, amounts))
	case r.id != "":
		return r.admission(accounts.ChargeOnce(ctx, r.path, r.id, amounts))
	}
	return r.admission(accounts.Charge(ctx, r.path, amounts))
}

func (r request) admission(a client.Admission, err error) (any, error) {
	var left []any
	if a.HasRequests {
		left = []any{a.Requests.Size, a.Requests.Remaining, a.Requests.ResetAfter.Milliseconds()}
	}
	wait := a.RetryAfter.Milliseconds()
	if a.RetryAfter < 0 {
		wait = -1
	}
	return r.verdict(a.Granted, a.Limit, int64(a.Level), wait, a.Available, left), err
}

func reportOf(a client.Account, found bool, err error) (any, error) {
	if !found {
		return nil, err
	}
	report := map[string]any{"options": asPlain(a.Options), "tier": a.Tier, "calls": a.Calls, "used": asPlain(a.Used), "left": asPlain(a.Left)}
	c := a.Customer
	if c == nil {
		return report, err
	}
	promotions, statements := []any{}, []any{}
	for _, p := range c.Promotions {
		promotions = append(promotions, []any{p.Left, p.Expires.UnixMilli()})
	}
	for _, s := range c.Statements {
		statements = append(statements, map[string]any{"number": s.Number, "start": s.Start.UnixMilli(), "end": s.End.UnixMilli(), "tier": s.Tier, "totals": asPlain(s.Totals)})
	}
	report["start"], report["end"], report["available"], report["held"] = c.Start.UnixMilli(), c.End.UnixMilli(), c.Available, c.Held
	report["balance"], report["allowance_left"], report["totals"] = c.Balance, c.AllowanceLeft, asPlain(c.Totals)
	report["promotions"], report["statements"] = promotions, statements
	return report, err
}

// asPlain goes by the names that a value has in JSON.
func asPlain(value any) (object any) {
	text, _ := json.Marshal(value)
	decoder := json.NewDecoder(strings.NewReader(string(text)))
	decoder.UseNumber()
	decoder.Decode(&object)
	return plain(object)
}
