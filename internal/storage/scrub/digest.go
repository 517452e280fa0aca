package scrub

import (
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

// extent is some of a table's entries on one shard, as a snapshot sees them. Replicas store them
// differently, since each merges and compacts by itself, but they must all read the same.
type extent struct {
	Snapshot mvcc.Snapshot
	// Spans ascend, and each lies within an index.
	Spans []shard.Span
	// Layouts only make reading faster.
	Layouts map[schema.IndexID]columns.Layout
	// Ask, unless 0, needs one whole index. Common goes with askStored, and has the shapes of the runs that all have.
	Ask    question
	Common []uint64
}

// question is what is asked in place of a digest of the entries.
type question int

const (
	askShapes question = iota + 1
	// askStored is for a hash that can show that replicas agree, but never that they differ.
	askStored
)

// wholeShard is a shard's part of all the indexes that readers use.
func wholeShard(table *schema.Table, id int, at mvcc.Timestamp) extent {
	var indexes []schema.IndexID
	layouts, tableCodec := map[schema.IndexID]columns.Layout{}, codec.New(table)
	for position, index := range table.Indexes {
		if !index.WriteOnly {
			indexes, layouts[index.ID] = append(indexes, index.ID), tableCodec.Layout(position)
		}
	}
	slices.Sort(indexes)
	e := extent{Snapshot: table.Snapshot(at), Layouts: layouts}
	for _, index := range indexes {
		e.Spans = append(e.Spans, shard.IndexSpan(id, table.ID, index))
	}
	return e
}

func (e extent) shard() int { return codec.ShardOf(e.Spans[0].Lo) }

func (e extent) withoutSpans() extent { return extent{Snapshot: e.Snapshot, Layouts: e.Layouts} }

func (e extent) only(span int) extent {
	one := e.withoutSpans()
	one.Spans = e.Spans[span : span+1]
	return one
}

// split returns the parts below a key, and from it on.
func (e extent) split(key []byte) (below, rest extent) {
	below, rest = e.withoutSpans(), e.withoutSpans()
	for _, span := range e.Spans {
		switch {
		case slices.Compare(span.Hi, key) <= 0:
			below.Spans = append(below.Spans, span)
		case slices.Compare(span.Lo, key) >= 0:
			rest.Spans = append(rest.Spans, span)
		default:
			below.Spans = append(below.Spans, shard.Span{Lo: span.Lo, Hi: key})
			rest.Spans = append(rest.Spans, shard.Span{Lo: key, Hi: span.Hi})
		}
	}
	return below, rest
}

// digest sums up the keys and values of an extent.
type digest struct {
	Entries, Bytes int64
	Hash           uint64
	// Shapes is all that answers askShapes.
	Shapes *[]uint64
}

// digester joins each entry's key and value, so its digest does not depend on the layout.
type digester struct {
	digest
	joiner columns.Joiner
	hashes []uint64
}

func (d *digester) add(prefix []byte, entries *columns.Batch) {
	joined := d.joiner.Join(prefix, entries.Columns, nil, entries.Len)
	d.hashes = columns.AppendHashes(d.hashes[:0], joined.Text, joined.Cells)
	for _, hash := range d.hashes {
		d.Hash += hash
	}
	d.Entries, d.Bytes = d.Entries+int64(entries.Len), d.Bytes+int64(columns.LensOf(joined.Cells).Total)
}

const digestCall = wire.Method[digestRequest, digest]("scrub.digest")

type digestRequest struct {
	To     placement.NodeID
	Extent extent
	// Majority, if set, is what most replicas have answered. One that still reads something else quarantines itself.
	Majority *digest
}

func (s *Scrubber) answer(ctx context.Context, req digestRequest) (digest, error) {
	if req.To != s.Node {
		return digest{}, fault.New(fault.Unavailable, "this is node %d, not node %d", s.Node, req.To)
	}
	if req.Extent.Ask != 0 {
		return s.answerAsStored(ctx, req.Extent)
	}
	d, _, err := s.digest(ctx, req.Extent, 0)
	if err == nil && req.Majority != nil && d != *req.Majority {
		s.Store.Quarantine(req.Extent.shard())
	}
	return d, err
}

func (s *Scrubber) answerAsStored(ctx context.Context, e extent) (d digest, err error) {
	scan := store.LocalScan{Snapshot: e.Snapshot, Lo: e.Spans[0].Lo, Hi: e.Spans[0].Hi}
	if e.Ask == askShapes {
		shapes, err := s.Store.Shapes(ctx, scan)
		return digest{Shapes: &shapes}, err
	}
	d.Hash, err = s.Store.HashStored(s.Store.Gate().EnterJob(ctx), scan, e.Layouts[codec.IndexOf(scan.Lo)], e.Common)
	return d, err
}

// digest reads this node's replica. Unless limit is 0 it stops after that many bytes, and returns the next key.
func (s *Scrubber) digest(ctx context.Context, e extent, limit int64) (_ digest, next []byte, err error) {
	ctx = s.Store.Gate().Enter(ctx)
	var d digester
	for _, span := range e.Spans {
		scan, prefix := store.LocalScan{Snapshot: e.Snapshot, Lo: span.Lo, Hi: span.Hi}, span.Lo[:codec.PrefixLen]
		scan.Unordered = limit == 0
		layout := e.Layouts[codec.IndexOf(prefix)].WithRest()
		err := s.Store.ScanBatches(ctx, scan, layout, func(entries *columns.Batch) error {
			if limit > 0 && d.Bytes >= limit {
				next = columns.AppendEntry(slices.Clone(prefix), entries.Key(), 0)
				return errLimit
			}
			d.add(prefix, entries)
			return nil
		})
		if errors.Is(err, errLimit) {
			break
		} else if err != nil {
			return digest{}, nil, err
		}
	}
	return d.digest, next, nil
}

var errLimit = errors.New("the limit is reached")
