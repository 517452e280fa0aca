// Package budget divides a node's memory between its parts.
package budget

import (
	"context"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/codec"
)

const (
	// Min is the least memory that a node works in.
	Min = 200 << 20
	// program is about what the binary's own pages take, outside Go's limit.
	program = 64 << 20
	// A node below roomy gives those back once they pass shedProgramAt. A larger one's spare twentieth holds them all.
	shedProgramAt, roomy = 48 << 20, 1 << 30
	// ballastShare is large enough that a small node loses next to nothing.
	ballastShare = 64
	// statementShare is about how many times its length an INSERT of short values takes to parse and run.
	statementShare = 50
	// longestStatement is MySQL's default.
	longestStatement = 64 << 20
	// rowText bounds what a row's numbers, dates and column names add to its length when they are printed.
	rowText = 1 << 20
)

// Budget is a node's memory in bytes.
type Budget struct {
	Total   int64
	Runtime int64 // Go's soft limit, which covers the rest
	Store   int64 // block cache, memtables and Raft logs
	Bulk    int64 // task output, sorting and file writers
	// Connections is for what other members have streamed, and is not read yet.
	Connections int64
	// SQL is shared by statements and open transactions.
	SQL int64
	// Statement is the longest that a client may send.
	Statement int64
	// Restored is the longest that a dump may have: the longest row, with every byte escaped.
	Restored int64
}

// Divide shares out total. The four shares are ceilings, and together stay below the heap's limit.
// The manual's limits on rows, files and statements follow from Bulk and SQL, so those two cannot shrink.
func Divide(total int64) (Budget, error) {
	if total < Min {
		return Budget{}, fault.New(fault.BadInput, "a node needs at least %s of memory", humanize.IBytes(Min))
	}
	limit := total - total/20 - program
	// What long rows allocate during one collection goes past Go's limit. The smallest node has nothing to spare for that.
	return Budget{
		Total: total, Runtime: limit - min((total-Min)/4, codec.MaxRowSize),
		Store: limit * 3 / 20, Bulk: limit * 9 / 20, Connections: limit / 20, SQL: limit / 3,
		Statement: min(total/statementShare, longestStatement),
		Restored:  2*min(memory.LongestRow(total), codec.MaxRowSize) + rowText,
	}, nil
}

// Apply holds the process to the budget, until release is called.
func (b Budget) Apply() (release func()) {
	debug.SetMemoryLimit(b.Runtime)
	memory.SetTotal(b.Total)
	// The collector runs whenever the heap has doubled, which a job's buffers make it do six times in a
	// second, for nothing. Ballast starts the doubling higher. It is never touched, and so takes no pages.
	ballast := untouched(b.Runtime / ballastShare)
	preferHugePages(b.hugePageBytes()) // after the ballast, which Go would clear if it came from freed memory
	ctx, stop := context.WithCancel(context.Background())
	if b.Total < roomy {
		holdProgram(ctx, shedProgramAt)
	}
	return func() { stop(); runtime.KeepAlive(ballast) }
}

// Default is the memory of each of the nodes that share this machine or
// container. They take 60% of it, and leave the rest to the page cache.
func Default(nodes int) int64 {
	machine, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // 0 if unknown
	return max(Min, int64(machine/10*6)/int64(nodes))
}
