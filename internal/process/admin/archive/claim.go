package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// claim gives one process a backup's name. The storage has no locks, and of two writes to one object the last wins.
//
// A process puts an object of a random name in the folder, and then lists that. A listing shows every write that
// has ended, so of two processes at least one sees the other's. Whoever finds anything else there tries a later name.
type claim struct {
	at   time.Time
	file string
}

var isClaim = regexp.MustCompile(`^claim-[0-9a-f]{16}$`).MatchString

// claimName takes one that sorts after all the others even if a clock is wrong, or Prune would take a new backup for the oldest.
func (a *Archive) claimName(ctx context.Context) (claim, error) {
	if !a.named.IsZero() {
		return claim{}, fmt.Errorf("a new backup is named for its own time, so give just %s", a)
	}
	all, err := a.listAll(ctx)
	if err != nil {
		return claim{}, err
	}
	const tries = 16
	for try := range tries {
		c := claim{time.Now().UTC().Truncate(time.Second), fmt.Sprintf("claim-%016x", rand.Uint64())}
		if len(all) > 0 && !c.at.After(all[len(all)-1].Time) {
			// Two that have both given way must not keep meeting.
			c.at = all[len(all)-1].Time.Add(time.Duration(1+rand.N(1+try)) * time.Second)
		}
		if _, err := a.client.PutObject(ctx, a.bucket, a.keyOf(c.at, c.file), strings.NewReader(c.file), int64(len(c.file)), checked); err != nil {
			return claim{}, fmt.Errorf("cannot write %s: %w", a.placeOf(c.at), err)
		}
		if all, err = a.listAll(ctx); err != nil {
			return claim{}, err
		}
		if slices.ContainsFunc(all, c.isAloneIn) {
			return c, nil
		}
		a.release(ctx, c)
	}
	return claim{}, fmt.Errorf("found no free name in %s: too many backups begin at once, or its listings lag behind its writes", a)
}

func (c claim) isAloneIn(s Stored) bool {
	return s.Time.Equal(c.at) && !s.isWhole && slices.Equal(s.files, []string{c.file})
}

// release may fail, as it does for a key that may not delete. The claim then goes with its folder.
func (a *Archive) release(ctx context.Context, c claim) {
	_ = a.client.RemoveObject(ctx, a.bucket, a.keyOf(c.at, c.file), minio.RemoveObjectOptions{})
}
