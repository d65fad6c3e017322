# set-aside needed rights that the manual does not ask for

**backups-8. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** With the listed S3 rights it failed each time with `AccessDenied`, and named no object.

**Cause.** It deleted under `segments/`, `transfers/` and `switches/`.

**Fix.** What cannot be deleted is written over: a manifest with a tombstone, and a file for SQL with one that has no rows. A folder with only a tombstone does not count towards the bucket's end. A running gateway replaces a rival's files for SQL in the same way.

**Tests.** `TestAChainIsSetAsideWithTheRightsThatAGatewayHas`.
