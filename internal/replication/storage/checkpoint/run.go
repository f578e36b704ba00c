package checkpoint

// One thread keeps up with the deltas and merges of most loads. Work that has fallen behind
// folds a run of chunks on several threads, while one more writes what the run before has made.
// The bytes that reach the disk are the same either way.

// run is the chunks from first up to end.
type run struct{ first, end int }

// folded is a chunk that is ready for its segment, unless err says why not.
type folded struct {
	compressed []byte
	rawBytes   int
	// readBytes is what it was folded from.
	readBytes int64
	digest    uint64
	// malformed counts the entries that a delta has kept though it cannot decode them.
	malformed int
	err       error
}

// pack compresses entries. The result is valid until the Reader's next run.
func (r *Reader) pack(entries []byte) folded {
	start := len(r.packed)
	if len(entries) > 0 {
		r.packed = Compress(r.packed, entries)
	}
	if len(entries) > usualStepBytes/4 { // a delta's chunks take microseconds each
		r.store.giveWay()
	}
	return folded{compressed: r.packed[start:], rawBytes: len(entries)}
}

// foldRun calls fold for each chunk, with a Reader that no other thread is using. If there are
// several chunks, it flushes w meanwhile, unless that is nil. The error is from that.
func (r *Reader) foldRun(chunks run, w *segmentWriter, fold func(r *Reader, chunk int) folded) ([]folded, error) {
	results := make([]folded, chunks.end-chunks.first)
	threads := min(max(r.store.Threads, 1), len(results))
	if r.crew == nil {
		r.crew = []*Reader{r}
	}
	for len(r.crew) < threads {
		r.crew = append(r.crew, r.store.NewReader())
	}
	foldPart := func(part int) error {
		own := r.crew[part]
		own.packed = own.packed[:0]
		for i := len(results) * part / threads; i < len(results)*(part+1)/threads; i++ {
			results[i] = fold(own, chunks.first+i)
		}
		return nil
	}
	if threads == 1 {
		return results, foldPart(0)
	}
	return results, r.store.Each(threads+1, func(part int) error {
		switch {
		case part < threads:
			return foldPart(part)
		case w != nil:
			return w.flush(requestBytes)
		}
		return nil
	})
}
