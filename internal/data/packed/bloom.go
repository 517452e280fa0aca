package packed

import "bulkhead/internal/data/mvcc"

// untilAnswer returns the position of the first hash for which a filter's Has gives the answer, or their number.
func untilAnswer(answer bool, filter []byte, hashes []uint64) int {
	i := untilAnswerWide(answer, filter, hashes)
	for i < len(hashes) && (mvcc.Filter{}).Has(filter, hashes[i]) != answer {
		i++
	}
	return i
}
