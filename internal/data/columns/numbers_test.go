package columns

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManyInstantsAtOnceEqualOneAtATime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		values, got := make([]int64, 1+random.IntN(40)), make([]int64, 40)
		down, up, signed := random.IntN(40), []int{0, 1, fractionBits}[random.IntN(3)], random.IntN(2) == 0
		for i := range values {
			values[i] = random.Int64() >> down >> up << up
			if signed && random.IntN(10) == 0 {
				values[i] = -values[i]
			}
		}
		got = got[:len(values)]

		whole, wantWhole := SplitInstants(got, values), true
		for i, number := range values {
			integer, fraction := SplitInstant(number)
			require.Equal(t, integer, got[i])
			wantWhole = wantWhole && fraction == 0
		}
		require.Equal(t, wantWhole, whole)

		joined, wantJoined := JoinWholeInstants(got, values), true
		for i, integer := range values {
			number, fits := JoinInstant(integer, 0)
			require.True(t, !joined || got[i] == number)
			wantJoined = wantJoined && fits
		}
		require.Equal(t, wantJoined, joined)
	}
}
