package loader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const room = 100 << 20

func wholeCut(nodes int) cut {
	c := newCut(room, nodes)
	c.load = 1
	return c
}

// backlog runs full ticks that take a fixed time, and more for their load. It returns the last, and how many timed out.
func backlog(c *cut, fixed, perLoad time.Duration) (load float64, took time.Duration, timeouts int) {
	for range 12 {
		load, took = c.load, fixed+time.Duration(c.load*float64(perLoad))
		if took > longestTick {
			c.noteTimeout(load)
			timeouts++
		} else {
			c.note(load, took, longestTick)
		}
	}
	return load, took, timeouts
}

func TestTicksAreCutToWhatTheirLoaderManages(t *testing.T) {
	for _, perLoad := range []time.Duration{10 * time.Second, time.Minute, 5 * time.Minute, 30 * time.Minute} {
		c := wholeCut(3)
		_, took, timeouts := backlog(&c, time.Second/2, perLoad)
		require.LessOrEqual(t, took, longestTick*2/3, perLoad)
		require.LessOrEqual(t, timeouts, 4, perLoad)

		load, _, _ := backlog(&c, time.Second/2, time.Second)
		require.EqualValues(t, 1, load, "they grow again")
	}
}

func TestTicksThatAreSlowWhateverTheirLoadStayWhole(t *testing.T) {
	c := newCut(room, 3)
	load, _, _ := backlog(&c, 6*time.Second, time.Second)
	require.EqualValues(t, 1, load)
}

func TestALightTickThatWaitsOutAnOutageCutsNoOther(t *testing.T) {
	c := wholeCut(3)
	c.note(c.lightLoad/4, 20*time.Second, longestTick)
	require.EqualValues(t, 1, c.load)
}

func TestAFleetsTicksBeginWholeAndAreNotCutForAStraggler(t *testing.T) {
	c := newCut(room, 400)
	require.EqualValues(t, 1, c.load)
	c.note(0.3, 5*time.Second, longestTick)
	require.EqualValues(t, 1, c.load)

	_, took, timeouts := backlog(&c, time.Second/2, 5*time.Minute)
	require.LessOrEqual(t, took, longestTick*2/3, "but they are for their rows")
	require.LessOrEqual(t, timeouts, 4)
}
