package sqlexpr

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
)

// A value of UUID_SHORT() is a second, a node and a count. The engine's has no node, and its values all lie below these.
const (
	nodeBits, countBits = 13, 19
	shortEpoch          = 1577836800 // 2020, so that they fit a signed BIGINT until 2088
)

// shortIDs is the last value's second and count. The second in which the process starts is used up, since its predecessor may have run then.
var shortIDs = struct {
	wait.Mutex
	node, second, count int64
}{second: time.Now().Unix(), count: 1<<countBits - 1}

// SetNode tells UUID_SHORT() the number that no other node of the cluster has.
func SetNode(id int64) {
	shortIDs.Lock()
	defer shortIDs.Unlock()
	shortIDs.node = id
}

func shortID(*sql.Context, []sql.Expression) *call {
	c := operator("", types.Uint64, func(*arguments) any {
		s := &shortIDs
		s.Lock()
		defer s.Unlock()
		if s.node >= 1<<nodeBits {
			return fault.NotSupported("UUID_SHORT() on a node whose id is over %d", 1<<nodeBits-1)
		}
		if s.count++; s.count == 1<<countBits {
			time.Sleep(min(time.Until(time.Unix(s.second+1, 0)), time.Second)) // a restart could repeat a second that has not come
			s.second, s.count = s.second+1, 0
		}
		if now := time.Now().Unix(); now > s.second {
			s.second, s.count = now, 0
		}
		return uint64((s.second-shortEpoch)<<(nodeBits+countBits) | s.node<<countBits | s.count)
	})
	c.acts = true
	return c
}
