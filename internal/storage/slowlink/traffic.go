package slowlink

import "github.com/prometheus/procfs"

// traffic counts the bytes of each network device, since reads from an object store fill a link too.
func traffic() procfs.NetDev {
	self, err := procfs.Self()
	if err != nil {
		return nil // the echoes decide alone
	}
	devices, _ := self.NetDev() // likewise
	delete(devices, "lo")
	return devices
}

// busiest is the most that one device has moved in one direction.
func busiest(before, after procfs.NetDev) (bytes float64) {
	for name, was := range before {
		bytes = max(bytes, float64(after[name].RxBytes)-float64(was.RxBytes), float64(after[name].TxBytes)-float64(was.TxBytes))
	}
	return bytes
}
