package accountcheck

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// options are kept as text. A map is never changed once it is made.
type options map[string]string

// removed is the value that removes an option.
const removed = "-"

// A place is where options are set.
type place int

const (
	ofTier place = iota
	ofCustomer
	ofLowerLevel
)

func placeOf(path string) place {
	if strings.Contains(path, "/") {
		return ofLowerLevel
	}
	return ofCustomer
}

// bucketSpans has the time in which each kind of bucket refills.
var bucketSpans = map[string]int64{"second": second, "minute": minute, "hour": hour}

// limitNames has every limit, in alphabetical order.
var limitNames = func() []string {
	names := []string{"calls"}
	for _, meter := range []string{"cost", "requests", "tokens", "units"} {
		for _, span := range []string{"day", "hour", "minute", "period", "second"} {
			names = append(names, meter+"/"+span)
		}
	}
	return names
}()

func parseOptions(words []string, at place) (options, bool) {
	parsed := options{}
	for ; len(words) >= 2; words = words[2:] {
		name, value := strings.ToLower(words[0]), words[1]
		if name == "suspended" || name == "every" {
			value = strings.ToLower(value)
		}
		if parsed[name] != "" || !belongs(name, at) || value != removed && !isValue(name, value) {
			return nil, false
		}
		parsed[name] = value
	}
	return parsed, len(words) == 0
}

func belongs(name string, at place) bool {
	switch name {
	case "tier", "suspended":
		return at != ofTier
	case "allowance", "overdraft", "lease", "keep":
		return at != ofLowerLevel
	case "every", "from":
		return at == ofCustomer
	}
	return name == "members" || slices.Contains(limitNames, name)
}

func isValue(name, value string) bool {
	within := func(least, most int64) bool { _, ok := number(value, least, most); return ok }
	switch name {
	case "tier", "members":
		return isTier(value)
	case "suspended":
		return value == "yes"
	case "lease":
		return within(second, day)
	case "keep":
		return within(30*second, 7*day)
	case "every":
		return value == "month" || within(second, 366*day)
	case "from":
		n, isTimeOfWeek := number(value, 0, 7*day-1)
		return isTimeOfWeek && n%minute == 0 || within(startOf1980, maxDate)
	}
	return within(0, maxAmount)
}

func (o options) with(changes options) options {
	merged := options{}
	maps.Copy(merged, o)
	maps.Copy(merged, changes)
	maps.DeleteFunc(merged, func(_, value string) bool { return value == removed })
	return merged
}

func (o options) number(name string, otherwise int64) int64 {
	if n, err := strconv.ParseInt(o[name], 10, 64); err == nil {
		return n
	}
	return otherwise
}
