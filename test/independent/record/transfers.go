package main

import (
	"fmt"
	"math/rand"
	"sync"
	"time"
)

// transferrer sends credits and debits that cancel out, at once and without keys. If they meet in one turn they change no byte,
// which a ledger's writes always do. It has a database of its own.
func transferrer(r *rand.Rand, name string) {
	send := func(sql ...string) Res {
		s := &Stream{op: &Op{DB: name}, token: admin, once: true}
		return s.run("each", ms(10000), sql...)[len(sql)-1]
	}
	o := &Op{DB: name}
	until(o, func() bool {
		o.admin("PUT", "", nil, time.Minute)
		return send("CREATE TABLE IF NOT EXISTS account(id INTEGER PRIMARY KEY, balance)").Code == "OK"
	})
	// After any doubt or find it goes on with a new account, since a write may yet arrive.
	for account := 1; !stopping.Load(); account++ {
		sound := send(withArgs("INSERT INTO account VALUES(?, 1000)", account)).Code == "OK"
		for sound && !stopping.Load() {
			amount, codes := 1+r.Intn(99), [2]string{}
			var both sync.WaitGroup
			for i, change := range []int{amount, -amount} {
				both.Go(func() {
					codes[i] = send(withArgs("UPDATE account SET balance = balance + ? WHERE id = ?", change, account)).Code
				})
			}
			both.Wait()
			read := send(withArgs("SELECT balance FROM account WHERE id = ?", account))
			if sound = codes == [2]string{"OK", "OK"} && read.Code == "OK"; sound {
				balance := fmt.Sprint(read.Rows)
				if sound = balance == "[[1000]]"; !sound {
					expect("D27", name, fmt.Sprint("the balance after a credit and a debit of ", amount), balance, "[[1000]]")
				}
			}
		}
		time.Sleep(ms(50))
	}
}
