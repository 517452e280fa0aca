package remote

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
)

func TestGatheredReadsAskNoLessOfTheLeaderThanAnyOfThem(t *testing.T) {
	for want, leads := range map[mvcc.Timestamp][][]mvcc.Timestamp{
		7: {{7}, {7, 3}, {3, 7}, {3, 7, 5}},
		0: {{0}, {0, 7}, {7, 0}, {3, 0, 7}},
	} {
		for _, leads := range leads {
			var reads []OneKey
			for _, lead := range leads {
				reads = append(reads, OneKey{Reads: LedKeys{Keys: []Key{{}}, LastLead: lead}})
			}
			require.Equal(t, want, together(reads).Reads.LastLead, leads)
		}
	}
}
