package lua

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
	"github.com/tallyhouse/tallyhouse/third_party/gopher-lua/parse"
)

// attacks replace redis.call if the compiler is wrong. Each makes a constructor's own
// store, which no operator checks, find the library in its table's register.
func attacks() []string {
	sources := []string{`
		local function f(last)
			local covered, a, b, c
			last = {call = (function() covered = redis return tostring end)()}
		end
		pcall(f)`}
	for padding := range 12 { // which decides where a wrong jump lands
		sources = append(sources, `
			local function f(mine, again)
				if again then local t = {call = mine or mine} return end
				do local a, b, c = 1, redis, mine end
				while true do if false then `+strings.Repeat("again = 1 ", padding)+` end again = true end
			end
			pcall(f, tostring)`)
	}
	return sources
}

const probe = "return redis.call('echo', 'sound')"

// Here the attacker and its victim have one interpreter, so only the read-only tables are between them.
func TestNoScriptChangesItsInterpreter(t *testing.T) {
	for _, attack := range attacks() {
		in := newInterpreter()
		t.Log(evalIn(in, attack).Reply)
		if got := evalIn(in, probe).Reply.String(); got != `"sound"` {
			t.Errorf("the next script gave %s after %s", got, attack)
		}
	}
}

// No compiler is asked here: the code is what gopher-lua makes of a script that was not rewritten.
func TestTheMachineRefusesToStoreIntoTheLibrary(t *testing.T) {
	for _, store := range []string{"redis.call = 1", "redis[1] = 1", "redis[0.5] = 1", "redis[k or 'call'] = nil", "redis = 1", "getmetatable(_G).x = 1"} {
		chunk := must(parse.Parse(strings.NewReader("return function(k) "+store+" end"), chunkName))
		in, unchecked := newInterpreter(), &program{proto: must(glua.Compile(chunk, chunkName))}
		if result := in.execute(unchecked, nil, nil, nil, run{call: echo}); !result.Aborted || !strings.Contains(result.Reply.String(), "read-only table") {
			t.Errorf("%s gave %s", store, result.Reply)
		}
	}
}

// Here the attacker has changed the library in spite of that.
func TestAChangedInterpreterServesNobodyElse(t *testing.T) {
	mallory, e := Caller{User: "edge", Owner: 1}, New()
	run := func(caller Caller, source string) string {
		return e.Run(caller, []byte(source), nil, nil, echo).Reply.String()
	}
	run(mallory, probe)
	e.seats[0].setGlobal("redis", glua.LFalse)
	for _, other := range []Caller{{User: "edge", Owner: 2}, {User: "ann", Owner: 1}} {
		if got := run(other, probe); got != `"sound"` {
			t.Errorf("%+v got %s", other, got)
		}
	}
	if got := run(mallory, probe+" -- of a user whom the edge cannot name"); got != `"sound"` {
		t.Errorf("another script got %s", got)
	}
	if run(mallory, probe) == `"sound"` {
		t.Error("the change had no effect, so this test shows nothing")
	}
}

// This builds the package again with gopher-lua's own compiler, which the attacks do deceive.
func TestIsolationDoesNotRestOnTheCompiler(t *testing.T) {
	longtest.Mark(t)
	const theirs, ours = "github.com/yuin/gopher-lua", "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
	dirs := strings.Split(string(must(exec.Command("go", "list", "-f", "{{.Dir}}", theirs, ours).Output())), "\n")
	unmended, overlay := filepath.Join(t.TempDir(), "compile.go"), filepath.Join(t.TempDir(), "overlay.json")
	for path, text := range map[string][]byte{
		unmended: []byte(strings.ReplaceAll(string(must(os.ReadFile(filepath.Join(dirs[0], "compile.go")))), theirs, ours)),
		overlay:  must(json.Marshal(map[string]any{"Replace": map[string]string{filepath.Join(dirs[1], "compile.go"): unmended}})),
	} {
		must(0, os.WriteFile(path, text, 0o600))
	}
	out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet", "off", "-v", "-run",
		"^(TestScriptsAreCompiledRightly|TestNoScriptChangesItsInterpreter|TestNoScriptSeesAnother)$").CombinedOutput()
	wanted := []string{"--- PASS: TestNoScriptChangesItsInterpreter", "--- PASS: TestNoScriptSeesAnother", "attempt to modify a read-only table"}
	for name := range onceMiscompiled {
		wanted = append(wanted, name+": got")
	}
	for _, text := range wanted {
		if !strings.Contains(string(out), text) {
			t.Fatalf("there is no %q in:\n%s", text, out)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAnEngineKeepsLittleWhateverHasRun(t *testing.T) {
	const most = maxInterpreters * 128 << 10
	for name, source := range map[string]string{
		// Each run leaves its string in a frame that is deeper than any later one reaches.
		"frames": `local s = ('x'):rep(1e6)
			local function down(n) if n > 0 then down(n - 1) end return s and 1 end
			down(ARGV[1] + 0) pcall(down, ARGV[1] + 0)`,
		"registers": "local function f(n) if n > 0 then pcall(f, n - 1) end unpack({}, 1, 7000) end f(7)",
		"arguments": "redis.pcall('echo', ('x'):rep(1e6), {})",
	} {
		before, e := liveBytes(), New()
		for i := range 100 {
			caller := Caller{User: fmt.Sprint(i / 3)}
			if reply := e.Run(caller, []byte(source), nil, [][]byte{fmt.Append(nil, 150-i)}, echo).Reply; reply.Code() != 0 {
				t.Fatal(name, ": ", reply)
			}
		}
		if kept := liveBytes() - before; kept > most {
			t.Errorf("%s: the engine keeps %d KiB", name, kept>>10)
		}
		runtime.KeepAlive(e)
	}
}
