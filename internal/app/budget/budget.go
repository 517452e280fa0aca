// Package budget divides a node's memory between its parts.
package budget

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
)

const (
	// Min is the least memory that a node works in.
	Min = 200 << 20
	// program is about what the binary's own pages take, outside Go's limit.
	program = 64 << 20
)

// Budget is a node's memory in bytes.
type Budget struct {
	Runtime int64 // Go's soft limit, which covers the rest
	Store   int64 // block cache, memtables and Raft logs
	Bulk    int64 // task output, sorting and file writers
}

// Divide shares out total. What the parts leave of Runtime is for statements,
// connections and the garbage collector's slack.
func Divide(total int64) (Budget, error) {
	if total < Min {
		return Budget{}, fault.New(fault.BadInput, "a node needs at least %s of memory", humanize.IBytes(Min))
	}
	runtime := total - total/20 - program
	return Budget{Runtime: runtime, Store: runtime / 5, Bulk: runtime * 9 / 20}, nil
}

// Default is the memory of each of the nodes that share this machine or
// container. They take 60% of it, and leave the rest to the page cache.
func Default(nodes int) int64 {
	machine, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // 0 if unknown
	return max(Min, int64(machine/10*6)/int64(nodes))
}
