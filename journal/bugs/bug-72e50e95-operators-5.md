# A long currency code wiped the simulator's key, the pace and the gateways' own rates

**Found by** a model that tested the operator's tools, and wrote none of them.

**How it showed.** A proposal named a currency with 13 characters. It was approved and took effect. No currency was named, and every other addition to the settings was gone.

**Cause.** The list was encoded, but could not be decoded. The next setter read zeros for all additions, and wrote those back, so validation found nothing wrong.

**Fix.** A code that is too long, or a 65th currency, is refused by name. And no setter writes over additions that it cannot read, so validation refuses any other such slip.

**Test.** `TestCurrenciesThatTheSettingsCannotHoldAreRefusedAndCostNoOtherSetting` and `TestNoSetterHidesAdditionsThatCannotBeRead`.

**Cost.** None.
