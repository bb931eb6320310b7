package transport

import (
	"encoding/json"
	"net/http"
)

// A node that was removed may run on, or start again, before it has heard of that. So both ends of
// every link and request show a [Card], before anything else passes, and a [Roster] judges it.

// headerCard is hello.Card, as JSON.
const headerCard = "Flotilla-Card"

// A Card is what one node's topology says of two nodes that meet. A node without one shows a zero Card.
type Card struct {
	Version uint64 `json:"version"`
	Mine    Entry  `json:"mine"`
	Yours   Entry  `json:"yours"` // zero if the other's name is not known, or not listed
	// Templates needs format.Fourth. With it a dialler offers frames that have flagTemplates, and an answer accepts them.
	Templates bool `json:"templates,omitempty"`
}

// An Entry tells apart the nodes that have had one name.
type Entry struct {
	Listed  bool `json:"listed,omitempty"`
	Joined  int  `json:"joined,omitempty"`
	Removed bool `json:"removed,omitempty"`
}

// A Roster decides which nodes of its cluster this one deals with. Its methods must not block.
type Roster interface {
	// CardFor returns the card to show to a node.
	CardFor(node string) Card
	// Meet takes the card of a node that advertises an address, and fails if nothing may pass between
	// the two. It is asked again, with the same card, for as long as a link lasts.
	Meet(node, address string, c Card) error
	// Exempts reports whether requests for a path pass all the same.
	Exempts(path string) bool
}

// SetRoster must precede SetCluster. Without a roster, all nodes of the cluster are dealt with.
func (t *Transport) SetRoster(r Roster) { t.roster.Store(&r) }

func (t *Transport) cardFor(node string) Card {
	if r := t.roster.Load(); r != nil {
		return (*r).CardFor(node)
	}
	return Card{}
}

func (t *Transport) meet(theirs hello) error {
	r := t.roster.Load()
	if r == nil {
		return nil
	}
	if theirs.Cluster != t.clusterID() {
		theirs.Card = Card{}
	}
	if err := (*r).Meet(theirs.From, theirs.Address, theirs.Card); err != nil {
		return refusal(err.Error())
	}
	return nil
}

func (t *Transport) exempts(r *http.Request) bool {
	roster := t.roster.Load()
	return roster != nil && (*roster).Exempts(r.URL.Path)
}

func (c Card) setHeader(header http.Header) {
	b, _ := json.Marshal(c) // it holds nothing that can fail
	header.Set(headerCard, string(b))
}

func cardIn(header http.Header) (c Card) {
	if json.Unmarshal([]byte(header.Get(headerCard)), &c) != nil {
		return Card{}
	}
	return c
}

// succeeds reports whether a card is of a node that was given the name of another card's.
func (c Card) succeeds(other Card) bool {
	return other.Mine.Listed && c.Version > other.Version && c.Mine.Joined != other.Mine.Joined
}
