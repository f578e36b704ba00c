package sim

import "github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"

// countingFolder knows how many files a process has open, and what it has written to them.
type countingFolder struct {
	disk.Folder
	open         int
	writtenBytes int64
	// readsPanic stands for a bug in whatever reads.
	readsPanic bool
}

type countedFile struct {
	disk.File
	folder *countingFolder
}

func (c *countingFolder) Open(name string) (disk.File, error) { return c.count(c.Folder.Open(name)) }
func (c *countingFolder) Create(name string) (disk.File, error) {
	return c.count(c.Folder.Create(name))
}

func (c *countingFolder) count(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	c.open++
	return countedFile{f, c}, nil
}

func (f countedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.folder.writtenBytes += int64(len(p))
	return f.File.WriteAt(p, offset)
}

func (f countedFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.folder.readsPanic {
		panic("a planted bug")
	}
	return f.File.ReadAt(p, offset)
}

func (f countedFile) Close() error {
	f.folder.open--
	return f.File.Close()
}

// checkOpenFiles finds handles that leak. On a real disk, those of removed files
// would also keep their room, where no listing shows it.
func (p *process) checkOpenFiles(most int) {
	if p.folder.open > most {
		p.w.failf("replica %d has %d files open, and needs %d at most", p.id, p.folder.open, most)
	}
}
