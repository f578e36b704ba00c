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
		var environ []string
		for name, value := range env {
			environ = append(environ, name+"="+value)
		}
		return Fill(cmd, environ)
	}

	serve, edge, disk := &cobra.Command{Use: "serve"}, &cobra.Command{Use: "edge"}, 4*GiB
	id, peers := serve.Flags().Int("id", 0, ""), serve.Flags().StringSlice("peers", nil, "")
	serve.Flags().Var(&disk, "max-disk", "")
	serve.Flags().Duration("max-id-life", 0, "")
	serve.Flags().Bool("strict-start", true, "")
	serve.Flags().String("users", "", "")
	serve.MarkFlagRequired("id")
	serve.Run = func(*cobra.Command, []string) {
		seen = fmt.Sprint(*id, *peers, disk)
		for _, name := range []string{"max-id-life", "strict-start", "users"} {
			if flag := serve.Flag(name); flag.Changed {
				seen += " " + flag.Value.String()
			}
		}
	}
	edge.Flags().String("rules", "", "")

	root.AddCommand(serve, edge)
	root.SetArgs(append([]string{"serve"}, args...))
	var warnings strings.Builder
	root.SetErr(&warnings)
	AcceptSpellings(root)
	err = root.Execute()
	return warnings.String() + seen, err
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
		`yaml:2: no command has a flag named "max-dsk"`:    {file: "id: 1\nmax-dsk: 1GiB\n"},
		`only one document`:                                {file: "id: 1\n---\n---\nmax-disk: 1GiB\n"},
		`yaml:1: invalid argument "one"`:                   {file: "id: one\n"},
		`yaml:1: peers must be a single value`:             {file: "peers: {a: b}\n"},
		`"max_disk": did you mean max-disk?`:               {file: "id: 1\nmax_disk: 1GiB\n"},
		`yaml:3: id is also on line 1`:                     {file: "id: 1\n\nid: 2\n"},
		`yaml:2: users is blank`:                           {file: "id: 1\nusers:\n"},
		`yaml:1: users is blank`:                           {file: "users: ~\n"},
		`yaml:1: users must be a single value`:             {file: "users: [a, b]\n"},
		`yaml:3: an item of peers is blank`:                {file: "peers:\n- a\n-\n- c\n"},
		`yaml:1: config cannot name another file`:          {file: "config: more.yaml\n"},
		`yaml:1: the file must hold fields`:                {file: "id=1\n"},
		`"--max-disk" flag: needs a unit: write 16MiB`:     {file: "max-disk: 16\n"},
		`"--max-id-life" flag: must be a time with a unit`: {file: "max-id-life: 7\n"},
		`"--max-id-life" flag: must not be negative`:       {file: "max-id-life: -1h\n"},
		`"999999d" for "--max-id-life" flag: must be`:      {file: "max-id-life: 999999d\n"},
		`"--strict-start" flag: must be true or false`:     {file: "strict-start: maybe\n"},
		`"--id" flag: must be a whole number`:              {file: "id: 1.5\n"},
		`TALLYHOUSE_USERS is blank`:                        {env: map[string]string{"TALLYHOUSE_USERS": ""}},
		`TALLYHOUSE_MAX_DISK: invalid argument "lots"`:     {env: map[string]string{"TALLYHOUSE_MAX_DISK": "lots"}},
	} {
		if _, err := serve(t, c.file, c.env); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestWhatIsUnambiguousIsAccepted(t *testing.T) {
	for file, want := range map[string]string{
		"id: 1\nmax-id-life: 7d\nstrict-start: no\n":       "1 [] 4GiB 168h0m0s false",
		"id: 1\nmax-id-life: 1.5d 30m\nstrict-start: On\n": "1 [] 4GiB 36h30m0s true",
		"id: 010\npeers: a, b ,c\n":                        "10 [a b c] 4GiB",
		"id: 1\npeers: |\n  a\n  b\n":                      "1 [a b] 4GiB",
		"\ufeff---\r\nid: &n 1\r\nusers: *n\r\n---\r\n":    "1 [] 4GiB 1",
	} {
		if got, err := serve(t, file, nil); got != want || err != nil {
			t.Errorf("%q: got %q, %v; want %q", file, got, err, want)
		}
	}
	got, err := serve(t, "", map[string]string{"TALLYHOUSE_STRICT_START": "no\r"}, "--id=1", "--max-id-life=2d")
	if want := "1 [] 4GiB 48h0m0s false"; got != want || err != nil {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func TestAVariableThatNamesNoFlagIsReported(t *testing.T) {
	got, err := serve(t, "id: 1", map[string]string{"TALLYHOUSE_MAX_DSK": "1GiB", "TALLYHOUSE_RULES": "an edge's", "HOME": "/"})
	if want := "tallyhouse: TALLYHOUSE_MAX_DSK is ignored, since it names no flag: did you mean TALLYHOUSE_MAX_DISK?\n1 [] 4GiB"; got != want || err != nil {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func TestSize(t *testing.T) {
	for text, want := range map[string]Size{"4GiB": 4 << 30, "1.5 GB": 15e8, "512Mi": 512 << 20, "100B": 100, "65536": 1 << 16, "0": 0} {
		var got Size
		if err := got.Set(text); err != nil || got != want {
			t.Errorf("%q: got %d, %v; want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "GiB", "-1", "4G", "100", "NaN", "1e30TiB"} {
		if new(Size).Set(text) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
