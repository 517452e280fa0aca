package memory

import (
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
)

// rowShare is how many times a row's length a node needs. Between a page and a client a
// row passes through a dozen copies, while the node also serves the other nodes' statements.
const rowShare = 40

// total is this process's --memory, or 0 if it has none.
var total atomic.Int64

// SetTotal gives CheckRow the node's memory.
func SetTotal(bytes int64) { total.Store(bytes) }

// LongestRow is the longest that CheckRow lets pass on a node with so much memory.
func LongestRow(total int64) int64 { return total / rowShare }

// CheckRow gives error 1038 for a row that is too long for a statement to fetch or write through this node.
// Jobs and the shards' own aggregates make fewer copies, and take rows of any length.
func CheckRow(bytes int) error {
	const mebibyte = 1 << 20
	need := int64(bytes) * rowShare
	if have := total.Load(); have == 0 || need <= have {
		return nil
	}
	return fault.New(fault.BadInput, "a statement cannot read or write a row of %s unless the nodes have a --memory of %dMiB or more",
		humanize.IBytes(uint64(bytes)), (need+mebibyte-1)/mebibyte).WithCode(erOutOfMemory)
}
