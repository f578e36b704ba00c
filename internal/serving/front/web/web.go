// Package web is the JSON API under /v1/, and the gate that a proxy's
// forward-auth can ask. openapi.yaml describes both, and the tests hold every
// response to it.
//
// As on RESP, a refusal is a normal reply: 200, with "granted": false. Only the
// gate turns it into a status, because a proxy reads nothing else.
package web

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/web/httpd"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

const (
	maxBodyBytes = 128 << 10 // room for the largest TH.ALL
	// deadlineHeader says how many milliseconds the caller waits.
	deadlineHeader = "Tallyhouse-Deadline-Ms"
)

//go:embed openapi.yaml
var openAPI []byte

// Config describes the API. Without Users it asks for no credentials.
type Config struct {
	Backend submit.Backend
	// Browser is used after the Fence, if there is one, and in one of the turns of Browsing.
	Browser  submit.Browser
	Fence    submit.Fence
	Browsing *share.Turns
	Users    *auth.Users
	Audit    *audit.Log
	Usage    *usage.Meter
	// Buffers pays for long replies until their clients have read them. Nil means no limit.
	Buffers *share.Pool
}

type api struct {
	Config
	// decoding has the turns at long bodies.
	decoding *share.Turns
}

// New returns the handler for everything under /v1/. TLS, and the limits on
// connections, headers and idle time, belong to the server around it.
func New(config Config) http.Handler {
	if config.Buffers == nil {
		config.Buffers = share.NewPool(math.MaxInt32)
	}
	config.Browsing = cmp.Or(config.Browsing, share.NewTurns(1))
	a := api{config, share.NewTurns(1)}
	mux := http.NewServeMux()
	for name := range operations {
		mux.Handle("POST /v1/"+name, a.endpoint(a.single(name)))
	}
	mux.Handle("POST /v1/all", a.endpoint(a.all))
	mux.Handle("POST /v1/hold", a.endpoint(a.joint(command.KindHold, "granted")))
	mux.Handle("POST /v1/close", a.endpoint(a.joint(command.KindClose, "found")))
	mux.Handle("POST /v1/spend", a.endpoint(a.spend))
	mux.Handle("POST /v1/plan", a.endpoint(a.setPlan))
	mux.Handle("GET /v1/plan", a.endpoint(a.getPlan, "name"))
	mux.Handle("DELETE /v1/plan", a.endpoint(a.deletePlan, "name"))
	mux.Handle("GET /v1/books", a.endpoint(a.books, "key", "prefix", "at_ms", "cursor", "count"))
	mux.Handle("GET /v1/top", a.endpoint(a.top, "prefix", "at_ms", "n"))
	mux.Handle("GET /v1/events", a.endpoint(a.events, "cursor", "prefix", "only", "count"))
	mux.Handle("GET /v1/get", a.endpoint(a.get, "key"))
	mux.Handle("GET /v1/inspect", a.endpoint(a.inspect, "key", "limit", "period_ms", "burst"))
	accountsAPI{a}.route(mux)
	mux.HandleFunc(gatePath, a.gate)
	mux.HandleFunc("GET /v1/openapi.yaml", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		w.Write(openAPI)
	})
	return mux
}

// IsQuick is for httpd.Config. It is true of the requests that only run commands.
func IsQuick(r *http.Request) bool {
	name, isOurs := strings.CutPrefix(r.URL.Path, "/v1/")
	_, isSingle := operations[name]
	return isOurs && (isSingle || accountPosts[name] != 0 || slices.Contains([]string{"gate", "all", "hold", "close", "spend", "get"}, name))
}

// action does the work of an endpoint, and returns the body of its response, or an account.Verdict.
type action func(*http.Request, *auth.User) (any, error)

// endpoint serves an action whose arguments are those parameters of the query, and for a POST are in the body.
func (a api) endpoint(do action, parameters ...string) http.Handler {
	// Loopback needs no credentials, so without this any web page that an
	// operator visits could post to a local cluster.
	origins := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.NewResponseController(w).SetReadDeadline(time.Now().Add(timeouts.HTTPRequest))
		r.Body = http.MaxBytesReader(w, r.Body, maxBodyBytes)
		callers, err := a.authenticate(r)
		if err != nil {
			w.Header().Set("WWW-Authenticate", `Basic realm="tallyhouse"`)
			fail(w, err)
			return
		}
		user := callers[0]
		room := &replyRoom{portion: a.Buffers.For(user)}
		defer room.release()
		r = r.WithContext(context.WithValue(r.Context(), roomKey{}, room))
		if err := origins.Check(r); err != nil {
			fail(w, a.audited(r, user, &ask.Error{Code: command.CodeNoPerm, Text: err.Error()}))
		} else if err := checkRequest(r, parameters); err != nil {
			fail(w, err)
		} else if body, err := withDeadline(r, user, do); err != nil {
			fail(w, err)
		} else if verdict, ok := body.(account.Verdict); ok {
			respond(w, http.StatusOK, showVerdict(w.Header(), verdict))
		} else {
			respond(w, http.StatusOK, body)
		}
	})
}

