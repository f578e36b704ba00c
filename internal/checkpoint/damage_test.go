package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/disk"
	"github.com/tallyhouse/tallyhouse/internal/disk/disktest"
)

// reopen returns nil if the folder's newest snapshot is sample(newest), and the
// one before is right or reported.
func reopen(folder disk.Folder, newest uint64) error {
	store, err := Open(folder)
	if err != nil {
		return err
	}
	if older := store.Find(newest - 1); older != nil {
		if err := sample(newest - 1).compare(older); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return sample(newest).compare(store.Newest())
}

func TestAnyHarmIsHarmlessOrReported(t *testing.T) {
	folder, store := storeWith(2, 3, 4)
	reported, harmless := 0, 0
	for harm, harmed := range disktest.Harms(t, folder) {
		switch err := reopen(harmed, 4); {
		case err == nil:
			harmless++
		case errors.Is(err, ErrDamaged):
			reported++
		default:
			t.Fatalf("%s: %v", harm, err)
		}
	}
	// Harm to the older slot must not cost the newest.
	if reported < 8*int(store.Newest().DiskBytes) || harmless < 8*int(store.Find(3).DiskBytes) {
		t.Fatalf("%d harms were reported and %d harmless", reported, harmless)
	}
}

func TestResumingDropsDamagedChunks(t *testing.T) {
	folder, store := storeWith()
	s := sample(3)
	w := must(store.Begin(3))
	for i, chunk := range s.chunks {
		check(w.Add(i, s.Digests[i], chunk))
	}
	for harm, harmed := range disktest.Harms(t, folder) {
		store, err := Open(harmed)
		if errors.Is(err, ErrDamaged) {
			continue
		}
		if err := errors.Join(s.save(store), reopen(harmed, 3)); err != nil {
			t.Fatalf("%s: %v", harm, err)
		}
	}
}

func TestInterruptedEraseNeverLeavesAnOlderSnapshot(t *testing.T) {
	for seed := range 200 {
		folder, _ := storeWith(1, 2, 3)
		folder.FailAfter(1 + seed%5)
		erased := Erase(folder) == nil
		folder.Crash(seeded(seed))
		if folder.Bytes() == 0 {
			continue
		}
		if err := reopen(folder, 3); erased || err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("seed %d: erased: %t: %v", seed, erased, err)
		}
	}
}

func FuzzStore(f *testing.F) {
	folder, _ := storeWith(2, 3, 4)
	f.Add([]byte{})
	f.Add([]byte{0, 0, 12, 0xff, 1, 1, 0, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		harmed := folder.Clone()
		disktest.Scribble(t, harmed, script)
		if err := reopen(harmed, 4); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	})
}

// forge gives hostile bytes a good checksum, so that they get past it.
func forge(encodingAndPayload []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, xxh3.Hash(encodingAndPayload)), encodingAndPayload...)
}

func FuzzUnpack(f *testing.F) {
	f.Add(appendPacked(nil, sample(1).chunks[2])[8:])
	f.Add(binary.AppendUvarint([]byte{encodingMinLZ}, MaxChunkBytes))
	f.Add(make([]byte, 100_000))
	f.Fuzz(func(t *testing.T, data []byte) {
		if claimed, _ := checkPacked(forge(data)); claimed > maxRatio*len(data) {
			t.Fatalf("%d bytes may allocate %d", len(data), claimed)
		}
		if _, err := Unpack(nil, forge(data)); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
		packed := appendPacked(nil, data)
		if got := must(Unpack([]byte("kept"), packed)); string(got) != "kept"+string(data) || len(packed) > packedHeaderBytes+len(data) {
			t.Fatalf("%d bytes packed to %d and came back as %d", len(data), len(packed), len(got)-len("kept"))
		}
	})
}

