package budget

import (
	"os"
	"runtime/debug"
	"strings"

	"bulkhead/internal/base/direct"
)

const (
	// leastForHugePages spares small nodes, since Go does not count the unused part of a huge page.
	leastForHugePages = 2 << 30
	// mostHugePages bounds the runtime's records of the stretch, which take a 700th of it.
	mostHugePages = 8 << 30
)

// reportingOrder is Linux's setting for free page reporting. It is -1 until a driver asks for such reports.
const reportingOrder = "/sys/module/page_reporting/parameters/page_reporting_order"

// hugePageBytes is how much of the heap should lie in huge pages, given the text of reportingOrder, or none.
//
// They spare a job nearly all its page faults, many of which interrupt every core. But a virtual machine that reports
// free pages gives just the huge ones back to its host, and pays more than that to get them again. See journal/huge-pages.md.
func (b Budget) hugePageBytes(order string) int64 {
	order = strings.TrimSpace(order)
	if b.Total < leastForHugePages || order != "" && order != "-1" {
		return 0
	}
	return min(b.Runtime/2, mostHugePages)
}

// preferHugePages grows the heap without touching it, and marks that stretch. Go keeps what it has mapped, and uses it first.
func (b Budget) preferHugePages() {
	order, _ := os.ReadFile(reportingOrder) // a kernel without it reports nothing
	if size := b.hugePageBytes(string(order)); size > 0 {
		direct.PreferHugePages(make([]byte, size))
		debug.FreeOSMemory()
	}
}
