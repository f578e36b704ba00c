package docs

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
)

// A transcript is a page's console and Python blocks: a script for bash, and a pattern for
// each line that it must print.
type transcript struct {
	script string
	lines  []*regexp.Regexp
	// opened is the redis-cli that gets the commands after >.
	opened string
}

// asAtATerminal makes the programs print what a person would see.
const asAtATerminal = `
redis-cli() { command redis-cli --no-raw "$@"; }
curl() { command curl -sS --noproxy '*' "$@"; }
`

var (
	comment = regexp.MustCompile(` +# .*`)
	// opensPrompt matches a redis-cli that is given no command, and perhaps a user.
	opensPrompt = regexp.MustCompile(`^\$ (REDISCLI_AUTH=\$\(cat \S+\) )?redis-cli -p 7379( --user \S+)?\n$`)
	number      = regexp.MustCompile(`\d+`)
)

func newTranscript(blocks []block) (s transcript) {
	s.script, s.opened = asAtATerminal, "redis-cli -p 7379"
	for _, b := range blocks {
		switch b.language {
		case "console":
			s.addConsole(b.text)
		case "python":
			s.script += "$PYTHON <<'END'\n" + b.text + "END\n"
		}
	}
	return s
}

func (s *transcript) addConsole(text string) {
	typed := "" // commands after >, which share a connection until the next $
	flush := func() {
		if typed != "" {
			s.script += s.opened + " <<'END'\n" + typed + "END\n"
		}
		typed = ""
	}
	for line := range strings.Lines(text) {
		switch {
		case opensPrompt.MatchString(line):
			flush()
			s.opened = strings.TrimSpace(line[len("$ "):])
		case strings.HasPrefix(line, "$ "):
			flush()
			s.script += line[len("$ "):]
		case strings.HasPrefix(line, "> "):
			typed += line[len("> "):]
		default:
			pattern := regexp.QuoteMeta(strings.TrimSpace(comment.ReplaceAllString(line, "")))
			if strings.Contains(line, " # about") {
				pattern = number.ReplaceAllLiteralString(pattern, `\d+`)
			}
			s.lines = append(s.lines, regexp.MustCompile("^"+pattern+"$"))
		}
	}
	flush()
}

// slowReply is the line that redis-cli adds when a reply took over half a second.
var slowReply = regexp.MustCompile(`(?m)^\(\d+\.\d+s\)\n`)

// run runs the script in dir.
func (s transcript) run(t *testing.T, edge *local.Process, dir string) {
	_, port, _ := net.SplitHostPort(edge.Addr)
	script := strings.NewReplacer("-p 7379", "-p "+port, "127.0.0.1:7379", edge.Addr, "localhost:8379", edge.HTTP).Replace(s.script)
	script = fmt.Sprintf("cd %q\ntallyhouse() { %q \"$@\"; }\n%s", dir, localtest.Binary(t), script)
	root, err := filepath.Abs("..")
	must(t, err)
	must(t, os.Symlink(filepath.Join(root, "examples"), filepath.Join(dir, "examples")))
	bash := exec.CommandContext(localtest.Context(t), "bash", "-e", "-c", script)
	bash.Env = append(os.Environ(), "TALLYHOUSE_ADDRS="+edge.Addr, "PYTHONDONTWRITEBYTECODE=1", "PYTHONPATH="+filepath.Join(root, "packages/python"))
	if strings.Contains(script, "$PYTHON") {
		bash.Env = append(bash.Env, "PYTHON="+longtest.Need(t, "../.tools/package-python/bin/python", "make tools"))
	}
	output, err := bash.CombinedOutput()
	lines := strings.Split(strings.TrimSpace(slowReply.ReplaceAllString(string(output), "")), "\n")
	if err != nil || len(lines) != len(s.lines) {
		t.Fatalf("got %d lines and the error %v, but the page shows %d lines:\n%s", len(lines), err, len(s.lines), output)
	}
	for i, line := range lines {
		if !s.lines[i].MatchString(strings.TrimSpace(line)) {
			t.Errorf("line %d of the output is %q, but the page shows %s", i+1, line, s.lines[i])
		}
	}
}

