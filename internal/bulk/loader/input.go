package loader

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/admission"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// Input is a batch on its gateway, once its files have been read.
type Input struct {
	Header
	// Shape is that of the table which it was read for.
	Shape uint64
	// Rows are in the order of the input, and Digest is what their readers made of them.
	Rows   Rows
	Digest verify.Digest
	// OnDuplicate is empty if the table has no key to compare.
	OnDuplicate plan.OnDuplicate
	// Ticket is that of its rows.
	Ticket mvcc.Timestamp
	SentAt time.Time
	// First, if set, has the snapshot of that time, which may spare the first Route a new one.
	First *txn.Txn
	// Memory has been reserved for its rows.
	Memory *Reservation

	// The last Route has set routing, or its failure.
	routing     *routing
	failure     error
	routings    int
	routingTook time.Duration
	wasOutdated bool
	wasExpected atomic.Bool
}

// ShapeOf stands for all that a table's rows are made and judged by. Their entries are derived afterwards, so no
// batch need be read again for an index build.
func ShapeOf(t *schema.Table) uint64 {
	encoded, _ := wire.Marshal([]any{t.Columns, t.Visible, t.Indexes[0], t.Checks, t.Unproven}) // the catalog has stored it
	return xxh3.Hash(encoded)
}

func (in *Input) batch() batch {
	r := in.routing
	b := batch{Header: in.Header, Routed: r.routed, Age: time.Since(in.SentAt), RoutedAge: time.Since(r.began), WasOutdated: in.wasOutdated}
	if b.WasExpected = in.wasExpected.Load(); r.generation != b.Generation {
		b.Member.Record = new(*b.Member.Record)
		b.Generation, b.Member.Record.Generation = r.generation, r.generation
		b.Files.Attempt.KeysNotice = false // the key may be gone
	}
	own := &b.Member.Publication
	own.Progress.Rows, own.Progress.ReplacedRows, own.Progress.DuplicateRows = int64(r.Added.Count), int64(r.replaced), int64(r.leftOut)
	own.Skipped = r.skipped
	return b
}

// Bound gives a context the batch's deadline, if it has one.
func (in *Input) Bound(ctx context.Context) (context.Context, context.CancelFunc) {
	if in.isJob() {
		return context.WithCancel(ctx)
	}
	return context.WithDeadlineCause(ctx, in.SentAt.Add(LongestWait), admission.ErrOverloaded)
}

func (in *Input) isLate() bool { return !in.isJob() && time.Since(in.SentAt) >= LongestWait }

// answerTo is for a batch that could not be routed.
func (in *Input) answerTo(err error) Answer {
	switch {
	case errors.Is(err, errAlone):
		return Answer{Outcome: Alone}
	case fault.Is(err, fault.SchemaChanged):
		return Answer{Outcome: in.outcomeOfRefusal()}
	case errors.Is(err, errInterrupted):
		return Answer{Outcome: unlucky}
	case isPassing(err):
		return unluckyFor(err)
	}
	slog.Warn("a batch cannot be routed", "cause", fault.From(err).Kind) // the message may quote the user's data
	return Answer{Outcome: Alone}
}

func (h *Header) isJob() bool { return h.Member.Hold.Job != 0 }

func (h *Header) outcomeOfRefusal() Outcome {
	if h.isJob() {
		return Alone
	}
	return Queue
}

// isPassing is false for a failure that may be due to a batch, and so would strike again.
func isPassing(err error) bool {
	return fault.Is(err, fault.Unavailable, fault.NotLeader, fault.Fenced, fault.Conflict, fault.TooOld)
}

// fits reports whether its rows are those of a table as it is now. A job has claimed one generation.
func (in *Input) fits(table *schema.Table) bool {
	return in.Generation == table.Generation || !in.isJob() && in.Shape == ShapeOf(table)
}

// WasFull reports whether a table's loader has just turned this node away. Clients that try again so cost it nothing.
func (s *Service) WasFull(table schema.TableID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.fullUntil, func(_ schema.TableID, until time.Time) bool { return time.Now().After(until) })
	return !s.fullUntil[table].IsZero()
}

// IsFull asks a table's loader whether it has room for a batch, which is worth knowing before that is read.
func (s *Service) IsFull(ctx context.Context, table schema.TableID, in *Input) bool {
	// The loader is so asked about a hundred times a second at most, and a small cluster soon hears that it has room again.
	const perNode, longest = 10 * time.Millisecond, time.Second
	layout, _ := s.Catalog.Map()
	remembered := min(time.Duration(len(layout.Nodes))*perNode, longest)
	isFull, err := fullCall.Call(ctx, s.Client, s.nodeFor(table, nil).Addr, table)
	if err == nil && !isFull {
		in.wasExpected.Store(true)
	} else if isFull {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.fullUntil[table] = time.Now().Add(remembered)
	}
	return isFull
}
