package parquet

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	library "github.com/parquet-go/parquet-go"
	meta "github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
	simd "github.com/segmentio/asm/utf8"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/bulk/format/inflate"
	"bulkhead/internal/data/columns"
)

var errShortPage = errors.New("a page holds fewer values than its header says")

// texts holds a page's values, spelt out unless it has numbers.
type texts struct {
	// Once it is sealed, data has columns.Slack at both ends, which offsets don't count.
	data    []byte
	offsets []uint32
	numbers []int64
	longest int
	// valid says that each value is UTF-8.
	valid bool
}

func (t *texts) len() int         { return max(len(t.offsets)-1, len(t.numbers)) }
func (t *texts) memory() int      { return cap(t.data) + 4*cap(t.offsets) + 8*cap(t.numbers) }
func (t *texts) grow(data []byte) { t.data, t.offsets = data, append(t.offsets, uint32(len(data))) }

func (t *texts) reset() {
	*t = texts{data: t.data[:0], offsets: append(t.offsets[:0], 0), numbers: t.numbers[:0]}
}

func (t *texts) cell(i int) columns.Cell {
	return columns.Cell{At: columns.Slack + t.offsets[i], Len: t.offsets[i+1] - t.offsets[i]}
}

func (t *texts) seal(validate bool) {
	t.valid = validate && simd.Valid(t.data)
	t.data = slices.Insert(slices.Grow(t.data, 2*columns.Slack), 0, make([]byte, columns.Slack)...)
	clear(columns.Extend(&t.data, columns.Slack))
	for i := range len(t.offsets) - 1 {
		cell := t.cell(i)
		t.longest, t.valid = max(t.longest, int(cell.Len)), t.valid && utf8.RuneStart(t.data[cell.At])
	}
}

// scratch holds a page from its fetching to its spelling. A row group's columns share one.
type scratch struct {
	packed []byte
	plain  []byte
	int32s []int32
	int64s []int64
	bytes  texts
}

// decodeValues spells out count values.
func (c *column) decodeValues(out *texts, encoding meta.Encoding, data []byte, count int) (err error) {
	if out.reset(); count == 0 {
		out.seal(c.spelling.forText)
		return nil
	}
	if err := c.checkDeltas(encoding, data, count); err != nil {
		return err
	}
	s, decoder := c.scratch, library.LookupEncoding(encoding)
	switch c.Type.V {
	case meta.Boolean:
		s.int32s, err = decodeBooleans(s.int32s, encoding, data, count)
		spellIntegers(out, s.int32s, c.spelling)
	case meta.Int32:
		if encoding == meta.DeltaBinaryPacked {
			// DuckDB's deltas can be 33 bits wide, which the 32-bit decoder gets wrong with no error.
			s.int64s, err = decoder.DecodeInt64(s.int64s[:0], data)
			for i, v := range s.int64s {
				s.int64s[i] = int64(int32(v))
			}
			spellIntegers(out, s.int64s, c.spelling)
			break
		}
		s.int32s, err = decoder.DecodeInt32(s.int32s[:0], data)
		spellIntegers(out, s.int32s[:min(count, len(s.int32s))], c.spelling)
	case meta.Int64:
		s.int64s, err = decoder.DecodeInt64(s.int64s[:0], data)
		spellIntegers(out, s.int64s[:min(count, len(s.int64s))], c.spelling)
	case meta.ByteArray:
		if c.spelling.bytes == nil {
			out.data, out.offsets, err = decoder.DecodeByteArray(out.data, data, out.offsets[:0])
			break
		}
		s.bytes.data, s.bytes.offsets, err = decoder.DecodeByteArray(s.bytes.data[:0], data, s.bytes.offsets[:0])
		for i := 0; err == nil && i < min(count, s.bytes.len()); i++ {
			out.grow(c.spelling.bytes(out.data, s.bytes.data[s.bytes.offsets[i]:s.bytes.offsets[i+1]]))
		}
	default:
		// FLOAT, DOUBLE and INT96 are encoded as byte strings of their size are.
		size := int(map[meta.Type]int32{meta.Float: 4, meta.Double: 8, meta.Int96: 12, meta.FixedLenByteArray: c.TypeLength.V}[c.Type.V])
		if encoding == meta.Plain { // fastparquet pads its pages
			data = data[:min(len(data), count*size)]
		}
		s.bytes.data, err = decoder.DecodeFixedLenByteArray(s.bytes.data[:0], data, size)
		if c.spelling.keep && err == nil {
			out.numbers = appendFixed(out.numbers, c.Type.V, s.bytes.data, size)
		}
		for rest := s.bytes.data; err == nil && len(rest) >= size && out.len() < count && len(out.numbers) == 0; rest = rest[size:] {
			if c.spelling.bytes == nil {
				out.grow(append(out.data, rest[:size]...))
			} else {
				out.grow(c.spelling.bytes(out.data, rest[:size]))
			}
		}
	}
	if err == nil && out.len() < count {
		err = errShortPage
	}
	if err == nil {
		err = c.unspelt
	}
	if err == nil {
		out.seal(c.spelling.forText)
	}
	return err
}

func spellIntegers[T int32 | int64](out *texts, values []T, s spelling) {
	if s.keep {
		for i, numbers := 0, columns.Resize(&out.numbers, len(values)); i < len(values); i++ {
			numbers[i] = int64(values[i])
		}
		return
	}
	for _, v := range values {
		out.grow(s.integer(out.data, int64(v)))
	}
}

