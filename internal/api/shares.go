package api

import (
	"net/http"

	"github.com/flotilla-db/flotilla/internal/api/fastpath"
)

// nodesTurn and clientsTurn are [fastpath.SetTurn] for a request's connection.
func nodesTurn(r *http.Request, owner string) {
	if c := connOf(r); c != nil {
		fastpath.SetTurn(c.Conn, owner, true)
	}
}

func clientsTurn(w http.ResponseWriter, r *http.Request, owner string) {
	if c := connOf(r); c != nil && fastpath.SetTurn(c.Conn, owner, false) {
		w.Header().Set("Connection", "close")
	}
}
