// Package ledger owns the month-end workload: the firms, their postings, the history of what
// each was sent and answered, and the audit that holds a database to that history.
//
// A posting is a pure function of its firm's key and its sequence number, and its ref reveals
// that number. So the history costs twelve bytes a posting, and the audit needs no lookup table.
package ledger

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"sort"
	"strconv"
)

// Accounts is the number of accounts in every firm. Their ids start at 1.
const Accounts = 200

// A Posting moves Amount between two different accounts: one entry, two lines, two balances.
type Posting struct {
	Seq           uint32
	Debit, Credit int64
	Amount        int64
	invoice       int64
	uuid          [2]uint64
}

func newPosting(key uint64, seq uint32) Posting {
	hi := mix(key+uint64(seq)*golden)&^0xf000 | 0x4000
	lo := mix(hi)>>2 | 1<<63
	p := Posting{Seq: seq, uuid: [2]uint64{hi, lo ^ uint64(seq)}}
	r := mix(lo)
	p.Amount = 1 + int64(uint32(r)%100_000)
	p.invoice = 100_000 + int64(r>>32%900_000)
	p.Debit = account(mix(r))
	for p.Credit = p.Debit; p.Credit == p.Debit; p.Credit = account(r) {
		r = mix(r + golden)
	}
	return p
}

// AppendRef appends the posting's reference, a version 4 UUID.
func (p Posting) AppendRef(b []byte) []byte {
	var u [16]byte
	binary.BigEndian.PutUint64(u[:], p.uuid[0])
	binary.BigEndian.PutUint64(u[8:], p.uuid[1])
	b = hex.AppendEncode(b, u[:4])
	for _, part := range [...][]byte{u[4:6], u[6:8], u[8:10], u[10:]} {
		b = hex.AppendEncode(append(b, '-'), part)
	}
	return b
}

// AppendMemo appends the posting's memo, which needs no escaping in JSON or SQL.
func (p Posting) AppendMemo(b []byte) []byte {
	return strconv.AppendInt(append(b, "Month-end invoice "...), p.invoice, 10)
}

// seqOf inverts AppendRef. Any other text yields a number whose posting has another ref.
func seqOf(ref string) uint32 {
	if len(ref) != 36 {
		return 0
	}
	hi, _ := strconv.ParseUint(ref[:8]+ref[9:13]+ref[14:18], 16, 64)
	tail, _ := strconv.ParseUint(ref[28:], 16, 32)
	return uint32(tail ^ mix(hi)>>2)
}

// RandomAccount draws an account with the same skew as postings have.
func RandomAccount() int64 { return account(rand.Uint64()) }

func account(random uint64) int64 { return int64(zipf[random%uint64(len(zipf))]) }

// zipf lists each account in proportion to id^-1.2: a quarter of all lines hit the first.
var zipf = func() (table [1 << 14]uint8) {
	var cumulative [Accounts]float64
	total := 0.0
	for i := range cumulative {
		total += math.Pow(float64(i+1), -1.2)
		cumulative[i] = total
	}
	for i := range table {
		share := (float64(i) + 0.5) / float64(len(table))
		table[i] = uint8(1 + sort.SearchFloat64s(cumulative[:], share*total))
	}
	return table
}()

const golden = 0x9e3779b97f4a7c15

// mix is the SplitMix64 finaliser.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
