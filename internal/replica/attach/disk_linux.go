package attach

import "golang.org/x/sys/unix"

func (e extent) toDevice() error {
	err := unix.SyncFileRange(e.file.fd, e.offset, e.size, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if err == nil && e.file.unread {
		err = unix.Fadvise(e.file.fd, e.offset, e.size, unix.FADV_DONTNEED)
	}
	return err
}
