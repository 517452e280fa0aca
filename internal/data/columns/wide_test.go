package columns

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/lanes/lanestest"
)

// One cell at a time never takes the assembly.
func TestManyNumeralsAtOnceEqualOneAtATime(t *testing.T) {
	compareNumerals(t)
	lanestest.Without512(func() { compareNumerals(t) })
}

func compareNumerals(t *testing.T) {
	for seed := range uint64(4000) {
		r := rand.New(rand.NewPCG(seed, 0))
		a, n, back := &Alphabets[r.IntN(len(Alphabets))], 1+r.Uint32N(WordLen), r.Uint32N(12)
		stride, limit := n+back+Slack, int64(math.Pow(float64(a.radix), float64(n)))
		values := make([]int64, 1+r.IntN(40))
		for i := range values {
			values[i] = []int64{r.Int64N(limit), r.Int64N(limit), limit - 1, 0}[r.IntN(4)]
		}
		text := make([]byte, len(values)*int(stride)+2*Slack)
		singly := slices.Clone(text)
		a.Write(text[Slack:], stride, n, slices.Clone(values))
		cells, spoiled := make([]Cell, len(values)), make([]bool, len(values))
		for i, v := range values {
			cells[i] = Cell{Slack + uint32(i)*stride, n + back}
			a.Write(singly[cells[i].At:], stride, n, []int64{v})
		}
		require.Equal(t, singly, text)

		for i := range cells {
			if spoiled[i] = r.IntN(2) == 0; spoiled[i] && r.IntN(5) == 0 {
				cells[i].Len = r.Uint32N(n + back)
			} else if spoiled[i] {
				text[cells[i].At+r.Uint32N(n)] = byte(r.Uint32())
			}
		}
		got, marks := make([]int64, len(cells)), make([]int64, len(cells))
		a.Read(text, cells, back, n, got, marks)
		least, most, total := uint32(math.MaxUint32), uint32(0), 0
		for i, c := range cells {
			var value, mark [1]int64
			a.Read(text, cells[i:i+1], back, n, value[:], mark[:])
			require.Equal(t, mark[0], marks[i])
			require.True(t, mark[0] == 1 || got[i] == value[0])
			require.True(t, spoiled[i] || mark[0] == 0 && got[i] == values[i])
			least, most, total = min(least, c.Len), max(most, c.Len), total+int(c.Len)
		}
		require.Equal(t, Lens{least, most, total}, LensOf(cells))
	}
}

func TestTheIntervalOfManyTextsIsThatOfEach(t *testing.T) {
	for seed := range uint64(6000) { // the second half has no short text
		r := rand.New(rand.NewPCG(seed, 0))
		var made Scratch
		made.Reset()
		n, longest, odd := 1+r.IntN(40), []int{3, 12, 200}[r.IntN(3)], r.IntN(2) == 0
		for range n {
			text, size := made.Text, r.IntN(longest)+int(seed/3000)*7
			switch {
			case odd && r.IntN(3) == 0:
				text = append(text, nullTag)
			case odd && r.IntN(100) == 0: // the entry lacks the field
			default:
				var tag [Slack]byte
				text = append(text, tag[:putNumber(&tag, int64(size))]...)
				for range size {
					text = append(text, byte(r.Uint32()))
				}
			}
			made.Add(text)
		}
		c, want := made.Column(Counted), Nothing
		for i := range n {
			want = want.union(c.Rank(i))
		}
		require.Equal(t, want, c.interval(n))
	}
}

func TestLengthsAddUpPastFourGiB(t *testing.T) {
	require.Equal(t, Lens{1 << 30, 1 << 30, 17 << 30}, LensOf(slices.Repeat([]Cell{{Len: 1 << 30}}, 17)))
}
