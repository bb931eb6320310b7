# With Prisma, `once` paid twice, or skipped a payment

Status: fixed

**Found by.** The tester of the drivers, and the one who played a new user.

**How it showed.** Two requests in one turn of the event loop. One's `$transaction([...])` committed under the other's key, or under none.

**Cause.** Prisma queues array transactions and `findUnique`, and starts them all from one `process.nextTick`, in the async context of whoever queued first.

**Fix.** `bindPrisma` notes each request's context as it is queued, and starts it in that. It uses Prisma's private loader, and throws if it does not find that: an extension runs before the queue, and so cannot help.
Without it, the async stack tells a queued write from an interactive or nested one, which have their caller's context. A queued one is refused while any key is waiting. One that may be another run's keeps that run from starting over.

**Test.** "Prisma's queue gives no caller another's key" in `test/clients/js/flotilla.test.js`.

**Cost.** Programs with array transactions and keys must add one call. Until then each of their writes under `retry` or `once` takes a stack trace, and every client takes one as it is made.