func decodeBooleans(dst []int32, encoding meta.Encoding, data []byte, count int) ([]int32, error) {
	switch {
	case encoding == meta.RLE && len(data) >= 4:
		return decodeRuns(dst, data[4:], 1, count)
	case encoding == meta.Plain && 8*len(data) >= count:
		return unpack(dst[:0], data, 1, count), nil
	}
	return dst[:0], errShortPage
}

// decodeRuns decodes exactly count values of Parquet's mix of repeated and bit-packed runs.
func decodeRuns(dst []int32, data []byte, width, count int) ([]int32, error) {
	dst = slices.Grow(dst[:0], count)
	for len(dst) < count {
		header, n := binary.Uvarint(data)
		if n <= 0 || width > 32 {
			return dst, errShortPage
		}
		data = data[n:]
		length := int(min(header>>1, uint64(count-len(dst))))
		size := (width + 7) / 8
		if header&1 == 1 {
			length = min(8*length, count-len(dst))
			size = (length*width + 7) / 8
		}
		if size > len(data) {
			return dst, errShortPage
		}
		if header&1 == 1 {
			dst = unpack(dst, data, width, length)
		} else {
			var value [4]byte
			copy(value[:], data[:size])
			run, repeated := dst[len(dst):len(dst)+length], int32(binary.LittleEndian.Uint32(value[:]))
			for i := range run {
				run[i] = repeated
			}
			dst = dst[:len(dst)+length]
		}
		data = data[size:]
	}
	return dst, nil
}

func unpack(dst []int32, data []byte, width, count int) []int32 {
	var word uint64
	for have := 0; count > 0; count-- {
		for ; have < width; have += 8 {
			word, data = word|uint64(data[0])<<have, data[1:]
		}
		dst = append(dst, int32(word&(1<<width-1)))
		word, have = word>>width, have-width
	}
	return dst
}

var zstdDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
})

// decompress gives exactly size bytes, and never allocates more.
func (s *scratch) decompress(codec meta.CompressionCodec, packed []byte, size int) ([]byte, error) {
	if codec == meta.Uncompressed || size == 0 {
		return packed[:min(size, len(packed))], nil
	}
	s.plain = slices.Grow(s.plain[:0], size)
	plain := s.plain[:size]
	n, err := decompressInto(plain, packed, codec)
	if err == nil && n != size {
		err = fmt.Errorf("a page expands to %d bytes, not the %d that its header says", n, size)
	}
	return plain, err
}

func decompressInto(plain, packed []byte, codec meta.CompressionCodec) (int, error) {
	switch codec {
	case meta.Snappy:
		if n, err := snappy.DecodedLen(packed); err != nil || n != len(plain) {
			return n, err
		}
		result, err := snappy.Decode(plain, packed)
		return len(result), err
	case meta.Zstd:
		decoder, err := zstdDecoder()
		if err != nil {
			return 0, err
		}
		result, err := decoder.DecodeAll(packed, plain[:0])
		return copy(plain, result), err
	case meta.Gzip:
		return gunzip(plain, packed)
	case meta.Brotli:
		return readExactly(plain, brotli.NewReader(bytes.NewReader(packed)))
	case meta.Lz4Raw:
		return lz4.UncompressBlock(packed, plain)
	case meta.Lz4:
		if uncompressHadoopLZ4(packed, plain) {
			return len(plain), nil
		}
		return lz4.UncompressBlock(packed, plain) // as early Arrow and fastparquet wrote it
	default:
		return 0, refuse("%v compression can't be read: use Snappy, Zstandard, gzip, Brotli or LZ4", codec)
	}
}

var spareMembers pool.Spares[inflate.Member]

// gunzip reads a page, which may have several members.
func gunzip(plain, packed []byte) (total int, err error) {
	member, in := spareMembers.Take(), bufio.NewReader(bytes.NewReader(packed))
	if member == nil {
		member = new(inflate.Member)
	}
	defer spareMembers.Put(member)
	for total <= len(plain) {
		if err := member.Reset(in); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return 0, err
		}
		// The copy is in place, unless the page is longer than it says.
		n, err := io.Copy(struct{ io.Writer }{bytes.NewBuffer(plain[total:total])}, io.LimitReader(member, int64(len(plain)-total+1)))
		if total += int(n); err != nil {
			return 0, err
		}
	}
	return total, nil
}

// uncompressHadoopLZ4 reports whether packed filled plain as Hadoop's blocks: each
// has its plain length, and then LZ4 blocks with their own lengths until that is reached.
func uncompressHadoopLZ4(packed, plain []byte) bool {
	cut := func() (length int) {
		if len(packed) < 4 {
			return 0
		}
		length, packed = int(binary.BigEndian.Uint32(packed)), packed[4:]
		return length
	}
	for left := 0; len(plain) > 0; {
		if left == 0 {
			left = cut()
		}
		size := cut()
		if left > len(plain) || size > len(packed) {
			return false
		}
		n, err := lz4.UncompressBlock(packed[:size], plain[:left:left])
		if err != nil || n == 0 {
			return false
		}
		packed, plain, left = packed[size:], plain[n:], left-n
	}
	return cut() == 0 && len(packed) == 0 // an empty block may follow
}

// readExactly reads on to the end of in, where its checksum is.
func readExactly(plain []byte, in io.Reader) (int, error) {
	n, err := io.ReadFull(in, plain)
	if err != nil {
		return n, err
	}
	extra, err := io.Copy(io.Discard, io.LimitReader(in, 1))
	return n + int(extra), err
}
