package statement

import "github.com/dolthub/go-mysql-server/sql"

// Declaration says who may run a statement, and whether the audit log records it.
type Declaration struct {
	// Global are the privileges that it needs on the cluster. They are checked before it runs.
	Global []sql.PrivilegeType
	// ByTarget is set if it needs privileges on the tables, jobs or accounts that it names. It requires those itself,
	// before any lookup. A statement with neither is for every account, and shows each only what that may see.
	ByTarget bool
	// Unaudited is for a statement that only looks, or that is a step of another.
	Unaudited bool
	// Unfenced is for one that can take effect after its session has lost a named lock. No event may run it.
	Unfenced bool
}

var (
	needsFile    = []sql.PrivilegeType{sql.PrivilegeType_File}
	needsProcess = []sql.PrivilegeType{sql.PrivilegeType_Process}
	needsSuper   = []sql.PrivilegeType{sql.PrivilegeType_Super}
)

// Declarations has each of Bulkhead's own statements, by the name that Query is given. No other runs.
var Declarations = map[string]Declaration{
	"schema change":  {ByTarget: true},
	"UNDROP TABLE":   {ByTarget: true},
	"account change": {ByTarget: true},
	"member change":  {Global: needsSuper},
	"SET GLOBAL":     {Global: needsSuper},
	"ACCEPT LOSS":    {Global: needsSuper, Unfenced: true},
	"FINISH UPGRADE": {Global: needsSuper, Unfenced: true},
	"GIVE UP META":   {Global: needsSuper, Unfenced: true},

	"IMPORT INTO":       {ByTarget: true},
	"LOAD DATA":         {ByTarget: true},
	"SEND LOCAL INFILE": {ByTarget: true},
	"CANCEL IMPORT JOB": {ByTarget: true},
	"PAUSE IMPORT JOB":  {ByTarget: true},
	"RESUME IMPORT JOB": {ByTarget: true},
	"UNDO IMPORT JOB":   {ByTarget: true},

	"CREATE PIPELINE":   {ByTarget: true},
	"RETRY PIPELINE":    {ByTarget: true},
	"CREATE EVENT":      {ByTarget: true},
	"ALTER EVENT":       {ByTarget: true},
	"CREATE CHANGEFEED": {Global: needsFile, ByTarget: true},
	"PAUSE task":        {ByTarget: true},
	"RESUME task":       {ByTarget: true},
	"DROP task":         {ByTarget: true},
	"SHOW CREATE task":  {ByTarget: true, Unaudited: true},
	"SHOW tasks":        {Unaudited: true},
	"step of a task":    {ByTarget: true, Unaudited: true},

	"BACKUP":       {Global: needsFile, ByTarget: true},
	"RESTORE":      {Global: needsFile, ByTarget: true},
	"EXPORT":       {Global: needsFile, ByTarget: true},
	"DROP BACKUPS": {Global: []sql.PrivilegeType{sql.PrivilegeType_File, sql.PrivilegeType_Super}}, // they may be anybody's

	"CHECK TABLE":           {ByTarget: true, Unaudited: true},
	"SHOW BACKUPS":          {Global: needsFile, Unaudited: true},
	"SHOW CLUSTER REVISION": {Unaudited: true},
	"SHOW CLUSTER STATUS":   {Global: needsProcess, Unaudited: true},
	"SHOW CREATE VIEW":      {ByTarget: true, Unaudited: true},
	"SHOW GRANTS":           {ByTarget: true, Unaudited: true},
	"SHOW IMPORT ERRORS":    {ByTarget: true, Unaudited: true},
	"SHOW IMPORT JOB":       {ByTarget: true, Unaudited: true},
	"SHOW IMPORT JOBS":      {Unaudited: true},
	"SHOW IMPORT QUEUE":     {Unaudited: true},
	"SHOW INDEX":            {ByTarget: true, Unaudited: true},
	"SHOW LOSSES":           {Global: needsSuper, Unaudited: true},

	// The jobs of large writes, which are no more audited than small ones.
	"INSERT": {ByTarget: true, Unaudited: true},
	"UPDATE": {ByTarget: true, Unaudited: true},
	"DELETE": {ByTarget: true, Unaudited: true},

	// These do nothing.
	"SET":     {Unaudited: true},
	"refusal": {Unaudited: true},
}
