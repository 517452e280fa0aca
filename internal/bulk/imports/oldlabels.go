package imports

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

const moveLabelsEvery = 10 * time.Minute

// MoveOldLabels takes archived labels from the catalog to their tables' ledgers, until ctx ends. The first live node does
// that, and it is harmless if two think that they are.
func (s *Service) MoveOldLabels(ctx context.Context) {
	for began := time.Now(); wait.Sleep(ctx, moveLabelsEvery/60); {
		if time.Since(began) < moveLabelsEvery && !testhook.On("few-labels") {
			continue
		}
		began = time.Now()
		layout, _ := s.Catalog.Map()
		live := slices.DeleteFunc(layout.SortedNodes(), func(n placement.Node) bool { return !n.Live })
		if len(live) == 0 || live[0].ID != s.Node || s.Catalog.CheckUpgraded(ctx) != nil {
			continue
		}
		if err := s.moveOldLabels(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("old labels stay in the catalog for now", "error", err)
		}
	}
}

func (s *Service) moveOldLabels(ctx context.Context) (failure error) {
	archived, err := s.Catalog.ArchivedTables(ctx)
	if err != nil || len(archived) == 0 {
		return err
	}
	_, view, err := s.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	for _, table := range view.AllTables() {
		if _, has := slices.BinarySearch(archived, table.FirstID()); !has {
			continue
		}
		if err := s.moveLabelsOf(ctx, table.ID); err != nil && !fault.Is(err, fault.Conflict, fault.NotFound) {
			failure = err
		}
	}
	return failure
}

func (s *Service) moveLabelsOf(ctx context.Context, table schema.TableID) error {
	for from := ""; ; {
		next, err := s.moveLabelsFrom(ctx, table, from)
		if from = next; err != nil || next == "" {
			return err
		}
	}
}

func (s *Service) moveLabelsFrom(ctx context.Context, table schema.TableID, from string) (next string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute) // a shard may be down for long
	defer cancel()
	part, err := s.Catalog.FinalLabels(ctx, table, from)
	if err != nil || len(part.Labels) == 0 {
		return "", err
	}
	if kept, err := s.LedgerOf(table).KeepLabels(ctx, part.Labels); !kept || err != nil {
		return "", err
	}
	if err := s.Catalog.ReleaseLabels(ctx, part); err != nil {
		return "", err
	}
	slog.Info("moved old labels from the catalog to their table", "table", table, "labels", len(part.Labels))
	return part.Next, nil
}
