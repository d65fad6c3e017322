# A refused stream gave an older token

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** A client resumed a stream from block 9 at a gateway that was cut off. The refusal had the empty token, which then got it the balance of block 2.

**Cause.** A reply's token was made from `Quillway-Seen` alone.

**Fix.** The id from which a stream resumes counts too, in every reply to that request.

**Test.** `TestARefusedStreamsTokenIsAsNewAsItsLastEventID`.

**Cost.** None.
