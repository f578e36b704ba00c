package packages

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

// pythonProgram runs on the package's source, and needs no store. Its url names a socket that takes no connection.
func pythonProgram(t *testing.T, text string) *exec.Cmd {
	const prelude = `
import ctypes, os, socket, sqlite3, tallyhouse
nobody = socket.socket()
nobody.bind(("127.0.0.1", 0))
url = "redis://127.0.0.1:%d" % nobody.getsockname()[1]
`
	cmd := exec.CommandContext(t.Context(), newPython(t, workshop{}).program, "-B", "-c", prelude+text)
	cmd.Env = append(os.Environ(), "PYTHONPATH=python")
	return cmd
}

func TestSigtermEndsAProcessThatIsInALongCallOfC(t *testing.T) {
	t.Parallel()
	cmd := pythonProgram(t, `
th = tallyhouse.Tallyhouse(url)
db = sqlite3.connect(":memory:")
db.create_function("kill", 2, ctypes.CDLL(None).kill)  # os.kill would run the handler
print("ready", flush=True)
db.execute("with recursive c(x) as (select kill(?, 15) union all select x + 1 from c) select count(*) from c", [os.getpid()])
`)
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
