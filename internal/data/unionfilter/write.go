package unionfilter

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
)

// SegmentKeys is about how many a segment should have. Its blocks are then one long read.
const SegmentKeys = 1 << 19

// A file ends with a footer in CBOR, and a trailer: the footer's checksum and length.
const (
	format     = 2
	trailerLen = 16
)

type footer struct {
	Format   int       `cbor:"1,keyasint"`
	Label    []byte    `cbor:"2,keyasint"`
	Segments []segment `cbor:"3,keyasint"`
	// LastGroup is 0 in format 1, whose keys are all in one.
	LastGroup int `cbor:"4,keyasint,omitempty"`
}

// segment has the keys above the previous one's Last. Its Blocks begin at the file's First, and their twins follow them.
type segment struct {
	_             struct{} `cbor:",toarray"`
	Last          []byte
	First, Blocks int
}

func (f *footer) salt() uint64 { return xxh3.Hash(f.Label) }

// Writer makes a file, a segment at a time.
type Writer struct {
	to     io.Writer
	footer footer
	blocks int

	starts  []int
	grouped []uint64
	out     []byte
	opened  opened
}

// NewWriter takes a label that says what the filter covers.
func NewWriter(to io.Writer, label []byte, groups int) *Writer {
	return &Writer{to: to, footer: footer{Format: format, Label: label, LastGroup: groups - 1}}
}

// Add writes the hashes of all keys above the previous segment's, up to last. It asks the blocks for each before it writes them.
func (w *Writer) Add(last []byte, hashes []uint64) error {
	n := len(hashes)/usualFilled + 1
	for most := 2 * n; !w.group(hashes, n); n += n/128 + 1 {
		if n > most {
			return fault.New(fault.Internal, "too many keys up to %.64x share their hashes", last)
		}
	}
	out, salt := columns.Resize(&w.out, 2*n*blockSize), w.footer.salt()
	for i := range n {
		own, b, twin := w.grouped[w.starts[i]:w.starts[i+1]], (*block)(out[i*blockSize:]), (*block)(out[(n+i)*blockSize:])
		fill(b, twin, own)
		b.seal(salt, w.blocks+i)
		twin.seal(salt, w.blocks+n+i)
		if !hasAll(&w.opened, b, twin, own) {
			return fault.New(fault.Internal, "a new filter denies a key up to %.64x", last)
		}
	}
	w.footer.Segments = append(w.footer.Segments, segment{Last: bytes.Clone(last), First: w.blocks, Blocks: n})
	w.blocks += 2 * n
	_, err := w.to.Write(out)
	return err
}

// group puts the hashes in the order of n blocks, unless one would overflow.
func (w *Writer) group(hashes []uint64, n int) bool {
	starts := columns.Resize(&w.starts, n+1)
	clear(starts)
	for _, hash := range hashes {
		starts[blockOf(hash, n)]++
	}
	if slices.Max(starts) > capacity {
		return false
	}
	for i := range n {
		starts[i+1] += starts[i]
	}
	grouped := columns.Resize(&w.grouped, len(hashes))
	for _, hash := range hashes {
		at := &starts[blockOf(hash, n)]
		*at--
		grouped[*at] = hash
	}
	return true
}

// Finish writes the file's end.
func (w *Writer) Finish() error {
	end, err := cbor.Marshal(w.footer)
	if err == nil {
		_, err = w.to.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(end, xxh3.Hash(end)), uint64(len(end))))
	}
	return err
}
