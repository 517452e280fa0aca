package backup_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog/order"
)

// watched calls a function before each change to a store, which may fail it.
type watched struct {
	source.Place
	before func(name string) error
}

func (w watched) Put(ctx context.Context, name string, content *io.SectionReader) error {
	if err := w.before(name); err != nil {
		return err
	}
	return w.Place.Put(ctx, name, content)
}

func (w watched) Remove(ctx context.Context, name string) error {
	if err := w.before(name); err != nil {
		return err
	}
	return w.Place.Remove(ctx, name)
}

// commitAt adds a backup that was taken at some second, and has that for its id.
func commitAt(t *testing.T, place source.Place, second int64) backup.Token {
	token := backup.NewToken()
	w := writerAt(t, place, token)
	id, err := w.ClaimID(t.Context())
	require.NoError(t, err)
	_, err = w.Commit(t.Context(), id, backup.Contents{TakenAt: time.Unix(second, 0)})
	require.NoError(t, err)
	return token
}

func TestADropBesideAFailedBackupLeavesOne(t *testing.T) {
	for _, isDropFirst := range []bool{true, false} {
		for step, wasMet := 0, true; wasMet; step++ {
			place, _ := localPlace(t)
			commitAt(t, place, 1)
			token := commitAt(t, place, 2)
			outer := func(place source.Place) error { return backup.Abandon(t.Context(), place, token, 2) }
			inner := func(place source.Place) error {
				_, err := backup.Drop(t.Context(), place, backup.Expiry{Before: time.Now()})
				return err
			}
			if isDropFirst {
				outer, inner = inner, outer
			}
			changes := 0
			require.NoError(t, outer(watched{place, func(string) error {
				if changes++; changes == step+1 {
					return inner(place)
				}
				return nil
			}}))
			wasMet = changes > step
			left, err := backup.List(t.Context(), place)
			require.NoError(t, err)
			require.NotEmpty(t, left, "step %d", step)
		}
	}
}

// slowToRead calls a function once, at the first read of the first backup's manifest.
type slowToRead struct {
	source.Place
	meanwhile func()
	// hasOpened is set if the store finds the file first, as it may with a request of its own.
	hasOpened bool
	once      sync.Once
}

func (s *slowToRead) Open(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	isFirst := false
	if strings.HasPrefix(name, "backup-000001") {
		s.once.Do(func() { s.meanwhile(); isFirst = true })
	}
	if isFirst && s.hasOpened {
		return io.NopCloser(iotest.ErrReader(fault.New(fault.BadInput, "it was deleted %w", source.ErrChanged))), 1, nil
	}
	return s.Place.Open(ctx, name)
}

func TestADropFailsNoReaderOfOtherBackups(t *testing.T) {
	for _, hasOpened := range []bool{false, true} {
		var last backup.Token
		besideADrop := func() source.Place {
			place, _ := localPlace(t)
			commitAt(t, place, 1)
			last = commitAt(t, place, 2)
			return &slowToRead{Place: place, hasOpened: hasOpened, meanwhile: func() {
				_, err := backup.Drop(t.Context(), place, backup.Expiry{Before: time.Now()})
				assert.NoError(t, err)
			}}
		}
		listed, err := backup.List(t.Context(), besideADrop())
		require.NoError(t, err)
		require.Len(t, listed, 1)
		require.Equal(t, last, listed[0].Token())

		latest, err := backup.Find(t.Context(), besideADrop(), 0, order.Name{})
		require.NoError(t, err)
		require.Equal(t, last, latest.Token())
	}
}

// A drop that saw neither of two backups could remove what the later needs.
func TestAListThatMissesABackupHasThoseThatCameBeforeItWent(t *testing.T) {
	place, root := localPlace(t)
	first := commitAt(t, place, 1)
	manifest := filepath.Join(root, "backup-000001-"+string(first)+".json")
	listed, err := backup.List(t.Context(), &slowToRead{Place: place, meanwhile: func() {
		commitAt(t, place, 2)
		assert.NoError(t, os.Remove(manifest))
	}})
	require.NoError(t, err)
	require.Len(t, listed, 1)

	require.NoError(t, os.Symlink("nowhere", manifest))
	_, err = backup.List(t.Context(), place)
	require.ErrorContains(t, err, "is missing")
}

func TestTheNextDropFinishesOneThatWasInterrupted(t *testing.T) {
	place, root := localPlace(t)
	commitAt(t, place, 1)
	commitAt(t, place, 2)
	crash := errors.New("crash")
	_, err := backup.Drop(t.Context(), watched{place, func(name string) error {
		if strings.HasPrefix(name, "data/") {
			return crash
		}
		return nil
	}}, backup.Expiry{Before: time.Now(), DropLast: true})
	require.ErrorIs(t, err, crash)
	dropped, err := backup.Drop(t.Context(), place, backup.Expiry{Before: time.Now(), DropLast: true})
	require.NoError(t, err)
	require.Len(t, dropped, 2)
	left, err := filepath.Glob(root + "/[^i]*/*") // ids stay taken
	require.NoError(t, err)
	require.Empty(t, left)
}

// full is a store that takes no new file.
type full struct{ source.Place }

func (full) Put(context.Context, string, *io.SectionReader) error {
	return fault.New(fault.NoSpace, "full")
}

func TestADropMakesRoomOnAFullDisk(t *testing.T) {
	place, root := localPlace(t)
	old := commitAt(t, place, 1)
	commitAt(t, place, 2)
	dropped, err := backup.Drop(t.Context(), full{place}, backup.Expiry{Before: time.Now()})
	require.NoError(t, err)
	require.Len(t, dropped, 1)
	require.NoDirExists(t, filepath.Join(root, "data", string(old)))
}
