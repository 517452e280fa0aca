package job

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

func TestAPanicOfAStepBecomesItsError(t *testing.T) {
	require.True(t, fault.Is(contained(func() error { panic("in the compiler") }), fault.Internal))
}
