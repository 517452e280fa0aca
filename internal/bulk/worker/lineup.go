package worker

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worklist"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sorting"
	"bulkhead/internal/storage/txn"
)

// The calls by which a job compares its rows with those that its table keeps: see package lineup.
const (
	// Glance tells whether a shard keeps a row of some origins.
	Glance = worklist.Method[GlanceRequest, int, lineup.Glimpse]("bulk.glance")
	// CountRows takes the census of a shard.
	CountRows = worklist.Method[CountRowsRequest, int, lineup.Census]("bulk.countrows")
	// JoinRows does one part of a join, on any node. It pulls that part's entries from every shard.
	JoinRows = wire.Method[JoinRowsRequest, *lineup.Pair]("bulk.joinrows")

	pullEntries = wire.Download[entriesRequest]("bulk.pullentries")
)

// Lineup says where a job's added rows are, and which stored rows it keeps.
type Lineup struct {
	// Snapshot has the stored rows.
	Snapshot mvcc.Snapshot
	// Version is that of the load, which has files on the shards that are Staged.
	Version mvcc.Timestamp
	Staged  placement.ShardSet `cbor:",omitempty"`
	// Keepers, for a dry run, has the node with each shard's draft instead.
	Keepers map[int]placement.NodeID `cbor:",omitempty"`
	DryRun  bool                     `cbor:",omitempty"`
	// OnDuplicate is set if the load has a draft that it compares with the stored rows.
	OnDuplicate plan.OnDuplicate `cbor:",omitempty"`
	// Ticket and Removes are as in the job's recipe.
	Ticket  mvcc.Timestamp
	Removes *schema.Condition `cbor:",omitempty"`
}

// LineupOf returns what a recipe says of its load's.
func LineupOf(r *plan.Recipe) Lineup {
	rows := Lineup{Ticket: r.Ticket, Removes: r.Removes, DryRun: r.Options.DryRun}
	if r.NeedsDraft() {
		rows.OnDuplicate = r.Options.OnDuplicate
	}
	return rows
}

// GlanceRequest goes to a replica of each shard.
type GlanceRequest struct {
	Order
	Lineup Lineup
	Sought lineup.Sought
}

// CountRowsRequest goes to a replica of each shard.
type CountRowsRequest struct {
	Order
	Lineup    Lineup
	Relations []lineup.Relation
}

// JoinRowsRequest assigns one of so many Parts.
type JoinRowsRequest struct {
	Order
	Lineup      Lineup
	Join        lineup.Join
	Part, Parts int
}

type entriesRequest struct {
	JoinRowsRequest
	Shards []int
}

func (s *session) glance(ctx context.Context, req GlanceRequest, shard int) (found lineup.Glimpse, err error) {
	found.Shards = 1
	err = s.withLineup(ctx, req.Lineup, shard, func(rows *linedUp) (err error) {
		if found.Keyless, err = rows.keepsAny(ctx, req.Sought.Keyless); err != nil {
			return err
		} else if found.Keyed, err = rows.keepsAny(ctx, req.Sought.Keyed); found.Keyed == 0 {
			return err
		}
		// A dry run may not have its rows at hand yet.
		if err = rows.stopAtMoved(ctx, req.Sought.Keyed); err == nil && !rows.DryRun {
			found.Unmoved = 1
		} else if errors.Is(err, errEnough) {
			return nil
		}
		return err
	})
	return found, err
}

// keepsAny is 1 if the shard keeps a row of some origins, and otherwise 0.
func (l *linedUp) keepsAny(ctx context.Context, origins schema.OriginSet) (int, error) {
	if len(origins) == 0 {
		return 0, nil
	}
	err := l.eachKept(ctx, origins, nil, func(lineup.Row) error { return errEnough })
	if errors.Is(err, errEnough) {
		return 1, nil
	}
	return 0, err
}

var bothSides = []lineup.Side{lineup.Added, lineup.Kept}

func (s *session) countRows(ctx context.Context, req CountRowsRequest, shard int) (census lineup.Census, err error) {
	testhook.Wait(ctx, "before-count")
	err = s.withLineup(ctx, req.Lineup, shard, func(rows *linedUp) (err error) {
		for i := 0; i < len(bothSides) && err == nil; i++ {
			count := census.Counter(req.Relations, bothSides[i])
			err = rows.each(ctx, bothSides[i], lineup.Union(req.Relations, bothSides[i]), func(row lineup.Row) error {
				count(row)
				return nil
			})
		}
		return err
	})
	return census, err
}

// serveEntries sends each entry after its length. The call's own end tells that they are all.
func (w *Worker) serveEntries(ctx context.Context, req entriesRequest, out io.Writer) error {
	_, err := inSession(w, func(s *session, ctx context.Context, req entriesRequest) (_ struct{}, err error) {
		testhook.Wait(ctx, "before-entries")
		buffered := bufio.NewWriterSize(out, 64<<10)
		for i := 0; i < len(req.Shards) && err == nil; i++ {
			err = s.withLineup(ctx, req.Lineup, req.Shards[i], func(rows *linedUp) error {
				return rows.writeEntries(ctx, req.JoinRowsRequest, buffered)
			})
		}
		return struct{}{}, cmp.Or(err, buffered.Flush())
	})(ctx, req)
	return err
}

func (l *linedUp) writeEntries(ctx context.Context, req JoinRowsRequest, out *bufio.Writer) (err error) {
	for i := 0; i < len(bothSides) && err == nil; i++ {
		var failure error
		encode := req.Join.Encoder(bothSides[i], req.Part, req.Parts, func(entry []byte) {
			_, failure = out.Write(append(binary.AppendUvarint(out.AvailableBuffer(), uint64(len(entry))), entry...))
		})
		err = l.each(ctx, bothSides[i], lineup.Union(req.Join.Relations, bothSides[i]), func(row lineup.Row) error {
			encode(row)
			return failure
		})
	}
	return err
}

func (s *session) joinRows(ctx context.Context, req JoinRowsRequest) (_ *lineup.Pair, err error) {
	budget := min(s.sortMemory(), s.Memory/8) // the node's own scans need the rest
	release, err := s.reserve(ctx, budget)
	if err != nil {
		return nil, err
	}
	defer release()
	matcher := lineup.NewMatcher(sorting.Config{Dir: s.dir, Memory: func() int64 { return budget }, MaxOpen: s.maxOpenRuns})
	defer func() { err = errors.Join(err, matcher.Close()) }()
	var adding sync.Mutex
	err = txn.NewClient(s.Catalog, s.Client).OnShards(ctx, s.recipe.Table.ShardIDs(), func(ctx context.Context, addr string, shards []int) error {
		return s.pullEntries(ctx, addr, entriesRequest{req, shards}, func(entry []byte) error {
			adding.Lock()
			defer adding.Unlock()
			return matcher.Add(entry)
		})
	})
	if err != nil {
		return nil, err
	}
	return matcher.Pair(ctx)
}

func (s *session) pullEntries(ctx context.Context, addr string, req entriesRequest, visit func(entry []byte) error) error {
	stream, err := pullEntries.Open(ctx, s.Client, addr, req)
	if err != nil {
		return err
	}
	defer stream.Close()
	var entry []byte
	for in := bufio.NewReader(stream); ; {
		size, err := binary.ReadUvarint(in)
		if err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
			return nil
		} else if err != nil {
			return err
		}
		entry = append(entry[:0], make([]byte, size)...)
		if _, err := io.ReadFull(in, entry); err != nil {
			return err
		} else if err := visit(entry); err != nil {
			return err
		}
	}
}
