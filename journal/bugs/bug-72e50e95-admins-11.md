# TypeScript's `history` rounds a `valid_until` above 2^53 (open)

- **Found by** a model that tested the operators' tools, and wrote none of them.
- **How it showed:** 4611686018427387926 came as 4611686018427387904.
- **Cause:** The API gives a JSON number, and `history` returns the parsed reply.
- **Fix:** None. No JavaScript number holds the value. Text in the API would fail in released Go clients. A `bigint`, even for large values only, would let any sender make a service's `JSON.stringify` of its history throw. Each entry's `transfer` has the exact bytes.
- **Test:** `make open-bugs BUG=admins-11`, which is expected to fail.
- **Cost:** None, since no chain reaches such a height.
