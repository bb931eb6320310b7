package pattern

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"strings"
	"testing"
)

func never() bool { return false }

func TestAnAnchoredPatternCompilesInLittleMemory(t *testing.T) {
	expr := "^"
	for r := range rune(490) {
		expr += string(0x100+r) + "?"
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	found, err := Match(expr+"$", "\u0101\u0105", lend, never)
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; !found || err != nil || bytes > 8<<20 {
		t.Errorf("found %v with error %v, and allocated %d bytes", found, err, bytes)
	}
}

func TestOnlyFewWideRangesMayIgnoreCase(t *testing.T) {
	for _, wide := range []string{"B-\U0001e942", `B-\x{1e942}`} {
		few, many := strings.Repeat(wide, maxWideRanges), strings.Repeat(wide, maxWideRanges+1)
		for expr, want := range map[string]error{
			"(?i)[" + few + "]": nil, "[" + many + "]": nil, "(?i)[" + many + "]": errTooWide, "(?si:[" + many + "])": errTooWide,
		} {
			if found, err := Match(expr, "c", lend, never); err != want || found != (want == nil) {
				t.Errorf("%s: found %v with error %v, want error %v", expr, found, err, want)
			}
		}
	}
}

func TestAnswersAreThoseOfThePatternAsWritten(t *testing.T) {
	for _, expr := range []string{"", "^a$", "^a|b$", "|a", `\Qa(`, "(?i)^A", "(?m)^b", "{a", "{,2}", "(?:)*b", "(?i)(?-i)a"} {
		for _, text := range []string{"", "a", "ba", "a\nb", "a(", "{a", "{,2}", strings.Repeat("a", stride) + "b"} {
			if found, err := Match(expr, text, lend, never); err != nil || found != regexp.MustCompile(expr).MatchString(text) {
				t.Errorf("%q in %.9q: found %v with error %v", expr, text, found, err)
			}
		}
	}
}

func TestGroupsTakeNoMemoryInAMatch(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if _, err := Match(strings.Repeat("()", 2000)+"a{1000}a{1000}b", strings.Repeat("a", 2100), lend, never); err != nil {
		t.Fatal(err)
	}
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 16<<20 {
		t.Errorf("it took %d MiB", took>>20)
	}
}

func TestAPatternMeansTheSameWithoutItsCaptures(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	some := func(most int, tokens []string) (s string) {
		for range random.IntN(most + 1) {
			s += tokens[random.IntN(len(tokens))]
		}
		return s
	}
	tokens := strings.Fields(`( ( ( ) ) ) [ [ ] ] ^ - - + \ \Q \E [:alpha:] [: :] \d \pL \p{Lu} \x28 \x{29} \050 (?i) (?: (?P<n> (?<m> a A | * ? {2}`)
	letters := strings.Fields(`( ) [ ] ? : - a A P < \ 1`)
	for range 100_000 {
		expr := some(10, tokens)
		written, err := regexp.Compile(expr)
		if err != nil {
			continue
		}
		plain, err := regexp.Compile(withoutCaptures(expr))
		if err != nil || plain.NumSubexp() > 0 {
			t.Fatalf("%q became %q: %v", expr, withoutCaptures(expr), err)
		}
		for range 20 {
			if text := some(3, letters); plain.MatchString(text) != written.MatchString(text) {
				t.Fatalf("%q became %q, which differs for %q", expr, plain, text)
			}
		}
	}
}

func lend(int64) bool { return true }

func TestACompilationIsFollowedByAChanceToStop(t *testing.T) {
	asked, expr := 0, fmt.Sprint(rand.Uint64())
	for range 2 {
		if _, err := Match(expr, "", lend, func() bool { asked++; return false }); err != nil || asked != 1 {
			t.Errorf("it has asked %d times: %v", asked, err)
		}
	}
}
