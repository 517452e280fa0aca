package parquet

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	meta "github.com/parquet-go/parquet-go/format"
)

const (
	// maxPageMemory bounds one page once decoded, and keeps offsets within 32 bits.
	maxPageMemory = 1 << 30
	// A page header is short, unless it holds statistics of long values.
	usualHeaderSize, maxHeaderSize = 1 << 10, 16 << 20
)

// column is a cursor over the values of one leaf column in one row group.
type column struct {
	*node
	file     *File
	position int
	spelling spelling
	scratch  *scratch
	chunk    *chunkMetadata

	// pending has been fetched and not yet decoded, and in holds unread more bytes of the chunk.
	// Between pages, what is pending lies in readAhead.
	pending, readAhead []byte
	in                 io.ReadCloser
	unread             int64
	inScratch          bool
	// left counts the chunk's values, nulls included, that come after this page.
	left int64
	// memory is what the column's largest page has been granted.
	memory int64
	// held is what its decoded page and dictionary really take.
	held int64

	dictionary, values texts
	// indexes, if used, point into the dictionary and stand in for values.
	indexes                  []int32
	useIndexes               bool
	definitions, repetitions []int32
	// at counts up to count over the page's levels, and next over its values.
	at, count, next int
}

// more reports whether the column has another value, and loads its page if need be.
func (c *column) more(ctx context.Context) (bool, error) {
	for c.at == c.count {
		if c.left <= 0 {
			return false, nil
		}
		if err := c.readPage(ctx); err != nil {
			return false, err
		}
	}
	return true, nil
}

// need is more, for a value that must be there.
func (c *column) need(ctx context.Context) error {
	more, err := c.more(ctx)
	if err == nil && !more {
		err = damaged("the column has fewer values than its row group has rows")
	}
	return err
}

// level is the definition level of the next value.
func (c *column) level() int32 {
	if c.definition == 0 {
		return 0
	}
	return c.definitions[c.at]
}

// take returns the next value, which is valid until more is called.
func (c *column) take() (text []byte, null bool) {
	null = c.level() != c.definition
	if c.at++; null {
		return nil, true
	}
	if c.next++; c.useIndexes {
		return c.dictionary.cell(int(c.indexes[c.next-1])).In(c.dictionary.data), false
	}
	return c.values.cell(c.next - 1).In(c.values.data), false
}

// fetch makes pending hold n bytes, or the rest of the chunk.
func (c *column) fetch(n int) error {
	have := len(c.pending)
	more := int(min(int64(n-have), c.unread))
	if more <= 0 {
		return nil
	}
	s := c.scratch
	s.packed = slices.Grow(append(s.packed[:0], c.pending...), more)[:have+more]
	c.pending, c.inScratch = s.packed, true
	_, err := io.ReadFull(c.in, s.packed[have:])
	if c.unread -= int64(more); c.unread == 0 {
		c.closeInput()
	}
	return err
}

func (c *column) closeInput() {
	if c.in != nil {
		_ = c.in.Close() // every byte that was used has been checked
		c.in = nil
	}
}

func (c *column) readHeader() (*meta.PageHeader, error) {
	for size := usualHeaderSize; ; size *= 4 {
		if err := c.fetch(size); err != nil {
			return nil, err
		}
		var header meta.PageHeader
		length, err := decodeThrift(c.pending, &header, nil)
		if err == nil {
			c.pending = c.pending[length:]
			return &header, nil
		} else if c.unread == 0 || size >= maxHeaderSize {
			return nil, damaged("a page header can't be decoded: %v", err)
		}
	}
}

func (c *column) readPage(ctx context.Context) error {
	header, err := c.readHeader()
	if err != nil {
		return err
	}
	size := int(header.CompressedPageSize)
	count := int64(max(header.DataPageHeader.V.NumValues, header.DataPageHeaderV2.V.NumValues, header.DictionaryPageHeader.V.NumValues))
	if size < 0 || header.UncompressedPageSize < 0 || int64(size) > int64(len(c.pending))+c.unread {
		return damaged("a page runs past the end of its column")
	}
	if err := c.grant(ctx, pageMemory(int64(size), int64(header.UncompressedPageSize), count)); err != nil {
		return err
	}
	if err := c.fetch(size + usualHeaderSize); err != nil {
		return err
	}
	page := c.pending[:size:size]
	if c.pending = c.pending[size:]; c.inScratch {
		c.readAhead = append(c.readAhead[:0], c.pending...)
		c.pending, c.inScratch = c.readAhead, false
	}
	if header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(page) {
		return damaged("a page fails its checksum")
	}
	if err = c.decodePage(header, page); err != nil && !errors.As(err, new(*Error)) {
		return damaged("%v", err)
	} else if err != nil {
		return err
	}
	return c.checkHeld()
}

