package settings

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// serve runs a small subcommand and returns the values that it saw.
func serve(t *testing.T, file string, env map[string]string, args ...string) (seen string, err error) {
	path := filepath.Join(t.TempDir(), "tallyhouse.yaml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	root := &cobra.Command{SilenceErrors: true, SilenceUsage: true}
	root.PersistentFlags().String(FileFlag, path, "")
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		return Fill(cmd, func(name string) (string, bool) { v, ok := env[name]; return v, ok })
	}

	serve, edge, disk := &cobra.Command{Use: "serve"}, &cobra.Command{Use: "edge"}, 4*GiB
	id, peers := serve.Flags().Int("id", 0, ""), serve.Flags().StringSlice("peers", nil, "")
	serve.Flags().Var(&disk, "max-disk", "")
	serve.MarkFlagRequired("id")
	serve.Run = func(*cobra.Command, []string) { seen = fmt.Sprint(*id, *peers, disk) }
	edge.Flags().String("rules", "", "")

	root.AddCommand(serve, edge)
	root.SetArgs(append([]string{"serve"}, args...))
	err = root.Execute()
	return seen, err
}

func TestFlagBeatsEnvironmentBeatsFile(t *testing.T) {
	file := "id: 1\nmax-disk: 1GiB\npeers: [a, b, c]\nrules: only-for-the-edge\n"
	env := map[string]string{"TALLYHOUSE_ID": "2", "TALLYHOUSE_MAX_DISK": "2GiB"}
	for want, c := range map[string]struct {
		env  map[string]string
		args []string
	}{
		"1 [a b c] 1GiB": {},
		"2 [a b c] 2GiB": {env: env},
		"3 [x] 2GiB":     {env: env, args: []string{"--id=3", "--peers=x"}},
	} {
		if got, err := serve(t, file, c.env, c.args...); got != want || err != nil {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	}
}

func TestMistakesSayWhereTheyAre(t *testing.T) {
	for want, c := range map[string]struct {
		file string
		env  map[string]string
	}{
		`yaml:2: no command has a flag named "max-dsk"`: {file: "id: 1\nmax-dsk: 1GiB\n"},
		`only one document`:                             {file: "id: 1\n---\n---\nmax-disk: 1GiB\n"},
		`yaml:1: invalid argument "one"`:                {file: "id: one\n"},
		`yaml:1: peers must be a value or a list`:       {file: "peers: {a: b}\n"},
		`TALLYHOUSE_MAX_DISK: invalid argument "lots"`:  {env: map[string]string{"TALLYHOUSE_MAX_DISK": "lots"}},
	} {
		if _, err := serve(t, c.file, c.env); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestSize(t *testing.T) {
	for text, want := range map[string]Size{"4GiB": 4 << 30, "1.5 GB": 15e8, "512Mi": 512 << 20, "100": 100} {
		var got Size
		if err := got.Set(text); err != nil || got != want {
			t.Errorf("%q: got %d, %v; want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "GiB", "-1", "4G", "NaN", "1e30TiB"} {
		if new(Size).Set(text) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
