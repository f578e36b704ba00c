// Package settings lets every flag come from three places. The command line
// beats the environment, which beats a YAML file, which beats the default.
//
// The file is a flat map of flag names, and one file can serve several
// subcommands: each takes the names that it knows. A name that none of them
// knows is an error, because a misspelt bound must not pass for the default.
package settings

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyhouse/tallyhouse/internal/process/settings/form"
)

// FileFlag is the flag that names the file.
const FileFlag = "config"

const variablePrefix = "TALLYHOUSE_"

// Variable is the environment variable for a flag.
func Variable(flag string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// Fill sets the flags that the command line left alone. Each entry of environ is NAME=value.
func Fill(cmd *cobra.Command, environ []string) error {
	names := flagNames(cmd.Root())
	if err := fromEnvironment(cmd, environ, names); err != nil {
		return err
	}
	path, _ := cmd.Flags().GetString(FileFlag)
	var err error
	cmd.Flags().Visit(func(flag *pflag.Flag) { err = cmp.Or(err, checkTilde("--"+flag.Name, flag.Value.String())) })
	if path != "" && err == nil {
		err = fromFile(cmd.Flags(), path, names)
	}
	cmd.Flags().VisitAll(func(flag *pflag.Flag) { err = cmp.Or(err, fallBack(cmd.Flags(), flag, environ)) })
	return err
}

const fallbacks = "fallback variables"

// FallBackOn names other programs' variables for a flag that nothing else sets. The first that has a value counts.
func FallBackOn(flags *pflag.FlagSet, name string, variables ...string) {
	flags.Lookup(name).Annotations = map[string][]string{fallbacks: variables}
}

func fallBack(flags *pflag.FlagSet, flag *pflag.Flag, environ []string) error {
	for _, variable := range flag.Annotations[fallbacks] {
		for _, entry := range environ {
			if value, found := strings.CutPrefix(entry, variable+"="); found && value != "" && !flag.Changed {
				return flags.Set(flag.Name, value)
			}
		}
	}
	return nil
}

// checkTilde refuses a path that only a shell would expand. It would make a folder named ~.
func checkTilde(name, value string) error {
	if value == "~" || strings.HasPrefix(value, "~/") {
		return fmt.Errorf("%s begins with ~, which only a shell expands: write the whole path", name)
	}
	return nil
}

// fromEnvironment only warns of a variable that names no flag, since Kubernetes and gateways set some with our prefix.
func fromEnvironment(cmd *cobra.Command, environ []string, names map[string]bool) error {
	for _, entry := range environ {
		variable, value, _ := strings.Cut(entry, "=")
		rest, ours := strings.CutPrefix(strings.ToUpper(variable), variablePrefix)
		name := strings.ToLower(strings.ReplaceAll(rest, "_", "-"))
		switch flag := cmd.Flags().Lookup(name); {
		case !ours:
		case !names[name] || variable != Variable(name):
			cmd.PrintErrf("tallyhouse: %s is ignored, since it names no flag: %s\n", variable, advice(name, names, Variable))
		case flag == nil || flag.Changed:
		case strings.TrimSpace(value) == "":
			return fmt.Errorf("%s is blank: give it a value, or unset it", variable)
		default:
			if err := cmd.Flags().Set(name, strings.TrimSpace(value)); err != nil {
				return fmt.Errorf("%s: %w", variable, err)
			}
		}
	}
	return nil
}

func fromFile(flags *pflag.FlagSet, path string, names map[string]bool) error {
	file, err := form.Read(path)
	if err != nil {
		return err
	}
	fields, err := file.Fields()
	for _, field := range fields {
		switch flag := flags.Lookup(field.Name); {
		case !names[field.Name]:
			return field.Blame(fmt.Errorf("no command has a flag named %q: %s", field.Name, advice(field.Name, names, strings.ToLower)))
		case field.Name == FileFlag:
			return field.Errorf("cannot name another file: put all the settings in one")
		case flag != nil && !flag.Changed:
			if err := setField(flags, flag, field); err != nil {
				return err
			}
		}
	}
	return err
}

func setField(flags *pflag.FlagSet, flag *pflag.Flag, field form.Field) error {
	text, err := field.Text()
	if field.IsList() && strings.HasSuffix(flag.Value.Type(), "Slice") {
		var items []string
		items, err = field.Texts()
		text = strings.Join(items, ",")
	}
	if err != nil {
		return err
	}
	if err := cmp.Or(checkTilde(flag.Name, text), flags.Set(flag.Name, text)); err != nil {
		return field.Blame(err)
	}
	return nil
}

// flagNames returns those of a command and of all under it.
func flagNames(root *cobra.Command) map[string]bool {
	names := map[string]bool{FileFlag: true}
	for todo := []*cobra.Command{root}; len(todo) > 0; todo = append(todo[1:], todo[0].Commands()...) {
		todo[0].Flags().VisitAll(func(flag *pflag.Flag) { names[flag.Name] = true })
	}
	return names
}

// advice offers the names that a wrong one is close to. Cobra finds those only among commands.
func advice(wrong string, names map[string]bool, spell func(name string) string) string {
	finder := &cobra.Command{SuggestionsMinimumDistance: 2}
	for name := range names {
		finder.AddCommand(&cobra.Command{Use: name, Run: func(*cobra.Command, []string) {}})
	}
	var near []string
	for _, name := range finder.SuggestionsFor(strings.TrimLeft(wrong, "-")) {
		near = append(near, spell(name))
	}
	if slices.Sort(near); len(near) == 0 {
		return "--help lists them"
	}
	return "did you mean " + strings.Join(near, " or ") + "?"
}
