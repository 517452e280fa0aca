package parallel

import (
	"bytes"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/store"
)

// visitCopies counts a row as an expression decodes and converts it, and the next row's blocks.
const visitCopies = 6

// scanner reads shards into a worker's frame.
type scanner struct {
	*worker
	*Scan
	codec   *codec.Table
	want    []bool
	where   []columns.Constraint
	vectors []vector // by position
	rowKeys vector
	joiner  columns.Joiner
	next    consumer
}

func (w *worker) newScanner(scan *Scan, next consumer) (_ *scanner, err error) {
	s := &scanner{
		worker: w, Scan: scan, codec: codec.New(scan.Filter.Table), vectors: make([]vector, len(scan.Slots)), next: next,
	}
	for _, slot := range scan.Slots {
		s.want = append(s.want, slot >= 0)
	}
	if p, _ := s.codec.Schema.Provenance(); scan.Hiding.Line != 0 {
		s.want[p.Ticket], s.want[p.Origin] = true, s.want[p.Origin] || scan.Hiding.Fresh.OnlySome
	}
	s.where, err = scan.Filter.Constraints(w.ctx)
	return s, err
}

func (s *scanner) readShard(shard int) (err error) {
	testhook.Wait(s.ctx, "before-query-scan")
	index := s.Filter.Index
	local := store.LocalScan{Snapshot: s.Snapshot, Fields: s.codec.Fields(index, s.want), Where: s.where, Recurs: true}
	for i := 0; err == nil && i < len(s.Spans); i++ {
		local.Lo, local.Hi = table.Bounds(s.codec, shard, index, s.Spans[i])
		if bytes.Compare(local.Lo, local.Hi) >= 0 {
			continue
		} else if s.Hiding.Line != 0 {
			err = s.readEarlierRows(local)
		} else if index == 0 {
			err = s.readRows(local, s.unpack)
		} else {
			err = s.readEntries(local)
		}
	}
	return err
}

func (s *scanner) readRows(local store.LocalScan, visit func(*columns.Batch) error) error {
	backfiller := s.codec.NewBackfiller(s.want)
	return s.service.Store.ScanBatches(s.ctx, local, s.codec.Layout(0), func(rows *columns.Batch) error {
		text := 0
		for i := range rows.Columns {
			text += len(rows.Columns[i].Text)
		}
		defer memory.TakeTurn(visitCopies * text)()
		return backfiller.Each(s.ctx, rows, visit)
	})
}

func (s *scanner) unpack(rows *columns.Batch) error {
	for position, wanted := range s.want {
		if wanted {
			s.codec.ReadVector(&s.vectors[position], rows, position)
		}
	}
	if s.RowKey >= 0 {
		joined := s.joiner.Join(nil, rows.Key(), nil, rows.Len)
		s.rowKeys.Cells, s.rowKeys.Text = joined.Cells, joined.Text
		columns.Resize(&s.rowKeys.Ints, rows.Len)
	}
	return s.give(rows.Len)
}

func (s *scanner) give(n int) error {
	for position, slot := range s.Slots {
		if slot >= 0 {
			s.frame[slot] = &s.vectors[position]
		}
	}
	if s.RowKey >= 0 {
		s.frame[s.RowKey] = &s.rowKeys
	}
	s.read += int64(n)
	return s.next(n)
}

// readEntries is for a secondary index, whose entries are decoded one at a time.
func (s *scanner) readEntries(local store.LocalScan) error {
	row, n, index := make([]codec.Value, len(s.want)), 0, s.Filter.Index
	decodes := len(union(s.Slots)) > 0
	flush := func() error {
		err := s.give(n)
		for position := range s.vectors {
			truncate(&s.vectors[position])
		}
		truncate(&s.rowKeys)
		n = 0
		return err
	}
	var rowKey []byte
	err := s.service.Store.ScanLocal(s.ctx, local, func(key, value []byte) (err error) {
		if decodes {
			if err := s.codec.DecodeEntry(row, index, key, value, s.want); err != nil {
				return err
			}
			for position, wanted := range s.want {
				if wanted {
					pushValue(&s.vectors[position], row[position])
				}
			}
		}
		if s.RowKey >= 0 {
			if rowKey, err = s.codec.RowKeyOf(rowKey[:0], index, key, value); err != nil {
				return err
			}
			push(&s.rowKeys, false, 0, rowKey[codec.PrefixLen:])
		}
		if n++; n == columns.BatchLen {
			return flush()
		}
		return nil
	})
	if err != nil || n == 0 {
		return err
	}
	return flush()
}
