package format

import (
	"bytes"
	"context"
	"errors"
	"io"

	"bulkhead/internal/bulk/format/avro"
	"bulkhead/internal/bulk/format/weight"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/columns"
)

// avroRows gathers the records of Avro files into batches.
type avroRows struct {
	header  avro.Header
	records avro.Records
	// slots has where each reading of a field goes.
	slots []int
	// Nearly all blocks expand within small, which needs no lease.
	small, large avro.Codecs
	isLeased     bool
	// room is the bytes, and the rows, that the piece may still expand to.
	room int64

	text   []byte
	cells  []cellColumn
	traits [][BatchLen]Traits
	lines  []int64
}

// readAvro reads the blocks that begin in a piece. A later piece finds its first by the marker that ends the one before.
func (r *Reader) readAvro(ctx context.Context, piece Piece) error {
	a, w, o := &r.avro, &r.window, piece.Object
	a.small.Limit, a.large.Limit, a.isLeased = unleasedSize, MaxRecordSize, false
	a.room = freeExpansion + maxExpansion*o.Size
	defer func() {
		if a.large.Close(); cap(a.text) > unleasedSize {
			a.text = nil
		}
		a.header, a.records = avro.Header{}, avro.Records{} // the lease that pays for the schema ends
	}()
	if r.share = nil; piece.Start > 0 {
		top, err := r.opener.Open(ctx, o, source.Span{End: readPast})
		if err != nil {
			return err
		}
		err = r.readAvroHeader(ctx, r.borrow(top, piece, 0, 0))
		if closeInput(top); err != nil {
			return err
		}
		if piece.Start <= int64(a.header.Size) {
			piece.Start, piece.Exact = int64(a.header.Size), true
		}
		if r.extent.Start, r.extent.End = piece.Start, piece.Start; piece.Start >= piece.End {
			return nil
		}
	}
	file, err := r.openText(ctx, piece)
	if err != nil {
		return err
	}
	defer closeInput(file)
	if piece.Start == 0 {
		err = r.readAvroHeader(ctx, file)
		_, _ = r.content.Expanded.Write([]byte(a.header.Metadata["avro.schema"]))
	} else if w.reset(file, r.firstSpan(piece).Start, piece.End); !piece.Exact {
		err = r.skipToBlock(ctx)
		r.extent.Start = w.offset
	}
	for w.wanted = piece.End; err == nil && w.offset < piece.End; {
		err = r.readAvroBlock(ctx)
	}
	r.extent.End = w.offset
	return err
}

// takeAvro fills the window until read finds all that it needs there.
func takeAvro[T any](ctx context.Context, w *window, read func([]byte) (T, error)) (T, error) {
	for {
		found, err := read(w.data)
		if err == nil {
			return found, nil
		} else if !errors.Is(err, avro.ErrShort) || w.final {
			return found, unreadableAvro(0, "", err)
		} else if err := w.fill(ctx); errors.Is(err, errRecordTooLong) {
			return found, unreadableAvro(0, "", errors.New("a block is damaged, or longer than a row may be"))
		} else if err != nil {
			return found, err
		}
	}
}

func unreadableAvro(row int64, column string, cause error) *Error {
	return &Error{Line: row, Column: column, Cause: "the Avro file can't be read: " + cause.Error()}
}

func (r *Reader) readAvroHeader(ctx context.Context, file io.Reader) (err error) {
	a := &r.avro
	r.window.reset(file, 0, 0)
	if a.header, err = takeAvro(ctx, &r.window, avro.ReadHeader); err != nil {
		return err
	}
	r.window.consume(a.header.Size)
	a.records.MaxNesting, a.records.MaxSize = MaxNesting, MaxRecordSize
	schema, err := a.header.Schema(weight.NewMeter(ctx, r.lease, "its schema"))
	if ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return unreadableAvro(0, "", err)
	}
	names, err := a.records.Open(&a.header, schema)
	if err != nil {
		return unreadableAvro(0, "", err)
	}
	mapping, refusal := r.columns.match(names)
	if refusal != nil {
		return refusal
	}
	r.noteFields(names)
	var readings []avro.Selected
	a.slots = a.slots[:0]
	for field, own := range mapping.slots {
		for _, slot := range append(r.columns.viewsOf(own), own) {
			reading := avro.Selected{Field: field}
			if slot >= 0 {
				reading.To = new(r.columns.column(slot).spelling())
			}
			readings, a.slots = append(readings, reading), append(a.slots, slot)
		}
	}
	a.records.Select(readings)
	columns.Resize(&a.cells, len(a.slots))
	columns.Resize(&a.traits, len(a.slots))
	return nil
}

