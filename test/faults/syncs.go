package faults

import (
	"bufio"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
)

// failSyncs makes every later sync of a process fail with EIO, until stop.
func failSyncs(pid int) (stop func(), err error) {
	tracer := exec.Command("strace", "-f", "-p", strconv.Itoa(pid), "-o", "/dev/null",
		"-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:error=EIO")
	messages, err := tracer.StderrPipe()
	if err == nil {
		err = tracer.Start()
	}
	if err != nil {
		return nil, err
	}
	stop = func() { tracer.Process.Kill(); tracer.Wait() }
	// It says this once it has stopped every thread.
	if said, _ := bufio.NewReader(messages).ReadString('\n'); !strings.Contains(said, " attached") {
		stop()
		return nil, fmt.Errorf("strace said %q", said)
	}
	return stop, nil
}

// canFailSyncs needs strace, and the right to trace a process that is not its child.
func canFailSyncs() error {
	trial := exec.Command("sleep", "60")
	if err := trial.Start(); err != nil {
		return err
	}
	defer trial.Wait()
	defer trial.Process.Kill()
	stop, err := failSyncs(trial.Process.Pid)
	if err == nil {
		stop()
	}
	return err
}
