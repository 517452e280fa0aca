package metarpc

import (
	"time"

	"bulkhead/internal/base/deadline"
)

// ExtraSilence lets a call outwait a busy meta, which all nodes turn to at once.
func ExtraSilence(nodes int) time.Duration { return 6 * deadline.Leeway(nodes) }
