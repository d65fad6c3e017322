# The notifier stayed unready with nothing waiting

tills-4. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** `--url` failed once, the account's url was mended, and `/readyz` said 503 until a restart.

**Cause.** Only a success at `--url` ended its failure.

**Fix.** The courier counts the lines that fail there, and ends the failure when none is left, as after a mend or a removal.

**Test.** `TestANotifierIsReadyOnceNothingWaitsForItsFailingEndpoint`.
