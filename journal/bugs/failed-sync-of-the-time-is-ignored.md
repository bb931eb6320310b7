# A failed sync of the recorded time did not end the node

Status: fixed

**Found by.** A tester of the fix for a crash that forgets the time.

**How it showed.** A sync of `cluster.json.tmp` or of the data directory gave `EIO`. The node logged "could not record the time" once, and ran on. Any other failed sync ends it with exit 74.

**Cause.** [The time is recorded](crash-forgets-the-time.md) every 5 s, and its errors were only logged, since a full disk must not stop the node. So were those of the file `deletions`.

**Fix.** The control plane's disk reports every failed sync, whatever its caller does with the error (`disk.OnFailedSync`), and that ends `cluster.Run`. It also decides the exit code if the node is stopping.

**Test.** `node.TestAFailedSyncOfTheTimeEndsTheNode`.

**Cost.** A file system that reports a lack of space only at the sync, as NFS may, then [ended even an idle node](late-lack-of-space-ends-the-node.md) once it was full. Full ext4, XFS and Btrfs disks did not.
