package database

// A transaction on a snapshot needs no leader once it has begun, so it stays where it is when
// leadership moves. Its baton names that node, and the new leader refers its calls there.

// refer reports whether it has sent a call to the node that has its transaction.
func (t *tenant) refer(x *executor, j *job) bool {
	home := x.stream.home
	if home == "" || home == t.m.options.Node || j.Stage != First {
		return false
	}
	t.answer(j, Reply{Status: Referred, Leader: home})
	return true
}

// visit runs a call that the leader has referred to this node, or else turns it away.
func (t *tenant) visit(j *job) {
	t.m.mu.Lock()
	x := t.m.newExecutor()
	t.m.mu.Unlock()
	defer t.m.retire(x)
	if x.load(j) == nil {
		if r, taken := t.unpark(&x.stream); taken {
			r.serve(x, j)
			return
		}
	}
	t.answer(j, Reply{Status: NotLeader})
}
