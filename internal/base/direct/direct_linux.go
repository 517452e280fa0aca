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

// mostlyCached is false before Linux 6.5, which cannot tell. It asks for samples, since the kernel counts page by page.
func mostlyCached(fd int, size int64) bool {
	const samples, sampleLen = 8, 128 << 10
	var asked, cached int64
	for at, step := int64(0), max(size/samples, sampleLen); at < size; at += step {
		var pages unix.Cachestat_t
		if unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(at), Len: sampleLen}, &pages, 0) != nil {
			return false
		}
		asked, cached = asked+min(sampleLen, size-at), cached+int64(pages.Cache)*int64(unix.Getpagesize())
	}
	return cached >= asked*3/4
}

// Evict drops what is synced of a file from the page cache, so that its next reads come from the device.
func Evict(fd int) { _ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) } // it fails only for what is no file
