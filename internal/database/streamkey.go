package database

// A [StreamKey] is one that its client has not asked for: a browser gets it, since that may repeat a call unknown to its page.

// MayBeRepeat begins the refusal of such a call, which cannot say that the call was never applied.
const MayBeRepeat = "the browser or runtime may have sent this before, and that may have been applied; this attempt was refused: "

// maxUnaskedResult is by how much the result that is kept under such a key may be larger than its call.
const maxUnaskedResult = 4 << 10

// keptResult returns what is recorded of a call's result. Without one a repeat gets IDEMPOTENCY_EXPIRED.
func (c *Call) keptResult(result []byte) []byte {
	if IsStreamKey(c.Key) && len(result) > len(c.Body)+maxUnaskedResult {
		return nil
	}
	return result
}
