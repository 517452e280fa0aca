package build

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// Unordered says that the rows of a draft's first tasks may not be in the order in which they were written.
type Unordered struct {
	Tasks int
	// Refusal is the error if the choice lies between two of them that differ.
	Refusal error
	// Partial rows end with their piece and line, which do not count as a difference.
	Partial bool
}

func (u Unordered) has(rank int64) bool { return max(rank, -rank) < int64(u.Tasks) }

// ranking takes the sorted rows of a draft, and keeps the first of each primary key.
type ranking struct {
	rows, one columns.Batch
	joiner    columns.Joiner
	last      []byte
	others    []int
	hasher    verify.Hasher
	dropped   verify.Digest
	// tasks has the first rank field of the rows. Kept digests the row that has the last key, if isOpen: it is of Unordered's tasks.
	tasks  []int64
	kept   verify.Digest
	isOpen bool
}

func (r *ranking) withoutRank(ranked *columns.Batch) *columns.Batch {
	rows := &r.rows
	rows.Len, rows.Keys = ranked.Len, ranked.Keys-encode.RankFields
	rows.Columns = append(append(rows.Columns[:0], ranked.Columns[:rows.Keys]...), ranked.Payload()...)
	r.tasks = ranked.Columns[rows.Keys].Numbers
	return rows
}

// checkOldKeys refuses rows that could be taken for others with a different key.
func checkOldKeys(table *codec.Table, prefix []byte, rows *columns.Batch) error {
	if !table.HasOldKey() {
		return nil
	}
	var key, payload []byte
	for i := range rows.Len {
		key = columns.AppendEntry(append(key[:0], prefix...), rows.Key(), i)
		payload = columns.AppendEntry(payload[:0], rows.Payload(), i)
		if err := table.CheckOldKey(key, payload); err != nil {
			return err
		}
	}
	return nil
}

// first removes all rows but the first of each key.
func (r *ranking) first(table *codec.Table, rows *columns.Batch, unordered Unordered) (*columns.Batch, error) {
	keys, last := r.joiner.Join(nil, rows.Key(), nil, rows.Len), r.last
	r.others = r.others[:0]
	for i, cell := range keys.Cells {
		if key := cell.In(keys.Text); !bytes.Equal(key, last) {
			if last, r.isOpen = key, unordered.Tasks > 0 && unordered.has(r.tasks[i]); r.isOpen {
				r.kept = r.digestValues(table, rows, i, unordered)
			}
			continue
		}
		if r.isOpen && unordered.has(r.tasks[i]) && r.digestValues(table, rows, i, unordered) != r.kept {
			return nil, unordered.Refusal
		}
		r.dropped.Merge(r.digest(rows, i))
		r.others = append(r.others, i)
	}
	r.last = slices.Clone(last)
	rows.Remove(r.others)
	return rows, nil
}

func (r *ranking) digest(rows *columns.Batch, i int) verify.Digest {
	rows.Slice(&r.one, i, i+1)
	return r.hasher.Rows(&r.one)
}

// digestValues leaves out the row's provenance, in which equal rows of two files differ.
func (r *ranking) digestValues(table *codec.Table, rows *columns.Batch, i int, unordered Unordered) verify.Digest {
	if rows.Slice(&r.one, i, i+1); unordered.Partial {
		r.one.Columns = r.one.Columns[:len(r.one.Columns)-plan.PartialColumns+plan.PieceColumn]
	}
	if _, ok := table.Schema.Provenance(); ok {
		p := table.ProvenanceOf(&r.one)
		*p.Origins, *p.Tickets, *p.FirstKeys = columns.Column{}, columns.Column{}, columns.Column{}
	}
	return r.hasher.Rows(&r.one)
}

// Dropped digests the rows that a draft has left out, after Build.
func (s *Shard) Dropped() verify.Digest { return s.ranking.dropped }

// aside takes some of a draft's rows into files of their own, with no entry in any index. Its methods do nothing if it is nil.
type aside struct {
	pick func(rows *columns.Batch) ([]int, error)
	// edit, if set, has the rows stay in the draft too, and may then change them.
	edit         func(rows *columns.Batch, picked []int) error
	files        *files
	cutter       columns.Cutter
	key, payload []byte
}

// SetAside must come before Build. Pick returns ascending positions.
func (s *Shard) SetAside(pick func(rows *columns.Batch) ([]int, error)) {
	config := s.config
	config.Create = func(schema.IndexID) (io.WriteCloser, error) { return config.CreateAside() }
	s.aside = &aside{pick: pick, files: newFiles(&config, 0)}
}

// CopyAside is SetAside for copies. Edit gets each batch of which some rows were picked, after they have been copied.
func (s *Shard) CopyAside(pick func(rows *columns.Batch) ([]int, error), edit func(rows *columns.Batch, picked []int) error) {
	s.SetAside(pick)
	s.aside.edit = edit
}

func (a *aside) take(rows *columns.Batch) error {
	if a == nil || rows.Len == 0 {
		return nil
	}
	picked, err := a.pick(rows)
	if err != nil || len(picked) == 0 {
		return err
	} else if err := a.copy(rows, picked); err != nil {
		return err
	}
	switch {
	case a.edit != nil:
		return a.edit(rows, picked)
	case len(picked) == rows.Len:
		rows.Len = 0
	default:
		rows.Remove(picked)
	}
	return nil
}

func (a *aside) copy(rows *columns.Batch, picked []int) (err error) {
	const cutBytes = 128 << 10
	if len(picked) == rows.Len {
		if err := a.flush(); err != nil {
			return err
		}
		return a.files.add(rows)
	}
	for i := 0; i < len(picked) && err == nil; i++ {
		a.key, a.payload = columns.AppendEntry(a.key[:0], rows.Key(), picked[i]), columns.AppendEntry(a.payload[:0], rows.Payload(), picked[i])
		if a.cutter.Add(a.key, a.payload); a.cutter.Len() == columns.BatchLen || a.cutter.Size() >= cutBytes {
			err = a.flush()
		}
	}
	return err
}

func (a *aside) flush() error {
	if a.cutter.Len() == 0 {
		return nil
	}
	return a.files.add(a.cutter.Cut(a.files.target.Layout))
}

func (a *aside) finish() error {
	if a == nil {
		return nil
	}
	return errors.Join(a.flush(), a.files.finish())
}
