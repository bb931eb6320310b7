package cluster

import "time"

// SetCPUClock gives a simulated node a CPU time apart from its process's. It must precede [Cluster.Run].
func (c *Cluster) SetCPUClock(clock func() time.Duration) { c.survey.Traffic().CPUTime = clock }
