package backup

import (
	"fmt"
	"os"
)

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
