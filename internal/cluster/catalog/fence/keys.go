// Package fence decides who may change a table: the queue, a job's claim, and its publication or abort.
// The records that those decisions change belong to the packages beside it: order, tables, past, evidence, access and topology.
// A transition reads and writes a kv.Tx and nothing else: it has no clock,
// goroutine or socket. Each is safe to run again after a lost reply, by its
// nature or under receipts.Once.
package fence

import (
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Every member keeps a copy of the keys under Watched: see State.
const (
	Watched      = "w/"
	activePrefix = "w/job/" // running, or ended and not yet settled
	ticketPrefix = "w/order/"
)

// The other keys are read when they are needed.
const (
	lastJobKey       = "last-job"
	historyPrefix    = "job/"
	progressPrefix   = "progress/"
	stallPrefix      = "stall/"
	labelPrefix      = "label/"
	labelIndexPrefix = "label-of/"
	listingPrefix    = "listing/"
	lentPrefix       = "lent/"
	archivePrefix    = "archive/"
)

func claimKey(id schema.TableID) string { return "claim/" + kv.Number(id) }

func reservationKey(id schema.TableID) string { return "reservation/" + kv.Number(id) }

func labelsOf(id schema.TableID) string   { return labelPrefix + kv.Number(id) + "/" }
func listingsOf(id schema.TableID) string { return listingPrefix + kv.Number(id) + "/" }

// JobKey is the key that changes whenever an unsettled job does.
func JobKey(job uint64) string { return activeKey(job) }

func activeKey(job uint64) string                { return activePrefix + kv.Number(job) }
func historyKey(job uint64) string               { return historyPrefix + kv.Number(job) }
func progressKey(job uint64) string              { return progressPrefix + kv.Number(job) }
func stallKey(job uint64) string                 { return stallPrefix + kv.Number(job) }
func publishedKey(version mvcc.Timestamp) string { return "published/" + kv.Number(version) }
