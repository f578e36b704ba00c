package docs

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	descriptors "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/archive"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
)

// This is off because the test would then accept any change; turn it on after changing a flag or a metric. There is no gain to
// measure (journal/84).
var update = flag.Bool("update", false, "rewrite the generated parts of the reference")

var generatedPart = regexp.MustCompile(`(?s)^(.*<!-- Generated [^\n]*\n)(.*)(<!-- End of the generated part.*)$`)

func expectGenerated(t *testing.T, path, want string) {
	parts := generatedPart.FindStringSubmatch(read(t, path))
	switch {
	case parts == nil:
		t.Fatalf("%s does not mark its generated part", path)
	case *update:
		must(t, os.WriteFile(path, []byte(parts[1]+want+parts[3]), 0o644))
	case parts[2] != want:
		t.Errorf("%s is out of date: run go test ./docs -update", path)
	}
}

func TestTheReferenceHasEveryCommandOfTheStateMachine(t *testing.T) {
	page := read(t, "reference/commands.md")
	for _, cmd := range syntax.Commands() {
		if name := strings.ToUpper(cmd.Name); !strings.Contains(page, "`"+name+" ") && !strings.Contains(page, "`"+name+"`") {
			t.Errorf("reference/commands.md does not describe %s", name)
		}
	}
}

// commands are in the order of the reference. Those from demo on are described among the internals.
var commands = []string{
	"serve", "edge", "init", "certs", "status", "members", "split", "activate", "vouch", "backup", "restore", "promote", "export", "import",
	"accounts", "accounts show", "accounts set", "accounts list", "accounts tiers", "accounts apply", "accounts statements",
	"dev", "demo", "bench", "bench merge", "bench echo", "check",
}

func help(t *testing.T, command string) string {
	cmd := exec.Command(localtest.Binary(t), append(strings.Fields(command), "--help")...)
	// The default of --threads follows the machine's cores, up to this many.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=8", "GORACE=atexit_sleep_ms=0")
	text, err := cmd.Output()
	must(t, err)
	return string(text)
}

func TestTheFlagsAreTheBinarys(t *testing.T) {
	_, listed, _ := strings.Cut(help(t, ""), "Available Commands:")
	listed, _, _ = strings.Cut(listed, "\n\n")
	for line := range strings.Lines(strings.TrimSpace(listed)) {
		if name := strings.Fields(line)[0]; !slices.Contains(commands, name) && name != "help" && name != "completion" {
			t.Errorf("the command %s is not in this test's list", name)
		}
	}
	lab := slices.Index(commands, "demo")
	expectGenerated(t, "reference/flags.md", helpPage(t, commands[:lab], withoutAdvice))
	expectGenerated(t, "internals/bench.md", helpPage(t, commands[lab:], func(text string) string { return text }))
}

// withoutAdvice keeps only the first paragraph of a command's description, since the guides and the runbook
// give the rest. A description that defines a format, in indented lines, stays whole.
func withoutAdvice(text string) string {
	description, usage, _ := strings.Cut(text, "\nUsage:\n")
	if first, _, more := strings.Cut(description, "\n\n"); more && !strings.Contains(description, "\n  ") {
		description = first + "\n"
	}
	return description + "\nUsage:\n" + usage
}

var flagLine = regexp.MustCompile(`^ +(?:-\w, )?(--[a-z0-9-]+)`)

// helpPage has the commands' help. Where a flag's line repeats an earlier command's, it only names the flag.
func helpPage(t *testing.T, commands []string, shorten func(string) string) string {
	var page strings.Builder
	described := map[string]bool{}
	for _, command := range commands {
		text, _, _ := strings.Cut(help(t, command), "\nGlobal Flags:")
		var own strings.Builder
		var shared []string
		for line := range strings.Lines(shorten(text)) {
			words := strings.Join(strings.Fields(line), " ")
			switch match := flagLine.FindStringSubmatch(line); {
			case match == nil:
				own.WriteString(line)
			case match[1] == "--help":
			case described[words]:
				shared = append(shared, "`"+match[1]+"`")
			default:
				described[words] = true
				own.WriteString(line)
			}
		}
		fmt.Fprintf(&page, "\n## tallyhouse %s\n\n```text\n%s```\n", command, strings.TrimSuffix(own.String(), "\nFlags:\n"))
		if len(shared) > 0 {
			fmt.Fprintf(&page, "\nAs above: %s.\n", strings.Join(shared, ", "))
		}
	}
	return page.String() + "\n"
}

func TestCommandLinesUseFlagsThatExist(t *testing.T) {
	commandLine := regexp.MustCompile(`(?m)(?:^\s*|[;&"] ?)tallyhouse +(bench merge|bench echo|accounts [a-z]+|[a-z]+)((?:\\\n|[^\n#|&;])*)`)
	flagName := regexp.MustCompile(` --[a-z-]+`)
	helps := map[string]string{}
	for _, command := range commands {
		helps[command] = help(t, command)
	}
	for _, p := range usersPages(t) {
		for _, match := range commandLine.FindAllStringSubmatch(strings.Join(p.blocksIn("sh"), ""), -1) {
			if helps[match[1]] == "" {
				t.Errorf("%s: there is no command %q", p.path, match[1])
			}
			ownFlags, _, _ := strings.Cut(match[2], " -- ")
			for _, name := range flagName.FindAllString(ownFlags, -1) {
				if !strings.Contains(helps[match[1]], " "+name+" ") && !strings.Contains(helps[match[1]], ","+name+" ") {
					t.Errorf("%s: %s has no flag%s", p.path, match[1], name)
				}
			}
		}
	}
}

