package pipeline

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/data/schema"
)

// These run on any node, beside the owner.

// filesAtOnce go into one transaction.
const filesAtOnce = 1000

// open returns the history, unless the pipeline has never run, and what that may still lack.
func (s *Service) open(ctx context.Context, t tasks.Task) (h history, pending receipts, found bool, err error) {
	h.txns = s.imports.Txns
	err = s.imports.Catalog.ReadTasks(ctx, func(tx *kv.Tx) error {
		h.name, pending = findHistory(tx, t), readReceipts(tx, t)
		found = h.name.Table != "" && tables.Exists(tx, h.name)
		return nil
	})
	return h, pending, found && err == nil, err
}

// read shows use the history with its receipts, in a transaction that is never committed.
// So a file is loaded here from the moment that its rows are visible.
func (s *Service) read(ctx context.Context, t tasks.Task, use func(*sheet) error) error {
	h, pending, found, err := s.open(ctx, t)
	if !found {
		return err
	}
	err = h.view(ctx, func(sh *sheet) error {
		sh.slotFor = slotNow
		if err := pending.enter(ctx, sh); err != nil {
			return err
		}
		return use(sh)
	})
	if fault.Is(err, fault.NotFound) { // it has just been dropped
		return nil
	}
	return err
}

// slotNow uses the one lane that every pipeline has.
func slotNow(File) []byte { return slot(freshLane, time.Now().UnixNano()) }

// lossOn returns the table that has a name, and whether the history awaits its mending. A loss pauses the pipeline, which
// mends only when it is resumed. Until then nothing but the files' own records can be believed.
func (s *sheet) lossOn(name catalog.Name) (table schema.TableID, isUnmended bool) {
	if t, found := s.tx.View().Table(name.Database, name.Table); found {
		table = t.ID
	}
	return table, s.unmendedLoss(table) != 0
}

// eachFile visits all, until visit reports false.
func (s *sheet) eachFile(ctx context.Context, visit func(File) bool) error {
	return scan(ctx, s, []byte{kindFile}, []byte{kindFile + 1}, func(name []byte, f File) bool {
		f.Object.URL = string(name[1:])
		return visit(f)
	})
}

// Counts says how many files a pipeline has in each state. It loads them into a table.
func (s *Service) Counts(ctx context.Context, t tasks.Task, into catalog.Name) (counts Counts, _ error) {
	err := s.read(ctx, t, func(sh *sheet) error {
		if table, isUnmended := sh.lossOn(into); isUnmended {
			return sh.eachFile(ctx, func(f File) bool {
				counts.add(sh.afterLoss(f, table).State, 1)
				return true
			})
		}
		counts = sh.Counts
		return nil
	})
	return counts, err
}

// Pick narrows Files. What is empty picks all.
type Pick struct {
	URL   string
	State State
}

// Files yields at least those that are picked, until show reports false. Only the loaded ones cost a scan of all.
func (s *Service) Files(ctx context.Context, t tasks.Task, into catalog.Name, pick Pick, show func(File) bool) error {
	yield := func(f File) bool { return show(f.in(s.imports.Catalog.Origins())) }
	return s.read(ctx, t, func(sh *sheet) error {
		sh.tx.KeepWhileScanning()
		fetch := func(urls []string) (bool, error) {
			files, err := sh.files(ctx, urls)
			return err == nil && !slices.ContainsFunc(files, func(f File) bool { return f.State != "" && !yield(f) }), err
		}
		switch table, isUnmended := sh.lossOn(into); {
		case isUnmended:
			return sh.eachFile(ctx, func(f File) bool { return yield(sh.afterLoss(f, table)) })
		case pick.URL != "":
			_, err := fetch([]string{pick.URL})
			return err
		case pick.State == Failed:
			return sh.eachListed(ctx, []byte{kindFailed}, 1, fetch)
		case pick.State == Waiting:
			return sh.eachListed(ctx, []byte{kindSlot}, slotLen, fetch)
		}
		return sh.eachFile(ctx, yield)
	})
}

// eachListed visits the URLs that end the names of a kind from one on, some at a time.
func (s *sheet) eachListed(ctx context.Context, from []byte, urlAt int, visit func([]string) (bool, error)) (failure error) {
	var urls []string
	more := true
	err := scan(ctx, s, from, []byte{from[0] + 1}, func(name []byte, _ int64) bool {
		if urls = append(urls, string(name[urlAt:])); len(urls) == filesAtOnce {
			more, failure = visit(urls)
			urls = nil
		}
		return more && failure == nil
	})
	if err != nil {
		return err
	} else if more && failure == nil {
		_, failure = visit(urls)
	}
	return failure
}

// Retry has one file wait again, or with no URL all that have failed. Locks are the caller's.
func (s *Service) Retry(ctx context.Context, t tasks.Task, url string, locks catalog.HeldLocks) error {
	h, pending, found, err := s.open(ctx, t)
	if err != nil {
		return err
	}
	isKnown := false
	retry := func(urls []string) (bool, error) {
		return true, h.update(ctx, func(sh *sheet) error {
			sh.tx.BeforeDecision(func(ctx context.Context) error { return s.imports.Catalog.CheckLocks(ctx, locks) })
			sh.slotFor = slotNow
			sh.Retries++
			if err := pending.enter(ctx, sh); err != nil {
				return err
			}
			return sh.edit(ctx, urls, func(_ int, f *File) {
				if isKnown = f.State != ""; isKnown {
					f.retry(url != "", time.Now())
				}
			})
		})
	}
	if found && url == "" {
		err = h.view(ctx, func(sh *sheet) error { return sh.eachListed(ctx, []byte{kindFailed}, 1, retry) })
	} else if found {
		_, err = retry([]string{url})
	}
	if err == nil && url != "" && !isKnown {
		err = fault.New(fault.NotFound, "%s has seen no such file: give its url as information_schema.pipeline_files has it", t)
	}
	return err
}
