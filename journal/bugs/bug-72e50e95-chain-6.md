# A change never came if `submit` ended before its notice was signed

**Found by** a model that tested the chain, and wrote none of it.

**How it showed.** Only the notice took effect, so cold starts waited for a newcomer that never joined.

**Cause.** Nodes held offers only for the next epoch, so `submit` kept the change until then.

**Fix.** It offers the change first. The gateway saves it, and passes it on once [its own notice](bug-72e50e95-starts-1.md) is in a block.

**Test.** `TestAChangeThatIsOfferedBeforeItsNoticeTakesEffectByItself`.

**Cost.** Until then only that gateway has the change. If it is lost, run `submit` again.