// scrape gives a row of the reference for each of our metrics, by name.
func scrape(t *testing.T, p *local.Process) map[string]string {
	body, err := p.Client.Do(t.Context(), http.MethodGet, p.HTTP, "/metrics")
	must(t, err)
	defer body.Close()
	text, err := io.ReadAll(body)
	must(t, err)

	family := regexp.MustCompile(`# HELP (tallyhouse_\w+) (.*)\n# TYPE \w+ (\w+)\n((?:[^#].*\n)*)`)
	rows := map[string]string{}
	for _, match := range family.FindAllStringSubmatch(string(text), -1) {
		name, meaning, kind, samples := match[1], match[2], match[3], match[4]
		if strings.HasSuffix(name, "_total") != (kind == "counter") {
			t.Errorf("%s is a %s, but the reference says that counters, and only they, end in _total", name, kind)
		}
		if kind == "histogram" {
			meaning = "Histogram. " + meaning
		}
		if labels := describeLabels(samples); labels != "" {
			meaning += " By " + labels + "."
		}
		rows[name] = fmt.Sprintf("| `%s` | %s |\n", name, meaning)
	}
	return rows
}

// openLabels have values that depend on the cluster or its traffic, so only their names are listed.
var openLabels = []string{"version", "kind", "group", "peer", "replica", "user", "tenant", "domain", "rule", "answer", "outcome"}

func describeLabels(samples string) string {
	values := map[string][]string{}
	for _, match := range regexp.MustCompile(`[{,](\w+)="([^"]*)"`).FindAllStringSubmatch(samples, -1) {
		values[match[1]] = append(values[match[1]], match[2])
	}
	delete(values, "le") // every histogram's
	var labels []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		label := "`" + name + "`"
		if !slices.Contains(openLabels, name) {
			label += " (" + strings.Join(slices.Compact(slices.Sorted(slices.Values(values[name]))), ", ") + ")"
		}
		labels = append(labels, label)
	}
	return strings.Join(labels, ", ")
}

// callAsEnvoy brings out the metrics that exist only after a call.
func callAsEnvoy(t *testing.T, edge *local.Process) {
	conn, err := grpc.NewClient(edge.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(localtest.Context(t), "authorization", edge.Client.Authorization)
	_, err = rls.NewRateLimitServiceClient(conn).ShouldRateLimit(ctx, &rls.RateLimitRequest{
		Domain:      "shop",
		Descriptors: []*descriptors.RateLimitDescriptor{{Entries: []*descriptors.RateLimitDescriptor_Entry{{Key: "api_key", Value: "ann"}}}},
	})
	must(t, err)
}

const metricsHead = "\n## %s\n\n| name | meaning |\n|---|---|\n"

func TestTheMetricsAreTheBinarys(t *testing.T) {
	// A lone replica would have no metrics of its peers.
	cluster := localtest.New(t, local.Config{Replicas: 3, Edges: 1, Rules: "../examples/envoy/rules", ServeFlags: smallBounds})
	secure(t, cluster, t.TempDir(), "users: [{name: ops, role: admin, secret_file: ops.secret}]\ntenants: [{name: shop, prefixes: ['shop:'], share: 1MiB}]")
	must(t, cluster.Start(localtest.Context(t)))
	callAsEnvoy(t, cluster.Edges[0])
	replica, edge := scrape(t, cluster.Replicas[0]), scrape(t, cluster.Edges[0])
	all := maps.Clone(replica)
	maps.Copy(all, edge)

	var want strings.Builder
	for _, section := range []struct {
		title             string
		onReplica, onEdge bool
	}{{"On every process", true, true}, {"On a replica", true, false}, {"On an edge", false, true}} {
		fmt.Fprintf(&want, metricsHead, section.title)
		for _, name := range slices.Sorted(maps.Keys(all)) {
			if (replica[name] != "") == section.onReplica && (edge[name] != "") == section.onEdge {
				want.WriteString(all[name])
			}
		}
	}
	schedule := httptest.NewServer(new(archive.Schedule).Metrics())
	defer schedule.Close()
	backups := scrape(t, &local.Process{HTTP: schedule.Listener.Addr().String(), Client: status.NewClient(nil)})
	maps.Copy(all, backups)
	fmt.Fprintf(&want, metricsHead+"%s", "On a schedule of backups", strings.Join(slices.Sorted(maps.Values(backups)), ""))
	expectGenerated(t, "reference/metrics.md", want.String()+"\n")

	for _, p := range usersPages(t) {
		for _, name := range regexp.MustCompile(`\btallyhouse_\w*[a-z]\b`).FindAllString(p.prose, -1) {
			if all[name] == "" && p.path != "reference/metrics.md" {
				t.Errorf("%s names %s, which no process exports", p.path, name)
			}
		}
	}
}
