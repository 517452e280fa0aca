package staging

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (n *node) writeHeld(ctx context.Context, t *testing.T, size int) (*Writer, []byte) {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 18)}).Read(data)
	w := n.Create(ctx, 0)
	w.PassCache()
	_, err := w.Write(data)
	require.NoError(t, err)
	return w, data
}

func (n *node) awaitFreeBuffers(t *testing.T, want int) {
	require.Eventually(t, func() bool {
		n.held.mu.Lock()
		defer n.held.mu.Unlock()
		return len(n.held.free) == want
	}, time.Minute, time.Millisecond)
}

// stallDisk holds up every write of staged files, until resume is called.
func (n *node) stallDisk() (resume func()) {
	d := n.disk
	shift := func(writing int) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.writing += writing
		d.dispatch()
	}
	shift(depthAlone)
	return func() { shift(-depthAlone) }
}

func TestHeldFilesArriveWholeHoweverFewBuffersThereAre(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	for _, buffers := range []int{8, 2, 0} {
		for _, builder := range nodes[:2] {
			builder.held.mu.Lock()
			builder.held.free = builder.held.free[:buffers]
			builder.held.mu.Unlock()
			for _, size := range []int{smallFile + 1, bufferSize, bufferSize + 1, extentSize, 2*extentSize + bufferSize, 3*extentSize + sector + 1} {
				w, data := builder.writeHeld(t.Context(), t, size+buffers*bufferSize)
				require.NoError(t, w.Close())
				require.Equal(t, buffers > 0, w.Held() != nil)
				requireWritten(t, w, data)
				require.NoError(t, w.Durable(t.Context()))
				builder.awaitFreeBuffers(t, buffers)
				for _, n := range nodes[1:] { // with no Secure, which would fetch a good copy
					k := key{0, w.File()}
					require.Eventually(t, func() bool { return n.sealed(k) }, time.Minute, time.Millisecond)
					requireContent(t, n.path(k), data)
				}
			}
		}
	}
}

// The other replicas lose their copies, so the builder could not fetch the file.
func TestAHeldFileWaitsForTheDiskWithoutAName(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	builder := nodes[1]
	resume := builder.stallDisk()
	building, end := context.WithCancel(t.Context())
	defer end()
	w, data := builder.writeHeld(building, t, 3*extentSize+100)
	require.NoError(t, w.Close())
	requireWritten(t, w, data)
	require.NoError(t, w.Durable(building), "a majority has it")
	end()
	k := key{0, w.File()}
	for _, n := range nodes[2:] {
		require.NoError(t, os.Remove(n.path(k)))
	}
	secured := make(chan error)
	go func() { secured <- builder.Secure(t.Context(), 0, []File{k.File}) }()
	require.Eventually(t, builder.Behind, time.Minute, time.Millisecond)
	require.NoFileExists(t, builder.path(k))
	resume()
	require.NoError(t, <-secured)
	requireContent(t, builder.path(k), data)
}

func TestAHeldFileThatTheDiskRefusesIsFetched(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	builder := nodes[1]
	all := len(builder.held.free)
	resume := builder.stallDisk()
	w, data := builder.writeHeld(t.Context(), t, 3*extentSize+100)
	readOnly, err := os.Open(w.partial.file.Name())
	require.NoError(t, err)
	w.partial.held.device = readOnly
	resume()
	require.NoError(t, w.Close())
	require.NoError(t, w.Durable(t.Context()))
	builder.awaitFreeBuffers(t, all)
	k := key{0, w.File()}
	require.NoFileExists(t, builder.path(k))
	require.NoError(t, builder.Secure(t.Context(), 0, []File{k.File}))
	requireContent(t, builder.path(k), data)
}

func TestABuildThatEndsGivesItsBuffersBack(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	for _, builder := range nodes[:2] {
		all := len(builder.held.free)
		building, end := context.WithCancel(t.Context())
		builder.writeHeld(building, t, 2*extentSize+bufferSize)
		end()
		builder.awaitFreeBuffers(t, all)
		left, err := filepath.Glob(filepath.Join(builder.config.Dir, "scratch", "*"))
		require.NoError(t, err)
		require.Empty(t, left)

		building, end = context.WithCancel(t.Context())
		w, _ := builder.writeHeld(building, t, extentSize)
		require.NoError(t, w.Close())
		end()
		builder.awaitFreeBuffers(t, all)
		_, err = io.ReadAll(w.Held())
		require.ErrorIs(t, err, context.Canceled, "another file may have its buffers")
	}
}

func TestRecheckFindsDamageThatLeavesTheTimeAlone(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	builder := nodes[1]
	for _, size := range []int{extentSize + 1, 4 * extentSize} {
		w, data := builder.writeHeld(t.Context(), t, size)
		require.NoError(t, errors.Join(w.Close(), w.Durable(t.Context())))
		for _, n := range nodes[1:] {
			require.NoError(t, n.Secure(t.Context(), 0, []File{w.File()}))
		}
		k := key{0, w.File()}
		for _, at := range []int{0, size - 1, size} {
			require.True(t, builder.isIntact(t.Context(), k))
			file, err := os.OpenFile(builder.path(k), os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{^data[at%size]}, int64(at))
			require.NoError(t, errors.Join(err, file.Close(), seal(builder.path(k))))
			require.NoError(t, builder.Recheck(t.Context(), 0, k.File))
			requireContent(t, builder.path(k), data)
		}
	}
}
