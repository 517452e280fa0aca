package packed

import (
	"github.com/parquet-go/parquet-go/bloom"

	"bulkhead/internal/data/lanes"
)

// untilAnswerWide passes some of the hashes that untilAnswer would.
func untilAnswerWide(answer bool, filter []byte, hashes []uint64) int {
	if !lanes.HasAVX2 || len(filter) < bloom.BlockSize {
		return 0
	}
	return askBlocks(answer, filter, hashes, &bloomSalts)
}

// bloomSalts are those of Parquet's split-block filters.
var bloomSalts = [8]uint32{0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31}

//go:noescape
func askBlocks(answer bool, filter []byte, hashes []uint64, salts *[8]uint32) (passed int)
