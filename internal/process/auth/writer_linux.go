package auth

import "golang.org/x/sys/unix"

// takeLease is replaced by tests, which own every file that they can write.
var takeLease = func(fd int) error {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK)
	return err
}

// hasWriter reports that some program has the file open for writing. Linux tells that only to root and to the
// file's owner, by refusing them a lease. Others learn only of the writers that come after their first call.
func hasWriter(path string, content digest) bool {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	var system unix.Statfs_t
	if unix.Fstatfs(fd, &system) != nil {
		return false
	}
	switch uint32(system.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC: // these refuse one for other reasons too
		return false
	}
	err = takeLease(fd)
	return err == unix.EAGAIN || err == unix.EACCES && writesToOthersFiles().isUnfinished(path, content)
}
