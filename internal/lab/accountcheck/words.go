package accountcheck

import (
	"slices"
	"strconv"
	"strings"
)

// Lengths of time, in milliseconds.
const (
	second = 1000
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour
)

const (
	maxAmount = 1_000_000_000_000_000
	maxSum    = 1000 * maxAmount
	maxDate   = 4_000_000_000_000

	startOf1980 = (10*365 + 2) * day
)

var meters = []string{"cost", "tokens", "units"}

// amounts has a number for each meter, and for requests and calls.
type amounts map[string]int64

// An order is a command whose syntax is right.
type order struct {
	verb    string // such as "CHARGE" or "TIER SET"
	path    string // or a tier's name, or a prefix
	id      string
	amounts amounts
	options options
	word    string // LEFT, IFOPEN, EXPIRES, or the filter of a LIST
	n       int64  // of a payment or a filter
	expires int64
}

// parse reports false for words that must get ERR in any state.
func parse(words []string) (o order, ok bool) {
	if len(words) < 2 {
		return o, false
	}
	o.verb, words = strings.TrimPrefix(strings.ToUpper(words[0]), "TH."), words[1:]
	if o.verb == "TIER" || o.verb == "ACCOUNT" {
		o.verb, words = o.verb+" "+strings.ToUpper(words[0]), words[1:]
	}
	if len(words) == 0 {
		return o, o.verb == "TIER LIST"
	}
	o.path, words = words[0], words[1:]
	switch o.verb {
	case "TIER GET":
		ok = isTier(o.path) && len(words) == 0
	case "TIER SET":
		o.options, ok = parseOptions(words, ofTier)
		ok = ok && isTier(o.path)
	case "ACCOUNT GET", "ACCOUNT DEL":
		ok = isPath(o.path) && len(words) == 0
	case "ACCOUNT SET":
		o.options, ok = parseOptions(words, placeOf(o.path))
		ok = ok && isPath(o.path)
	case "ACCOUNT LIST":
		ok = len(o.path) <= 260 && o.parseList(words)
	case "CHARGE", "BEGIN", "END":
		ok = isPath(o.path) && o.parseRequest(words)
	case "GRANT", "REFUND":
		ok = isName(o.path) && o.parsePayment(words)
	}
	return o, ok
}

func (o *order) parseList(words []string) (ok bool) {
	if len(words) == 0 {
		return false
	}
	if _, err := strconv.ParseUint(words[0], 10, 64); err != nil || len(words) == 1 {
		return err == nil
	}
	if o.word = strings.ToUpper(words[1]); len(words) != 3 {
		return o.word == "CUSTOMERS" && len(words) == 2
	}
	o.n, ok = number(words[2], 0, maxAmount)
	return ok && (o.word == "SPENT" && o.n <= 100 || o.word == "BELOW")
}

func (o *order) parseRequest(words []string) bool {
	named := o.verb != "CHARGE"
	if !named && len(words) > 0 && strings.EqualFold(words[0], "ID") {
		named, words = true, words[1:]
	}
	if named {
		if len(words) == 0 || !isID(words[0]) {
			return false
		}
		o.id, words = words[0], words[1:]
	}
	switch last := len(words) - 1; {
	case last < 0:
	case o.verb == "END" && strings.EqualFold(words[0], "IFOPEN"):
		o.word, words = "IFOPEN", words[1:]
	case o.verb != "END" && strings.EqualFold(words[last], "LEFT"):
		o.word, words = "LEFT", words[:last]
	}
	return o.parseAmounts(words)
}

func (o *order) parseAmounts(words []string) bool {
	o.amounts = amounts{}
	for ; len(words) >= 2; words = words[2:] {
		meter := strings.ToLower(words[0])
		n, ok := number(words[1], 0, maxAmount)
		if _, repeated := o.amounts[meter]; repeated || !ok || !slices.Contains(meters, meter) {
			return false
		}
		o.amounts[meter] = n
	}
	return len(words) == 0
}

func (o *order) parsePayment(words []string) (ok bool) {
	least := int64(0)
	switch {
	case len(words) == 4 && o.verb == "GRANT" && strings.EqualFold(words[2], "EXPIRES"):
		o.word = "EXPIRES"
		if o.expires, ok = number(words[3], 0, maxDate); !ok {
			return false
		}
	case len(words) != 2:
		return false
	case o.verb == "GRANT":
		least = -maxAmount
	}
	o.id = words[0]
	o.n, ok = number(words[1], least, maxAmount)
	return ok && isID(o.id)
}

func number(word string, least, most int64) (int64, bool) {
	n, err := strconv.ParseInt(word, 10, 64)
	return n, err == nil && word == text(n) && n >= least && n <= most
}

func isID(s string) bool   { return len(s) >= 1 && len(s) <= 128 }
func isTier(s string) bool { return len(s) >= 1 && len(s) <= 64 && s != removed }
func isName(s string) bool { return len(s) >= 1 && len(s) <= 64 && !strings.Contains(s, "/") }

func isPath(s string) bool {
	names := strings.Split(s, "/")
	return len(names) <= 4 && !slices.ContainsFunc(names, func(name string) bool { return !isName(name) })
}

// levels returns a, a/b and a/b/c for a/b/c.
func levels(path string) (paths []string) {
	names := strings.Split(path, "/")
	for i := range names {
		paths = append(paths, strings.Join(names[:i+1], "/"))
	}
	return paths
}

// covers reports whether path is that level, or lies below it.
func covers(level, path string) bool { return strings.HasPrefix(path+"/", level+"/") }

// Customer returns the customer that a command is about, or "" if it is malformed or about no single one.
func Customer(words []string) string {
	o, ok := parse(words)
	if !ok || strings.HasPrefix(o.verb, "TIER") || o.verb == "ACCOUNT LIST" {
		return ""
	}
	return levels(o.path)[0]
}
