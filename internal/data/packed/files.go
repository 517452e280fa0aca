package packed

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble allocates each block that it reads, and keeps it in its cache. For one pass over a long run, that costs more
// than decoding the pages, and pushes out the blocks that statements need. So such a pass reads the file that the run
// was stored as, into buffers that it reuses. Masks still come from the store.

// Files finds the files of a store's runs, for one reader.
type Files interface {
	// Open returns an iterator of a file that Holds a run, or nil. The run is Intact.
	Open(*Run) *RunFile
}

// RunFile is a file of a store's, which is read past the store.
type RunFile struct {
	*pebble.Iterator
	// Failed is told of a failure to read it, which the store has not met.
	Failed func(error)
}

const (
	// leastInFile is the bytes of entries from which a run is worth opening its file.
	leastInFile = 256 << 10
	// longPass is the bytes that a place reads through the store, before it takes itself for part of a long pass.
	longPass = 64 << 10
)

// ReadFiles lets long passes over its runs read their files. It must come before Within.
func (it *Iter) ReadFiles(files Files) { it.files = files }

// Intact reports whether none of its pages has been rewritten or deleted.
func (r *Run) Intact() bool {
	return r.Erased == 0 || r.Erased == r.Masks.Entries && r.Masks.PagesIntact
}

func (r *Run) worthItsFile() bool {
	const leastEntry = 16 // since the oldest heads lack Longest
	return r.Entries*int64(max(r.Longest, leastEntry)) >= leastInFile && r.Intact()
}

// Holds reports whether a file has all that a run was written with. The id is not enough: a later merge may use that
// again, and a compaction may split a run.
func Holds(file *pebble.Iterator, run *Run) bool {
	if !file.SeekGE(run.id.appendKey(nil, kindHead, nil)) {
		return false
	}
	head, err := seekHead(file)
	if err != nil || !head.writtenLike(run) || (head.Merged == nil) != (run.Merged == nil) {
		return false
	} else if head.Merged != nil && *head.Merged != *run.Merged {
		return false
	}
	first := newPlace(Lane{head}, file, nil)
	defer first.release()
	return head.Erased == 0 && first.open(0, nil) && bytes.Equal(first.page.Key(0), run.First)
}

// writtenLike compares what never changes in two heads.
func (r *Run) writtenLike(other *Run) bool {
	return r.id == other.id && r.Entries == other.Entries && r.KeySum == other.KeySum &&
		bytes.Equal(r.First, other.First) && bytes.Equal(r.Last, other.Last)
}

// pagesOf returns the iterator through which it reads the pages and filters of one of its runs.
func (p *place) pagesOf(run *Run) *pebble.Iterator {
	if p.files != nil && p.fileOf != run && p.loaded >= longPass {
		p.closeFile()
		p.fileOf = run
		if run.worthItsFile() && run.Longest <= longPage {
			p.file = p.files.Open(run)
		}
	}
	if p.file == nil {
		return p.records
	}
	return p.file.Iterator
}

func (p *place) closeFile() {
	if p.file == nil {
		return
	}
	if err := p.file.Close(); err != nil { // walkPages has kept it too
		p.file.Failed(err)
	}
	p.file = nil
}
