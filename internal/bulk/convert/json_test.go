package convert

import (
	"math"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANumberLongerThanAnyDoubleIsNotParsed(t *testing.T) {
	number := "0." + strings.Repeat("1", 100_000)
	require.Zero(t, testing.AllocsPerRun(1, func() { losesDigits(number, true) }))
	require.True(t, losesDigits(number, true))
	require.False(t, losesDigits(strconv.FormatFloat(-math.SmallestNonzeroFloat64, 'f', 1074, 64), true))
}
