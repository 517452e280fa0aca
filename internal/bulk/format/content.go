package format

import (
	"context"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/columns"
)

// Contents describes each of the pieces that the last Read has finished.
func (r *Reader) Contents() content.Files { return slices.Clone(r.contents) }

// addStored sums the piece as it was cut. It fetches what the reading has left out, such as a row that began in its neighbour.
func (r *Reader) addStored(ctx context.Context, piece Piece) error {
	passed, summed := source.Span{Start: piece.End, End: piece.End}, content.Sum{}
	if r.tap != nil {
		passed, summed = r.tap.Passed()
		r.content.Head = r.tap.Head(piece.Object.Size)
	}
	pause := func(int) error { return yield.Pause(ctx) }
	stored, err := r.opener.Sum(ctx, piece.Object, source.Span{Start: piece.Start - piece.Moved, End: passed.Start}, pause)
	if err != nil {
		return err
	}
	rest, err := r.opener.Sum(ctx, piece.Object, source.Span{Start: passed.End, End: piece.End}, pause)
	stored.Append(summed)
	stored.Append(rest)
	r.content.Stored = stored
	return err
}

// addHead is for a local file that is not read in order. Having no ETag, it matches an earlier release's records only by its head.
func (r *Reader) addHead(ctx context.Context, piece Piece) (err error) {
	if r.tap == nil && piece.Start == 0 && !piece.Object.Remote() {
		r.content.Head, err = r.opener.Hash(ctx, source.Block{Object: piece.Object, IsHead: true}, func(int) error { return yield.Pause(ctx) })
	}
	return err
}

// expanded sums a compressed file's text as it is read.
func (r *Reader) expanded(text io.Reader) io.Reader { return io.TeeReader(text, &r.content.Expanded) }

// sample takes the rows of the batch. Only the batch's own end can tell whether it is the file's.
func (r *Reader) sample() {
	rows := len(r.batch.Lines)
	head := min(int(max(content.EndRows-r.content.Rows, 0)), rows)
	if r.columns.SamplesAllRows {
		head = rows
	} else if len(r.columns.KeyFields) > 0 {
		r.pickRows(rows)
	}
	r.sampleRows(0, head)
	r.sampleRows(max(head, rows-content.EndRows), rows)
	r.content.Rows += int64(rows)
	for slot := range r.factors {
		if same := r.batch.Columns[slot].Same; same != nil && !same.Absent {
			r.columns.fromFolders |= content.FolderBit(slot)
		}
	}
	r.content.FromFolders = r.columns.fromFolders
}

// sampleRows hashes some rows of the batch. It leaves out the columns' places and those without a value, so that adding
// a column to the table changes nothing. It also leaves out what folders give.
func (r *Reader) sampleRows(first, end int) {
	if first == end {
		return
	}
	var hashes [BatchLen]uint32
	var hasher cellHasher
	for slot := range r.factors {
		r.hashCells(&hasher, hashes[:end-first], slot, first)
	}
	if r.content.AddRows(hashes[:end-first]); r.columns.Sampled != nil {
		r.columns.Sampled(slices.Clone(hashes[:end-first])) // which keeps them on the stack otherwise
	}
}

// pickRows hashes the key of each row of the batch, and the rest of the few that this may pick.
func (r *Reader) pickRows(rows int) {
	var keys [BatchLen]uint32
	var hasher cellHasher
	for _, slot := range r.columns.KeyFields {
		column := &r.batch.Columns[slot]
		if column.Numbers == nil {
			r.hashCells(&hasher, keys[:rows], slot, 0)
			continue
		}
		for i, value := range column.Numbers.Values[:rows] { // to spell each would take several times as long
			high, low := bits.Mul64(uint64(value), r.factors[slot])
			keys[i] += uint32((high ^ low) * r.factors[slot] >> 32)
		}
	}
	below := r.content.PickBelow()
	for i, key := range keys[:rows] {
		if uint64(key) >= below {
			continue
		}
		var row [1]uint32
		for slot := range r.factors {
			r.hashCells(&hasher, row[:], slot, i)
		}
		r.content.Pick(key, row[0])
		below = r.content.PickBelow()
	}
}

