package web

import (
	"context"
	"encoding/json"
	"errors"
	"math/big"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/web/httpd"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// operation is a command on one key. Its fields have the names that the
// command reference gives to its arguments.
type operation struct {
	kind     command.Kind
	required []string
	optional string
	render   func(command.Reply) (object, error)
}

type object = map[string]any

var operations = map[string]operation{
	"add":     {command.KindAdd, []string{"key", "n"}, "", renderNothing},
	"debit":   {command.KindDebit, []string{"key", "n"}, "", renderBalance},
	"take":    {command.KindTake, []string{"key", "n", "limit", "period_ms"}, "burst", renderRate},
	"window":  {command.KindWindow, []string{"key", "n", "limit", "period_ms"}, "", renderRate},
	"slide":   {command.KindSlide, []string{"key", "n", "limit", "period_ms"}, "", renderRate},
	"reserve": {command.KindReserve, []string{"key", "hold", "n", "ttl_ms"}, "", renderBalance},
	"settle":  {command.KindSettle, []string{"key", "hold", "actual"}, "", renderSettlement},
	"set":     {command.KindSet, []string{"key", "value"}, "", renderNothing},
	"delete":  {command.KindDel, []string{"key"}, "", renderDeletion},
}

func (a api) single(name string) action {
	operation := operations[name]
	return func(r *http.Request, user *auth.User) (any, error) {
		var op command.Op
		err := a.decode(r, user, func(args arguments) (err error) {
			op, err = operation.op(args)
			return err
		})
		if err != nil {
			return nil, err
		}
		reply, err := a.runOnce(r, user, op.Append(nil))
		if err != nil {
			return nil, err
		}
		return operation.render(reply)
	}
}

func (a api) all(r *http.Request, user *auth.User) (any, error) {
	var cmd command.Command
	var checks []operation
	err := a.decode(r, user, func(args arguments) (err error) {
		cmd, checks, err = readChecks(args)
		return err
	})
	if err != nil {
		return nil, err
	}
	reply, err := a.runOnce(r, user, cmd)
	if err != nil {
		return nil, err
	}
	return renderChecks(reply, "granted", checks)
}

// renderChecks gives the first element of the reply that name.
func renderChecks(reply command.Reply, verdictName string, checks []operation) (object, error) {
	verdict, parts, err := ask.ReadAll(reply, len(checks))
	if err != nil {
		return nil, err
	}
	replies := make([]object, len(checks))
	for i, check := range checks {
		if replies[i], err = check.render(parts[i]); err != nil {
			return nil, err
		}
	}
	return object{verdictName: verdict, "replies": replies}, nil
}

func readChecks(args arguments) (cmd command.Command, checks []operation, err error) {
	list, err := checksIn(args["checks"])
	if err == errTwice {
		return nil, nil, err
	}
	if len(args) != 1 || err != nil {
		return nil, nil, badRequest(`the body must hold only "checks", a list of objects`)
	}
	var all []command.Op
	for _, args := range list {
		check, known := takeOperation(args)
		if !known {
			return nil, nil, badRequest(`a check's "op" must be debit, spend, take, window, slide or reserve`)
		}
		ops, err := check.ops(args)
		if err != nil {
			return nil, nil, err
		}
		all, checks = append(all, ops...), append(checks, check)
	}
	cmd = command.AppendGroup(nil, command.KindAll, len(all))
	for _, op := range all {
		cmd = op.Append(cmd)
	}
	return cmd, checks, nil
}

// takeOperation removes a check's "op" from its fields.
func takeOperation(args arguments) (check operation, known bool) {
	name, _ := text("op", args["op"])
	delete(args, "op")
	if string(name) == "spend" {
		return spendCheck, true
	}
	check, known = operations[string(name)]
	return check, known
}

// runOnce honours the request's Idempotency-Key, if it has one.
func (a api) runOnce(r *http.Request, user *auth.User, cmd command.Command) (command.Reply, error) {
	reply, err := a.runOnceFor(r, user, cmd, idLifeOf(cmd).Milliseconds())
	// Only the replicas know their limit. One below the default takes its place.
	if refused, ok := errors.AsType[*ask.Error](err); ok && r.Header.Get("Idempotency-TTL-Ms") == "" {
		if mostMs, ok := command.LongestIDLifeMs(refused.Text); ok {
			return a.runOnceFor(r, user, cmd, mostMs)
		}
	}
	return reply, err
}

func (a api) runOnceFor(r *http.Request, user *auth.User, cmd command.Command, defaultMs int64) (command.Reply, error) {
	head, err := onceHead(r.Header, user, defaultMs)
	if err != nil {
		return nil, err
	}
	return a.run(r, user, append(head, cmd...))
}

// dated returns the context in which a command's deadline, its id and its holds are judged as of the request's arrival.
func dated(r *http.Request, user *auth.User, cmd command.Command) context.Context {
	ctx, at := r.Context(), httpd.Received(r)
	if cmd.Kind() == command.KindOnce || cmd.Kind() == command.KindAccount && cmd.TakesArrival() {
		var doubt time.Duration
		at, doubt = httpd.Arrival(r)
		cmd.AddDoubt(doubt)
		cmd.Backdate(excused(r, user, at))
	}
	if cmd.Validate() == nil && cmd.MayReserve() {
		latest, doubt := httpd.Arrival(r)
		ctx = ask.WithEarliest(ctx, latest.Add(-doubt))
	}
	return ask.WithArrival(ctx, at.Add(excused(r, user, at)))
}

// excused is how long a request has waited for its connection's earlier ones. That is no sign of an overload, so only a named deadline counts it.
func excused(r *http.Request, user *auth.User, arrived time.Time) time.Duration {
	if _, isNamed := r.Context().Deadline(); isNamed || user.Deadline() > 0 {
		return 0
	}
	return max(0, httpd.SlowedUntil(r).Sub(arrived))
}

func (a api) get(r *http.Request, user *auth.User) (any, error) {
	op := command.Op{Kind: command.KindGet, Key: []byte(r.URL.Query().Get("key"))}
	reply, err := a.run(r, user, op.Append(nil))
	if err != nil {
		return nil, err
	}
	if value, _, _ := reply.Next(); value.Type == command.TypeBulk {
		if n, ok := new(big.Int).SetString(string(value.Bytes), 10); !ok || n.String() != string(value.Bytes) {
			if !utf8.Valid(value.Bytes) { // which JSON cannot spell, and the encoder would alter
				return object{"found": true, "base64": value.Bytes}, nil
			}
			return object{"found": true, "string": string(value.Bytes)}, nil
		}
		return object{"found": true, "value": json.Number(value.Bytes)}, nil // may pass 64 bits
	}
	return object{"found": false, "value": 0}, nil
}

func renderNothing(command.Reply) (object, error) { return object{}, nil }

func renderBalance(reply command.Reply) (object, error) {
	v, err := ask.ReadVerdict(reply)
	return object{"granted": v.Granted, "balance": v.Left}, err
}

func renderSettlement(reply command.Reply) (object, error) {
	v, err := ask.ReadVerdict(reply)
	return object{"found": v.Granted, "balance": v.Left}, err
}

func renderRate(reply command.Reply) (object, error) {
	v, err := ask.ReadVerdict(reply)
	return object{
		"granted":        v.Granted,
		"remaining":      v.Left,
		"retry_after_ms": v.RetryAfterMs,
		"reset_after_ms": v.ResetAfterMs,
	}, err
}

func renderDeletion(reply command.Reply) (object, error) {
	deleted, _, _ := reply.Next()
	return object{"found": deleted.Int > 0}, nil
}
