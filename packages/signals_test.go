package packages

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// pythonProgram runs on the package's source, and needs no store. Its url names a socket that takes no connection.
func pythonProgram(t *testing.T, text string) *exec.Cmd {
	const prelude = `
import asyncio, ctypes, os, signal, socket, sqlite3, threading, time, tallyhouse
nobody = socket.socket()
nobody.bind(("127.0.0.1", 0))
url = "redis://127.0.0.1:%d" % nobody.getsockname()[1]
`
	cmd := exec.CommandContext(t.Context(), newPython(t, workshop{}).program, "-B", "-c", prelude+text)
	cmd.Env = append(os.Environ(), "PYTHONPATH=python")
	return cmd
}

// reportsItsLoss runs a program whose admit leaves a charge that no store takes, and which then gets SIGTERM.
func reportsItsLoss(t *testing.T, text string) error {
	const prelude = `
def admit():
    tallyhouse.Tallyhouse(url, on_outage="admit", timeout=0.1).charge("acme", cost=7)
def terminate():
    os.kill(os.getpid(), signal.SIGTERM)
`
	cmd := pythonProgram(t, prelude+text+"\ntime.sleep(60)")
	output, ending := cmd.CombinedOutput()
	if cmd.ProcessState.String() != "signal: terminated" {
		t.Fatalf("it ended with %v: %s", ending, output)
	}
	if !strings.Contains(string(output), "usage is lost") {
		return errors.New("no loss was reported")
	}
	return nil
}

func TestSigtermInAnOutageReportsWhatIsLost(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for maker, text := range map[string]string{
		"the main thread": "admit()",
		"another thread":  "thread = threading.Thread(target=admit); thread.start(); thread.join()",
	} {
		t.Run(maker, func(t *testing.T) {
			t.Parallel()
			must(t, reportsItsLoss(t, text+"\nterminate()"))
		})
	}
}

func TestSigtermClosesAClientThatWasMadeWhileTheMainThreadSlept(t *testing.T) {
	t.Parallel()
	err := reportsItsLoss(t, `
def work():
    time.sleep(1)
    admit()
    terminate()
threading.Thread(target=work).start()
`)
	knownbug.Expect(t, "K160", "^no loss was reported$", func() error { return err })
}

func TestSigtermClosesAClientAfterAnEventLoopHasHadTheSignal(t *testing.T) {
	t.Parallel()
	err := reportsItsLoss(t, `
async def serve():
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, print)
admit()
asyncio.run(serve())
terminate()
`)
	knownbug.Expect(t, "K160", "^no loss was reported$", func() error { return err })
}

func TestSigtermEndsAProcessThatIsInALongCallOfC(t *testing.T) {
	t.Parallel()
	expectALateEnd(t, `
th = tallyhouse.Tallyhouse(url)
db = sqlite3.connect(":memory:")
db.create_function("kill", 2, ctypes.CDLL(None).kill)  # os.kill would run the handler
print("ready", flush=True)
db.execute("with recursive c(x) as (select kill(?, 15) union all select x + 1 from c) select count(*) from c", [os.getpid()])
`)
}

func TestSigtermThatLandsInAnotherThreadEndsASleepingProcess(t *testing.T) {
	t.Parallel()
	expectALateEnd(t, `
th = tallyhouse.Tallyhouse(url)
def work():
    time.sleep(1)
    print("ready", flush=True)
    signal.raise_signal(signal.SIGTERM)
threading.Thread(target=work).start()
time.sleep(60)
`)
}

// expectALateEnd runs a program that prints a line, and then sends itself SIGTERM.
func expectALateEnd(t *testing.T, text string) {
	cmd := pythonProgram(t, text)
	stdout, err := cmd.StdoutPipe()
	must(t, errors.Join(err, cmd.Start()))
	_, err = bufio.NewReader(stdout).ReadString('\n')
	must(t, err)
	defer time.AfterFunc(time.Second, func() { cmd.Process.Kill() }).Stop()
	knownbug.Expect(t, "K161", "^signal: killed$", func() error {
		err := cmd.Wait()
		if cmd.ProcessState.String() == "signal: terminated" {
			return nil
		}
		return err
	})
}
