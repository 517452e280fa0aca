package source_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source"
)

func TestThePartSizeIsGuessedFromTheETag(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ size, part, want int64 }{
		{100 * mib, 8 * mib, 8 * mib}, {31 * mib, 5 * mib, 5 * mib}, {80 * mib, 8 * mib, 8 * mib}, {700 * mib, 128 * mib, 128 * mib},
		{950 * mib, 100 * mib, 100 * mib}, {90_000 * mib, 13 * mib, 13 * mib},
		{9 * mib, 5 * mib, 0},      // or 8
		{9 * mib, mib, 0},          // S3 has none so small
		{9 * mib, 10 * mib, 0},     // one part
		{9000 * mib, 8_000_000, 0}, // no whole mebibytes
	} {
		o := source.Object{URL: "s3://bucket/a", Size: c.size, Version: fmt.Sprintf(`"%s-%d"`, strings.Repeat("1f", 16), (c.size+c.part-1)/c.part)}
		require.Equal(t, c.want, o.PartSize(), c)
		o.Checksum = "CRC32"
		require.Zero(t, o.PartSize())
	}
}
