package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/term"

	"github.com/tallyhouse/tallyhouse/internal/base/durable"
)

// standardStream, in place of a path, means standard output, or standard input for a backup that is read.
const standardStream = "-"

// IsStandardOutput reports whether a backup to path goes there, so that nothing else may.
func IsStandardOutput(path string) bool {
	named, err := os.Stat(path)
	out, outErr := os.Stdout.Stat()
	return path == standardStream || err == nil && outErr == nil && os.SameFile(named, out)
}

// IsStream reports whether path is standard output, a pipe or a device.
func IsStream(path string) bool {
	info, err := os.Stat(path)
	return IsStandardOutput(path) || err == nil && !info.Mode().IsRegular() && !info.IsDir()
}

// A destination takes a backup. A file is replaced only by one that is verified and durable.
// A pipe or a device gets the bytes as they come, so it allows no second try once any have gone.
type destination struct {
	path string
	// target is the file that path leads to.
	target string
	// wantsWholeStore refuses the backup of one group.
	wantsWholeStore bool
	// Just one of these is set.
	file   *durable.File
	stream *os.File

	out     io.Writer
	written bool
	// failure is an error of the destination itself, which no other replica would mend.
	failure error
}

// openDestination finds out now whether path can be written, before any replica is put to work.
func openDestination(path string) (*destination, error) {
	d := &destination{path: path}
	if err := d.open(); err != nil {
		return nil, d.blame(err)
	}
	return d, nil
}

func (d *destination) open() (err error) {
	switch info, missing := os.Stat(d.path); {
	case d.path == "":
		return errors.New("the name is empty")
	case IsStandardOutput(d.path):
		d.stream = os.Stdout
	case missing != nil && !errors.Is(missing, fs.ErrNotExist):
		return missing
	case missing != nil || info.Mode().IsRegular():
		return d.createFile()
	case info.IsDir():
		return errors.New("it is a folder; name a file in it")
	default:
		d.stream, err = os.OpenFile(d.path, os.O_WRONLY, 0)
	}
	if d.out = d.stream; err == nil && term.IsTerminal(int(d.stream.Fd())) {
		return errors.New("it is a terminal; name a file, or use a pipe")
	}
	return err
}

func (d *destination) createFile() error {
	target, err := filepath.EvalSymlinks(d.path) // a link goes on leading to the backup
	if next, notLink := os.Readlink(d.path); err != nil && notLink == nil {
		// Its volume may not be mounted, and a file in the link's place would hide that.
		return fmt.Errorf("it is a link to %s, which does not exist; name that file itself", next)
	}
	d.target = cmp.Or(target, d.path)
	file, err := durable.Create(d.target)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the folder %s does not exist", filepath.Dir(d.path))
	}
	d.file, d.out = &file, &steadyFile{file: file, sync: func() error { return writeOut(file.File) }}
	return err
}

func (d *destination) replacesAFile() bool {
	info, err := os.Stat(d.path)
	return d.file != nil && err == nil && info.Size() > 0
}

func (d *destination) blame(err error) error {
	if err != nil {
		d.failure = fmt.Errorf("cannot write the backup to %s: %w", d.path, err)
	}
	return d.failure
}

func (d *destination) Write(p []byte) (int, error) {
	d.written = true
	n, err := d.out.Write(p)
	return n, d.blame(err)
}

// store verifies a backup while it writes it.
func (d *destination) store(backup io.Reader, progress Progress) (Summary, error) {
	if d.written { // by an earlier try
		_, err := d.file.Seek(0, io.SeekStart)
		if d.blame(errors.Join(err, d.file.Truncate(0))) != nil {
			return Summary{}, d.failure
		}
	}
	summary, err := Verify(io.TeeReader(backup, d), progress)
	if err == nil && d.wantsWholeStore && d.failure == nil {
		d.failure = requireWhole(saveAll, summary.Group)
	}
	if err == nil && d.failure == nil {
		d.blame(d.finish(summary))
	}
	switch {
	case d.failure != nil:
		return Summary{}, d.failure
	case err != nil && !d.takesAnotherTry():
		return Summary{}, fmt.Errorf("what has gone to %s is not a whole backup: %w", d.path, err)
	case err != nil:
		return Summary{}, err
	}
	return summary, nil
}

func (d *destination) finish(stored Summary) error {
	if d.file != nil {
		return d.publish(stored)
	}
	// Standard output may be a file, and a device a disk. Nothing else can be synced.
	info, err := d.stream.Stat()
	if err == nil && (info.Mode().IsRegular() || info.Mode().Type() == fs.ModeDevice) {
		return d.stream.Sync()
	}
	return err
}

func (d *destination) publish(stored Summary) error {
	if err := d.file.Sync(); err != nil { // before the turn, which must be short
		return err
	}
	endTurn, err := takeTurn(context.Background(), d.target+".lock-of-backup")
	if err != nil {
		return err
	}
	defer endTurn()
	if err := refuseIfNewer(d.target, stored); err != nil {
		return err
	}
	if err := keepIfOfAnother(d.target, stored.Cluster); err != nil {
		return err
	}
	return d.file.Publish()
}

func (d *destination) takesAnotherTry() bool {
	return d.failure == nil && (d.file != nil || !d.written)
}

// scratchFolder makes one beside a file, and for a stream among the system's temporary files.
func (d *destination) scratchFolder() (string, error) {
	if d.file == nil {
		return os.MkdirTemp("", "tallyhouse-salvage-*")
	}
	return os.MkdirTemp(filepath.Dir(d.file.Name()), filepath.Base(d.path)+".partial-*")
}

func (d *destination) close() {
	if d.file != nil {
		d.file.Discard()
	} else if d.stream != os.Stdout {
		d.stream.Close()
	}
}

// behind puts a preamble before a backup. It waits for the backup's first byte,
// so that a stream is not spoilt by a replica that sends nothing.
func behind(preamble []byte, backup io.Reader) (io.Reader, error) {
	first := make([]byte, 1)
	_, err := io.ReadFull(backup, first)
	return io.MultiReader(bytes.NewReader(preamble), bytes.NewReader(first), backup), err
}
