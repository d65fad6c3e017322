# A stranger's refused change of keys cost a look-up for each generation

doors-3, found by a model that tested the fix of K15, and wrote none of the code. That fix caused it.

**How it showed.** After 3,000 changes of one account's keys, 500 refusals took 0.9 s against 0.15 s.

**Cause.** To tell a former master from a stranger, the gateway tried every generation.

**Fix.** It tries the last 32, the first master and the present one. A master who was named earlier than that, and has since been replaced, is told `wrong_keys` in place of `keys_changed`.

**Test.** `TestAStrangersChangeOfKeysCostsFewReadsAtAnyGeneration`.