// hashCells adds a column's term to the hashes of some rows of the batch.
func (r *Reader) hashCells(hasher *cellHasher, hashes []uint32, slot, first int) {
	column, factor := &r.batch.Columns[slot], r.factors[slot]
	if column.Same != nil {
		return
	}
	cells := column.Cells[first:][:len(hashes)]
	if column.Numbers == nil {
		hasher.add(hashes, column.Text, cells, factor)
		return
	}
	for i, cell := range cells {
		if HasText(cell) {
			hashes[i] += uint32(xxh3.Hash(column.Numbers.Spell(first+i)) * factor >> 32)
		}
	}
}

// noteFields takes the names of all a file's fields, in any order.
func (r *Reader) noteFields(names []string) {
	if !r.columns.SamplesAllRows {
		return
	}
	var sum uint64
	for _, name := range names {
		sum += factorOf(name)
	}
	r.content.Fields = uint32(sum>>32) | 1
}

// sampleTops takes a piece's first batch, and its columns in the order of the file.
func (r *Reader) sampleTops(slots []int, rows int) {
	if r.content.Rows > 0 || rows < content.EndRows || !r.columns.SamplesAllRows {
		return
	}
	var hasher cellHasher
	for _, slot := range slots {
		if slot < 0 || slot >= len(r.factors) {
			continue
		}
		var hashes [content.EndRows]uint32
		r.hashCells(&hasher, hashes[:], slot, 0)
		digest, differ := content.Sample{First: hashes[:]}.Beginning()
		r.content.Tops = append(r.content.Tops, content.Top{Name: uint32(r.factors[slot] >> 32), Values: binary.BigEndian.Uint32(digest[:]), Differ: differ})
	}
}

// sampleOwnEnds is sample for the grid's rows as the file has them, whichever of their fields the table takes.
func (r *Reader) sampleOwnEnds(text []byte, rows int) {
	isJSON := r.texts.objects[0] != nil
	if !isJSON && len(r.grid.factors) == 0 {
		return
	}
	head := min(int(max(content.EndRows-r.content.Rows, 0)), rows)
	for _, end := range [][2]int{{0, head}, {max(head, rows-content.EndRows), rows}} {
		var hashes [content.EndRows]uint32
		for row := end[0]; row < end[1]; row++ {
			if isJSON {
				hashes[row-end[0]] = uint32(xxh3.Hash(r.texts.objects[row]))
				continue
			}
			for i, factor := range r.grid.factors {
				if cell := r.grid.cells[i][row]; HasText(cell) {
					hashes[row-end[0]] += uint32(xxh3.Hash(cell.In(text)) * factor >> 32)
				}
			}
		}
		r.content.AddOwnRows(hashes[:end[1]-end[0]])
	}
}

// ownFactors tells a delimited file's fields apart by its header, as factorsOf would, or else by their places.
// It returns none if the table takes them all by those names.
func (r *Reader) ownFactors(l *layout) (factors []uint64) {
	if !r.dialect.NoHeader && !slices.Contains(l.slots, dropped) {
		return nil
	}
	for i, slot := range l.slots {
		switch {
		case slot == unnamed:
			factors = append(factors, 0)
		case r.dialect.NoHeader:
			factors = append(factors, factorOf(strconv.Itoa(i)))
		default:
			factors = append(factors, factorOf(l.name(i)))
		}
	}
	return factors
}

// cellHasher is the memory in which a column's cells are hashed many at a time.
type cellHasher struct {
	filled [BatchLen + 1]columns.Cell
	places [BatchLen + 1]uint16
	hashes [BatchLen]uint64
}

// add adds a term to the hash of each row whose cell has text.
func (h *cellHasher) add(rows []uint32, text []byte, cells []columns.Cell, factor uint64) {
	n := 0
	for i, cell := range cells { // with no branch, since NULLs come at random
		h.filled[n], h.places[n] = cell, uint16(i)
		n += int(uint64(absentAt-int64(cell.At)) >> 63)
	}
	for i, hash := range columns.AppendHashes(h.hashes[:0], text, h.filled[:n]) {
		rows[h.places[i]] += uint32(hash * factor >> 32)
	}
}

// factorsOf tells a target's columns apart by their names.
func factorsOf(target Target) []uint64 {
	factors := make([]uint64, len(target.Columns))
	for slot, column := range target.Columns {
		factors[slot] = factorOf(column.Name)
	}
	return factors
}

func factorOf(name string) uint64 { return xxh3.HashString(foldName(name)) | 1 }
