package cluster

import (
	"bytes"
	crypto "crypto/rand"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// These faults parse no file. They assume only that logs are called log-*, that saved states
// begin with s, and that a short value lies in a log as it was sent.

// Wipe kills replicas, and gives them empty disks.
func (c *Cluster) Wipe(ids ...int) {
	c.Kill(ids...)
	for _, id := range ids {
		check(os.RemoveAll(c.Data(id)))
	}
}

// CopyDisk saves the folder of a replica that is dead or frozen.
func (c *Cluster) CopyDisk(id int) {
	for try := 0; ; try++ {
		check(os.RemoveAll(c.Path("copy", id)))
		err := os.CopyFS(c.Path("copy", id), os.DirFS(c.Data(id)))
		if err == nil {
			return
		}
		if !os.IsNotExist(err) || try == 10 { // a rename may have been under way at the freeze
			panic(err)
		}
	}
}

// PutCopyBack kills replicas, and gives them the folders that CopyDisk saved.
func (c *Cluster) PutCopyBack(ids ...int) {
	c.Wipe(ids...)
	for _, id := range ids {
		check(os.Rename(c.Path("copy", id), c.Data(id)))
	}
}

// Overwrite copies the chosen files of a folder over a replica's, in place, as cp does.
// It leaves out any that would take the replica past its bound, for which the replica would be blamed.
func (c *Cluster) Overwrite(id int, from string, chosen func() bool) {
	for _, file := range must(os.ReadDir(from)) {
		if contents, err := os.ReadFile(filepath.Join(from, file.Name())); err == nil && chosen() {
			path, growth := filepath.Join(c.Data(id), file.Name()), int64(len(contents))
			if old, err := os.Stat(path); err == nil {
				growth -= old.Size()
			}
			if c.folderSize(id)+growth > c.MaxDisk<<20 {
				continue
			}
			check(os.WriteFile(path, contents, 0o600))
			c.ledger.Count("files overwritten", 1)
		}
	}
}

// SwapDisks kills two replicas, and gives each the other's folder.
func (c *Cluster) SwapDisks(a, b int) {
	c.Kill(a, b)
	check(os.Rename(c.Data(a), c.Path("swapped")))
	check(os.Rename(c.Data(b), c.Data(a)))
	check(os.Rename(c.Path("swapped"), c.Data(b)))
}

// Fingerprint changes if any file in a replica's folder does.
func (c *Cluster) Fingerprint(id int) string {
	sum := sha256.New()
	for _, file := range must(os.ReadDir(c.Data(id))) {
		contents, _ := os.ReadFile(filepath.Join(c.Data(id), file.Name()))
		fmt.Fprintf(sum, "%s %x\n", file.Name(), sha256.Sum256(contents))
	}
	return string(sum.Sum(nil))
}

// Damage flips some bits in one of a replica's files, or cuts the file short, or removes it.
func (c *Cluster) Damage(id int, dice *rand.Rand) {
	files := must(filepath.Glob(filepath.Join(c.Data(id), "[ls]*")))
	if len(files) == 0 {
		return // it is about to fetch a state
	}
	file, err := os.OpenFile(files[dice.IntN(len(files))], os.O_RDWR, 0)
	if err != nil {
		return // the replica has just removed it
	}
	defer file.Close()
	c.ledger.Count("files damaged", 1)
	size := must(file.Stat()).Size()
	switch dice.IntN(5) {
	case 0:
		os.Remove(file.Name())
	case 1:
		check(file.Truncate(dice.Int64N(size + 1)))
	default:
		for range 1 + dice.IntN(20) {
			b, at := []byte{0}, dice.Int64N(max(1, size))
			file.ReadAt(b, at)
			must(file.WriteAt([]byte{b[0] ^ 1<<dice.IntN(8)}, at))
		}
	}
}

// LoseTail flips a bit of a value in a dead replica's log, and zeroes all that follows, so
// that the damage looks like a write that never finished.
func (c *Cluster) LoseTail(id int, value string) {
	for _, path := range must(filepath.Glob(filepath.Join(c.Data(id), "log-*"))) {
		log := must(os.ReadFile(path))
		if at := bytes.Index(log, []byte(value)); at >= 0 {
			log[at] ^= 1
			clear(log[at+len(value):])
			check(os.WriteFile(path, log, 0o600))
			c.ledger.Count("tails of logs lost", 1)
		}
	}
}

// GarbleCopy spoils the sector of the saved copy's log that a replica went on to write first,
// as a power cut in the middle of that write may.
func (c *Cluster) GarbleCopy(id int) {
	const sector = 4096
	for _, path := range must(filepath.Glob(c.Path("copy", id, "/log-0*"))) {
		before := must(os.ReadFile(path))
		after, _ := os.ReadFile(filepath.Join(c.Data(id), filepath.Base(path)))
		same := 0
		for same < min(len(before), len(after)) && before[same] == after[same] {
			same++
		}
		if same == len(after) {
			continue
		}
		start := same / sector * sector
		before = append(before, make([]byte, max(0, start+sector-len(before)))...)
		crypto.Read(before[start : start+sector])
		check(os.WriteFile(path, before, 0o600))
		c.ledger.Count("sectors garbled", 1)
		return
	}
}
