package node

import "runtime"

// addThreads lets Go run more threads than the node has cores, of which own are not shared with other nodes.
//
// While all of Go's threads are busy it polls the network only every 10 ms, and a statement
// waits for that at every hop. A spare thread waits in the poller, and the kernel runs it as soon as it wakes.
// It also uses a core that would idle while a write blocks.
func addThreads(own int) {
	const sparePerCore, leastSpare, mostSpare = 3, 15, 20
	threads := 2
	// Under a quota or a GOMAXPROCS of the operator's, more threads would take more than was meant.
	if runtime.GOMAXPROCS(0) == runtime.NumCPU() {
		threads = max(threads, own+min(max(sparePerCore*own, leastSpare), mostSpare))
	}
	if threads > runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(threads)
	}
}
