# Nothing warned of a gateway with no opening balances

- **Found by** models that tested the operators' tools, and wrote none of them.
- **How it showed:** A gateway that was rebuilt without a whole `balances.bin` passed the doctor in silence, and called every opening balance unavailable.
- **Cause:** Only a request looked for the file.
- **Fix:** The doctor fails while the file that the config names is missing, cut short or another network's. The guide has an operator replace the next disk once the doctor passes, and that disk may have the last copy. At first the doctor only warned, which a script does not see.
- **Test:** `TestAGatewayWithoutTheOpeningBalancesIsNotCalledWorking` and `TestAGatewayWarnsUntilItHasTheOpeningBalances`. Two tests of the guides had left out the step that gives a gateway the file. They now demand that the doctor fails until it has it.
- **Cost:** A gateway that is meant to run without the file needs `balances` taken out of its config. `/readyz` still passes, since payments do not need the file. The doctor reads only the file's last piece, so damage elsewhere in it shows only when a request meets it.
