package web

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/books"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// accountsAPI is the part that serves accounts and tiers.
type accountsAPI struct{ api api }

// accountPosts are the commands that have all their arguments in the body.
var accountPosts = map[string]account.Op{
	"charge": account.OpCharge, "begin": account.OpBegin, "end": account.OpEnd, "grant": account.OpGrant, "refund": account.OpRefund,
}

func (a accountsAPI) route(mux *http.ServeMux) {
	endpoint := a.api.endpoint
	for name, op := range accountPosts {
		mux.Handle("POST /v1/"+name, endpoint(a.post(op), "within"))
	}
	mux.Handle("POST /v1/account", endpoint(a.set(account.OpSet, "path"), "path", "within"))
	mux.Handle("GET /v1/account", endpoint(a.get(account.OpGet, "path", "account"), "path"))
	mux.Handle("DELETE /v1/account", endpoint(a.delete, "path", "within"))
	mux.Handle("GET /v1/accounts", endpoint(a.list, "prefix", "cursor", "customers", "spent", "below"))
	mux.Handle("POST /v1/tier", endpoint(a.set(account.OpSetTier, "name"), "name", "within"))
	mux.Handle("GET /v1/tier", endpoint(a.get(account.OpGetTier, "name", "options"), "name"))
	mux.Handle("GET /v1/tiers", endpoint(a.listTiers))
}

// run returns a reply that is not an error.
func (a accountsAPI) run(r *http.Request, user *auth.User, c *account.Command) (command.Reply, error) {
	// To pass over the header would let a caller believe that a repeat is safe for an hour.
	if r.Method != http.MethodGet && len(r.Header.Values("Idempotency-Key")) > 0 {
		return nil, badRequest(`send no Idempotency-Key here: an "id" in the body makes a charge, a call or a payment safe to repeat`)
	}
	if err := readWindow(c, r); err != nil {
		return nil, err
	}
	if err := c.Validate(); err != nil {
		return nil, badRequest("%v", err)
	}
	return a.api.run(r, user, c.Append(nil))
}

func readWindow(c *account.Command, r *http.Request) (err error) {
	if r.URL.RawQuery == "" || !r.URL.Query().Has("within") {
		return nil
	}
	fromText, beforeText, _ := strings.Cut(r.URL.Query().Get("within"), ",")
	from, hasFrom := command.ParseInt([]byte(fromText))
	before, hasBefore := command.ParseInt([]byte(beforeText))
	c.Window, err = account.NewWindow(from, before)
	if !hasFrom || !hasBefore || err != nil {
		return badRequest(`"within" must be a time, a comma and a later time, in Unix milliseconds up to %d`, account.MaxDate)
	}
	return nil
}

func (a accountsAPI) post(op account.Op) action {
	return func(r *http.Request, user *auth.User) (any, error) {
		c := account.Command{Op: op}
		if err := a.api.decode(r, user, func(args arguments) error { return readAccountPost(&c, args) }); err != nil {
			return nil, err
		}
		reply, err := a.run(r, user, &c)
		switch n, _, _ := reply.CutInt(); {
		case err != nil:
			return nil, err
		case op == account.OpEnd:
			return object{"charged": n != 0, "found": n == 1}, nil
		case op == account.OpGrant, op == account.OpRefund:
			return object{"applied": n == 1}, nil
		}
		return ask.ReadAccountVerdict(reply)
	}
}

func readAccountPost(c *account.Command, args arguments) error {
	f := fields{args: args}
	if c.Op != account.OpCharge {
		f.require("id")
	}
	if c.ID = f.text("id"); c.ID != nil && len(c.ID) == 0 {
		f.fail(badRequest(`"id" must not be empty`))
	}
	if c.Op > account.OpEnd {
		f.require("customer")
		f.require("n")
		c.Path, c.N = f.text("customer"), f.integer("n")
		if c.Promotion = c.Op == account.OpGrant && args["expires_ms"] != nil; c.Promotion {
			c.Expires = f.integer("expires_ms")
		}
		return f.end()
	}
	f.require("path")
	c.Path, c.Left = f.text("path"), c.Op != account.OpEnd
	c.Amounts = f.amounts()
	c.IfOpen = c.Op == account.OpEnd && optional[bool](&f, "if_open", "true or false")
	return f.end()
}

func (f *fields) amounts() account.Amounts {
	return account.Amounts{account.Cost: f.integer("cost"), account.Tokens: f.integer("tokens"), account.Units: f.integer("units")}
}

// showVerdict returns the body, and writes the headers.
func showVerdict(header http.Header, v account.Verdict) object {
	body := object{"granted": v.Granted, "limit": string(v.Limit), "level": v.Level, "retry_after_ms": v.RetryAfterMs, "available": v.Available}
	if v.HasLeft {
		body["requests"] = object{"size": v.Size, "remaining": v.Remaining, "reset_after_ms": v.ResetAfterMs}
	}
	adviseOn(header, v)
	return body
}

func adviseOn(header http.Header, v account.Verdict) {
	if advice, ok := v.Advice(); ok {
		writeRateLimit(header, advice.Size, -1, ask.Verdict{Left: advice.Remaining, RetryAfterMs: v.RetryAfterMs, ResetAfterMs: advice.ResetAfterMs})
	}
}

// named begins a command on the account or the tier that a parameter names.
func named(r *http.Request, op account.Op, parameter string) *account.Command {
	return &account.Command{Op: op, Path: []byte(r.URL.Query().Get(parameter))}
}

