package form

import (
	"cmp"
	"errors"
	"regexp"
	"strings"
	"time"
)

var (
	leadingDays = regexp.MustCompile(`^([0-9.]+)d(.*)$`)
	errDuration = errors.New("must be a time with a unit, such as 20ms, 30s, 5m, 1h30m or 7d")
)

// Duration reads what time.ParseDuration does, and also days of 24 hours, and spaces.
func Duration(text string) (time.Duration, error) {
	rest, negative := strings.CutPrefix(strings.Join(strings.Fields(text), ""), "-")
	days := "0"
	if match := leadingDays.FindStringSubmatch(rest); match != nil {
		days, rest = match[1], cmp.Or(match[2], "0")
	}
	whole, err := time.ParseDuration(strings.Repeat(days+"h", 24)) // which reports an overflow
	part, partErr := time.ParseDuration(rest)
	if err != nil || partErr != nil || part < 0 || whole+part < 0 {
		return 0, errDuration
	}
	if negative {
		return -whole - part, nil
	}
	return whole + part, nil
}
