package budget

import (
	"os"
	"runtime/debug"
	"strconv"
	"strings"

	"bulkhead/internal/base/direct"
)

const (
	// leastForHugePages spares small nodes, since Go does not count the unused part of a huge page.
	leastForHugePages = 8 << 30
	// mostInHugePages bounds the runtime's records of that memory, which are made at the start.
	mostInHugePages = 8 << 30
)

// hugePageBytes is how much of the heap should lie in huge pages. They spare a job nearly all its page faults,
// many of which interrupt every core. See journal/whole-system-profile.md.
func (b Budget) hugePageBytes() int64 {
	const usualPage = 4 << 10                                                             // with larger ones, a huge page has up to 512 MiB
	order, _ := os.ReadFile("/sys/module/page_reporting/parameters/page_reporting_order") // or nothing is reported
	total := min(b.Total, Default(1))
	if total < leastForHugePages || os.Getpagesize() != usualPage || reportsFreePages(string(order)) {
		return 0
	}
	return min(total/3, mostInHugePages)
}

// reportsFreePages tells a virtual machine that gives free memory back to its host, by the least order of pages that
// Linux reports. Those are just the huge ones, and getting one again costs more than all the faults that it spares.
func reportsFreePages(leastOrder string) bool {
	const largestOrder = 10
	order, err := strconv.ParseUint(strings.TrimSpace(leastOrder), 10, 32)
	return err == nil && order <= largestOrder
}

// preferHugePages grows the heap without touching it, and marks that stretch.
// Go keeps what it has mapped, and uses it first.
func preferHugePages(size int64) {
	if size > 0 {
		for _, part := range untouched(size) {
			direct.PreferHugePages(part)
		}
		debug.FreeOSMemory()
	}
}

// untouched returns memory that takes next to no pages. It comes in parts, because Go clears all of an
// allocation that begins in memory which was used before.
func untouched(size int64) (parts [][]byte) {
	const partSize = 16 << 20
	for ; size > 0; size -= partSize {
		parts = append(parts, make([]byte, min(size, partSize)))
	}
	return parts
}
