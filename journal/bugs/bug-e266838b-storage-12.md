# A frozen folder bucket grew a gateway's heap again

**storage-12. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** The heap went from 27 to 143 MB in seven minutes. This is also K20.

**Cause.** Hung writes were held back by name, and the tail and the snapshots have a new name at each try. So each try kept its data.

**Fix.** While one write hangs, a write of another name first waits for an empty one to succeed. That alone left the heap at 42 to 59 MB, since the sealer still made its segment at each try. So it waits for the same before it begins.

**Tests.** `TestAFrozenMountKeepsTheDataOfOneWriteHoweverManyFollow`.
