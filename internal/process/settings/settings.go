// Package settings lets every flag come from three places. The command line
// beats the environment, which beats a YAML file, which beats the default.
//
// The file is a flat map of flag names, and one file can serve several
// subcommands: each takes the names that it knows. A name that none of them
// knows is an error, because a misspelt bound must not pass for the default.
package settings

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// FileFlag is the flag that names the file.
const FileFlag = "config"

// Variable is the environment variable for a flag.
func Variable(flag string) string {
	return "TALLYHOUSE_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// Fill sets the flags that the command line left alone.
func Fill(cmd *cobra.Command, lookupEnv func(string) (string, bool)) error {
	if err := fromEnvironment(cmd.Flags(), lookupEnv); err != nil {
		return err
	}
	path, _ := cmd.Flags().GetString(FileFlag)
	if path == "" {
		return nil
	}
	return fromFile(cmd, path)
}

func fromEnvironment(flags *pflag.FlagSet, lookupEnv func(string) (string, bool)) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		value, ok := lookupEnv(Variable(flag.Name))
		if !ok || flag.Changed || err != nil {
			return
		}
		if bad := flags.Set(flag.Name, value); bad != nil {
			err = fmt.Errorf("%s: %w", Variable(flag.Name), bad)
		}
	})
	return err
}

func fromFile(cmd *cobra.Command, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var entries map[string]yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document map[string]yaml.Node
		if err := decoder.Decode(&document); err == io.EOF {
			break
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if len(entries) == 0 {
			entries = document
		} else if len(document) > 0 {
			return fmt.Errorf("%s: the file may hold only one document, but more follows a `---`", path)
		}
	}
	for name, node := range entries {
		if err := setEntry(cmd, name, node); err != nil {
			return fmt.Errorf("%s:%d: %w", path, node.Line, err)
		}
	}
	return nil
}

func setEntry(cmd *cobra.Command, name string, node yaml.Node) error {
	flag := cmd.Flags().Lookup(name)
	if flag == nil && !anyHasFlag(cmd.Root(), name) {
		return fmt.Errorf("no command has a flag named %q", name)
	}
	if flag == nil || flag.Changed {
		return nil
	}
	if node.Kind == yaml.ScalarNode {
		return cmd.Flags().Set(name, node.Value)
	}
	var items []string
	if err := node.Decode(&items); err != nil {
		return fmt.Errorf("%s must be a value or a list of values", name)
	}
	return cmd.Flags().Set(name, strings.Join(items, ","))
}

func anyHasFlag(cmd *cobra.Command, name string) bool {
	for _, sub := range cmd.Commands() {
		if anyHasFlag(sub, name) {
			return true
		}
	}
	return cmd.Flag(name) != nil
}
