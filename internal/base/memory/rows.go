package memory

import (
	"context"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
)

// rowShare is how many times a row's length a node needs. Between a page and a client a
// row passes through a dozen copies, while the node also serves the other nodes' statements.
const rowShare = 40

// dumpsAnyRow is the --memory from which a dump reads rows of any length.
const dumpsAnyRow = 256 << 20

// total is this process's --memory, or 0 if it has none.
var total atomic.Int64

// SetTotal gives CheckRow the node's memory.
func SetTotal(bytes int64) { total.Store(bytes) }

// Total returns what SetTotal was given, or 0.
func Total() int64 { return total.Load() }

// LongestRow is the longest that CheckRow lets any statement have on a node with so much memory.
func LongestRow(total int64) int64 { return total / rowShare }

// CheckRow gives error 1038 for a row that is too long for a statement to fetch or write through this node.
// Jobs and the shards' own aggregates make fewer copies, and a dump reads one row at a time.
func CheckRow(ctx context.Context, bytes int) error {
	need := int64(bytes) * rowShare
	if fitsTotal(need) {
		return nil
	} else if IsDump(ctx) {
		return checkDumpedRow(bytes)
	}
	return errLongRow("a statement cannot read or write", bytes, need)
}

// CheckImportedRow gives error 1038 for a row that this node could not restore from a dump, where it is an INSERT.
func CheckImportedRow(bytes int) error {
	if need := int64(bytes) * rowShare; !fitsTotal(need) {
		return errLongRow("no dump could restore, and so no import can store,", bytes, need)
	}
	return nil
}

// checkDumpedRow gives error 1038 for a row that is too long even for a dump. Larger nodes or an earlier release may have stored it.
func checkDumpedRow(bytes int) error {
	if need := min(int64(bytes)*rowShare, dumpsAnyRow); !fitsTotal(need) {
		return errLongRow("a dump cannot read", bytes, need)
	}
	return nil
}

// documentShare is how many times a parsed document's size a node needs. A function copies it, and printing does again.
const documentShare = 6

// CheckDocument gives error 1038 for a JSON document that would take so many bytes once it is parsed.
func CheckDocument(bytes int) error {
	if need := int64(bytes) * documentShare; !fitsTotal(need) {
		return fault.New(fault.BadInput, "a JSON document has too many values to look into, unless the nodes have a --memory of %dMiB or more", need>>20+1).WithCode(erOutOfMemory)
	}
	return nil
}

// patternShare is how many times a compiled regular expression's size a node needs.
const patternShare = 8

// CheckPattern gives error 1038 for a regular expression that would take so many bytes to compile and run.
func CheckPattern(bytes int) error {
	if need := int64(bytes) * patternShare; !fitsTotal(need) {
		return fault.New(fault.BadInput, "a regular expression is too large, unless the nodes have a --memory of %dMiB or more", need>>20+1).WithCode(erOutOfMemory)
	}
	return nil
}

func fitsTotal(need int64) bool {
	have := total.Load()
	return have == 0 || need <= have
}

func errLongRow(refusal string, bytes int, need int64) error {
	const mebibyte = 1 << 20
	return fault.New(fault.BadInput, "%s a row of %s unless the nodes have a --memory of %dMiB or more",
		refusal, humanize.IBytes(uint64(bytes)), (need+mebibyte-1)/mebibyte).WithCode(erOutOfMemory)
}

type dumpKey struct{}

// ForDump marks the reads of a dump.
func ForDump(ctx context.Context) context.Context { return context.WithValue(ctx, dumpKey{}, true) }

// IsDump reports whether ForDump has.
func IsDump(ctx context.Context) bool { return ctx.Value(dumpKey{}) != nil }
