package order

import "bulkhead/internal/data/mvcc"

// Number returns that of a ticket, given the snapshot of the write that issues it and its index in that write.
//
// A write cannot know its own revision, so the number has the first that it could get. That is after every timestamp
// from before the request, and no later than the revision of any timestamp from after the answer.
func Number(snapshot int64, index uint32) mvcc.Timestamp {
	return mvcc.At(snapshot+1, firstIssued+index)
}

// firstIssued leaves the lower counters to NumberAt.
const firstIssued = (mvcc.MaxCounter + 1) / 8 * 7

// NumberAt returns the number of a batch that has no ticket, given a timestamp that it alone has had. It is above the
// numbers and lines of all that came before that timestamp, and below the numbers of all that are sent after it.
// It is 0 in the rare case that there is none.
func NumberAt(sent mvcc.Timestamp) mvcc.Timestamp {
	if sent&mvcc.MaxCounter >= firstIssued {
		return 0
	}
	return sent + mvcc.At(1, 0)
}

// LineAt returns the line of a statement, given its first timestamp. Imports that were accepted before the statement
// have tickets up to the line, and those that are sent after that timestamp have higher ones.
// The timestamp itself will not do, since its counter says nothing of the tickets of its revision.
func LineAt(first mvcc.Timestamp) mvcc.Timestamp { return mvcc.Before(first.Revision() + 1) }