// checkHeld bounds all columns' pages together, since a row needs a page of each.
// A reader whose pages outgrow the lease holds all of it, so it is the only such reader.
func (c *column) checkHeld() error {
	levels := cap(c.indexes) + cap(c.definitions) + cap(c.repetitions)
	held := int64(cap(c.readAhead) + c.dictionary.memory() + c.values.memory() + 4*levels)
	c.file.held, c.held = c.file.held+held-c.held, held
	if most := c.file.Lease.Ceiling(); c.file.held > most {
		return refuse("a page of each column takes more than the %s of memory that this node allows: write the file with smaller pages or row groups", bytesText(most))
	}
	return nil
}

// pageMemory estimates what a page takes: packed, unpacked, and spelt out with its levels.
func pageMemory(packed, plain, values int64) int64 { return packed + 2*plain + 24*values }

func (c *column) checkPageMemory(memory int64) error {
	if most := min(maxPageMemory, c.file.Lease.Limit()); memory > most {
		return refuse("a page needs %s of memory, and this node allows %s: write the file with smaller pages or row groups", bytesText(memory), bytesText(most))
	}
	return nil
}

func (c *column) grant(ctx context.Context, memory int64) error {
	if memory <= c.memory {
		return nil
	}
	if err := c.checkPageMemory(memory); err != nil {
		return err
	}
	more := memory - c.memory
	c.memory = memory
	return c.file.reserve(ctx, c.file.leased+more)
}

func (c *column) decodePage(header *meta.PageHeader, page []byte) (err error) {
	defer catch(&err)
	codec, size := c.chunk.Codec, int(header.UncompressedPageSize)
	switch header.Type {
	case meta.DictionaryPage:
		if page, err = c.scratch.decompress(codec, page, size); err != nil {
			return err
		}
		return c.decodeValues(&c.dictionary, meta.Plain, page, int(header.DictionaryPageHeader.V.NumValues))
	case meta.DataPage:
		h := header.DataPageHeader.V
		if c.repetition > 0 && h.RepetitionLevelEncoding != meta.RLE || c.definition > 0 && h.DefinitionLevelEncoding != meta.RLE {
			return refuse("its levels have the obsolete BIT_PACKED encoding, which can't be read")
		}
		if page, err = c.scratch.decompress(codec, page, size); err != nil {
			return err
		}
		repetitions, page := cutLevels(page, c.repetition)
		definitions, page := cutLevels(page, c.definition)
		return c.decodeData(int(h.NumValues), h.Encoding, [3][]byte{repetitions, definitions, page})
	case meta.DataPageV2:
		h := header.DataPageHeaderV2.V
		middle, end := int(h.RepetitionLevelsByteLength), int(h.RepetitionLevelsByteLength)+int(h.DefinitionLevelsByteLength)
		if h.IsCompressed.Valid && !h.IsCompressed.V {
			codec = meta.Uncompressed
		}
		values, err := c.scratch.decompress(codec, page[end:], size-end)
		if err != nil {
			return err
		}
		return c.decodeData(int(h.NumValues), h.Encoding, [3][]byte{page[:middle], page[middle:end], values})
	default:
		return nil // readers skip the page types that they don't know
	}
}

// cutLevels takes from a version 1 page its levels, which a column has only if they can be above 0.
func cutLevels(page []byte, highest int32) (levels, rest []byte) {
	if highest == 0 {
		return nil, page
	}
	end := 4 + int(binary.LittleEndian.Uint32(page))
	return page[4:end:len(page)], page[end:]
}

// decodeData takes a page's repetition levels, definition levels and values.
func (c *column) decodeData(count int, encoding meta.Encoding, parts [3][]byte) (err error) {
	if count < 0 || int64(count) > c.left {
		return errors.New("a page has more values than its column")
	}
	present := count
	if c.repetition > 0 {
		if c.repetitions, err = decodeRuns(c.repetitions, parts[0], bits.Len32(uint32(c.repetition)), count); err != nil {
			return err
		}
	}
	if c.definition > 0 {
		if c.definitions, err = decodeRuns(c.definitions, parts[1], bits.Len32(uint32(c.definition)), count); err != nil {
			return err
		}
		for _, level := range c.definitions {
			if level > c.definition {
				return errors.New("a definition level is out of range")
			} else if level < c.definition {
				present--
			}
		}
	}
	if c.useIndexes = present > 0 && (encoding == meta.RLEDictionary || encoding == meta.PlainDictionary); c.useIndexes { //nolint:staticcheck // old files use it
		c.indexes, err = decodeRuns(c.indexes, parts[2][1:], int(parts[2][0]), present)
		if err == nil && (slices.Min(c.indexes) < 0 || int(slices.Max(c.indexes)) >= c.dictionary.len()) {
			err = errors.New("a value is not in its dictionary")
		}
	} else {
		err = c.decodeValues(&c.values, encoding, parts[2], present)
	}
	if err == nil {
		c.at, c.count, c.next, c.left = 0, count, 0, c.left-int64(count)
	}
	return err
}