func (r *Reader) skipToBlock(ctx context.Context) error {
	for w := &r.window; ; {
		if at := bytes.Index(w.data, r.avro.header.Sync[:]); at >= 0 {
			w.consume(at + avro.SyncLen)
			return nil
		} else if w.final {
			w.consume(len(w.data))
			return nil
		}
		w.consume(max(len(w.data)-avro.SyncLen, 0))
		if err := w.fill(ctx); err != nil {
			return err
		}
	}
}

func (r *Reader) readAvroBlock(ctx context.Context) error {
	a := &r.avro
	block, err := takeAvro(ctx, &r.window, a.header.ReadBlock)
	if err != nil {
		return err
	}
	data, err := a.small.Expand(&a.header, block)
	if err != nil {
		if !a.isLeased {
			if err := r.lease.Grow(ctx, 2*MaxRecordSize); err != nil {
				return err
			}
		}
		a.isLeased = true
		if data, err = a.large.Expand(&a.header, block); err != nil {
			return unreadableAvro(r.extent.Lines+1, "", err)
		}
	}
	_, _ = r.content.Expanded.Write(data)
	a.records.Start(data)
	a.room -= int64(len(data))
	for left := block.Records; left > 0; left -= int64(len(a.lines)) {
		if err := r.sendAvroBatch(ctx, int(min(left, int64(r.batchLen)))); err != nil {
			return err
		}
	}
	if err := a.records.Finish(); err != nil {
		return unreadableAvro(r.extent.Lines, "", err)
	}
	r.window.consume(block.Size)
	return nil
}

var avroTraits = [...]Traits{avro.Bytes: Unchecked, avro.Typed: Typed | Unchecked, avro.Bare: Typed | Unchecked}

// sendAvroBatch sends at least one row, and at most so many.
func (r *Reader) sendAvroBatch(ctx context.Context, most int) error {
	a := &r.avro
	clear(columns.Resize(&a.text, columns.Slack))
	for a.lines = a.lines[:0]; len(a.lines) < most && len(a.text) < batchBytes; {
		r.extent.Lines++
		for i, slot := range a.slots {
			text, class, err := a.records.Field(a.text, i)
			if err != nil {
				return unreadableAvro(r.extent.Lines, r.avroColumn(slot), err)
			}
			cell := columns.Cell{At: nullAt}
			if err := r.spendOnAvro(ctx, len(text)-len(a.text)); err != nil {
				return err
			} else if slot >= 0 && class != avro.Null {
				cell, a.text = columns.Cell{At: uint32(len(a.text)), Len: uint32(len(text) - len(a.text))}, text
			}
			a.cells[i][len(a.lines)], a.traits[i][len(a.lines)] = cell, avroTraits[class]
		}
		a.room--
		a.lines = append(a.lines, r.extent.Lines)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	columns.Extend(&a.text, columns.Slack)
	r.startBatch()
	for i, slot := range a.slots {
		if slot >= 0 {
			r.batch.Columns[slot] = Column{Cells: a.cells[i][:len(a.lines)], Text: a.text, Traits: a.traits[i][:len(a.lines)]}
		}
	}
	r.sampleTops(a.slots, len(a.lines))
	return r.send(a.lines)
}

// spendOnAvro counts a value's text, kept or not. A few bytes can stand for any number of NULLs, with no read to notice a cancel.
func (r *Reader) spendOnAvro(ctx context.Context, length int) error {
	const short = 64
	if r.avro.room -= int64(length); r.avro.room < 0 {
		return unreadableAvro(r.extent.Lines, "", errors.New("it expands too far: if that is real data, write it with no codec"))
	} else if length > short {
		return ctx.Err()
	}
	return nil
}

func (r *Reader) avroColumn(slot int) string {
	if slot < 0 {
		return ""
	}
	return r.columns.column(slot).Name
}
