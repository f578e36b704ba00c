package settings

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyhouse/tallyhouse/internal/process/settings/form"
)

// AcceptSpellings makes the flags of a command, and of those under it, take values as people
// write them, such as 7d and no. A value that one cannot take gets an error that says what it can.
func AcceptSpellings(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if s, ok := spellings[flag.Value.Type()]; ok {
			flag.Value = spelled{flag.Value, s, strings.Contains(flag.Usage, "negative")}
			if flag.DefValue == "0s" || flag.DefValue == "[]" {
				flag.DefValue = "" // or help, which knows only pflag's own types, would show it
			}
		}
	})
	for _, sub := range cmd.Commands() {
		AcceptSpellings(sub)
	}
}

// spelling is how a type of flag is written.
type spelling struct {
	// plain turns text into what pflag reads.
	plain func(text string) (string, error)
	// want is for what pflag then refuses.
	want string
}

var wholeNumber = spelling{plainNumber, "must be a whole number in the flag's range, in digits alone, such as 10000"}

var spellings = map[string]spelling{
	"bool":        {plainSwitch, "must be true or false"},
	"duration":    {plainDuration, "must be a time"},
	"float64":     {plainNumber, "must be a number, such as 0.5"},
	"stringSlice": {plainList, "must be a list with commas between its items"},
	"int":         wholeNumber, "int64": wholeNumber, "uint": wholeNumber, "uint32": wholeNumber, "uint64": wholeNumber,
}

type spelled struct {
	pflag.Value
	spelling
	// signed flags are those whose help says what a negative time means.
	signed bool
}

func (s spelled) Set(text string) error {
	text, err := s.plain(strings.TrimSpace(text))
	switch {
	case err != nil:
		return err
	case s.Type() == "duration" && text[0] == '-' && !s.signed:
		return errors.New("must not be negative")
	case s.Value.Set(text) != nil:
		return errors.New(s.want)
	}
	return nil
}

func plainSwitch(text string) (string, error) {
	switch text = strings.ToLower(text); text {
	case "yes", "y", "on":
		return "true", nil
	case "no", "n", "off":
		return "false", nil
	}
	return text, nil
}

func plainDuration(text string) (string, error) {
	d, err := form.Duration(text)
	return d.String(), err
}

var leadingZeros = regexp.MustCompile(`^([+-]?)0+([0-9])`)

// plainNumber keeps 010 from being read as octal.
func plainNumber(text string) (string, error) {
	return leadingZeros.ReplaceAllString(text, "$1$2"), nil
}

var betweenItems = regexp.MustCompile(`\s*[,\n]\s*`)

// plainList drops the spaces around items, and joins lines, of which pflag would read only the first.
func plainList(text string) (string, error) { return betweenItems.ReplaceAllString(text, ","), nil }
