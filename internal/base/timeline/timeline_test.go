package timeline

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALongWatchedJobIsLoggedAndItsLineIsBounded(t *testing.T) {
	logged := func(watched bool, steps int) (out bytes.Buffer) {
		synctest.Test(t, func(t *testing.T) {
			line := new(Timeline)
			ctx := line.Attach(t.Context())
			if watched {
				Watch(ctx)
			}
			for range steps {
				ended := Begin(ctx, "task")
				time.Sleep(400 * time.Millisecond)
				ended()
			}
			line.Close(slog.New(slog.NewJSONHandler(&out, nil)), "worker")
		})
		return out
	}
	require.Zero(t, logged(false, 10))
	require.Zero(t, logged(true, 2))

	var line struct {
		Steps map[string]step
		Load  map[string][]int64
	}
	out := logged(true, 500)
	require.NoError(t, json.Unmarshal(out.Bytes(), &line))
	task, at := line.Steps["task"], line.Load["at_ms"]
	require.Equal(t, step{500, 200_000, 200_000, task.Spans[:mostSpans]}, task)
	require.Equal(t, [2]int64{400, 800}, task.Spans[1])
	require.LessOrEqual(t, len(at), mostSamples)
	require.EqualValues(t, 200_000, at[len(at)-1])
}
