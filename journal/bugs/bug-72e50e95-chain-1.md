# In a partition into halves, a gateway took `final` back

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** The half with no base node said `confirmed` of a payment that the other half had called final. Only a header said that it might be old.

**Cause.** A status was refused only with 70% of the weight out of reach. A stall stops blocks, but statuses go on rising.

**Fix.** A gateway that has lost its base node, and hears no quorum, refuses statuses below `final`, and ends its streams. A token does not help, since any reply of that gateway gives one. In a stall with a base node it still serves the past.

**Test.** `TestAGatewayWithNoBaseNodeGivesNoStatusThatMayHaveRisenElsewhere`, `TestAStreamEndsIfThereMayBeNewsThatItsGatewayLacks`.

**Cost.** With both faults at once, a client needs `allow_stale=true` for what is not final.
