package web

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/web/httpd"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// arguments is a JSON object whose values are still to be read. A struct would
// not do: it cannot tell a missing amount from zero, which only looks.
type arguments map[string]json.RawMessage

// shortBodyBytes are decoded in a fifth of a millisecond. The longest body can take thirty times that.
const shortBodyBytes = 4 << 10

// decode reads a request's body, and gives it to use, which must not block. Long ones are
// decoded one at a time, or a few dozen would leave the loop no core. Users take turns.
func (a api) decode(r *http.Request, user *auth.User, use func(arguments) error) error {
	body, err := io.ReadAll(r.Body)
	if errors.Is(err, httpd.ErrNoRoom) {
		return &ask.Error{Code: command.CodeTryAgain, Text: httpd.ErrNoRoom.Error()}
	} else if err != nil {
		return badRequest("the body must arrive within %v and be at most %d bytes", timeouts.HTTPRequest, maxBodyBytes)
	}
	if len(body) <= shortBodyBytes {
		return parse(body, use)
	}
	return a.parseAside(r, user, body, use)
}

func (a api) parseAside(r *http.Request, user *auth.User, body []byte, use func(arguments) error) (err error) {
	httpd.Aside(r, func() {
		if !a.decoding.Take(user.Name(), r.Context().Done()) {
			err = &ask.Error{Code: command.CodeTryAgain, Text: "too many long requests are waiting"}
			return
		}
		defer a.decoding.Release()
		runtime.Gosched() // or each would pass its thread straight to the next
		err = parse(body, use)
	})
	return err
}

func parse(body []byte, use func(arguments) error) error {
	if !json.Valid(body) {
		return errNoObject
	}
	var args arguments
	if err := args.UnmarshalJSON(body); err != nil {
		return err
	}
	return use(args)
}

// checkFields accepts exactly the operation's fields.
func (o operation) checkFields(args arguments) error {
	for _, name := range o.required {
		if args[name] == nil {
			return badRequest("%q is required", name)
		}
	}
	for name := range args {
		if name != o.optional && !slices.Contains(o.required, name) || name == "" {
			return badRequest("%.64q is not a field of this command", name)
		}
	}
	return nil
}

func (o operation) op(args arguments) (command.Op, error) {
	op := command.Op{Kind: o.kind}
	if err := o.checkFields(args); err != nil {
		return op, err
	}
	for name, value := range args {
		if err := setField(&op, name, value); err != nil {
			return op, err
		}
	}
	if args["burst"] != nil && op.Burst == 0 {
		return op, badRequest(`"burst" must be at least 1`) // the encoding reads zero as absent
	}
	return op, nil
}

func setField(op *command.Op, name string, value json.RawMessage) (err error) {
	switch name {
	case "key":
		op.Key, err = text(name, value)
	case "hold":
		op.Hold, err = text(name, value)
	case "n", "actual", "value":
		op.N, err = integer(name, string(value))
	case "limit":
		op.Limit, err = integer(name, string(value))
	case "period_ms":
		op.PeriodMs, err = integer(name, string(value))
	case "burst":
		op.Burst, err = integer(name, string(value))
	case "ttl_ms":
		op.TTLMs, err = integer(name, string(value))
	default:
		panic("web: no place in an op for field " + name)
	}
	return err
}

func text(name string, value json.RawMessage) ([]byte, error) {
	s, ok := unquote(value)
	if !ok {
		return nil, badRequest("%q must be a string", name)
	}
	// The decoder turns all that is not Unicode into U+FFFD, which would make one name of many.
	if !utf8.Valid(value) || hasLoneSurrogate(value) {
		return nil, badRequest("%q must be valid Unicode, in UTF-8", name)
	}
	return s, nil
}

// hasLoneSurrogate looks in a well-formed JSON string for an escape that is half of a pair.
func hasLoneSurrogate(quoted []byte) bool {
	for {
		at := bytes.IndexByte(quoted, '\\')
		if at < 0 {
			return false
		}
		first, rest := cutEscape(quoted[at:])
		if utf16.IsSurrogate(first) {
			var second rune
			if second, rest = cutEscape(rest); utf16.DecodeRune(first, second) == utf8.RuneError {
				return true
			}
		}
		quoted = rest
	}
}

// cutEscape returns the code of a \uXXXX at the start, or else zero.
func cutEscape(quoted []byte) (code rune, rest []byte) {
	const short, long = len(`\n`), len(`\uXXXX`)
	if !bytes.HasPrefix(quoted, []byte(`\u`)) {
		return 0, quoted[min(short, len(quoted)):]
	}
	n, _ := strconv.ParseUint(string(quoted[short:long]), 16, 16)
	return rune(n), quoted[long:]
}

func integer(name, digits string) (int64, error) {
	n, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return 0, badRequest("%q must be a 64-bit integer", name)
	}
	return n, nil
}

const (
	maxIdempotencyKeyBytes = 255
	// Remembered replies live inside the memory bound, so the default for
	// spending covers retries, not days.
	defaultIdempotencyTTL = time.Hour
)

// idLifeOf is for a request that sets no time. What a spender may not do, such as a top-up, may come of a payment's webhook.
func idLifeOf(cmd command.Command) time.Duration {
	for op := range cmd.Ops() {
		if op.Access() > command.AccessSpend {
			return command.TopUpIDLife
		}
	}
	return defaultIdempotencyTTL
}

// onceHead returns the start of a TH.ONCE if the request has an
// Idempotency-Key, and otherwise nothing. ttlMs is for a request that sets no time.
func onceHead(header http.Header, user *auth.User, ttlMs int64) (head command.Command, err error) {
	keys := header.Values("Idempotency-Key")
	if len(keys) == 0 {
		return nil, nil
	}
	if len(keys) > 1 || keys[0] == "" || len(keys[0]) > maxIdempotencyKeyBytes {
		return nil, badRequest("send one Idempotency-Key of 1 to %d bytes", maxIdempotencyKeyBytes)
	}
	if digits := header.Get("Idempotency-TTL-Ms"); digits != "" {
		if ttlMs, err = integer("Idempotency-TTL-Ms", digits); err != nil {
			return nil, err
		}
	}
	return command.AppendOnce(nil, []byte(user.PersonalID(keys[0])), ttlMs), nil
}
