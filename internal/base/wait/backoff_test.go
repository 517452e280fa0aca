package wait

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPausesDoubleUpToTheLongestAndVary(t *testing.T) {
	pauses, seen := Backoff{First: time.Second, Longest: 5 * time.Second}, map[time.Duration]bool{}
	for range 2 {
		for _, bound := range []time.Duration{1, 2, 4, 5, 5} {
			pause := pauses.Next()
			require.InDelta(t, 0.75, pause.Seconds()/float64(bound), 0.25)
			seen[pause] = true
		}
		pauses.Reset()
	}
	require.Greater(t, len(seen), 5)
}

func TestRetryEndsAtSuccessAtALastingErrorOrWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		retry := func(outcomes ...error) (tries int, err error) {
			mayPass := func(err error) bool { return errors.Is(err, io.EOF) }
			err = Backoff{First: time.Second, Longest: time.Second}.Retry(ctx, mayPass, func() error {
				tries++
				return outcomes[min(tries, len(outcomes))-1]
			})
			return tries, err
		}
		tries, err := retry(io.EOF, io.EOF, nil)
		require.NoError(t, err)
		require.Equal(t, 3, tries)
		tries, err = retry(io.EOF, io.ErrClosedPipe, nil)
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.Equal(t, 2, tries)
		_, err = retry(io.EOF)
		require.ErrorIs(t, err, io.EOF)
		require.Error(t, ctx.Err())
	})
}
