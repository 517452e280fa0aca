package parquet

import (
	"encoding/binary"
	"fmt"

	library "github.com/parquet-go/parquet-go"
	meta "github.com/parquet-go/parquet-go/format"
)

// checkDeltas looks at the sizes that a delta decoder would allocate on trust.
func (c *column) checkDeltas(encoding meta.Encoding, data []byte, count int) error {
	if encoding != meta.DeltaBinaryPacked && encoding != meta.DeltaLengthByteArray && encoding != meta.DeltaByteArray {
		return nil
	}
	rest, err := skipDeltas(data, count)
	if err != nil || encoding != meta.DeltaByteArray {
		return err
	}
	// Those were the lengths of the prefixes, and the suffixes' follow.
	if _, err := skipDeltas(rest, count); err != nil {
		return err
	}
	return c.checkPrefixes(data)
}

// skipDeltas returns what follows a DELTA_BINARY_PACKED sequence, which must say that it has count values.
func skipDeltas(data []byte, count int) ([]byte, error) {
	var header [4]uint64 // the last is the first value
	for i := range header {
		var n int
		if header[i], n = binary.Uvarint(data); n <= 0 {
			return nil, errShortPage
		}
		data = data[n:]
	}
	blockValues, miniblocks, stated := header[0], header[1], header[2]
	if stated != uint64(count) {
		return nil, fmt.Errorf("a page of %d values says that it has %d", count, stated)
	}
	for done := uint64(1); done < stated; {
		_, n := binary.Uvarint(data) // the block's least delta
		if n <= 0 || miniblocks == 0 || miniblocks > uint64(len(data)-n) {
			return nil, errShortPage
		}
		widths := data[n:][:miniblocks]
		data = data[n+len(widths):]
		for i, each := 0, blockValues/miniblocks; i < len(widths) && done < stated; i, done = i+1, done+each {
			data = data[min(each*uint64(widths[i])/8, uint64(len(data))):]
		}
	}
	return data, nil
}

// checkPrefixes bounds what values that each repeat the start of the one before add up to.
func (c *column) checkPrefixes(data []byte) (err error) {
	s := c.scratch
	if s.int64s, err = library.DeltaBinaryPacked.DecodeInt64(s.int64s[:0], data); err != nil {
		return err
	}
	total := int64(0)
	for _, length := range s.int64s {
		total += int64(uint32(length))
	}
	return c.checkPageMemory(total)
}
