package parallel

import (
	"encoding/binary"
	"math/bits"

	"bulkhead/internal/data/columns"
)

// Between stages a row is its values one after another. Each begins with a tag. Up to 8, that is how many bytes of
// a zigzag integer follow. From tagShort on, it is that much more than the length of a text.
const (
	tagNull = 9 + iota
	// tagLong has an integer of 8 bytes, a length of 4, and as many bytes.
	tagLong
	tagShort

	longestShort = 0xFF - tagShort
)

// longestRow bounds a row between stages. Only the gateway counts its memory finely enough for longer ones.
const longestRow = 1 << 20

// rowLayout is the slots that rows have, in order.
type rowLayout struct {
	slots []int
	text  []bool
}

func (w *worker) layout(slots []int) rowLayout {
	l := rowLayout{slots, make([]bool, len(slots))}
	for i, slot := range slots {
		l.text[i] = isText(w.typeOf(slot))
	}
	return l
}

// append encodes a row of the frame. A row of no slots is a NULL, so that it can be counted.
func (l *rowLayout) append(dst []byte, frame []*vector, row int) []byte {
	if len(l.slots) == 0 {
		return append(dst, tagNull)
	}
	for i, slot := range l.slots {
		v := frame[slot]
		if v.IsNull(row) {
			dst = append(dst, tagNull)
			continue
		}
		switch bytes := v.Bytes(row); {
		case l.text[i] && len(bytes) <= longestShort:
			dst = append(append(dst, tagShort+byte(len(bytes))), bytes...)
		case len(bytes) == 0:
			zigzag := uint64(v.Ints[row]<<1 ^ v.Ints[row]>>63)
			size := (bits.Len64(zigzag) + 7) / 8
			dst = binary.LittleEndian.AppendUint64(append(dst, byte(size)), zigzag)
			dst = dst[:len(dst)-8+size]
		default:
			number := uint64(v.Ints[row])
			if l.text[i] {
				number = 0
			}
			dst = binary.LittleEndian.AppendUint64(append(dst, tagLong), number)
			dst = append(binary.LittleEndian.AppendUint32(dst, uint32(len(bytes))), bytes...)
		}
	}
	return dst
}

// rowReader decodes rows into a frame. Their text stays in the block that they came in.
type rowReader struct {
	rowLayout
	frame   []*vector
	vectors []vector
}

func (w *worker) newRowReader(slots []int) *rowReader {
	return &rowReader{w.layout(slots), w.frame, make([]vector, len(slots))}
}

// read gives all the rows of a block to next.
func (r *rowReader) read(block []byte, next consumer) error {
	for at := 0; at < len(block); {
		var n int
		n, at = r.decode(block, at)
		if err := next(n); err != nil {
			return err
		}
	}
	return nil
}

// readAll is read for a relation's blocks. It returns how many rows they had.
func (r *rowReader) readAll(input blocks, next consumer) (rows int64, err error) {
	err = input(func(block []byte) error {
		return r.read(block, func(n int) error {
			rows += int64(n)
			return next(n)
		})
	})
	return rows, err
}

func (r *rowReader) decode(block []byte, at int) (n, end int) {
	most := min(batchLen, len(block)-at)
	if len(r.slots) == 0 {
		return most, at + most
	}
	for i := range r.vectors {
		v := &r.vectors[i]
		columns.Resize(&v.Ints, most)
		v.Nulls, v.Cells, v.Text = v.Nulls[:0], v.Cells[:0], block
		if r.text[i] {
			v.Cells = padded(v.Cells, most)
		}
	}
	for ; n < most && at < len(block); n++ {
		for i := range r.vectors {
			v, tag := &r.vectors[i], int(block[at])
			at++
			switch {
			case tag < tagNull:
				zigzag := wordAt(block, at) & (1<<(8*tag) - 1)
				v.Ints[n] = int64(zigzag>>1) ^ -int64(zigzag&1)
				at += tag
			case tag >= tagShort:
				v.Cells[n] = columns.Cell{At: uint32(at), Len: uint32(tag - tagShort)}
				at += tag - tagShort
			case tag == tagNull:
				v.MakeNulls()[n] = true
			default:
				v.Ints[n], v.Cells = int64(wordAt(block, at)), padded(v.Cells, most)
				v.Cells[n] = columns.Cell{At: uint32(at + 12), Len: binary.LittleEndian.Uint32(block[at+8:])}
				at = int(v.Cells[n].End())
			}
		}
	}
	for i, slot := range r.slots {
		v := &r.vectors[i]
		v.Ints, v.Nulls, v.Cells = v.Ints[:n], v.Nulls[:min(n, len(v.Nulls))], v.Cells[:min(n, len(v.Cells))]
		r.frame[slot] = v
	}
	return n, at
}

// wordAt reads 8 bytes, with zeros for those past the end.
func wordAt(block []byte, at int) uint64 {
	if at+8 <= len(block) {
		return binary.LittleEndian.Uint64(block[at:])
	}
	var word [8]byte
	copy(word[:], block[at:])
	return binary.LittleEndian.Uint64(word[:])
}
