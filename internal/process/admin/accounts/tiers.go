package accounts

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/process/settings/form"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
)

// Tier is one of a file's, with all the options that it is to have.
type Tier struct {
	Name  string
	Terms client.Terms
	// field is where the file has it, and membersField where that names the tier of its members, if it does.
	field, membersField form.Field
}

const members = "members"

// ReadTiers checks a whole file, as far as that needs no store.
func ReadTiers(path string) (tiers []Tier, err error) {
	file, err := form.Read(path)
	if err != nil {
		return nil, err
	}
	top, err := file.Known("tiers")
	if err != nil {
		return nil, err
	}
	fields, err := top["tiers"].Fields()
	if err == nil && len(fields) == 0 {
		err = top["tiers"].Errorf("is missing or empty: indent each tier's name below it, and its options below that")
	}
	for _, field := range fields {
		tier, err := readTier(field)
		if err != nil {
			return nil, err
		}
		tiers = append(tiers, tier)
	}
	return tiers, err
}

func readTier(field form.Field) (Tier, error) {
	tier, c := Tier{Name: field.Name, Terms: client.Terms{}, field: field}, account.Command{Op: account.OpSetTier, Path: []byte(field.Name), Change: new(account.Change)}
	if err := checkName(field.Name); err != nil {
		return tier, field.Blame(err)
	}
	if err := c.Validate(); err != nil {
		return tier, field.Blame(err)
	}
	if field.Blank() { // as in a file that was cut short, and it would lift every limit
		return tier, field.Errorf("has no options: indent them below it, or write {} for a tier without limits")
	}
	options, err := field.Fields()
	for _, option := range options {
		value, err := option.Text()
		if err != nil {
			return tier, err
		}
		if err = c.Change.Set([]byte(option.Name), []byte(value)); err == nil {
			err = c.Validate()
		}
		if err != nil {
			return tier, option.Blame(fmt.Errorf("the tier %s has %s %+.70q: %w%s", Printable(tier.Name), Printable(option.Name), value, err, hint(option.Name, value)))
		}
		name := strings.ToLower(option.Name)
		if value != client.Remove {
			tier.Terms[name] = value
		}
		if name == members {
			tier.membersField = option
		}
	}
	return tier, err
}

// checkName refuses what a word processor or a web page leaves in a name. It would make a second tier, for ever, that looks like the first.
func checkName(name string) error {
	isStray := func(r rune) bool { return !unicode.IsPrint(r) || unicode.In(r, unicode.Pi, unicode.Pf) || r == '„' }
	if strings.ContainsFunc(name, isStray) || strings.TrimSpace(name) != name {
		return fmt.Errorf("the name %+q has a curly quote, an invisible character or a space at an end: type it again", name)
	}
	return nil
}

// hint says how to write an option that was refused, if the mistake is a common one.
func hint(name, value string) string {
	if new(account.Change).Set([]byte(name), []byte(account.Removal)) != nil {
		return "; a tier has allowance, overdraft, lease, keep, calls, members, and limits such as tokens/day, per second, minute, hour, day or period"
	}
	if strings.EqualFold(name, "lease") || strings.EqualFold(name, "keep") {
		return " milliseconds, in plain digits"
	}
	if _, err := strconv.ParseUint(value, 10, 64); (err != nil || value[0] == '0' && len(value) > 1) && strings.ContainsAny(value, "0123456789") {
		return "; write a number in plain digits, with no separator, unit or leading zero"
	}
	return ""
}

// Edit is what it takes to give one tier the terms of a file.
type Edit struct {
	Tier
	// Before is nil for a new tier.
	Before client.Terms
}

