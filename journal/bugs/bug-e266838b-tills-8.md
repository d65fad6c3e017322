# A pocket that was admitted four times could not be read by its address

tills-8, found by a model that tested e266838b and wrote none of the code.

**How it showed.** On a private network, its payee got `needs_pass` from `pocket take`, for good.

**Cause.** The gateway looked for the terms only in the pocket's first four entries.

**Fix.** It reads on to the first hold. Only openers and the freezer can add entries before that.

**Test.** `TestAPocketsPartiesFindItByItsAddressAfterAnyNumberOfAdmissions`.
