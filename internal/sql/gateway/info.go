package gateway

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/sql/gateway/protocol"
)

// sendOK ends a statement that has no rows. Some drivers read their counts from its text.
func (c *connection) sendOK(outcome types.OkResult, flags uint16) {
	status := c.status(flags)
	packet := protocol.OK(outcome.RowsAffected, outcome.InsertID, status)
	switch info := outcome.Info.(type) {
	case nil:
	case plan.UpdateInfo:
		info.Warnings = int(status.Warnings)
		packet = protocol.WithInfo(packet, info.String())
	default:
		packet = protocol.WithInfo(packet, fmt.Sprintf("%s  Warnings: %d", info, status.Warnings))
	}
	c.send(packet)
}
