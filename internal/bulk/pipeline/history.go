package pipeline

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"reflect"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// A pipeline's history is an internal table of its database, with a key and a value. So it grows on the shards and not in
// the catalog, is backed up as rows are, and outlasts whatever happens to the table that the files go to.

// The kinds of key.
const (
	kindSummary = 's'
	kindFile    = 'f' // + a URL
	kindFailed  = 'x' // + a URL
	kindSlot    = 'w' // + a lane + a Place, or when it is due + a URL
	kindLoaded  = 'o' // + the Place of a load + a URL
	kindContent = 'c' // + that of a loaded file: its URL
	kindRun     = 'r' // + one of the Runs of a loaded file: an original
	kindClaims  = 'l' // + a content or run that no receipt has: its claims
	kindPlaces  = 'p' // + a hash of a pattern
)

// historyShards is few, since the owner scans them all for its next files.
const historyShards = 4

// Counts has the number of files in each state.
type Counts struct{ Loaded, Failed, Waiting int64 }

func (c *Counts) add(state State, n int64) {
	switch state {
	case Loaded:
		c.Loaded += n
	case Failed:
		c.Failed += n
	case Waiting:
		c.Waiting += n
	}
}

// summary is written by every change of a file, so no two overlap.
type summary struct {
	Counts
	// Owner names the one run that may write.
	Owner string
	// Retries counts the statements that have put files in a lane behind the owner's back.
	Retries int64
	// MendedFor is the time of the last loss after which the history was made whole, in Unix nanoseconds.
	MendedFor int64
	// Ordered is as in the owner.
	Ordered bool
	// Rounds counts those that have ended. RoundBegan is when the next got its first file, in Unix nanoseconds, or 0.
	Rounds, RoundBegan int64
	// Era rises whenever rows may be loaded whose tickets do not show the order of their files.
	Era int64
}

func historyKey(t tasks.Task) string { return t.Key(tasks.Kept + "history") }

// findHistory returns no name if the pipeline has never run.
func findHistory(tx *kv.Tx, t tasks.Task) order.Name {
	name := order.Name{Database: t.Database}
	tx.Get(historyKey(t), &name.Table)
	return name
}

// makeHistory creates the table, unless it is there.
func makeHistory(tx *kv.Tx, t tasks.Task, fresh string) (order.Name, error) {
	name := findHistory(tx, t)
	if name.Table != "" && tables.Exists(tx, name) {
		return name, nil
	}
	name.Table = schema.InternalName("pipeline " + fresh)
	tx.Put(historyKey(t), name.Table)
	table, err := tables.New(tx, &schema.Table{
		Database: name.Database, Name: name.Table, Visible: []int{0, 1}, NextIndexID: schema.PrimaryID + 1,
		Columns: []schema.Column{
			{Name: "name", Type: schema.Type{Kind: schema.Binary, Length: 8192}},
			{Name: "record", Type: schema.Type{Kind: schema.Binary, Large: true, Length: 1<<24 - 1}},
		},
		Indexes: []schema.Index{{ID: schema.PrimaryID, Name: "PRIMARY", Columns: []int{0}, Unique: true}},
	})
	if err != nil {
		return name, err
	}
	table.OldRows, table.Shards = 0, min(table.Shards, historyShards)
	if err = tables.TakeName(tx, table); err == nil {
		tables.Put(tx, table)
	}
	return name, err
}

// history is where one pipeline's files are kept.
type history struct {
	txns *txn.Client
	name order.Name
}

// sheet is a history as one transaction sees it.
type sheet struct {
	tx    *txn.Txn
	table *codec.Table
	summary
	// slotFor gives a file that begins to wait its Slot, unless order matters.
	slotFor func(File) []byte
}

// view runs use on the latest snapshot, once.
func (h history) view(ctx context.Context, use func(*sheet) error) error {
	tx, err := h.txns.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	table, err := tx.View().Find(h.name)
	if err != nil {
		return err
	}
	s := &sheet{tx: tx, table: codec.New(table)}
	stored, err := get[summary](ctx, s, [][]byte{{kindSummary}})
	if err != nil {
		return err
	}
	s.summary = stored[0]
	return use(s)
}

// update is view for a change, which must be safe to make twice. It tries again after a conflict, or if the outcome is unknown.
func (h history) update(ctx context.Context, change func(*sheet) error) error {
	return h.insist(ctx, func(s *sheet) error {
		before := s.summary
		if err := change(s); err != nil || s.summary == before && s.tx.Size() == 0 {
			return err
		}
		return s.commit(ctx)
	})
}

// insist is update for a change that commits itself.
func (h history) insist(ctx context.Context, change func(*sheet) error) error {
	mayPass := func(err error) bool {
		return errors.Is(err, txn.ErrUnknown) || fault.Is(err, fault.Conflict, fault.TooOld)
	}
	return wait.Backoff{First: 4 * time.Millisecond, Longest: 250 * time.Millisecond}.Retry(ctx, mayPass, func() error { return h.view(ctx, change) })
}

func (s *sheet) commit(ctx context.Context) error {
	if err := s.put([]byte{kindSummary}, s.summary); err != nil {
		return err
	}
	return s.tx.Commit(ctx)
}

func (s *sheet) key(name []byte) []byte {
	return s.table.AppendKey(nil, 0, []codec.Value{{Bytes: name}})
}

