package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharesAndTheProgramLeaveATwentiethOfTheMemory(t *testing.T) {
	for _, total := range []int64{Min, 256 << 20, 1 << 30, 3000 << 20, 512 << 30} {
		b, err := Divide(total)
		require.NoError(t, err)
		require.LessOrEqual(t, b.Store+b.Bulk+b.Connections+b.SQL+program, total-total/20, total)
	}
}
