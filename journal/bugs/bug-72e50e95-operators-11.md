# A node started with settings that were of no use to it

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** The base role took `peers`, `trace_blocks` and `base.simulator_key`. A signer took `archive.create`, and a peer with no key.

**Cause.** The check listed settings by hand, and lacked those.

**Fix.** It has them, and judges the tables `base` and `archive` whole.

**Test.** `TestNoRoleTakesASettingThatItWouldIgnore`.

**Cost.** Such a config must be mended before the upgrade.

**A second look,** by a model that tried to break this fix. The guide says to set `base.simulator_key` on every node, so the base role now takes its own key there, and refuses only another. It also takes `base.source`, which every devnet on Bitcoin has there.
