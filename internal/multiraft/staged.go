package multiraft

// AdmitStaged says whether the next delta of a staged unit may be committed now. It is bulk work, and also waits for
// the consumer of changes, which would drop what it has no room for.
func (t *Proposer) AdmitStaged(bytes int) error {
	if err := t.Admit(true); err != nil {
		return err
	}
	if tap := t.group.n.tap.Load(); tap != nil && tap.HalfFull() || t.AdmitSize(bytes) != nil || t.Throttle() != nil {
		return ErrOverloaded
	}
	return t.Charge(bytes)
}
