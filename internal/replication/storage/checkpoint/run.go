package checkpoint

// One thread keeps up with the deltas and merges of most loads. Work that has fallen behind
// folds a run of chunks on several threads, while one more writes what the run before has made.
// The bytes that reach the disk are the same either way. Bundles are made and checked in runs too.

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

// runWithin returns the first of some chunks, and as many more as keep the Reader's threads evenly busy and are folded from at most so many bytes.
func (r *Reader) runWithin(chunks run, mostBytes int64, list layers, since, until uint64) run {
	const mostForEachThread = 8
	if r.threads <= 1 {
		return run{chunks.first, chunks.first + 1}
	}
	first, end := chunks.first, min(chunks.first+mostForEachThread*r.threads, chunks.end)
	count := 0
	for bytes := int64(0); first+count < end; count++ {
		r.found, _ = list.between(r.found[:0], first+count, since, until)
		if bytes += r.found.rawBytes(first + count); bytes > mostBytes {
			break
		}
	}
	if count > r.threads {
		count -= count % r.threads
	}
	return run{first, first + max(count, 1)}
}

// foldRun calls fold for each chunk, with a Reader that no other thread is using. If there are
// several chunks, it flushes w meanwhile, unless that is nil. The error is from that.
func (r *Reader) foldRun(chunks run, w *segmentWriter, fold func(r *Reader, chunk int) folded) ([]folded, error) {
	results := make([]folded, chunks.end-chunks.first)
	threads := min(max(r.threads, 1), len(results))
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
	if w == nil {
		return results, r.store.Each(threads, foldPart)
	}
	return results, r.store.Each(threads+1, func(part int) error {
		if part == 0 { // first, since it mostly waits
			return w.flush(requestBytes)
		}
		return foldPart(part - 1)
	})
}
