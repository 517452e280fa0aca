package budget

import (
	"context"
	"debug/elf"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// holdProgram keeps the binary's resident pages near a limit, until ctx ends. Linux maps many neighbours of each
// page that is touched and keeps them all, though most were needed once or never. Those that are needed again come
// back from the page cache. It looks after each collection, so an idle node does nothing.
func holdProgram(ctx context.Context, limit int64) {
	segments := constantSegments()
	var look func(struct{})
	look = func(struct{}) {
		if ctx.Err() != nil {
			return
		}
		if residentOfFiles() > limit {
			shed(segments)
		}
		runtime.AddCleanup(new(*byte), look, struct{}{})
	}
	look(struct{}{})
}

// constantSegments lists the binary's code and constants, which are the same in memory as in the file. It has none for
// a binary that the loader may have moved.
func constantSegments() (segments []elf.ProgHeader) {
	binary, err := elf.Open("/proc/self/exe")
	if err != nil {
		return nil
	}
	defer binary.Close()
	for _, segment := range binary.Progs {
		if binary.Type == elf.ET_EXEC && segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_W == 0 {
			segments = append(segments, segment.ProgHeader)
		}
	}
	return segments
}

// shed unmaps the whole pages of some segments.
func shed(segments []elf.ProgHeader) {
	page := uint64(os.Getpagesize())
	for _, s := range segments {
		if from, to := (s.Vaddr+page-1)/page*page, (s.Vaddr+s.Filesz)/page*page; from < to {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, uintptr(from), uintptr(to-from), unix.MADV_DONTNEED) // or they stay
		}
	}
}

// residentOfFiles is in bytes, and 0 if it is unknown.
func residentOfFiles() int64 {
	var size, resident, ofFiles int64
	text, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(text), &size, &resident, &ofFiles)
	return ofFiles * int64(os.Getpagesize())
}
