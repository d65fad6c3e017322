# A stream that met a hole opened, ended with no news, and never said why

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A stream resumed at a block whose transfers were lost. It got 200 and ended, and its client opened it again for ever.

**Cause.** Before it answered, the gateway tried only the first account, at the first place of the block.

**Fix.** The first part of a stream goes on until an event has moved the stream forward. If a read fails before that, the request is refused with that error.

**Test.** `TestAStreamThatCannotGetPastAHoleIsRefused`.

**Cost.** None.
