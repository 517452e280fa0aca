package mutation

import "slices"

var table = slices.Concat(corrections, expiry, backups, temporary, tasks, feeds, load, fence, order, builds, constraints, rewrites, reloads, scripted, sharing, groups, coordination, storage, visibility, replica, reads, leads, points, answers, statements, views, pipelines, meetings)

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
	{"no-receipts", "cluster/catalog/receipts/receipts.go", "return result, found", "return result, found && !MUTATED"},
	{"no-load-holds-safe-point", fenceDir + "safepoint.go", "job.NeedsVersion()", "job.NeedsVersion() && !MUTATED"},
	{"no-pin-holds-safe-point", "cluster/catalog/past/safepoint.go", "wanted.hold(pin.At, pin.Tables...)", "if !MUTATED { wanted.hold(pin.At, pin.Tables...) }"},
}

// And for each of these rules of the order, though it looks only at what clients get.
var order = []Mutation{
	{"no-claim-exclusion", waits, "case other.Stage == Claimed:\n\t\treturn true", "case other.Stage == Claimed:\n\t\treturn !MUTATED"},
	{"no-wait-for-sharers", waits, "case !t.Role.IsLoad():", "case !t.Role.IsLoad() && other.Role.IsLoad() && MUTATED:\nreturn false\ncase !t.Role.IsLoad():"},
	{"no-reservation", waits, "return other.HasBegun() ||", "if other.Stage == Reserved && MUTATED { return false }\nreturn other.HasBegun() ||"},
	{"no-queue-order", waits, "earlier && other.Stage != Listing", "earlier && other.Stage != Listing && !MUTATED"},
	{"no-passing-of-migrations", waits, "&& q.awaitsBuild(waiter)", "&& q.awaitsBuild(waiter) && !MUTATED"},
	{"no-passing-for-batches", waits, "&& q.isHeldUp(waiter)", "&& q.isHeldUp(waiter) && !MUTATED"},
	{"no-wait-for-earlier-imports", waits, "return r == Replace ||", "return r == Replace && (earlier != Append || !MUTATED) ||"},
	{"no-single-removal", waits, "r == Remove &&", "r == Remove && (earlier == Correct || !MUTATED) &&"},
	{"no-wait-for-a-correction", waits, "&& earlier != Append\n", "&& earlier != Append && (earlier != Correct || !MUTATED)\n"},
	{"batches-wait-for-removals", waits, "return earlier && t.Role.Follows(other.Role)", "return earlier && (t.Role.Follows(other.Role) || other.Role.IsRemoval() && MUTATED)"},
}

const (
	fenceDir = "cluster/catalog/fence/"
	waits    = "cluster/catalog/order/waits.go"
)
