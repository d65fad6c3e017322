# An ordinary start logged an error

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** A node that took a snapshot logged `history_gap` as an `ERROR`, and could page, though it filled the gap within a second.

**Cause.** Every alarm was an error from its first moment.

**Fix.** The alarm is raised as before, since operators wait for its end. It is logged as a warning, and as an error once passes have left the gap the same for a minute. It pages after ten.

**Test.** `TestAGapIsAnErrorOnlyIfItStays`, and the alerts' tests.

**Cost.** A real hole pages ten minutes later.

**It showed again** on some runs, at a new gateway. Its archive writes a segment as soon as it has the heads, and fetches the transfers afterwards. So the gap became holes, whose alarm was still an error at once. Holes are now a warning too, and an error once a minute has passed since they were at their smallest. A hole that grows, or beside which others come and go, therefore still becomes an error. Test: `TestAHoleInAnArchiveIsAnErrorOnlyIfItStays`. A real hole is logged as an error a minute later; the alarm, readiness and the doctor show it at once, as before.

A model that tested the operators' guides found the same error, as guides-6.
