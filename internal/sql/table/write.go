package table

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/storage/txn"
)

// Duplicate says that a row cannot be written, because another has its value in a published unique index.
type Duplicate struct {
	Index int
	// Key is the one that is taken.
	Key []byte
	// Last is set if no other unique index is checked after this one.
	Last     bool
	Existing []codec.Value
	message  string
}

func (d *Duplicate) Error() string { return d.message }

// Writer changes rows for one statement, in all indexes, those still being built included.
// A row that it refuses leaves no trace.
//
// It finds the duplicates that its snapshot holds. Two transactions that both add a value
// write the same key, so one of them fails when it commits.
type Writer struct {
	Table
	// Divert, if set, gets the rows that each change removes and adds, in the transaction's place.
	// Whoever applies those changes must find the duplicates.
	Divert func(removed, added []Record) error
	// checkOrder lists the published unique indexes as MySQL checks them, those that allow NULL last.
	checkOrder []int
	// unfinished lists those that are being built. Their build may fail, so they decide nothing: a write that meets one must wait.
	unfinished []int
	// known holds keys of unique indexes that were read ahead, as the statement has since left them.
	known map[string]txn.Item
}

// NewWriter returns a writer of t.
func NewWriter(t Table) *Writer {
	w, s := &Writer{Table: t, known: map[string]txn.Item{}}, t.Codec.Schema
	for _, nullable := range []bool{false, true} {
		for i, index := range s.Indexes {
			switch {
			case !index.Unique || nullable != slices.ContainsFunc(index.Columns, func(position int) bool { return s.Columns[position].Nullable }):
			case index.WriteOnly:
				w.unfinished = append(w.unfinished, i)
			default:
				w.checkOrder = append(w.checkOrder, i)
			}
		}
	}
	return w
}

// Expect reads at once all that the insertion of these rows will have to check.
func (w *Writer) Expect(ctx context.Context, rows [][]codec.Value) error {
	clear(w.known)
	return w.ExpectToo(ctx, rows)
}

// ExpectToo is Expect, but keeps what was read ahead before.
func (w *Writer) ExpectToo(ctx context.Context, rows [][]codec.Value) error {
	if w.Divert != nil {
		return nil
	}
	var keys [][]byte
	for _, row := range rows {
		keys = w.AppendUniqueKeys(keys, row)
	}
	return w.learn(ctx, keys)
}

// AppendUniqueKeys appends those of a row's keys that another row could hold.
func (w *Writer) AppendUniqueKeys(keys [][]byte, row []codec.Value) [][]byte {
	for index, record := range w.records(row) {
		if w.exclusive(index, row) {
			keys = append(keys, record.Key)
		}
	}
	return keys
}

// ExpectKeys reads at once the rows that Current will be asked for.
func (w *Writer) ExpectKeys(ctx context.Context, keys [][]byte) error {
	clear(w.known)
	return w.learn(ctx, keys)
}

// Current returns the row that the transaction has under a key, or nil.
func (w *Writer) Current(ctx context.Context, key []byte) ([]codec.Value, error) {
	if err := w.learn(ctx, [][]byte{key}); err != nil || !w.known[string(key)].Found {
		return nil, err
	}
	row := make([]codec.Value, len(w.Codec.Schema.Columns))
	return row, w.Codec.DecodeRow(row, key, w.known[string(key)].Value, nil)
}

// Same reports whether two rows have the same bytes in every visible column.
func (w *Writer) Same(a, b []codec.Value) bool {
	return !slices.ContainsFunc(w.Codec.Schema.Visible, func(position int) bool {
		x, y := a[position], b[position]
		return x.Null != y.Null || !x.Null && (x.Int != y.Int || !bytes.Equal(x.Bytes, y.Bytes))
	})
}

// NotCurrent is the error for a change to a row that the transaction doesn't have.
func (w *Writer) NotCurrent() error {
	return fault.New(fault.Internal, "a write to table %s was refused: its old row is not the transaction's current one", w.Codec.Schema.Name)
}