func TestConsolesPrintWhatThePagesShow(t *testing.T) {
	for _, program := range []string{"bash", "redis-cli", "curl"} {
		longtest.Need(t, program, "apt-get install bash redis-tools curl")
	}
	for _, p := range append(usersPages(t), readPage(t, "testdata/metering-0.3.txt")) {
		if blocks := p.blocksIn("console"); len(blocks) > 0 {
			t.Run(p.path, func(t *testing.T) {
				t.Parallel()
				cluster, dir := localtest.New(t, local.Config{Replicas: 1, Edges: 1, ServeFlags: smallBounds}), t.TempDir()
				files := p.blocksIn("yaml")
				logsIn := strings.Contains(strings.Join(blocks, ""), "--user ")
				if i := slices.IndexFunc(files, func(text string) bool { return strings.Contains(text, "users:") }); i >= 0 && logsIn {
					secure(t, cluster, dir, files[i])
				}
				must(t, cluster.Start(localtest.Context(t)))
				avoidMidnight()
				newTranscript(p.blocks).run(t, cluster.Edges[0], dir)
			})
		}
	}
}

var smallBounds = []string{"--max-disk=256MiB", "--max-memory=512MiB"}

// avoidMidnight keeps a day's window from turning in the middle of a page.
func avoidMidnight() {
	const day, longestPage = 24 * time.Hour, 10 * time.Second
	if left := time.Until(time.Now().Truncate(day).Add(day)); left < longestPage {
		time.Sleep(left + time.Second)
	}
}

// writeUsers writes a users file with the secrets that it names, and returns its path.
func writeUsers(t *testing.T, dir, text string) string {
	for _, match := range regexp.MustCompile(`secret_file: ([\w.]+)`).FindAllStringSubmatch(text, -1) {
		must(t, os.WriteFile(filepath.Join(dir, match[1]), []byte(secretIn(match[1])), 0o600))
	}
	must(t, os.WriteFile(filepath.Join(dir, "users.yaml"), []byte(text), 0o600))
	return filepath.Join(dir, "users.yaml")
}

func secretIn(file string) string { return "a-long-secret-in-" + file }

// secure gives a cluster that has not started a users file, whose admin is ops.
func secure(t *testing.T, cluster *local.Cluster, dir, users string) {
	path := writeUsers(t, dir, users)
	for _, p := range cluster.Processes() {
		p.Flags, p.Client.Authorization = append(p.Flags, "--users", path), "Bearer ops:"+secretIn("ops.secret")
	}
	for _, edge := range cluster.Edges {
		edge.Flags = append(edge.Flags, "--user", "ops", "--secret-file", filepath.Join(dir, "ops.secret"))
	}
}

func TestUsersFilesAndRulesLoad(t *testing.T) {
	for _, p := range usersPages(t) {
		for _, text := range p.blocksIn("yaml") {
			var err error
			switch dir := t.TempDir(); {
			case strings.HasPrefix(text, "domain:"):
				_, err = rules.Parse(rules.File{Name: "rules.yaml", Text: []byte(text)})
			case strings.Contains(text, "users:"):
				_, err = auth.LoadUsers(writeUsers(t, dir, text))
			}
			if err != nil {
				t.Errorf("%s: %v", p.path, err)
			}
		}
	}
}

func TestGoComesFromTheClientsExamples(t *testing.T) {
	unindented := func(text string) string { return strings.ReplaceAll(text, "\t", "") }
	tested := unindented(read(t, "../client/example_test.go"))
	for _, p := range usersPages(t) {
		for _, text := range p.blocksIn("go") {
			if filepath.Dir(p.path) != "internals" && !strings.Contains(tested, unindented(text)) {
				t.Errorf("%s has Go that is not in client/example_test.go:\n%s", p.path, text)
			}
		}
	}
}
