# An empty batch panicked the handler

**Found by** a model that tested the gateway's HTTP, and wrote none of it.

**How it showed.** A batch with no transfers got `unavailable` with `retry: true` at every gateway, and each logged a stack.

**Cause.** The handler counted the wallet of the first transfer without looking whether there was one.

**Fix.** An empty batch gets an empty list of results.

**Test.** `TestAnEmptyBatchHasNoResults`.

**Cost.** None.
