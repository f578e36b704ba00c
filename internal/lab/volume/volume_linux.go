package volume

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const insideVariable = "VOLUMES_HAVE_A_NAMESPACE"

// Main is the TestMain of a package that uses volumes. It runs the tests in a
// mount namespace of their own, so that no mount outlasts them, however they end.
func Main(m *testing.M) {
	if os.Getenv(insideVariable) == "" {
		runtime.LockOSThread() // whose end would end the child
		cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), insideVariable+"=1"), os.Stdout, os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS, Pdeathsig: unix.SIGKILL}
		if cmd.Start() == nil {
			go passInterruptsTo(cmd.Process)
			cmd.Wait()
			os.Exit(cmd.ProcessState.ExitCode())
		}
	}
	m.Run()
}

// passInterruptsTo lets the tests thaw a file system that they have frozen.
func passInterruptsTo(tests *os.Process) {
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt, unix.SIGTERM)
	for interrupt := range interrupts {
		tests.Signal(interrupt)
	}
}

// Volume is mounted at Dir.
type Volume struct {
	Dir   string
	t     testing.TB
	image string
}

// New takes no room until it is written.
func New(t testing.TB, mebibytes int) *Volume {
	t.Helper()
	if os.Getenv(insideVariable) == "" {
		t.Skip("this user may not mount anything")
	}
	dir := t.TempDir()
	v := &Volume{filepath.Join(dir, "volume"), t, filepath.Join(dir, "image")}
	v.must(os.Mkdir(v.Dir, 0o700))
	err := run("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_journal_init=1", v.image, fmt.Sprint(mebibytes, "M"))
	if err = errors.Join(err, v.mount()); err != nil {
		t.Skip("no image can be mounted here:", err)
	}
	t.Cleanup(v.unmount)
	return v
}

// Sync makes durable all that it holds.
func (v *Volume) Sync() { v.withRoot(unix.Syncfs) }

// Cut loses whatever has not reached the device, and fails every later write.
func (v *Volume) Cut() {
	const shutDown, flushNothing = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	v.withRoot(func(root int) error {
		if err := v.requireOwn(root); err != nil {
			return err
		}
		return unix.IoctlSetPointerInt(root, shutDown, flushNothing)
	})
}

// requireOwn keeps a volume that is not mounted from shutting down the file system beneath it.
func (v *Volume) requireOwn(root int) error {
	var info unix.Stat_t
	if err := unix.Fstat(root, &info); err != nil {
		return err
	}
	backing, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/loop/backing_file", unix.Major(info.Dev), unix.Minor(info.Dev)))
	found, _ := os.Stat(strings.TrimSpace(string(backing)))
	if own, _ := os.Stat(v.image); err == nil && !os.SameFile(found, own) {
		err = fmt.Errorf("%s is on %s", v.Dir, backing)
	}
	return err
}

// Boot follows a Cut, once whoever used the volume has been killed.
func (v *Volume) Boot() {
	v.unmount()
	v.must(v.mount())
}

// mount keeps ext4 from making up for a sync that a program has left out before a rename.
func (v *Volume) mount() error { return run("mount", "-o", "loop,noauto_da_alloc", v.image, v.Dir) }

// unmount waits for killed processes to let go.
func (v *Volume) unmount() {
	err := unix.Unmount(v.Dir, 0)
	for began := time.Now(); err == unix.EBUSY && time.Since(began) < time.Minute; err = unix.Unmount(v.Dir, 0) {
		time.Sleep(10 * time.Millisecond)
	}
	v.must(err)
}

func (v *Volume) withRoot(use func(root int) error) {
	root, err := os.Open(v.Dir)
	v.must(err)
	defer root.Close()
	v.must(use(int(root.Fd())))
}

func (v *Volume) must(err error) {
	if v.t.Helper(); err != nil {
		v.t.Fatal(err)
	}
}

func run(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return nil
}
