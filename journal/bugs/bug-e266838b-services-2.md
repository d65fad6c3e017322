# An order of a block that a refounding gave up stayed confirmed

services-2. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** The order was carried over as confirmed, and its payee never got the money.

**Cause.** `quillway_carry_over` copied every decided row, and nobody gave it the last height.

**Fix.** `Open` compares the earlier network's rows and cursors with the genesis, whether or not they are carried over already. It names what is lost, and stops until a person has run `quillway_give_up_blocks`, which has those orders paid again. Rows from a still earlier network have that one's heights, and are told apart by their empty origin.

**Test.** `TestAnOrderOfABlockThatARefoundingGaveUpIsNamedAndPaidAgain`, `TestAnOrderOfAStillEarlierNetworkIsNotTakenForLost`, `TestCreditsOfBlocksThatARefoundingGaveUpAreNamed`.