func TestOnlyWhatIsWorthItIsCompressed(t *testing.T) {
	for name, c := range map[string]struct {
		chunk []byte
		want  byte
	}{
		"repetitive":           {sample(1).chunks[2], encodingMinLZ},
		"random":               {noise(1, 5000), encodingRaw},
		"beyond maxRatio":      {make([]byte, 1<<20), encodingRaw},
		"beyond minlz's limit": {bytes.Repeat(noise(1, 1<<20), 9), encodingRaw},
	} {
		packed := appendPacked(nil, c.chunk)
		if packed[8] != c.want || !bytes.Equal(must(Unpack(nil, packed)), c.chunk) {
			t.Errorf("%s: encoding %d", name, packed[8])
		}
	}
}

func FuzzIndexAndManifest(f *testing.F) {
	_, store := storeWith(1)
	f.Add(store.Newest().appendIndex(nil))
	f.Add(sample(1).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := ParseManifest(data); err == nil && !bytes.Equal(m.Append(nil), data) {
			t.Fatalf("%x parsed as %+v", data, m)
		}
		s := &Snapshot{DiskBytes: 1 << 20}
		if s.parseIndex(data) == nil && !bytes.Equal(s.appendIndex(nil), data) {
			t.Fatalf("%x parsed as %+v", data, s)
		}
	})
}

func backupOf(id uint64) []byte {
	_, store := storeWith(id)
	var backup bytes.Buffer
	if n := must(store.Newest().WriteTo(&backup)); n != int64(backup.Len()) {
		panic("WriteTo miscounts")
	}
	return backup.Bytes()
}

func restore(backup []byte) (s state, err error) {
	err = ReadStream(bytes.NewReader(backup),
		func(m Manifest) error { s.Manifest = m; return nil },
		func(_ int, chunk []byte) error {
			s.chunks = append(s.chunks, append([]byte(nil), chunk...))
			return nil
		})
	return s, err
}

func TestBackupIsWholeOrRefused(t *testing.T) {
	backup := backupOf(3)
	if got := must(restore(backup)); !reflect.DeepEqual(got, sample(3)) {
		t.Fatalf("restored %+v", got)
	}
	harmed := [][]byte{append(slices.Clone(backup), 0)}
	for i := range backup {
		harmed = append(harmed, backup[:i])
		if spliced := slices.Concat(backup[:i], backupOf(6)[i:]); !bytes.Equal(spliced, backupOf(6)) {
			harmed = append(harmed, spliced)
		}
		for bit := range 8 {
			harmed = append(harmed, slices.Concat(backup[:i], []byte{backup[i] ^ 1<<bit}, backup[i+1:]))
		}
	}
	for _, bad := range harmed {
		if _, err := restore(bad); !bytes.Equal(bad, backup) && !errors.Is(err, ErrDamaged) && !errors.Is(err, disk.ErrVersion) {
			t.Fatalf("%x: %v", bad, err)
		}
	}
}

func TestBackupReaderDoesNotTrustALength(t *testing.T) {
	r := record(appendPacked(startRecord(nil), nil)).finish(0, notAChunk, 0)
	binary.LittleEndian.PutUint32(r[12:], MaxChunkBytes)
	binary.LittleEndian.PutUint64(r, xxh3.HashSeed(r[8:recordPrefixBytes], 0))
	check(r.checkPrefix(0))
	s := streamReader{source: bytes.NewReader(r)}
	if _, err := s.next(0, notAChunk, 0); !errors.Is(err, ErrDamaged) || s.buffer.Cap() > 1<<16 {
		t.Fatalf("allocated %d bytes: %v", s.buffer.Cap(), err)
	}
}

func FuzzBackup(f *testing.F) {
	f.Add(backupOf(3))
	f.Fuzz(func(t *testing.T, backup []byte) {
		got, err := restore(backup)
		want := sample(3)
		if len(got.chunks) > len(want.chunks) || !slices.EqualFunc(got.chunks, want.chunks[:len(got.chunks)], bytes.Equal) ||
			err == nil && !reflect.DeepEqual(got, want) {
			t.Fatalf("accepted %+v: %v", got, err)
		}
	})
}
