# A 404 was believed from a gateway, and not from a deletion

Status: fixed

Cases: `one-bare-404-drops-a-pack-from-a-recovery`, `store-that-404s-a-delete-is-filled-for-ever`.

**How it showed.** One `404 page not found` for the newest pack made a recovery or an export drop its writes and exit 0. On a store that answers `NoSuchKey`
to deleting a missing object, a second drill was repeated for ever.

**Cause.** minio-go reports any 404 as `NoSuchKey`, and a listed pack that was not found was taken to have been regrouped. `Delete` passed that error on.

**Fix.** A 404 without an S3 error is a passing failure, and a true one is a successful deletion. A pack whose footer cannot be read gets its sections
from its marker; failing that it counts as damaged, unless a new listing lacks it. So a steward also no longer deletes a dead node's pack for a bad footer.

**Test.** `store.TestOnlyTheStoresOwn404SaysThatAnObjectIsMissing`, `saver.TestAListedPackThatIsNotFoundIsNotPassedOver`, `saver.TestAPacksMarkerStandsInForItsFooter`.
`saver.TestADeadNodesDamagedPackIsNoticed` and `backup.TestDamageIsNoticedAndMended` expected a cut footer to lose the pack, and now cut the marker too.

**Cost.** Up to two more requests for a pack that is not found.

**Found by.** The tester of outside contracts.
