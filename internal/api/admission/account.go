package admission

import "time"

// allowance is what each socket may hold by itself. It is enough for a few small requests at a
// time, so that no flood of other sockets can shut one out.
const allowance = 4 * Small

// Account is the memory of one socket, which unlike an HTTP connection can have many requests
// waiting and keeps things between them. What passes its allowance comes from a budget that all
// sockets share.
type Account struct {
	controller *Controller
	own        budget
}

// NewAccount opens an Account. It needs no closing once its Holds are released.
func (g *Controller) NewAccount() *Account { return &Account{g, newBudget(allowance, allowance, nil)} }

// Take waits a few seconds for room, and then gives NotApplied.
func (a *Account) Take(grant Grant, size int64) (Hold, *Problem) {
	var timeout <-chan time.Time
	for {
		ownFreed := a.own.try(grant.Database, size, 0)
		if ownFreed == nil {
			return Hold{budget: &a.own, database: grant.Database, size: size}, nil
		}
		if p := a.controller.confirm(grant); p != nil {
			return Hold{}, p
		}
		sharedFreed := a.controller.sockets.try(grant.Database, size, 0)
		if sharedFreed == nil {
			return Hold{budget: &a.controller.sockets, database: grant.Database, size: size}, nil
		}
		if timeout == nil {
			timeout = time.After(patience)
		}
		select {
		case <-ownFreed:
		case <-sharedFreed:
		case <-timeout:
			return Hold{}, noRoom()
		}
	}
}
