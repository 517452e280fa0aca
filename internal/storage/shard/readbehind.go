package shard

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	// behindWindow is how much of a file is fetched at a time for a pass that goes backwards.
	behindWindow = 1 << 20
	// longestStepBack allows for a filter between two blocks of pages.
	longestStepBack = 256 << 10
)

// readBehind is a file for one reader. The kernel reads ahead only for a pass that goes forwards. A count goes
// backwards, and would wait for the disk at each block of a table that is larger than memory.
type readBehind struct {
	vfs.File
	// last is the offset of the latest read, and fetchedTo the end of the latest windows that were asked for.
	last, fetchedTo int64
}

func (f *readBehind) ReadAt(p []byte, offset int64) (int, error) {
	end := offset - offset%behindWindow + behindWindow
	if offset < f.last && f.last-offset <= longestStepBack && end != f.fetchedTo {
		start := max(end-2*behindWindow, 0)
		_ = f.Prefetch(start, end-start) // it is only a hint
		f.fetchedTo = end
	}
	f.last = offset
	return f.File.ReadAt(p, offset)
}