func (s *sheet) put(name []byte, record any) error {
	encoded, err := wire.Marshal(record)
	if err != nil {
		return err
	}
	row := make([]codec.Value, len(s.table.Schema.Columns))
	row[0].Bytes, row[1].Bytes = name, encoded
	s.table.Originate(row, s.tx.Origins().Insert(s.tx.ReadAt()))
	return s.tx.Put(s.table.AppendRow(nil, nil, row))
}

func (s *sheet) decode(key, value []byte, record any) (name []byte, _ error) {
	row := make([]codec.Value, len(s.table.Schema.Columns))
	if err := s.table.DecodeRow(row, key, value, nil); err != nil {
		return nil, err
	}
	return row[0].Bytes, wire.Unmarshal(row[1].Bytes, record)
}

// get gives the zero value for a name that has no record.
func get[T any](ctx context.Context, s *sheet, names [][]byte) ([]T, error) {
	keys := make([][]byte, len(names))
	for i, name := range names {
		keys[i] = s.key(name)
	}
	items, err := s.tx.BatchGet(ctx, keys)
	records := make([]T, len(keys))
	for i := 0; i < len(items) && err == nil; i++ {
		if items[i].Found {
			_, err = s.decode(keys[i], items[i].Value, &records[i])
		}
	}
	return records, err
}

// scan visits the records from one name up to another, until visit reports false.
func scan[T any](ctx context.Context, s *sheet, from, until []byte, visit func(name []byte, record T) bool) error {
	bound := func(name []byte) []byte { return s.table.AppendValues(nil, 0, []codec.Value{{Bytes: name}}) }
	entries := s.tx.Scan(txn.Range{Table: s.table.Schema.ID, Index: schema.PrimaryID, Spans: []txn.Span{{Lo: bound(from), Hi: bound(until)}}})
	for {
		key, value, err := entries.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var record T
		if name, err := s.decode(key, value, &record); err != nil || !visit(name, record) {
			return err
		}
	}
}

func named(kind byte, url string) []byte { return append([]byte{kind}, url...) }

func contentName(kind byte, content loaded.Digest) []byte { return append([]byte{kind}, content[:]...) }

// files has a File with no State for a URL that is new.
func (s *sheet) files(ctx context.Context, urls []string) ([]File, error) {
	names := make([][]byte, len(urls))
	for i, url := range urls {
		names[i] = named(kindFile, url)
	}
	files, err := get[File](ctx, s, names)
	for i := range files {
		files[i].Object.URL = urls[i]
	}
	return files, err
}

// edit changes the files at some different URLs, and keeps the counts, the lanes and the list of failures in step.
func (s *sheet) edit(ctx context.Context, urls []string, change func(i int, f *File)) error {
	files, err := s.files(ctx, urls)
	for i := 0; i < len(files) && err == nil; i++ {
		f := files[i]
		if change(i, &f); f.State == Waiting && f.Slot == nil {
			s.enqueue(&f)
		}
		if !reflect.DeepEqual(f, files[i]) {
			err = s.replace(files[i], f)
		}
	}
	return err
}

func (s *sheet) replace(before, after File) error {
	s.add(before.State, -1)
	s.add(after.State, 1)
	url := after.Object.URL
	if err := s.relist(before.listedAs(), after.listedAs(), after.SeenAt); err != nil {
		return err
	}
	if err := s.relist(before.loadedAs(), after.loadedAs(), after.Load.At); err != nil {
		return err
	}
	if content := after.Load.Known.Content; content != before.Load.Known.Content && content != (loaded.Digest{}) {
		if err := s.put(contentName(kindContent, content), url); err != nil {
			return err
		}
	}
	if load := after.Load; load.Known.Runs != before.Load.Known.Runs || load.Table != before.Load.Table {
		for _, run := range load.Known.Runs.Digests() {
			if err := s.put(contentName(kindRun, run), original{URL: url, Table: load.Table}); err != nil {
				return err
			}
		}
	}
	if after.Object.URL = ""; after.State == "" {
		return s.tx.Delete(s.key(named(kindFile, url)), nil)
	}
	return s.put(named(kindFile, url), after)
}

// relist takes nil for a file that is not in the list.
func (s *sheet) relist(old, fresh []byte, record int64) error {
	if bytes.Equal(old, fresh) {
		return nil
	} else if old != nil {
		if err := s.tx.Delete(s.key(old), nil); err != nil {
			return err
		}
	}
	if fresh == nil {
		return nil
	}
	return s.put(fresh, record)
}

// listedAs is the name by which a file that is not loaded can be found. Its record is the file's SeenAt.
func (f File) listedAs() []byte {
	if f.State == Failed {
		return named(kindFailed, f.Object.URL)
	} else if f.Slot == nil {
		return nil
	}
	return append(f.Slot[:len(f.Slot):len(f.Slot)], f.Object.URL...)
}

const slotLen = 2 + placeLen

// slot orders a lane's files by when they are due: in Unix nanoseconds, or in rounds if order matters.
func slot(in laneID, due int64) []byte {
	return Place{Round: due}.appendTo([]byte{kindSlot, byte(in)})
}

func dueOf(slot []byte) int64 { return int64(binary.BigEndian.Uint64(slot[2:])) }