// Compare returns the edits that the store needs, and changes nothing. It fails if any of them would.
func Compare(ctx context.Context, store client.Accounts, tiers []Tier) (edits []Edit, err error) {
	stored, err := Tiers(ctx, store)
	if err != nil {
		return nil, err
	}
	after := maps.Clone(stored)
	for _, tier := range tiers {
		if before, found := stored[tier.Name]; !found || !maps.Equal(before, tier.Terms) {
			edits, after[tier.Name] = append(edits, Edit{tier, before}), tier.Terms
		}
	}
	for _, tier := range tiers {
		if name, has := tier.Terms[members]; has && after[name] == nil {
			return nil, tier.membersField.Errorf("names the tier %+q, which is neither in the file nor in the store", name)
		}
	}
	for _, e := range edits {
		for name := range after {
			if e.Before == nil && name != e.Name && strings.EqualFold(name, e.Name) {
				return nil, e.field.Errorf("differs from the tier %q only in case, and a tier cannot be deleted: spell them alike", name)
			}
		}
	}
	if len(after) > account.MaxTiers {
		return nil, fmt.Errorf("the store would have %d tiers, and the most is %d", len(after), account.MaxTiers)
	}
	return edits, nil
}

// Apply changes each tier that is in use in one step. New ones come first, without their members, which may name each other.
func Apply(ctx context.Context, store client.Accounts, edits []Edit) error {
	var first, then []Tier
	for _, e := range edits {
		if e.Before == nil {
			bare := e.whole()
			bare.Terms[members] = client.Remove
			first = append(first, bare)
		}
		if e.Before == nil && e.Terms[members] != "" {
			then = slices.Insert(then, 0, e.whole())
		} else if e.Before != nil {
			then = append(then, e.whole())
		}
	}
	for done, step := range append(first, then...) {
		if err := store.SetTier(ctx, step.Name, step.Terms); err != nil && done > 0 {
			return fmt.Errorf("only some tiers were changed, so apply the file again: %s: %w", Printable(step.Name), err)
		} else if err != nil {
			return fmt.Errorf("%s: %w", Printable(step.Name), err)
		}
	}
	return nil
}

// whole names every option, so that the tier gets just these terms, whoever has changed it since it was compared.
func (t Tier) whole() Tier {
	terms := client.Terms{}
	for _, name := range account.TierOptions() {
		terms[name] = client.Remove
	}
	maps.Copy(terms, t.Terms)
	return Tier{Name: t.Name, Terms: terms}
}

// changes has the options that differ, with client.Remove for those that go.
func (e Edit) changes() client.Terms {
	changes := maps.Clone(e.Terms)
	for name, before := range e.Before {
		if after, stays := e.Terms[name]; !stays {
			changes[name] = client.Remove
		} else if after == before {
			delete(changes, name)
		}
	}
	return changes
}

// String has a line for the tier, and one for each option that changes.
func (e Edit) String() string {
	text, changes := "changed tier ", e.changes()
	if e.Before == nil {
		text = "new tier "
	}
	text += Printable(e.Name)
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		switch before, had := e.Before[name]; {
		case !had:
			text += fmt.Sprintf("\n  + %s %s", name, Printable(changes[name]))
		case changes[name] == client.Remove:
			text += fmt.Sprintf("\n  - %s %s", name, Printable(before))
		default:
			text += fmt.Sprintf("\n  ~ %s %s -> %s", name, Printable(before), Printable(changes[name]))
		}
	}
	return text
}

// Tiers returns the options of all that the store has.
func Tiers(ctx context.Context, store client.Accounts) (map[string]client.Terms, error) {
	names, err := store.Tiers(ctx)
	all := map[string]client.Terms{}
	for _, name := range names {
		if all[name], _, err = store.GetTier(ctx, name); err != nil {
			break
		}
	}
	return all, err
}

// WriteTiers writes a file that ReadTiers takes.
func WriteTiers(w io.Writer, tiers map[string]client.Terms) error {
	typed := map[string]map[string]any{}
	for name, terms := range tiers {
		typed[name] = map[string]any{}
		for option, value := range terms {
			typed[name][option] = value
			if n, err := strconv.ParseInt(value, 10, 64); err == nil && option != members {
				typed[name][option] = n
			}
		}
	}
	encoder := yaml.NewEncoder(w)
	encoder.SetIndent(2)
	return encoder.Encode(map[string]any{"tiers": typed})
}
