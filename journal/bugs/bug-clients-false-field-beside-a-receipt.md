# `verify` passed a receipt whose JSON named another transfer

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A true reply was altered to `{"id": "another", "ID": "the true one", ...}`. `verify` exited with 0, though it promises to check every field, and `jq .id` gives the false id.
A field that was given twice passed too, and so did a second object after the first. What `verify` itself printed was true.

**Cause.** Go's decoder takes the last field of a name, in any case of letters, and stops after one object.

**Fix.** Each field must have its exact name and come once, and nothing may follow the object.

**Test.** `TestNoFalseFieldCanStandBesideAReceiptsTrueOnes`.

**Cost.** None.
