package timeline

import "bulkhead/internal/base/delay"

// What a machine spends its time on, besides the causes of package delay.
const (
	useComputing = "Computing, with TLS"
	useSyscalls  = "In its calls to the kernel, for sockets and files"
	useOthers    = "In the rest of the machine, such as its network stack"
	useStolen    = "Stolen by the hypervisor"
	useDisk      = "Waiting for the disk"
	useUnordered = "Waiting for its first order"
	useNoWork    = "Waiting for more work, or for others to finish"
	useUnnamed   = "Waiting inside a call, for no recorded cause"
)

func useWaiting(cause int) string { return "Waiting for " + delay.Cause(cause).String() }

// allUses are in the order of the report.
func allUses() []string {
	uses := []string{useComputing, useSyscalls, useOthers, useStolen, useDisk, useUnordered}
	for cause := range (delay.Totals{}).Lost {
		uses = append(uses, useWaiting(cause))
	}
	return append(uses, useUnnamed, useNoWork)
}

// uses divides the milliseconds between two moments. On a machine of several cores, each is their mean.
func (r Record) uses(start, until int64) map[string]float64 {
	uses := map[string]float64{useUnordered: float64(max(min(r.Began, until)-start, 0))}
	before := 0.0
	r.samples(until, func(share float64, column func(string) float64) {
		length := column("at_ms") - before
		before += length
		busy, idle := column("user_ms")+column("kernel_ms"), column("idle_ms")
		ticks := busy + idle + column("stolen_ms") + column("disk_wait_ms")
		if ticks == 0 {
			return
		}
		scale := share * length / ticks
		uses[useComputing] += scale * column("process_user_ms")
		uses[useSyscalls] += scale * column("process_kernel_ms")
		uses[useOthers] += scale * (busy - column("process_user_ms") - column("process_kernel_ms"))
		uses[useStolen] += scale * column("stolen_ms")
		uses[useDisk] += scale * column("disk_wait_ms")

		// The kernel says how long the machine idled, and the job's own account only says why.
		reasons := map[string]float64{useNoWork: max(length-column("called_ms"), 0)}
		explained := reasons[useNoWork]
		for cause := range (delay.Totals{}).Lost {
			reasons[useWaiting(cause)] = column(waitColumn(delay.Cause(cause)))
			explained += reasons[useWaiting(cause)]
		}
		if explained == 0 {
			reasons[useUnnamed], explained = 1, 1
		}
		for reason, weight := range reasons {
			uses[reason] += scale * idle * weight / explained
		}
	})
	return uses
}
