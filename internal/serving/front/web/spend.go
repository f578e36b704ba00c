package web

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var spendCheck = operation{kind: command.KindSpend, render: renderSpent}

func (a api) spend(r *http.Request, user *auth.User) (any, error) {
	var s command.Spend
	err := a.decode(r, user, func(args arguments) (err error) {
		s, err = readSpend(args)
		return err
	})
	if err != nil {
		return nil, err
	}
	reply, err := a.runOnce(r, user, s.Append(nil))
	if err != nil {
		return nil, err
	}
	return renderSpent(reply)
}

// ops is op for a check, which may be a SPEND.
func (o operation) ops(args arguments) ([]command.Op, error) {
	if o.kind == command.KindSpend {
		s, err := readSpend(args)
		return slices.Collect(s.Ops), err
	}
	op, err := o.op(args)
	return []command.Op{op}, err
}

func readSpend(args arguments) (s command.Spend, err error) {
	f := fields{args: args}
	f.require("n")
	s = command.Spend{Sources: []command.Source{f.source()}, N: f.integer("n")}
	if optional[bool](&f, "up_to", "true or false") {
		s.Options = command.FlagUpTo
	}
	for _, args := range optional[[]arguments](&f, "then", `a list of objects, each with a "key" and perhaps a "plan"`) {
		later := fields{args: args}
		s.Sources = append(s.Sources, later.source())
		f.fail(later.end())
	}
	return s, f.end()
}

func (f *fields) source() command.Source {
	f.require("key")
	return command.Source{Key: f.text("key"), Plan: f.text("plan")}
}

func renderSpent(reply command.Reply) (object, error) {
	s, err := ask.ReadSpent(reply)
	return object{"granted": s.Granted, "available": s.Available, "amount": s.Amount, "renews_after_ms": s.RenewsAfterMs, "shares": s.Shares}, err
}

// fields takes the fields of an object that has many optional ones. One that is missing is zero. It remembers the first mistake.
type fields struct {
	args arguments
	err  error
}

func (f *fields) fail(err error) {
	if f.err == nil {
		f.err = err
	}
}

func (f *fields) require(name string) {
	if f.args[name] == nil {
		f.fail(badRequest("%q is required", name))
	}
}

func (f *fields) take(name string) json.RawMessage {
	value := f.args[name]
	delete(f.args, name)
	return value
}

func (f *fields) text(name string) (s []byte) {
	if value := f.take(name); value != nil {
		var err error
		s, err = text(name, value)
		f.fail(err)
	}
	return s
}

func (f *fields) integer(name string) int64 { return optional[int64](f, name, "a 64-bit integer") }

func optional[T any](f *fields, name, what string) (decoded T) {
	if value := f.take(name); value != nil && (string(value) == "null" || json.Unmarshal(value, &decoded) != nil) {
		f.fail(badRequest("%q must be %s", name, what))
	}
	return decoded
}

// end also refuses any field that has not been taken.
func (f *fields) end() error {
	f.fail(operation{}.checkFields(f.args))
	return f.err
}
