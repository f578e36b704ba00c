package sim

import "github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"

// countingFolder knows how many files a process has open, and what it has written to them.
type countingFolder struct {
	disk.Folder
	open           int
	writtenBytes   int64
	readStateBytes int64
	// readsPanic stands for a bug in whatever reads.
	readsPanic bool
}

type countedFile struct {
	disk.File
	folder *countingFolder
	name   string
}

func (c *countingFolder) Open(name string) (disk.File, error) { return c.count(name, c.Folder.Open) }
func (c *countingFolder) Create(name string) (disk.File, error) {
	return c.count(name, c.Folder.Create)
}

func (c *countingFolder) count(name string, open func(string) (disk.File, error)) (disk.File, error) {
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	c.open++
	return countedFile{f, c, name}, nil
}

func (f countedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.folder.writtenBytes += int64(len(p))
	return f.File.WriteAt(p, offset)
}

func (f countedFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.folder.readsPanic {
		panic("a planted bug")
	}
	if f.name == "state-segments" {
		f.folder.readStateBytes += int64(len(p))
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
