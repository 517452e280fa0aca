package netchange

import (
	"context"
	"errors"

	"bulkhead/internal/bulk/export"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/framing"
	"bulkhead/internal/data/schema"
)

// ErrFull is how a Buffer refuses more.
var ErrFull = errors.New("the changes do not fit in their buffer")

// Buffer is a Sink in memory, which can be sent to another node.
type Buffer struct {
	// Limit is in bytes.
	Limit int `cbor:"-"`
	// These are as framing.Append writes them.
	Upserts, Deletions []byte `cbor:",omitempty"`
}

// Size is in bytes.
func (b *Buffer) Size() int { return len(b.Upserts) + len(b.Deletions) }

func (b *Buffer) add(to *[]byte, key, payload []byte) error {
	if b.Size()+len(key)+len(payload) > b.Limit {
		return ErrFull
	}
	*to = framing.Append(*to, key, payload)
	return nil
}

// Upsert is as in Sink.
func (b *Buffer) Upsert(key, payload []byte) error { return b.add(&b.Upserts, key, payload) }

// Delete is as in Sink.
func (b *Buffer) Delete(key, payload []byte) error { return b.add(&b.Deletions, key, payload) }

// UpsertAll takes all of the rows or none.
func (b *Buffer) UpsertAll(rows *columns.Batch) error {
	var key, payload []byte
	before := len(b.Upserts)
	for i := range rows.Len {
		key, payload = columns.AppendEntry(key[:0], rows.Key(), i), columns.AppendEntry(payload[:0], rows.Payload(), i)
		if err := b.Upsert(key, payload); err != nil {
			b.Upserts = b.Upserts[:before]
			return err
		}
	}
	return nil
}

// PassTo gives its changes to another sink.
func (b *Buffer) PassTo(sink Sink) error {
	if err := eachFramed(b.Upserts, sink.Upsert); err != nil {
		return err
	}
	return eachFramed(b.Deletions, sink.Delete)
}

func eachFramed(entries []byte, visit func(key, payload []byte) error) (err error) {
	for len(entries) > 0 && err == nil {
		var key, payload []byte
		key, payload, entries = framing.Next(entries)
		err = visit(key, payload)
	}
	return err
}

// Overflow is a Sink that fills a Buffer and, once that is full, moves all changes on to another.
type Overflow struct {
	Few     *Buffer
	Many    Sink
	spilled bool
}

func (o *Overflow) add(to func(Sink) error) error {
	if !o.spilled {
		if err := to(o.Few); !errors.Is(err, ErrFull) {
			return err
		} else if err := o.Few.PassTo(o.Many); err != nil {
			return err
		}
		*o.Few, o.spilled = Buffer{}, true
	}
	return to(o.Many)
}

// Upsert is as in Sink.
func (o *Overflow) Upsert(key, payload []byte) error {
	return o.add(func(s Sink) error { return s.Upsert(key, payload) })
}

// Delete is as in Sink.
func (o *Overflow) Delete(key, payload []byte) error {
	return o.add(func(s Sink) error { return s.Delete(key, payload) })
}

// UpsertAll is as in Sink.
func (o *Overflow) UpsertAll(rows *columns.Batch) error {
	return o.add(func(s Sink) error { return s.UpsertAll(rows) })
}

// Files is a Sink that writes a part of a step.
type Files struct {
	ctx                context.Context
	writer             *export.StepWriter
	upserts, deletions *codec.Batcher
}

// NewFiles returns one that gathers each file in the spool, and stores it until ctx ends.
func NewFiles(ctx context.Context, spec export.Spec, t *schema.Table, try export.Try, place source.Place, spool *source.Spool) *Files {
	rows, keys := codec.New(t), Keys(t)
	f := &Files{ctx: ctx, writer: export.NewStepWriter(spec, rows, keys, try, place, spool)}
	f.upserts = rows.NewBatcher(f.UpsertAll)
	f.deletions = keys.NewBatcher(func(keys *columns.Batch) error { return f.writer.Delete(ctx, keys) })
	return f
}

// Upsert is as in Sink.
func (f *Files) Upsert(key, payload []byte) error { return f.upserts.Add(key, payload) }

// Delete is as in Sink.
func (f *Files) Delete(key, payload []byte) error { return f.deletions.Add(key, payload) }

// UpsertAll is as in Sink.
func (f *Files) UpsertAll(rows *columns.Batch) error { return f.writer.Upsert(f.ctx, rows) }

// Finish is as in export.Writer.
func (f *Files) Finish(evenEmpty bool) (none export.Part, _ error) {
	if err := f.upserts.Flush(); err != nil {
		return none, err
	}
	if err := f.deletions.Flush(); err != nil {
		return none, err
	}
	return f.writer.Finish(f.ctx, evenEmpty)
}
