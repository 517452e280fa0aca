package plan

import (
	"bulkhead/internal/base/compat"
)

// Rules rise with each cluster version that makes other rows of the same files, defaults or condition. A job keeps
// those that it was submitted under. If they are not the newest, nodes of an earlier release may make some of its rows.
var Rules = compat.Steps[int]{6: 4, 8: 5}

// FollowedRules returns the rules by which this binary runs a job that names some. It lacks those before compat.Oldest.
func FollowedRules(named int) int { return max(named, Rules.At(compat.Oldest)) }
