// Package fence decides who may change a table: the queue, a job's claim, and its publication or abort.
// It holds the catalog's other records too, since those decisions read them in the same write.
// A transition reads and writes a kv.Tx and nothing else: it has no clock,
// goroutine or socket. Each is safe to run again after a lost reply, by its
// nature or under Once.
package fence

import (
	"fmt"
	"strconv"
	"strings"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Every member keeps a copy of the keys under Watched: see State.
const (
	Watched       = "w/"
	nodePrefix    = "w/node/"
	shardPrefix   = "w/shard/"
	activePrefix  = "w/job/" // running, or ended and not yet settled
	ticketPrefix  = "w/ticket/"
	settingsKey   = "w/settings"
	usersKey      = "w/users"
	safePointKey  = "w/safe-point"
	shardCountKey = "w/shard-count"
)

// The keys under Schemas make up a View. Whatever writes one of them also writes SchemaStamp.
const (
	Schemas         = "s/"
	SchemaStamp     = "s/stamp"
	databasePrefix  = "s/database/"
	tablePrefix     = "s/table/"
	lastTableKey    = "s/last-table"
	usersVersionKey = "s/users-version"
)

// The other keys are read when they are needed.
const (
	clusterKey     = "cluster"
	lastJobKey     = "last-job"
	historyPrefix  = "job/"
	progressPrefix = "progress/"
	stallPrefix    = "stall/"
	labelPrefix    = "label/"
	listingPrefix  = "listing/"
	archivePrefix  = "archive/"
	pinPrefix      = "pin/"
	receiptPrefix  = "receipt/"
	reachedPrefix  = "reached/"
)

// Numbers have a fixed width, so that keys sort by them.
func number[T ~uint32 | ~uint64 | ~int](n T) string { return fmt.Sprintf("%016x", n) }

func parseNumber(s string) (uint64, error) { return strconv.ParseUint(s, 16, 64) }

// Names of databases and tables match whatever their case.
func fold(name string) string { return strings.ToLower(name) }

func nodeKey(id placement.NodeID) string { return nodePrefix + number(id) }
func shardKey(shard int) string          { return shardPrefix + number(shard) }

func reachedKey(id placement.NodeID) string      { return reachedPrefix + number(id) }
func reachedTermsKey(id placement.NodeID) string { return reachedKey(id) + "/terms" }

func databaseKey(name string) string    { return databasePrefix + fold(name) }
func tableKey(id schema.TableID) string { return tablePrefix + number(id) }
func namesOf(database string) string    { return "name/" + strconv.Quote(fold(database)) }
func nameKey(name Name) string          { return namesOf(name.Database) + fold(name.Table) }
func claimKey(id schema.TableID) string { return "claim/" + number(id) }
func idsKey(id schema.TableID) string   { return "ids/" + number(id) }

func reservationKey(id schema.TableID) string { return "reservation/" + number(id) }

func labelsOf(id schema.TableID) string   { return labelPrefix + number(id) + "/" }
func listingsOf(id schema.TableID) string { return listingPrefix + number(id) + "/" }

func namedLockKey(name string) string { return "lock/" + name }
func lockQueueKey(name string) string { return "lock-queue/" + name }

func activeKey(job uint64) string                { return activePrefix + number(job) }
func historyKey(job uint64) string               { return historyPrefix + number(job) }
func progressKey(job uint64) string              { return progressPrefix + number(job) }
func stallKey(job uint64) string                 { return stallPrefix + number(job) }
func publishedKey(version mvcc.Timestamp) string { return "published/" + number(version) }
