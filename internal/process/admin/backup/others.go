package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// refuseIfNewer keeps a later state of the same cluster, which has commands that the replacement lacks.
// So it does a file that cannot be read, which may be any cluster's. The caller must have its turn.
func refuseIfNewer(path string, replacement Summary) error {
	cover, err := coverIn(path)
	if _, isUnread := errors.AsType[*fs.PathError](err); isUnread && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot tell whose backup is there, so it is left as it is. Make it readable, or move it away: %w", err)
	}
	if err != nil || fmt.Sprintf("%016x", cover.Identity.Cluster) != replacement.Cluster || cover.Base <= replacement.CheckpointID {
		return nil
	}
	return fmt.Errorf("%s holds checkpoint %d of this cluster, which is newer than checkpoint %d, so it is left as it is. To keep the older state too, name another place",
		path, cover.Base, replacement.CheckpointID)
}

// keepIfOfAnother gives the backup at path a second name, if it is not of the cluster whose backup is about to replace it.
// That cluster may have been founded anew by mistake, and the file may be all that is left of the keys.
func keepIfOfAnother(path, cluster string) error {
	cover, err := coverIn(path)
	theirs := fmt.Sprintf("%016x", cover.Identity.Cluster)
	if err != nil || cover.Identity.Cluster == 0 || theirs == cluster {
		return nil
	}
	kept := path + "." + theirs
	os.Remove(kept) // an earlier backup of the same cluster; if it stays, Link fails
	if err := os.Link(path, kept); err != nil {
		return fmt.Errorf("%s is the backup of another cluster, so move it away: %w", path, err)
	}
	fmt.Fprintf(os.Stderr, "%s held the backup of another cluster, which is kept as %s\n", path, kept)
	return nil // the rename that replaces path syncs the folder
}
