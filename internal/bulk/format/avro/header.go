// Package avro spells the records of Avro container files as text.
//
// Schemas and codecs are the library's. Blocks and values are walked here, because a file is read
// in pieces, and because the library would make Go values that are only to be spelt again.
package avro

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/klauspost/compress/flate"
	"github.com/twmb/avro/ocf"

	"bulkhead/internal/bulk/format/weight"
)

const (
	magic = "Obj\x01"
	// SyncLen is the length of the marker that ends the header and each block.
	SyncLen = 16
)

// ErrShort means that the bytes end inside what was to be read.
var ErrShort = errors.New("it is cut short")

// Header is what comes before a file's first block.
type Header struct {
	Size int
	Sync [SyncLen]byte
	// Metadata has its schema and its codec, and whatever its writer added.
	Metadata map[string]string

	// isJulian is set if its writer counts old dates in the Julian calendar.
	isJulian bool
}

// ReadHeader takes the start of a file.
func ReadHeader(data []byte) (h Header, _ error) {
	rest, ok := bytes.CutPrefix(data, []byte(magic))
	if bytes.HasPrefix(data, []byte("ORC")) {
		return h, errors.New("it is ORC, which cannot be read: export Parquet instead")
	} else if !ok && !strings.HasPrefix(magic, string(data)) {
		return h, errors.New("it doesn't begin as an Avro container file does")
	}
	in, metadata := input{data: rest}, map[string]string{}
	in.items(func() {
		key, value := in.bytes(), in.bytes()
		if len(data)-len(in.data) > longestHeader && in.err == nil || len(metadata) == mostKeys {
			in.fail(errLongHeader)
			return
		}
		metadata[string(key)] = string(value)
	})
	if errors.Is(in.err, ErrShort) && len(data) >= longestHeader {
		return h, errLongHeader
	}
	copy(h.Sync[:], in.take(SyncLen))
	h.Size, h.Metadata = len(data)-len(in.data), metadata
	spark, _, _ := strings.Cut(metadata["org.apache.spark.version"], ".")
	major, err := strconv.Atoi(spark)
	_, isLegacy := metadata["org.apache.spark.legacyDateTime"]
	h.isJulian = isLegacy || err == nil && major < 3 || metadata["writer.proleptic"] == "false"
	return h, in.err
}

// HeaderSpan is where most headers end. LongestHeader has room for the widest table's schema, with a comment on each column.
const HeaderSpan, longestHeader, mostKeys = 16 << 10, 4 << 20, 1000

var errLongHeader = fmt.Errorf("its header is longer than %d MiB, or has over %d keys", longestHeader>>20, mostKeys)

// HeaderOf reads little more of a file than its header. It reports false if there is no sound one.
func HeaderOf(file io.Reader, meter *weight.Meter) (_ Header, isSound bool, _ error) {
	for data := new(bytes.Buffer); ; {
		const copies = 4 // in the buffer as it grows, and in the header
		more := int64(max(HeaderSpan, data.Len()))
		if err := meter.Add(copies * more); err != nil {
			return Header{}, false, err
		}
		n, err := data.ReadFrom(io.LimitReader(file, more))
		if err != nil {
			return Header{}, false, err
		} else if h, err := ReadHeader(data.Bytes()); !errors.Is(err, ErrShort) || n == 0 {
			return h, err == nil, nil
		}
	}
}

// Block is some records, as they are stored.
type Block struct {
	Records int64
	Data    []byte
	// Size includes its counts and its marker.
	Size int
}

// ReadBlock takes the bytes from a block's start.
func (h *Header) ReadBlock(data []byte) (Block, error) {
	in := input{data: data}
	block := Block{Records: in.long(), Data: in.bytes()}
	if sync := in.take(SyncLen); in.err == nil && (!bytes.Equal(sync, h.Sync[:]) || block.Records < 0) {
		return block, errors.New("a block doesn't end in the file's marker")
	}
	block.Size = len(data) - len(in.data)
	return block, in.err
}

// Codecs expands blocks up to a limit. It serves one goroutine.
type Codecs struct {
	Limit int64
	zstd  ocf.Codec
}

// Expand returns the records of a block.
func (c *Codecs) Expand(h *Header, block Block) ([]byte, error) {
	var codec ocf.Codec
	switch name := h.Metadata["avro.codec"]; name {
	case "", "null":
		return block.Data, nil
	case "deflate":
		codec = ocf.DeflateCodec(flate.DefaultCompression)
	case "snappy":
		codec = ocf.SnappyCodec()
	case "zstandard":
		if c.zstd == nil {
			c.zstd = ocf.MustZstdCodec(nil, nil)
		}
		codec = c.zstd
	default:
		return nil, fmt.Errorf("its codec is %q, and only deflate, snappy and zstandard can be read", name)
	}
	return codec.(ocf.BoundedDecompressor).DecompressBounded(block.Data, c.Limit)
}

// Close frees what the codecs hold. Expand may follow.
func (c *Codecs) Close() {
	if c.zstd != nil {
		_ = c.zstd.Close() // it has only read
	}
	c.zstd = nil
}

// input reads Avro's binary encoding. After the first error it gives only zeros.
type input struct {
	data []byte
	err  error
}

func (in *input) fail(err error) {
	if in.data = nil; in.err == nil {
		in.err = err
	}
}

func (in *input) long() int64 {
	v, n := binary.Varint(in.data)
	if n > 0 {
		in.data = in.data[n:]
	} else if n == 0 {
		in.fail(ErrShort)
	} else {
		in.fail(errors.New("a number is too long"))
	}
	return v
}

func (in *input) take(n int64) (taken []byte) {
	if n < 0 {
		in.fail(errors.New("a length is negative"))
	} else if n > int64(len(in.data)) {
		in.fail(ErrShort)
	} else {
		taken, in.data = in.data[:n], in.data[n:]
	}
	return taken
}

func (in *input) bytes() []byte { return in.take(in.long()) }

// items calls read for each of an array's or a map's.
func (in *input) items(read func()) {
	for count := in.long(); count != 0; count = in.long() {
		if count < 0 { // their size follows
			count = -count
			in.long()
		}
		for ; count > 0 && in.err == nil; count-- {
			read()
		}
	}
}
