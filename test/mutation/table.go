package mutation

import "slices"

var table = slices.Concat(backups, load, fence, builds, constraints, rewrites, reloads, scripted, sharing, groups, coordination, storage, visibility, replica, reads, answers, statements)

// The simulation finds a schedule that fails for each of the fence's.
var fence = []Mutation{
	{"no-generation-compare", fenceDir + "fence.go", "table.Generation != claim.Generation", "table.Generation != claim.Generation && !MUTATED"},
	{"no-generation-compare", fenceDir + "fence.go", "table.Generation != j.Generation", "table.Generation != j.Generation && !MUTATED"},
	{"no-name-compare", fenceDir + "fence.go", "table.ID != claim.Table", "table.ID != claim.Table && !MUTATED"},
	{"no-epoch-check", fenceDir + "fence.go", "j.Epoch != hold.Epoch", "j.Epoch != hold.Epoch && !MUTATED"},
	{"no-publish-abort-exclusion", fenceDir + "fence.go", "if j.Ended() {", "if j.Ended() && !MUTATED {"},
	{"no-cancel-publish-exclusion", fenceDir + "fence.go", "if job.Ended() {", "if job.Ended() && !MUTATED {"},
	{"no-pending-outcome", fenceDir + "fence.go", "job.Stages(version)", "job.Stages(version) && !MUTATED"},
	{"no-submit-epoch-check", fenceDir + "history.go", "job.Epoch > 1", "job.Epoch > 1 && !MUTATED"},
	{"no-claim-exclusion", fenceDir + "queue.go", "o.holder != 0", "o.holder != 0 && !MUTATED"},
	{"no-queue-order", fenceDir + "queue.go", "ahead != nil", "ahead != nil && !MUTATED"},
	{"no-receipts", fenceDir + "receipt.go", "return result, found", "return result, found && !MUTATED"},
	{"no-load-holds-safe-point", fenceDir + "safepoint.go", "job.NeedsVersion()", "job.NeedsVersion() && !MUTATED"},
	{"no-pin-holds-safe-point", fenceDir + "safepoint.go", "wanted.hold(pin.At, pin.Tables...)", "if !MUTATED { wanted.hold(pin.At, pin.Tables...) }"},
}

const fenceDir = "cluster/catalog/fence/"
