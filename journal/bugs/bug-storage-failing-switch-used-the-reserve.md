# A change that kept failing used up a full signer's reserve

**Found by** a tester of the core, reading the code.

**How it showed.** In a test, a full signer could reach the next set, another signer could not, and [a liar vouched](bug-rules-false-vouches.md) in its place. Each turn brought a new block with the change, and none was signed.
After 150 s the full signer's small disk had no room at all. On a real disk the next write would stop it, and it could not help to unlist a dead gateway.

**Cause.** A signer [within its reserve](bug-storage-6.md) stored every block that carried an approved change, however many there were.

**Fix.** With under an eighth of its reserve left, a signer takes no change that needs vouching, except one of the listed gateways that keeps the signers and the rules. It opens no turn for a change that it would refuse, so that the failing turns stop filling other disks too.
A change of the gateways is not limited, since the reserve is kept for nothing else.

**Test.** `TestASwitchThatKeepsFailingLeavesAFullSignerTheRoomToChangeTheGateways`.

**A flaw of that fix.** At first such a signer refused a change of prices too. A tester offered one on real processes, and it then kept the unlisting out for good, since producers put only a change that needs vouching behind the others.
The tests are `TestAChangeOfPricesDoesNotKeepSpentSignersFromUnlistingADeadGateway` and `TestAChangeThatSpentSignersRefuseDoesNotKeepThemFromUnlistingADeadGateway`.

**Cost.** A signer with under 216 MiB free, or a 64th of a small disk, does not vote on a change of signers or rules, or one that removes a standing producer.
