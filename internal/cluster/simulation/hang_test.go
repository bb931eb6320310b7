package simulation

// ReadsHang is always false: the model of the engine reads no disk.
func (p *process) ReadsHang() bool { return false }
