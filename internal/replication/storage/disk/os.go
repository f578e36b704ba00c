package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const lockName = "LOCK"

// ErrInUse means that another process holds the folder.
var ErrInUse = errors.New("the folder is in use by another process")

// ErrReplaced means that a folder's path has come to lead to another folder, which is not this process's to touch.
var ErrReplaced = errors.New("another folder has been moved or mounted there since this process started; start it again")

// ErrMoved means that a folder that is the only copy is no longer at its path. Its files are whole, wherever it is.
var ErrMoved = errors.New("the folder has been moved away; move it back, or start on its new place")

// OS is a folder on a real file system, locked against other processes.
type OS struct {
	// While OnlyCopy says yes, the folder is made again if it is deleted, so that PutBack has a place for its files.
	// It may be nil. Set it before any use.
	OnlyCopy func() bool

	// target is where path led when it was opened, through any symbolic links.
	path, target string
	// mu guards the rest, which changes when the folder is made again.
	mu   sync.Mutex
	dir  *os.File
	lock *os.File
	// identity tells dir from any other that may take its path. It is nil in a folder that is only read.
	identity fs.FileInfo
}

// OpenOS creates dir if need be and locks it. The kernel drops the lock when
// the process ends, so a crash never leaves one behind.
func OpenOS(dir string) (*OS, error) {
	if err := makeDir(filepath.Clean(dir)); err != nil {
		return nil, err
	}
	handle, err := holdDir(dir)
	if err != nil {
		return nil, err
	}
	o := &OS{path: dir, dir: handle}
	if o.identity, err = handle.Stat(); err == nil {
		o.target, err = filepath.EvalSymlinks(dir)
	}
	if err == nil {
		o.lock, err = takeLock(dir)
	}
	if err != nil {
		release(handle)
		return nil, err
	}
	return o, nil
}

// holdDir locks the directory itself, since its lock file goes when an operator empties it.
// Where a directory cannot be locked, as on NFS, that file has to do.
func holdDir(dir string) (*os.File, error) {
	handle, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if handle, err = hold(dir, handle, unix.LOCK_EX); err == nil || errors.Is(err, ErrInUse) {
		return handle, err
	}
	return os.Open(dir)
}

// makeDir is os.MkdirAll made durable: synced files are worth nothing in a
// directory that a power cut can take away.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	parent, err := os.Open(filepath.Dir(dir))
	if err != nil {
		return err
	}
	defer parent.Close()
	return parent.Sync()
}

func takeLock(dir string) (*os.File, error) {
	lock, err := os.OpenFile(filepath.Join(dir, lockName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return hold(dir, lock, unix.LOCK_EX)
}

// hold locks an open file, or closes it.
func hold(dir string, lock *os.File, how int) (*os.File, error) {
	err := unix.Flock(int(lock.Fd()), how|unix.LOCK_NB)
	if err == nil {
		return lock, nil
	}
	lock.Close()
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s: %w: stop that process, or choose another folder", dir, ErrInUse)
	}
	return nil, fmt.Errorf("locking %s: %w", dir, err)
}

// release closes a file that may be locked. Closing alone would leave the
// lock with any child process that is between its fork and its exec.
func release(lock *os.File) error {
	_ = unix.Flock(int(lock.Fd()), unix.LOCK_UN)
	return lock.Close()
}

// Close gives up the locks. Files are closed by whoever opened them.
func (o *OS) Close() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return errors.Join(release(o.lock), release(o.dir))
}

// checkPath comes before each use of a name. A running replica would otherwise put its catalog into
// a folder that has been restored at its path, or format a volume that was mounted late.
func (o *OS) checkPath() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	now, err := os.Stat(o.path)
	if o.identity != nil && err == nil && !os.SameFile(now, o.identity) {
		if o.isOnlyCopy() && o.wasDeleted() && isEmpty(o.path) {
			return o.makeAgain()
		}
		return fmt.Errorf("%s: %w", o.path, ErrReplaced)
	}
	if errors.Is(err, fs.ErrNotExist) && o.isOnlyCopy() {
		return o.makeAgain()
	}
	return nil
}

func (o *OS) isOnlyCopy() bool { return o.OnlyCopy != nil && o.OnlyCopy() }

func (o *OS) wasDeleted() bool {
	var held unix.Stat_t
	return unix.Fstat(int(o.dir.Fd()), &held) == nil && held.Nlink == 0
}

func isEmpty(dir string) bool {
	entries, err := os.ReadDir(dir)
	return err == nil && len(entries) == 0
}

// makeAgain is only for a folder that has been deleted. If it was moved, or its volume was, there would then be two.
func (o *OS) makeAgain() error {
	if !o.wasDeleted() {
		return fmt.Errorf("%s: %w", o.path, ErrMoved)
	}
	if _, err := os.Stat(o.path); err != nil { // it may be a link that leads nowhere now
		if err := makeDir(o.target); err != nil {
			return err
		}
	}
	made, err := OpenOS(o.path)
	if err != nil {
		return err
	}
	if names, err := made.List(); err != nil || len(names) > 0 { // somebody else was quicker
		made.Close()
		return fmt.Errorf("%s: %w", o.path, ErrReplaced)
	}
	release(o.lock)
	release(o.dir)
	o.dir, o.lock, o.identity = made.dir, made.lock, made.identity
	return nil
}

// Open implements Folder.
func (o *OS) Open(name string) (File, error) { return o.open(name, os.O_RDWR) }

// Create implements Folder.
func (o *OS) Create(name string) (File, error) {
	return o.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

func (o *OS) open(name string, flags int) (File, error) {
	if err := o.checkPath(); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(o.path, name), flags, 0o600)
	if flags&os.O_CREATE != 0 && errors.Is(err, fs.ErrNotExist) && o.checkPath() == nil { // the folder went just after the check
		file, err = os.OpenFile(filepath.Join(o.path, name), flags, 0o600)
	}
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Rename implements Folder.
func (o *OS) Rename(from, to string) error {
	if err := o.checkPath(); err != nil {
		return err
	}
	return os.Rename(filepath.Join(o.path, from), filepath.Join(o.path, to))
}

// Remove implements Folder.
func (o *OS) Remove(name string) error {
	if err := o.checkPath(); err != nil {
		return err
	}
	return os.Remove(filepath.Join(o.path, name))
}

// List implements Folder. It leaves out the lock, and directories such as the
// lost+found of a volume mounted here.
func (o *OS) List() ([]string, error) {
	if err := o.checkPath(); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(o.path)
	var names []string
	for _, entry := range entries {
		if entry.Name() != lockName && !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Sync implements Folder.
func (o *OS) Sync() error {
	for {
		dir := o.directory()
		if err := dir.Sync(); err == nil || dir == o.directory() { // or else it was closed meanwhile
			return err
		}
	}
}

func (o *OS) directory() *os.File {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.dir
}

// isUnreadable reports a bad sector, or data that fails the file system's own checks.
func isUnreadable(err error) bool {
	const structureNeedsCleaning = unix.Errno(117) // Linux's EUCLEAN, which other systems lack
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EBADMSG) || errors.Is(err, structureNeedsCleaning)
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Home returns a number for where a folder that has been opened is kept. It outlasts a
// reboot, and differs for a copy as far as the system can tell. It is never zero.
func Home(dir string) uint64 { return xxh3.HashString(describeHome(filepath.Join(dir, lockName))) | 1 }
