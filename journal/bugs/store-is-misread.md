# Three ways in which a store was misread

Status: fixed

**Found by.** The tester of contracts, from the code. Each was then reproduced in a test.

| It showed as | Cause | Fix | Test in `store` |
|---|---|---|---|
| Sound objects look damaged | HTTP lets a proxy ignore `Range`, and the whole object passed for the range | The range is cut from the body of a 200 | `TestARangeIsRightThoughTheServerIgnoresIt` |
| `failing`, for a fault that passes | S3 can fail the completion of an upload inside a 200, which passed for a refusal | It is tried again like a 500 | `TestAnErrorInsideA200IsNoRefusal` |
| A mixture of two uploads in a directory | Two writers of one object shared a temporary file | Each has its own | `TestTwoWritersOfOneFileDoNotMixTheirBytes` |

A full quota now counts as a refusal, like a full disk.

**Cost.** None.
