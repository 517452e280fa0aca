package encode

import (
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/segments"
)

// RankFields follow the primary key of a draft's row on its way to the sort: its task, and its number in that.
// Of rows with one primary key, the one that counts has the lowest rank.
const RankFields = 2

// RankedLayout is that of a table's rows with their rank.
func RankedLayout(table *codec.Table) columns.Layout {
	layout := table.Layout(0)
	layout.Key = append(layout.Key, slices.Repeat([]columns.Field{columns.Number}, RankFields)...)
	return layout
}

// NewDraftPartitioner returns a Partitioner of ranked rows. Begin must come before each task.
func NewDraftPartitioner(table *codec.Table, lastCounts bool) *Partitioner {
	p := &Partitioner{streams: NewStreams(table, []int{0}), ranker: &ranker{step: 1}}
	if p.writers = append(p.writers, segments.NewWriter(RankedLayout(table), table.Schema.Shards)); lastCounts {
		p.ranker.step = -1
	}
	return p
}

// Begin tells it of the task whose rows come next. IDs must be in file order.
func (p *Partitioner) Begin(task int) {
	if p.ranker != nil {
		p.ranker.task, p.ranker.next = int64(task)*p.ranker.step, 0
	}
}

type ranker struct {
	step, task, next int64
	tasks, numbers   [columns.BatchLen]int64
	batch            columns.Batch
}

// ranked returns the rows as they are, if r is nil.
func (r *ranker) ranked(rows *columns.Batch) *columns.Batch {
	if r == nil {
		return rows
	}
	for i := range rows.Len {
		r.tasks[i], r.numbers[i] = r.task, r.next
		r.next += r.step
	}
	r.batch.Len, r.batch.Keys = rows.Len, rows.Keys+RankFields
	r.batch.Columns = append(append(r.batch.Columns[:0], rows.Key()...),
		columns.Column{Field: columns.Number, Numbers: r.tasks[:rows.Len]}, columns.Column{Field: columns.Number, Numbers: r.numbers[:rows.Len]})
	r.batch.Columns = append(r.batch.Columns, rows.Payload()...)
	return &r.batch
}
