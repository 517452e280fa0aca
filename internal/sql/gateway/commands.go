package gateway

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
)

// Commands that the protocol library has no names for. Tools such as mysqladmin send them.
const (
	comRefresh     = 0x07
	comStatistics  = 0x09
	comProcessInfo = 0x0A
	comProcessKill = 0x0C
)

// refusedCommands are those of MySQL's that get 1235.
var refusedCommands = map[byte]string{
	0x08: "COM_SHUTDOWN",
	0x0D: "COM_DEBUG",
	0x11: "COM_CHANGE_USER (reset the connection, or open another)",
	0x12: "COM_BINLOG_DUMP",
	0x15: "COM_REGISTER_SLAVE",
	0x1E: "COM_BINLOG_DUMP_GTID",
}

// statistics answers COM_STATISTICS with those of MySQL's figures that a node has.
func (g *Gateway) statistics() []byte {
	uptime := time.Since(g.started).Seconds()
	_, value, _ := sql.StatusVariables.GetGlobal("Questions") // the engine defines it
	questions, _ := value.(uint64)
	return fmt.Appendf(nil, "Uptime: %.0f  Threads: %d  Questions: %d  Queries per second avg: %.3f",
		uptime, len(g.engine.ProcessList.Processes()), questions, float64(questions)/max(uptime, 1))
}

func (c *connection) killProcess(body []byte) error {
	if len(body) != 4 {
		return errUnknownCommand
	}
	return c.query(fmt.Sprint("KILL ", binary.LittleEndian.Uint32(body)))
}
