package direct

import "golang.org/x/sys/unix"

// Set makes a file's reads and writes bypass the page cache, or no longer.
func Set(fd int, on bool) error {
	flags := 0
	if on {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags)
	return err
}

// PreferHugePages is for the memory of such reads and writes.
func PreferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) } // small ones work too

// mostlyCached is false before Linux 6.5, which cannot tell.
func mostlyCached(fd int, offset int64, n int) bool {
	var file unix.Stat_t
	var pages unix.Cachestat_t
	if unix.Fstat(fd, &file) != nil || unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(offset), Len: uint64(n)}, &pages, 0) != nil {
		return false
	}
	return int64(pages.Cache)*int64(unix.Getpagesize()) >= min(int64(n), file.Size-offset)*7/8
}

// Evict drops what is synced of a file from the page cache, so that its next reads come from the device.
func Evict(fd int) { _ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) } // it fails only for what is no file