// Change replaces the row before with the row after. It inserts if before is nil,
// and deletes if after is. The error for a value that is taken is a *Duplicate, or a conflict if only an unfinished index has it.
// It refuses a before that is not the current row, since it would remove the wrong entries.
// A row that replaces another is given that one's provenance.
func (w *Writer) Change(ctx context.Context, before, after []codec.Value) error {
	if before != nil && after != nil {
		w.Codec.Inherit(after, before)
	}
	if err := checkRemoval(w.Codec.Schema, before, after); err != nil {
		return err
	}
	old, fresh := w.records(before), w.records(after)
	if before != nil {
		if current, err := w.Current(ctx, old[0].Key); err != nil {
			return err
		} else if current == nil || !w.Same(current, before) {
			return w.NotCurrent()
		}
	}
	if fresh != nil {
		if err := checkUnproven(w.Codec.Schema, fresh[0]); err != nil {
			return w.refusedByUnfinished(ctx, err)
		}
	}
	for index, record := range fresh {
		if index > 0 && old != nil && bytes.Equal(old[index].Key, record.Key) {
			continue // 0.4's jobs stored some that are too long
		}
		err := cmp.Or(w.Codec.CheckSize(record.Key, record.Value), memory.CheckRow(ctx, len(record.Value)))
		if err != nil {
			return w.refusedBy(ctx, index, err)
		}
	}
	if w.Divert != nil {
		return w.Divert(old[:min(len(old), 1)], fresh[:min(len(fresh), 1)])
	}
	var claimed []int
	var keys [][]byte
	for _, index := range slices.Concat(w.checkOrder, w.unfinished) {
		if fresh != nil && w.exclusive(index, after) && (old == nil || !bytes.Equal(old[index].Key, fresh[index].Key)) {
			claimed, keys = append(claimed, index), append(keys, fresh[index].Key)
		}
	}
	if err := w.learn(ctx, keys); err != nil {
		return err
	}
	for i, index := range claimed {
		if item := w.known[string(keys[i])]; item.Found {
			return w.refusedBy(ctx, index, w.duplicate(ctx, index, Record{keys[i], item.Value}, after))
		}
	}

	for index := range w.Codec.Schema.Indexes {
		sameKey := old != nil && fresh != nil && bytes.Equal(old[index].Key, fresh[index].Key)
		if sameKey && index != 0 && bytes.Equal(old[index].Value, fresh[index].Value) && !w.Txn.Moving {
			continue
		}
		if old != nil && (index != 0 || !sameKey) {
			if err := w.delete(index, old[index]); err != nil {
				return w.refusedBy(ctx, index, err)
			}
		}
		if fresh != nil {
			if err := w.put(fresh[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// refusedBy returns the error for a change that an index refuses.
func (w *Writer) refusedBy(ctx context.Context, index int, refusal error) error {
	if w.Codec.Schema.Indexes[index].WriteOnly {
		return w.refusedByUnfinished(ctx, refusal)
	}
	return refusal
}

// refusedByUnfinished does not let what a failed migration has left decide a write.
func (w *Writer) refusedByUnfinished(ctx context.Context, refusal error) error {
	if t := w.Codec.Schema; w.Txn.DisplaceHeir(ctx, t.ID) {
		return fault.New(fault.Conflict, "table %s has given up an unfinished migration that stood in the way of this write", t.Name)
	}
	return refusal
}

// records returns a row's record in each index, or nil for a nil row.
func (w *Writer) records(row []codec.Value) []Record {
	if row == nil {
		return nil
	}
	records := make([]Record, len(w.Codec.Schema.Indexes))
	records[0].Key, records[0].Value = w.Codec.AppendRow(nil, nil, row)
	for index := 1; index < len(records); index++ {
		records[index].Key, records[index].Value = w.Codec.AppendEntry(nil, nil, index, row, records[0].Key)
	}
	return records
}

// exclusive reports whether another row could hold the key that row has in an index.
func (w *Writer) exclusive(index int, row []codec.Value) bool {
	s := w.Codec.Schema
	if _, generated := s.RowIDColumn(); index == 0 {
		return !generated
	}
	// A column that is still being added has its default, whatever row says.
	isNull := func(position int) bool {
		return row[position].Null && (s.Columns[position].Generated != nil || !s.Pending(position))
	}
	return s.Indexes[index].Unique && !slices.ContainsFunc(s.Indexes[index].Columns, isNull)
}

func (w *Writer) learn(ctx context.Context, keys [][]byte) error {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		_, known := w.known[string(key)]
		return known
	})
	if len(keys) == 0 {
		return nil
	} else if len(keys) == 1 {
		testhook.Wait(ctx, "before-read-of-one-key")
	}
	items, err := w.Txn.BatchGet(ctx, keys)
	for i, item := range items {
		w.known[string(keys[i])] = item
	}
	return err
}

func (w *Writer) put(record Record) error {
	if _, known := w.known[string(record.Key)]; known {
		w.known[string(record.Key)] = txn.Item{Value: record.Value, Found: true}
	}
	return w.Txn.Put(record.Key, record.Value)
}

func (w *Writer) delete(index int, record Record) error {
	if _, known := w.known[string(record.Key)]; known {
		w.known[string(record.Key)] = txn.Item{}
	}
	if index == 0 || !w.Codec.Schema.Indexes[index].Unique {
		return w.Txn.Delete(record.Key, nil)
	}
	// An index build has to know which row gave the value up.
	return w.Txn.Delete(record.Key, record.Value)
}

func (w *Writer) duplicate(ctx context.Context, index int, holder Record, row []codec.Value) error {
	s, key := w.Codec.Schema, holder.Key
	if s.Indexes[index].WriteOnly {
		return fault.New(fault.Conflict, "another row has the value '%.192s' in index %s, which is being built", w.Codec.DescribeRow(index, row), s.Indexes[index].Name)
	} else if index != 0 && w.Txn.Moving && w.overtaken(index, holder) {
		return fault.New(fault.Conflict, "another transaction wrote the same row first")
	} else if index != 0 {
		rows, err := w.rowsOf(ctx, index, []Record{holder}, nil)
		if err != nil {
			return err
		}
		holder = rows[0]
	}
	d := &Duplicate{Index: index, Key: key, Last: index == w.checkOrder[len(w.checkOrder)-1], Existing: make([]codec.Value, len(s.Columns))}
	d.message = fmt.Sprintf("Duplicate entry '%.192s' for key '%s.%s'", w.Codec.DescribeRow(index, row), s.Name, s.Indexes[index].Name)
	if err := w.Codec.DecodeRow(d.Existing, holder.Key, holder.Value, nil); err != nil {
		return err
	}
	for _, position := range s.Indexes[index].Columns {
		if err := codec.CheckOldMatch(s.Columns[position], d.Existing[position].Bytes, row[position].Bytes); err != nil {
			return err
		}
	}
	return d
}
