package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/process/settings/form"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// Secrets are checked with one fast hash and guesses are not throttled much,
// so a secret's only defence is its length.
const minSecretBytes = form.MinSecretBytes

// userFields are what the operator may write of a user.
//
// Two of them are off if left out. deadline lets the store drop what a caller has given up on: 0 to 3% of a pipelined
// storm that named one were late (journal/96). Only the operator knows how long callers wait; turn it on for gateways that
// retry, or as none for a loader. max_connections keeps a user from taking connections from one that needs most of them. It is
// off because users share them fairly without it; turn it on for those that are not trusted. That gain was not measured
// (journal/77).
var userFields = []string{"name", "role", "prefixes", "owns", "plans", "plan_databases", "deadline", "max_connections", "secret_file", "secret_sha256"}

// entry is a user that has been checked.
type entry struct {
	name    string
	rights  *rights
	secrets []digest
	// unscoped is set if the user has every key only because prefixes was left
	// out, and is no admin.
	unscoped bool
	// warnings are about its secret file.
	warnings []string
	// stated is a digest of what the users file itself says of the user.
	stated digest
	// cutShort says why the user's text may be only the first part of it.
	cutShort error
}

// digest changes whenever the user's rights, limits or secrets do.
func (e entry) digest() digest {
	r := e.rights
	return sha256.Sum256(fmt.Appendf(nil, "%v %q %q %v %v %t %d %x", r.role, r.prefixes, r.owns, r.plans, r.deadline, r.patient, r.maxConnections, e.secrets))
}

func readUsersFile(path string, secrets *secretFiles) ([]entry, *tenant.Set, error) {
	file, err := form.Read(path)
	if err != nil {
		return nil, nil, fmt.Errorf("users file: %w", err)
	}
	lists, err := file.Known("users", "tenants")
	if err != nil {
		return nil, nil, err
	}
	users, err := readUsers(lists["users"], secrets)
	if err != nil {
		return nil, nil, err
	}
	tenants, err := readTenants(lists["tenants"], users)
	return users, tenants, err
}

// checkWhole objects to a user that would have less if its text went on. Half of a file is
// often lawful YAML, and nothing tells whether its writer has died.
func checkWhole(user form.Field, fields map[string]form.Field) error {
	switch {
	case !user.MayGoOn() || !user.IsLast():
		return nil
	case !user.States("prefixes"):
		return user.Errorf(`that ends the file, and is not in braces, must state its own prefixes, or it looks cut short: write prefixes: [""] for every key`)
	}
	for _, grant := range []string{"role", "owns", "plans", "plan_databases", "secret_file", "secret_sha256"} {
		if fields[grant].Given() && !user.States(grant) {
			return user.Errorf("that ends the file, and is not in braces, must state its own %s, and not take it through `<<`, or it looks cut short", grant)
		}
	}
	for _, list := range []string{"prefixes", "owns", "plans", "plan_databases"} {
		items, _ := fields[list].Items("the last of " + list)
		if len(items) > 0 && fields[list].MayGoOn() && items[len(items)-1].MayGoOn() {
			return items[len(items)-1].Errorf("looks cut short: end its line, or put it in quotes")
		}
	}
	return nil
}

func readUsers(list form.Field, secrets *secretFiles) (users []entry, err error) {
	items, err := list.Items("a user")
	if err == nil && len(items) == 0 {
		return nil, list.Errorf("must list at least one user")
	}
	for i, item := range items {
		e, err := readUser(item, secrets)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(users, func(o entry) bool { return o.name == e.name }) {
			return nil, item.Blame(fmt.Errorf("user %d: the name %s is taken: give each user its own", i+1, e.name))
		}
		users = append(users, e)
	}
	return users, err
}

func readUser(item form.Field, secrets *secretFiles) (e entry, err error) {
	fields, err := item.Known(userFields...) // a misspelt "prefixes" would otherwise grant every key
	if err != nil {
		return e, err
	}
	if e.name, err = readName(fields["name"]); err != nil {
		return e, err
	}
	if e.rights, err = readRights(fields); err != nil {
		return e, err
	}
	if !fields["prefixes"].Given() {
		e.rights.prefixes, e.unscoped = []string{""}, e.rights.role != Admin
	}
	if e.secrets, err = readDigests(fields["secret_sha256"]); err != nil {
		return e, err
	}
	secretFile, _ := fields["secret_file"].Text()
	e.stated, e.cutShort = sha256.Sum256(fmt.Appendf(nil, "%x %s", e.digest(), secretFile)), checkWhole(item, fields)
	err = e.addSecretFile(fields["secret_file"], secrets)
	return e, err
}

var validName = regexp.MustCompile(`^[A-Za-z0-9_.@-]{1,64}$`)

func readName(field form.Field) (string, error) {
	name, err := field.Text()
	if err == nil && !validName.MatchString(name) {
		err = field.Errorf("is missing or wrong: a name is 1 to 64 letters, digits and _.@-")
	}
	return name, err
}

func readRights(fields map[string]form.Field) (r *rights, err error) {
	r = new(rights)
	role, _ := fields["role"].Text() // what is no text is no role either
	if r.role = map[string]Role{"read": Read, "spend": Spend, "admin": Admin}[strings.ToLower(role)]; r.role == none {
		return nil, fields["role"].Errorf("must be read, spend or admin")
	}
	if r.prefixes, err = readPrefixes(fields["prefixes"]); err != nil {
		return nil, err
	}
	if r.owns, err = readPrefixes(fields["owns"]); err != nil {
		return nil, err
	}
	if err := fields["plans"].CheckCommas(); err != nil {
		return nil, err
	}
	if r.plans, err = readPlanLeave(fields["plans"], fields["plan_databases"]); err != nil {
		return nil, err
	}
	if field := fields["deadline"]; field.Given() {
		text, _ := field.Text()
		r.patient = strings.EqualFold(text, "none")
		if r.deadline, err = form.Duration(text); !r.patient && (err != nil || r.deadline <= 0) {
			return nil, field.Errorf("must be a time above zero with a unit, such as 20ms, or none; leave it out for the default")
		}
	}
	if field := fields["max_connections"]; field.Given() {
		text, _ := field.Text()
		if r.maxConnections, err = strconv.Atoi(text); err != nil || r.maxConnections < 1 {
			return nil, field.Errorf("must be a whole number above zero, in digits alone; leave it out for a fair share")
		}
	}
	return r, nil
}

func readPrefixes(field form.Field) ([]string, error) {
	prefixes, err := field.Texts()
	if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasSuffix(prefix, "*") }) {
		return nil, field.Errorf(`takes the starts of keys, and no patterns: leave out the *, and write "" for every key`)
	}
	return prefixes, err
}

func readDigests(sums form.Field) (all []digest, err error) {
	texts, err := sums.Texts()
	if err != nil {
		return nil, err
	}
	for _, text := range texts {
		sum, err := hex.DecodeString(text)
		if err != nil || len(sum) != sha256.Size {
			return nil, sums.Errorf("is a list of 64 hex digits each")
		}
		if digest(sum) == sha256.Sum256(nil) {
			return nil, sums.Errorf("is the digest of an empty secret: make it again from the real one")
		}
		all = append(all, digest(sum))
	}
	return all, nil
}
