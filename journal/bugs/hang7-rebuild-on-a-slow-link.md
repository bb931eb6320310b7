# Behind a slow link, a rebuild never ended

Status: fixed

**How it showed.** An emptied node behind 16 Mbit/s was sent its files several times over, and had none of them.

**Cause.** Sixteen recoveries each had a piece on its way, which took the link longer than the 3 s that a pull waits. Each
recovery was dropped, and began its file again.

**Fix.** Each pull that goes unanswered lowers the number of recoveries that run at once, down to two. Each recovery that was
answered quickly throughout raises it again. A link that cannot carry two pieces in 3 s, which is about 3 Mbit/s, needs [smaller pieces](rebuild-on-a-very-slow-link.md) too.

**Test.** `catchup.TestRecoveriesEndOnASlowLink`.

**Cost.** After lost pulls, fewer recoveries run at once until some have ended.

**Found by.** The search for bugs in 31ebb87.