// withDeadline runs an action under the deadline that the request names, if any. That counts from its arrival.
// The gate does not: a proxy passes its own clients' headers on, and they could
// make it fail at will.
func withDeadline(r *http.Request, user *auth.User, do action) (any, error) {
	text := r.Header.Get(deadlineHeader)
	if text == "" {
		return do(r, user)
	}
	ms, err := strconv.Atoi(text)
	if err != nil || ms < 1 || ms > 60_000 {
		return nil, badRequest("%s must be 1 to 60000", deadlineHeader)
	}
	ctx, cancel := context.WithDeadline(r.Context(), httpd.Received(r).Add(time.Duration(ms)*time.Millisecond))
	defer cancel()
	return do(r.WithContext(ctx), user)
}

// authenticate returns at least one user. Only the gate can have more.
func (a api) authenticate(r *http.Request) ([]*auth.User, error) {
	callers, failures := Callers(a.Users, r)
	if len(callers) > 0 {
		return callers, nil
	}
	if !slices.ContainsFunc(failures, auth.IsGuess) { // those are for the server around us
		auth.AuditLogin(a.Audit, audit.OverHTTP(r.RemoteAddr, ""), failures[0])
	}
	return nil, &ask.Error{Code: command.CodeNoAuth, Text: "the credential is missing or wrong"}
}

// run returns a reply that is not an error.
func (a api) run(r *http.Request, user *auth.User, cmd command.Command) (command.Reply, error) {
	backend := a.Backend
	if kind := cmd.Kind(); kind == command.KindGet || kind == command.KindInspect {
		backend = paying{backend, r.Context().Value(roomKey{}).(*replyRoom)}
	}
	if kind := cmd.Kind(); (kind == command.KindPlan || kind == command.KindAccount) && auth.IsAudited(cmd) && ask.Vet(user, cmd) == nil {
		auth.AuditCommand(a.Audit, audit.OverHTTP(r.RemoteAddr, user.Name()), cmd)
	}
	replies, err := ask.Run(dated(r, user, cmd), backend, user, cmd)
	if err == nil {
		if err = ask.Failure(replies[0]); err == nil {
			return replies[0], nil
		}
	}
	if failed, ok := errors.AsType[*ask.Error](err); ok && usage.IsFailure(failed.Code) {
		a.Usage.Sheet().For(cmd).CountFailure()
	}
	return nil, a.audited(r, user, err)
}

// audited returns err, having recorded it if it is a denial.
func (a api) audited(r *http.Request, user *auth.User, err error) error {
	if reason, denied := ask.Denial(err); denied {
		a.Audit.Denied(audit.OverHTTP(r.RemoteAddr, user.Name()), reason)
	}
	return err
}

func respond(w http.ResponseWriter, status int, body any) {
	// The server's own limit counts from the request, and a command may wait for longer.
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(timeouts.HTTPResponse))
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	w.Write(append(appendJSON(make([]byte, 0, 128), body), '\n'))
}

func badRequest(format string, args ...any) error {
	return &ask.Error{Code: command.CodeErr, Text: fmt.Sprintf(format, args...)}
}

// statuses keep apart what certainly did not run (503) and what may have (504).
var statuses = map[command.Code]int{
	command.CodeErr:            http.StatusBadRequest,
	command.CodeNoAuth:         http.StatusUnauthorized,
	command.CodeNoPerm:         http.StatusForbidden,
	command.CodeWrongType:      http.StatusConflict,
	command.CodeTryAgain:       http.StatusServiceUnavailable,
	command.CodeLoading:        http.StatusServiceUnavailable,
	command.CodeClusterDown:    http.StatusServiceUnavailable,
	command.CodeUnknown:        http.StatusGatewayTimeout,
	command.CodeSessionExpired: http.StatusGatewayTimeout,
	command.CodeOOM:            http.StatusInsufficientStorage,
}

// Refuse answers a request that has not run, and may be tried again.
func Refuse(w http.ResponseWriter, reason error) {
	fail(w, &ask.Error{Code: command.CodeTryAgain, Text: reason.Error()})
}

func fail(w http.ResponseWriter, err error) {
	failed, ok := errors.AsType[*ask.Error](err)
	if !ok || statuses[failed.Code] == 0 {
		failed = &ask.Error{Code: command.CodeUnknown, Text: err.Error()}
	}
	status := statuses[failed.Code]
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	body := object{"error": failed.Code.String(), "message": failed.Text}
	if timeMs, _, isMiss := account.MissOf(failed.Text); isMiss {
		status = http.StatusPreconditionFailed
		body["time_ms"] = timeMs
	}
	respond(w, status, body)
}
