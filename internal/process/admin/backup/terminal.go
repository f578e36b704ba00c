package backup

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// This file has the forms that an operator runs. They take paths, and say on
// standard error how far they have come.

// openFile opens a backup to be read.
func openFile(path string) (*os.File, error) {
	if path == standardStream {
		return os.Stdin, nil
	}
	return os.Open(path)
}

// nameOf undoes openFile.
func nameOf(file *os.File) string {
	if file == os.Stdin {
		return standardStream
	}
	return file.Name()
}

// VerifyFile is Verify for a file.
func VerifyFile(path string) (Summary, error) {
	file, err := openFile(path)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	return Verify(file, Bar("verifying"))
}

// WriteFile exports a backup file, or all those of a store. It verifies them first, so that
// no bill is ever made from half a backup.
func (x Export) WriteFile(w io.Writer, path string) error {
	files, err := openFiles(path)
	if err != nil {
		return err
	}
	defer files.close()
	for _, file := range files {
		if err := verifyAndGoBack(file, nameOf(file)); err != nil {
			return err
		}
	}
	for i := 0; i < len(files) && err == nil; i++ {
		x.continued = i > 0
		_, err = x.Write(w, files[i], Bar("exporting"))
	}
	return err
}

func verifyAndGoBack(file *os.File, path string) error {
	start, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return fmt.Errorf("an export reads its backup twice, so it needs a file and not a pipe: %w", err)
	}
	summary, err := Verify(file, Bar("verifying"))
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s holds %s\n", path, summary)
	_, err = file.Seek(start, io.SeekStart)
	return err
}

// FromFile is From for a file, or for the folder of a store.
func (r Restore) FromFile(path string) (Summary, error) {
	path, inFolder, err := r.fileOf(path)
	if err != nil {
		return Summary{}, err
	}
	r.Alone = r.Alone || inFolder // where the others have been seen
	file, err := openFile(path)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	summary, err := r.From(file, Bar("restoring"))
	if err != nil {
		return summary, fmt.Errorf("%s: %w", path, err)
	}
	return summary, nil
}

// Bar draws the progress, if a person is watching.
func Bar(doing string) Progress {
	var bar *progressbar.ProgressBar
	return func(done, total int) {
		if bar == nil {
			bar = newBar(doing, int64(total))
		}
		bar.Set(done)
	}
}

func newBar(doing string, total int64) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total,
		progressbar.OptionSetDescription(doing),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish())
}