func (a accountsAPI) set(op account.Op, parameter string) action {
	return func(r *http.Request, user *auth.User) (any, error) {
		c := named(r, op, parameter)
		if !utf8.Valid(c.Path) {
			return nil, badRequest("%q must be valid Unicode, in UTF-8", parameter)
		}
		c.Change = new(account.Change)
		err := a.api.decode(r, user, func(args arguments) error { return readOptions(c.Change, args) })
		if err == nil {
			_, err = a.run(r, user, c)
		}
		return object{}, err
	}
}

func readOptions(change *account.Change, args arguments) error {
	for _, name := range slices.Sorted(maps.Keys(args)) {
		value, err := optionValue(name, args[name])
		if err != nil {
			return err
		}
		if err := change.Set([]byte(name), value); err != nil {
			return badRequest("%v", err)
		}
	}
	return nil
}

// optionValue spells an option as the command would. A number may come as a string, since JavaScript's own are not exact.
func optionValue(name string, value json.RawMessage) ([]byte, error) {
	switch spelling, isSwitch := string(value), name == "suspended"; {
	case spelling == "null", spelling == "false" && isSwitch:
		return []byte(account.Removal), nil
	case spelling == "true" && isSwitch:
		return []byte("yes"), nil
	case value[0] == '"':
		return text(name, value)
	case value[0] == '-' || '0' <= value[0] && value[0] <= '9':
		return value, nil
	}
	return nil, badRequest("%.64q must be a number, a string, or null to remove it", name)
}

func (a accountsAPI) get(op account.Op, parameter, field string) action {
	return func(r *http.Request, user *auth.User) (any, error) {
		reply, err := a.run(r, user, named(r, op, parameter))
		if head, _, _ := reply.Next(); err != nil || head.Type == command.TypeNil {
			return object{"found": false}, err
		}
		return object{"found": true, field: renderAccount(field, reply)}, payForReply(r, len(reply))
	}
}

// renderAccount takes a reply to a GET, or the part of one that has that name. The names stay.
func renderAccount(name string, reply command.Reply) any {
	v, _, _ := reply.Next()
	switch v.Type {
	case command.TypeBulk:
		return string(v.Bytes)
	case command.TypeMap:
		return renderFields(maps.Collect(reply.Fields()))
	case command.TypeArray:
		items := []object{}
		for item := range reply.Elements() {
			items = append(items, renderFields(account.NameElements(name, item)))
		}
		return items
	}
	return v.Int
}

func renderFields(named map[string]command.Reply) object {
	all := object{}
	for name, value := range named {
		all[name] = renderAccount(name, value)
	}
	return all
}

func (a accountsAPI) delete(r *http.Request, user *auth.User) (any, error) {
	reply, err := a.run(r, user, named(r, account.OpDelete, "path"))
	if err != nil {
		return nil, err
	}
	return renderDeletion(reply)
}

func (a accountsAPI) listTiers(r *http.Request, user *auth.User) (any, error) {
	reply, err := a.run(r, user, &account.Command{Op: account.OpListTiers})
	var names [][]byte
	for item := range reply.Elements() {
		name, _, _ := item.Next()
		names = append(names, name.Bytes)
	}
	return showNames("names", names), cmp.Or(err, payForReply(r, len(reply)))
}

func (a accountsAPI) list(r *http.Request, user *auth.User) (any, error) {
	c, err := readAccountListing(r)
	if err != nil {
		return nil, err
	}
	l := c.Listing()
	l.Count = books.PageKeys
	if err := user.AllowList(l); err != nil {
		return nil, a.api.audited(r, user, cannotRead("accounts", err))
	}
	next, items, err := a.api.list(r.Context(), user, l)
	if err != nil {
		return nil, cannotRead("accounts", err)
	}
	paths, size := user.ScreenList(l, items), 0
	for i, item := range paths {
		paths[i], size = command.ListedName(item), size+len(item)
	}
	page := showNames("paths", paths)
	page["cursor"] = strconv.FormatUint(next, 10)
	return page, payForReply(r, size)
}

func readAccountListing(r *http.Request) (c *account.Command, err error) {
	query, c := r.URL.Query(), named(r, account.OpList, "prefix")
	if c.Cursor, err = readCursor(query); err != nil {
		return nil, err
	}
	customers := cmp.Or(query.Get("customers"), "false")
	switch {
	case customers != "true" && customers != "false":
		err = badRequest(`"customers" must be true or false`)
	case query.Has("spent") && query.Has("below"):
		err = badRequest(`give "spent" or "below", and not both`)
	case query.Has("spent"):
		c.Filter = account.ListSpent
		c.N, err = natural(query, "spent", 0)
	case query.Has("below"):
		c.Filter = account.ListBelow
		c.N, err = natural(query, "below", 0)
	case customers == "true":
		c.Filter = account.ListCustomers
	}
	if invalid := c.Validate(); err == nil && invalid != nil {
		err = badRequest("%v", invalid)
	}
	return c, err
}

// showNames keeps those apart that JSON cannot spell, and the encoder would make one with others.
func showNames(field string, names [][]byte) object {
	texts, others := []string{}, [][]byte(nil)
	for _, name := range names {
		if utf8.Valid(name) {
			texts = append(texts, string(name))
		} else {
			others = append(others, name)
		}
	}
	if others == nil {
		return object{field: texts}
	}
	return object{field: texts, field + "_base64": others}
}
