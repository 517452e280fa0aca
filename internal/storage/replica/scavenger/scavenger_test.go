package scavenger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// carry plays a link with one queue for a minute. It returns the copies' bytes a second and the mean delay, in its
// second half.
func carry(capacity, others float64, late time.Duration) (speed float64, delay time.Duration) {
	const step, steps, base = pings * pingEvery, 1500, 20 * time.Millisecond
	s, now, queue := New(), time.Now(), 0.0
	s.judge(1, base, 0, now)
	for i := range steps {
		sent := float64(s.limiter.Limit()) * step.Seconds()
		queue = min(max(queue+sent+(others-capacity)*step.Seconds(), 0), capacity)
		waited := time.Duration(queue / capacity * float64(time.Second))
		now, s.sent = now.Add(step), int(sent)
		s.judge(1, base+waited+late, late, now)
		if i >= steps/2 {
			speed, delay = speed+sent/step.Seconds()/(steps/2), delay+waited/(steps/2)
		}
	}
	return speed, delay
}

func TestCopiesTakeWhatTheLinkHasToSpare(t *testing.T) {
	for _, link := range []struct{ capacity, others float64 }{{25e6, 0}, {125e6, 60e6}, {1250e6, 0}} {
		speed, delay := carry(link.capacity, link.others, 0)
		require.Greater(t, speed, 0.7*(link.capacity-link.others), link)
		require.Less(t, delay, 2*queueLimit, link)
	}
}

func TestCopiesGoOnBesideAFullLinkOrABusyProcessor(t *testing.T) {
	speed, _ := carry(25e6, 25e6, 0)
	require.InEpsilon(t, slowest, speed, 0.01)
	speed, _ = carry(125e6, 0, 30*time.Millisecond)
	require.Greater(t, speed, 80e6)
}
