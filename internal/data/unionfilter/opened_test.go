package unionfilter

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// probed asks as a Prober does.
func probed(b, twin *block, hash uint64) bool {
	from, to := b.ranks(bucketOf(hash))
	for from = b.match(hash, from, to); from < to; from = b.match(hash, from+1, to) {
		if twin.groupAt(hash, from) == 0 {
			return true
		}
	}
	return false
}

func TestAnOpenedBlockAnswersAsAProbedOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// Few bits make full buckets, and hashes that nearly match.
	for _, used := range []uint64{0xFFF_FFFF, 0xFFF_0101, 0xF00_0F0F, 0x000_FFFF} {
		for _, n := range []int{0, 1, 700, capacity} {
			hashes := make([]uint64, n)
			for i := range hashes {
				hashes[i] = random.Uint64() & used
			}
			var b, twin block
			var o opened
			fill(&b, &twin, hashes)
			require.True(t, hasAll(&o, &b, &twin, hashes))
			for range 5000 {
				hash := random.Uint64() & used
				require.Equal(t, probed(&b, &twin, hash), o.has(hash))
			}
			b[2]++ // the rank of the second group
			require.Equal(t, n == 0, hasAll(&o, &b, &twin, hashes))
		}
	}
}
