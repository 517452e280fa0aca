package session

import (
	"strings"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/data/sqlexpr"
)

// commitCopies is how many times over a node may hold a transaction's writes: in the buffer, and on their way into the log.
const commitCopies = 2

// Account is the connection's share of the node's memory.
func (s *Session) Account() *memory.Account { return s.account }

// Reserve counts bytes that the running statement keeps against the node's budget. It may wait
// for them, or fail with 1038. What the statement does not Release is released when it ends.
func Reserve(ctx *sql.Context, bytes int) error {
	s := Of(ctx)
	err := s.account.Grow(ctx, int64(bytes))
	if err == nil {
		s.reserved.Add(int64(bytes))
	}
	return err
}

// Release gives back bytes that Reserve took.
func Release(ctx *sql.Context, bytes int) { Of(ctx).release(bytes) }

func (s *Session) release(bytes int) {
	s.reserved.Add(-int64(bytes))
	s.account.Shrink(int64(bytes))
}

// Hold makes bytes the amount that the statement has reserved under a key.
func Hold(ctx *sql.Context, key any, bytes int) error {
	type holder struct{ key any }
	held := Local(ctx, holder{key}, func() *atomic.Int64 { return new(atomic.Int64) })
	more := bytes - int(held.Load())
	if more < 0 {
		Release(ctx, -more)
	} else if err := Reserve(ctx, more); err != nil {
		return err
	}
	held.Add(int64(more))
	return nil
}

// values are the long ones that the running statement's expressions have made for its present row.
type values struct {
	wait.Mutex
	byMaker map[any]int
	// reserved is the most that they have taken at once, so that a statement need not wait its turn for each row.
	bytes, reserved int
}

var _ sqlexpr.ValueCounter = (*Session)(nil)

// CountValue implements sqlexpr.ValueCounter.
func (s *Session) CountValue(ctx *sql.Context, maker any, bytes int) error {
	v := &s.values
	v.Lock()
	defer v.Unlock()
	total := v.bytes + bytes - v.byMaker[maker]
	if total > v.reserved {
		if err := Reserve(ctx, total-v.reserved); err != nil {
			return err
		}
		v.reserved = total
	}
	if v.bytes = total; bytes == 0 {
		delete(v.byMaker, maker)
	} else {
		v.byMaker[maker] = bytes
	}
	return nil
}

// ReleaseValues is for a caller that has done with a row's values, or counts them itself from now on.
func (s *Session) ReleaseValues() {
	v := &s.values
	v.Lock()
	defer v.Unlock()
	if v.reserved > 0 {
		s.release(v.reserved)
		clear(v.byMaker)
		v.bytes, v.reserved = 0, 0
	}
}

// variableBytes is about what a variable takes beside its name and text.
const variableBytes = 128

// variableKey tells a user variable from a system one.
type variableKey struct {
	name string
	user bool
}

// growth is by how much an assignment adds to what its variable holds.
func (s *Session) growth(a assignment) (key variableKey, bytes int) {
	key = variableKey{strings.ToLower(a.name), a.user}
	return key, variableBytes + len(a.name) + sqlexpr.HeapSize(a.value) - s.variables[key]
}

// reserveVariable comes before keepVariable, in the same statement.
func (s *Session) reserveVariable(ctx *sql.Context, a assignment) error {
	_, bytes := s.growth(a)
	return Reserve(ctx, max(bytes, 0))
}

// keepVariable has an assignment's memory outlast the statement.
func (s *Session) keepVariable(a assignment) {
	key, bytes := s.growth(a)
	s.variables[key] += bytes
	s.reserved.Add(-int64(bytes))
	s.account.Retain(int64(bytes))
}

func (s *Session) releaseVariables() {
	for _, bytes := range s.variables {
		s.account.Shrink(int64(bytes))
		s.account.Retain(-int64(bytes))
	}
	clear(s.variables)
}

// ReserveWrites counts what the transaction has written so far, until it ends.
func ReserveWrites(ctx *sql.Context) error {
	s := Of(ctx)
	if more := s.transactionBytes() - s.written; more > 0 {
		if err := s.account.Grow(ctx, more); err != nil {
			return err
		}
		s.written += more
	}
	return nil
}

// savepointBytes is about what a savepoint takes, with the part of the writes' tree that the next write copies.
const savepointBytes = 1 << 10

// transactionBytes counts the writes, and those that they have replaced and savepoints keep.
func (s *Session) transactionBytes() int64 {
	var bytes, replaced int64
	if s.txn != nil {
		bytes, replaced = commitCopies*s.txn.Size(), s.txn.Replaced()
	}
	if last := len(s.savepoints) - 1; last >= 0 {
		bytes += s.savepoints[last].earlier + s.savepoints[last].at.KeptBeside(replaced)
	}
	return bytes
}

// countSavepoints follows a change to those from a position on.
func (s *Session) countSavepoints(from int) {
	for i := from; i < len(s.savepoints); i++ {
		p := &s.savepoints[i]
		if p.earlier = savepointBytes + int64(len(p.name)); i > 0 {
			p.earlier += s.savepoints[i-1].earlier + s.savepoints[i-1].at.KeptBeside(p.at.Replaced())
		}
	}
}

// releaseUnused follows a statement.
func (s *Session) releaseUnused() {
	s.ReleaseValues()
	kept := min(s.transactionBytes(), s.written)
	s.account.Shrink(s.reserved.Swap(0) + s.written - kept)
	s.written = kept
}
