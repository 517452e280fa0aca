package fence

import (
	"strings"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
)

// CopySource begins the Source of a job that reads another table.
const CopySource = "TABLE "

// QuerySource is the Source of a job whose statement has worked out its rows, from any tables.
const QuerySource = "QUERY"

// AdvanceSafePoint is past.Advance with all the jobs that are claimed or unsettled.
func AdvanceSafePoint(tx *kv.Tx, limits past.Limits, members *placement.Map) mvcc.Timestamp {
	return past.Advance(tx, limits, members, jobsWithVersions(tx))
}

// OldSkips is skips.Old for the writes that began after the floor, or that are in the queue.
func OldSkips(tx *kv.Tx, floor mvcc.Timestamp) []string {
	for _, ticket := range peekQueue(tx) {
		if ticket.Role.IsRemoval() && ticket.Removes != nil {
			floor = min(floor, ticket.Removes.Line)
		} else if ticket.Role == order.Replace { // its condition is long, or has yet to be sent
			floor = min(floor, ticket.Number)
		}
	}
	return skips.Old(tx, floor)
}

func jobsWithVersions(tx *kv.Tx) (jobs []past.JobVersion) {
	for _, entry := range tx.Scan(activePrefix) {
		var job Job
		tx.Decode(entry, &job)
		job.FillVersion(entry.Revision)
		if job.NeedsVersion() {
			jobs = append(jobs, past.JobVersion{
				ID: job.ID, Table: job.Table, Version: job.Version, Draft: job.Draft,
				Ended: job.Ended(), Copies: strings.HasPrefix(job.Source, CopySource),
			})
		}
	}
	return jobs
}

// FloorHolder names the job or the reader that keeps most of the catalog's old versions, if any does.
func FloorHolder(tx *kv.Tx, members *placement.Map) string {
	return past.FloorHolder(tx, members, jobsWithVersions(tx))
}
